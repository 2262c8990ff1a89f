package direct

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"
	"github.com/zeebo/xxh3"

	"pail/internal/metrics/series"
)

// gather runs a term, and gives take each line with the entry for its chosen labels. An entry gets one line at a time.
func gather[T any](ctx context.Context, t term, by choice, memory *account, take func(*worker, *T, *line) error) (entries table[T], err error) {
	var finding sync.Mutex
	var taking [64]sync.Mutex
	err = t.run(ctx, func(w *worker, l *line) error {
		key := w.keyOf(by, l.pairs)
		own := &taking[xxh3.Hash(key)%uint64(len(taking))]
		finding.Lock()
		entry, err := entries.at(key, memory)
		finding.Unlock()
		own.Lock()
		defer own.Unlock()
		return cmp.Or(err, take(w, entry, l))
	})
	return entries, err
}

// keep returns a copy of a line, with only some of its labels.
func (w *worker) keep(l *line, labels choice, memory *account) (line, error) {
	set := slices.Clone(w.keyOf(labels, l.pairs))
	kept := line{series.SplitSet(nil, set), span[float64]{l.first, slices.Clone(l.values)}}
	return kept, memory.add(entryBytes + len(set) + valueBytes*len(l.values))
}

// distinct returns a term that has one line for each series.
func (p *Plan) distinct(t term) term {
	if !t.split {
		return t
	}
	input := t
	t.split = false
	t.run = func(ctx context.Context, out sink) error {
		memory := p.account()
		defer memory.release()
		lines, err := gather(ctx, input, choice{}, memory, func(_ *worker, all *span[float64], l *line) error {
			grown := all.cover(l.first, l.end(), absent)
			values := all.between(l.first, l.end())
			for i, f := range l.values {
				if present(f) {
					values[i] = f
				}
			}
			return memory.add(valueBytes * grown)
		})
		if err != nil {
			return err
		}
		return lines.inOrder(p.worker(ctx, 0), func(w *worker, key string, all *span[float64]) error {
			return w.pass(&line{series.SplitSet(nil, []byte(key)), *all}, out)
		})
	}
	return t
}

// bucket is one line of a classic histogram.
type bucket struct {
	bound float64
	span[float64]
}

// quantile is histogram_quantile.
func (p *Plan) quantile(n *parser.Call, g Grid) term {
	q, constant := constantOf(n.Args[0])
	input := p.whole(p.compile(n.Args[1], g))
	if !constant || !(0 <= q && q <= 1) || input.run == nil || input.mixed {
		return term{}
	}
	input = p.labelledAlike(input, new(atomic.Uint32))
	bounds := choiceOf(true, model.BucketLabel)
	return term{run: func(ctx context.Context, out sink) error {
		memory := p.account()
		defer memory.release()
		histograms, err := gather(ctx, input, groupingOf(false, []string{model.BucketLabel}), memory, func(w *worker, buckets *[]bucket, l *line) error {
			kept, err := w.keep(l, bounds, memory)
			if len(kept.pairs) == 0 {
				return ErrIrregular
			}
			_, text := kept.pairs[0].Split()
			bound, invalid := strconv.ParseFloat(string(text), 64)
			if invalid != nil || math.IsNaN(bound) {
				return ErrIrregular
			}
			*buckets = append(*buckets, bucket{bound, kept.span})
			return err
		})
		if err != nil {
			return err
		}
		return histograms.onAllWorkers(ctx, p, int(memory.held.Load())/2, func(w *worker, key string, buckets *[]bucket) error {
			l := line{pairs: series.SplitSet(nil, []byte(key))}
			if err := p.fillQuantiles(w, &l, *buckets, q, n, g); err != nil {
				return err
			}
			return w.pass(&l, out)
		})
	}}
}

func (p *Plan) fillQuantiles(w *worker, l *line, buckets []bucket, q float64, n *parser.Call, g Grid) error {
	slices.SortFunc(buckets, func(a, b bucket) int { return cmp.Compare(a.bound, b.bound) })
	for _, b := range buckets {
		l.cover(b.first, b.end(), absent)
	}
	var counts promql.Buckets
	for step := l.first; step < l.end(); step++ {
		counts = counts[:0]
		for i := range buckets {
			if b := &buckets[i]; b.first <= step && step < b.end() && present(b.values[step-b.first]) {
				counts = append(counts, promql.Bucket{UpperBound: b.bound, Count: b.values[step-b.first]})
			}
		}
		if err := w.did(len(buckets)); err != nil {
			return err
		} else if len(counts) == 0 {
			continue
		}
		f, forced, _, least, greatest, most := promql.BucketQuantile(q, counts)
		l.values[step-l.first] = f
		if forced {
			p.noting.Lock()
			p.Annotations.Add(annotations.NewHistogramQuantileForcedMonotonicityInfo("", n.Args[1].PositionRange(), g.at(step), least, greatest, most))
			p.noting.Unlock()
		}
	}
	return nil
}
