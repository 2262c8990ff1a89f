package sim

import (
	"testing"

	"pail/lab/check"
	"pail/lab/known"
)

func TestBugADeadWritersLastRecordThatIsCorruptBeforeItIsCountedStopsNoOtherSignal(t *testing.T) {
	if known.Bug(t, "WRI-21", `: 500 .*object commits/`) {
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
