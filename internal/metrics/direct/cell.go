package direct

import (
	"math"

	"github.com/prometheus/prometheus/promql/parser"

	"pail/internal/base/wire"
)

// Cell aggregates the floats of one group and step. A sum keeps what rounding
// has lost, as the engine's does, so that it is as exact in parts as whole.
type Cell struct{ Value, Lost, Count float64 }

const cellBytes = 24

// Add takes a sample into a sum, an avg, a count, a group, a min or a max.
func (c *Cell) Add(op parser.ItemType, f float64) {
	switch {
	case op == parser.SUM || op == parser.AVG:
		c.addToSum(f)
	case c.Count == 0, op == parser.MAX && c.Value < f, op == parser.MIN && c.Value > f, math.IsNaN(c.Value):
		c.Value = f
	}
	c.Count++
}

func (c *Cell) addToSum(f float64) {
	sum, lost := AddExactly(c.Value, f)
	c.Value = sum
	c.Lost += lost
}

// addAll is Add for the samples of a line.
func addAll(op parser.ItemType, cells []Cell, values []float64) {
	cells = cells[:len(values)]
	if op != parser.SUM && op != parser.AVG {
		for i, f := range values {
			if present(f) {
				cells[i].Add(op, f)
			}
		}
		return
	}
	for i, f := range values {
		if c := &cells[i]; present(f) {
			c.addToSum(f)
			c.Count++
		}
	}
}

// Join takes in another cell's samples.
func (c *Cell) Join(op parser.ItemType, o Cell) {
	if o.Count > 0 {
		c.Add(op, o.Value)
		c.Lost += o.Lost
		c.Count += o.Count - 1
	}
}

// Result is the count for a group too. The average of values whose sum overflows is not the engine's.
func (c *Cell) Result(op parser.ItemType) float64 {
	switch {
	case op == parser.COUNT || op == parser.GROUP:
		return c.Count
	case op == parser.SUM && Finite(c.Value+c.Lost):
		return c.Value + c.Lost
	case op == parser.AVG && Finite(c.Value+c.Lost):
		rounded, lost := AddExactly(c.Value, c.Lost)
		return rounded/c.Count + lost/c.Count
	}
	return c.Value
}

// Write appends c.
func (c *Cell) Write(w *wire.Writer) {
	w.Uint(uint64(c.Count))
	if c.Count > 0 {
		writeFloat(w, c.Value, 0)
		writeFloat(w, c.Lost, 0)
	}
}

// ReadCell reads what Write wrote.
func ReadCell(r *wire.Reader) Cell {
	if count := r.Uint(); count > 0 {
		return Cell{readFloat(r, 0), readFloat(r, 0), float64(count)}
	}
	return Cell{}
}
