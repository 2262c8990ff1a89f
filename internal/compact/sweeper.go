package compact

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"pail/internal/base/round"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
)

// ProbesFolder is where a starting node tests the store's conditional writes.
const ProbesFolder = "probes/"

const (
	// probeLife is the age, by the bucket's clock, at which a probe's object is a leftover.
	probeLife = bucket.ProbeRecordLife
	// partLife is the same for a part of an upload, which must outlast the longest merge.
	partLife = 6 * time.Hour
	// landsWithin is how long after its sender gave up a request may land.
	landsWithin = time.Minute
	// The folders are listed in every pass for this long after the last garbage.
	// Then the store is at rest, and they are listed once in restingGap.
	restlessFor = 2 * landsWithin
	restingGap  = 10 * time.Minute
	// pagesAPass bounds the listing of one folder in one pass.
	pagesAPass  = 100
	passTimeout = 5 * time.Minute
)

// SweepTimes says when a Sweeper deletes. A grace spares readers a second
// plan; it is not what keeps them safe, and may be zero.
type SweepTimes struct {
	Every      time.Duration // between passes
	Grace      time.Duration // for segments, records, registrations and pages
	BlockGrace time.Duration
}

// DefaultSweepTimes empty the bucket of garbage within two minutes of the last write or long scan.
var DefaultSweepTimes = SweepTimes{Every: 10 * time.Second, Grace: 20 * time.Second, BlockGrace: 45 * time.Second}

// SweeperOptions configures a Sweeper.
type SweeperOptions struct {
	SweepTimes
	// Mine says whether this node should sweep now. Any number may. Nil means always.
	Mine func(*catalog.Checkpoint) bool
	// LongestScan, which may be nil, returns the age of the oldest scan that is running anywhere.
	LongestScan func() time.Duration
	Log         *slog.Logger
	Registerer  prometheus.Registerer
}

// blockGrace spares the blocks that a running scan may have planned on. Half of
// the usual grace is left for its node's checkpoint, and the news of it, to be late.
func (opt SweeperOptions) blockGrace() time.Duration {
	if opt.LongestScan == nil || opt.BlockGrace == 0 {
		return opt.BlockGrace
	}
	return max(opt.BlockGrace, opt.LongestScan()+opt.BlockGrace/2)
}

// Sweeper deletes garbage. It finds it in two ways, and asks Garbage about
// every key, whichever way it was found:
//
//   - The difference between two checkpoints names nearly all of it, with no listing.
//     A block is deleted again once no copy of its put can still be on its way.
//   - A cursor in each folder moves on by one page a pass, or further while it
//     meets much garbage. It finds orphans, late re-creations and what a dead
//     sweeper left, at a cost that does not grow with the bucket.
//
// The losing copies of segments do not wait for compaction: see Discard.
type Sweeper struct {
	client  *bucket.Client
	catalog *catalog.Catalog
	opt     SweeperOptions
	brooms  []*broom // that of commits first
	losers  losers
	history []reading // oldest first
	// newest is the checkpoint that this pass began with. It is made the witness before anything is deleted.
	newest *catalog.Checkpoint
	// lastGarbage is when the sweeper last deleted something, or began.
	lastGarbage time.Time
	// damagedListed is when it last looked for copies of damaged blocks, which are kept for days.
	damagedListed time.Time
	deleted       *prometheus.CounterVec
	// refused is the first deletion that failed in this pass. A cursor will meet its keys again.
	refused error
	// spared is one more than the last rebuild after which the identity was seen to have its spare copy.
	spared uint64
}

// reading is a checkpoint, and when this node had it by its monotonic clock.
type reading struct {
	*catalog.Checkpoint
	at time.Time
}

// broom sweeps the objects of one fate.
type broom struct {
	fate
	grace   func() time.Duration
	last    *catalog.Checkpoint // what it last judged by
	listed  time.Time
	cursors map[string]string // by folder
}

// NewSweeper returns a Sweeper that does nothing until Run or Pass.
func NewSweeper(client *bucket.Client, cat *catalog.Catalog, opt SweeperOptions) *Sweeper {
	opt.Every = cmp.Or(opt.Every, DefaultSweepTimes.Every)
	opt.Log = cmp.Or(opt.Log, slog.New(slog.DiscardHandler))
	return &Sweeper{
		client: client, catalog: cat, opt: opt,
		brooms: []*broom{
			{fate: ofCommits, grace: func() time.Duration { return opt.Grace }, cursors: map[string]string{}},
			{fate: ofBlocks, grace: opt.blockGrace, cursors: map[string]string{}},
			{fate: ofLateBlocks, grace: func() time.Duration { return max(opt.blockGrace(), landsWithin) }},
		},
		deleted: promauto.With(opt.Registerer).NewCounterVec(prometheus.CounterOpts{
			Name: "pail_swept_objects_total", Help: "Keys that this node's sweeper has deleted.",
		}, []string{"folder"}),
	}
}

// Run sweeps until ctx ends.
func (s *Sweeper) Run(ctx context.Context) {
	for ctx.Err() == nil {
		if err := s.Pass(ctx); err != nil && ctx.Err() == nil {
			s.opt.Log.Warn("a sweep failed, and will be tried again", "err", err)
		}
		round.Rest(ctx, s.opt.Every)
	}
}

// Pass sweeps once. It deletes nothing unless it can read the checkpoint, and
// nothing contradicts that. It must not run twice at once.
func (s *Sweeper) Pass(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, passTimeout)
	defer cancel()
	s.refused = nil
	if err := s.catalog.Testify(ctx); err != nil {
		return err
	}
	cp := s.catalog.Current()
	mine := s.opt.Mine == nil || s.opt.Mine(cp)
	if lost := s.losers.take(); mine || len(lost) > 0 {
		cp, err = s.begin(ctx, lost)
		if err != nil || s.refused != nil {
			s.losers.reset()
		}
		if err != nil {
			return errors.Join(err, s.catalog.Testify(ctx))
		}
	}
	if len(s.history) > 0 && s.history[0].Rebuilt != cp.Rebuilt {
		s.forgetHistory()
	}
	s.history = append(s.history, reading{cp, time.Now()})
	// There is no telling what was left before this node led. And whoever has made a deletion may be waiting for any late upload to go.
	if !mine || len(s.history) == 1 || s.history[len(s.history)-2].Deletions.Version != cp.Deletions.Version {
		s.lastGarbage = time.Now()
	}
	oldest := len(s.history)
	for _, b := range s.brooms {
		i := s.newestOlderThan(b.grace())
		oldest = min(oldest, max(i, 0))
		switch {
		case i < 0:
		case mine:
			err = errors.Join(err, s.sweep(ctx, b, s.history[i].Checkpoint))
		default:
			b.last = s.history[i].Checkpoint
		}
	}
	if judged := s.brooms[0].last; judged != nil {
		s.losers.forget(judged)
	}
	clear(s.history[:oldest])
	s.history = s.history[oldest:]
	return errors.Join(err, s.refused)
}

// begin returns the stored checkpoint, once it is checked and the losing copies are deleted.
func (s *Sweeper) begin(ctx context.Context, lost []string) (cp *catalog.Checkpoint, err error) {
	cp, err = s.catalog.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	if err := s.catalog.Check(ctx); err != nil {
		return nil, err
	}
	s.newest = cp
	if s.spared != cp.Rebuilt+1 && s.catalog.KeepSpare(ctx) == nil {
		s.spared = cp.Rebuilt + 1
	}
	_, err = s.delete(ctx, lost)
	return cp, err
}

func (s *Sweeper) forgetHistory() {
	s.history = nil
	for _, b := range s.brooms {
		b.last = nil
	}
}

// newestOlderThan returns the place in history of the checkpoint to judge by, or -1.
func (s *Sweeper) newestOlderThan(grace time.Duration) int {
	i := len(s.history) - 1
	for i >= 0 && time.Since(s.history[i].at) < grace {
		i--
	}
	return i
}

func (s *Sweeper) sweep(ctx context.Context, b *broom, cp *catalog.Checkpoint) error {
	// Should this fail halfway, the rest is left to the cursors.
	last := b.last
	b.last = cp
	if last != nil && last != cp {
		if err := s.deleteSuspects(ctx, b, last, cp); err != nil {
			return err
		}
	}
	if time.Since(s.lastGarbage) > restlessFor && time.Since(b.listed) < restingGap {
		return nil
	}
	folders := b.folders
	if b == s.brooms[0] && time.Since(s.damagedListed) >= time.Hour {
		s.damagedListed = time.Now()
		folders = append(slices.Clip(folders), catalog.DamagedFolder)
	}
	for _, folder := range folders {
		if err := s.moveCursor(ctx, b, folder, cp); err != nil {
			return err
		}
	}
	b.listed = time.Now()
	return nil
}

func (s *Sweeper) deleteSuspects(ctx context.Context, b *broom, last, cp *catalog.Checkpoint) error {
	var batch []string
	for key := range b.suspects(last, cp) {
		if Garbage(cp, key) && !s.losers.has(key) {
			batch = append(batch, key)
		}
		if len(batch) == bucket.PageSize {
			if _, err := s.delete(ctx, batch); err != nil {
				return err
			}
			batch = nil
		}
	}
	_, err := s.delete(ctx, batch)
	return err
}

func (s *Sweeper) moveCursor(ctx context.Context, b *broom, folder string, cp *catalog.Checkpoint) error {
	for range pagesAPass {
		page, err := s.client.ListStep(ctx, folder, b.cursors[folder])
		if errors.Is(err, bucket.ErrDenied) {
			delete(b.cursors, folder) // the store may have forgotten where it was to resume
		}
		if err != nil {
			return fmt.Errorf("list %s: %w", folder, err)
		}
		if page.Resume != "" {
			b.cursors[folder] = page.Resume
			continue
		}
		if err := s.catalog.RegisterStrays(ctx, page.Entries); err != nil {
			return err
		}
		if err := s.catalog.RegisterOrphans(ctx, page.Entries, cp.Present().Add(-landsWithin)); err != nil {
			return err
		}
		batch, err := s.garbageIn(ctx, cp, page.Entries)
		if err != nil {
			return err
		}
		deleted, err := s.delete(ctx, batch)
		if err != nil {
			return err
		}
		if err := s.catalog.FenceIdle(ctx, cp, page.Entries, landsWithin); err != nil {
			return err
		}
		if !page.More || len(page.Entries) == 0 {
			delete(b.cursors, folder)
			break
		}
		b.cursors[folder] = page.Entries[len(page.Entries)-1].Key
		if deleted < len(page.Entries)/10 {
			break
		}
	}
	return nil
}

// garbageIn returns the listed keys that may be deleted. Garbage goes by the key alone, so it is right about a damaged key too.
// What would be deleted for its age is read first, since the listing's date may be damaged, or be another key's.
func (s *Sweeper) garbageIn(ctx context.Context, cp *catalog.Checkpoint, listed []bucket.Entry) (keys []string, err error) {
	isAged := aged(cp)
	var old []bucket.Entry
	for _, e := range listed {
		if Garbage(cp, e.Key) {
			keys = append(keys, e.Key)
		} else if isAged(e) {
			old = append(old, e)
		}
	}
	old, err = s.client.Stored(ctx, old)
	for _, e := range old {
		if isAged(e) {
			keys = append(keys, e.Key)
		}
	}
	return keys, err
}

// delete returns how many of the keys are gone. Only a store that does not
// answer is an error: one that refuses some keys may well delete others.
func (s *Sweeper) delete(ctx context.Context, batch []string) (deleted int, err error) {
	if len(batch) == 0 {
		return 0, nil
	}
	s.lastGarbage = time.Now()
	// The bucket may have been restored since the pass began, and then what looks like garbage is the only copy.
	if _, err := s.catalog.Refresh(ctx); err != nil {
		return 0, err
	}
	if err := s.catalog.Witness(ctx, s.newest); err != nil {
		return 0, err
	}
	kept := map[string]bool{}
	if err := s.client.Delete(ctx, batch); err != nil {
		err = fmt.Errorf("delete %d objects from %s on: %w", len(batch), batch[0], err)
		if ctx.Err() != nil || errors.Is(err, context.DeadlineExceeded) {
			return 0, err
		}
		s.refused = cmp.Or(s.refused, err)
		some, ok := errors.AsType[*bucket.Undeleted](err)
		if !ok {
			return 0, nil
		}
		for _, key := range some.Keys {
			kept[key] = true
		}
	}
	for _, key := range batch {
		if !kept[key] {
			folder, _, _ := strings.Cut(key, "/")
			s.deleted.WithLabelValues(folder).Inc()
			deleted++
		}
	}
	return deleted, nil
}
