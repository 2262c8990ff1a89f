package rules

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"pail/internal/base/round"
	"pail/internal/metrics/query"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

const (
	// SendersRetry is how long senders may take to try again. Prometheus waits up to 5 s by default, and OpenTelemetry's Collector up to 45.
	SendersRetry = 50 * time.Second
	// Trouble that is over within minOutage is no outage.
	minOutage = 5 * time.Second
	// A node that is in doubt whether the store takes writes tries one this often.
	probeEvery = 2 * time.Second
	// Once a group has waited for senders for longestWait on end, no evaluation waits that is as old, whatever the signs say.
	// The longest time between two of its commits does not count, so that one long outage does not use that up.
	longestWait = 6 * time.Minute
	// After longestLag none waits at all, since a rule that is always behind is never replayed.
	longestLag = time.Hour
	// So a group that waits commits every waitStep, however slow it is.
	waitStep = 10 * time.Second
	// A state names maxWitnesses ingesters.
	maxWitnesses = 3
)

var errOutage = deferred{errors.New("the store could take no writes, so it waits up to a minute for senders to retry")}

// outage is the last time for which the store may have taken no writes, as far as the node can tell. Senders then get as long again to retry,
// up to Config.RetryWait. Until then a missing row is no evidence: nothing is recorded, and no alert starts or ends for want of one.
type outage struct {
	mu sync.Mutex
	// worked is the last time at which the store is known to have taken a write.
	worked time.Time
	// Calls have been in trouble from troubleSince to troubleUntil.
	troubleSince, troubleUntil time.Time
	from, until                time.Time
	// over says that the node has published since the outage began.
	over bool
	// informed says that a group's state has shown how the store stood before the node started.
	informed bool
	// before are the earlier ones for which senders had not had their time when it began.
	before []pastOutage
	// heard is what the quickest group showed when the node started. asking guards asked.
	heard  []respite
	asking round.Lock
	asked  bool
	// peersShut says that every other ingester refused all clients at the last poll.
	peersShut atomic.Bool
	// checkpoint is the time of the last one, and checkpointSeen when a poll first saw it. Only polls use them.
	checkpoint, checkpointSeen time.Time
}

// pastOutage is one that began at some time, and for how much longer the store must take writes until senders have retried.
type pastOutage struct {
	from time.Time
	left time.Duration
}

func (o *outage) deadline(most time.Duration) time.Time {
	return o.until.Add(min(o.until.Sub(o.from), most))
}

// noteTrouble takes in a sign that the store has taken no writes since some time. Once one has been taken,
// only a call that has failed makes the outage longer, so that a store which stays slow holds no rule up for good.
func (r *Ruler) noteTrouble(began time.Time, failed bool) {
	o, now := &r.outage, time.Now()
	o.mu.Lock()
	defer o.mu.Unlock()
	if began.Sub(o.troubleUntil) > followWithin {
		o.troubleSince = began
	}
	o.troubleUntil = now
	if min(max(now.Sub(o.troubleSince), now.Sub(began)), now.Sub(o.worked)) < minOutage {
		return
	}
	deadline := o.deadline(r.RetryWait)
	switch {
	case o.until.IsZero() || o.over && now.After(deadline):
		o.beginAnother(deadline, r.RetryWait)
	case o.over && failed:
		o.beginAnother(o.until, r.RetryWait)
	case o.over:
		return
	}
	o.until, o.over = now, false
}

// beginAnother begins an outage, no sooner than some time. The time since the last one counts towards the senders' wait for all before.
func (o *outage) beginAnother(soonest time.Time, most time.Duration) {
	up := slices.MaxFunc([]time.Time{o.worked, o.troubleSince}, time.Time.Compare).Sub(o.until)
	o.before = append(o.before, pastOutage{o.from, o.deadline(most).Sub(o.until)})
	for i := range o.before {
		o.before[i].left -= max(up, 0)
	}
	o.before = slices.DeleteFunc(o.before, func(p pastOutage) bool { return p.left <= 0 })
	o.from = slices.MaxFunc([]time.Time{o.worked, soonest}, time.Time.Compare)
}

// isShut reports whether the node refuses all clients, and no other takes writes.
func (r *Ruler) isShut() bool {
	return r.Shut != nil && r.Shut() && (!r.hasIngester(r.Node) || r.outage.peersShut.Load())
}

// arePeersShut has a node that refuses all clients ask the other ingesters whether all of them do. One that is silent may not.
func (r *Ruler) arePeersShut(ctx context.Context) bool {
	if r.Shut == nil || r.PeerIsShut == nil || !r.Shut() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, stallAfter)
	defer cancel()
	return !slices.ContainsFunc(r.Members.Roster().Members, func(m catalog.Member) bool {
		return m.Ingest && m.Node != r.Node && !r.PeerIsShut(ctx, m)
	})
}

// watchCheckpoints notes trouble while none is stored. The bucket may refuse puts and serve reads, while none of the node's groups is due.
func (r *Ruler) watchCheckpoints() {
	o, last := &r.outage, r.Members.Current().Surveyed()
	if !last.Equal(o.checkpoint) {
		o.checkpoint, o.checkpointSeen = last, time.Now()
	} else if !last.IsZero() && time.Since(o.checkpointSeen) >= followWithin {
		r.noteTrouble(o.checkpointSeen, false)
	}
}

// noteCommit takes in how a commit has ended.
func (r *Ruler) noteCommit(began time.Time, err error) {
	r.noteStall(began, err)
	if err != nil || r.isShut() {
		return
	}
	o := &r.outage
	o.mu.Lock()
	defer o.mu.Unlock()
	o.worked, o.over = time.Now(), true
}

// probe commits the state of no group while the last sign of trouble is recent. The node's own groups
// may be too slow to show when the store takes writes, or fail for reasons of their own.
func (r *Ruler) probe(ctx context.Context) {
	for round.Sleep(ctx, probeEvery) {
		if !r.needsProbe() {
			continue
		}
		began := time.Now()
		err := r.tryStore(ctx)
		if err == nil && time.Since(began) < minOutage { // it is no sign, or probes would keep themselves going
			began = time.Now()
		}
		r.noteCommit(began, err)
	}
}

func (r *Ruler) needsProbe() bool {
	o := &r.outage
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.informed && time.Since(o.troubleUntil) < r.RetryWait && time.Since(o.worked) >= probeEvery
}

func (r *Ruler) tryStore(ctx context.Context) (err error) {
	defer round.Catch(&err)
	ctx, cancel := context.WithTimeout(ctx, followWithin)
	defer cancel()
	if err := r.store.catchUp(ctx); err != nil {
		return err
	}
	line, err := r.store.stateWrite(new(Group), &state{Version: stateVersion, Stamp: r.now().UnixMilli()})
	if err != nil {
		return err
	}
	return r.store.Commit(ctx, line)
}

// askQuickest has a node that has just started go by the state of the group that is evaluated most often, whichever node has that.
// Its own groups may be slow or new, and so show nothing of an outage.
func (r *runner) askQuickest(ctx context.Context) {
	release, err := r.outage.asking.Take(ctx)
	if err != nil {
		return
	}
	defer release()
	if r.outage.asked || time.Since(r.started) >= r.RetryWait {
		return
	}
	groups := slices.DeleteFunc(r.allGroups(), func(g *Group) bool { return g.deleted || len(g.Rules) == 0 })
	if len(groups) == 0 {
		return
	}
	g := slices.MinFunc(groups, func(a, b *Group) int {
		return cmp.Or(cmp.Compare(a.Interval, b.Interval), cmp.Compare(a.created, b.created), cmp.Compare(a.Name, b.Name))
	})
	r.outage.asked = true
	if s, err := r.store.latest(ctx, g, new(state)); err == nil && s.Stamp != 0 {
		left := r.noteRestored(g, s)
		r.outage.mu.Lock()
		defer r.outage.mu.Unlock()
		r.outage.heard = left
	}
}

// noteRestored takes in a group's state from before the node had it, and returns what senders still have by that. If the group
// was overdue when the node started, or no other node takes writes, then none may have been running.
func (r *Ruler) noteRestored(g *Group, s *state) (own []respite) {
	due := time.Now().Add(r.untilDueAfter(g, s))
	if text := g.textAt(g.next(s.At)); text.skipped { // its rows are due at the edit
		due = time.Now().Add(time.UnixMilli(text.until).Sub(r.now()))
	}
	wasOverdue := !g.deleted && r.started.Sub(due) >= minOutage
	o, stamp := &r.outage, time.UnixMilli(s.Stamp)
	for _, had := range s.Respites {
		if stamp.Before(r.started) && time.Since(r.started) < r.RetryWait { // senders may not have had that time
			had.Until += time.Now().UnixMilli() - s.Stamp
		}
		own = append(own, had)
	}
	switch gap := r.started.Sub(stamp); {
	case wasOverdue || s.Stamp != 0 && gap > 0 && !r.hasIngester(r.Node):
		r.noteTrouble(stamp, false)
	case gap >= minOutage && len(s.Ingesters) > 0 && !slices.ContainsFunc(s.Ingesters, r.isMember):
		own = append(own, respite{s.Stamp, r.started.Add(min(gap, r.RetryWait)).UnixMilli()})
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.informed = true
	if stamp.After(o.from) && stamp.Before(r.started) {
		o.from = stamp
	}
	if stamp.After(o.worked) && stamp.Before(r.started) {
		o.worked = stamp
	}
	return own
}

func (r *Ruler) isMember(node commit.NodeID) bool {
	return slices.ContainsFunc(r.Members.Roster().Members, func(m catalog.Member) bool { return m.Node == node })
}

// someIngesters returns a few of the members that take writes. While any of them runs, the store has not been stopped.
func (r *Ruler) someIngesters() (nodes []commit.NodeID) {
	for _, m := range r.Members.Roster().Members {
		if m.Ingest && len(nodes) < maxWitnesses {
			nodes = append(nodes, m.Node)
		}
	}
	return nodes
}

// hasIngester reports whether any member but one takes writes.
func (r *Ruler) hasIngester(but commit.NodeID) bool {
	return slices.ContainsFunc(r.Members.Roster().Members, func(m catalog.Member) bool { return m.Ingest && m.Node != but })
}

// respite says that the rows after some row time may be on their way until some time.
type respite struct {
	After int64 `json:"after"`
	Until int64 `json:"until"`
}

// respites returns what is left of the node's and of those that the group came with, in order. None is within another.
func (r *runner) respites() (left []respite) {
	o, now := &r.outage, time.Now()
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, known := range [][]respite{r.restored, o.heard} {
		for i := range known {
			known[i].Until = min(known[i].Until, now.Add(r.RetryWait).UnixMilli()) // the clock may have been set back
		}
	}
	all := slices.Concat(r.restored, o.heard)
	for _, p := range append(slices.Clip(o.before), pastOutage{o.from, o.deadline(r.RetryWait).Sub(o.until)}) {
		if until := o.until.Add(p.left); now.Before(until) {
			all = append(all, respite{max(r.now().Add(p.from.Sub(now)).UnixMilli(), 1), now.Add(until.Sub(now)).UnixMilli()})
		}
	}
	slices.SortFunc(all, func(a, b respite) int { return cmp.Compare(a.After, b.After) })
	last := now.UnixMilli()
	for _, one := range all {
		if one.Until > last {
			left, last = append(left, one), one.Until
		}
	}
	return left
}

// noteRespites gives a state the present respites, at some time. It must still have the stamp of the last commit.
func (s *state) noteRespites(respites []respite, now int64) {
	if len(s.Respites) == 0 || len(respites) == 0 {
		s.Waited, s.Spared = 0, 0
	} else if gap := max(now-s.Stamp, 0); s.hasWaitedUnder(longestLag) {
		s.Waited, s.Spared = s.Waited+min(gap, s.Spared), max(gap, s.Spared)
	}
	s.Respites = respites
}

// hasWaitedUnder bounds every wait for senders. It goes by the state, so neither a restart nor a takeover begins one anew.
func (s *state) hasWaitedUnder(most time.Duration) bool { return s.Waited < most.Milliseconds() }

// mayLackRows reports whether senders may still hold rows up to some row time.
func (s *state) mayLackRows(at int64) bool { return len(s.Respites) > 0 && at > s.Respites[0].After }

func (p *pass) isUnsure(at int64) bool {
	most := longestLag
	if p.until-at >= longestWait.Milliseconds() {
		most = longestWait
	}
	return p.state.mayLackRows(at) && p.state.hasWaitedUnder(most)
}

// isProvedByRows reports whether a rule is known to give no more alerts for lacking the latest rows.
func (g *Group) isProvedByRows(r *Rule) bool {
	return g.firesOnlyForRows(r) || r.risesWithSamples(r.For == 0)
}

func (r *Rule) risesWithSamples(once bool) bool {
	expr, err := query.Parser.ParseExpr(r.Expr)
	return err == nil && !r.ReadsEvents() && r.hasFixedLabels() && risesWithSamples(expr, once)
}

// risesWithSamples reports whether later samples do not lower an answer by much. A lone selector counts only if
// one evaluation will do, since a sample stands for longer while the next is missing.
func risesWithSamples(expr parser.Expr, once bool) bool {
	switch e := expr.(type) {
	case *parser.VectorSelector:
		return once
	case *parser.ParenExpr:
		return risesWithSamples(e.Expr, once)
	case *parser.AggregateExpr:
		return (e.Op == parser.SUM || e.Op == parser.MAX || e.Op == parser.COUNT) && risesWithSamples(e.Expr, once)
	case *parser.BinaryExpr:
		_, number := e.RHS.(*parser.NumberLiteral)
		return number && !e.ReturnBool && (e.Op == parser.GTR || e.Op == parser.GTE) && risesWithSamples(e.LHS, once)
	case *parser.Call:
		if slices.Contains([]string{"rate", "increase", "changes", "resets", "count_over_time", "sum_over_time", "max_over_time"}, e.Func.Name) {
			_, plain := e.Args[0].(*parser.MatrixSelector)
			return plain
		}
	}
	return len(parser.ExtractSelectors(expr)) == 0
}
