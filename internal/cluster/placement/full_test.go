package placement

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/signal"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// fill has the owners of one shard refuse scans, and returns it.
func (w *world) fill() catalog.Replicas {
	hot := w.roster.Shards[signal.Metrics][3]
	w.refused = func(id commit.NodeID, kind signal.Kind, r keys.Range) float64 {
		if kind == signal.Metrics && r == hot.Keys && hot.Rank(id) >= 0 {
			return 0.3
		}
		return 0
	}
	return hot
}

func TestAFullShardHasAThirdReplicaForAsLongAsItIsFull(t *testing.T) {
	w := newWorld(12, 3)
	w.settle(t)
	hot := w.fill()
	require.Equal(t, 1, w.run(5*time.Minute))
	now := w.roster.Replicas(signal.Metrics, hot.Keys)
	require.Equal(t, hot.Owners, now.Owners)
	require.Len(t, now.Serving, 3)

	w.refused = nil
	require.Zero(t, w.settle(t))
	w.requireWhole(t)
}

func TestAFullShardIsSplitOnlyOnceItsThirdReplicaServes(t *testing.T) {
	w := newWorld(12, 3)
	w.settle(t)
	hot := w.fill()
	w.dear = hot.Keys
	w.cpu = [signal.Kinds]float64{1e-3, 1e-5, 1e-5}
	w.slow = func(id commit.NodeID, r keys.Range) bool { return r == hot.Keys && hot.Rank(id) < 0 }
	w.run(20 * time.Second)
	require.Equal(t, hot.Keys, w.roster.Replicas(signal.Metrics, hot.Keys).Keys)

	w.slow = func(commit.NodeID, keys.Range) bool { return false }
	w.settle(t)
	require.NotEqual(t, hot.Keys, w.roster.Replicas(signal.Metrics, hot.Keys).Keys)
	w.requireWhole(t)
}

func TestNoReplicaIsAddedWhileAllNodesAreFull(t *testing.T) {
	w := newWorld(12, 3)
	w.settle(t)
	w.refused = func(commit.NodeID, signal.Kind, keys.Range) float64 { return 0.3 }
	require.Zero(t, w.run(5*time.Minute))
}

func TestACostlyShardIsSplitOnlyIfThatCanEvenTheNodesOut(t *testing.T) {
	const nodes = 8
	splitsWith := func(dear bool) int {
		w := newWorld(nodes, 2)
		w.cpu = [signal.Kinds]float64{}
		for kind := range w.writes {
			for i := range w.writes[kind] {
				w.writes[kind][i] = uint64(i) * (math.MaxUint64 / uint64(len(w.writes[kind])))
			}
		}
		for kind := range signal.Kinds {
			splitWidest(w.cp, kind, nodes)
		}
		w.run(5 * time.Second)
		shards := w.roster.Shards[signal.Metrics]
		require.Len(t, shards, nodes)
		for i := range shards { // each is half of a node's burden
			shards[i].Owners = []commit.NodeID{w.nodes[i].Node, w.nodes[(i+1)%nodes].Node}
			shards[i].Serving, shards[i].Loading = shards[i].Owners, nil
		}
		w.cpu[signal.Metrics] = 1e-2
		if dear {
			w.dear = shards[0].Keys
		}
		w.shifts = Shifts{}
		w.round()
		return len(w.cp.Shards[signal.Metrics]) - nodes
	}
	require.Zero(t, splitsWith(false))
	require.Positive(t, splitsWith(true))
}

func TestNothingIsMovedToANodeThatIsFull(t *testing.T) {
	w := newWorld(12, 3)
	w.settle(t)
	w.dear = keys.Range{Hi: 1 << 61}
	w.refused = func(commit.NodeID, signal.Kind, keys.Range) float64 { return 0.3 }
	require.Zero(t, w.run(2*time.Minute))
	w.refused = nil
	require.Positive(t, w.run(2*time.Minute))
}
