package placement

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/signal"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// mostToLoad returns the most shards of metrics that one node is the first to load.
func (w *world) mostToLoad() int {
	loads := map[commit.NodeID]int{}
	for _, s := range w.roster.Shards[signal.Metrics] {
		if len(s.Serving) == 0 && len(s.Loading) > 0 {
			loads[s.Loading[0]]++
		}
	}
	return slices.Max(slices.Collect(maps.Values(loads)))
}

// Logs and traces load at once, and metrics take longer than the nodes do to come.
func TestTheFirstOfManyNodesLoadNoMoreThanTheOthers(t *testing.T) {
	const nodes = 48
	for name, away := range map[string]time.Duration{"their places are kept": time.Second, "their places are forgotten": AbsentFor + 2*time.Second} {
		for seed := range uint64(4) {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				w := newWorld(nodes, 3)
				w.heat()
				w.settle(t)
				w.nodes = nil
				w.run(away)
				w.slowKind = new(signal.Metrics)
				random := rand.New(rand.NewPCG(seed, 0))
				for _, i := range random.Perm(nodes) {
					w.add(fmt.Sprint(i % 3))
					if len(w.nodes) < 3 || random.IntN(6) == 0 {
						w.round()
					}
				}
				w.run(2 * time.Second)
				share := (len(w.cp.Shards[signal.Metrics]) + nodes - 1) / nodes
				require.LessOrEqual(t, w.mostToLoad(), share+1)
			})
		}
	}
}

func TestAReplicaThatHasFallenBehindIsNamedBeforeOneThatHasYetToLoad(t *testing.T) {
	w := newWorld(12, 3)
	w.settle(t)
	s := w.roster.Shards[signal.Metrics][5]
	survivor, lost := s.Owners[0], *w.node(s.Owners[1])
	w.kill(lost.Node)
	w.round()
	heir := w.add(lost.Zone)
	w.slow = func(id commit.NodeID, _ keys.Range) bool { return id == heir }
	w.run(3 * time.Second)
	w.slow = func(id commit.NodeID, _ keys.Range) bool { return id == heir || id == survivor }
	for range 3 {
		w.round()
		require.Equal(t, []commit.NodeID{survivor, heir}, w.roster.Replicas(signal.Metrics, s.Keys).Loading)
	}
}

func TestShardsThatAreNearlyLoadedStayWithTheirLoader(t *testing.T) {
	kept := func(progress float64) (shards int) {
		w := newWorld(6, 3)
		w.settle(t)
		w.nodes = nil
		w.run(AbsentFor + 2*time.Second)
		w.slow = func(commit.NodeID, keys.Range) bool { return true }
		first := w.add("0")
		w.round()
		for kind, s := range w.shards {
			w.progress[fmt.Sprint(first, kind, s.Keys)] = progress
		}
		for i := range 5 {
			w.add(fmt.Sprint((i + 1) % 3))
		}
		w.run(3 * time.Second)
		for _, s := range w.shards {
			if s.Loading[0] == first {
				shards++
			}
		}
		return 100 * shards / (w.copies() / replicas)
	}
	require.Equal(t, 100, kept(0.9))
	require.Less(t, kept(0.1), 35)
}

func TestAHotShardIsSplitThoughManyOthersLoadOrAreBehind(t *testing.T) {
	w := newWorld(48, 3)
	w.settle(t)
	w.slow = func(_ commit.NodeID, r keys.Range) bool { return r.Lo > 3<<62 }
	w.round()
	hot := w.heat()
	w.round()
	require.Less(t, w.mostOf(hot), 0.25)
}

func TestAnOwnerWithNothingToLoadRacesALoaderThatWarmsSeveralShards(t *testing.T) {
	w := newWorld(6, 3)
	w.settle(t)
	last := w.nodes[0].Node
	var its []*catalog.Replicas
	for i := range w.roster.Shards[signal.Metrics] {
		if s := &w.roster.Shards[signal.Metrics][i]; s.Rank(last) >= 0 {
			s.Serving, s.Loading = nil, []commit.NodeID{last}
			w.progress[fmt.Sprint(last, signal.Metrics, s.Keys)] = 0.5
			its = append(its, s)
		}
	}
	require.Greater(t, len(its), 2)
	w.slow = func(id commit.NodeID, _ keys.Range) bool { return id == last }
	w.round()
	for _, s := range its {
		loading := w.roster.Replicas(signal.Metrics, s.Keys).Loading
		require.ElementsMatch(t, s.Owners, loading)
		require.Equal(t, last, loading[0])
	}
}

// unserve leaves a shard of metrics to its first owner, which has loaded some of it and gets no further.
func (w *world) unserve(progress float64) (s catalog.Replicas, loader commit.NodeID) {
	shard := &w.roster.Shards[signal.Metrics][3]
	loader = shard.Owners[0]
	shard.Serving, shard.Loading = nil, []commit.NodeID{loader}
	w.progress = map[string]float64{fmt.Sprint(loader, signal.Metrics, shard.Keys): progress}
	s = *shard
	w.slow = func(_ commit.NodeID, r keys.Range) bool { return r == s.Keys }
	return s, loader
}

func TestTheLastShardToLoadIsRacedByItsOtherOwner(t *testing.T) {
	w := newWorld(12, 3)
	w.heat()
	w.settle(t)
	s, _ := w.unserve(0.1)
	w.run(3 * time.Second)
	require.Equal(t, s.Owners, w.roster.Replicas(signal.Metrics, s.Keys).Loading)
}

func TestAFitNodeRacesTheSlowLoaderOfAShardWhoseOwnersAreSlow(t *testing.T) {
	w := newWorld(12, 3)
	w.settle(t)
	s, loader := w.unserve(0.1)
	for _, id := range s.Owners {
		w.node(id).Lateness = 10 * tolerable
	}
	w.round()
	loading := w.roster.Replicas(signal.Metrics, s.Keys).Loading
	require.Len(t, loading, 2)
	require.Equal(t, loader, loading[0])
	require.NotContains(t, s.Owners, loading[1])

	w.node(loading[1]).Lateness = 10 * tolerable
	w.run(5 * time.Second)
	require.Equal(t, loading, w.roster.Replicas(signal.Metrics, s.Keys).Loading, "its loading has made it slow")
}

func TestNoSlowNodeBeginsToLoadWhatNobodyServes(t *testing.T) {
	w := newWorld(12, 3)
	w.settle(t)
	w.nodes = nil
	w.round()
	w.slow = func(commit.NodeID, keys.Range) bool { return true }
	for i := range 12 {
		w.add(fmt.Sprint(i % 3))
	}
	slow := &w.nodes[5]
	slow.Lateness = 10 * tolerable
	w.run(3 * time.Second)
	for _, s := range w.shards {
		require.Len(t, s.Loading, 1)
		require.NotEqual(t, slow.Node, s.Loading[0])
	}
}

func TestAfterALossOnlyTheShardsOfASlowOrFullSurvivorGetAnotherReplica(t *testing.T) {
	for name, trouble := range map[string]func(*world, commit.NodeID){
		"slow": func(w *world, id commit.NodeID) { w.node(id).Lateness = 10 * tolerable },
		"full": func(w *world, id commit.NodeID) {
			w.refused = func(n commit.NodeID, _ signal.Kind, _ keys.Range) float64 {
				if n == id {
					return 0.3
				}
				return 0
			}
		},
	} {
		w := newWorld(12, 3)
		w.settle(t)
		survivor := w.nodes[0].Node
		w.nodes = slices.DeleteFunc(w.nodes, func(n Node) bool { return n.Zone == "1" })
		require.Zero(t, w.round())
		alone := 0
		for _, s := range w.shards {
			if slices.Equal(s.Serving, []commit.NodeID{survivor}) {
				alone++
			}
		}
		require.Positive(t, alone)
		trouble(w, survivor)
		require.Equal(t, alone, w.run(time.Minute), name)
		for _, s := range w.shards {
			require.NotEqual(t, []commit.NodeID{survivor}, s.Serving, name)
		}

		w.node(survivor).Lateness = 0
		w.refused = nil
		for range 4 {
			w.add("1")
		}
		w.settle(t)
		w.requireWhole(t)
	}
}

// Scans that find no replica choose a node by a hash before the leader has, and several may choose the same.
func TestShardsThatLostBothOwnersAreNotAllLeftToTheNodeThatScansChose(t *testing.T) {
	w := newWorld(24, 3)
	w.heat()
	w.settle(t)
	orphans := w.roster.Shards[signal.Metrics][:4]
	for _, s := range orphans {
		w.kill(s.Owners...)
	}
	chosen := w.nodes[0].Node
	for i, s := range orphans {
		orphans[i].Serving, orphans[i].Loading = nil, []commit.NodeID{chosen}
		w.progress[fmt.Sprint(chosen, signal.Metrics, s.Keys)] = 0.1
	}
	lost := slices.Clone(orphans)
	w.slow = func(_ commit.NodeID, r keys.Range) bool {
		return slices.ContainsFunc(lost, func(s catalog.Replicas) bool { return s.Keys == r })
	}
	for range 3 {
		w.round()
		kept := slices.DeleteFunc(slices.Clone(w.roster.Shards[signal.Metrics][:4]), func(s catalog.Replicas) bool { return s.Loading[0] != chosen })
		require.Len(t, kept, 2, "to move another would lose more work than it saves")
	}
}
