package query

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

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
	c[l] = new(count)
	memory.Unpaid += int64(entryBytes + 2*(len(l.Name)+len(l.Value)))
}

// tally counts a piece's series. It does so twice if it meets a metric that several senders share, the second time with care for those.
func (p Piece) tally(ctx context.Context, s series.Selector) (*series.Tally, error) {
	reader := p.reader()
	reader.Stored = p.notingScattered
	s.LabelsOnly = true
	for shared := map[string]bool{}; ; {
		t := &series.Tally{Seed: p.Seed, Shared: shared, Memory: signal.Tab{Charge: p.Charge}}
		if ctx.Value(byPairsKey{}) == nil {
			s.Tally = t
		}
		known := len(shared)
		err := reader.List(ctx, s, func(one *series.Series) error {
			t.Add(one)
			return t.Pay()
		})
		if err != nil || len(shared) == known {
			return t, err
		}
	}
}

type byPairsKey struct{}

// ByPairs returns a context in which series are counted only in the plain way. Tests compare the two.
func ByPairs(ctx context.Context) context.Context { return context.WithValue(ctx, byPairsKey{}, true) }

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
	if slices.ContainsFunc(replies, func(reply []byte) bool { return len(reply) > 0 && reply[0] == irregular }) {
		replies = make([][]byte, 1)
		replies[0], err = c.asOnePiece().replyCounts(ctx, s)
	}
	const usualLabelBytes = 64
	size := 0
	for _, reply := range replies {
		size += len(reply)
	}
	counts := make(Cardinality, size/usualLabelBytes)
	memory := signal.Tab{Charge: c.charge}
	for i := 0; i < len(replies) && err == nil; i++ {
		err = counts.addReply(ctx, replies[i], &memory)
	}
	return counts, err
}

func (c Cardinality) addReply(ctx context.Context, reply []byte, memory *signal.Tab) error {
	const labelsAtOnce = 1024
	r, whole := wire.NewReader(reply), string(reply)
	text := func() string { // which takes no memory of its own
		size := len(r.Bytes())
		return whole[len(whole)-len(r.B)-size:][:size]
	}
	err := readOutcome(r)
	for len(r.B) > 0 && err == nil {
		for i := 0; i < labelsAtOnce && len(r.B) > 0; i++ {
			c.add(labels.Label{Name: text(), Value: text()}, r.Uint(), memory)
		}
		err = cmp.Or(malformed(r.Err()), memory.Add(0), sched.Yield(ctx))
	}
	return err
}

// replyCounts has the outcome irregular if other pieces may have counted some of the same series.
func (p Piece) replyCounts(ctx context.Context, s series.Selector) ([]byte, error) {
	whole, scattered := p.Whole, false
	p.Whole = func(job string) bool {
		scattered = scattered || !whole(job)
		return true
	}
	t, err := p.tally(ctx, s)
	if scattered || err != nil {
		return []byte{irregular}, err
	}
	w := wire.Writer{B: []byte{succeeded}}
	t.Each(func(name, value []byte, series uint64) {
		w.Grow(len(name) + len(value) + 3*binary.MaxVarintLen64)
		w.Bytes(name)
		w.Bytes(value)
		w.Uint(series)
	})
	return w.B, nil
}
