package traceql

import (
	"cmp"
	"context"
	"math"
	"slices"
	"unsafe"

	"pail/internal/base/round"
	"pail/internal/sched"
)

// Cell is some samples of a group at one point and in one bucket.
type Cell struct {
	Point int
	Count float64
	// Low and High are the least and the greatest sample. For a function that adds them up, both are the sum.
	Low, High float64
}

const cellBytes = int(unsafe.Sizeof(Cell{}))

// folding says which samples of a point share a cell, and what it keeps of them.
type folding uint8

const (
	toExtremes folding = iota
	toSum
	toQuantileBuckets
	toPowersOfTwo
)

var foldings = map[string]folding{sumOverTime: toSum, avgOverTime: toSum, quantileOverTime: toQuantileBuckets, histogramOverTime: toPowersOfTwo}

// bucketBits are a float's sign, its exponent and seven bits of its fraction. So the samples of a quantile's bucket are within a 128th of each other.
const bucketBits = 19

// bucketOf returns the same number for the samples that the function need not tell apart. Those are all between two values.
func (f folding) bucketOf(v float64) uint64 {
	switch {
	case f < toQuantileBuckets || v == 0:
		return 0
	case f == toQuantileBuckets:
		return math.Float64bits(v) >> (64 - bucketBits)
	case v < 0:
		return 0
	}
	return powerOf(upperBound(v))
}

// upperBound returns where the bucket of a histogram ends that has a sample.
func upperBound(v float64) float64 {
	fraction, exponent := math.Frexp(max(v, 0))
	if fraction > 0.5 && fraction < 1 {
		return math.Ldexp(1, exponent)
	}
	return max(v, 0)
}

// powerOf numbers the powers of two and infinity, from one up.
func powerOf(bound float64) uint64 {
	const least, greatest = -1074, 1024
	return uint64(min(math.Ilogb(bound), greatest) - least + 1)
}

// join adds a cell to another of its point and bucket.
func (f folding) join(to *Cell, c Cell) {
	to.Count += c.Count
	if f == toSum {
		to.Low += c.Low
		to.High = to.Low
	} else {
		to.Low, to.High = min(to.Low, c.Low), max(to.High, c.High)
	}
}

func compareCells(a, b Cell) int {
	if a.Point != b.Point {
		return a.Point - b.Point
	}
	return cmp.Compare(a.Low, b.Low)
}

// fold sorts the cells that a group has been given since it was last folded, and joins those of one point and bucket.
func (t *Table) fold(g *Group) {
	if g.folded == len(g.Cells) {
		return
	}
	later := g.Cells[g.folded:]
	slices.SortFunc(later, compareCells)
	earlier := slices.Clone(g.Cells[:g.folded])
	all := g.Cells[:0] // which never overtakes later
	var lastBucket uint64
	for len(earlier)+len(later) > 0 {
		var c Cell
		if len(later) == 0 || len(earlier) > 0 && compareCells(earlier[0], later[0]) <= 0 {
			c, earlier = earlier[0], earlier[1:]
		} else {
			c, later = later[0], later[1:]
		}
		bucket := t.metric.folding.bucketOf(c.Low)
		if last := len(all) - 1; last >= 0 && all[last].Point == c.Point && bucket == lastBucket {
			t.metric.folding.join(&all[last], c)
		} else {
			all, lastBucket = append(all, c), bucket
		}
	}
	g.Cells, g.folded = all, len(all)
}

// addCells folds a group only when it is full, and leaves a third of it free. So each cell is sorted once, and merged a few times.
func (t *Table) addCells(g *Group, cells ...Cell) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.Cells)+len(cells) > cap(g.Cells) {
		t.fold(g)
		if room := len(cells) + len(g.Cells) + len(g.Cells)/2; room > cap(g.Cells) {
			if err := t.chargeLocking(cellBytes * (room - cap(g.Cells))); err != nil {
				return err
			}
			g.Cells = append(make([]Cell, 0, room), g.Cells...)
		}
	}
	g.Cells = append(g.Cells, cells...)
	return nil
}

// foldAll is for when no more samples come.
func (t *Table) foldAll(ctx context.Context) error {
	const atOnce = 16
	unfolded := slices.DeleteFunc(slices.Clone(t.groups), func(g *Group) bool { return len(g.Cells) == g.folded })
	shares := slices.Collect(slices.Chunk(unfolded, 1+len(unfolded)/atOnce))
	return round.Each(ctx, shares, atOnce, func(ctx context.Context, groups []*Group) error {
		for _, g := range groups {
			if err := sched.Yield(ctx); err != nil {
				return err
			}
			t.fold(g)
		}
		return nil
	})
}
