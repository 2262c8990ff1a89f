package traceql

import (
	"maps"
	"math"
	"slices"
	"time"

	"pail/internal/base/wire"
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

// Write encodes g for another node.
func (g Group) Write(w *wire.Writer) {
	WriteValues(g.By, w)
	wire.WriteList(w, g.Cells, Cell.write)
}

// ReadGroup reads what Group.Write wrote.
func ReadGroup(r *wire.Reader) Group { return Group{ReadValues(r), wire.ReadList(r, readCell)} }

func (c Cell) write(w *wire.Writer) {
	w.Int(int64(c.Point))
	for _, f := range [...]float64{c.Bucket, c.Count, c.Sum, c.Min, c.Max} {
		w.Fixed(math.Float64bits(f))
	}
}

func readCell(r *wire.Reader) Cell {
	float := func() float64 { return math.Float64frombits(r.Fixed()) }
	return Cell{int(r.Int()), float(), float(), float(), float(), float()}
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
