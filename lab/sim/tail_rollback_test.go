package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/refusal"
	"pail/internal/compact"
	"pail/internal/signal"
	"pail/internal/store/catalog"
)

// Nothing was swept since the copy was made, so no node notices, and the epochs are counted a second time.
func TestALiveTailSkipsNoLineInSilenceWhenEpochsAreCountedTwice(t *testing.T) {
	for _, away := range []time.Duration{0, time.Minute} {
		t.Run(fmt.Sprint("away ", away), func(t *testing.T) {
			playDamaged(t, func(s *stage) { tailOnAnotherBranch(s, away) })
		})
	}
}

func tailOnAnotherBranch(s *stage, away time.Duration) {
	at := time.Now()
	slow := both
	slow.CompactInterval = time.Hour
	slow.NoHedging = true
	slow.Sweep = compact.SweepTimes{Every: time.Second, Grace: time.Hour, BlockGrace: time.Hour}
	h := s.start(slow)
	tail := s.openTail(h)
	old := s.backUp("catalog/")
	for number := range 3 {
		s.sendTailed(h, number, at)
		time.Sleep(5 * time.Second)
	}
	tail.catchUp(h)
	s.killAll()
	s.putBack(old)
	require.NoError(s.t, s.Fsck(), "nothing in the bucket shows it")

	h = s.start(both)
	s.sendTailed(h, 3, at)
	time.Sleep(5*time.Second + away)
	tail.hasFiveLinesOrSaysWhyNot(h, at)
}

func (l *liveTail) hasFiveLinesOrSaysWhyNot(h *Host, at time.Time) {
	l.hasOrSaysWhyNot(h, at, "0", "1", "2", "3", "4")
}

// hasOrSaysWhyNot sends the fifth line.
func (l *liveTail) hasOrSaysWhyNot(h *Host, at time.Time, want ...string) {
	var err error
	l.until("the tail has caught up or ended", func() bool {
		l.sendTailed(h, 4, at)
		err = l.poll(h, signal.Strong)
		return !refusal.Of(err).Retryable() || err == nil && !l.follower.Behind()
	})
	if err != nil {
		require.ErrorContains(l.t, err, "without a gap")
		return
	}
	require.ElementsMatch(l.t, want, l.lines)
}

// Each of these makes the checkpoint forget which others it descends from.
var forgettings = map[string]func(*stage){
	"a repair": func(s *stage) {
		s.killAll()
		s.erase(catalog.CheckpointKey)
		s.repair()
	},
	"many leaders": func(s *stage) {
		for range 34 {
			s.Hosts()[0].Drain()
			s.start(both)
			time.Sleep(10 * time.Second)
		}
	},
}

func TestALiveTailSkipsNoLineInSilenceLongAfterTheBucketWasRestored(t *testing.T) {
	for name, forget := range forgettings {
		t.Run(name, func(t *testing.T) {
			playDamaged(t, func(s *stage) { tailAfterARestore(s, func(*Host) {}, forget) })
		})
	}
}

// The tail reads three lines that the copy lacks, and goes on only after a fourth has been written in their place.
func tailAfterARestore(s *stage, beforeItReads func(writer *Host), forget func(*stage)) {
	at := time.Now()
	reader := s.start(querier)
	tail := s.openTail(reader)
	old := s.backUp("")
	writer := s.start(ingester)
	for number := range 3 {
		s.sendTailed(writer, number, at)
		time.Sleep(4 * time.Second)
	}
	beforeItReads(writer)
	tail.catchUp(reader)
	s.restore(old)

	s.sendTailed(s.start(both), 3, at)
	s.rest()
	forget(s)
	tail.hasFiveLinesOrSaysWhyNot(s.start(both), at)
}

func TestLiveTailsGoOnAcrossARollbackAndItsRepair(t *testing.T) {
	for what, prefixes := range map[string][]string{"alone": {catalog.CheckpointKey}, "with its witness": {"catalog/", catalog.WitnessKey}} {
		t.Run(what, func(t *testing.T) {
			playDamaged(t, func(s *stage) { tailsAcrossARollback(s, prefixes) })
		})
	}
}

// One tail stops in each phase, and all go on at the end.
func tailsAcrossARollback(s *stage, prefixes []string) {
	c := &tailedCluster{stage: s, chance: rand.New(rand.NewPCG(1, 13))}
	c.startPair(0)
	c.startPair(1)
	var old objects
	phases := []func(){
		func() {},
		func() { old = s.backUp(prefixes...) },
		func() { c.writeFor(time.Minute) },
		func() {
			c.writers[0].Kill()
			c.writers[0] = c.startReal(ingester)
			c.writeFor(time.Minute)
		},
	}
	var tails []*liveTail
	for range phases {
		tails = append(tails, s.openTail(c.readers[0]))
	}
	for i, phase := range phases {
		phase()
		c.writeFor(7 * time.Second)
		for _, tail := range tails[i:] {
			tail.catchUp(c.readers[0])
		}
	}
	c.writeFor(5 * time.Second)
	s.killAll()
	s.putBack(old)
	s.discardOldCheckpoint()
	require.Empty(s.t, s.repair().Losses())
	c.startPair(0)
	c.startPair(1)
	c.writeFor(25 * time.Second)
	for _, tail := range tails {
		tail.resume()
		tail.catchUp(c.readers[1])
		require.ElementsMatch(s.t, c.allLines(), tail.lines)
	}
}

// Each repair puts the epochs further ahead of the clock, and the last finds no checkpoint that says so.
func TestALiveTailSendsEachLineOnceAfterRepairsThatOutranTheClock(t *testing.T) {
	for name, lost := range map[string][]string{
		"both checkpoints":            {catalog.CheckpointKey, catalog.WitnessKey},
		"the mark of a retention too": {catalog.CheckpointKey, catalog.WitnessKey, catalog.RetentionKey},
	} {
		t.Run(name, func(t *testing.T) {
			playDamaged(t, func(s *stage) {
				at := time.Now()
				h := s.start(both)
				tail := s.openTail(h)
				s.sendTailed(h, 0, at)
				s.rest()
				tail.catchUp(h)
				forgettings["a repair"](s)
				forgettings["a repair"](s)
				s.sendTailed(s.start(both), 1, at)
				s.rest()
				time.Sleep(time.Minute)

				s.killAll()
				s.erase(lost...)
				s.repair()
				h = s.start(both)
				s.sendTailed(h, 2, at)
				tail.resume()
				tail.catchUp(h)
				require.ElementsMatch(t, []string{"0", "1", "2"}, tail.lines)
			})
		})
	}
}
