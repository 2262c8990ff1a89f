package compact_test

import (
	"flag"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/compact"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/lab/faults"
)

var (
	// fullWeek shows a week's catalog, which had 109,093 live blocks, and compareTiers what nine choices of tiers cost. They are
	// off because they simulate far more than three hours. Turn them on after a change to the tiers or the planner. See
	// journal/merge-tiers.md.
	fullWeek     = flag.Bool("week", false, "simulate a whole week of the fleet, not three hours")
	compareTiers = flag.Bool("tiers", false, "compare other tiers with the default")
)

func TestWeekOfTheFleet(t *testing.T) {
	const week = 7 * day
	span := 3 * time.Hour
	if *fullWeek {
		span = week
	}
	var cp *catalog.Checkpoint
	var store bucket.Bucket
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, 1, 64, compact.DefaultTiers)
		f.run(span)
		f.report()
		cp, store = f.Catalog.Current(), f.Bucket

		// Each shard has some dozens that wait for a merge, however old the store is.
		waiting := int(1-span/week) * 48 * 3 * 64
		assert.LessOrEqual(t, f.mostBlocks, waiting+int(200_000*span.Hours()/week.Hours()))
		assert.Less(t, slices.Max(f.lastHour), 64)
		assert.Less(t, f.rewrites(signal.Logs), 1.2)
		var loads []time.Duration
		for seed := range uint64(100) {
			loads = append(loads, coldLoad(t, faults.Wrap(store, faults.NewModel(faults.Stalls, seed)), cp))
			if !*fullWeek && seed == 4 {
				break
			}
		}
		slices.Sort(loads)
		t.Logf("cold load on stalls, in virtual time: median %s, worst of %d %s", loads[len(loads)/2], len(loads), slices.Max(loads))
		assert.Less(t, slices.Max(loads), 10*time.Second)
	})

	shard := cp.Shards[signal.Logs][31].Keys
	one := medianTime(func() { hourOf(cp, signal.Logs, shard, cp.Stored) })
	t.Logf("real time to plan an hour of one shard %s, of all shards %s; to plan all merges %s; to decode the catalog %s", one,
		medianTime(func() { hourOf(cp, signal.Logs, keys.All, cp.Stored) }),
		medianTime(func() { compact.Planner{Tiers: compact.DefaultTiers}.Plan(cp) }),
		medianTime(func() { coldLoad(t, store, cp) }))
	if *fullWeek {
		assert.Less(t, one, 5*time.Millisecond)
	}
}

func coldLoad(t *testing.T, store bucket.Bucket, want *catalog.Checkpoint) time.Duration {
	client := bucket.NewClient(store, bucket.ClientOptions{})
	defer client.Close()
	began := time.Now()
	cat, err := catalog.Open(t.Context(), client)
	took := time.Since(began)
	require.NoError(t, err)
	require.Equal(t, liveBlocks(want), liveBlocks(cat.Current()))
	return took
}

func medianTime(run func()) time.Duration {
	var took [15]time.Duration
	for i := range took {
		began := time.Now()
		run()
		took[i] = time.Since(began)
	}
	slices.Sort(took[:])
	return took[len(took)/2]
}

func (f *fleet) report() {
	cp, took := f.Catalog.Current(), time.Since(f.began)
	var written, flushed, touched, overlap, pageBytes float64
	for kind := range signal.Kinds {
		written, flushed = written+f.flushed[kind].bytes+f.merged[kind].bytes, flushed+f.flushed[kind].bytes
		for _, b := range hourOf(cp, kind, keys.All, f.began.Add(took/2)) {
			touched++
			overlap += float64(b.Rows) / (f.flushed[kind].rows / took.Hours())
		}
	}
	var lastHour int
	for _, n := range f.lastHour {
		lastHour += n
	}
	for _, size := range f.pages {
		pageBytes += float64(size)
	}
	f.t.Logf("after %s: %d live blocks, at most %d; rewrites of a row: metrics %.2f, logs %.2f, traces %.2f; bytes written for one flushed: %.2f",
		took, liveBlocks(cp), f.mostBlocks, f.rewrites(signal.Metrics), f.rewrites(signal.Logs), f.rewrites(signal.Traces), written/flushed)
	f.t.Logf("blocks of a shard in the last hour: mean %.1f, most %d; in an old hour: %.1f, which hold %.1f hours of rows",
		float64(lastHour)/float64(len(f.lastHour)), slices.Max(f.lastHour), touched/float64(3*f.shards), overlap/3)
	f.t.Logf("the checkpoint has %d bytes and %d pages; pages were written at %.1f kB/s", len(cp.Encode()), len(cp.Pages()), pageBytes/took.Seconds()/1e3)
}

func TestSmallStoreLevelsOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, 0.0001, 1, compact.DefaultTiers)
		retain(f.node, 2*day, nil)
		f.run(84 * time.Hour)
		f.report()
		assert.Less(t, f.mostBlocks, 3*50)
		assert.Less(t, f.rewrites(signal.Logs), 6.0)
		cp := f.Catalog.Current()
		for b := range cp.Blocks() {
			assert.Greater(t, b.MinTime, cp.Stored.Add(-3*day).UnixMilli())
		}
	})
}

func TestCompareTiers(t *testing.T) {
	if !*compareTiers {
		t.Skip("needs -tiers")
	}
	for _, option := range []struct {
		name   string
		change func(*compact.Tiers)
	}{
		{"default", func(*compact.Tiers) {}},
		{"fan-in 4", func(v *compact.Tiers) { v.Inputs, v.Batch = 4, 4 }},
		{"fan-in 8", func(v *compact.Tiers) { v.Inputs = 8 }},
		{"fan-in 16", func(v *compact.Tiers) { v.Inputs = 16 }},
		{"no crowds", func(v *compact.Tiers) { v.Cheap = 0 }},
		{"cheap 32", func(v *compact.Tiers) { v.Cheap = 32 << 20 }},
		{"full 96", func(v *compact.Tiers) { v.Full = 96 << 20 }},
		{"full 256", func(v *compact.Tiers) { v.Full = 256 << 20 }},
		{"sizes only", func(v *compact.Tiers) { v.Span = 7 * day }},
	} {
		t.Run(option.name, func(t *testing.T) {
			tiers := compact.DefaultTiers
			option.change(&tiers)
			for _, size := range []struct {
				scale  float64
				shards int
			}{{1, 64}, {0.1, 16}, {0.001, 1}} {
				synctest.Test(t, func(t *testing.T) {
					f := newFleet(t, size.scale, size.shards, tiers)
					f.run(12 * time.Hour)
					t.Logf("scale %g", size.scale)
					f.report()
				})
			}
		})
	}
}
