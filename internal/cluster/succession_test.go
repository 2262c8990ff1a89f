package cluster

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// When a cut of every link ends, the leader has only itself left, and the others turn to whichever standby they reach first.
func TestAStandbyThatWasDroppedLeadsOnlyWithMostOfTheDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const dropped = 20
		memberOf := func(id int) catalog.Member { return catalog.Member{Writer: commit.Writer{Node: commit.NodeID(id)}} }
		leader := memberOf(dropped + 1)
		roster := &catalog.Roster{RosterVersion: catalog.RosterVersion{Term: 1, Leader: leader.Node}, Members: []catalog.Member{leader}}
		for i := range dropped {
			roster.Absent = append(roster.Absent, catalog.Absence{Member: memberOf(i + 1)})
		}
		standby := &Cluster{Config: Config{Self: memberOf(1)}}
		standby.followers.byID = map[commit.NodeID]*follower{}
		for following := 1; following < dropped; following++ {
			standby.followers.record(&follower{Member: memberOf(following + 1)}, roster)
			require.Equal(t, following > dropped/2, standby.mostHaveTurned(roster), "with %d followers", following)
		}
		time.Sleep(lateAfter)
		require.False(t, standby.mostHaveTurned(roster), "followers that are late do not count")
	})
}

func TestTheSearchesOfManyThatHaveLostTheLeaderAreSpreadOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowd(t)
		node, _ := c.agree(c.start(1))
		node.kill()
		time.Sleep(time.Second)
		const dropped = 1000
		roster := &catalog.Roster{RosterVersion: catalog.RosterVersion{Term: 9, Leader: 7}}
		for i := range dropped {
			roster.Absent = append(roster.Absent, catalog.Absence{Member: catalog.Member{Writer: commit.Writer{Node: commit.NodeID(i + 10)}}})
		}
		require.True(t, node.Catalog.Adopt(roster))
		node.standing.waitAgain()
		node.Random = rand.New(rand.NewPCG(1, 2)).Uint64

		inEachSecond := map[time.Duration]int{}
		for range dropped {
			keeper := rosterKeeper{Cluster: node.Cluster}
			inEachSecond[keeper.stagger().Truncate(time.Second)]++
		}
		for second, searches := range inEachSecond {
			require.Less(t, searches, 250)
			require.Less(t, second, 5*time.Second)
		}
	})
}
