package rules

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"pail/internal/base/round"
	"pail/internal/rules/alertmanager"
	"pail/internal/rules/bundle"
	"pail/internal/rules/memory"
	"pail/internal/sched"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

const (
	// pollEvery is how often a query node looks for changed rules.
	pollEvery = 5 * time.Second
	// followWithin is how long after an edit a node that can read the rules may still go by the old ones.
	followWithin = 2 * pollEvery
	// takeoverTime is about the least that a node must be silent for its groups to move.
	takeoverTime = 2 * time.Second
	// A group that is being run takes about runnerBytes while it waits, and courierBytes for each Alertmanager.
	runnerBytes  = 8 << 10
	courierBytes = 2 << 10
	minMemory    = 16 << 20
)

// Members tells who the store's nodes are.
type Members interface {
	Current() *catalog.Checkpoint
	Roster() *catalog.Roster
	Changed() <-chan struct{}
}

// Config is what a Ruler needs.
type Config struct {
	Node     commit.NodeID
	Members  Members
	Library  *Library
	Backend  Backend
	Throttle Throttle // may be nil
	// Shut, unless it is nil, reports whether the node refuses all clients, though rules can still commit.
	Shut func() bool
	// PeerIsShut, unless it is nil, asks another member the same.
	PeerIsShut func(context.Context, catalog.Member) bool
	// Alertmanagers are for the tenants that the Policy, which may be nil, gives none of their own.
	Alertmanagers []*alertmanager.Client
	Policy        Policy
	External      External
	RetryWait     time.Duration  // the longest that rules wait for senders after an outage
	Memory        int64          // for the results of rules
	Account       *sched.Account // is told what they take
	Log           *slog.Logger
	Registerer    prometheus.Registerer // may be nil
}

// Ruler shows any tenant's rules and, while Run runs, evaluates this node's share of them.
type Ruler struct {
	Config
	store        store
	meters       meters
	shown        shownStates
	bucketClock  bucketClock
	stalls       atomic.Int64 // of the store, that any group has met
	outage       outage
	deletions    deletionLog
	started      time.Time
	destinations destinations
	ownTransport http.RoundTripper // to tenants' own Alertmanagers, if it is not the usual one
	// Alerts have a budget of their own, so that no recording rule can keep one from firing.
	series, alerts, ends *memory.Budget
	runners              *memory.Budget
	looking              round.Locks // which followers hold
	silencing            round.Locks // which requests about silences hold
	batchers             [bundle.Count]bundle.Batcher
	// reachedAt is when the last poll began that the bucket has answered, or nil.
	reachedAt atomic.Pointer[time.Time]
	// crowdedSince is since when some group has found no room for its runner. Only Run uses it.
	crowdedSince time.Time
	duties       atomic.Pointer[duties] // nil until Run has assigned groups

	mu      sync.Mutex
	shelves map[string]*loadedShelf // by tenant; never changed, only replaced
	// unread has the tenants whose rules the node has never read, and since when it has tried. It too is only replaced.
	unread map[string]time.Time
	polled round.Broadcast
	// outdated has the rules polled at once.
	outdated round.Broadcast
}

// loadedShelf is a tenant's rules as this node evaluates them.
type loadedShelf struct {
	from   *Shelf
	groups []*Group // the Ruler's own copies, deleted ones too
	*freshness
}

// freshness is how up to date a loaded shelf is. It is apart, so that a group in a slow pass does not keep the whole shelf.
type freshness struct {
	// generation is that of the last index which is known to name it, and unread says that the last poll could not tell.
	generation atomic.Uint64
	unread     atomic.Bool
	// polledAt is when the last poll began that left it in force. staleSince is when a runner found that too long ago, or nil.
	polledAt, staleSince atomic.Pointer[time.Time]
}

func (f *freshness) notePoll(began time.Time, problem error) {
	f.unread.Store(problem != nil)
	f.polledAt.Store(&began)
	if time.Since(began) < followWithin {
		f.staleSince.Store(nil)
	}
}

// awaitsPoll reports whether a step that began at some time must wait for a poll, and asks for one. A node that was
// paused would otherwise catch up with rules that were replaced meanwhile. Polls that stay slow hold the rules up only once.
func (r *Ruler) awaitsPoll(f *freshness, began time.Time) bool {
	if began.Sub(*f.polledAt.Load()) < followWithin {
		return false
	}
	now := time.Now()
	f.staleSince.CompareAndSwap(nil, &now)
	if since := f.staleSince.Load(); since != nil && now.Sub(*since) >= followWithin {
		return false
	}
	r.outdated.Notify()
	return true
}

// local is what a node has found out about a group since it loaded its shelf.
type local struct {
	shelf    *freshness
	external *External
	progress atomic.Pointer[progress]
	stalled  atomic.Pointer[look] // not nil if the node should stand in for the group's own
	yielded  atomic.Bool          // a runner of this node has left it to another's
}

// leftToOthers reports whether the node's rules are out of date, and another that has the new ones has taken over.
func (l *local) leftToOthers() bool { return l.yielded.Load() && l.shelf.unread.Load() }

// NewRuler returns a Ruler.
func NewRuler(cfg Config) *Ruler {
	cfg.Library.within(max(cfg.Memory, minMemory), cfg.Account)
	// A result is held beside the one before it, and an alert also in the encoded state and on its way out.
	r := &Ruler{
		Config: cfg, store: store{cfg.Backend}, meters: newMeters(cfg.Registerer), started: time.Now(),
		series:  memory.NewBudget("recorded series", cfg.Memory/2, cfg.Account),
		alerts:  memory.NewBudget("alerts", max(cfg.Memory/8, 4*maxAlertBytes), cfg.Account).WithFloor(),
		runners: memory.NewBudget("groups", roomForRunners(cfg.Memory), cfg.Account).WithFloor(),
		ends:    memory.NewBudget("resolved alerts", max(cfg.Memory/16, 2*maxAlertBytes), cfg.Account).WithFloor(),
	}
	r.outage.asking = round.NewLock(1)
	r.destinations.byTenant = map[string]destination{}
	cfg.Library.admitGroups = r.admitGroups
	return r
}

func roomForRunners(memory int64) int64 { return max(memory+memory/2, minMemory) }

// Run evaluates the groups that fall to this node, until ctx ends.
func (r *Ruler) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() {
		for ctx.Err() == nil {
			outdated := r.outdated.Next()
			if err := r.poll(ctx); err != nil && ctx.Err() == nil {
				r.meters.unreadable.Inc()
				r.Log.Error("cannot read the rules, so changes to them are not followed", "err", err)
			}
			due := time.Now().Add(pollEvery)
			round.Wait(ctx, outdated, pollEvery)
			if time.Since(due) > stallAfter { // the node was paused
				r.noteTrouble(due, false)
			}
		}
	})
	running.Go(func() { r.standBy(ctx) })
	running.Go(func() { r.probe(ctx) })
	for _, m := range r.Alertmanagers {
		running.Go(func() { r.reportStalls(ctx, m) })
	}
	running.Go(func() {
		for round.Sleep(ctx, sweepEvery) {
			if evaluator(r.Members.Roster().Members, groupID{}) != r.Node {
				continue
			}
			if err := r.sweep(ctx); err != nil && ctx.Err() == nil {
				r.Log.Warn("cannot delete the records of deleted rule groups", "err", err)
			}
		}
	})
	runners := map[groupKey]*runner{}
	reporters := map[*alertmanager.Client]context.CancelFunc{}
	for ctx.Err() == nil {
		changed, polled, set := r.Members.Changed(), r.polled.Next(), r.policyChanged()
		for _, report := range r.assignReporters(ctx, reporters) {
			running.Go(report)
		}
		r.deletions.follow(r.Members)
		for _, n := range r.assign(runners) {
			running.Go(func() {
				defer r.runners.Force(n.group.Load().Tenant, -n.to.runnerBytes())
				n.run(ctx)
			})
		}
		r.meters.watch(runners, r.now(), r.crowdedSince)
		select {
		case <-changed:
		case <-polled:
		case <-set:
		case <-ctx.Done():
		}
	}
}

func (r *Ruler) storeOf(g *Group) store { return store{evaluating{r.store.Backend, g.Tenant}} }

// poll reads the rules that have changed. A tenant whose rules cannot be read keeps those it had.
func (r *Ruler) poll(ctx context.Context) (err error) {
	defer r.polled.Notify()
	defer round.Catch(&err)
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	began := time.Now()
	in, err := r.Library.refresh.Join(ctx)
	if refused(err) || time.Since(began) > minOutage || !r.hasIngester(0) {
		r.noteTrouble(began, false)
	}
	if !refused(err) {
		r.reachedAt.Store(&began)
	}
	r.watchCheckpoints()
	r.outage.peersShut.Store(r.arePeersShut(ctx))
	if r.isShut() {
		r.noteTrouble(began, true)
	}
	if err != nil {
		for _, loaded := range r.shelves {
			loaded.notePoll(began, err)
		}
		return err
	}
	shelves, unread := map[string]*loadedShelf{}, map[string]time.Time{}
	for tenant := range in.shelves {
		loaded := r.shelves[tenant]
		by, shelf, problem := r.Library.shelfIn(ctx, in, tenant)
		err = errors.Join(err, problem)
		if problem == nil {
			loaded = r.load(tenant, shelf, loaded)
			loaded.generation.Store(by.generation)
		}
		if loaded != nil {
			loaded.notePoll(began, problem)
			shelves[tenant] = loaded
		} else {
			unread[tenant] = cmp.Or(r.unread[tenant], began)
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.shelves = shelves
	r.unread = unread
	return err
}

// load makes a shelf ready to be evaluated, unless it is the one that was before.
func (r *Ruler) load(tenant string, shelf *Shelf, before *loadedShelf) *loadedShelf {
	if before != nil && before.from.key == shelf.key {
		return before
	}
	loaded := &loadedShelf{from: shelf, groups: shelf.ownGroups(), freshness: new(freshness)}
	loaded.groups = append(loaded.groups, linkMoves(loaded.groups)...)
	for _, g := range loaded.groups {
		g.local = &local{shelf: loaded.freshness, external: &r.External}
		g.local.progress.Store(new(progress))
	}
	if before != nil {
		keepProgressOfDeleted(before.groups, loaded.groups)
	}
	if !link(loaded.groups) {
		r.Log.Error("too many rules read what other rules write, so some will not wait for those after a fault", "tenant", tenant)
	}
	return loaded
}

// presentCopy returns the node's latest copy of a group, or errWaiting while it loads a later one.
func (r *Ruler) presentCopy(ctx context.Context, g *Group) (*Group, error) {
	ctx, cancel := context.WithTimeout(ctx, alertmanager.AskWait)
	defer cancel()
	in, err := r.Library.refresh.Join(ctx)
	loaded := r.shelfOf(g.Tenant)
	if loaded == nil {
		return g, nil
	}
	if err == nil && in.shelves[g.Tenant] != loaded.from.key && !loaded.unread.Load() {
		r.outdated.Notify()
		return nil, errWaiting
	}
	if i := slices.IndexFunc(loaded.groups, func(o *Group) bool { return o.key == g.key }); i >= 0 {
		return loaded.groups[i], nil
	}
	return g, nil
}

func (r *Ruler) shelfOf(tenant string) *loadedShelf {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.shelves[tenant]
}

func (r *Ruler) allGroups() (groups []*Group) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, loaded := range r.shelves {
		groups = append(groups, loaded.groups...)
	}
	return groups
}

// assign dismisses, edits and adds runners to match the rules and the members, and returns those that it added.
func (r *Ruler) assign(runners map[groupKey]*runner) (added []*runner) {
	members, present := r.Members.Roster().Members, map[groupKey]*Group{}
	for _, g := range r.allGroups() {
		present[g.key] = g
	}
	for key, n := range runners {
		if n.isRedirected() {
			n.makeWay(present[key])
		}
		if n.finished.Load() || n.moved.Load() || !n.follow(present, members) {
			n.dismiss()
			delete(runners, key)
		}
	}
	var crowded []*Group
	for key, g := range present {
		g.local.yielded.Store(g.local.leftToOthers())
		stall := g.local.stalled.Swap(nil)
		own := evaluator(members, g.id) == r.Node && !g.local.leftToOthers()
		if runners[key] != nil || g.isOver(g.local.progress.Load()) || !own && stall == nil {
			continue
		}
		to := r.destinationOf(g.Tenant)
		if !r.runners.Take(g.Tenant, to.runnerBytes()) {
			crowded = append(crowded, g)
			continue
		}
		n := r.newRunner(g, to)
		if to.isLost() {
			r.Log.Error(SettingLost, "tenant", g.Tenant, "file", g.File, "group", g.Name)
		}
		if !own {
			n.standsIn.Store(stall)
			r.Log.Warn("taking up a rule group that its node does not evaluate", "tenant", g.Tenant, "file", g.File, "group", g.Name)
		}
		runners[key] = n
		added = append(added, n)
	}
	r.noteCrowded(crowded)
	r.duties.Store(&duties{runners: slices.Collect(maps.Values(runners)), crowded: crowded, crowdedSince: r.crowdedSince})
	return added
}

func (d destination) runnerBytes() int64 {
	return runnerBytes + courierBytes*int64(len(d.alertmanagers))
}

// makeWay dismisses a runner that is redirected, so that the node starts another for its group, which may be nil.
func (r *runner) makeWay(g *Group) {
	if stall := r.standsIn.Load(); stall != nil && g != nil {
		g.local.stalled.Store(stall)
	}
	if stop := r.stopSending.Load(); stop != nil {
		(*stop)()
	}
	r.dismiss()
}

// noteCrowded notes the groups that have found no room. A standby may have room for them.
func (r *Ruler) noteCrowded(groups []*Group) {
	if len(groups) == 0 {
		r.crowdedSince = time.Time{}
	} else if r.crowdedSince.IsZero() {
		r.crowdedSince = time.Now()
		r.Log.Error("a tenant has more rule groups than this node has memory for: join some, add query nodes, or raise --memory", "tenant", groups[0].Tenant)
	}
}

// follow gives a runner the latest copy of its group, and reports whether it should go on.
func (r *runner) follow(present map[groupKey]*Group, members []catalog.Member) bool {
	old := r.group.Load()
	g := present[old.key]
	if g == nil && present[namedGroup(old.Tenant, old.File, "").key] != nil {
		return false // its file cannot be read here, which ends no alert
	}
	if g == nil {
		if !old.deleted {
			left := old.remains(r.now().UnixMilli())
			left.local, left.successors = old.local, old.namesakesAmong(present)
			r.edit(left)
		}
		return true
	}
	place := rank(members, g.id, r.Node)
	if place == 0 && !g.local.leftToOthers() {
		r.standsIn.Store(nil)
		r.outrankedAt = time.Time{}
	} else if place < 0 || r.standsIn.Load() == nil && r.mayLeave() {
		return false
	}
	r.edit(g)
	return true
}

// mayLeave reports whether a runner may leave its group to another node. If it has alerts, a poll must first
// have reached the bucket. The other could not repeat them during an outage, and they would expire.
func (r *runner) mayLeave() bool {
	if !r.hasAlerts.Load() {
		return true
	}
	if r.outrankedAt.IsZero() {
		r.outrankedAt = time.Now()
		r.outdated.Notify()
	}
	reached := r.reachedAt.Load()
	return reached != nil && !reached.Before(r.outrankedAt)
}

type meters struct {
	failing                                         prometheus.Gauge
	groups, overdue, lastMissed, notReplayed        prometheus.Gauge
	evaluations, failures, missed, unreadable       prometheus.Counter
	notifications, notificationFailures, unreplayed prometheus.Counter
	delay                                           prometheus.Histogram
}

func newMeters(registerer prometheus.Registerer) meters {
	with := promauto.With(registerer)
	counter := func(name, help string) prometheus.Counter {
		return with.NewCounter(prometheus.CounterOpts{Name: "pail_rules_" + name + "_total", Help: help})
	}
	return meters{
		groups:               with.NewGauge(prometheus.GaugeOpts{Name: "pail_rules_groups", Help: "Rule groups that this node evaluates."}),
		overdue:              with.NewGauge(prometheus.GaugeOpts{Name: "pail_rules_overdue_seconds", Help: "How long the latest of this node's groups has been due without a commit."}),
		lastMissed:           with.NewGauge(prometheus.GaugeOpts{Name: "pail_rules_last_missed_timestamp_seconds", Help: "When this node last left an evaluation out, or 0."}),
		notReplayed:          with.NewGauge(prometheus.GaugeOpts{Name: "pail_rules_not_replayed", Help: "Alerting rules on this node that are never evaluated again for late rows."}),
		failing:              with.NewGauge(prometheus.GaugeOpts{Name: "pail_rules_failing", Help: "Rules on this node whose last evaluation failed."}),
		evaluations:          counter("evaluations", "Committed evaluations of a rule, failed ones included."),
		failures:             counter("failed_evaluations", "Committed evaluations of a rule that failed."),
		missed:               counter("missed_evaluations", "Evaluations of a rule that were left out, and will never be made."),
		unreplayed:           counter("missed_replays", "Times that an evaluation of a rule could not be made again for late rows."),
		unreadable:           counter("failed_polls", "Times that the rules could not be read from the bucket."),
		notifications:        counter("notifications", "Alerts that an Alertmanager accepted, repeats included."),
		notificationFailures: counter("failed_notifications", "Requests that an Alertmanager did not accept in full."),
		delay: with.NewHistogram(prometheus.HistogramOpts{
			Name: "pail_rules_delay_seconds", Help: "From when a group was due until its evaluation was committed.", Buckets: prometheus.ExponentialBuckets(0.25, 2, 12)}),
	}
}

// count notes a committed pass.
func (m meters) count(p *pass) {
	m.evaluations.Add(float64(p.turns))
	m.failures.Add(float64(p.failures))
	m.unreplayed.Add(float64(p.unreplayed))
	if p.missed > 0 {
		m.missed.Add(float64(p.missed))
		m.lastMissed.SetToCurrentTime()
	}
	if p.first != 0 {
		m.delay.Observe((time.Since(time.UnixMilli(p.latest.timeOf(p.first))) - p.group.delay()).Seconds())
	}
}

// watch notes how the node's groups stand, whether they commit or not.
func (m meters) watch(runners map[groupKey]*runner, now, crowdedSince time.Time) {
	var overdue time.Duration
	if !crowdedSince.IsZero() {
		overdue = time.Since(crowdedSince)
	}
	var notReplayed, failing int64
	for _, n := range runners {
		notReplayed += n.notReplayed.Load()
		failing += n.failing.Load()
		overdue = max(overdue, now.Sub(time.UnixMilli(n.dueAt.Load())))
	}
	m.groups.Set(float64(len(runners)))
	m.failing.Set(float64(failing))
	m.notReplayed.Set(float64(notReplayed))
	m.overdue.Set(overdue.Seconds())
}
