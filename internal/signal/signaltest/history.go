package signaltest

import (
	"strconv"

	"pail/internal/base/refusal"
	"pail/internal/signal"
)

// step is the commits from one Ref up to but without another. A cursor is such a number.
type step struct{ from, to int }

// originOf makes each commit an epoch, and the only one of its lane.
func originOf(commit int) *signal.Origin {
	return &signal.Origin{Epoch: uint64(commit + 1), Lane: uint64(commit)}
}

func before(end int) func(signal.Origin) bool {
	return func(o signal.Origin) bool { return o.Epoch <= uint64(end) }
}

func (s *scanner) visible(ref signal.Ref) bool {
	return !s.hidden[ref] && !s.void[ref] && (s.end == nil || int(ref) < *s.end)
}

// fixEnd ends the snapshot before the first commit that is hidden, or yet to come.
func (s *scanner) fixEnd() int {
	s.mu.RLock()
	defer s.mu.RUnlock()
	end := s.flushed
	for end < len(s.commits) && !s.hidden[signal.Ref(end)] {
		end++
	}
	s.end = &end
	return end
}

func cursorOf(end int) signal.Cursor { return signal.Cursor(strconv.Itoa(end)) }

func (s *scanner) Now() signal.Cursor { return cursorOf(s.fixEnd()) }

// DeletionsVersion implements signal.History.
func (s *scanner) DeletionsVersion() uint64 { return 0 }

func (s *scanner) Advance(cursor signal.Cursor, most int) (signal.Step, error) {
	end := s.fixEnd()
	from, err := strconv.Atoi(string(cursor))
	if err != nil || from < 0 || from > end {
		return signal.Step{}, refusal.Invalid.Errorf("%q is not a cursor", cursor)
	}
	to := min(end, from+most)
	s.step = &step{from, to}
	return signal.Step{From: cursor, To: cursorOf(to), Size: to - from, Last: to == end}, nil
}

func (s *scanner) Repeat(earlier signal.Step) error {
	_, err := s.Advance(earlier.From, earlier.Size)
	return err
}

func (s *scanner) narrowToStep(view *signal.View) {
	if s.step == nil {
		return
	}
	from, to := s.step.from, s.step.to
	view.Visible = func(ref signal.Ref) bool { return s.visible(ref) && int(ref) < from }
	if from < s.flushed {
		view.Flushed = &signal.Flushed{Since: before(from), Until: before(to), Epochs: signal.Epochs{First: uint64(from + 1), Last: uint64(to)}}
	}
	view.Added = []signal.Chunk{}
	for commit := max(from, s.flushed); commit < to; commit++ {
		view.Added = append(view.Added, within(s.commits[commit], view.Keys)...)
	}
}
