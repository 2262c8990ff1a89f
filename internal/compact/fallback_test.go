package compact_test

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/compact"
	"pail/internal/compact/compacttest"
	"pail/internal/sched"
	"pail/internal/shard"
	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

const ingesterID, querierID commit.NodeID = 1, 2

// ingester runs a Fallback, while a leader writes and makes the checkpoints by hand.
type ingester struct {
	*node
	leader   *node
	lateness atomic.Int64
	written  []row
}

// poisonedFlush panics at the rows of one tenant.
type poisonedFlush struct{ signal.Signal }

func (p poisonedFlush) Flush(ctx context.Context, r keys.Range, chunks []signal.Chunk, out signal.BlockSink) error {
	if slices.ContainsFunc(chunks, func(c signal.Chunk) bool { return c.Tenant == "poison" }) {
		panic("a bug in a flush")
	}
	return p.Signal.Flush(ctx, r, chunks, out)
}

func withIngester(t *testing.T, test func(t *testing.T, in *ingester)) {
	withFallback(t, (*compact.Fallback).Run, test)
}

func withFallback(t *testing.T, run func(*compact.Fallback, context.Context), test func(t *testing.T, in *ingester)) {
	twoNodes(t, func(t *testing.T, a, b *node) {
		in := &ingester{node: a, leader: b}
		in.place(catalog.Replicas{})
		signals := compacttest.Signals
		signals[compacttest.Kind] = poisonedFlush{signals[compacttest.Kind]}
		scheduler := sched.New(sched.Config{Cores: 2, Memory: 1 << 30, Lateness: func() time.Duration { return time.Duration(in.lateness.Load()) }})
		log := slog.New(slog.DiscardHandler)
		backlog := shard.NewBacklog(scheduler.Context(t.Context()), a.Client, a.Catalog, log, nil)
		f := &compact.Fallback{
			Node: ingesterID, Catalog: a.Catalog, Proposer: compact.NewProposer(a.Lanes, a.Client, a.Catalog, signals, nil),
			Read: func(ctx context.Context, cp *catalog.Checkpoint, shards [signal.Kinds][]catalog.Shard, maxBytes int64) (compact.Batch, error) {
				return backlog.Read(ctx, cp, shards, maxBytes)
			},
			Interval: flushInterval, MaxBytes: 1 << 20, Log: log,
		}
		f.Merger = compact.NewMerger(f.Proposer, signals, compact.MergerOptions{Mine: f.Merges, Defers: f.Defers})
		background(t, func(ctx context.Context) { run(f, scheduler.Context(ctx)) })
		test(t, in)
	})
}

// place gives all shards the same holders.
func (in *ingester) place(holders catalog.Replicas) {
	holders.Keys = keys.All
	in.Enrol(func(r *catalog.Roster) {
		r.Members = []catalog.Member{{Writer: commit.Writer{Node: ingesterID}, Ingest: true}}
		for kind := range r.Shards {
			r.Shards[kind] = []catalog.Replicas{holders}
		}
	})
}

var served = catalog.Replicas{Serving: []commit.NodeID{querierID}}

// run writes a row in each epoch for some time, and returns the longest backlog that it has seen.
func (in *ingester) run(d time.Duration) (longest time.Duration) {
	for range d / compact.CheckpointInterval {
		r := aged(in.leader.Random(), 0)
		in.written = append(in.written, r)
		in.leader.Write(r)
		in.leader.Checkpoint()
		cp := in.Refresh()
		longest = max(longest, time.Duration(cp.Epoch-cp.LowWatermark())*compact.CheckpointInterval)
		time.Sleep(compact.CheckpointInterval)
	}
	return longest
}

func (in *ingester) merged() bool {
	return slices.ContainsFunc(slices.Collect(in.Refresh().Blocks()), func(b *catalog.Block) bool { return b.Level > 0 })
}

func TestAnIngesterFlushesAndMergesTheShardsThatNobodyHolds(t *testing.T) {
	withIngester(t, func(t *testing.T, in *ingester) {
		for range 10 {
			require.LessOrEqual(t, in.run(time.Minute), flushInterval*3/2)
			in.leader.Checkpoint(func(cp *catalog.Checkpoint) { cp.Split(compacttest.Kind, in.leader.Random()/8) })
			in.leader.Sweep()
		}
		require.True(t, in.merged())
		require.Equal(t, in.written, in.leader.Rows())
	})
}

func TestAnIngesterLeavesAShardThatIsHeldToItsHolders(t *testing.T) {
	for name, holders := range map[string]catalog.Replicas{"served": served, "loading": {Loading: []commit.NodeID{querierID}}} {
		t.Run(name, func(t *testing.T) {
			withIngester(t, func(t *testing.T, in *ingester) {
				in.place(holders)
				in.run(20 * time.Minute)
				require.Empty(t, in.Keys(block.Folder))

				in.place(catalog.Replicas{})
				in.run(time.Minute)
				require.LessOrEqual(t, in.run(time.Minute), flushInterval*3/2)
				require.Equal(t, in.written, in.leader.Rows())
			})
		})
	}
}

func TestAnIngesterMergesNoLogsWhileAnothersShardsAreBehind(t *testing.T) {
	withIngester(t, func(t *testing.T, in *ingester) {
		in.Enrol(func(r *catalog.Roster) { // the second has the traces, and does nothing
			r.Members = append(slices.Clone(r.Members), catalog.Member{Writer: commit.Writer{Node: ingesterID + 1}, Ingest: true})
		})
		in.run(10 * time.Minute)
		require.Greater(t, len(in.Blocks()), 15)
		require.False(t, in.merged())

		in.place(catalog.Replicas{})
		in.run(2 * time.Minute)
		require.True(t, in.merged())
	})
}

func TestAStarvedIngesterLeavesItsCoresToTheWrites(t *testing.T) {
	withIngester(t, func(t *testing.T, in *ingester) {
		in.lateness.Store(int64(time.Second))
		in.run(10 * time.Minute)
		require.Empty(t, in.Keys(block.Folder))
		in.lateness.Store(0)
		in.run(flushInterval)
		require.LessOrEqual(t, in.run(time.Minute), flushInterval*3/2)
		require.Equal(t, in.written, in.leader.Rows())
	})
}

func TestAnIngesterThatWasStarvedLeavesTheCPUToLateMetricsForAWhile(t *testing.T) {
	withIngester(t, func(t *testing.T, in *ingester) {
		in.Enrol(func(r *catalog.Roster) { // the first has the metrics, and does nothing
			member := func(id commit.NodeID) catalog.Member {
				return catalog.Member{Writer: commit.Writer{Node: id}, Ingest: true}
			}
			r.Members = []catalog.Member{member(ingesterID - 1), member(ingesterID), member(ingesterID + 1)}
		})
		in.lateness.Store(int64(time.Second))
		in.run(3 * time.Minute)
		in.lateness.Store(0)
		in.run(flushInterval * 3 / 2)
		require.Empty(t, in.Keys(block.Folder))
		in.run(flushInterval)
		require.NotEmpty(t, in.Keys(block.Folder))
		require.Equal(t, in.written, in.leader.Rows())
	})
}

func TestAnIngesterMakesNoFlushAgainThatHasNoVerdict(t *testing.T) {
	withIngester(t, func(t *testing.T, in *ingester) {
		writeEpochs(in.leader, 20)
		in.Refresh()
		time.Sleep(time.Hour)
		require.Len(t, in.Keys(block.Folder), 1)
	})
}

func TestAnIngesterWritesNoBlockOfAShardThatAQueryNodeHasTakenSinceItsRead(t *testing.T) {
	withIngester(t, func(t *testing.T, in *ingester) {
		reading := in.HoldGets(segment.Folder)
		writeEpochs(in.leader, 20)
		in.Refresh()
		reading.Reached()
		in.place(served)
		reading.Release()
		time.Sleep(flushInterval)
		require.Empty(t, in.Keys(block.Folder))
	})
}

func TestAnIngesterThatIsOvertakenAfterItsReadWritesNoBlock(t *testing.T) {
	for name, overtake := range map[string]func(*node){
		"by a flush": func(n *node) { n.Compact() },
		"by a split": func(n *node) { n.Checkpoint(func(cp *catalog.Checkpoint) { cp.Split(compacttest.Kind, 1<<63) }) },
	} {
		t.Run(name, func(t *testing.T) {
			withIngester(t, func(t *testing.T, in *ingester) {
				reading := in.HoldGets(segment.Folder)
				writeEpochs(in.leader, 20)
				in.Refresh()
				reading.Reached()
				overtake(in.leader)
				blocks := in.leader.Keys(block.Folder)
				reading.Release()
				time.Sleep(flushInterval / 2)
				require.Equal(t, blocks, in.leader.Keys(block.Folder))
			})
		})
	}
}

func TestAChunkThatPanicsOnAnIngesterBecomesAHoleAndStopsNothing(t *testing.T) {
	withIngester(t, func(t *testing.T, in *ingester) {
		poison := in.leader.Write(row{Tenant: "poison", Key: 1})
		require.LessOrEqual(t, in.run(3*time.Minute), flushInterval*3/2)
		holes := in.Refresh().Holes
		require.Len(t, holes, 1)
		require.Equal(t, poison, holes[0].Commit)
		require.Equal(t, in.written, in.leader.Rows())
	})
}

func TestAnIngesterGivesUpNoRowsThatAReplicaMayStillHave(t *testing.T) {
	withIngester(t, func(t *testing.T, in *ingester) {
		in.place(served)
		in.leader.Write(aged(1, 0))
		require.NoError(t, in.Client.Delete(t.Context(), in.Keys(segment.Folder)))
		in.run(5 * time.Minute)
		require.Empty(t, in.Refresh().Holes)

		in.place(catalog.Replicas{})
		in.run(time.Minute)
		require.Len(t, in.Refresh().Holes, 1)
		require.Equal(t, in.written, in.leader.Rows())
	})
}

// placeOnQueryNode is place, and makes the node a query node.
func (in *ingester) placeOnQueryNode(holders catalog.Replicas) {
	in.place(holders)
	in.Enrol(func(r *catalog.Roster) {
		r.Members = []catalog.Member{{Writer: commit.Writer{Node: ingesterID}, Query: true}}
	})
}

// swamp makes so many commits, a hundred in each epoch.
func (in *ingester) swamp(commits int) {
	for i := range commits {
		r := aged(in.leader.Random(), 0)
		in.written = append(in.written, r)
		if in.leader.Write(r); i%100 == 0 {
			in.leader.Checkpoint()
		}
	}
}

func (in *ingester) epochsBehind(key uint64) uint64 {
	cp := in.Refresh()
	watermark, _ := cp.Watermarks(compacttest.Kind, keys.One(key))
	return cp.Epoch - watermark
}

func TestAQueryNodeDrainsOnlyALongBacklogThatNobodyServesAndGoesOnThoughItIsStarved(t *testing.T) {
	withFallback(t, (*compact.Fallback).Drain, func(t *testing.T, in *ingester) {
		in.lateness.Store(int64(time.Second))
		in.placeOnQueryNode(catalog.Replicas{})
		in.run(3 * time.Minute)
		require.Empty(t, in.Keys(block.Folder), "so few commits are better loaded")

		in.placeOnQueryNode(served)
		in.swamp(4200)
		in.run(time.Minute)
		require.Empty(t, in.Keys(block.Folder), "the replica flushes it from memory")

		in.placeOnQueryNode(catalog.Replicas{})
		in.run(20 * time.Second)
		require.Less(t, in.epochsBehind(0), uint64(47))
		require.Equal(t, slices.SortedFunc(slices.Values(in.written), row.Compare), in.leader.Rows())
	})
}

func TestAChunkThatPanicsHoldsUpTheDrainOfNoOtherShard(t *testing.T) {
	withFallback(t, (*compact.Fallback).Drain, func(t *testing.T, in *ingester) {
		in.placeOnQueryNode(served)
		in.leader.Checkpoint(func(cp *catalog.Checkpoint) { cp.Split(compacttest.Kind, 2) })
		in.leader.Write(row{Tenant: "poison", Key: 1})
		in.swamp(9000)
		in.run(3 * time.Minute)
		in.placeOnQueryNode(catalog.Replicas{Loading: []commit.NodeID{ingesterID}})
		time.Sleep(flushInterval)
		in.run(20 * time.Second)
		require.Less(t, in.epochsBehind(2), uint64(47))
		require.Empty(t, in.Refresh().Holes, "that is for the replica, which may have the rows")
	})
}
