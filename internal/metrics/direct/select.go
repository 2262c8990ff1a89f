package direct

import (
	"context"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql/parser"

	"pail/internal/metrics/series"
)

// samples takes the points of a series, which it must not change, from several workers at once.
type samples func(w *worker, pairs []series.Pair, c *series.Columns) error

// scanOf gives some series to one sink, and any rows to the other.
type scanOf = func(context.Context, samples, rowSink) error

// ReadsCounter reports whether a function takes any fall of a series for a reset.
func ReadsCounter(function string) bool {
	return function == "rate" || function == "increase" || function == "irate" || function == "resets"
}

// selector returns the term of a selector, but for its run, and the scan of the points that lie up to some time before its steps.
func (p *Plan) selector(n *parser.VectorSelector, g Grid, width int64, counter, sparse bool) (term, scanOf) {
	if n.Timestamp != nil || n.Anchored || n.Smoothed {
		return term{}, nil
	}
	offset := n.OriginalOffset.Milliseconds()
	s := series.Selector{MinTime: g.Start - g.Before - offset - width + 1, MaxTime: g.at(g.Steps-1) + g.After - offset, Matchers: n.LabelMatchers, Counter: counter, Workers: len(p.workers), Columns: true}
	if sparse && g.Steps > 1 {
		s.Stride = g.Step
	} else if sparse {
		s.Stride = width
	}
	t := term{selector: &s, sameness: new(sameness), rows: new(rowTarget), mixed: true}
	if names := s.Only(model.MetricNameLabel); len(names) == 1 {
		t.name, t.mixed, t.sameness.name = names[0], false, names[0]
	}
	refusesDeltas := counter || p.counting
	return t, func(ctx context.Context, out samples, outRows rowSink) error {
		s := s
		s.Rows = g.Steps <= maxRowSteps
		memory := p.account()
		defer memory.release()
		families := newEach[family](p)
		columns := newEach[ownColumns](p)
		return p.store.Scan(ctx, s, func(ctx context.Context, number int, one *series.Series) error {
			if one.Rows != nil {
				if err := t.sameness.takeRows(one, &s); err != nil {
					return err
				}
				w := p.worker(ctx, number)
				return outRows(w, families.of(w).pairsOf(one), one.Rows)
			}
			if len(one.Blobs) > 0 {
				return ErrHistograms
			}
			if len(one.Deltas) > 0 && refusesDeltas || slices.ContainsFunc(one.Pairs, isKind) {
				return ErrIrregular
			}
			t.sameness.series.Add(1)
			if one.ToldApart {
				p.ToldApart.Store(true)
			}
			if !one.AsStored || one.Doubt != 0 || one.Suspect {
				if err := t.sameness.breaks(); err != nil {
					return err
				}
			}
			w := p.worker(ctx, number)
			c := one.Columns
			if c == nil {
				c = &columns.of(w).Columns
				if err := columns.of(w).set(one.Floats, memory); err != nil {
					return err
				}
			}
			if t.sameness.hasFewOld(len(c.Times), func(i int) int64 { return c.Times[i] }) {
				if err := t.sameness.checkBeginning(c.Times, c.Values(), s.Counter); err != nil {
					return err
				}
			}
			t.sameness.noteSpacing(c.Times)
			return out(w, families.of(w).pairsOf(one), c)
		})
	}
}

// ownColumns holds floats that came in another form.
type ownColumns struct {
	series.Columns
	paid int // points
}

func (c *ownColumns) set(floats []series.Float, memory *account) error {
	more := max(len(floats)-c.paid, 0)
	c.paid += more
	err := memory.add(series.ColumnBytes * more)
	if err == nil {
		c.Set(floats)
	}
	return err
}

// isKind reports whether a label is one that functions drop with the name.
func isKind(p series.Pair) bool { return typeLabel.names(p) || unitLabel.names(p) }

// family has the pairs of the name and the job that a scan is at, and room for the rest.
type family struct {
	name, job string
	pairs     []series.Pair
	text      []byte // of the first two
}

func (f *family) pairsOf(s *series.Series) []series.Pair {
	if s.Name != f.name || s.Job != f.job {
		*f = family{s.Name, s.Job, slices.Grow(f.pairs[:0], 2+len(s.Pairs)), slices.Grow(f.text[:0], 32+len(s.Name)+len(s.Job))}
		f.add(model.MetricNameLabel, s.Name)
		f.add(model.JobLabel, s.Job)
	}
	all := append(f.pairs, s.Pairs...) //nolint:gocritic // f keeps the room
	f.pairs = all[:len(f.pairs)]
	return all
}

func (f *family) add(name, value string) {
	if value != "" {
		start := len(f.text)
		f.text = series.AppendPair(f.text, []byte(name), []byte(value))
		f.pairs = append(f.pairs, f.text[start:])
	}
}

// latest is a selector without a range.
func (p *Plan) latest(n *parser.VectorSelector, g Grid) term {
	t, scan := p.selector(n, g, p.lookback, p.counting, true)
	if scan == nil {
		return term{}
	}
	g.Start -= n.OriginalOffset.Milliseconds()
	t.run = func(ctx context.Context, out sink) error {
		memory := p.account()
		defer memory.release()
		lines := newEach[windowed](p)
		defer lines.visit((*windowed).release)
		return scan(ctx, func(w *worker, pairs []series.Pair, c *series.Columns) error {
			l := lines.of(w)
			if l.windows == nil {
				l.windows = newWindows(g, p.lookback)
			}
			if err := l.reach(pairs, c, len(c.Times), memory); err != nil {
				return err
			}
			lasts(c, l.windows, 0, l.values) // a staleness marker is absent
			return w.pass(&l.line, out)
		}, latestOfRows(g, p.lookback, t.rows, memory, out))
	}
	return t
}

// windowed is a line that has a value for each window of a series.
type windowed struct {
	line
	windows *windows
}

func (l *windowed) release() { l.windows.release() }

// reach finds the windows of the first samples of a series. It does not set their values.
func (l *windowed) reach(pairs []series.Pair, c *series.Columns, samples int, memory *account) error {
	l.pairs = pairs
	l.values = l.values[:0]
	if samples == 0 {
		return nil
	}
	if err := l.windows.find(c, samples, memory); err != nil {
		return err
	}
	l.first = l.windows.firstStep
	return resize(&l.values, len(l.windows.firsts), valueBytes, memory)
}
