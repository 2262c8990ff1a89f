package traceql

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"pail/internal/base/wire"
	"pail/internal/sched"
)

// Write encodes f for another node.
func (f Field) Write(w *wire.Writer) {
	w.Byte(byte(f.Intrinsic))
	w.Text(string(f.Scope))
	w.Text(f.Key)
}

// ReadField reads what Field.Write wrote.
func ReadField(r *wire.Reader) Field { return Field{Intrinsic(r.Byte()), Scope(r.Text()), r.Text()} }

func (v Value) write(w *wire.Writer) {
	w.Byte(byte(v.Type))
	w.Int(v.Number)
	w.Text(v.Text)
	WriteValues(v.Items, w)
}

func readValue(r *wire.Reader) Value { return Value{Type(r.Byte()), r.Int(), r.Text(), ReadValues(r)} }

// WriteValues encodes values for another node.
func WriteValues(values []Value, w *wire.Writer) { wire.WriteList(w, values, Value.write) }

// ReadValues reads what WriteValues wrote.
func ReadValues(r *wire.Reader) []Value { return wire.ReadList(r, readValue) }

// Write encodes s for another node.
func (s *Span) Write(w *wire.Writer) {
	w.Fixed(s.ID)
	w.Fixed(s.Parent)
	w.Fixed(s.Start)
	w.Fixed(s.End)
	WriteValues(s.Values, w)
	w.Text(s.Name)
	w.Text(s.Service)
	w.Bool(s.Failed)
	w.Int(int64(s.Kind))
}

// ReadSpan reads what Span.Write wrote.
func ReadSpan(r *wire.Reader) Span {
	return Span{r.Fixed(), r.Fixed(), r.Fixed(), r.Fixed(), ReadValues(r), r.Text(), r.Text(), r.Bool(), int32(r.Int())}
}

func (l Label) write(w *wire.Writer) {
	w.Text(l.Key)
	l.Value.write(w)
}

func readLabel(r *wire.Reader) Label { return Label{r.Text(), readValue(r)} }

// Encode returns the table's groups as a list, for another node.
func (t *Table) Encode(ctx context.Context) ([]byte, error) {
	if err := t.foldAll(ctx); err != nil {
		return nil, err
	}
	var w wire.Writer
	w.Count(len(t.groups))
	for _, g := range t.groups {
		if err := sched.Yield(ctx); err != nil {
			return nil, err
		}
		WriteValues(g.By, &w)
		w.Grow(cellBytes * len(g.Cells))
		w.Count(len(g.Cells))
		point := 0
		for _, c := range g.Cells {
			c.write(&w, point)
			point = c.Point
		}
	}
	return w.B, nil
}

// ReadGroup adds one of the groups that Encode wrote.
func (t *Table) ReadGroup(r *wire.Reader) error {
	by, point := ReadValues(r), 0
	cells := wire.ReadList(r, func(r *wire.Reader) Cell {
		c := readCell(r, point)
		point = c.Point
		return c
	})
	if r.Err() != nil {
		return r.Err()
	}
	return t.merge(by, cells...)
}

// write takes the point of the cell before. A quantile's cells are many, and most have one sample, which is a whole number.
func (c Cell) write(w *wire.Writer, after int) {
	isRange := math.Float64bits(c.Low) != math.Float64bits(c.High)
	w.Count(c.Point - after)
	if !isRange {
		w.Uint(2 * uint64(c.Count))
	} else {
		w.Uint(2*uint64(c.Count) + 1)
		writeNumber(w, c.High)
	}
	writeNumber(w, c.Low)
}

func readCell(r *wire.Reader, after int) Cell {
	point, count := after+int(r.Uint()), r.Uint()
	high := readNumber(r)
	if isRange := count%2 == 1; isRange {
		return Cell{point, float64(count / 2), readNumber(r), high}
	}
	return Cell{point, float64(count / 2), high, high}
}

// writeNumber writes a whole number plus one, or else a zero and the float's bits.
func writeNumber(w *wire.Writer, f float64) {
	if !math.Signbit(f) && f < 1<<53 && f == math.Trunc(f) {
		w.Uint(uint64(f) + 1)
		return
	}
	w.Uint(0)
	w.Fixed(math.Float64bits(f))
}

func readNumber(r *wire.Reader) float64 {
	if whole := r.Uint(); whole > 0 {
		return float64(whole - 1)
	}
	return math.Float64frombits(r.Fixed())
}

// Write encodes s for another node.
func (s *Summary) Write(w *wire.Writer) {
	w.Text(s.RootService)
	w.Text(s.RootName)
	w.Fixed(s.Start)
	w.Int(int64(s.Duration))
	wire.WriteList(w, s.Spansets, Spanset.write)
	w.Count(s.Orphans)
	services := slices.Sorted(maps.Keys(s.Services))
	w.Texts(services)
	for _, service := range services {
		w.Count(s.Services[service].Spans)
		w.Count(s.Services[service].Errors)
	}
}

// ReadSummary reads what Summary.Write wrote.
func ReadSummary(r *wire.Reader) Summary {
	s := Summary{r.Text(), r.Text(), r.Fixed(), time.Duration(r.Int()), wire.ReadList(r, readSpanset), map[string]Tally{}, int(r.Uint())}
	for _, service := range r.Texts() {
		s.Services[service] = Tally{int(r.Uint()), int(r.Uint())}
	}
	return s
}

func (s Spanset) write(w *wire.Writer) {
	wire.WriteList(w, s.Spans, Shown.write)
	w.Count(s.Matched)
	wire.WriteList(w, s.Labels, Label.write)
}

func readSpanset(r *wire.Reader) Spanset {
	return Spanset{wire.ReadList(r, readShown), int(r.Uint()), wire.ReadList(r, readLabel)}
}

func (s Shown) write(w *wire.Writer) {
	w.Fixed(s.ID)
	w.Fixed(s.Start)
	w.Int(int64(s.Duration))
	w.Text(s.Name)
	wire.WriteList(w, s.Labels, Label.write)
}

func readShown(r *wire.Reader) Shown {
	return Shown{r.Fixed(), r.Fixed(), time.Duration(r.Int()), r.Text(), wire.ReadList(r, readLabel)}
}
