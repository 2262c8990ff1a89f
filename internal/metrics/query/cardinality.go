package query

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"pail/internal/base/wire"
	"pail/internal/metrics/series"
	"pail/internal/sched"
	"pail/internal/signal"
)

// Cardinality says how many series have each label. The zero label stands for all of them.
type Cardinality map[labels.Label]*uint64

func (c Cardinality) add(l labels.Label, count uint64, memory *signal.Tab) {
	const entryBytes = 128
	if known := c[l]; known != nil {
		*known += count
		return
	}
	c[labels.Label{Name: strings.Clone(l.Name), Value: strings.Clone(l.Value)}] = new(count)
	memory.Unpaid += int64(entryBytes + 2*(len(l.Name)+len(l.Value)))
}

func (c Cardinality) write(w *wire.Writer) {
	for l, count := range c {
		w.Text(l.Name)
		w.Text(l.Value)
		w.Uint(*count)
	}
}

func (p Piece) count(ctx context.Context, s series.Selector) (Cardinality, error) {
	counts := Cardinality{}
	memory := signal.Tab{Charge: p.Charge}
	var builder labels.ScratchBuilder
	var spelled []byte
	counted := map[xxh3.Uint128]struct{}{} // a listing may visit a series more than once
	reader := p.reader()
	reader.Stored = p.notingScattered
	s.LabelsOnly = true
	return counts, reader.List(ctx, s, func(one *series.Series) error {
		const countedBytes = 40
		set := one.Labels(&builder)
		spelled = set.Bytes(spelled)
		before := len(counted)
		if counted[xxh3.Hash128(spelled)] = struct{}{}; len(counted) == before {
			return nil
		}
		memory.Unpaid += countedBytes
		counts.add(labels.Label{}, 1, &memory)
		set.Range(func(l labels.Label) { counts.add(l, 1, &memory) })
		return memory.Add(0)
	})
}

// notingScattered is p.Stored, and calls p.Whole for each series whose other replicas may be in another piece.
func (p Piece) notingScattered(ctx context.Context, s series.Selector, work series.Work) error {
	return p.Stored(ctx, s, func(ctx context.Context, worker int, batch series.Batch) error {
		return work(ctx, worker, func(visit series.Visit) error {
			return batch(func(one *series.Series) error {
				if slices.ContainsFunc(one.Pairs, series.Pair.IsReplica) {
					p.Whole(one.Job)
				}
				return visit(one)
			})
		})
	})
}

// Count counts the series of a match that has at most one selector.
func (c Client) Count(ctx context.Context, m Match) (Cardinality, error) {
	if f, ok := c.federation(); ok {
		return f.count(ctx, m)
	}
	w := wire.Writer{B: []byte{countRequest}}
	s := m.selectors(series.Samples, 0)[0]
	writeSelector(s, &w)
	replies, err := c.Scanner.Scan(ctx, m.Keys(c.Hasher, c.Tenant), w.B)
	counts := Cardinality{}
	memory := signal.Tab{Charge: c.charge}
	for i := 0; i < len(replies) && err == nil; i++ {
		r := wire.NewReader(replies[i])
		for len(r.B) > 0 && err == nil {
			label, count := labels.Label{Name: r.Text(), Value: r.Text()}, r.Uint()
			if count == 0 && r.Err() == nil {
				return c.asOnePiece().count(ctx, s)
			}
			counts.add(label, count, &memory)
			err = cmp.Or(malformed(r.Err()), memory.Add(0), sched.Yield(ctx))
		}
	}
	return counts, err
}

// replyCounts ends with a count of zero if other pieces may have counted some of the same series.
func (p Piece) replyCounts(ctx context.Context, s series.Selector) ([]byte, error) {
	whole, scattered := p.Whole, false
	p.Whole = func(job string) bool {
		scattered = scattered || !whole(job)
		return true
	}
	counts, err := p.count(ctx, s)
	var w wire.Writer
	counts.write(&w)
	if scattered {
		Cardinality{{}: new(uint64)}.write(&w)
	}
	return w.B, err
}
