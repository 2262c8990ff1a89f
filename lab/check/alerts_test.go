package check

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func brokenBy(h History) (rules Rule) {
	for _, v := range VerifyAlerts(h).Violations {
		rules += v.Rule
	}
	return rules
}

// withTrip returns an audited history with one trip, whose rule has a `for` if its id is odd.
func withTrip(id int, trip Trip, told ...Notification) History {
	h := History{Began: time.Unix(1000, 0), Trips: slices.Repeat([]Trip{{Shape: Quiet}}, id+1), TicksRead: true}
	for i := range h.Trips {
		h.Trips[i].ID = i
	}
	trip.ID = id
	h.Trips[id] = trip
	for _, n := range told {
		n.Trip = id
		h.Notifications = append(h.Notifications, n)
	}
	for g := range h.Ticks {
		h.Ticks[g] = []Tick{{1100, 1100}}
	}
	return h
}

func TestVerifyTrips(t *testing.T) {
	held := Trip{Shape: Held, High: Span{time.Second, 6 * time.Second}, Acknowledged: 2 * time.Second}
	starts := func(millis time.Duration) Notification {
		return Notification{Firing: true, StartsAt: millis * time.Millisecond}
	}
	fires, ends := starts(4000), Notification{StartsAt: 4 * time.Second, EndsAt: 6 * time.Second}
	for name, c := range map[string]struct {
		trip Trip
		told []Notification
		want Rule
	}{
		"sent and ended":     {held, []Notification{fires, fires, ends}, ""},
		"never sent":         {held, nil, AlertLost},
		"only its end":       {held, []Notification{ends}, AlertLost},
		"never ended":        {held, []Notification{fires}, AlertStuck},
		"revived":            {held, []Notification{fires, ends, fires}, AlertStuck},
		"revived and ended":  {held, []Notification{fires, ends, fires, ends}, ""},
		"ended early":        {held, []Notification{fires, {StartsAt: 4 * time.Second, EndsAt: 5 * time.Second}}, AlertFalse},
		"just in time":       {held, []Notification{starts(3000), starts(5000), ends}, ""},
		"timer cut short":    {held, []Notification{starts(2900), ends}, AlertTimer},
		"timer restarted":    {held, []Notification{starts(5100), ends}, AlertTimer},
		"a blip nobody saw":  {Trip{Shape: Blip}, nil, ""},
		"a blip that showed": {Trip{Shape: Blip, Shown: true}, nil, AlertLost},
		"a blip too short":   {Trip{Shape: Blip}, []Notification{fires, ends}, AlertTimer},
		"no cause":           {Trip{Shape: Quiet}, []Notification{fires, ends}, AlertFalse},
	} {
		assert.Equal(t, c.want, brokenBy(withTrip(1, c.trip, c.told...)), name)
	}
}

func TestOnlyASecondPageForLateRowsMayStartLate(t *testing.T) {
	const marked = lengthened + ", and it may have paged already"
	late := Trip{Shape: Held, High: Span{time.Second, 10 * time.Second}, Acknowledged: 5 * time.Second}
	prompt := Trip{Shape: Held, High: late.High, Acknowledged: 2 * time.Second}
	page := func(starts time.Duration, doubt string) []Notification {
		return []Notification{{Firing: true, StartsAt: starts * time.Second, Doubt: doubt}, {StartsAt: starts * time.Second, EndsAt: time.Minute, Doubt: doubt}}
	}
	for name, c := range map[string]struct {
		trip Trip
		told []Notification
		want Rule
	}{
		"marked":                    {late, slices.Concat(page(7, ""), page(30, marked)), ""},
		"unmarked":                  {late, slices.Concat(page(7, ""), page(30, "")), AlertTimer},
		"marked for another reason": {late, slices.Concat(page(7, ""), page(30, "its group has no record of that time")), AlertTimer},
		"the only page":             {late, page(30, marked), AlertTimer},
		"after a mistimed page":     {late, slices.Concat(page(9, ""), page(30, marked)), AlertTimer},
		"too early":                 {late, slices.Concat(page(7, ""), page(2, marked)), AlertTimer},
		"while the cause held":      {late, slices.Concat(page(7, ""), page(9, marked)), AlertTimer},
		"no row was late":           {prompt, slices.Concat(page(4, ""), page(30, marked)), AlertTimer},
		"never ended":               {late, slices.Concat(page(7, ""), page(30, marked)[:1]), AlertStuck},
	} {
		assert.Equal(t, c.want, brokenBy(withTrip(1, c.trip, c.told...)), name)
	}
}

func TestADuePageIsSentOrItsTimeIsInABuiltInAlert(t *testing.T) {
	held := Trip{Shape: Held, High: Span{10 * time.Second, 15 * time.Second}, Acknowledged: 11 * time.Second}
	for name, c := range map[string]struct {
		change func(*History, *Blindness)
		want   Rule
	}{
		"its rule and time":       {func(*History, *Blindness) {}, ""},
		"its whole group":         {func(_ *History, b *Blindness) { b.Rule = "" }, ""},
		"another rule":            {func(_ *History, b *Blindness) { b.Rule = brokenRule }, AlertLost},
		"another group":           {func(_ *History, b *Blindness) { b.Group = "g2" }, AlertLost},
		"no group":                {func(_ *History, b *Blindness) { b.Group, b.Rule = "", "" }, AlertLost},
		"no time":                 {func(_ *History, b *Blindness) { b.Times = nil }, AlertLost + AlertBlind},
		"an earlier time":         {func(_ *History, b *Blindness) { b.Times = &Span{0, 9 * time.Second} }, AlertLost},
		"a later time":            {func(_ *History, b *Blindness) { b.Times = &Span{15 * time.Second, time.Minute} }, AlertLost},
		"owed, and never made":    {func(_ *History, b *Blindness) { b.Reason = "overdue" }, AlertLost},
		"only a replay":           {func(_ *History, b *Blindness) { b.Reason = "replay_failed" }, AlertLost + AlertBlind},
		"a rule that cannot fail": {func(_ *History, b *Blindness) { b.Reason = "failed" }, AlertBlind},
		"given up too soon":       {func(_ *History, b *Blindness) { b.At = time.Minute }, AlertBlind},
		"it did fire":             {func(h *History, _ *Blindness) { h.Trips[1].Shown = true }, AlertLost},
	} {
		h := withTrip(1, held)
		h.Blind = []Blindness{{At: 6 * time.Minute, Group: "g1", Rule: trippedRule, Reason: "too_slow", Times: &Span{12 * time.Second, 14 * time.Second}}}
		c.change(&h, &h.Blind[0])
		assert.Equal(t, c.want, brokenBy(h), name)
	}
}

func TestEveryFailedEvaluationIsInABuiltInAlert(t *testing.T) {
	for name, c := range map[string]struct {
		named []Span
		want  Rule
	}{
		"in one":         {[]Span{{1, 1}, {1, 3}}, ""},
		"in two":         {[]Span{{1, 1}, {2, 3}}, ""},
		"in none":        {nil, AlertLost},
		"but the first":  {[]Span{{2, 3}}, AlertLost},
		"but one inside": {[]Span{{1, 1}, {3, 3}}, AlertLost},
		"but the last":   {[]Span{{1, 2}}, AlertLost},
	} {
		h := withTrip(0, Trip{Shape: Quiet, High: Span{End: 3 * time.Second}})
		h.Ticks[5] = []Tick{{1001, 1001}, {1002, 1002}, {1003, 1003}, {1004, 1004}}
		for _, seconds := range c.named {
			h.Blind = append(h.Blind, Blindness{Group: "g5", Rule: brokenRule, Reason: "failed", Times: &Span{seconds.Start * time.Second, seconds.End * time.Second}})
		}
		assert.Equal(t, c.want, brokenBy(h), name)
	}
}

func TestWhileNothingFailsNoPageIsSpareOrMissing(t *testing.T) {
	held := Trip{Shape: Held, High: Span{time.Second, 10 * time.Second}, Acknowledged: 5 * time.Second}
	blip := Trip{Shape: Blip, High: Span{time.Second, 2 * time.Second}, Acknowledged: 3 * time.Second}
	fires := Notification{At: 6 * time.Second, Firing: true, StartsAt: 5 * time.Second}
	ends := Notification{At: 11 * time.Second, StartsAt: 5 * time.Second, EndsAt: 10 * time.Second}
	restarted, doubted, second := fires, fires, fires
	restarted.StartsAt += time.Second
	doubted.Doubt = "its node cannot read the bucket"
	second.StartsAt, second.Doubt = 20*time.Second, lengthened
	withBlindness := func(rule, reason string) History {
		h := withTrip(0, held, fires, ends)
		h.Blind = []Blindness{{At: 20 * time.Second, Group: "g0", Rule: rule, Reason: reason, Times: &Span{-blindAfter, 0}}}
		return h
	}
	for name, c := range map[string]struct {
		History
		want Rule
	}{
		"repeated as it fires": {withTrip(0, held, fires, fires, ends, ends), ""},
		"revived":              {withTrip(0, held, fires, ends, fires, ends), AlertTwice},
		"with another start":   {withTrip(0, held, fires, restarted, ends), AlertTwice},
		"in doubt":             {withTrip(0, held, doubted, ends), AlertTwice},
		"lengthened":           {withTrip(0, held, fires, ends, second, ends), AlertTwice},
		"a late row unseen":    {withTrip(alertGroups, blip), AlertLost},
		"the broken rule":      {withBlindness(brokenRule, "failed"), ""},
		"a sound rule":         {withBlindness(trippedRule, "overdue"), AlertBlind},
		"a whole group":        {withBlindness("", "stalled"), AlertBlind},
	} {
		c.Healthy = true
		c.Events = []Event{{Fault: Started}, {Span: Span{Start: 5 * time.Minute}, Fault: KillAll}}
		assert.Equal(t, c.want, brokenBy(c.History), name)
		c.Events = append(c.Events, Event{Span: Span{Start: 2 * time.Second}, Fault: Pause})
		assert.Empty(t, brokenBy(c.History), "%s, after a fault", name)
	}
}

func TestTheReceiverTellsTheBuiltInAlertFromATrip(t *testing.T) {
	c := NewClient()
	at := func(d time.Duration) string { return c.history.Began.Add(d).Format(time.RFC3339Nano) }
	body := fmt.Sprintf(`[
		{"labels": {"alertname": "PailRuleBlind", "rule_group": "g1", "rule": "Tripped", "reason": "failed"}, "annotations": {"from": %q, "to": %q}, "endsAt": %[3]q},
		{"labels": {"alertname": "PailRuleBlind", "reason": "stalled"}, "endsAt": %[4]q},
		{"labels": {"alertname": "Tripped", "job": "7"}, "endsAt": %[3]q}]`, at(time.Second), at(3*time.Second), at(time.Hour), at(-time.Hour))
	c.receive(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/api/v2/alerts", strings.NewReader(body)))
	h := c.History()
	require.Len(t, h.Notifications, 1)
	require.Len(t, h.Blind, 1)
	assert.Equal(t, Blindness{h.Blind[0].At, "g1", trippedRule, "failed", &Span{time.Second, 3 * time.Second}}, h.Blind[0])
}

func TestTheAuditReadsTheTicksOnceItGetsAnAnswer(t *testing.T) {
	c := NewClient()
	c.noteTrip(Trip{Shape: Quiet})
	tick := c.history.Began.Unix() + 5
	var asked atomic.Int64
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if asked.Add(1) == 1 {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		var series []string
		for g := 0; g < alertGroups && strings.HasPrefix(r.FormValue("query"), "ticks"); g++ {
			series = append(series, fmt.Sprintf(`{"metric": {"job": "%d"}, "values": [[%d, "%[2]d"]]}`, g, tick))
		}
		_, _ = fmt.Fprintf(w, `{"data": {"result": [%s]}}`, strings.Join(series, ","))
	}))
	defer node.Close()
	assert.Equal(t, Unaudited, brokenBy(c.History()))
	c.auditRules(t.Context(), []Node{{Name: "new", URL: node.URL}})
	assert.Empty(t, brokenBy(c.History()))
}

func TestVerifyRules(t *testing.T) {
	began := time.Unix(1000, 0)
	shows := func(r RuleStatus) func(*History) { return func(h *History) { h.Looks[0].Rules[0] = r } }
	records := func(ticks ...Tick) func(*History) { return func(h *History) { h.Ticks[3] = ticks } }
	recently := began.Add(9 * time.Second)
	for name, c := range map[string]struct {
		plant func(*History)
		want  Rule
	}{
		"failing":           {shows(RuleStatus{brokenRule, "err", "unknown", recently}), ""},
		"failing but well":  {shows(RuleStatus{brokenRule, "ok", "unknown", recently}), RuleQuiet},
		"failing but quiet": {shows(RuleStatus{brokenRule, "err", "inactive", recently}), RuleQuiet},
		"new":               {shows(RuleStatus{Health: "unknown", State: "unknown"}), ""},
		"new but quiet":     {shows(RuleStatus{Health: "unknown", State: "inactive"}), RuleQuiet},
		"overdue":           {shows(RuleStatus{"", "err", "firing", began}), ""},
		"overdue but well":  {shows(RuleStatus{"", "ok", "firing", began}), RuleQuiet},
		"left out":          {func(h *History) { h.Looks[0].Rules = h.Looks[0].Rules[1:] }, RuleQuiet},
		"no tick":           {records(), RuleSkipped},
		"ticks unread":      {func(h *History) { h.Ticks, h.TicksRead = [alertGroups][]Tick{}, false }, Unaudited},
		"ticks that stop":   {records(Tick{1000.1, 1000.1}), RuleSkipped},
		"a gap":             {records(Tick{1001, 1001}, Tick{1003, 1003}), RuleSkipped},
		"a tick twice":      {records(Tick{1001, 1001}, Tick{1001, 1001}), RuleTwice},
		"a rival's own":     {records(Tick{1001, 1001}, Tick{1001.2, 1001.2}), RuleTwice},
		"ticks added up":    {records(Tick{1001, 1001}, Tick{1002, 2004}), RuleTwice},
		"sent, not saved":   {func(h *History) { h.Probes[0].Shown = false }, AlertUnsaved},
	} {
		h := History{Began: began, Trips: []Trip{{Shape: Blip, High: Span{End: time.Second}}}, Probes: []Probe{{Shown: true}}, TicksRead: true}
		h.Looks = []Look{{Exchange{Span: Span{Start: 40 * time.Second}}, slices.Repeat([]RuleStatus{{"", "ok", "inactive", recently}}, alertGroups*rulesInGroup)}}
		for g := range h.Ticks {
			h.Ticks[g] = []Tick{{1001.1, 1001.1}, {1002.1, 1002.1}}
		}
		h.Blind = []Blindness{{Group: "g3", Rule: brokenRule, Reason: "failed", Times: &Span{0, time.Minute}}}
		c.plant(&h)
		assert.Equal(t, c.want, brokenBy(h), name)
	}
}
