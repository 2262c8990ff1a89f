package protocol

import (
	"iter"

	"pail/internal/base/refusal"
	"pail/internal/columns"
	"pail/internal/signal"
	"pail/internal/traces/traceql"
)

const (
	// MaxNames limits a list of services, operations or values.
	MaxNames = 200_000
	// NameOverhead is the memory that one of them takes, besides its own bytes.
	NameOverhead = 32
)

var ErrTooManyNames = refusal.OverLimit.Errorf("the list passes the limit of %d names: narrow its time", MaxNames)

// valueSets is a few lists of distinct values.
type valueSets struct {
	Lists [][]traceql.Value
	known columns.Interner
	key   []byte
	tab   signal.Tab
}

func NewValueSets(lists int, charge func(int64) error) *valueSets {
	return &valueSets{Lists: make([][]traceql.Value, lists), tab: signal.Tab{Charge: charge}}
}

func (s *valueSets) Add(list int, values iter.Seq[traceql.Value]) error {
	for v := range values {
		s.key = v.AppendKey(append(s.key[:0], byte(list)))
		if before := s.known.Len(); int(s.known.Add(s.key)) < before {
			continue
		}
		if s.known.Len() > MaxNames {
			return ErrTooManyNames
		}
		s.Lists[list] = append(s.Lists[list], v)
		if err := s.tab.Add(v.Size() + 3*len(s.key) + NameOverhead); err != nil {
			return err
		}
	}
	return nil
}
