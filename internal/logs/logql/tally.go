package logql

import (
	"bytes"
	"context"
	"slices"

	"pail/internal/base/refusal"
	"pail/internal/logs/logql/pipeline"
	"pail/internal/logs/logql/syntax"
)

func (s *scan) table(ctx context.Context) ([]byte, error) {
	s.selection.Lines = s.fold == foldBytes
	s.selection.OnlyLengths = true
	s.selection.AllMetadata = s.grouping.Without && !s.streamsOnly
	s.selection.WholeSeconds = s.fold == foldCount && s.windows.endOnWholeSeconds()
	var names []string
	if !s.grouping.Without && !s.streamsOnly {
		names = s.grouping.Names
		s.selection.SomeLabels = true
		s.selection.TakesFields = s.fold < foldFirst
	}
	if s.fold >= foldFirst {
		s.selection.Ordered = true
		names = append(slices.Clip(names), pipeline.PlaceName, pipeline.DelayName)
	}
	var shared *stripes
	if s.anySeries && s.fold != foldValues {
		shared = newStripes(s.request, s.source.Charge)
	}
	tallies, err := collect(ctx, s, names, func(w worker) *tally {
		return &tally{scan: s, worker: w, shared: shared, table: newTable(s.request, s.source.Charge), counts: newHistograms(s.windows), series: -1, sliceMin: 1}
	})
	if err != nil {
		return nil, err
	}
	if len(tallies) == 0 {
		return newTable(s.request, s.source.Charge).encode(), nil
	}
	var tables []*table
	for _, t := range tallies {
		tables = append(tables, t.table)
		if err := t.counts.pourInto(t.table, s.windows); err != nil {
			return nil, err
		}
	}
	if shared != nil && shared.used.Load() {
		return shared.drain(ctx, tables)
	}
	for _, other := range tables[1:] {
		if err := tables[0].absorb(ctx, other.drain(), s.windows); err != nil {
			return nil, err
		}
	}
	return tables[0].drain(), nil
}

// tally adds rows to a table. Neighbouring rows mostly share a slice and a
// series, so it remembers the last of each.
type tally struct {
	*scan
	worker
	table  *table
	counts histograms
	shared *stripes // or nil

	slice              slice
	sliceMin, sliceMax int64
	series             int32
	key, nextKey       []byte
}

// seek moves to the slice of a time, and reports whether any window holds it.
func (t *tally) seek(time int64) bool {
	if time < t.sliceMin || time > t.sliceMax {
		if time < t.windows.origin || time > t.windows.maxTime() {
			return false
		}
		t.slice, t.sliceMin, t.sliceMax = t.windows.sliceAt(time)
	}
	return !t.slice.empty()
}

// shareSeries moves them to the stripes, if they are many.
func (t *tally) shareSeries() error {
	if t.shared == nil || t.table.keys.Len() < manySeries {
		return nil
	}
	if err := t.counts.pourInto(t.table, t.windows); err != nil {
		return err
	}
	t.counts = newHistograms(t.windows)
	t.series = -1
	return t.shared.take(t.table)
}

func (t *tally) consume(ctx context.Context, b *Batch) error {
	if err := t.shareSeries(); err != nil {
		return err
	}
	if t.streamsOnly {
		b = &Batch{Stream: b.Stream, Times: b.Times, Lines: b.Lines, Sorted: b.Sorted, Lengths: b.Lengths}
	}
	t.row.Begin(ctx, b.Stream, b.Shared)
	// If no label that matters is a row's own, one row finds the series for all,
	// and if lines do not matter either, it passes or fails for all.
	stages := t.pipelineOf(b)
	oneSeries := !stages.MakesLabels && (len(b.Pairs) == 0 || !t.grouping.Without && !stages.ReadsAny(b.Pairs))
	oneFate := oneSeries && !stages.ReadsLine
	countRuns := oneFate && t.fold == foldCount
	first, end := 0, len(b.Times)
	if b.Sorted {
		first, _ = slices.BinarySearch(b.Times, t.windows.origin)
		end, _ = slices.BinarySearch(b.Times, t.windows.maxTime()+1)
	}
	for i, known := first, false; i < end; i++ {
		if !t.seek(b.Times[i]) {
			continue
		}
		if kept, err := t.run(b, i, !t.grouping.Without && !t.streamsOnly); err != nil || !kept && oneFate {
			return err
		} else if !kept {
			continue
		}
		if !known {
			if err := t.findSeries(); err != nil {
				return err
			}
			known = oneSeries
		}
		if oneFate && t.fold <= foldBytes {
			if counted, err := t.countRest(b, i); counted || err != nil {
				return err
			}
		}
		if oneFate && foldSum <= t.fold && t.fold <= foldValues {
			return t.repeatSample(b.Times[i:end])
		}
		p := t.sample()
		if len(b.Lengths) > 0 {
			p.value = float64(b.Lengths[i])
		}
		for ; countRuns && i+1 < len(b.Times) && t.sliceMin <= b.Times[i+1] && b.Times[i+1] <= t.sliceMax; i++ {
			p.count++
		}
		if err := t.table.put(t.series, t.slice, p); err != nil {
			return err
		}
	}
	return nil
}

// repeatSample adds the present row's value at each of some times.
func (t *tally) repeatSample(times []int64) error {
	for _, time := range times {
		if !t.seek(time) {
			continue
		}
		if err := t.table.put(t.series, t.slice, partial{count: 1, value: t.row.Value, time: time}); err != nil {
			return err
		}
	}
	return nil
}

// countRest adds the rows from one on to the present series, if that has a histogram.
func (t *tally) countRest(b *Batch, first int) (counted bool, err error) {
	bins, err := t.counts.of(t.series, t.table)
	if bins != nil && b.Sorted {
		t.counts.addSorted(bins, b.Times[first:], b.Lengths[min(first, len(b.Lengths)):])
	} else if bins != nil {
		t.counts.add(bins, b.Times[first:], b.Lines[min(first, len(b.Lines)):])
	}
	return bins != nil, err
}

func (t *tally) sample() partial {
	if t.fold == foldBytes {
		return partial{count: 1, value: float64(len(t.row.Line))}
	}
	p := partial{count: 1, value: t.row.Value, time: t.row.Time}
	if t.fold >= foldFirst {
		p.fine = float64(t.row.Place())
		p.arrival = t.row.Arrival()
	}
	return p
}

func (t *tally) findSeries() (err error) {
	if t.row.Failed() && !t.countsErrors() {
		return refusal.Invalid.Errorf("pipeline error: %s (%.200s) on a line of a metric query; skip such lines with | %s=\"\"",
			t.row.Get(pipeline.ErrorLabel), t.row.Get(pipeline.DetailsLabel), pipeline.ErrorLabel)
	}
	t.nextKey = t.row.AppendSeries(t.nextKey[:0], t.grouping)
	if err := t.row.Err(); err != nil {
		return err
	}
	if t.series < 0 || !bytes.Equal(t.nextKey, t.key) {
		t.key, t.nextKey = t.nextKey, t.key
		t.series, err = t.table.series(t.key)
	}
	return err
}

// countsErrors reports whether the query asks how many lines failed, by a filter or by its grouping.
func (t *tally) countsErrors() bool {
	groupsByError := !t.grouping.Without && slices.Contains(t.grouping.Names, pipeline.ErrorLabel)
	return t.fold <= foldBytes && (groupsByError || t.pipeline.AsksForErrors)
}

// everyLabel is the grouping that keeps all labels.
var everyLabel = syntax.Grouping{Without: true}
