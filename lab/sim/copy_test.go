package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/store/bucket"
)

// twins is a running store, and a copy of its bucket. Each must hold the lines that its own nodes acknowledged, and no others.
type twins struct {
	*stage
	live           []*Host
	onCopy         Spec
	ofLive, ofCopy []string
}

func (s *stage) twins(nodes int) *twins {
	w := &twins{stage: s, onCopy: both}
	for range nodes {
		w.live = append(w.live, s.startIn("a", both))
	}
	w.ofLive = w.push(w.live[0], "before")
	w.ofCopy = w.ofLive[:len(w.ofLive):len(w.ofLive)]
	time.Sleep(time.Minute)
	w.onCopy.Store = bucket.NewMemory()
	for key, data := range s.backUp("") {
		_, err := w.onCopy.Store.Put(s.life, key, data, bucket.Condition{})
		require.NoError(s.t, err)
	}
	return w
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
		w := s.twins(2)
		for range 4 {
			drill := s.startIn("a", w.onCopy)
			time.Sleep(3 * time.Second)
			w.pushToBoth(drill)
			drill.Drain()
		}
		w.eachHoldsItsOwn()
	})
}

// The copy takes over while the original is out of reach. The node that leads it afterwards has met only the first.
func TestACopyStaysApartFromAnOriginalThatComesBackIntoReach(t *testing.T) {
	playDamaged(t, func(s *stage) {
		w := s.twins(7)
		cut := s.Obstruct(Lose, apart(slices.Clone(w.live)...))
		first := s.startIn("a", w.onCopy)
		second := s.startIn("a", w.onCopy)
		first.Drain()
		for range 3 { // so that the original's roster is the later one
			leader := slices.IndexFunc(w.live, func(h *Host) bool { return h.ID() == h.Node().Roster().Leader })
			w.live[leader].Drain()
			w.live = slices.Delete(w.live, leader, leader+1)
			time.Sleep(5 * time.Second)
		}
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
		joiner := s.start(both)
		time.Sleep(5 * time.Second)
		_, listed := leader.Node().Roster().Member(joiner.ID())
		require.True(t, listed)
		require.Equal(t, leader.ID(), joiner.Node().Roster().Leader)
	})
}
