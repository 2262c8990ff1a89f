package compact

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
)

const (
	planEvery = 3 * time.Second
	// planLife is how long one plan is worked on before the blocks are looked at again.
	planLife = time.Minute
	// The inputs of a merge that failed are left alone for a while, so that other
	// merges go on. A damaged block is read again by itself, in case it has been restored.
	restAfterFailure = time.Minute
	digestCacheBytes = 1 << 20
	// fullBacklog is how many merges of the target size are due when merges have their greatest share of the cores.
	fullBacklog = 4
)

// MergerOptions configures a Merger. The zero value merges every shard.
type MergerOptions struct {
	// Mine says whether this node should merge a shard's blocks. Any number may.
	Mine func(signal.Kind, catalog.Shard) bool
	// Standby, which may be nil, says whether this node should merge a shard's blocks once nobody else does. It needs Mine.
	Standby func(signal.Kind, catalog.Shard) bool
	// Defers, which may be nil, is asked before each merge of a plan whether to leave it for a later one.
	Defers func(Merge) bool
	// Meter, which may be nil, is told of the task of each merge, so that its CPU counts towards a shard's cost.
	Meter      func(context.Context, signal.Kind, keys.Range)
	Tiers      Tiers // DefaultTiers if zero
	Log        *slog.Logger
	Registerer prometheus.Registerer
}

// Merger carries out plans. Its merges take the cores and the memory that other work leaves,
// and a least share of the cores that grows with their backlog.
type Merger struct {
	proposer *Proposer
	signals  signal.Set
	opt      MergerOptions
	standby  standby

	mu      sync.Mutex // guards resting and standby
	resting map[block.ID]rest

	merges, bytes *prometheus.CounterVec
	due, damaged  prometheus.Gauge
}

// rest keeps a block out of plans.
type rest struct {
	until   time.Time
	damaged bool
}

// NewMerger returns a Merger that does nothing until Run or Pass.
func NewMerger(proposer *Proposer, signals signal.Set, opt MergerOptions) *Merger {
	opt.Tiers = cmp.Or(opt.Tiers, DefaultTiers)
	opt.Log = cmp.Or(opt.Log, slog.New(slog.DiscardHandler))
	metrics := promauto.With(opt.Registerer)
	return &Merger{
		proposer: proposer, signals: signals, opt: opt, resting: map[block.ID]rest{},
		merges: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "pail_merges_total", Help: "Merges that this node has tried.",
		}, []string{"signal", "reason", "outcome"}),
		bytes: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "pail_merged_bytes_total", Help: "Size of the blocks that this node has proposed to replace.",
		}, []string{"signal", "reason"}),
		due:     metrics.NewGauge(prometheus.GaugeOpts{Name: "pail_merges_due", Help: "Merges that this node has planned and not yet done."}),
		damaged: metrics.NewGauge(prometheus.GaugeOpts{Name: "pail_damaged_blocks", Help: "Live blocks that this node's merges have found damaged."}),
	}
}

// Run merges and purges until ctx ends.
func (m *Merger) Run(ctx context.Context) {
	var purging sync.WaitGroup
	defer purging.Wait()
	purging.Go(func() { (&purger{Merger: m, cores: sched.Cores(ctx)}).run(ctx) })
	for ctx.Err() == nil {
		changed := m.proposer.catalog.Changed()
		cp := m.proposer.catalog.Current()
		proposed, err := m.Pass(ctx)
		if proposed > 0 {
			// Until then, a new plan would hold the same merges.
			_, unjudged := m.proposer.Judged(ctx)
			err = errors.Join(err, unjudged)
		}
		if err != nil && ctx.Err() == nil {
			m.opt.Log.Warn("a merge failed, and will be tried again", "err", err)
		}
		// The outputs may be due to merge already. But while rows wait to be flushed, the rest leaves the flushes the memory.
		if err != nil || cp.LowWatermark() < cp.Epoch {
			round.Sleep(ctx, planEvery)
		} else if proposed == 0 {
			round.Doze(ctx, changed, nil, planEvery)
		}
	}
}

// Pass plans from the node's current checkpoint, works on that plan, and returns
// how many proposals it made. It leaves out purges, and must not run twice at once.
func (m *Merger) Pass(ctx context.Context) (proposed int, failures error) {
	ctx = bucket.WithLimit(ctx, bucket.Limit{Timeout: longWait})
	m.recheck(ctx)
	cp := m.proposer.catalog.Current()
	began := time.Now()
	plan := slices.DeleteFunc(m.plan(ctx, cp), func(merge Merge) bool { return merge.Reason == Purge })
	var jobs []job
	var offered [signal.Kinds][]keys.Range
	var backlog int64
	for _, merge := range plan {
		jobs = append(jobs, job{merge, m.settled(cp, merge, &offered[merge.Kind])})
		backlog += merge.cost()
	}
	m.due.Set(float64(len(plan)))
	m.showBacklog(ctx, backlog)

	var mu sync.Mutex
	// Its error can only be that of ctx, or a panic.
	err := round.Each(ctx, jobs, sched.Cores(ctx), func(ctx context.Context, j job) error {
		if time.Since(began) > planLife || m.opt.Defers != nil && m.opt.Defers(j.Merge) {
			return nil
		}
		done, err := m.try(ctx, cp, j)
		mu.Lock()
		defer mu.Unlock()
		if done {
			proposed++
		}
		failures = errors.Join(failures, err)
		backlog -= j.cost()
		m.due.Dec()
		m.showBacklog(ctx, backlog)
		return nil
	})
	return proposed, errors.Join(failures, err)
}

// job is a merge, with the blocks that it may digest.
type job struct {
	Merge
	settled []signal.Block
}

func (m *Merger) showBacklog(ctx context.Context, cost int64) {
	sched.From(ctx).SetMergeBacklog(float64(cost) / float64(fullBacklog*m.opt.Tiers.Target))
}

// try reports whether it proposed the merge. It is no error that a rival was quicker.
func (m *Merger) try(ctx context.Context, cp *catalog.Checkpoint, j job) (proposed bool, err error) {
	if m.overtaken(j.Merge) {
		return false, nil
	}
	outcome := "failed"
	err = m.merge(ctx, cp, j.Merge, j.settled)
	switch {
	case err == nil:
		outcome = "proposed"
		proposed = true
		m.bytes.WithLabelValues(j.Kind.String(), string(j.Reason)).Add(float64(size(j.Inputs)))
	case m.blameless(ctx, j.Merge, err):
		outcome = "overtaken"
		err = nil
	}
	m.merges.WithLabelValues(j.Kind.String(), string(j.Reason), outcome).Inc()
	return proposed, err
}

func (m *Merger) plan(ctx context.Context, cp *catalog.Checkpoint) []Merge {
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.DeleteFunc(m.resting, func(id block.ID, r rest) bool { return !r.damaged && time.Until(r.until) <= 0 || cp.Block(id) == nil })
	damaged := 0
	for _, r := range m.resting {
		if r.damaged {
			damaged++
		}
	}
	m.damaged.Set(float64(damaged))
	resting := func(b *catalog.Block) bool { _, ok := m.resting[b.ID]; return ok }
	planner := Planner{Tiers: m.opt.Tiers, Memory: sched.From(ctx).TaskBytes(), Mine: m.opt.Mine, Unreadable: resting}
	if m.opt.Standby != nil {
		planner.Mine = m.opt.Standby
		m.standby.watch(cp, planner)
		planner.Mine = func(kind signal.Kind, s catalog.Shard) bool {
			return m.opt.Mine(kind, s) || m.standby.neglected[shardID{kind, s.Keys}] && m.opt.Standby(kind, s)
		}
	}
	return planner.Plan(cp)
}

// overtaken reports whether a rival has replaced any of the inputs.
func (m *Merger) overtaken(merge Merge) bool {
	cp := m.proposer.catalog.Current()
	return slices.ContainsFunc(merge.Inputs, func(b *catalog.Block) bool { return cp.Block(b.ID) == nil })
}

// settled returns the blocks that a merge may digest. Only a plan's first large
// merge of some keys is offered any, since the next would digest the same again.
func (m *Merger) settled(cp *catalog.Checkpoint, merge Merge, offered *[]keys.Range) (blocks []signal.Block) {
	_, digests := m.signals[merge.Kind].(signal.Digester)
	r := merge.Proposal(cp).Keys
	if !digests || merge.Reason != Grow || size(merge.Inputs) < m.opt.Tiers.Full || slices.ContainsFunc(*offered, r.Overlaps) {
		return nil
	}
	*offered = append(*offered, r)
	cache := block.NewCache(m.proposer.client, digestCacheBytes)
	for _, b := range cp.BlocksIn(merge.Kind, r) {
		if m.opt.Tiers.full(b) {
			blocks = append(blocks, cache.Open(b.Meta))
		}
	}
	return blocks
}

// merge has no timeout, or one that took too long would start over for ever. Each of its requests has one.
func (m *Merger) merge(ctx context.Context, cp *catalog.Checkpoint, merge Merge, settled []signal.Block) error {
	ctx, task := sched.Start(ctx, sched.Merge, merge.Tenant)
	defer task.End()
	if m.opt.Meter != nil {
		m.opt.Meter(ctx, merge.Kind, merge.Inputs[0].Keys)
	}
	if err := task.ReserveAll(ctx, merge.memory(sched.From(ctx).TaskBytes())); err != nil {
		return err
	}
	return m.proposer.Propose(ctx, merge.Kind, func(out signal.BlockSink) (catalog.Proposal, error) {
		proposal := merge.Proposal(cp)
		if merge.Reason == Expire {
			return proposal, nil
		}
		var inputs []signal.Block
		for _, b := range merge.Inputs {
			inputs = append(inputs, block.OpenUncached(m.proposer.client, b.Dated()))
		}
		err := round.Try(func() error {
			s := m.signals[merge.Kind]
			if merge.Reason == Purge {
				return m.purge(ctx, cp, merge, inputs[0], &proposal, out)
			}
			if merge.Reason == Verify {
				if _, err := s.Verify(ctx, inputs[0]); !errors.Is(err, signal.ErrDoubled) {
					proposal.Spared = true
					return err
				}
			}
			if thinner, byLabels := s.(signal.Thinner); byLabels && merge.Reason == Thin {
				horizons, err := merge.horizons(ctx, cp)
				if err != nil {
					return err
				}
				return thinner.Thin(ctx, inputs[0], horizons, out)
			}
			if len(settled) > 0 {
				return s.(signal.Digester).MergeBeside(ctx, settled, inputs, merge.horizon(cp), out)
			}
			return s.Merge(ctx, inputs, merge.horizon(cp), out)
		})
		if err != nil {
			return proposal, unreadable{err}
		}
		return proposal, task.Reserve(ctx, 0) // the next merge can have the memory while this one is proposed
	})
}

// unreadable is a failure that may be the fault of a merge's inputs.
type unreadable struct{ error }

func (u unreadable) Unwrap() error { return u.error }

// blameless reports whether a merge failed only because a rival was quicker.
// If it failed for its inputs, it sets the damaged ones aside, or else all.
func (m *Merger) blameless(ctx context.Context, merge Merge, failure error) bool {
	if _, ok := errors.AsType[unreadable](failure); !ok {
		return false
	}
	damage := map[block.ID]error{}
	if isDamage(failure) {
		for _, b := range merge.Inputs {
			if err := m.verify(ctx, b); isDamage(err) {
				damage[b.ID] = err
			}
		}
	}
	// A block that is missing was swept, unless a later checkpoint still names it.
	if _, err := m.proposer.catalog.Refresh(ctx); err != nil || m.overtaken(merge) {
		return err == nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, b := range merge.Inputs {
		if err := damage[b.ID]; err != nil {
			m.resting[b.ID] = rest{time.Now().Add(restAfterFailure), true}
			m.opt.Log.Error("a block is damaged and will not be merged: run pail fsck", "block", b.ID.Key(), "err", err)
		} else if len(damage) == 0 {
			m.resting[b.ID] = rest{until: time.Now().Add(restAfterFailure)}
		}
	}
	return false
}

func (m *Merger) verify(ctx context.Context, b *catalog.Block) error {
	return round.Try(func() error {
		_, err := m.signals[b.Kind].Verify(ctx, block.OpenUncached(m.proposer.client, b.Meta))
		return err
	})
}

// recheck reads the damaged blocks that have had their rest, and lets those merge that are sound again.
func (m *Merger) recheck(ctx context.Context) {
	m.mu.Lock()
	resting := maps.Clone(m.resting)
	m.mu.Unlock()
	for id, r := range resting {
		if b := m.proposer.catalog.Current().Block(id); b != nil && r.damaged && time.Until(r.until) <= 0 {
			if r.damaged = m.verify(ctx, b) != nil; r.damaged {
				r.until = time.Now().Add(restAfterFailure)
			}
			m.mu.Lock()
			m.resting[id] = r
			m.mu.Unlock()
		}
	}
}

func isDamage(err error) bool {
	return refusal.Of(err) == refusal.Damaged || errors.Is(err, bucket.ErrNotFound)
}
