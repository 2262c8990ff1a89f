package compact_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"pail/internal/base/keys"
	"pail/internal/compact"
	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// drawing is a catalog of blocks without data, and with a clock that the test sets.
type drawing struct {
	t      require.TestingT
	cp     *catalog.Checkpoint
	blocks uint64
	random uint64
}

const drawingLane = 9

var drawingBegan = time.Date(2026, 3, 4, 5, 6, 7, 0, time.UTC)

func newDrawing(t require.TestingT) *drawing {
	d := &drawing{t: t, cp: catalog.First(0)}
	d.cp.Stored = drawingBegan
	d.step(0)
	return d
}

// step makes a checkpoint, some time later, with a new epoch and these proposals.
func (d *drawing) step(after time.Duration, proposals ...catalog.Proposal) {
	lane, _ := d.cp.Lane(drawingLane)
	rec := commit.Record{ID: commit.ID{Lane: drawingLane, Seq: lane.Next}}
	for _, p := range proposals {
		rec.Entries = append(rec.Entries, p.Encode())
	}
	next, rejected := catalog.Next(d.cp, 0, []catalog.Sighting{
		{Registration: commit.Registration{Lane: 1}, Position: commit.Position{Lane: 1, Next: d.cp.Generation}},
		{Registration: commit.Registration{Lane: drawingLane, Kind: commit.Compaction}, Records: []commit.Record{rec}},
	}, func() uint64 { d.random++; return d.random })
	require.Empty(d.t, rejected)
	next.Stored = d.cp.Stored.Add(after)
	d.cp = next
}

func (d *drawing) block(r keys.Range, minTime, maxTime, size int64) block.Meta {
	d.blocks++
	return block.Meta{
		ID: block.ID{Lane: drawingLane, N: d.blocks}, Kind: signal.Logs, Size: size,
		Contents: signal.Contents{Keys: r, MinTime: minTime, MaxTime: maxTime, Rows: size, Tenants: 1},
	}
}

// recent returns a block of the rows between two ages.
func (d *drawing) recent(r keys.Range, from, to time.Duration, size int64) block.Meta {
	return d.block(r, d.cp.Stored.Add(-from).UnixMilli(), d.cp.Stored.Add(-to).UnixMilli(), size)
}

func (d *drawing) flush(outputs ...block.Meta) {
	d.step(flushEvery, catalog.Proposal{Kind: signal.Logs, Keys: keys.All, From: d.cp.Shards[signal.Logs][0].Watermark, To: d.cp.Epoch, Outputs: outputs})
}

// merge carries out the merges that are due, and returns them.
func (d *drawing) merge() (done []compact.Merge) {
	var proposals []catalog.Proposal
	for _, m := range (compact.Planner{Tiers: compact.DefaultTiers}).Plan(d.cp) {
		if m.Reason == compact.Grow {
			p, c := m.Proposal(d.cp), contentsOf(m)
			p.Outputs = []block.Meta{d.block(c.Keys, c.MinTime, c.MaxTime, c.Rows)}
			done, proposals = append(done, m), append(proposals, p)
		}
	}
	d.step(0, proposals...)
	return done
}

func contentsOf(m compact.Merge) (c signal.Contents) {
	for _, b := range m.Inputs {
		c.Include(b.Contents)
	}
	return c
}

func width(c signal.Contents) float64 { return float64(c.MaxTime) - float64(c.MinTime) }

func TestAnyBlocksMergeWithinBoundsAndSettle(t *testing.T) {
	now := drawingBegan.UnixMilli()
	anyTime := rapid.OneOf(rapid.Int64Range(now-3600e3, now+600e3), rapid.Int64Range(now-40*86400e3, now), rapid.Int64())
	rapid.Check(t, func(t *rapid.T) {
		d := newDrawing(t)
		check := func(plan []compact.Merge) int {
			for _, m := range plan {
				c, widest := contentsOf(m), 0.0
				for _, b := range m.Inputs {
					widest = max(widest, width(b.Contents))
				}
				require.Greater(t, len(m.Inputs), 1)
				require.LessOrEqual(t, len(m.Inputs), compact.DefaultTiers.Inputs)
				require.LessOrEqual(t, c.Rows, compact.DefaultTiers.Target)
				require.LessOrEqual(t, width(c), 1.001*(widest+float64(catalog.DefaultRetention.Milliseconds()/4)))
			}
			return len(plan)
		}
		for range rapid.IntRange(1, 20).Draw(t, "flushes") {
			var outputs []block.Meta
			for range rapid.IntRange(0, 20).Draw(t, "blocks") {
				a, b := anyTime.Draw(t, "from"), anyTime.Draw(t, "to")
				outputs = append(outputs, d.block(keys.All, min(a, b), max(a, b), 1<<rapid.IntRange(8, 29).Draw(t, "size")))
			}
			d.flush(outputs...)
			check(d.merge())
		}
		d.step(day)
		for rounds := 0; check(d.merge()) > 0; rounds++ {
			require.Less(t, rounds, 20)
		}
	})
}

// pending returns the merges that are due after a day's quiet.
func (d *drawing) pending(memory int64) []compact.Merge {
	d.step(day)
	return compact.Planner{Tiers: compact.DefaultTiers, Memory: memory}.Plan(d.cp)
}

func TestABlockThatCompressesToNothingIsNotRewrittenWithEveryFlush(t *testing.T) {
	d := newDrawing(t)
	dense := d.recent(keys.All, time.Minute, 0, 300<<10)
	dense.Weight.Unpacked = 3 << 30
	d.flush(dense, d.recent(keys.All, time.Minute, 0, 1000))
	assert.Empty(t, d.pending(0))
}

func TestAMergeIsBoundedByWhatItsInputsDecodeTo(t *testing.T) {
	d := newDrawing(t)
	var outputs []block.Meta
	for range 32 {
		b := d.recent(keys.All, time.Minute, 0, 300<<10)
		b.Weight.Unpacked = 8 << 30
		outputs = append(outputs, b)
	}
	d.flush(outputs...)
	plan := d.pending(0)
	require.Len(t, plan, 8)
	assert.Len(t, plan[0].Inputs, 4)
}

func TestMergesFitInMemoryOrHaveTwoInputs(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		d := newDrawing(t)
		var outputs []block.Meta
		for range rapid.IntRange(2, 100).Draw(t, "blocks") {
			b := d.recent(keys.All, time.Minute, 0, 1000)
			b.Weight.Memory = 1 << rapid.IntRange(10, 30).Draw(t, "weight")
			outputs = append(outputs, b)
		}
		d.flush(outputs...)
		memory := int64(1) << rapid.IntRange(0, 32).Draw(t, "memory")
		plan := d.pending(memory)
		require.NotEmpty(t, plan)
		for _, m := range plan {
			var held int64
			for _, b := range m.Inputs {
				held += b.Weight.Memory
			}
			require.True(t, len(m.Inputs) == 2 || len(m.Inputs) > 2 && held <= memory)
		}
	})
}

func TestStrayRowsDoNotWidenTheRest(t *testing.T) {
	for name, stray := range map[string][2]time.Duration{
		"late":    {6 * time.Hour, 3 * time.Minute},
		"ancient": {50 * 365 * day, 6 * time.Hour},
		"early":   {-365 * day, -365*day - time.Minute},
	} {
		d := newDrawing(t)
		for range 12 * time.Hour / flushEvery {
			d.flush(d.recent(keys.All, 3*time.Minute, 0, 10<<20), d.recent(keys.All, stray[0], stray[1], 10<<10))
			d.merge()
		}
		small := 0
		for b := range d.cp.Blocks() {
			if b.Size >= 20<<20 {
				assert.Less(t, width(b.Contents), 20*60e3, name)
			} else {
				small++
			}
		}
		assert.Less(t, small, 50, name)
	}
}

func TestIdleStoreConverges(t *testing.T) {
	d := newDrawing(t)
	for range 300 { // a job that writes a little once an hour
		d.flush(d.recent(keys.All, time.Minute, 0, 50<<10))
		d.step(time.Hour)
		d.merge()
	}
	assert.LessOrEqual(t, liveBlocks(d.cp), 12)
}

func TestBlockBelongsToTheShardOfItsLowestKey(t *testing.T) {
	const middle = 1 << 63
	left, right := keys.Range{Hi: middle - 1}, keys.Range{Lo: middle, Hi: math.MaxUint64}
	d := newDrawing(t)
	for _, r := range []keys.Range{right, keys.All, left} {
		d.flush(d.recent(r, time.Minute, 0, 100), d.recent(r, time.Minute, 0, 100))
	}
	d.step(time.Hour)
	d.cp.Split(signal.Logs, middle)
	planned := func(mine func(signal.Kind, catalog.Shard) bool) (ranges []keys.Range) {
		for _, m := range (compact.Planner{Tiers: compact.DefaultTiers, Mine: mine}).Plan(d.cp) {
			assert.Len(t, m.Inputs, 2)
			ranges = append(ranges, m.Proposal(d.cp).Keys)
		}
		return ranges
	}
	assert.Equal(t, []keys.Range{right, keys.All, left}, planned(nil), "the oldest first")
	assert.Equal(t, []keys.Range{keys.All, left}, planned(func(_ signal.Kind, s catalog.Shard) bool { return s.Keys == left }))
	assert.Equal(t, []keys.Range{right}, planned(func(_ signal.Kind, s catalog.Shard) bool { return s.Keys == right }))
}

func TestRowsThatAreDatedAheadMergeBesideAShortRetention(t *testing.T) {
	d := newDrawing(t)
	d.cp.Retention = catalog.Retention{Default: time.Minute, Tenants: map[string]time.Duration{"long": 30 * day}}
	for range 20 {
		d.flush(d.recent(keys.All, -12*time.Hour, -12*time.Hour, 2000))
	}
	for range 3 {
		d.step(time.Hour)
		d.merge()
	}
	assert.Len(t, d.cp.BlocksIn(signal.Logs, keys.All), 1)
}
