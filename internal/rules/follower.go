package rules

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/rules/memory"
	"pail/internal/sched"
)

// followers go over an alerting rule's evaluations again, for the rows that have come since. Each is some age behind, and waits until
// it has some span to go over. The first also looks ahead, up to the rule's cursor, so that a row which is seconds late soon pages.
var followers = [...]struct{ age, span time.Duration }{
	{2 * time.Minute, 0},
	{12 * time.Minute, 5 * time.Minute},
	{time.Hour, maxStretch},
	{MaxLateness, maxStretch},
}

// MaxLateness is how late a row can be, and still be seen by a follower.
const MaxLateness = maxBehind

const (
	// A follower leaves out the evaluations that it is so far behind with.
	maxFollowerLag = 2 * maxBehind
	// Each look that fails doubles the wait for the next, and halves its span, up to maxShift times.
	followerRetry = 30 * time.Second
	maxShift      = 4
	lookTimeout   = 2 * time.Minute
	// A tenant's followers make one look at a time for each lookBytes of the node's memory for rules, and at most maxLooks.
	lookBytes = 8 << 20
	maxLooks  = 16
)

// looksEvery returns the least time between two looks of the first follower. A line counts only in the windows that hold it.
func (r *Rule) looksEvery() time.Duration {
	if r.ReadsEvents() {
		return 10 * time.Second
	}
	return 30 * time.Second
}

// cursors are how far a rule's followers have come. All are row times.
type cursors struct {
	// No follower goes over Floor, or anything before it. Looked is how far the first has looked ahead.
	Floor  int64                 `json:"floor"`
	Looked int64                 `json:"looked"`
	At     [len(followers)]int64 `json:"at"`
	// Held says until when each waits, because evaluations were made late and their age counts from then.
	Held [len(followers)]int64 `json:"held,omitzero"`
	// Rewound is the edit of the last ancestor that At was taken back for. Only those are followed before Floor.
	Rewound int64 `json:"rewound,omitempty"`
}

// evaluated notes an evaluation that was made when those up to some time were due.
func (c *cursors) evaluated(at, due int64) {
	if c.Floor == 0 {
		c.raiseFloor(at - 1)
	}
	for i, f := range followers {
		if due-at > f.age.Milliseconds()/2 {
			c.Held[i] = due + f.age.Milliseconds()
		} else if c.Held[i] <= due {
			c.Held[i] = 0
		}
	}
}

func (c *cursors) raiseFloor(floor int64) {
	c.Floor = max(c.Floor, floor)
	c.join(cursors{Looked: floor, At: [len(followers)]int64(slices.Repeat([]int64{floor}, len(followers)))})
}

func (c *cursors) join(o cursors) {
	c.Looked = max(c.Looked, o.Looked)
	for i := range c.At {
		c.At[i] = max(c.At[i], o.At[i])
	}
}

// window is the row times of one look, after from and up to to. Its follower's cursor then moves to done.
type window struct{ from, to, done int64 }

// window returns a follower's next look at a rule whose own cursor is last, and whether it is time for that.
func (c cursors) window(i int, r *Rule, last, due, most int64) (w window, ripe bool) {
	age := followers[i].age.Milliseconds()
	old := min(due-age, last)
	if i > 0 {
		w.from = c.At[i]
		w.to = min(old, w.from+most)
		w.done = w.to
		return w, due >= c.Held[i] && old-w.from >= min(followers[i].span.Milliseconds(), most)
	}
	w.from, w.to = max(c.At[i], last-most-age), last // the next follower sees to the rest
	if due < c.Held[i] {
		old = min(old, last-most)
	}
	w.done = max(old, w.from)
	return w, last-c.Looked >= r.looksEvery().Milliseconds()
}

// report is what some looks have given, by rule.
type report struct {
	cursors  map[string]cursors
	findings map[string][]finding
	failed   map[string][]loss // evaluations that could not be gone over
	looked   []episode         // the ends that were waiting for those looks
}

func (t *report) hasNews() bool { return t != nil && len(t.findings)+len(t.looked) > 0 }

// following is how a runner's followers fare. They run beside its passes, which never wait for them.
type following struct {
	busy bool // they are running, or their report is not yet committed; only the runner uses it
	done atomic.Pointer[report]
	// Only the followers use these.
	backoffs map[string]*[len(followers)]backoff // by rule
	wanted   int64                               // the memory that a look has needed
}

type backoff struct {
	shift int
	after time.Time
}

// followLate starts the group's followers, unless they are under way or the group has no time to spare and no end waits for them.
func (r *runner) followLate(g *Group, due int64) {
	var took time.Duration
	for _, result := range r.state.Rules {
		took += time.Duration(result.Micros) * time.Microsecond
	}
	unsure := len(r.respites()) > 0 && r.state.hasWaitedUnder(longestWait)
	rules := slices.DeleteFunc(slices.Clone(g.Rules), func(rule *Rule) bool {
		if unsure && rule.Alerting && !g.isProvedByRows(rule) { // only some senders may have retried
			return true
		}
		result := r.state.Rules[rule.key]
		return !rule.Alerting || result.Followers.Floor == 0 || result.Owed != 0 || took >= g.Interval/2 && len(r.state.awaitingLook(rule)) == 0
	})
	if len(rules) == 0 || r.following.busy || g.next(r.state.At) <= due || r.hasLostRows(g, r.state) {
		return
	}
	r.following.busy = true
	f := follower{store: r.store, group: g, contents: r.contents, due: due, retention: retentionOf(r.Members.Current(), g), alertmanagers: r.to.alertmanagers}
	f.records, f.others = r.records(), map[*Group]contents{g: r.contents}
	r.startFollowers(func(ctx context.Context) {
		t := &report{cursors: map[string]cursors{}, findings: map[string][]finding{}, failed: map[string][]loss{}}
		r.lookAtAll(ctx, f, rules, t)
		if r.hasLostRows(g, f.state) { // their findings would lack the mark, so they look again
			t = new(report)
		}
		r.following.done.Store(t)
		if t.hasNews() {
			r.edited.Notify()
		}
	})
}

// lookAtAll makes every look that is due, and those that are then due for up to half an interval. It stops for a finding.
func (r *runner) lookAtAll(ctx context.Context, f follower, rules []*Rule, t *report) {
	backoffs := map[string]*[len(followers)]backoff{}
	for _, rule := range rules {
		t.cursors[rule.key] = f.state.Rules[rule.key].Followers
		backoffs[rule.key] = cmp.Or(r.following.backoffs[rule.key], new([len(followers)]backoff))
	}
	r.following.backoffs = backoffs
	began := time.Now()
	for moved := true; moved && time.Since(began) < f.group.Interval/2; {
		moved = false
		for i := 0; i < len(followers) && !t.hasNews() && ctx.Err() == nil; i++ {
			for _, rule := range rules {
				moved = r.lookIfDue(ctx, f, rule, i, t) || moved
			}
		}
	}
}

// lookIfDue makes a follower's next look at a rule, and reports whether it has.
func (r *runner) lookIfDue(ctx context.Context, f follower, rule *Rule, i int, t *report) bool {
	g, c, b := f.group, t.cursors[rule.key], &r.following.backoffs[rule.key][i]
	last, interval := f.state.Rules[rule.key].Last, g.Interval.Milliseconds()
	w, ripe := c.window(i, rule, last, f.due, max(max(maxStretch.Milliseconds(), 2*interval)>>b.shift, interval))
	waiting := f.state.awaitingLook(rule)
	if !ripe && (i > 0 || len(waiting) == 0) || time.Now().Before(b.after) {
		return false
	}
	found, failed, err := r.lookInTurn(ctx, f, rule, w, i == 0)
	if mayPass(err) || errors.Is(err, context.DeadlineExceeded) || err != nil && refusal.Of(err) == refusal.OverLimit && b.shift < maxShift {
		b.after = time.Now().Add(followerRetry << b.shift)
		b.shift = min(b.shift+1, maxShift)
		return false
	}
	b.shift = max(b.shift-1, 0)
	if err != nil {
		failed = g.unreplayed(rule.key, w.from, w.to, err)
	}
	t.failed[rule.key] = append(t.failed[rule.key], failed...)
	if len(found) > 0 {
		t.findings[rule.key] = append(t.findings[rule.key], found...)
	}
	c.At[i] = w.done
	if i == 0 {
		c.Looked = w.to
		t.looked = append(t.looked, waiting...)
	}
	t.cursors[rule.key] = c
	return true
}

// lookInTurn makes a look, once the tenant's followers have room for one more.
func (r *runner) lookInTurn(ctx context.Context, f follower, rule *Rule, w window, recent bool) (found []finding, failed []loss, err error) {
	defer round.Catch(&err)
	tenant := f.group.Tenant
	release, err := r.looking.Take(ctx, tenant, int(min(1+r.Memory/lookBytes, maxLooks)))
	if err != nil {
		return nil, nil, err
	}
	defer release()
	for retry := true; retry; retry = errors.Is(err, memory.ErrOutgrown) {
		if f.memory, err = memory.ReserveForPass(ctx, stateTenant+"/"+tenant, r.following.wanted, r.Account); err != nil {
			break
		}
		func() {
			defer f.memory.End()
			ctx, cancel := context.WithTimeout(ctx, lookTimeout)
			defer cancel()
			ctx, task := sched.Start(ctx, sched.ShortRead, stateTenant+"/"+tenant)
			defer task.End()
			found, failed, err = f.look(ctx, rule, w, recent)
		}()
		r.following.wanted = f.memory.Wanted
	}
	return found, failed, err
}

// takeReport moves the followers' cursors, and admits their findings. It also notes which rules have no followers. The report may be nil.
func (p *pass) takeReport(t *report, busy bool) {
	atRest := t != nil || !busy // or the followers may yet report the cursors that they began with
	t = cmp.Or(t, &report{})
	p.eachAlertingRule(func(r *Rule, result *Result) {
		_, result.Unfollowed = p.latest.horizon(r, p.retention)
		if found := t.findings[r.key]; len(found) == 0 || p.admit(r, found) {
			result.Followers.join(t.cursors[r.key])
		} else {
			p.crowded = true
		}
		for _, l := range t.failed[r.key] {
			p.writeOff(r.Name, l)
		}
		p.skipLaggingReplays(r, result)
		if atRest {
			p.rewind(r, result)
		}
	})
	p.state.release(t.looked)
}

var errReplayLag = refusal.OverLimit.Errorf("its replays are %d hours behind: raise its group's interval, or divide the group", maxFollowerLag/time.Hour)

// skipLaggingReplays writes off the evaluations that a rule's followers are too far behind with. A group with no time to spare starts none.
func (p *pass) skipLaggingReplays(r *Rule, result *Result) {
	c := &result.Followers
	for i := 1; i < len(followers) && c.Floor != 0; i++ {
		oldest := min(p.until-(followers[i].age+maxFollowerLag+2*p.latest.Interval).Milliseconds(), result.Last)
		if c.At[i] >= oldest || c.Held[i] > p.until {
			continue
		}
		for _, l := range p.latest.unreplayed(r.key, c.At[i], oldest, errReplayLag) {
			p.writeOff(r.Name, l)
		}
		c.At[i] = oldest
	}
}

// unreplayed returns the loss of a rule's replays after one row time and up to another, unless it was not evaluated between them.
func (g *Group) unreplayed(key string, after, until int64, err error) []loss {
	first := g.nextOf(key, after)
	if first > until {
		return nil
	}
	count := 1 + (until-first)/g.Interval.Milliseconds()
	return []loss{{reason: reasonReplay, from: first, to: until, count: count, err: errReplay(err)}}
}

func errReplay(err error) error {
	return fmt.Errorf("it could not be evaluated again for rows that came late: %w", err)
}

// eachAlertingRule lets a function change the result of each present alerting rule that has been evaluated.
func (p *pass) eachAlertingRule(change func(*Rule, *Result)) {
	for _, r := range p.latest.Rules {
		if result := p.state.Rules[r.key]; r.Alerting && result.Last != 0 {
			change(r, &result)
			p.state.Rules[r.key] = result
		}
	}
}

func (s *state) unfollowed() (count int64) {
	for _, result := range s.Rules {
		if result.Unfollowed != "" {
			count++
		}
	}
	return count
}
