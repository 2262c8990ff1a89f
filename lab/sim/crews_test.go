package sim

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pail/internal/store/commit"
	"pail/internal/store/segment"
	"pail/lab/faults"
)

// stream is what came of writing to some ingesters for a while.
type stream struct {
	waits    []time.Duration
	flushers int // that put a segment
}

// stream sends each of some ingesters five writes a second, and requires that all are acknowledged.
func (s *stage) stream(ingesters []*Host, lasts time.Duration) (o stream) {
	before := map[*Host]int64{}
	for _, h := range ingesters {
		before[h] = h.segments.Load()
	}
	gap := 200 * time.Millisecond / time.Duration(len(ingesters))
	o.waits = make([]time.Duration, lasts/gap)
	var writes sync.WaitGroup
	for i := range o.waits {
		writes.Go(func() {
			exchange, _ := writePush(s, ingesters[i%len(ingesters)], "shop", fmt.Sprint("line ", i), time.Now())
			assert.True(s.t, exchange.OK(), "%d %s", exchange.Status, exchange.Text)
			o.waits[i] = exchange.End - exchange.Start
		})
		time.Sleep(gap)
	}
	writes.Wait()
	for _, h := range ingesters {
		if h.segments.Load() > before[h] {
			o.flushers++
		}
	}
	s.t.Logf("%d flushers, a p99 of %s, and %s at worst", o.flushers, p99(o.waits), slices.Max(o.waits))
	return o
}

// The side without the leader reads rosters in the bucket that list none of its nodes.
func TestAZoneKeepsItsCrewWhileItIsCutOffFromTheOthers(t *testing.T) {
	for name, leads := range map[string]bool{"with the leader": true, "without it": false} {
		t.Run(name, func(t *testing.T) {
			playDamaged(t, func(s *stage) {
				zones := s.zonesAt(100*time.Millisecond, 3, 14, 2)
				leader := s.leader()
				var ingesters, cutOff []*Host
				for _, z := range zones {
					ingesters = append(ingesters, z.ingesters...)
					if hosts := slices.Concat(z.ingesters, z.queriers); slices.Contains(hosts, leader) == leads {
						cutOff = hosts
					}
				}
				s.stream(ingesters, 2*time.Second)
				cut := s.Obstruct(Lose, apart(cutOff...))
				during := s.stream(ingesters, 20*time.Second)
				cut.Lift()
				after := s.stream(ingesters, 15*time.Second)
				for _, o := range []stream{during, after} {
					assert.LessOrEqual(t, o.flushers, 3*len(zones), "a flusher and its two spares")
					assert.Less(t, p99(o.waits), 400*time.Millisecond)
				}
			})
		})
	}
}

// A silent machine takes a quarter of the zone's ingesters with it, and the flusher or the leader among them.
func TestAZoneGoesOnWithoutOneOfItsMachines(t *testing.T) {
	for name, victim := range map[string]func(*World) *Host{"the flusher's": (*World).busiestFlusher, "the leader's": (*World).leader} {
		t.Run(name, func(t *testing.T) {
			playDamaged(t, func(s *stage) {
				machines := make([][]*Host, 4)
				for n := range 10 * len(machines) {
					spec, m := ingester, n%len(machines)
					spec.Addr, spec.FlushInterval = fmt.Sprintf("machine%d:%d", m, n), 100*time.Millisecond
					machines[m] = append(machines[m], s.Start(spec))
				}
				time.Sleep(10 * time.Second)
				s.startIn("", querier)
				s.stream(slices.Concat(machines...), 2*time.Second)
				lost := slices.IndexFunc(machines, func(hosts []*Host) bool { return slices.Contains(hosts, victim(s.World)) })
				pause := s.Obstruct(Hold, func(hop Hop) bool { return among(machines[lost], hop.Caller) || among(machines[lost], hop.Callee) })
				time.AfterFunc(15*time.Second, pause.Lift)
				// Its own nodes send their clients away as cut off, until they have pinged the others again, which may take 2 s.
				during := s.stream(slices.Concat(slices.Concat(machines[:lost], machines[lost+1:])...), 17*time.Second)
				after := s.stream(slices.Concat(machines...), 13*time.Second)
				for _, o := range []stream{during, after} {
					assert.LessOrEqual(t, o.flushers, len(machines))
					assert.Less(t, slices.Max(o.waits), 1200*time.Millisecond)
				}
			})
		})
	}
}

// Their timers are prompt and their gets are quick, so only their flushes show them to be slow.
func TestFlushingMovesOnUntilItFindsAQuickNodeAndThenStays(t *testing.T) {
	parallel(t)
	onStage(t, func(s *stage) {
		s.Model.SetProfile(faults.Stalls)
		zones := s.zonesAt(100*time.Millisecond, 3, 4, 1)
		for _, h := range zones[0].ingesters[:3] {
			s.Obstruct(Slow, requests(h, "put", segment.Folder))
		}
		var ingesters []*Host
		for _, z := range zones {
			ingesters = append(ingesters, z.ingesters...)
		}
		crews := func() (flushers []commit.NodeID) {
			for _, m := range s.roster().Members {
				assert.False(s.t, m.Slow())
				if m.Flusher {
					flushers = append(flushers, m.Node)
				}
			}
			return flushers
		}
		s.stream(ingesters, 20*time.Second)
		for range 4 {
			waits := slices.Sorted(slices.Values(s.stream(ingesters, 10*time.Second).waits))
			assert.Less(s.t, waits[len(waits)*9/10], 230*time.Millisecond)
			assert.ElementsMatch(s.t, []commit.NodeID{zones[0].ingesters[3].ID(), zones[1].ingesters[0].ID(), zones[2].ingesters[0].ID()}, crews())
		}
	})
}
