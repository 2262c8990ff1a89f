package rules

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pail/internal/base/round"
	"pail/internal/metrics/query"
	"pail/internal/rules/bundle"
	"pail/internal/rules/expression"
	"pail/internal/rules/memory"
	"pail/internal/sched"
	"pail/internal/store/bucket"
)

const (
	// Evaluations that are older than maxBehind get oldTime, the oldest first. The rest
	// of them are left out, so that the present does not wait for them.
	maxBehind = 6 * time.Hour
	oldTime   = 5 * time.Minute
	// A pass that is catching up commits once it has gone on this long, or has this many rows, or memory.PassBytes.
	passTime = 2 * time.Second
	passRows = 100_000
	// refusalTimeout is how long a query that is refused, while the store works,
	// holds up its group. After that its rule fails and the others go on.
	refusalTimeout = 30 * time.Second
	// sourceTimeout is the same for a rule that waits for another group.
	sourceTimeout = 25 * time.Second
	firstRetry    = 250 * time.Millisecond
	lastRetry     = 4 * time.Second
)

// runner evaluates one group for as long as it is this node's.
type runner struct {
	*Ruler
	store    store // the Ruler's, in the class of rules
	group    atomic.Pointer[Group]
	edited   round.Broadcast
	standsIn atomic.Pointer[look] // the stall that made it take up another node's group, or nil
	moved    atomic.Bool          // the group is another node's
	finished atomic.Bool
	// hasAlerts says that its outbox has some. outrankedAt is since when the group should be another node's, and only Run uses it.
	hasAlerts   atomic.Bool
	outrankedAt time.Time
	dueAt       atomic.Int64 // when its next evaluation should be made, in Unix milliseconds
	tried       atomic.Int64 // the stamp of the last state that it tried to commit
	// notReplayed counts its alerting rules that have no followers, and failing all whose last evaluation failed.
	notReplayed, failing atomic.Int64
	to                   destination
	withheldAt           atomic.Int64 // since when it has kept alerts back for want of the policy, or 0
	stopSending          atomic.Pointer[context.CancelFunc]
	outbox               outbox
	lastWords            []lastWords // for each Alertmanager
	following            following
	stopWork             atomic.Pointer[context.CancelFunc] // of its latest pass, or nil

	// Only run uses these.
	record                 // the last one that is known to be published; its state is nil until it has been read
	fenced         bool    // it stored that record itself, so no put that an earlier node sent can still land
	inDoubt        bool    // its last commit failed, and may have landed
	report         *report // of its followers, until a pass has committed it
	startFollowers func(func(context.Context))
	announced      *local // of the copy of its group that it last announced its state with
	inherited      *local // of the copy whose moves it has taken over early
	sureUntil      time.Time
	refusedSince   time.Time
	sourceDue      time.Time        // when the first evaluation that it waits for is to be made
	oldSince       time.Time        // since when it has had evaluations to make that are older than maxBehind
	reach          map[string]int64 // by rule, how long its next stretch may be
	paces          map[string]*pace // by rule
	wanted         int64            // the memory that its last pass needed
	grace          grace
	restored       []respite // by the first state that it read
	startCouriers  func()    // most groups never have anything to send
	rooms
}

func (r *Ruler) newRunner(g *Group, to destination) *runner {
	n := &runner{Ruler: r, store: r.storeOf(g), to: to, outbox: newOutbox(len(to.alertmanagers))}
	n.rooms = rooms{r.series.Account(g.Tenant), r.alerts.Account(g.Tenant), r.ends.Account(g.Tenant)}
	n.outbox.node = r.Node
	n.lastWords = make([]lastWords, len(to.alertmanagers))
	n.grace.stalls = r.stalls.Load()
	n.dueAt.Store(r.now().UnixMilli())
	n.edit(g)
	return n
}

func (r *runner) edit(g *Group) {
	if r.group.Swap(g) != g {
		r.edited.Notify()
	}
	if stop := r.stopWork.Load(); stop != nil && g.deleted {
		(*stop)()
	}
}

// untilDeleted returns a context that ends when a group is deleted, since its rules could go on for minutes. They then
// get deletedWork. Other edits end nothing, or a slow group whose tenant makes many would never be evaluated.
func (r *runner) untilDeleted(ctx context.Context, g *Group) (context.Context, context.CancelFunc) {
	if g.deleted && len(g.past) > 0 {
		return r.grace.limit(ctx)
	} else if g.deleted {
		return context.WithCancel(ctx)
	}
	ctx, stop := context.WithCancel(ctx)
	r.stopWork.Store(&stop)
	if r.group.Load().deleted {
		stop()
	}
	return ctx, stop
}

// dismiss leaves the group, and the repeating of its alerts, to another node.
func (r *runner) dismiss() {
	r.moved.Store(true)
	r.outbox.post(nil, "", time.Time{})
	r.edited.Notify()
}

// run returns when ctx ends, or when a group that is deleted or has moved has nothing left to say.
func (r *runner) run(ctx context.Context) {
	sending, stopSending := context.WithCancel(ctx)
	defer stopSending()
	r.stopSending.Store(&stopSending)
	var couriers, helpers sync.WaitGroup
	defer couriers.Wait()
	defer r.dismiss()
	defer r.finished.Store(true)
	defer r.chargeEnds(&state{})
	defer r.keepRoomFor(nil)
	defer helpers.Wait()
	evaluating, stop := context.WithCancel(ctx)
	defer stop()
	r.startFollowers = func(follow func(context.Context)) { helpers.Go(func() { follow(evaluating) }) }
	r.startCouriers = sync.OnceFunc(func() {
		for i := range r.to.alertmanagers {
			couriers.Go(func() { r.deliver(sending, i) })
		}
	})
	for retry := firstRetry; ctx.Err() == nil; {
		edited, g := r.edited.Next(), r.group.Load()
		if report := r.following.done.Swap(nil); report != nil {
			r.report = report
		}
		if r.announced != nil && r.announced != g.local && len(g.movedOut) > 0 {
			r.announce(g, r.sureUntil)
		}
		wait := r.untilDue(g)
		if r.fenced && r.standsIn.Load() != nil { // once it has the group, it learns that the group's own node is back only if that gets there first
			wait += firstRetry
		}
		if r.state != nil {
			r.dueAt.Store(r.now().Add(wait).UnixMilli())
		}
		switch {
		case r.moved.Load():
			return
		case r.state != nil && g.deleted && g.isOver(progressOf(r.state)):
			g.local.progress.Store(progressOf(r.state))
			return
		case wait > 0 && !r.owes(g):
			round.Wait(ctx, edited, min(wait, pollEvery)) // the clock may be set meanwhile
		default:
			polled := r.polled.Next()
			err := r.stepInTurn(ctx, g.Tenant, g.deleted, edited)
			if errors.Is(err, errAwaitsPoll) { // the bucket may work for only seconds, so it must not sleep through them
				round.Sleep(ctx, firstRetry)
				round.Wait(ctx, polled, lastRetry)
				continue
			}
			retry = r.rest(ctx, r.group.Load(), err, retry)
		}
	}
}

// stepInTurn waits for the memory of a pass, and takes a step unless the group has been edited or has moved by then.
// Thousands may wait, so it holds neither a second goroutine meanwhile, nor a text that may have been replaced.
func (r *runner) stepInTurn(ctx context.Context, tenant string, deleted bool, edited <-chan struct{}) error {
	asked := time.Now()
	memory, err := memory.ReserveForPass(ctx, stateTenant+"/"+tenant, r.wanted, r.Account)
	r.noteWait(deleted, asked)
	if err != nil {
		return err
	}
	defer memory.End()
	g := r.group.Load()
	select {
	case <-edited:
		return nil
	default:
	}
	if r.moved.Load() {
		return nil
	}
	var step round.Group // so that the stack which queries need is not kept while the group waits
	step.Go(func() error { return r.step(ctx, g, memory) })
	return step.Wait()
}

// rest waits after a step that failed, and returns how long to wait after the next.
func (r *runner) rest(ctx context.Context, g *Group, err error, retry time.Duration) time.Duration {
	if err == nil {
		return firstRetry
	}
	if !errors.Is(err, errWaiting) && !errors.Is(err, errRival) && !errors.Is(err, bucket.ErrConflict) {
		r.oldSince = time.Time{}
		if retry == lastRetry && ctx.Err() == nil {
			r.Log.Warn("cannot evaluate a rule group", "tenant", g.Tenant, "file", g.File, "group", g.Name, "err", err)
		}
	}
	if due := r.sourceDue.Sub(r.now()); errors.Is(err, errWaiting) && due > 0 && due < retry {
		round.Sleep(ctx, due+firstRetry)
		return firstRetry
	}
	if due := r.untilDue(g); due > 0 {
		round.Sleep(ctx, min(retry, due))
	} else {
		round.Sleep(ctx, retry)
	}
	return min(2*retry, lastRetry)
}

func (r *runner) untilDue(g *Group) time.Duration {
	if r.state == nil {
		return 0
	}
	return r.untilDueAfter(g, r.state)
}

func (r *Ruler) untilDueAfter(g *Group, s *state) time.Duration {
	return time.UnixMilli(g.timeOf(g.next(s.At))).Sub(r.now()) + g.delay()
}

// owes reports whether a pass has work though no evaluation is due: owed ones, receipts, late alerts, or what an edit asks for.
func (r *runner) owes(g *Group) bool {
	dueBy := r.dueBy(g)
	for key, result := range r.state.Rules {
		if g.isOwedBy(key, result.Owed, dueBy) {
			return true
		}
	}
	if len(g.newcomers) > 0 && r.state.Text < g.began() || len(r.leavers(g)) > 0 || r.isExpiring(g) {
		return true
	}
	return r.inDoubt || r.outbox.unnoted.Load() || r.report.hasNews() || r.inheritsEarly(g) || len(g.endedInPause(r.state, r.due(g))) > 0
}

// due returns the row time up to which the group's evaluations are due.
func (r *runner) due(g *Group) int64 { return g.dueBy(r.dueBy(g)) }

// dueBy returns the time of the latest evaluation that may be made.
func (r *runner) dueBy(g *Group) int64 { return r.now().Add(-g.delay()).UnixMilli() }

// step makes the evaluations that are owed and those that are due, or as many as fit in a pass.
func (r *runner) step(ctx context.Context, g *Group, reserved *memory.Pass) error {
	ctx, task := sched.Start(ctx, sched.ShortRead, stateTenant+"/"+g.Tenant)
	defer task.End()
	t := bundle.Ticket{Batcher: &r.batchers[g.id.bundle()]}
	t.Arrived = t.Batcher.Expect()
	defer t.Arrived()
	if bundle.HasOwnObject(r.etag) {
		t.Arrived()
	}
	began, dueBy := time.Now(), r.dueBy(g)
	until := g.dueBy(dueBy)
	if err := r.refresh(ctx, g, r.tolerated(g)); err != nil {
		r.refusedSince = time.Time{}
		if r.state == nil && r.outbox.postedETag() == "" {
			t.Arrived()
			r.keepFiring(ctx, g)
		}
		return err
	}
	if r.isRedirected() {
		return errWaiting // for Run to replace it
	}
	if r.isReplaced(g, r.state) {
		g.local.yielded.Store(true)
		r.dismiss()
		return nil
	}
	if r.hasOlderRules(g) {
		return errWaiting
	}
	if r.awaitsPoll(g.local.shelf, began) {
		return errAwaitsPoll
	}
	r.announce(g, r.trustedUntil(g, began))
	defer func() { r.chargeEnds(r.state) }()
	if g.next(r.state.At) > until && !r.owes(g) {
		r.followLate(g, until)
		return nil
	}
	p, err := r.newPass(ctx, g, dueBy, reserved)
	if err != nil {
		return err
	}
	err = r.work(ctx, p)
	r.wanted = reserved.Wanted
	if errors.Is(err, memory.ErrOutgrown) {
		return nil // the next step waits for more memory
	}
	if err != nil {
		return err
	}
	if err := r.commit(ctx, p, t); err != nil {
		if errors.Is(err, errRival) || errors.Is(err, bucket.ErrConflict) {
			r.expectNext(g, r.latestNow(), true)
		}
		return err
	}
	r.keep(p, time.Since(began))
	r.announce(g, r.trustedUntil(g, began))
	r.expectNext(g, time.Time{}, false)
	if p.first != 0 || !p.crowded { // or they would find the same again at once
		r.followLate(g, until)
	}
	return nil
}

// tolerated returns how late the runner may be, and still take its own state for the latest. A
// node that is late may have been thought dead, and another may have gone on.
func (r *runner) tolerated(g *Group) time.Duration {
	if r.inDoubt || r.state != nil && r.state.firstOwed() != 0 || r.standsIn.Load() != nil || g.local.shelf.unread.Load() {
		return alwaysRestore
	}
	return min(g.Interval, takeoverTime)
}

// alwaysRestore is a tolerance that no runner is within.
const alwaysRestore = -2 * expression.MaxInterval

// trustedUntil returns until when the state, which was the latest at some time, can be taken to stay so. Another node may make any evaluation that is due.
func (r *runner) trustedUntil(g *Group, known time.Time) time.Time {
	left := min(r.untilDue(g), g.Interval-time.Since(known))
	if r.state.firstOwed() != 0 {
		left = 0
	}
	return r.latestNow().Add(max(left, -time.Since(known)) + doubtAfter)
}

// announce tells Alertmanagers and this node's other groups of the published state.
func (r *runner) announce(g *Group, sureUntil time.Time) {
	g.local.progress.Store(progressOf(r.state))
	r.notReplayed.Store(r.state.unfollowed())
	r.failing.Store(r.state.failing())
	r.announced, r.sureUntil = g.local, sureUntil
	episodes := slices.DeleteFunc(r.state.episodes(), func(a Alert) bool {
		return a.ResolvedAt != 0 && !a.EndInDoubt && g.mayHaveMoved(a) // a repeat would end the heir's alert
	})
	r.post(episodes, r.etag, sureUntil)
}

func (r *runner) post(episodes []Alert, etag string, sureUntil time.Time) {
	r.hasAlerts.Store(len(episodes) > 0)
	if len(episodes) > 0 {
		r.startCouriers()
	}
	if !r.moved.Load() {
		r.outbox.post(episodes, etag, sureUntil)
	}
}

func (r *runner) newPass(ctx context.Context, g *Group, dueBy int64, memory *memory.Pass) (*pass, error) {
	until, texts := g.dueBy(dueBy), g.textsSince(r.state.lastOfAll())
	if g.deleted && !r.grace.isLeft(r.stalls.Load()) {
		g, texts = g.withoutPast(), nil
	}
	barriers, err := r.barriers(ctx, g, texts, until)
	if err != nil {
		return nil, err
	}
	r.sourceDue = firstDue(barriers, until)
	if r.untilDue(g) > -g.Interval && r.state.firstOwed() == 0 || r.reach == nil {
		r.reach = map[string]int64{}
	}
	rules := g.rulesSince(r.state.lastOfAll())
	r.keepRoomFor(rules)
	r.keepPacesFor(g, rules)
	p := &pass{
		store: r.store, records: r.records(), throttle: r.Throttle, latest: g, group: g, rooms: r.rooms, memory: memory,
		before: progressOf(r.state), until: until, dueBy: dueBy, now: r.latestNow().UnixMilli(), retention: retentionOf(r.Members.Current(), g),
		ahead: map[string]*stretch{}, reach: r.reach, barriers: barriers, paces: r.paces,
		made: map[string]int{}, stuck: map[string]bool{}, ended: map[episode]bool{},
		lenient: !r.refusedSince.IsZero() && time.Since(r.refusedSince) > refusalTimeout,
	}
	p.state = r.state.clone()
	p.ledger = r.ledger.after(r.state.At - ledgerSpan.Milliseconds())
	p.estates = slices.DeleteFunc(slices.Clone(r.estates), func(e estate) bool { return p.now-e.edit > keepDeletedFor.Milliseconds() })
	if slices.ContainsFunc(rules, g.readsOwnResults) {
		p.results = new(query.Overlay)
	}
	p.state.Generation = g.local.shelf.generation.Load()
	p.changed = p.changed || r.isExpiring(g)
	p.noteOverruns()
	if now := r.edition(g); now.Version >= p.state.Edition.Version {
		deletions := r.deletions.between(g.Tenant, p.state.Edition, now)
		if r.state.Text != g.began() { // its new rules have no gaps yet
			deletions = append(r.deletions.between(g.Tenant, edition{}, p.state.Edition), deletions...)
		}
		p.noteDeletions(deletions)
		p.noteEdition(now)
	}
	p.state.noteRespites(r.respites(), r.now().UnixMilli())
	p.state.Ingesters = r.someIngesters()
	p.closeWriteOffs()
	r.noteDelivery(p)
	r.chargeEnds(p.state)
	return p, nil
}

func (r *runner) keepPacesFor(g *Group, rules []*Rule) {
	keys := slices.Concat(slices.Collect(maps.Keys(r.state.Rules)), slices.Collect(maps.Keys(g.movedIn)), slices.Collect(maps.Keys(g.divisions)))
	for _, rule := range rules {
		keys = append(keys, rule.key)
	}
	paces := make(map[string]*pace, len(rules))
	for _, key := range keys {
		paces[key] = cmp.Or(r.paces[key], new(pace))
	}
	r.paces = paces
}

// readsOwnResults reports whether a rule, or its templates, may read what its group writes.
func (g *Group) readsOwnResults(r *Rule) bool {
	return r.queries || r.readsItself() || slices.ContainsFunc(g.sources[r], func(s source) bool { return s.group.key == g.key })
}

// work fills a pass, and returns an error if that has nothing to commit.
func (r *runner) work(ctx context.Context, p *pass) error {
	g := p.latest
	defer r.noteWork(g.deleted, time.Now())
	ctx, stop := r.untilDeleted(ctx, g)
	defer stop()
	horizon := r.horizon(p)
	p.forgive(horizon)
	p.admitNewcomers()
	if err := p.makeUp(ctx); err != nil {
		return err
	}
	next := g.next(r.state.At)
	first := max(next, g.next(horizon))
	err := p.goOn(ctx, first)
	if errors.Is(err, errQuery) && r.refusedSince.IsZero() {
		r.refusedSince = time.Now()
	}
	p.admitNewcomers()
	p.admitLeavers()
	if err := p.endWhilePaused(ctx); err != nil {
		return err
	}
	p.inherited = r.inheritsEarly(g) && p.inheritEarly(ctx)
	switch {
	case p.state.At != r.state.At:
		if first > next {
			p.writeOffTooLate(next, first-1)
		}
		p.first = first
	case p.turns+p.missed > 0 || p.changed || len(g.newcomers) > 0 && p.state.Text > r.state.Text || r.outbox.unnoted.Load() || r.report.hasNews():
		p.excused = p.excused || errors.Is(err, errQuery)
	case p.state.Waited+p.state.Spared-r.state.Waited-r.state.Spared >= waitStep.Milliseconds():
	default:
		r.noteInherited(p)
		return cmp.Or(err, errWaiting)
	}
	p.lookBeforeEnding(ctx, r.report)
	p.takeReport(r.report, r.following.busy)
	p.reviewOpenEnds(r.state)
	p.raiseBlindAlerts(r.state)
	return nil
}

// horizon returns the time up to which a pass leaves evaluations out, or 0.
func (r *runner) horizon(p *pass) int64 {
	horizon := p.until - max(maxBehind, p.group.Interval).Milliseconds()
	if earlier(p.group.next(r.state.At), r.state.firstOwed()) > horizon {
		r.oldSince = time.Time{}
		return 0
	}
	if r.oldSince.IsZero() {
		r.oldSince = time.Now()
	}
	// Without a state, it may be that the group was evaluated, and its states have expired.
	if r.state.At != 0 && time.Since(r.oldSince) < oldTime {
		return 0
	}
	return horizon
}

// keep takes note of a pass that is published.
func (r *runner) keep(p *pass, took time.Duration) {
	r.noteInherited(p)
	for key, made := range p.made {
		if !p.stuck[key] {
			r.paces[key].note(took-p.wasted, time.Duration(made)*p.group.Interval)
		}
	}
	if r.report != nil {
		r.report = nil
		r.following.busy = false
	}
	if !p.excused {
		r.refusedSince = time.Time{}
	}
}

func (r *runner) noteInherited(p *pass) {
	if p.inherited {
		r.inherited = p.latest.local
	}
}
