package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/store/catalog"
	"pail/lab/check"
	"pail/lab/known"
)

func TestBugAStrongReadDoesNotMissADeadWritersLastRecordThatVanishedUncounted(t *testing.T) {
	if known.Bug(t, "BUC-13") {
		return
	}
	playDamaged(t, func(s *stage) {
		_, commits := writeUncounted(s, "first", "last")
		s.erase(commits[1].Key())
		if lines, exchange := bucketLines(s, s.start(querier)); exchange.OK() {
			require.Equal(t, []string{"first", "last"}, lines)
		}
	})
}

func TestBugARunningNodeSeesAtOnceADeadWritersLaneThatNobodyHasHeardOf(t *testing.T) {
	if known.Bug(t, "BUC-14") {
		return
	}
	playDamaged(t, func(s *stage) {
		reader := s.start(querier)
		writer, show := writeOnStrays(s, calls(nil))
		writer.Kill()
		show()
		if lines, exchange := bucketLines(s, reader); exchange.OK() {
			require.Equal(t, []string{"kept"}, lines)
		}
	})
}

func TestBugADeadWritersLastRecordThatIsCorruptBeforeItIsCountedStopsNoOtherSignal(t *testing.T) {
	if known.Bug(t, "WRI-21") {
		return
	}
	playDamaged(t, func(s *stage) {
		_, commits := writeUncounted(s, "first", "last")
		s.spoil([]string{commits[1].Key()}, func([]byte) []byte { return []byte{} })
		reader := s.start(both)
		tokens := s.send(reader, s.batch(0, s.books[0]))
		s.shows(s.ask(reader, s.books[0], check.Whole, check.Strong, tokens...), 1)
	})
}

func TestBugOneRepairIsEnoughThoughANodeSleptThroughARestoreAndThatRepair(t *testing.T) {
	if known.Bug(t, "BUC-18") {
		return
	}
	playDamaged(t, func(s *stage) {
		s.ExpectDamage()
		sleeper := s.start(querier)
		writer := s.start(ingester)
		require.True(t, bucketPush(s, writer, "kept"))
		s.rest()
		old := s.backUp("")
		for range 3 {
			require.True(t, bucketPush(s, writer, "undone"))
			time.Sleep(5 * time.Second)
		}
		writer.Kill()
		paused := sleeper.Pause()
		time.Sleep(time.Second)
		s.erase(s.Keys("")...)
		s.putBack(old)
		s.erase(catalog.CheckpointKey)
		s.repair()
		paused.Lift()

		require.True(t, bucketPush(s, s.start(ingester), "later"))
		time.Sleep(time.Minute)
		require.NoError(t, s.Fsck())
		lines, exchange := bucketLines(s, sleeper)
		require.Subset(t, lines, []string{"kept", "later"}, exchange.Text)
	})
}
