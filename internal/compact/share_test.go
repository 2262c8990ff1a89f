package compact

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"pail/internal/signal"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

func TestEachShardHasOneFitIngesterWhoseShardsAreNeighbours(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		roster := new(catalog.Roster)
		crew, fit, idle := 0, 0, 0
		for i := range rapid.IntRange(1, 60).Draw(t, "members") {
			m := catalog.Member{Writer: commit.Writer{Node: commit.NodeID(i + 1), Addr: fmt.Sprintf("host%d:%d", i%7, i)}, Ingest: true}
			switch rapid.IntRange(0, 9).Draw(t, "role") {
			case 0:
				m.Query = true
			case 1:
				m.SlowSince = 1
			case 2:
				m.Flusher = true
				crew++
				fit++
			default:
				idle++
				fit++
			}
			roster.Members = append(roster.Members, m)
		}
		cp := catalog.First(1)
		for _, key := range rapid.SliceOf(rapid.Uint64()).Draw(t, "splits") {
			cp.Split(signal.Kind(key%uint64(signal.Kinds)), key)
		}

		var takers []commit.NodeID // of the shards, in order
		for kind := range signal.Kinds {
			for _, s := range cp.Shards[kind] {
				chosen := slices.DeleteFunc(slices.Clone(roster.Members), func(m catalog.Member) bool {
					return !shareOf(roster, m.Node).has(cp, shardID{kind, s.Keys})
				})
				require.Len(t, chosen, min(fit, 1))
				for _, m := range chosen {
					require.False(t, m.Query || m.Slow())
					require.False(t, m.Flusher && idle >= crew, "it commits segments, and enough others do not")
					takers = append(takers, m.Node)
				}
			}
		}
		runs := slices.Compact(takers)
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(runs))), len(runs), "a node's shards are not neighbours")
		require.LessOrEqual(t, len(runs), fallbacksPerFlusher*max(crew, 1))
	})
}
