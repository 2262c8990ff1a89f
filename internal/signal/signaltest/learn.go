package signaltest

import (
	"context"

	"pail/internal/signal"
)

func (s *Store) learners() (learners []signal.Learner) {
	for _, tail := range s.tails {
		if l, ok := tail.(signal.Learner); ok {
			learners = append(learners, l)
		}
	}
	return learners
}

// Warm has the tails load the newest rows of the blocks.
func (s *Store) Warm(ctx context.Context) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, tail := range s.tails {
		if w, ok := tail.(signal.Warmer); ok {
			if err := w.Warm(ctx, s.blocks); err != nil {
				return err
			}
		}
	}
	return nil
}

// Extend has the tails load the older rows that they have been asked for.
func (s *Store) Extend(ctx context.Context) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, l := range s.learners() {
		if err := l.Extend(ctx, func() []signal.Block { return s.blocks }); err != nil {
			return err
		}
	}
	return nil
}

// Askings returns what each tail has been asked for.
func (s *Store) Askings() (all [][]byte) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, l := range s.learners() {
		all = append(all, l.Askings())
	}
	return all
}

// Learn tells every tail what those of another store, or of this one before a Restart, were asked for.
func (s *Store) Learn(all [][]byte) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, l := range s.learners() {
		for _, askings := range all {
			l.Learn(askings)
		}
	}
}

// Purge takes the rows that some deletions cover out of the blocks.
func (s *Store) Purge(ctx context.Context, deletions []signal.Deletion) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	var sink Sink
	for _, b := range s.blocks {
		if err := s.sig.Purge(ctx, b, deletions, &sink); err != nil {
			return err
		}
	}
	s.blocks = sink.Blocks
	return nil
}
