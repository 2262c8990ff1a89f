package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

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
