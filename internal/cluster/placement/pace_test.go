package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/store/catalog"
)

// pacedFleet is three zones of some hosts, each with two ingesters. Host h has nodes 2h+1 and 2h+2.
type pacedFleet struct {
	*Facts
	hostsPerZone int
	takes        []time.Duration // on each host
	bytes        [3]int64        // in each zone
	flushed      map[int]int     // for how many seconds in a row, or if it is negative, for how many not
	random       *rand.Rand
}

func newPacedFleet(hostsPerZone, crew int) *pacedFleet {
	f := &pacedFleet{
		Facts: zoneOfIngesters(6 * hostsPerZone), hostsPerZone: hostsPerZone, bytes: [3]int64{3e6, 3e6, 3e6},
		takes: slices.Repeat([]time.Duration{185 * time.Millisecond}, 3*hostsPerZone), flushed: map[int]int{}, random: rand.New(rand.NewPCG(1, 2)),
	}
	for i := range f.Nodes {
		n := &f.Nodes[i]
		n.Addr, n.Zone = fmt.Sprintf("host%d:%d", i/2, i), fmt.Sprint(i/2/hostsPerZone)
		n.Intake = (float64(crew) - 0.3) * bytesPerFlusher / float64(2*hostsPerZone)
	}
	f.run(1)
	return f
}

// run returns the hosts that flush in the end, and how many nodes were made flushers. A flusher has its pace after 4 s, and keeps it for 5 minutes.
func (f *pacedFleet) run(seconds int) (hosts []int, appointed int) {
	for range seconds {
		hosts = nil
		crew := f.after(time.Second, func(m catalog.Member) bool { return m.Flusher })
		for i := range f.Nodes {
			n := &f.Nodes[i]
			if !slices.Contains(crew, i+1) {
				if f.flushed[i] = min(f.flushed[i], 0) - 1; f.flushed[i] < -300 {
					n.FlushTime = 0
				}
				continue
			}
			hosts = append(hosts, i/2)
			if f.flushed[i] = max(f.flushed[i], 0) + 1; f.flushed[i] == 1 {
				appointed++
			} else if f.flushed[i] >= 4 {
				luck := time.Duration(f.random.NormFloat64() * float64(4*time.Millisecond))
				n.FlushTime, n.FlushBytes = f.takes[i/2]+luck, f.bytes[i/2/f.hostsPerZone]
			}
		}
	}
	return hosts, appointed
}

func TestCrewsEndOnQuickHostsAndStayThere(t *testing.T) {
	f := newPacedFleet(6, 3)
	for _, host := range []int{0, 1, 2, 7, 9} {
		f.takes[host] = 260 * time.Millisecond
	}
	want := []int{3, 4, 5, 6, 8, 10, 12, 13, 14}
	hosts, _ := f.run(10)
	require.Equal(t, want, hosts)
	hosts, appointed := f.run(3600)
	require.Equal(t, want, hosts)
	require.Zero(t, appointed)

	for host := range f.takes {
		f.takes[host] *= 3
	}
	_, appointed = f.run(600)
	require.Zero(t, appointed, "when the store is slow for all")
}

func TestOfUntriedHostsTheOneWithPromptTimersIsTriedFirst(t *testing.T) {
	f := newPacedFleet(3, 1)
	f.takes[0] = time.Second
	f.Nodes[2].Lateness, f.Nodes[3].Lateness = tolerable/2, tolerable/2
	hosts, _ := f.run(10)
	require.Equal(t, []int{2, 3, 6}, hosts)
}

func TestASpareThatHasStoodInGetsThePlaceBeforeNodesThatAreNoQuicker(t *testing.T) {
	f := newPacedFleet(3, 1)
	f.run(10)
	for i := range f.Nodes {
		f.Nodes[i].Lateness = 300*time.Microsecond - time.Duration(i)*time.Microsecond
		if f.Nodes[i].FlushTime > 0 {
			f.Nodes[i].FlushTime = f.takes[0]
		}
	}
	f.Nodes[2].FlushTime = f.takes[1]
	f.Nodes = f.Nodes[2:] // the flusher's host is gone
	require.Equal(t, 3, f.after(time.Second, func(m catalog.Member) bool { return m.Flusher })[0])
}

func TestAZoneWithLargerSegmentsIsNotHeldToTheOthersPace(t *testing.T) {
	f := newPacedFleet(3, 1)
	f.bytes[0] *= 2
	for host := range 3 {
		f.takes[host] *= 2
	}
	_, appointed := f.run(600)
	require.Zero(t, appointed)
}

func TestAZoneThatIsFarFromTheBucketTriesOnlyAFewOfItsHosts(t *testing.T) {
	f := newPacedFleet(40, 1)
	for host := range 40 {
		f.takes[host] *= 2
	}
	_, appointed := f.run(300)
	require.Less(t, appointed, 8)
}

func TestAHostGetsASecondFlusherOnlyIfThatIsQuickerThanOneOnASlowHost(t *testing.T) {
	const alone = 185 * time.Millisecond
	for name, c := range map[string]struct {
		shared, lateness time.Duration
		hosts            int
	}{
		"sharing costs much":    {2 * alone, 2 * tolerable, 3},
		"sharing costs nothing": {alone, 2 * tolerable, 2},
		"the others are late":   {2 * alone, 10 * tolerable, 2},
	} {
		t.Run(name, func(t *testing.T) {
			f := newPacedFleet(6, 3)
			hosts, _ := f.run(20)
			run := func(lateness time.Duration, seconds int) (appointed int) {
				for i := 4; i < 12; i++ {
					f.Nodes[i].Lateness, f.takes[i/2] = lateness, alone+wakesPerFlush*c.lateness
				}
				for range seconds {
					for host := range 2 {
						if f.takes[host] = alone; slices.Contains(hosts[slices.Index(hosts, host)+1:], host) {
							f.takes[host] = c.shared
						}
					}
					var more int
					hosts, more = f.run(1)
					appointed += more
				}
				return appointed
			}
			run(c.lateness, 20)
			require.Len(t, slices.Compact(slices.Clone(hosts[:3])), c.hosts)
			require.Zero(t, run(c.lateness, 200))

			run(Stalled, 1)
			require.Less(t, slices.Max(hosts[:3]), 2, "whatever its last pace was, a flusher that has stalled is relieved at once")
		})
	}
}

func TestTheOnlyFitHostGetsTheWholeCrewIfTheOthersFlushesProveFarSlower(t *testing.T) {
	for takes, want := range map[time.Duration][]int{400 * time.Millisecond: {0, 0, 1}, 2 * time.Second: {0, 0, 0}} {
		f := newPacedFleet(4, 3)
		for i := range 8 { // two hosts of four
			f.Nodes[i].Addr = fmt.Sprintf("host%d:%d", i/4, i)
			if i >= 4 {
				f.Nodes[i].Lateness, f.takes[i/2] = 2*tolerable, takes
			}
		}
		f.run(30)
		var hosts []int
		for _, id := range f.after(time.Second, func(m catalog.Member) bool { return m.Flusher })[:3] {
			hosts = append(hosts, (id-1)/4)
		}
		require.Equal(t, want, hosts)
	}
}
