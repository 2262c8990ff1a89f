package cluster

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

func TestTheFirstSparesAreOnTheHostsWithFewestFlushers(t *testing.T) {
	const hosts, onEach = 5, 4
	for name, c := range map[string]struct {
		flushers  []int
		fitHosts  int
		wantHosts []int // of the crew and the first three spares
	}{
		"all are fit":   {[]int{1, 5, 9}, hosts, []int{0, 1, 2, 3, 4, 0}},
		"three are fit": {[]int{1, 5, 9}, 3, []int{0, 1, 2, 0, 1, 2}},
		"one is fit":    {[]int{0, 1, 4}, 1, []int{0, 0, 1, 2, 3, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			ingesters := make([]catalog.Member, hosts*onEach)
			for i := range ingesters {
				ingesters[i].Writer = commit.Writer{Node: commit.NodeID(i), Addr: fmt.Sprintf("host%d:%d", i/onEach, i)}
				ingesters[i].Flusher = slices.Contains(c.flushers, i)
				if i/onEach >= c.fitHosts {
					ingesters[i].SlowSince = 1
				}
			}
			crew := crewAmong(ingesters)
			require.Equal(t, len(c.flushers), crew.Size)
			require.Len(t, crew.Ranking, hosts*onEach)
			var got []int
			for _, w := range crew.Ranking[:len(c.wantHosts)] {
				got = append(got, int(w.Node)/onEach)
			}
			require.Equal(t, c.wantHosts, got)
		})
	}
}
