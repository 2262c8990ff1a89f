package rules

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/zeebo/xxh3"

	"pail/internal/base/round"
	"pail/internal/sched"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

const (
	// pollEvery is how often a query node looks for changed rules.
	pollEvery = 5 * time.Second
	// takeoverTime is about the least that a node must be silent for its groups to move.
	takeoverTime = 2 * time.Second
)

// Members tells who the store's nodes are.
type Members interface {
	Current() *catalog.Checkpoint
	Roster() *catalog.Roster
	Changed() <-chan struct{}
}

// Config is what a Ruler needs.
type Config struct {
	Node          commit.NodeID
	Members       Members
	Library       *Library
	Backend       Backend
	Alertmanagers []*Alertmanager
	Memory        int64          // for the results of rules
	Account       *sched.Account // is told what they take
	Log           *slog.Logger
	Registerer    prometheus.Registerer // may be nil
}

// Ruler shows any tenant's rules and, while Run runs, evaluates this node's share of them.
type Ruler struct {
	Config
	store       store
	meters      meters
	shown       shownStates
	bucketClock bucketClock
	// Alerts have a budget of their own, so that no recording rule can keep one from firing.
	series, alerts *budget

	mu      sync.Mutex
	shelves map[string]*Shelf // by tenant; never changed, only replaced
	polled  round.Broadcast
}

// NewRuler returns a Ruler.
func NewRuler(cfg Config) *Ruler {
	// A result is held beside the one before it, and an alert also in the encoded state and on its way out.
	return &Ruler{
		Config: cfg, store: store{cfg.Backend}, meters: newMeters(cfg.Registerer),
		series: newBudget("recorded series", cfg.Memory/2, cfg.Account),
		alerts: newBudget("alerts", max(cfg.Memory/8, 4*maxAlertBytes), cfg.Account),
	}
}

// Run evaluates the groups that fall to this node, until ctx ends.
func (r *Ruler) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() {
		for ok := true; ok; ok = round.Sleep(ctx, pollEvery) {
			if err := r.poll(ctx); err != nil && ctx.Err() == nil {
				r.meters.unreadable.Inc()
				r.Log.Error("cannot read the rules, so changes to them are not followed", "err", err)
			}
		}
	})
	runners := map[groupID]*runner{}
	for ctx.Err() == nil {
		changed, polled := r.Members.Changed(), r.polled.Next()
		for _, g := range r.assign(runners) {
			n := &runner{Ruler: r, store: store{evaluating{r.store.Backend, g.Tenant}}, outbox: newOutbox(len(r.Alertmanagers))}
			n.seriesRoom = r.series.account(g.Tenant)
			n.alertRoom = r.alerts.account(g.Tenant)
			n.edit(g)
			runners[g.id] = n
			running.Go(func() { n.run(ctx) })
		}
		r.meters.groups.Set(float64(len(runners)))
		select {
		case <-changed:
		case <-polled:
		case <-ctx.Done():
		}
	}
}

// poll reads the rules that have changed. A tenant whose rules cannot be read keeps those it had.
func (r *Ruler) poll(ctx context.Context) (err error) {
	defer round.Catch(&err)
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	in, err := r.Library.refresh.Join(ctx)
	if err != nil {
		return err
	}
	shelves := map[string]*Shelf{}
	for tenant := range in.shelves {
		_, shelf, problem := r.Library.shelfIn(ctx, in, tenant)
		if err = errors.Join(err, problem); problem != nil {
			shelf = r.shelves[tenant]
		}
		if shelf != nil {
			shelves[tenant] = shelf
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.shelves = shelves
	r.polled.Notify()
	return err
}

// assign dismisses and edits runners to match the rules and the members, and returns the groups that need one.
func (r *Ruler) assign(runners map[groupID]*runner) (unstarted []*Group) {
	r.mu.Lock()
	shelves := r.shelves
	r.mu.Unlock()
	members, present := r.Members.Roster().Members, map[groupID]*Group{}
	for _, shelf := range shelves {
		for _, g := range shelf.Groups() {
			present[g.id] = g
		}
	}
	for id, n := range runners {
		switch g, old := present[id], n.group.Load(); {
		case n.finished.Load(), g != nil && evaluator(members, id) != r.Node:
			n.moved.Store(true)
			n.edited.Notify()
			delete(runners, id)
		case g != nil:
			n.edit(g)
		case !old.deleted:
			gone := *old
			gone.Rules, gone.deleted = nil, true
			n.edit(&gone)
		}
	}
	for id, g := range present {
		if runners[id] == nil && evaluator(members, id) == r.Node {
			unstarted = append(unstarted, g)
		}
	}
	return unstarted
}

// evaluator chooses a group's node by rendezvous hashing, so that a change of
// members moves only the groups of those that came or went.
func evaluator(members []catalog.Member, id groupID) (node commit.NodeID) {
	var best uint64
	for _, m := range members {
		if score := xxh3.HashSeed(id[:], uint64(m.Node)); m.Query && score >= best {
			node, best = m.Node, score
		}
	}
	return node
}

type meters struct {
	groups                                    prometheus.Gauge
	evaluations, failures, missed, unreadable prometheus.Counter
	notifications, notificationFailures       prometheus.Counter
	delay                                     prometheus.Histogram
}

func newMeters(registerer prometheus.Registerer) meters {
	with := promauto.With(registerer)
	counter := func(name, help string) prometheus.Counter {
		return with.NewCounter(prometheus.CounterOpts{Name: "pail_rules_" + name + "_total", Help: help})
	}
	return meters{
		groups:               with.NewGauge(prometheus.GaugeOpts{Name: "pail_rules_groups", Help: "Rule groups that this node evaluates."}),
		evaluations:          counter("evaluations", "Committed evaluations of a rule, failed ones included."),
		failures:             counter("failed_evaluations", "Committed evaluations of a rule that failed."),
		missed:               counter("missed_evaluations", "Evaluations of a rule that were left out because they were hours late."),
		unreadable:           counter("failed_polls", "Times that the rules could not be read from the bucket."),
		notifications:        counter("notifications", "Alerts that an Alertmanager accepted, repeats included."),
		notificationFailures: counter("failed_notifications", "Requests that an Alertmanager did not accept in full."),
		delay: with.NewHistogram(prometheus.HistogramOpts{
			Name: "pail_rules_delay_seconds", Help: "From when a group was due until its evaluation was committed.", Buckets: prometheus.ExponentialBuckets(0.25, 2, 12)}),
	}
}

// count notes a committed pass, which made some evaluations of its group and left out others.
func (m meters) count(p *pass, made int, leftOut int64, delay time.Duration) {
	m.evaluations.Add(float64(made * len(p.group.Rules)))
	m.missed.Add(float64(leftOut * int64(len(p.group.Rules))))
	m.failures.Add(float64(p.failures))
	m.delay.Observe(delay.Seconds())
}
