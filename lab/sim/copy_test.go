package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// twins is a running store, and a copy of its bucket. Each must hold the lines that its own nodes acknowledged, and no others.
type twins struct {
	*stage
	live           []*Host
	onCopy         Spec
	ofLive, ofCopy []string
}

func (s *stage) twins(nodes int, spec Spec) *twins {
	w := &twins{stage: s, onCopy: both}
	for range nodes {
		w.live = append(w.live, s.startIn("a", spec))
	}
	w.ofLive = w.push(w.live[0], "before")
	w.ofCopy = w.ofLive[:len(w.ofLive):len(w.ofLive)]
	time.Sleep(time.Minute)
	w.onCopy.Store = bucket.NewMemory()
	w.copy("")
	return w
}

func (w *twins) copy(prefixes ...string) {
	for key, data := range w.backUp(prefixes...) {
		_, err := w.onCopy.Store.Put(w.life, key, data, bucket.Condition{})
		require.NoError(w.t, err)
	}
}

func (w *twins) push(h *Host, name string) (lines []string) {
	for i := range 5 {
		lines = append(lines, fmt.Sprint(name, " ", h.Name, " ", i))
		require.True(w.t, bucketPush(w.stage, h, lines[i]), lines[i])
		time.Sleep(200 * time.Millisecond)
	}
	return lines
}

func (w *twins) pushToBoth(drill *Host) {
	for _, h := range w.live {
		w.ofLive = append(w.ofLive, w.push(h, "beside "+drill.Name)...)
	}
	w.ofCopy = append(w.ofCopy, w.push(drill, "to the copy")...)
}

func (w *twins) eachHoldsItsOwn() {
	w.killAll()
	for _, side := range []struct {
		spec Spec
		want []string
	}{{both, w.ofLive}, {w.onCopy, w.ofCopy}} {
		lines, exchange := bucketLines(w.stage, w.start(side.spec))
		require.True(w.t, exchange.OK(), "%d %s", exchange.Status, exchange.Text)
		require.Equal(w.t, side.want, lines)
	}
}

// Which node commits a zone's writes turns on the ids, so several are tried.
func TestANodeOnACopyOfTheBucketStaysApartFromTheOriginal(t *testing.T) {
	playDamaged(t, func(s *stage) {
		w := s.twins(2, both)
		for range 4 {
			drill := s.startIn("a", w.onCopy)
			time.Sleep(3 * time.Second)
			w.pushToBoth(drill)
			drill.Drain()
		}
		w.eachHoldsItsOwn()
	})
}

func TestANewNodeJoinsThoughTheStoreIsSlow(t *testing.T) {
	playDamaged(t, func(s *stage) {
		leader := s.start(both)
		s.start(both)
		time.Sleep(5 * time.Second)
		defer s.Obstruct(Creep, requests(nil, "get", "probes/")).Lift()
		s.joins(leader)
	})
}

// joins requires that a new node is a member within 5 s of being ready, and has not taken the lead.
func (s *stage) joins(leader *Host) {
	joiner := s.start(both)
	time.Sleep(5 * time.Second)
	_, listed := leader.Node().Roster().Member(joiner.ID())
	require.True(s.t, listed)
	require.Equal(s.t, leader.ID(), joiner.Node().Roster().Leader)
}

func TestACopyDoesNotAskAWriterThatOnlyItsLanesName(t *testing.T) {
	playDamaged(t, func(s *stage) {
		w := s.twins(2, both)
		w.live = append(w.live, s.start(ingester))
		w.copy(commit.RegistrationsPrefix)
		w.ofLive = append(w.ofLive, w.push(w.live[2], "after the copy")...)
		w.pushToBoth(s.startIn("a", w.onCopy))
		w.eachHoldsItsOwn()
	})
}

// The original's nodes have all been replaced by then, and its roster is the later one.
func TestARunningNodeStaysApartWhenItsCopyIsMadeAnew(t *testing.T) {
	playDamaged(t, func(s *stage) {
		w := s.twins(2, both)
		drill := s.startIn("a", w.onCopy)
		for range 4 {
			w.live = append(w.live, s.startIn("a", both))
			w.live[0].Drain()
			w.live = w.live[1:]
			time.Sleep(5 * time.Second)
		}
		w.copy(catalog.CheckpointKey)
		w.copy("")
		for range 6 {
			time.Sleep(5 * time.Second)
			_, joined := w.live[0].Node().Roster().Member(drill.ID())
			require.False(t, joined)
		}
	})
}

// The second node takes the lead with the original's roster, and the first follows it. Then the second leaves.
func TestARunningNodeTakesOnTheDoubtsOfOneThatStartedOnItsNewCopy(t *testing.T) {
	playDamaged(t, func(s *stage) {
		w := s.twins(1, both)
		first := s.startIn("a", w.onCopy)
		for range 8 {
			w.live = append(w.live, s.startIn("a", both))
		}
		w.replaceLeaders(3)
		paused := first.Pause()
		w.copy("")
		second := s.startIn("a", w.onCopy)
		paused.Lift()
		time.Sleep(30 * time.Second)
		second.Drain()
		w.replaceLeaders(4)
		for range 6 {
			time.Sleep(5 * time.Second)
			_, joined := w.live[0].Node().Roster().Member(first.ID())
			require.False(t, joined)
		}
	})
}

// The original grows, under the same leader, while its bucket goes on being copied over that of a running node.
func TestANodeStaysApartWhileItsBucketIsStillBeingCopied(t *testing.T) {
	for name, lacking := range map[string][]string{"from a whole copy": nil, "the roster comes late": {catalog.RosterKey}} {
		t.Run(name, func(t *testing.T) {
			playDamaged(t, func(s *stage) {
				s.ExpectDamage()
				w := s.twins(1, both)
				require.NoError(t, w.onCopy.Store.Delete(s.life, lacking))
				// The copier always wins, so that the node's own roster and checkpoint never stand.
				drill := s.Start(w.onCopy)
				outdone := s.Obstruct(Refuse, requests(drill, "put", "catalog/"))
				for round := range 30 {
					if round%5 == 0 {
						w.live = append(w.live, s.startIn("", both))
					}
					w.copy("")
					time.Sleep(time.Second)
					if line := fmt.Sprint("to the copy ", round); bucketPush(s, drill, line) {
						w.ofCopy = append(w.ofCopy, line)
					}
					_, joined := w.live[0].Node().Roster().Member(drill.ID())
					require.False(t, joined)
				}
				outdone.Lift()
				require.Greater(t, len(w.ofCopy), len(w.ofLive))
				s.killAll()
				_, err := s.repairThrough(w.onCopy.Store, true, 1)
				require.NoError(t, err)
				w.eachHoldsItsOwn()
			})
		})
	}
}

// The copy's nodes have time to lead, flush and sweep between two passes of the copier. The original's nodes are replaced meanwhile.
func TestAClusterKeepsItsWritesThoughItsBucketIsCopiedOverAgainAndAgain(t *testing.T) {
	for _, every := range []int{1, 3, 8, 20} {
		t.Run(fmt.Sprint("every ", every), func(t *testing.T) {
			playDamaged(t, func(s *stage) {
				s.ExpectDamage()
				w := s.twins(3, both)
				drills := []*Host{s.startIn("a", w.onCopy), s.startIn("a", w.onCopy), s.startIn("a", w.onCopy)}
				for round := range 40 {
					if round%4 == 0 {
						w.live = append(w.live, s.startIn("a", both))
						w.replaceLeaders(1)
					}
					if round%every == 0 {
						w.copy("")
					}
					for i := range 9 {
						if line := fmt.Sprint("to the copy ", round, " ", i); bucketPush(s, drills[i%3], line) {
							w.ofCopy = append(w.ofCopy, line)
						}
						time.Sleep(200 * time.Millisecond)
					}
				}
				require.Greater(t, len(w.ofCopy), 300)
				s.killAll()
				salvaged := bucket.NewMemory()
				_, err := s.newCommand(1).salvage(w.onCopy.Store, salvaged)
				require.NoError(t, err)
				w.onCopy.Store = salvaged
				lines, exchange := bucketLines(s, s.start(both))
				require.Equal(t, w.ofLive, lines, exchange.Text)
				lines, exchange = bucketLines(s, s.start(w.onCopy))
				require.Subset(t, lines, w.ofCopy, exchange.Text)
			})
		})
	}
}

func (w *twins) replaceLeaders(times int) {
	for range times {
		leader := slices.IndexFunc(w.live, func(h *Host) bool { return h.ID() == h.Node().Roster().Leader })
		require.NotEqual(w.t, -1, leader, "a node of the copy leads")
		w.live[leader].Drain()
		w.live = slices.Delete(w.live, leader, leader+1)
		time.Sleep(5 * time.Second)
	}
}

// The copy takes over while the original is out of reach. The node that leads it afterwards has met only the first.
func TestACopyStaysApartFromAnOriginalThatComesBackIntoReach(t *testing.T) {
	playDamaged(t, func(s *stage) {
		w := s.twins(7, both)
		cut := s.Obstruct(Lose, apart(slices.Clone(w.live)...))
		first := s.startIn("a", w.onCopy)
		second := s.startIn("a", w.onCopy)
		first.Drain()
		w.replaceLeaders(3) // so that the original's roster is the later one
		cut.Lift()
		time.Sleep(30 * time.Second)
		w.pushToBoth(second)
		w.eachHoldsItsOwn()
	})
}

func TestANewNodeJoinsThoughTheLeaderCannotShowThatItSharesTheBucket(t *testing.T) {
	playDamaged(t, func(s *stage) {
		leader := s.start(both)
		s.start(both)
		require.Equal(t, leader.ID(), leader.Node().Roster().Leader)
		time.Sleep(5 * time.Second)
		defer s.Obstruct(Lose, requests(leader, "get", "probes/")).Lift()
		s.joins(leader)
	})
}
