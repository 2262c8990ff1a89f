package tempo

import (
	"cmp"
	"context"
	"time"

	"pail/internal/api"
	"pail/internal/base/refusal"
	"pail/internal/signal"
	"pail/internal/traces/query"
	"pail/internal/traces/span"
	"pail/internal/traces/traceql"
)

// defaultPoints is about how many a range has if the request gives no step.
const defaultPoints = 120

func (c *call) metricOverRange() error {
	w := c.window(now(), anHour)
	chosen := max(time.Duration((w.End-w.Start)/defaultPoints).Round(time.Second), time.Second)
	step := uint64(cmp.Or(c.duration("step"), chosen))
	if step%uint64(time.Millisecond) != 0 {
		c.wrong("step", "a whole number of milliseconds")
	}
	// The points are at multiples of the step, and each is of a whole step, so that a graph does not change as its range moves.
	first, last := (w.Start+step-1)/step, (w.End+step-1)/step
	if last-first >= traceql.MaxPoints {
		c.fail(refusal.OverLimit.Errorf("the query passes the limit of %d points in a series: use a longer step", traceql.MaxPoints))
	}
	w = span.Window{End: last * step}
	if first > 0 {
		w.Start = (first-1)*step + 1
	}
	return c.measure(w, traceql.Grid{First: first * step, Step: step, Points: int(last-first) + 1}, func(w *api.JSONWriter, points []traceql.Point) {
		w.Raw(`"samples":`)
		writeList(w, points, writePoint)
	})
}

func (c *call) metricAtInstant() error {
	w := c.window(c.time("time", now()), anHour)
	if w.Start == w.End {
		c.fail(refusal.Invalid.Errorf("parameter end must be after start"))
	}
	return c.measure(w, traceql.Grid{First: w.End, Step: w.End - w.Start, Points: 1}, func(w *api.JSONWriter, points []traceql.Point) {
		w.Raw(`"value":`)
		w.Double(points[0].Value)
	})
}

func (c *call) measure(window span.Window, grid traceql.Grid, writePoints func(*api.JSONWriter, []traceql.Point)) error {
	q := c.parse(c.text())
	var all []traceql.Series
	err := c.read(func(ctx context.Context, sc signal.Scanner) (err error) {
		all, err = query.Measure(ctx, sc, q, window, grid)
		return err
	})
	if err != nil {
		return err
	}
	return replyWithList(c, "series", all, func(w *api.JSONWriter, s traceql.Series) {
		w.Raw(`{"labels":`)
		writeList(w, s.Labels, writeLabel)
		w.Raw(",")
		writePoints(w, s.Points)
		w.Raw("}")
	})
}

func writePoint(w *api.JSONWriter, p traceql.Point) {
	w.Raw(`{"timestampMs":"`)
	w.Uint(p.Time / uint64(time.Millisecond))
	w.Raw(`","value":`)
	w.Double(p.Value)
	w.Raw("}")
}
