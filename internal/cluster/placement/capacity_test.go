package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/signal"
	"pail/internal/store/commit"
)

// cpuOf returns the cores that a node's replicas take.
func (w *world) cpuOf(n Node) (cpu float64) {
	for kind, s := range w.shards {
		if rank := s.Rank(n.Node); rank >= 0 {
			cpu += w.effort(kind, s.Keys) * w.cpu[kind]
			if rank == 0 {
				cpu += w.effort(kind, s.Keys) * w.chores[kind]
			}
		}
	}
	return cpu
}

func TestANodeThatGetsAThirdOfTheCPUIsGivenAThirdOfTheWork(t *testing.T) {
	w := newWorld(12, 3)
	w.chores = [signal.Kinds]float64{5e-4, 5e-4, 5e-4}
	w.noise = 0.1
	for i := range w.nodes {
		w.nodes[i].Capacity = 4
	}
	w.settle(t)
	usual := w.cpuOf(w.nodes[0])

	w.nodes[0].Capacity = 4. / 3
	w.run(10 * time.Second)
	require.Less(t, w.cpuOf(w.nodes[0]), usual/2)
	w.settle(t)
	require.Less(t, w.cpuOf(w.nodes[0]), usual/2)
	require.Positive(t, w.cpuOf(w.nodes[0]))
	for _, s := range w.shards {
		require.NotEqual(t, w.nodes[0].Node, s.Serving[0], "it flushes nothing")
	}
	require.Less(t, w.heaviest(), 1.35)
	require.True(t, w.roster.Members[0].Slow(), "or it would answer its own clients again")

	w.nodes[0].Capacity = 4
	w.settle(t)
	require.False(t, w.roster.Members[0].Slow())
	require.Greater(t, w.cpuOf(w.nodes[0]), usual*2/3)
	w.requireWhole(t)
}

func TestNothingMovesForTheCapacityOfANodeThatHasEnough(t *testing.T) {
	w := newWorld(12, 3)
	w.settle(t)
	for i := range w.nodes {
		w.nodes[i].Capacity = float64(8 + 8*i)
	}
	require.Zero(t, w.run(5*time.Minute))
}

func TestAWeakNodeIsRelievedThoughItIsLateOrBehindOrAnotherWasLost(t *testing.T) {
	for name, trouble := range map[string]func(*world){
		"late":   func(w *world) { w.nodes[0].State = Late },
		"behind": func(w *world) { w.slow = func(id commit.NodeID, _ keys.Range) bool { return id == w.nodes[0].Node } },
		"recovering": func(w *world) {
			lost := w.nodes[1]
			w.kill(lost.Node)
			w.round()
			w.add(lost.Zone)
			w.run(5 * time.Second)
		},
	} {
		w := newWorld(12, 3)
		w.settle(t)
		usual := len(w.places(w.nodes[0].Node))
		trouble(w)
		w.nodes[0].Capacity = 0.5
		w.run(10 * time.Second)
		require.LessOrEqual(t, len(w.places(w.nodes[0].Node)), usual/2, name)
	}
}

func TestASlowNodeLeavesItsFlushesToOthersOnlyIfItLacksCapacity(t *testing.T) {
	for capacity, flushes := range map[float64]bool{100: true, 4.5: false} {
		w := newWorld(12, 3)
		w.settle(t)
		w.nodes[0].Capacity = capacity
		w.nodes[0].Lateness = 10 * tolerable
		w.round()
		first := false
		for _, s := range w.shards {
			first = first || s.Serving[0] == w.nodes[0].Node
		}
		require.Equal(t, flushes, first)
	}
}
