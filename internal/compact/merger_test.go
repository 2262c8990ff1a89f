package compact_test

import (
	"context"
	"fmt"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/compact"
	"pail/internal/compact/compacttest"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/stamp"
)

// flushed makes one block of each row, and lets the store go idle.
func flushed(n *node, rows ...row) {
	for _, r := range rows {
		n.Write(r)
		n.Compact()
	}
	after(n, 10*time.Second)
}

// after lets time pass, by the bucket's clock too.
func after(n *node, d time.Duration) {
	time.Sleep(d)
	n.Checkpoint()
}

func retain(n *node, store time.Duration, tenants map[string]time.Duration) {
	n.Checkpoint(func(next *catalog.Checkpoint) {
		next.Retention = catalog.Retention{Version: next.Retention.Version + 1, Changed: next.Stored.Unix(), Default: store, Tenants: tenants}
	})
}

func TestProposerOpensAnotherLaneOnceFenced(t *testing.T) {
	twoNodes(t, func(t *testing.T, a, b *node) {
		flushed(a, aged(1, 0))
		lane := a.Lanes.Live()[1]
		fenced, err := commit.Fence(t.Context(), b.Client, commit.ID{Lane: lane.Lane, Seq: lane.Position().Next})
		require.True(t, fenced, err)
		err = a.Proposer.Propose(t.Context(), signal.Logs, func(signal.BlockSink) (catalog.Proposal, error) { return catalog.Proposal{}, nil })
		require.ErrorIs(t, err, commit.ErrLaneOver)
		flushed(a, aged(2, 0))
		assert.Len(t, a.Blocks(), 2)
	})
}

func TestSlowProposalHoldsUpNoOther(t *testing.T) {
	twoNodes(t, func(t *testing.T, a, b *node) {
		rows := []row{aged(1, 0), aged(2, 0), aged(3, 0)}
		flushed(a, rows[:2]...)
		hold := a.HoldPuts(commit.ObjectKey("blocks/", a.Lanes.Live()[1].Lane, 2))
		resume := paused(hold, func() { a.Merge() })
		flushed(a, rows[2])
		b.Sweep()
		resume()

		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		_, err := a.Proposer.Judged(ctx)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		b.Sweep()
		require.Empty(t, b.Checkpoint())
		_, err = a.Proposer.Judged(t.Context())
		require.NoError(t, err)
		assert.Len(t, b.Blocks(), 2)
		assert.Equal(t, rows, b.Rows())
	})
}

func TestOvertakenMergeIsNoFailure(t *testing.T) {
	twoNodes(t, func(t *testing.T, a, b *node) {
		flushed(a, aged(1, 0), aged(2, 0))
		resume := paused(a.HoldGets("blocks/"), func() { assert.Zero(t, a.Merge()) })
		require.Equal(t, 1, b.Merge())
		b.Checkpoint()
		b.Sweep()
		resume()
	})
}

func TestDamagedBlockIsLeftAlone(t *testing.T) {
	for name, harm := range map[string]func(n *node, key string){
		"corrupt": func(n *node, key string) { n.Plant(key, append([]byte{0xff}, n.Object(key)[1:]...)) },
		"missing": func(n *node, key string) { require.NoError(t, n.Client.Delete(context.Background(), []string{key})) },
	} {
		twoNodes(t, func(t *testing.T, a, _ *node) {
			flushed(a, aged(1, 0), aged(2, 0), aged(3, 0))
			damaged := a.Blocks()[1]
			harm(a, damaged.Key())
			merger := compact.NewMerger(a.Proposer, compacttest.Signals, compact.MergerOptions{})
			_, err := merger.Pass(t.Context())
			require.ErrorContains(t, err, damaged.Key(), name)
			_, err = merger.Pass(t.Context())
			require.NoError(t, err, name)
			require.Empty(t, a.Checkpoint())
			assert.Len(t, a.Blocks(), 2, name)
			assert.Contains(t, a.Blocks(), damaged, name)
		})
	}
}

func TestRetention(t *testing.T) {
	twoNodes(t, func(t *testing.T, a, _ *node) {
		now := time.Now().UnixMilli()
		rows := []row{{Tenant: "long", Key: 1, Time: now}, {Tenant: "default", Key: 2, Time: now}, {Tenant: "short", Key: 3, Time: now}}
		retain(a, 10*day, map[string]time.Duration{"short": day, "long": 20 * day})
		a.Write(rows...)
		a.Compact()
		rewrites := 0
		for age := 5 * time.Hour; age < 22*day; age += 5 * time.Hour {
			after(a, 5*time.Hour)
			reads := a.Client.Requests().Get
			proposed := a.Merge()
			if age > 20*day {
				assert.Equal(t, reads+1, a.Client.Requests().Get, "only the checkpoint is read")
			}
			rewrites += proposed
			require.Empty(t, a.Checkpoint())
			want := rows
			for _, keep := range []time.Duration{day, 10 * day, 20 * day} {
				if age >= keep {
					want = want[:len(want)-1]
				}
			}
			require.ElementsMatch(t, want, a.Rows(), age)
		}
		assert.Equal(t, 3, rewrites)
	})
}

func TestNewArrivalIsSpared(t *testing.T) {
	twoNodes(t, func(t *testing.T, a, _ *node) {
		flushed(a, aged(1, 50*day), aged(2, 50*day))
		after(a, 30*day-2*time.Minute)
		a.Merge()
		require.Empty(t, a.Checkpoint())
		require.Len(t, a.Rows(), 2)
		after(a, 3*time.Minute)
		a.Merge()
		require.Empty(t, a.Checkpoint())
		assert.Empty(t, a.Rows())
	})
}

func TestASteadyTrickleDoesNotKeepOldRowsForLong(t *testing.T) {
	twoNodes(t, func(t *testing.T, a, _ *node) {
		retain(a, 30*day, map[string]time.Duration{"short": 6 * time.Hour})
		var oldest time.Duration
		for range 4 * 48 {
			a.Write(aged(1, 0), row{Tenant: "short", Time: time.Now().UnixMilli()})
			a.Compact()
			for range 3 {
				after(a, 10*time.Minute)
				a.Merge()
			}
			a.Checkpoint()
			for _, r := range a.Rows() {
				if r.Tenant == "short" {
					oldest = max(oldest, time.Since(time.UnixMilli(r.Time)))
				}
			}
		}
		t.Logf("the oldest row was %s old, and %d blocks are left", oldest, len(a.Blocks()))
		assert.Less(t, oldest, 9*time.Hour)
	})
}

func TestALateRowDoesNotKeepTheRowsThatCameInTime(t *testing.T) {
	twoNodes(t, func(t *testing.T, a, _ *node) {
		retain(a, 30*day, nil)
		timely := aged(1, 0)
		a.Write(timely)
		a.Compact()
		after(a, 29*day)
		late := timely
		late.Key++
		a.Write(late)
		a.Compact()
		for _, wait := range []time.Duration{time.Hour, time.Hour, 9 * day} {
			after(a, wait)
			a.Merge()
			a.Checkpoint()
		}
		assert.Equal(t, []row{late}, a.Rows())
	})
}

func TestAStampStaysWhileABlockMayHaveItsRows(t *testing.T) {
	twoNodes(t, func(t *testing.T, a, _ *node) {
		retain(a, day, nil)
		key := fmt.Sprintf("%s%032x", stamp.Folder, 1)
		a.Plant(key, []byte("a time"))
		stamped := aged(1, 0)
		after(a, 20*time.Hour)
		flushed(a, stamped)
		for _, left := range []int{1, 0} {
			for range 15 {
				after(a, time.Hour)
				a.Merge()
			}
			a.Checkpoint()
			a.Sweep()
			require.Len(t, a.Rows(), left)
			require.Len(t, a.Keys(stamp.Folder), left)
		}
	})
}

func TestAStampStaysBesideRowsThatAFastClockHasDated(t *testing.T) {
	twoNodes(t, func(t *testing.T, a, _ *node) {
		retain(a, day, nil)
		a.Plant(fmt.Sprintf("%s%032x", stamp.Folder, 1), []byte("a time"))
		flushed(a, aged(1, -210*time.Minute))
		for range 27 {
			after(a, time.Hour)
		}
		a.Sweep()
		require.Len(t, a.Rows(), 1)
		require.Len(t, a.Keys(stamp.Folder), 1)
	})
}

func TestChangedRetentionApplies(t *testing.T) {
	twoNodes(t, func(t *testing.T, a, b *node) {
		now := time.Now().UnixMilli()
		a.Write(row{Tenant: "x", Time: now}, row{Tenant: "y", Time: now}, row{Tenant: "z", Time: now})
		a.Compact()
		retain(a, 30*day, map[string]time.Duration{"x": 2 * day})
		after(a, 3*day)
		require.Equal(t, 1, a.Merge())
		retain(b, 30*day, map[string]time.Duration{"x": 2 * day, "y": day})
		after(a, time.Second)
		require.Equal(t, 1, a.Merge(), "though the block was rewritten after y's rows were a day old")
		require.Empty(t, a.Checkpoint())
		require.Len(t, a.Rows(), 1)

		after(a, 30*day)
		stale := a.Refresh()
		retain(b, 60*day, nil)
		a.Propose(catalog.Proposal{Keys: keys.All, Inputs: a.Blocks(), Expired: stale.Stored.Unix(), Retention: stale.Retention.Version})
		assert.Len(t, a.Checkpoint(), 1)
		assert.Len(t, a.Rows(), 1)
	})
}

func TestSharedFilterBitCostsOneRewrite(t *testing.T) {
	twoNodes(t, func(t *testing.T, a, _ *node) {
		namesake := "t"
		for signal.TenantOf(namesake) != signal.TenantOf("default") {
			namesake += "t"
		}
		retain(a, 30*day, map[string]time.Duration{namesake: day})
		flushed(a, aged(1, 0))
		rewrites := 0
		for range 28 {
			after(a, day)
			rewrites += a.Merge()
			require.Empty(t, a.Checkpoint())
		}
		assert.Equal(t, 1, rewrites)
		assert.Len(t, a.Rows(), 1)
	})
}

func TestWideBlockIsRewrittenOnlySoOften(t *testing.T) {
	twoNodes(t, func(t *testing.T, a, _ *node) {
		retain(a, 30*day, map[string]time.Duration{"short": time.Hour})
		a.Write(aged(1, 0))
		a.Checkpoint()
		a.Propose(catalog.Proposal{Keys: keys.All, To: 1}, []row{aged(1, 0), {Tenant: "short", Time: aged(1, -100*365*day).Time}})
		rewrites := 0
		for range 40 * 24 {
			after(a, time.Hour)
			rewrites += a.Merge()
		}
		assert.Less(t, rewrites, 30)
		assert.Len(t, a.Rows(), 1)
	})
}

// digester counts the settled blocks that each merge is offered.
type digester struct {
	signal.Signal
	offers []int
}

func (d *digester) MergeBeside(ctx context.Context, settled, inputs []signal.Block, horizon func(string) int64, out signal.BlockSink) error {
	d.offers = append(d.offers, len(settled))
	return d.Merge(ctx, inputs, horizon, out)
}

func TestOneLargeMergeOfAPlanIsOfferedTheSettledBlocks(t *testing.T) {
	twoNodes(t, func(t *testing.T, a, _ *node) {
		var many []row
		for key := range uint64(100) {
			many = append(many, aged(key, 0))
		}
		a.Write(many...)
		a.Compact()
		flushed(a, aged(7, 1e9), aged(7, 2e9), aged(7, 3e9), aged(7, 4e9))
		tiers, signals := compact.DefaultTiers, compacttest.Signals
		tiers.Inputs, tiers.Full = 2, math.MaxInt64
		for b := range a.Refresh().Blocks() {
			tiers.Full = min(tiers.Full, b.Size*3/2)
		}
		d := &digester{Signal: signals[compacttest.Kind]}
		signals[compacttest.Kind] = d
		proposed, err := compact.NewMerger(a.Proposer, signals, compact.MergerOptions{Tiers: tiers}).Pass(t.Context())
		require.NoError(t, err)
		assert.Equal(t, 2, proposed)
		assert.Equal(t, []int{1}, d.offers)
	})
}

// heavy is a signal whose merges hold a megabyte for each input.
type heavy struct {
	signal.Signal
	most *int // inputs at once
}

func (h heavy) Merge(ctx context.Context, inputs []signal.Block, horizon func(string) int64, out signal.BlockSink) error {
	*h.most = max(*h.most, len(inputs))
	return h.Signal.Merge(ctx, inputs, horizon, out)
}

func TestAMergeThatDoesNotFitInMemoryGoesInSteps(t *testing.T) {
	const writer = 64 << 10 // enough for seven rows
	for memory, want := range map[int64]int{1: 2, 3 << 20: 2, 3<<20 + writer: 3, 7<<20 + writer: 7} {
		twoNodes(t, func(t *testing.T, a, _ *node) {
			for key := range uint64(7) {
				a.Write(aged(key, 0))
				a.Compact()
			}
			signals, most := compacttest.Signals, 0
			signals[signal.Logs] = heavy{signals[signal.Logs], &most}
			merger := compact.NewMerger(a.Proposer, signals, compact.MergerOptions{})
			ctx := sched.New(sched.Config{Cores: 1, Memory: 8 * memory}).Context(t.Context())
			for range 3 {
				after(a, 2*time.Minute)
				_, err := merger.Pass(ctx)
				require.NoError(t, err)
				require.Empty(t, a.Checkpoint())
			}
			assert.Equal(t, want, most)
			assert.Len(t, a.Blocks(), 1)
			assert.Len(t, a.Rows(), 7)
		})
	}
}

// counted is a signal whose merges take a second, and count how many run at once.
type counted struct {
	signal.Signal
	running, most *atomic.Int64
}

func (s counted) Merge(ctx context.Context, inputs []signal.Block, horizon func(string) int64, out signal.BlockSink) error {
	s.running.Add(1)
	defer s.running.Add(-1)
	time.Sleep(time.Second / 2)
	if running := s.running.Load(); running > s.most.Load() {
		s.most.Store(running)
	}
	time.Sleep(time.Second / 2)
	return s.Signal.Merge(ctx, inputs, horizon, out)
}

func TestMergesRunTogetherAsFarAsCoresAndMemoryAllow(t *testing.T) {
	for _, c := range []struct {
		node sched.Config
		want int64
	}{
		{sched.Config{Cores: 1, Memory: 1 << 30}, 1},
		{sched.Config{Cores: 8, Memory: 1 << 30}, 6},
		{sched.Config{Cores: 8, Memory: 64 << 20}, 3},
		{sched.Config{Cores: 8, Memory: 16 << 20}, 1},
	} {
		twoNodes(t, func(t *testing.T, a, _ *node) {
			for i := range 12 { // in pairs that are days apart
				flushed(a, aged(uint64(i), time.Duration(1+i/2)*3*day))
			}
			after(a, 2*time.Minute)
			merges := counted{compacttest.Signals[signal.Logs], new(atomic.Int64), new(atomic.Int64)}
			signals := compacttest.Signals
			signals[signal.Logs] = merges
			tiers := compact.DefaultTiers
			tiers.Inputs = 2
			proposed, err := compact.NewMerger(a.Proposer, signals, compact.MergerOptions{Tiers: tiers}).Pass(sched.New(c.node).Context(t.Context()))
			require.NoError(t, err)
			assert.Equal(t, 6, proposed)
			assert.Equal(t, c.want, merges.most.Load())
			require.Empty(t, a.Checkpoint())
			assert.Len(t, a.Rows(), 12)
		})
	}
}

func TestARetentionThatIsDatedAheadHasNoBlockRewrittenAgainAndAgain(t *testing.T) {
	twoNodes(t, func(t *testing.T, a, _ *node) {
		now := time.Now().UnixMilli()
		a.Write(row{Tenant: "x", Time: now}, row{Tenant: "y", Time: now})
		a.Compact()
		namesake := "t" // it keeps x's bit in the block's filter
		for signal.TenantOf(namesake) != signal.TenantOf("x") {
			namesake += "t"
		}
		a.Write(row{Tenant: namesake, Time: now}, row{Tenant: "y", Time: now})
		a.Compact()
		a.Checkpoint(func(next *catalog.Checkpoint) {
			next.Retention = catalog.Retention{Version: 1, Changed: next.Stored.Add(365 * day).Unix(), Default: 30 * day, Tenants: map[string]time.Duration{"x": day}}
		})
		after(a, 3*day)
		merges := 0
		for range 20 {
			merges += a.Merge()
			after(a, time.Minute)
		}
		assert.LessOrEqual(t, merges, 4)
		assert.Len(t, a.Rows(), 3)
	})
}

func TestAnIdleMergerPlansWithEachCheckpoint(t *testing.T) {
	twoNodes(t, func(t *testing.T, a, _ *node) {
		for _, r := range []row{aged(1, 0), aged(2, 0)} {
			a.Write(r)
			a.Compact()
		}
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go compact.NewMerger(a.Proposer, compacttest.Signals, compact.MergerOptions{}).Run(ctx)
		after(a, 7*time.Second) // this checkpoint makes the merge due, between two of the merger's own times
		after(a, time.Second)
		assert.Len(t, a.Blocks(), 1)
	})
}
