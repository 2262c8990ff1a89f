package placement

import (
	"fmt"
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

func TestEveryShardGetsTwoOwnersInDifferentZones(t *testing.T) {
	for _, nodes := range []int{1, 2, 3, 6, 12, 60} {
		w := newWorld(nodes, 3)
		w.settle(t)
		w.requireWhole(t)
		require.Less(t, w.heaviest(), 1.35, "%d nodes", nodes)
	}
}

func TestNodesThatComeOneByOneEndUpBalanced(t *testing.T) {
	w := newWorld(1, 1)
	for range 11 {
		w.round()
		w.add("0")
	}
	w.run(10 * time.Second)
	require.Less(t, w.heaviest(), 1.35)
	for kind := range signal.Kinds {
		var only [signal.Kinds]float64
		only[kind] = 1
		_, most := w.spread(only, w.chores)
		require.Less(t, most, 1.6, kind)
	}
}

func TestLittleMovesWhenANodeComesOrGoesForGood(t *testing.T) {
	w := newWorld(12, 1)
	w.settle(t)
	share := w.copies() / 12
	w.kill(1)
	require.LessOrEqual(t, w.run(AbsentFor)+w.settle(t), 2*share)
	w.requireWhole(t)
	w.add("0")
	loads := w.settle(t)
	require.LessOrEqual(t, loads, 2*share)
	require.Positive(t, loads)
}

func TestAShardIsAlwaysServedWhileItMoves(t *testing.T) {
	w := newWorld(2, 1)
	w.settle(t)
	for range 10 {
		w.add("0")
	}
	for range 10 {
		w.round()
		for _, s := range w.shards {
			require.Len(t, s.Serving, 2)
		}
	}
}

func TestAHotServiceIsSpreadOverSeveralOwners(t *testing.T) {
	w := newWorld(6, 1)
	w.settle(t)
	hot := keys.Range{Lo: 0x1234_5678_0000_0000, Hi: 0x1234_5678_ffff_ffff}
	for i := range uint64(4000) {
		w.writes[signal.Logs] = append(w.writes[signal.Logs], hot.Lo+i*(1<<32/4000))
	}
	slices.Sort(w.writes[signal.Logs])
	w.settle(t)
	holders := map[commit.NodeID]bool{}
	for _, s := range w.cp.ShardsIn(signal.Logs, hot) {
		for _, id := range w.roster.Replicas(signal.Logs, s.Keys).Owners {
			holders[id] = true
		}
	}
	require.GreaterOrEqual(t, len(holders), 4)
	for _, cut := range w.cp.Cuts(signal.Logs) {
		require.True(t, hot.Contains(cut) || uint32(cut) == 0, "a service that is not hot was cut at %x", cut)
	}
	require.Less(t, w.heaviest(), 1.35)
}

func TestNothingSplitsOrMovesWhileSomeCostsAreUnknown(t *testing.T) {
	w := newWorld(6, 1)
	w.settle(t)
	before := w.copies()
	w.slow = func(_ commit.NodeID, r keys.Range) bool { return r.Lo < 1<<63 }
	w.round()
	newcomers := []commit.NodeID{w.add("0"), w.add("0")}
	w.settle(t)
	require.Equal(t, before, w.copies())
	require.Empty(t, slices.Concat(w.places(newcomers[0]), w.places(newcomers[1])))

	w.cp.Epoch = stuckAfter
	w.settle(t)
	require.NotEmpty(t, w.places(newcomers[0]), "a shard that is stuck must not keep the others from new nodes")
}

func TestPlacementFollowsWhatShardsCost(t *testing.T) {
	none := [signal.Kinds]float64{}
	for name, c := range map[string]struct{ cpu, chores, memory [signal.Kinds]float64 }{
		"one signal takes the CPU":  {cpu: [...]float64{2e-3, 1e-4, 1e-4}},
		"flushes take the CPU":      {cpu: [...]float64{1e-4, 1e-4, 1e-4}, chores: [...]float64{2e-3, 1e-3, 1e-3}},
		"only memory is of account": {memory: [...]float64{4 << 20, 1 << 16, 1 << 16}},
	} {
		for _, nodes := range []int{6, 24} {
			t.Run(fmt.Sprint(name, "/", nodes), func(t *testing.T) {
				w := newWorld(nodes, 3)
				w.cpu = none
				w.settle(t)
				// Bytes stay as even as they were, but the low keys cost far more.
				w.cpu, w.chores, w.memory = c.cpu, c.chores, c.memory
				w.dear = keys.Range{Hi: 1 << 62}
				each := c.cpu
				if each == none {
					each = c.memory
				}
				_, before := w.spread(each, c.chores)
				w.settle(t)
				w.requireWhole(t)
				least, most := w.spread(each, c.chores)
				t.Logf("the busiest node went from %.2f to %.2f times the mean", before, most)
				require.Less(t, most, min(before, 1+costlyShare+tolerance/2))
				require.Greater(t, least, 0.65)
			})
		}
	}
}

func TestALostZoneMovesNothingAndItsReplacementsInherit(t *testing.T) {
	w := newWorld(12, 3)
	w.settle(t)
	var had [][]string
	for _, n := range slices.Clone(w.nodes) {
		if n.Zone == "1" {
			had = append(had, w.places(n.Node))
			w.kill(n.Node)
		}
	}
	require.Zero(t, w.round())
	for _, s := range w.shards {
		require.NotEmpty(t, s.Serving)
		require.NotEqual(t, "1", w.node(s.Serving[0]).Zone, "the survivor flushes at once")
	}
	require.Zero(t, w.run(AbsentFor-5*time.Second))

	var heirs []commit.NodeID
	for range had {
		heirs = append(heirs, w.add("1"))
	}
	require.Equal(t, len(slices.Concat(had...)), w.settle(t))
	for i, heir := range heirs {
		require.Equal(t, had[i], w.places(heir))
	}
	require.Empty(t, w.roster.Absent)
	w.requireWhole(t)
}

func TestTheCostOfRecoveringMovesNothing(t *testing.T) {
	w := newWorld(12, 3)
	w.settle(t)
	share := len(w.places(1))
	w.kill(1)
	w.round()
	w.add("0")
	w.dear = keys.Range{Hi: 1 << 61}
	require.Equal(t, share, w.run(50*time.Second))
	require.Positive(t, w.settle(t), "costs that last are acted on")
}

func TestAReplicaThatKeepsFallingBehindDoesNotProlongARecovery(t *testing.T) {
	w := newWorld(24, 3)
	w.settle(t)
	w.kill(1)
	w.round()
	w.add("0")
	w.dear = keys.Range{Hi: 1 << 62}
	busy := w.roster.Shards[signal.Metrics][0].Serving[0]
	w.slow = func(id commit.NodeID, _ keys.Range) bool { return id == busy && w.now.Unix()%20 == 0 }
	w.run(70 * time.Second)
	require.Equal(t, Recovering, w.shifts.Phase(w.now))
	require.Greater(t, w.heaviest(), 1.6)
	w.run(time.Minute)
	require.Less(t, w.heaviest(), 1.5)
}

func TestWhoInherits(t *testing.T) {
	// Nodes 1 and 4 are in zone 0, and 2 in zone 1.
	for name, c := range map[string]struct {
		zone, addr string
		from       commit.NodeID
	}{
		"the same address comes first": {"0", commit.NodeID(4).String(), 4},
		"then the same zone":           {"1", "new", 2},
		"then any zone":                {"2", "new", 1},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(6, 3)
			w.settle(t)
			had := w.places(c.from)
			w.kill(1, 2, 4)
			w.round()
			heir := w.add(c.zone)
			w.node(heir).Addr = c.addr
			w.round()
			require.Equal(t, had, w.places(heir))
			require.Len(t, w.roster.Absent, 2)
		})
	}
}

func TestANodeThatComesBackHasWhatItHad(t *testing.T) {
	w := newWorld(6, 3)
	w.settle(t)
	before := w.roster
	away := w.nodes[0]
	w.kill(away.Node)
	w.run(time.Minute)
	w.nodes = slices.Insert(w.nodes, 0, away)
	w.settle(t)
	require.True(t, w.roster.Same(before))
}

func TestAShardWithoutOwnersIsLoadedOnceAndAtOnce(t *testing.T) {
	w := newWorld(12, 3)
	w.settle(t)
	victims := w.roster.Shards[signal.Metrics][0].Owners
	orphans := 0
	for _, s := range w.shards {
		if slices.Contains(victims, s.Owners[0]) && slices.Contains(victims, s.Owners[1]) {
			orphans++
		}
	}
	zones := []string{w.node(victims[0]).Zone, w.node(victims[1]).Zone}
	w.kill(victims...)
	require.Equal(t, orphans, w.round())
	loader := w.roster.Shards[signal.Metrics][0].Loading
	require.Len(t, loader, 1)

	w.slow = func(id commit.NodeID, r keys.Range) bool { return id == loader[0] && r.Lo == 0 }
	require.Zero(t, w.run(10*time.Second))
	w.add(zones[0])
	w.add(zones[1])
	w.run(10 * time.Second)
	require.Equal(t, loader, w.roster.Shards[signal.Metrics][0].Loading, "the heirs wait to copy it")

	w.slow = func(commit.NodeID, keys.Range) bool { return false }
	w.settle(t)
	w.requireWhole(t)
}

func TestOwnersThatBothFallBehindKeepTheirReplicas(t *testing.T) {
	w := newWorld(6, 3)
	w.settle(t)
	w.slow = func(commit.NodeID, keys.Range) bool { return true }
	w.run(10 * time.Second)
	w.slow = func(commit.NodeID, keys.Range) bool { return false }
	require.Zero(t, w.settle(t))
	w.requireWhole(t)
}

func TestWhenAllAreReplacedEachLoadsItsShare(t *testing.T) {
	for name, gap := range map[string]State{"together": Joining, "after the first has taken everything": Present} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(6, 3)
			w.settle(t)
			shards := w.copies() / replicas
			w.nodes = nil
			w.round()
			w.slow = func(commit.NodeID, keys.Range) bool { return true }
			loads := 0
			for i := range 6 {
				w.node(w.add(fmt.Sprint(i % 3))).State = gap
				loads += w.round()
			}
			if gap == Joining {
				require.Equal(t, shards, loads)
			}
			loading := map[commit.NodeID]int{}
			for _, s := range w.shards {
				require.Len(t, s.Loading, 1)
				loading[s.Loading[0]]++
			}
			for _, n := range loading {
				require.LessOrEqual(t, n, shards/6+w.copies()/6)
			}
		})
	}
}

// The nodes of an old store were all away for so long that their places are forgotten, and come back one by one.
func TestTheFirstNodeToStartDoesNotKeepEverything(t *testing.T) {
	w := newWorld(6, 3)
	w.settle(t)
	shards := w.copies() / replicas
	w.nodes = nil
	w.run(AbsentFor + 2*time.Second)
	w.slow = func(commit.NodeID, keys.Range) bool { return true }
	for i := range 6 {
		w.add(fmt.Sprint(i % 3))
		w.round()
	}
	w.round()
	loading := map[commit.NodeID]int{}
	for _, s := range w.shards {
		require.Len(t, s.Loading, 1)
		loading[s.Loading[0]]++
	}
	require.Len(t, loading, 6)
	for _, n := range loading {
		require.LessOrEqual(t, n, shards/3)
	}

	w.slow = func(commit.NodeID, keys.Range) bool { return false }
	w.settle(t)
	w.requireWhole(t)
	require.Less(t, w.heaviest(), 1.35)
}

func TestALeavingNodeStaysOnlyForItsLastReplicas(t *testing.T) {
	w := newWorld(6, 3)
	w.settle(t)
	owners := w.roster.Shards[signal.Logs][0].Owners
	member := func(id commit.NodeID) bool {
		_, listed := w.roster.Member(id)
		return listed
	}
	w.node(owners[0]).State = Leaving
	require.Zero(t, w.round())
	require.False(t, member(owners[0]))
	require.True(t, w.roster.IsAbsent(owners[0]))
	w.kill(owners[0])

	w.node(owners[1]).State = Leaving
	require.Positive(t, w.round())
	require.True(t, member(owners[1]))
	require.Equal(t, owners[1:], w.roster.Shards[signal.Logs][0].Serving)
	w.round()
	require.False(t, member(owners[1]))
	for _, s := range w.shards {
		require.NotEmpty(t, s.Serving)
	}
}

func TestStandbysAreIngestersFromEachZoneInTurn(t *testing.T) {
	w := newWorld(30, 3)
	for i := range w.nodes[:24] {
		w.nodes[i].Query = false
	}
	w.roster = &catalog.Roster{RosterVersion: catalog.RosterVersion{Leader: 1}}
	w.round()
	standbys := w.roster.Standbys
	require.Len(t, standbys, standbyCount)
	for i, standby := range standbys {
		require.False(t, w.node(standby.Node).Query)
		require.Equal(t, i%3 == 2, w.node(standby.Node).Zone == w.node(1).Zone)
	}

	w.nodes = w.nodes[:2]
	w.run(5 * time.Second)
	require.Subset(t, w.roster.Standbys, standbys, "a leader that is cut off must leave the others their ranking")
}

// Nodes come and go at random, under figures that are noisy. Afterwards all must be whole, and stay as it is.
func TestPlacementComesToRest(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			zones := 1 + 2*random.IntN(2)
			w := newWorld(3*(1+random.IntN(5)), zones)
			w.noise = 0.1
			w.dear = keys.Range{Hi: random.Uint64() / 2}
			for kind := range signal.Kinds {
				w.cpu[kind] = random.Float64() / 1e3
				w.chores[kind] = random.Float64() / 1e3
				w.memory[kind] = random.Float64() * (1 << 20)
			}
			for range 12 {
				w.run(time.Duration(1+random.IntN(40)) * time.Second)
				victim := &w.nodes[random.IntN(len(w.nodes))]
				zone := victim.Zone
				victim.State = []State{Late, Leaving, Present}[random.IntN(3)]
				w.run(time.Duration(random.IntN(3)) * time.Second)
				w.kill(victim.Node)
				w.run(time.Duration(random.IntN(3)) * time.Second)
				for range 1 + random.IntN(5)/4 {
					w.add(zone)
				}
				for _, s := range w.shards {
					require.Positive(t, len(s.Serving)+len(s.Loading))
					require.True(t, len(s.Serving) > 0 || len(s.Loading) == 1, "%+v", s)
				}
			}
			w.run(5 * time.Minute)
			require.LessOrEqual(t, w.run(10*time.Minute), w.copies()/10, "replicas were loaded for nothing but noise")
			w.settle(t)
			w.requireWhole(t)
		})
	}
}

// Shards of equal widths often put a node exactly on a bound.
func TestAFewBytesMoveNothingInAnIdleCluster(t *testing.T) {
	for seed := range uint64(8) {
		w := newWorld(0, 1)
		w.random = rand.New(rand.NewPCG(seed, seed))
		w.writes = [signal.Kinds][]uint64{}
		for i := range 6 + 6*(seed%2) {
			w.add(fmt.Sprint(i % 3))
			w.run(time.Duration(w.random.IntN(3)) * time.Second)
		}
		w.settle(t)
		for range 20 {
			for _, n := range w.nodes {
				for i := range n.Reports {
					n.Reports[i].Memory = w.random.Int64N(1000)
					n.Reports[i].Load = w.random.Int64N(100)
					n.Reports[i].CPU = w.random.Float64() / 1e6
					n.Reports[i].ChoreCPU = w.random.Float64() / 1e6
				}
			}
			next := Next(Facts{Roster: w.roster, Checkpoint: w.cp, Nodes: w.nodes, Now: w.now, Phase: Steady})
			require.True(t, next.Same(w.roster), "seed %d", seed)
		}
	}
}

func TestCostsThatHoverAroundWhatIsNoiseMoveFewShards(t *testing.T) {
	for seed := range uint64(2) {
		w := newWorld(6+6*int(seed), 3)
		w.writes = [signal.Kinds][]uint64{}
		w.settle(t)
		about := func(noise float64) float64 { return noise * (0.8 + 0.3*w.random.Float64()) }
		revisions := 0
		for range 200 {
			for i := range w.nodes {
				w.nodes[i].Reports = nil
			}
			for kind, s := range w.shards {
				for _, id := range slices.Concat(s.Serving, s.Loading) {
					r := w.report(id, kind, s)
					r.Memory = int64(about(noiseShare * slightMemory))
					r.Load = int64(about(noiseShare * slightLoad))
					r.CPU = about(noiseShare * slightCPU)
					w.node(id).Reports = append(w.node(id).Reports, r)
				}
			}
			next := Next(Facts{Roster: w.roster, Checkpoint: w.cp, Nodes: w.nodes, Now: w.now, Phase: Steady})
			if !next.Same(w.roster) {
				revisions++
			}
			w.roster = next
		}
		require.Less(t, revisions, 10, "of %d nodes", len(w.nodes))
	}
}

// Tails of logs and traces load in seconds, while metrics go on warming.
func TestALoaderKeepsItsMetricsThoughAnotherHasLoadedItsOtherSignals(t *testing.T) {
	w := newWorld(2, 2)
	for kind := range signal.Kinds {
		for i := range uint64(2) {
			w.cp.Split(kind, (i+1)<<62)
		}
	}
	w.settle(t)
	busy, idle := w.nodes[0].Node, w.nodes[1].Node
	for kind := range signal.Kinds {
		for i := range w.roster.Shards[kind] {
			s := &w.roster.Shards[kind][i]
			s.Serving, s.Loading = nil, []commit.NodeID{busy}
			if kind == signal.Metrics && i == 0 {
				s.Loading[0] = idle
			}
		}
	}
	w.nodes[0].Reports, w.nodes[1].Reports = nil, nil
	next := Next(Facts{Roster: w.roster, Checkpoint: w.cp, Nodes: w.nodes, Now: w.now, Phase: Recovering})
	require.Equal(t, w.roster.Shards[signal.Metrics], next.Shards[signal.Metrics], "it has two of them to load, and the other one")
	require.NotEqual(t, w.roster.Shards[signal.Logs], next.Shards[signal.Logs], "it has three of those, and the other none")
}

func TestABacklogFromBeforeAllQueryNodesCameIsNotTakenForStuck(t *testing.T) {
	w := newWorld(6, 3)
	w.settle(t)
	w.nodes = nil
	w.run(AbsentFor + 2*time.Second)
	w.cp.Epoch = stuckAfter
	w.slow = func(_ commit.NodeID, r keys.Range) bool { return r.Lo == 0 }
	for i := range 6 {
		w.node(w.add(fmt.Sprint(i % 3))).Joined = w.now
	}
	w.run(10 * time.Second)
	facts := Facts{Roster: w.roster, Checkpoint: w.cp, Nodes: w.nodes, Now: w.now}
	require.True(t, newDecision(facts).shortage(), "nothing moves or is split while they load")
	facts.Now = w.now.Add(stuckFor)
	require.False(t, newDecision(facts).shortage())
}
