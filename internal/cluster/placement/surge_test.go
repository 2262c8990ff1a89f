package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/shard"
	"pail/internal/signal"
	"pail/internal/store/catalog"
)

func TestNothingIsMovedToTheNodesThatHaveYetToReportASurge(t *testing.T) {
	w := newWorld(12, 3)
	w.cpu = [signal.Kinds]float64{}
	w.settle(t)
	var surge Surge
	require.False(t, surge.Lasts(w.nodes, w.now, time.Second))

	for _, n := range w.nodes[:3] {
		for i, r := range n.Reports {
			if r.Kind == signal.Metrics {
				n.Reports[i].CPU = 0.1
			}
		}
	}
	facts := Facts{Roster: w.roster, Checkpoint: w.cp, Nodes: w.nodes, Now: w.now.Add(time.Second / 2), Phase: Steady}
	moves := func() bool {
		return !slices.EqualFunc(Next(facts).Shards[signal.Metrics], w.roster.Shards[signal.Metrics], catalog.Replicas.Equal)
	}
	require.True(t, moves())
	facts.Surging = surge.Lasts(facts.Nodes, facts.Now, time.Second)
	require.False(t, moves())
}

func TestASurgeEndsWithinSecondsThoughTheAveragesGrowForAMinute(t *testing.T) {
	var surge Surge
	var cpu float64
	began := time.Unix(1e9, 0)
	nodes := []Node{{Member: catalog.Member{Query: true}, Reports: make([]shard.Report, 1)}}
	for at := time.Duration(0); at < 2*steadyAfter; at += time.Second / 2 {
		nodes[0].Reports[0].CPU = cpu
		lasts := surge.Lasts(nodes, began.Add(at), time.Second)
		if at > 0 && at < 5*time.Second {
			require.True(t, lasts, at)
		} else if at > 15*time.Second {
			require.False(t, lasts, at)
		}
		cpu += (4 - cpu) * float64(time.Second/2) / float64(steadyAfter)
	}
}
