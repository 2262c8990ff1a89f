package deletion

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path"
	"slices"
	"sync"
	"time"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/compact"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

const (
	blocksAtOnce  = 8
	lanesAtOnce   = 32
	mostQuestions = 1024
)

// Progress says what keeps the bytes of a deletion's rows in the bucket.
type Progress struct {
	catalog.Deletion
	// Segments and Blocks count objects that may hold some. Once any is known to, the others may not be counted.
	Segments, Blocks int
	// Damaged has the keys of the copies of damaged blocks that may hold some.
	Damaged []string
}

// Gone reports whether nothing does.
func (p Progress) Gone() bool { return p.Segments+p.Blocks+len(p.Damaged) == 0 }

// Report is what Survey found.
type Report struct {
	Deletions []Progress
	// Newest is when the last segment was stored, in Unix seconds by the bucket's clock, or 0.
	Newest int64
}

// Survey looks in the bucket for the rows of some of a tenant's deletions. It answers for all that were
// stored before the deletion, or by storedBy if that is later. That may be the Newest of an earlier Report.
//
// Rows move from segments to live blocks to garbage, so it looks in that order, and none can slip past it.
func (s *Deleter) Survey(ctx context.Context, tenant string, storedBy int64, wanted func(catalog.Deletion) bool) (report Report, err error) {
	ctx = bucket.WithLimit(ctx, bucket.JobLimit)
	passed := s.Catalog.Current().Stored.Unix() > storedBy
	segments, err := s.Client.ListTwice(ctx, segment.Folder)
	if err != nil {
		return report, fmt.Errorf("list the segments: %w", err)
	}
	for _, e := range segments {
		report.Newest = max(report.Newest, e.Modified.Unix())
	}
	cp, err := s.Catalog.Refresh(ctx)
	if err != nil {
		return report, err
	}
	identity, err := s.Client.Get(ctx, catalog.StoreKey, bucket.GetOptions{})
	if err != nil {
		return report, fmt.Errorf("read the store's identity: %w", err)
	}
	oldestUnflushed := sync.OnceValues(func() (int64, error) { return s.oldestUnflushed(ctx, cp) })
	for _, d := range cp.DatedDeletions() {
		if d.Tenant != tenant || !wanted(d) {
			continue
		}
		bound := max(d.Since, storedBy)
		// A copy or a restore has given the segments new dates, as it has the identity. It ended before this node began, or before a repair did.
		if renewed := identity.Modified.Unix(); renewed > d.Since {
			began := max(cp.Stored.Unix(), report.Newest) - int64(time.Since(s.began)/time.Second)
			bound = max(bound, max(renewed, began)+int64(uploadTime/time.Second))
		}
		p := progressBy(cp, segments, d, bound)
		if p.Gone() {
			unflushed, err := oldestUnflushed()
			if err != nil {
				return report, err
			} else if unflushed <= bound {
				p.Segments++
			}
		}
		report.Deletions = append(report.Deletions, p)
	}
	if !slices.ContainsFunc(report.Deletions, Progress.Gone) {
		return report, nil
	}
	found, err := s.searchBlocks(ctx, cp, report.Deletions)
	for i, p := range report.Deletions {
		switch {
		case err != nil || !p.Gone():
		case !passed:
			report.Deletions[i].Blocks = len(found[i])
		default:
			report.Deletions[i].Blocks = s.countOld(cp, question{cp.Rebuilt, p.ID, storedBy}, found[i], len(segments) == 0)
		}
	}
	if err != nil {
		return report, err
	}
	return report, s.findDamaged(ctx, report.Deletions)
}

// findDamaged must follow the search of the blocks, since a repair copies a damaged one before it lets that be swept.
func (s *Deleter) findDamaged(ctx context.Context, all []Progress) error {
	copies, err := s.Client.ListTwice(ctx, catalog.DamagedFolder)
	if err == nil {
		copies, err = s.Client.Stored(ctx, copies)
	}
	if err != nil {
		return fmt.Errorf("list the copies of damaged blocks: %w", err)
	}
	for i := range all {
		for _, e := range copies {
			if all[i].MayBeInDamaged(e.Key) {
				all[i].Damaged = append(all[i].Damaged, e.Key)
			}
		}
	}
	return nil
}

// oldestUnflushed returns when the oldest commit that is not in blocks was stored, in Unix seconds, or 0 if its record is missing.
// A segment that is missing is in no listing, and may yet be put back.
func (s *Deleter) oldestUnflushed(ctx context.Context, cp *catalog.Checkpoint) (int64, error) {
	oldest := int64(math.MaxInt64)
	var mu sync.Mutex
	err := round.Each(ctx, cp.Lanes, lanesAtOnce, func(ctx context.Context, lane catalog.Lane) error {
		first := commit.ID{Lane: lane.Lane, Seq: compact.Spent(cp, lane.Lane).Next}
		if first.Seq == lane.Next {
			return nil
		}
		record, err := s.Client.Get(ctx, first.Key(), bucket.GetOptions{})
		if err != nil && !errors.Is(err, bucket.ErrNotFound) {
			return fmt.Errorf("read slot %s: %w", first, err)
		}
		mu.Lock()
		defer mu.Unlock()
		oldest = min(oldest, max(record.Modified.Unix(), 0))
		return nil
	})
	return oldest, err
}

// question is what a caller asks of Survey again and again.
type question struct {
	rebuilt, deletion uint64
	storedBy          int64
}

// holders is the keys of some objects that have rows of a deletion. Its values say whether the object is a live block that a merge made.
type holders map[string]bool

// countOld counts the objects whose rows may have been stored by the time that is asked about.
//
// A sender that goes on has rows in some block at all times, and a block does not say when each came. But when the first search
// is made, the old rows have left the segments, and no merge takes a block that has some. So they are in what that search finds.
// While the store is idle, every search counts as a first, since a new question then looks like an earlier one.
func (s *Deleter) countOld(cp *catalog.Checkpoint, q question, found holders, idle bool) (count int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	first, asked := s.holders[q]
	if !asked || idle {
		if len(s.holders) > mostQuestions+2*len(cp.Deletions.Standing) {
			clear(s.holders) // those who still ask wait a little longer
		}
		s.holders[q] = found
		return len(found)
	}
	for key, merged := range found {
		if _, old := first[key]; old || merged {
			count++
		}
	}
	return count
}

// progressBy counts what can be told without reading an object. It leaves out the blocks that came after the deletion, of which a busy store always has some.
func progressBy(cp *catalog.Checkpoint, segments []bucket.Entry, d catalog.Deletion, storedBy int64) Progress {
	p := Progress{Deletion: d}
	for _, e := range segments {
		if e.Modified.Unix() <= storedBy {
			p.Segments++
		}
	}
	for _, h := range cp.Holes {
		if d.Concerns(h.Kind, h.Keys) && h.Tenants&signal.TenantOf(d.Tenant) != 0 {
			p.Segments++
		}
	}
	for b := range cp.Blocks() {
		if b.Arrived <= d.Since && d.MayBeIn(b) {
			p.Blocks++
		}
	}
	return p
}

// searchBlocks finds, for the deletions that seem gone, the stored blocks that have their rows, whether those are live or not.
// The parts that an upload has left behind cannot be read, so all of them count.
func (s *Deleter) searchBlocks(ctx context.Context, cp *catalog.Checkpoint, all []Progress) ([]holders, error) {
	stored, err := s.Client.ListTwice(ctx, block.Folder)
	if err != nil {
		return nil, fmt.Errorf("list the blocks: %w", err)
	}
	listed := map[string]bool{}
	for _, e := range stored {
		listed[e.Key] = true
	}
	for b := range cp.Blocks() {
		if !listed[b.ID.Key()] { // it may be put back
			stored = append(stored, bucket.Entry{Key: b.ID.Key()})
		}
	}
	parts, err := s.Client.ListTwice(ctx, bucket.PartsFolder)
	if err != nil {
		return nil, fmt.Errorf("list the parts of uploads: %w", err)
	}
	parts = slices.DeleteFunc(parts, func(e bucket.Entry) bool { return !compact.Garbage(cp, e.Key) })
	found := make([]holders, len(all))
	for i := range found {
		found[i] = holders{}
		for _, e := range parts {
			found[i][path.Dir(e.Key)] = false
		}
	}
	var mu sync.Mutex
	return found, round.Each(sched.Unhurried(s.Sched.Context(ctx)), stored, blocksAtOnce, func(ctx context.Context, e bucket.Entry) error {
		ctx, task := sched.Start(ctx, sched.LongRead, all[0].Tenant)
		defer task.End()
		b, unreadable := s.describe(ctx, cp, e)
		for i, p := range all {
			if !p.Gone() {
				continue
			}
			holds, err := false, unreadable
			if b != nil && p.MayBeIn(b) {
				search := compact.Search{Signals: s.Signals, Kind: b.Kind, Block: block.OpenUncached(s.Client, b.Meta)}
				holds, err = search.Covers(ctx, p.Deletion.Deletion)
			}
			switch {
			case errors.Is(err, bucket.ErrNotFound):
				holds = !compact.Garbage(cp, e.Key) // or its rows may have moved to a block that was not listed
			case refusal.Of(err) == refusal.Damaged:
				holds = true
			case err != nil:
				return err
			}
			if holds {
				mu.Lock()
				found[i][e.Key] = b != nil && b.Level > 0
				mu.Unlock()
			}
		}
		return nil
	})
}

// describe returns nil for an object that is no block.
func (s *Deleter) describe(ctx context.Context, cp *catalog.Checkpoint, e bucket.Entry) (*catalog.Block, error) {
	lane, n, ok := commit.ParseKey(block.Folder, e.Key)
	id := block.ID{Lane: uint64(lane), N: n}
	if !ok || id == block.Stop || id.Key() != e.Key {
		return nil, nil
	}
	if live := cp.Block(id); live != nil {
		return live, nil
	}
	m, err := block.Describe(ctx, s.Client, id, e.Size)
	if err != nil {
		return nil, err
	}
	return &catalog.Block{Meta: m}, nil
}
