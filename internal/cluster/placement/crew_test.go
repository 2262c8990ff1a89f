package placement

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/store/catalog"
)

func TestACrewFollowsItsZonesBytesButNotTheirNoise(t *testing.T) {
	f := zoneOfIngesters(7)
	f.Nodes[6].Zone = "idle"
	crewAt := func(flushersWorth float64) []int {
		for i := range 6 {
			f.Nodes[i].Intake = flushersWorth * bytesPerFlusher / 6
		}
		return f.after(time.Second, func(m catalog.Member) bool { return m.Flusher })
	}
	require.Equal(t, []int{1, 7}, crewAt(0))
	f.Nodes[0].LinkSpeed = math.Inf(1)
	for _, worth := range []float64{2.7, 3.4, 1.8, 3.1} {
		require.Equal(t, []int{1, 2, 3, 7}, crewAt(worth))
	}
	f.Nodes[1].Lateness, f.Nodes[2].State = time.Second, Leaving
	require.Equal(t, []int{1, 4, 5, 7}, crewAt(3))
	f.Nodes[5].State = Late
	require.Equal(t, []int{1, 4, 5, 7}, crewAt(0.1), "not all have reported")
	f.Nodes[5].State = Present
	require.Equal(t, []int{1, 7}, crewAt(0.1))
	f.Nodes[0].LinkSpeed = 1e6
	require.Equal(t, []int{1, 2, 4, 5, 6, 7}, crewAt(0.1), "on narrow links")
}

func TestACrewIsSpreadOverTheHosts(t *testing.T) {
	f := zoneOfIngesters(6)
	for i, addr := range []string{"a:1", "a:2", "b:1", "a:3", "b:2", "c:1"} {
		f.Nodes[i].Addr, f.Nodes[i].Intake = addr, 0.45*bytesPerFlusher
	}
	require.Equal(t, []int{1, 3, 6}, f.after(time.Second, func(m catalog.Member) bool { return m.Flusher }))
}

func TestSlowUploadsGiveNoHostASecondFlusher(t *testing.T) {
	f := zoneOfIngesters(6)
	for i, addr := range []string{"a:1", "a:2", "b:1", "a:3", "b:2", "c:1"} {
		f.Nodes[i].Addr, f.Nodes[i].Intake, f.Nodes[i].LinkSpeed = addr, 1e6, 1e6
	}
	flushes := func(m catalog.Member) bool { return m.Flusher }
	require.Equal(t, []int{1}, f.after(time.Second, flushes))
	require.Equal(t, []int{1, 3, 6}, f.after(time.Second, flushes))
}

func TestALargeCrewGivesUpTheMemberThatABurstAdded(t *testing.T) {
	size := 0
	for _, step := range []struct {
		worth float64
		want  int
	}{{2.8, 3}, {3.9, 4}, {3.1, 4}, {2.8, 3}, {3.5, 3}} {
		size = CrewSize(size, step.worth*bytesPerFlusher, 6, 0)
		require.Equal(t, step.want, size)
	}
}

func TestTheOnlyFitHostGetsAThirdFlusherOnlyIfAllOthersAreStarved(t *testing.T) {
	for lateness, want := range map[time.Duration][]int{10 * tolerable: {1, 2, 5}, time.Second: {1, 2, 3}} {
		f := zoneOfIngesters(7)
		for i, addr := range []string{"a:1", "a:2", "a:3", "a:4", "b:1", "b:2", "c:1"} {
			f.Nodes[i].Addr, f.Nodes[i].Intake = addr, 0.4*bytesPerFlusher
			if i >= 4 {
				f.Nodes[i].Lateness = lateness
			}
		}
		require.Equal(t, want, f.after(time.Second, func(m catalog.Member) bool { return m.Flusher }))
	}
}
