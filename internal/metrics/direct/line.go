package direct

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/value"

	"pail/internal/metrics/series"
)

// span has something for each of some steps that follow each other. A series that
// lives for an hour of a week then takes the memory and the time of an hour.
type span[T any] struct {
	first  int
	values []T
}

func (s *span[T]) end() int { return s.first + len(s.values) }

func (s *span[T]) between(first, end int) []T { return s.values[first-s.first : end-s.first] }

// cover widens s to some steps, with a value for those that are new. It returns how many more it has room for.
func (s *span[T]) cover(first, end int, fill T) int {
	if len(s.values) == 0 {
		s.first = first
	}
	if first >= s.first && end <= s.end() {
		return 0
	}
	old := *s
	if first < old.first { // with room to spare, so that lines in any order take linear time
		s.first = max(min(first, old.first-len(old.values)/4), 0)
		s.values = append(slices.Repeat([]T{fill}, old.first-s.first), old.values...)
	}
	if more := end - s.end(); more > 0 {
		s.values = slices.Grow(s.values, more)[:end-s.first]
		added := s.values[len(s.values)-more:]
		for i := range added {
			added[i] = fill
		}
	}
	return cap(s.values) - cap(old.values)
}

// line is a series at the steps of a grid. Its pairs begin with its name and then its job, if it has those.
// Whoever is given a line may change its fields and its values, but not the list of its pairs, and must keep nothing.
type line struct {
	pairs []series.Pair
	span[float64]
}

// absent is a line's value where it has no sample. No arithmetic gives these bits.
var absent = math.Float64frombits(value.StaleNaN)

func present(f float64) bool { return math.Float64bits(f) != value.StaleNaN }

func (l *line) count() (samples int) {
	for _, f := range l.values {
		if present(f) {
			samples++
		}
	}
	return samples
}

func (l *line) appendPoints(floats []series.Float, g Grid) []series.Float {
	for i, f := range l.values {
		if present(f) {
			floats = append(floats, series.Float{T: g.at(l.first + i), F: f})
		}
	}
	return floats
}

// label is how all pairs with some name begin.
type label string

func labelOf(name string) label {
	pair := series.AppendPair(make([]byte, 0, 32), []byte(name), nil)
	return label(pair[:len(pair)-1])
}

func (l label) names(p series.Pair) bool {
	return len(p) > len(l) && p[1] == l[1] && string(p[:len(l)]) == string(l)
}

var (
	nameLabel = labelOf(model.MetricNameLabel)
	jobLabel  = labelOf(model.JobLabel)
	typeLabel = labelOf(model.MetricTypeLabel)
	unitLabel = labelOf(model.MetricUnitLabel)

	senderLabels = [...]label{labelOf(series.HiddenLabels[series.Scope]), labelOf(series.HiddenLabels[series.Sender])}
)

func (l *line) named() bool { return len(l.pairs) > 0 && nameLabel.names(l.pairs[0]) }

func (l *line) dropName() {
	if l.named() {
		l.pairs = l.pairs[1:]
	}
}

// insert adds a pair to a list that is the line's own.
func (l *line) insert(p series.Pair) {
	at, _ := slices.BinarySearchFunc(l.pairs, p, comparePairs)
	l.pairs = slices.Insert(l.pairs, at, p)
}

// comparePairs gives the order of a line's pairs.
func comparePairs(a, b series.Pair) int {
	rank := func(p series.Pair) int {
		return slices.IndexFunc([]label{jobLabel, nameLabel}, func(l label) bool { return l.names(p) })
	}
	first, _ := a.Split()
	second, _ := b.Split()
	return cmp.Or(rank(b)-rank(a), bytes.Compare(first, second))
}

// choice keeps some labels, or all but those.
type choice struct {
	only   bool
	labels []label
}

func choiceOf(only bool, names ...string) choice {
	c := choice{only: only}
	for _, name := range names {
		c.labels = append(c.labels, labelOf(name))
	}
	return c
}

// groupingOf is the choice of by and on, or of without and ignoring.
func groupingOf(only bool, names []string) choice {
	c := choiceOf(only, names...)
	if !only {
		c.labels = append(c.labels, nameLabel)
	}
	return c
}

func (c choice) lists(p series.Pair) bool {
	for _, l := range c.labels {
		if l.names(p) {
			return true
		}
	}
	return false
}

func (c choice) appendTo(dst, pairs []series.Pair) []series.Pair {
	for _, p := range pairs {
		if c.lists(p) == c.only {
			dst = append(dst, p)
		}
	}
	return dst
}
