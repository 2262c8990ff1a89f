package rules

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/rules/alertmanager"
)

// pager is an Alertmanager that knows of one alert. It goes down once, and has forgotten that when it is back.
type pager struct {
	down, up time.Time
	hangs    bool          // while it is down
	cutOff   bool          // it was only out of reach, and has not started again
	takes    time.Duration // to answer

	mu      sync.Mutex
	since   time.Time     // when it was given the alert, if that is firing
	longest time.Duration // for which it has had the alert without a break
}

func (m *pager) RoundTrip(request *http.Request) (*http.Response, error) {
	defer time.Sleep(m.takes)
	now := time.Now()
	started := m.up
	if now.Before(m.down) {
		started = m.down.Add(-24 * time.Hour)
	} else if now.Before(m.up) {
		if m.hangs {
			<-request.Context().Done()
		}
		return nil, errDown
	}
	if m.cutOff {
		started = m.down.Add(-24 * time.Hour)
	}
	if request.Method == http.MethodGet {
		body := fmt.Sprintf(`{"uptime": %q, "config": {"original": "route: {receiver: pager}"}}`, started.Format(time.RFC3339Nano))
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(body))}, nil
	}
	var list []alertmanager.Notification
	err := json.NewDecoder(request.Body).Decode(&list)
	for _, n := range list {
		m.take(n.EndsAt.After(now))
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, err
}

func (m *pager) take(firing bool) {
	_, has := m.had()
	m.mu.Lock()
	defer m.mu.Unlock()
	if !firing {
		m.since = time.Time{}
	} else if !has {
		m.since = time.Now()
	}
}

// had returns the longest time for which it has had the alert so far, and whether it has it now.
func (m *pager) had() (longest time.Duration, has bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.since.IsZero() {
		return m.longest, false
	}
	last := time.Now()
	if m.since.Before(m.down) && !last.Before(m.down) {
		last = m.down
		defer func() { m.since = time.Time{} }()
	}
	m.longest = max(m.longest, last.Sub(m.since))
	return m.longest, !last.Equal(m.down)
}

// startFor starts a node that sends to some Alertmanagers.
func (r *rig) startFor(all ...*pager) (kill func()) {
	node := r.newRuler()
	node.Alertmanagers = nil
	for i, transport := range all {
		m, err := alertmanager.New(fmt.Sprint("http://pager", i))
		require.NoError(r.t, err)
		m.Through(transport)
		node.Alertmanagers = append(node.Alertmanagers, m)
	}
	return r.run(node)
}

// heatFor makes an alert fire from 10 s on for some seconds.
func (r *rig) heatFor(t0 time.Time, seconds int) {
	for s := 0; s < seconds; s += 100 {
		r.write(plus(t0, 10+s), 9, "heat")
	}
	r.write(plus(t0, 10+seconds), 0, "heat")
}

// No request fails. The alert of 60 s is repeated just as it ends.
func TestAnAlertIsAnnouncedAgainIfAlertmanagerRestartsBetweenTwoRequests(t *testing.T) {
	for _, lasts := range []int{40, 50, 60, 70, 130} {
		t.Run(fmt.Sprint(lasts), func(t *testing.T) {
			withRig(t, func(r *rig) {
				t0 := r.load(hot)
				r.heatFor(t0, lasts)
				m := &pager{down: plus(t0, 12), up: plus(t0, 20)}
				r.startFor(m)
				until(t0, 600)
				longest, has := m.had()
				assert.GreaterOrEqual(r.t, longest, time.Duration(lasts)*time.Second-time.Millisecond)
				assert.False(r.t, has)
			})
		})
	}
}

func TestAnAlertmanagerThatRestartedBeforeAnAlertGetsItsEndOnTime(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(hot)
		r.heatFor(t0, 50)
		m := &pager{down: plus(t0, 2), up: plus(t0, 8)}
		r.startFor(m)
		until(t0, 61)
		_, has := m.had()
		assert.False(r.t, has)
	})
}

// The first has been dead since 12 s, and fails while the second is still answering the request that has the end.
func TestAnEndThatIsUnderWayDoesNotUndoAHandOver(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(hot)
		r.heatFor(t0, 50)
		first := &pager{down: plus(t0, 12), up: plus(t0, 9000), takes: 300 * time.Millisecond}
		second := &pager{down: t0, up: plus(t0, 50), cutOff: true, takes: 600 * time.Millisecond}
		r.startFor(first, second)
		until(t0, 600)
		longest, has := second.had()
		assert.GreaterOrEqual(r.t, longest, 50*time.Second)
		assert.False(r.t, has)
	})
}

// A successor announces the alert again to the first, and so gives the second only the end. The next successor must not end it early.
func TestAStateSaysThatAHoldHasBegunAgainThoughAnotherAlertmanagerHasTheEnd(t *testing.T) {
	fired := time.UnixMilli(1_000_000)
	now := plus(fired, 130)
	a := Alert{FiredAt: fired.UnixMilli(), ToldAt: fired.UnixMilli(), ResolvedAt: plus(fired, 120).UnixMilli(), Forgotten: true, EndInDoubt: true}
	o := newOutbox(2)
	o.post([]Alert{a}, "", now)
	for to := range 2 {
		due, _ := o.due(to, now)
		o.accepted(to, due, now)
	}
	s := &state{Resolved: []Alert{a}}
	o.note(&pass{contents: contents{state: s}, now: now.UnixMilli()}, true)
	assert.Equal(t, now.UnixMilli(), s.Resolved[0].ToldAt)
}

// Each of up to three Alertmanagers goes down once, some for good, and nodes are killed. One of them must have the alert for as long as it fired.
func TestSomeAlertmanagerHasTheWholeAlertWhateverRestarts(t *testing.T) {
	for _, seed := range []uint64{153, 174, 407, 414, 419, 508, 736, 947, 1696} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			withRig(t, func(r *rig) { playRestarts(r, seed) })
		})
	}
}

func playRestarts(r *rig, seed uint64) {
	random, latencies := rand.New(rand.NewPCG(seed, 2)), rand.New(rand.NewPCG(seed, 3))
	t0 := r.load(hot)
	lasts := oneOf(random, 40, 60, 60, 70, 120, 200)
	r.heatFor(t0, lasts)
	all := make([]*pager, 1+random.IntN(3))
	lasting := random.IntN(len(all))
	for i := range all {
		down := random.IntN(lasts+60) - 20
		away := oneOf(random, 1+random.IntN(20), 1+random.IntN(200), 9000)
		if i == lasting {
			away %= 300
		}
		all[i] = &pager{down: plus(t0, down).Add(time.Second / 3), up: plus(t0, down+away).Add(time.Second / 2), hangs: random.IntN(2) == 0}
		all[i].takes = oneOf[time.Duration](latencies, 1, 10, 100, 400) * time.Millisecond
		all[i].cutOff = down < 10 && latencies.IntN(2) == 0
		r.t.Log("down at", down, "for", away, "hangs:", all[i].hangs, "takes", all[i].takes, "cut off:", all[i].cutOff)
	}
	kill := r.startFor(all...)
	second := 0
	for range random.IntN(4) {
		second += random.IntN(lasts)
		until(t0, second)
		kill()
		away := oneOf(random, 0, 3, random.IntN(100))
		r.t.Log("killed at", second, "for", away)
		second += away
		until(t0, second)
		kill = r.startFor(all...)
	}
	until(t0, max(second, 500)+3*lasts)
	var longest time.Duration
	for _, m := range all {
		had, has := m.had()
		longest = max(longest, had)
		assert.False(r.t, has)
	}
	assert.GreaterOrEqual(r.t, longest, time.Duration(lasts)*time.Second-togetherWithin)
}
