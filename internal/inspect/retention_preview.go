package inspect

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"pail/internal/base/keys"
	"pail/internal/base/report"
	"pail/internal/base/round"
	"pail/internal/repair"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

const recordsAtOnce = 64

// lookAhead is the time that an operator has to notice a wrong rule. Rows that would expire sooner count as its losses.
const lookAhead = time.Hour

// Losses returns the most stored rows that would expire because the rule is shorter than the present one.
func (rule Rule) Losses(ctx context.Context, client *bucket.Client, signals func(*keys.Hasher) signal.Set) (losses []repair.Loss, err error) {
	if err := rule.validate(); err != nil {
		return nil, err
	}
	cat, err := catalog.Open(ctx, client)
	if err != nil {
		return nil, err
	}
	old := cat.Current().Retention
	if err := rule.checkMatch(old); err != nil {
		return nil, err
	}
	next := old
	rule.putIn(&next)
	expires := func(kind signal.Kind, tenants signal.TenantSet, oldest time.Time) bool {
		keep, shortened := next.Shortened(old, tenants, kind)
		return shortened && time.Since(oldest) >= keep-lookAhead
	}
	unflushed, err := unflushedBytes(ctx, client, cat.Current(), expires)
	if err != nil {
		return nil, err
	}
	cp, err := cat.Refresh(ctx) // which has the rows that were flushed meanwhile
	if err != nil {
		return nil, err
	}
	var blocks [signal.Kinds][]*catalog.Block
	for b := range cp.Blocks() {
		if expires(b.Kind, b.Tenants, time.UnixMilli(b.MinTime)) {
			blocks[b.Kind] = append(blocks[b.Kind], b)
		}
	}
	set := signals(keys.NewHasher(cat.Secret))
	for kind := range signal.Kinds {
		loss := lossOf(kind, blocks[kind])
		if s, byLabels := set[kind].(signal.Thinner); byLabels && loss.Rows > 0 && len(old.Matches)+len(next.Matches) > 0 {
			if loss, err = lossByLabels(ctx, client, s, blocks[kind], old, next); err != nil {
				return nil, err
			}
		}
		if loss.Rows > 0 {
			losses = append(losses, loss)
		}
		if unflushed[kind] > 0 {
			losses = append(losses, repair.Loss{What: kind.String() + " that are not yet in blocks", Bytes: unflushed[kind]})
		}
	}
	return losses, nil
}

// lossOf returns all rows of some blocks.
func lossOf(kind signal.Kind, blocks []*catalog.Block) repair.Loss {
	var c signal.Contents
	var bytes int64
	for _, b := range blocks {
		c.Include(b.Contents)
		bytes += b.Size
	}
	return repair.Loss{What: kind.String(), Rows: c.Rows, Bytes: bytes, Oldest: report.Time(c.MinTime), Newest: report.Time(c.MaxTime)}
}

// unflushedBytes adds up the sections of segments that would expire. They count as new, since rows are kept for the retention from their arrival.
func unflushedBytes(ctx context.Context, client *bucket.Client, cp *catalog.Checkpoint, expires func(signal.Kind, signal.TenantSet, time.Time) bool) (bytes [signal.Kinds]int64, err error) {
	slots, err := client.ListTwice(ctx, commit.CommitsFolder)
	if err != nil {
		return bytes, fmt.Errorf("list the commits: %w", err)
	}
	var mu sync.Mutex
	err = round.Each(ctx, slots, recordsAtOnce, func(ctx context.Context, e bucket.Entry) error {
		lane, seq, ok := commit.ParseKey(commit.CommitsFolder, e.Key)
		slot := commit.ID{Lane: lane, Seq: seq}
		if !ok || cp.Compacted(slot) {
			return nil
		}
		rec, _, err := repair.ReadSlot(ctx, client, slot)
		mu.Lock()
		defer mu.Unlock()
		for _, entry := range slices.DeleteFunc(rec.Entries, catalog.IsProposal) {
			index, _ := segment.DecodeIndex(entry) // what is damaged is not this rule's loss
			for _, s := range index.Sections {
				if expires(s.Kind, s.Tenants, time.Now()) {
					bytes[s.Kind] += s.Length
				}
			}
		}
		return err
	})
	return bytes, err
}
