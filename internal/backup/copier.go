package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"pail/internal/activity"
	"pail/internal/audit"
	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/base/wire"
	"pail/internal/compact"
	"pail/internal/rules"
	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
	"pail/internal/store/stamp"
)

const (
	smallAtOnce  = 32
	blocksAtOnce = 16
	// partSize is how much of a block is held in memory at a time.
	partSize = 8 << 20
)

var errMissing = errors.New("it is missing")

// layout says where the copies of a store's objects go.
type layout interface {
	// place returns the key for the copy of one version of an object, and whether that copy exists.
	place(key string, version uint64) (at string, there bool)
	// placed is told of each new copy.
	placed(bucket.Entry)
}

// copier copies the objects that a store needs, and lets no byte through that fails its checksum.
// An object that is missing or damaged is no error: it is noted in flaws, and the others are still copied.
type copier struct {
	from, to *bucket.Client
	layout   layout
	meter    *meter
	window   window

	// blockBytes is the size of the blocks that the destination lacked.
	blockBytes int64
	mu         sync.Mutex
	flaws      map[string]error // by key
}

func newCopier(from, to *bucket.Client, l layout, m *meter) *copier {
	m.change(func(p *Progress) { p.Round++ })
	return &copier{from: from, to: to, layout: l, meter: m, flaws: map[string]error{}}
}

func (c *copier) copyAll(ctx context.Context, image *catalog.Image) error {
	if err := c.copyRules(ctx); err != nil {
		return err
	}
	return c.copyRows(ctx, image)
}

// blame notes err if it is the fault of the object at key, and otherwise returns it.
func (c *copier) blame(key string, err error) error {
	if flaw, ok := errors.AsType[commit.Flaw](err); ok {
		err = errors.New(flaw.Why)
	} else if errors.Is(err, bucket.ErrNotFound) {
		err = errMissing
	} else if refusal.Of(err) != refusal.Damaged || errors.Is(err, bucket.ErrSpoiltReply) {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.flaws[key] = err
	return nil
}

// get reads a whole object that passes a check.
func (c *copier) get(ctx context.Context, key string, check func([]byte) error) ([]byte, error) {
	var damage error
	object, err := c.from.GetSound(ctx, key, bucket.GetOptions{Load: bucket.Segments}, func(data []byte) bool {
		damage = check(data)
		return damage == nil
	})
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", key, err)
	}
	return object.Data, commit.Damage(key, damage)
}

func checkSeal(data []byte) error {
	if !wire.Sealed(data) {
		return errors.New("wrong checksum")
	}
	return nil
}

// put never replaces an object, so a run that was paused cannot undo what a restored store has done since.
func (c *copier) put(ctx context.Context, at string, data []byte) error {
	leave, err := c.window.enter(ctx, int64(len(data)))
	if err != nil {
		return err
	}
	defer leave()
	if _, err := c.to.Create(ctx, 1, at, data); err != nil {
		return fmt.Errorf("write %s: %w", at, err)
	}
	c.layout.placed(bucket.Entry{Key: at, Size: int64(len(data))})
	c.meter.count(1, int64(len(data)))
	return nil
}

// store copies an object that has been read already.
func (c *copier) store(ctx context.Context, key string, data []byte) error {
	if at, there := c.layout.place(key, xxh3.Hash(data)); !there {
		return c.put(ctx, at, data)
	}
	return nil
}

// fetchAndStore reads an object only if the destination lacks that version.
func (c *copier) fetchAndStore(ctx context.Context, key string, version uint64, check func([]byte) error) error {
	at, there := c.layout.place(key, version)
	if there {
		return nil
	}
	data, err := c.get(ctx, key, check)
	if err != nil {
		return c.blame(key, err)
	}
	return c.put(ctx, at, data)
}

// copyRows copies first what compaction will sweep first.
func (c *copier) copyRows(ctx context.Context, image *catalog.Image) error {
	slots := unflushed(image.Checkpoint)
	var blocks []block.Meta
	for b := range image.Blocks() {
		if _, there := c.layout.place(b.ID.Key(), uint64(b.TrailerChecksum)); !there {
			blocks = append(blocks, b.Meta)
			c.blockBytes += b.Size
		}
	}
	slices.SortStableFunc(blocks, func(a, b block.Meta) int { return cmp.Compare(a.Size, b.Size) })
	c.meter.change(func(p *Progress) { p.CommitsLeft, p.BlockBytesLeft = len(slots), c.blockBytes })
	if err := round.Each(ctx, slots, smallAtOnce, c.copyCommit); err != nil {
		return err
	}
	if err := round.Each(ctx, blocks, blocksAtOnce, c.copyBlock); err != nil {
		return err
	}
	if err := c.copyStamps(ctx); err != nil {
		return err
	}
	return c.copyActivity(ctx)
}

// copyActivity copies the usage and the record of changes. No row needs them, so one that is damaged is left out, and fails nothing.
func (c *copier) copyActivity(ctx context.Context) error {
	var entries []bucket.Entry
	for _, folder := range []string{activity.UsageFolder, audit.Changes.Folder} {
		listed, err := c.from.ListTwice(ctx, folder)
		if err != nil {
			return fmt.Errorf("list %s: %w", folder, err)
		}
		entries = append(entries, listed...)
	}
	return round.Each(ctx, entries, smallAtOnce, func(ctx context.Context, e bucket.Entry) error {
		err := c.fetchAndStore(ctx, e.Key, xxh3.HashString(fmt.Sprint(e.ETag, e.Size, e.Modified.UnixNano())), checkSeal)
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.flaws, e.Key)
		return err
	})
}

// unflushed returns the commits whose rows may be in no block, with the oldest of each lane first.
func unflushed(cp *catalog.Checkpoint) (slots []commit.ID) {
	age := map[commit.ID]float64{}
	for _, h := range cp.Holes {
		age[h.Commit] = 0
	}
	for _, lane := range cp.Lanes {
		first := compact.Spent(cp, lane.Lane).Next
		for seq := first; seq < lane.Next; seq++ {
			age[commit.ID{Lane: lane.Lane, Seq: seq}] = float64(lane.Next-seq) / float64(lane.Next-first)
		}
	}
	for slot := range age {
		slots = append(slots, slot)
	}
	slices.SortFunc(slots, func(a, b commit.ID) int {
		return cmp.Or(cmp.Compare(age[b], age[a]), cmp.Compare(a.Lane, b.Lane), cmp.Compare(a.Seq, b.Seq))
	})
	return slots
}

func (c *copier) copyCommit(ctx context.Context, slot commit.ID) error {
	defer c.meter.change(func(p *Progress) { p.CommitsLeft-- })
	var rec commit.Record
	data, err := c.get(ctx, slot.Key(), checkSeal)
	if err == nil {
		rec, err = commit.DecodeRecord(slot, data)
	}
	if err == nil && rec.Fence {
		err = commit.Damage(slot.Key(), errors.New("it holds a fence, though a record won it"))
	}
	var indexes []segment.Index
	if err == nil {
		indexes, err = segment.Indexes(rec)
	}
	if err != nil {
		return c.blame(slot.Key(), err)
	}
	for i, index := range indexes {
		key := segment.ID{Lane: slot.Lane, Number: index.Number}.Key()
		check := func(data []byte) error { return segment.Check(data, index) }
		if err := c.fetchAndStore(ctx, key, xxh3.Hash(rec.Entries[i]), check); err != nil {
			return err
		}
	}
	return c.store(ctx, slot.Key(), data)
}

func (c *copier) copyBlock(ctx context.Context, m block.Meta) error {
	defer c.meter.change(func(p *Progress) { p.BlockBytesLeft -= m.Size })
	at, _ := c.layout.place(m.ID.Key(), uint64(m.TrailerChecksum))
	source := block.OpenUncached(c.from, m)
	var unread error
	leave := func() {}
	defer func() { leave() }()
	err := c.to.PutInParts(ctx, at, m.Size, partSize, func(offset, length int64) (_ []byte, err error) {
		leave() // the part before has been put
		if leave, err = c.window.enter(ctx, length); err != nil {
			return nil, err
		}
		var spans [][]byte
		if spans, unread = source.Read(ctx, signal.Span{Offset: offset, Length: length}); unread != nil {
			return nil, unread
		}
		c.meter.count(0, length)
		return spans[0], nil
	})
	if unread != nil {
		return c.blame(m.ID.Key(), unread)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", at, err)
	}
	c.layout.placed(bucket.Entry{Key: at, Size: m.Size})
	c.meter.count(1, 0)
	return nil
}

// copyStamps must follow the survey. A stamp is put before its write, and without it a retry of that write would count twice.
func (c *copier) copyStamps(ctx context.Context) error {
	entries, err := c.from.ListTwice(ctx, stamp.Folder)
	if err != nil {
		return fmt.Errorf("list the stamps: %w", err)
	}
	return round.Each(ctx, entries, smallAtOnce, func(ctx context.Context, e bucket.Entry) error {
		if !stamp.IsKey(e.Key) {
			return nil
		}
		err := c.fetchAndStore(ctx, e.Key, uint64(e.Modified.Unix()), checkSeal)
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.flaws[e.Key] == errMissing { // it has expired since the listing
			delete(c.flaws, e.Key)
		}
		return err
	})
}

// copyRules copies the rule files as they were at one moment, and the groups' records.
func (c *copier) copyRules(ctx context.Context) error {
	objects, err := rules.Export(ctx, c.from)
	if flaw, ok := errors.AsType[commit.Flaw](err); ok {
		return c.blame(flaw.Key, err)
	} else if err != nil {
		return err
	}
	return round.Each(ctx, slices.Sorted(maps.Keys(objects)), smallAtOnce, func(ctx context.Context, key string) error {
		return c.store(ctx, key, objects[key])
	})
}
