package logs

import (
	"context"
	"sync/atomic"

	"pail/internal/logs/group"
	"pail/internal/logs/logql"
)

// choices names the copies that count, where copies differ. A scan lets through the first copy that it meets, and
// cannot take that back when it meets a better one. So it notes the best, and is made again.
type choices struct {
	// groups has the best rank of each group whose copies differ, by its serial.
	groups map[uint64]group.Rank
	// lines has the least rank of each line that was sent again, once a scan has missed one: see rankOfLine.
	lines map[copyID]int64

	// Whether the last scan let through a group that was not the best, and if it did so with a line, what it found of all lines.
	missedGroup bool
	missedLines map[copyID]int64
	// missedLevels says that the last scan met copies which only all their rows can rank, and noHints that the next reads those.
	missedLevels, noHints bool
}

// learn reports whether the scan must be made again.
func (c *choices) learn() (again bool) {
	switch {
	case c.missedLevels && !c.noHints:
		*c = choices{groups: map[uint64]group.Rank{}, noHints: true}
	case c.missedGroup: // so the lines were ranked by copies that do not count
		c.lines = nil
	case c.missedLines != nil && c.lines == nil:
		c.lines = c.missedLines
	default:
		return false
	}
	c.missedGroup = false
	c.missedLines = nil
	return true
}

// settle calls read until its first scan of s has let through only the copies that count.
func (s *source) settle(read func() error) error {
	var charged atomic.Int64
	charge := s.view.Charge
	s.view.Charge = func(bytes int64) error {
		charged.Add(bytes)
		return charge(bytes)
	}
	c := &choices{groups: map[uint64]group.Rank{}}
	for {
		s.choices = c
		if err := read(); err != nil || !c.learn() {
			return err
		}
		if err := s.Charge(copyBytes*int64(len(c.groups)+len(c.lines)) - charged.Load()); err != nil {
			return err
		}
	}
}

// chooseCopies settles the choices for the next scan, which cannot be made again.
func (s *source) chooseCopies(ctx context.Context, sel *logql.Selection) error {
	var settled *choices
	discard := func(context.Context, *logql.Batch) error { return nil }
	err := s.settle(func() error {
		settled = s.choices
		return s.masking(s).Scan(ctx, sel, func() logql.Consumer { return discard })
	})
	s.choices = settled
	return err
}

// takeChoices gives those of settle to one scan, since ranks depend on the selection.
func (s *source) takeChoices() *choices {
	c := s.choices
	s.choices = nil
	if c == nil {
		return &choices{groups: map[uint64]group.Rank{}}
	}
	return c
}
