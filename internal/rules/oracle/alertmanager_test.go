package oracle

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"pail/internal/rules"
	"pail/internal/rules/alertmanager"
)

const (
	doubtAnnotation = "pail_doubt"
	// fullHold is for how long an Alertmanager with the default route must have an alert, to be sure to look at it.
	fullHold = 6 * time.Minute
)

// alert is all that Alertmanager has heard of one set of labels.
type alert struct {
	rule, oven string
	// episodes has, for each startsAt, the endsAt of its first end.
	episodes map[time.Duration]time.Duration
	// ends has every end that it was sent.
	ends  []span
	pages []page
	// latest and expires are the times of the last notification that said it was firing.
	latest, expires time.Duration
	// repeats has when each such notification came.
	repeats []time.Duration
}

// page is a time in which Alertmanager had an alert as firing, without a break.
type page struct {
	span
	startsAt time.Duration
	mark     string
	// endedInSleep says that a node ended it with an earlier episode's end, as it woke from a pause. Alertmanager fences no sender.
	endedInSleep bool
	// begunBy and endedBy are the nodes that sent its first and its last word.
	begunBy, endedBy *node
}

func (p page) String() string {
	return fmt.Sprintf("%v(startsAt %v%s)", p.span, p.startsAt.Seconds(), strings.TrimRight(" "+p.mark, " "))
}

type notification struct {
	Labels, Annotations map[string]string
	StartsAt, EndsAt    time.Time
}

// RoundTrip is a node's way to the Alertmanager.
func (n *node) RoundTrip(request *http.Request) (*http.Response, error) {
	var list []notification
	if request.Method == http.MethodPost {
		n.must(json.NewDecoder(request.Body).Decode(&list))
	}
	call := fmt.Sprint(request.Method, len(list))
	if n.travel(call) != nil || n.is(unreachable) || n.is(restarting) {
		return nil, errDown
	} else if request.Method == http.MethodGet {
		return n.status(), nil
	}
	var said []string
	for _, one := range list {
		said = append(said, n.hear(one, n))
	}
	n.noteEffect(effect{Sent: list})
	n.step("sends %v", said)
	if n.travel(call) != nil || n.sometimes(muteSends, call) {
		return nil, errDown
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

func (n *node) hasJustWoken() bool {
	return slices.ContainsFunc(n.world.faults, func(f fault) bool { return f.kind == paused && f.covers(n.slot, n.now()-second/4) })
}

func (r *run) status() *http.Response {
	if r.world.hidden {
		return &http.Response{StatusCode: http.StatusForbidden, Body: http.NoBody}
	}
	started := -24 * time.Hour
	for _, f := range r.world.faults {
		if f.kind == restarting && f.until <= r.now() {
			started = max(started, f.until)
		}
	}
	body := fmt.Sprintf(`{"uptime": %q, "config": {"original": "route: {receiver: pager}"}}`, r.began.Add(started).Format(time.RFC3339Nano))
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(body))}
}

// hear takes a notification from a node, which is nil for one of an earlier build.
func (r *run) hear(n notification, from *node) (said string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if n.Labels["alertname"] == rules.BlindAlert {
		return r.hearBlind(n)
	}
	var pairs []string
	for name, text := range n.Labels {
		if name != alertmanager.TenantLabel {
			pairs = append(pairs, name+"="+text)
		}
	}
	name, now := nameOf("", pairs...), r.now()
	a := r.alerts[name]
	if a == nil {
		a = &alert{rule: n.Labels["alertname"], oven: n.Labels["oven"], episodes: map[time.Duration]time.Duration{}}
		r.alerts[name] = a
	}
	startsAt, endsAt := n.StartsAt.Sub(r.began), n.EndsAt.Sub(r.began)
	if _, known := a.episodes[startsAt]; !known {
		if a.episodes[startsAt] = forever; r.lastPut < startsAt {
			r.find("sent before a record held it", "at %v, %s is sent with startsAt %v, and the last put was at %v", now, name, startsAt, r.lastPut)
		}
	}
	if endsAt <= now {
		if a.episodes[startsAt] == forever { // to Alertmanager, any further end is a repeat
			a.episodes[startsAt] = endsAt
		}
		if !slices.Contains(a.ends, span{startsAt, endsAt}) {
			a.ends = append(a.ends, span{startsAt, endsAt})
		}
		if a.fires(r.world, now) {
			last := &a.pages[len(a.pages)-1]
			last.until, last.endedBy = now, from
			last.endedInSleep = from != nil && from.hasJustWoken() && startsAt < a.latest
		}
		return fmt.Sprint(name, " ended ", span{startsAt, endsAt})
	}
	if !a.fires(r.world, now) {
		a.pages = append(a.pages, page{span: span{now, forever}, startsAt: startsAt, mark: n.Annotations[doubtAnnotation], begunBy: from})
	}
	a.expires, a.latest = endsAt, startsAt
	a.repeats = append(a.repeats, now)
	return fmt.Sprint(name, " fires ", span{startsAt, forever}, n.Annotations[doubtAnnotation])
}

// fires reports whether Alertmanager still has the alert, and has neither forgotten it nor let it expire.
func (a *alert) fires(w world, now time.Duration) bool {
	if len(a.pages) == 0 {
		return false
	}
	last := &a.pages[len(a.pages)-1]
	for _, f := range w.faults {
		if f.kind == restarting && f.from > last.from && f.from <= now {
			last.until = min(last.until, f.from)
		}
	}
	if a.expires <= now {
		last.until = min(last.until, a.expires)
	}
	return last.until == forever
}
