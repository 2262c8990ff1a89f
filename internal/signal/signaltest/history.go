package signaltest

import (
	"strconv"

	"pail/internal/base/refusal"
	"pail/internal/signal"
)

// step is the commits from one Ref up to but without another. A cursor is such a number.
type step struct{ from, to int }

// Sweep makes it so that the flushed commits can be read only from blocks.
func (s *Store) Sweep() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.swept = s.flushed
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

func (s *scanner) Advance(cursor signal.Cursor, most int) (signal.Step, error) {
	end := s.fixEnd()
	from, err := strconv.Atoi(string(cursor))
	if err != nil || from < 0 || from > end {
		return signal.Step{}, refusal.Invalid.Errorf("%q is not a cursor", cursor)
	}
	to := min(end, from+most)
	s.step = &step{from, to}
	return signal.Step{From: cursor, To: cursorOf(to), Commits: to - from, Last: to == end}, nil
}

func (s *scanner) Repeat(earlier signal.Step) error {
	_, err := s.Advance(earlier.From, earlier.Commits)
	return err
}

func (s *scanner) narrowToStep(view *signal.View) error {
	if s.step == nil {
		return nil
	}
	if s.step.from < s.swept {
		return signal.ErrGap
	}
	view.Visible = func(ref signal.Ref) bool { return s.visible(ref) && int(ref) < s.step.from }
	if s.step.from < s.flushed {
		view.Blocks = func(int64, int64) []signal.Block { return nil }
	}
	view.Added = []signal.Chunk{}
	for _, chunks := range s.commits[s.step.from:s.step.to] {
		view.Added = append(view.Added, within(chunks, view.Keys)...)
	}
	return nil
}
