package block

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"pail/internal/base/keys"
	"pail/internal/columns"
	"pail/internal/metrics/series"
	"pail/internal/signal"
)

// directory is all that a row group says of its rows but their points, in the form in which it is cached.
// Each distinct pair is in it once, so a matcher runs once for each value of its label.
type directory struct {
	families []familyRows
	labels   map[string][]uint32 // the numbers of each label's pairs, in the order of their text
	pairs    columns.Strings
	within   []rowRange // by pair: the rows that have it lie there
	numbers  []uint32   // the pairs of one row after another
	rows     []listedRow
}

type rowRange struct{ first, end int32 }

type familyRows struct {
	series.Family
	rowRange
	jobKeys keys.Range
	strands series.Strands
}

type listedRow struct {
	id               series.StrandID
	minTime, maxTime int64
	points           int32
	end              uint32 // of its numbers
}

func (d *directory) numbersOf(row int32) []uint32 {
	var start uint32
	if row > 0 {
		start = d.rows[row-1].end
	}
	return d.numbers[start:d.rows[row].end]
}

func (d *directory) pair(number uint32) series.Pair { return d.pairs.At(int(number)) }

func (d *directory) appendPairs(dst []series.Pair, row int32) []series.Pair {
	for _, number := range d.numbersOf(row) {
		dst = append(dst, d.pair(number))
	}
	return dst
}

// appendNeeded appends all pairs if needs is nil.
func (d *directory) appendNeeded(dst []series.Pair, row int32, known *series.Needed, needs func(series.Pair) bool) []series.Pair {
	if needs == nil {
		return d.appendPairs(dst, row)
	}
	known.Use(d, len(d.within))
	for _, number := range d.numbersOf(row) {
		if known.May(int(number)) {
			dst = known.Append(dst, int(number), d.pair(number), needs)
		}
	}
	return dst
}

func (d *directory) size() int64 {
	const labelBytes, familyBytes, pairBytes, rowBytes = 96, 112, 16, 40
	size := labelBytes*len(d.labels) + pairBytes*len(d.within) + 4*cap(d.numbers) + rowBytes*cap(d.rows)
	for i := range d.families {
		size += familyBytes + len(d.families[i].Name) + len(d.families[i].Job)
	}
	return d.pairs.Size() + int64(size)
}

// lister makes a directory.
type lister struct {
	directory
	keyer
	distinct columns.Interner
	hashes   []uint64 // by pair
	rests    []uint32
	splitter series.Splitter
	pairs    []series.Pair // of the last row, and their numbers
	current  []uint32
}

func newDirectory(h *keys.Hasher, rows *vectors) (*directory, error) {
	l := lister{keyer: keyer{hasher: h}}
	l.labels = map[string][]uint32{}
	l.rows = make([]listedRow, 0, rows[labelsColumn].Len())
	var family series.Family
	for row := range cap(l.rows) {
		if row == 0 || rows.entries(row) != rows.entries(row-1) {
			var err error
			if family, err = rows.family(row, &family); err != nil {
				return nil, err
			}
			if row == 0 || family != l.families[len(l.families)-1].Family {
				l.families = append(l.families, familyRows{Family: family, rowRange: rowRange{first: int32(row)}, jobKeys: l.keysOf(&family)})
			}
		}
		points := rows[pointsColumn].Ints[row]
		if points < 1 || points > series.MaxPoints {
			return nil, damaged("rows", errors.New("one has an impossible number of points"))
		}
		id := l.addSet(rows[labelsColumn].Bytes(row))
		l.rows = append(l.rows, listedRow{id, rows[minTimeColumn].Ints[row], rows[maxTimeColumn].Ints[row], int32(points), uint32(len(l.numbers))})
	}
	l.directory.pairs = columns.Strings{Data: slices.Clone(l.distinct.Data), Offsets: slices.Clone(l.distinct.Offsets)}
	for _, numbers := range l.labels {
		slices.SortFunc(numbers, func(a, b uint32) int { return bytes.Compare(l.pair(a), l.pair(b)) })
	}
	return new(l.directory), nil
}

// addSet numbers the pairs of the next row, and returns its id.
func (l *lister) addSet(set []byte) series.StrandID {
	row := int32(len(l.rows))
	count := l.splitter.Next(set, func(place int, p series.Pair) {
		if place == len(l.pairs) {
			l.pairs, l.current = append(l.pairs, nil), append(l.current, 0)
		}
		l.pairs[place], l.current[place] = p, l.number(p)
	})
	l.pairs, l.current = l.pairs[:count], l.current[:count]
	l.numbers = append(l.numbers, l.current...)
	var sum, mark uint64
	var rest uint32
	for i, p := range l.pairs {
		number := l.current[i]
		if l.within[number].end <= l.families[len(l.families)-1].first { // another family may be another tenant's, with another seed
			l.hashes[number], l.rests[number] = p.Hash(l.seed), p.Rest(l.seed)
		}
		l.within[number].end = row + 1
		if rest ^= l.rests[number]; p.IsSource() {
			mark = series.Mark(l.hashes[number])
		} else {
			sum += l.hashes[number]
		}
	}
	family := &l.families[len(l.families)-1]
	family.end = row + 1
	family.strands = max(family.strands, series.StrandsOf(l.pairs))
	return series.StrandID{ID: series.IDOfSum(sum, l.seed) ^ mark, Rest: rest}
}

func (l *lister) number(p series.Pair) uint32 {
	number := uint32(l.distinct.Add(p))
	if int(number) == len(l.within) {
		name, _ := p.Split()
		l.labels[string(name)] = append(l.labels[string(name)], number)
		l.within = append(l.within, rowRange{first: int32(len(l.rows))})
		l.hashes, l.rests = append(l.hashes, 0), append(l.rests, 0)
	}
	return number
}

// verdicts has a weight for each pair of a directory. A row matches if its weights add up to the required sum, and it lies in the range.
type verdicts struct {
	weights  []int8
	required int
	rowRange
}

func (d *directory) judge(ctx context.Context, f *series.Filter) (verdicts, error) {
	v := verdicts{required: f.Required(), rowRange: rowRange{0, int32(len(d.rows))}}
	if f.JudgesPairs() {
		v.weights = make([]int8, len(d.within))
	}
	for _, c := range f.Others() {
		found := rowRange{v.end, v.first}
		for _, number := range d.candidates(&c) {
			rows := d.within[number]
			if rows.end <= v.first || v.end <= rows.first {
				continue
			}
			switch matches, err := c.MatchesPair(ctx, d.pair(number)); {
			case err != nil:
				return v, err
			case !matches:
				v.weights[number] = -1
			case c.Required():
				v.weights[number] = 1
				found = rowRange{min(found.first, rows.first), max(found.end, rows.end)}
			}
		}
		if c.Required() {
			v.rowRange = rowRange{max(v.first, found.first), min(v.end, found.end)}
		}
	}
	return v, nil
}

// candidates returns the pairs that a condition must judge. Any other leaves its rows short of the required sum.
func (d *directory) candidates(c *series.Condition) []uint32 {
	numbers := d.labels[c.Label()]
	search := func(text []byte) (int, bool) {
		return slices.BinarySearchFunc(numbers, text, func(n uint32, text []byte) int { return bytes.Compare(d.pair(n), text) })
	}
	if c.Beginning != nil {
		first, _ := search(c.Beginning)
		end, _ := search(append(slices.Clip(c.Beginning), lastText...))
		return numbers[first:end]
	}
	if c.Only == nil || !c.Required() || 8*len(c.Only) > len(numbers) {
		return numbers
	}
	var found []uint32
	for _, value := range c.Only {
		pair := series.AppendPair(make([]byte, 0, 128), []byte(c.Label()), []byte(value))
		if i, has := search(pair); has {
			found = append(found, numbers[i])
		}
	}
	return found
}

func (v *verdicts) pass(numbers []uint32) bool {
	sum := 0
	for i := 0; i < len(numbers) && v.weights != nil; i++ {
		sum += int(v.weights[numbers[i]])
	}
	return sum == v.required
}

// match visits the rows of a view that match a filter and overlap its span of time.
func (d *directory) match(ctx context.Context, view *signal.View, f *series.Filter, visit func(family *familyRows, row int32) error) error {
	v, err := d.judge(ctx, f)
	for i := 0; i < len(d.families) && err == nil; i++ {
		family := &d.families[i]
		var matches bool
		matches, err = matchesFamily(ctx, view.Tenant, f, &family.Family)
		for row := max(family.first, v.first); matches && row < min(family.end, v.end) && err == nil; row++ {
			r := &d.rows[row]
			if r.maxTime >= f.MinTime && f.MaxTime >= r.minTime && v.pass(d.numbersOf(row)) && view.Keys.Contains(series.Key(family.jobKeys, r.id.ID)) {
				err = visit(family, row)
			}
		}
	}
	return err
}

func matchesFamily(ctx context.Context, tenant string, f *series.Filter, family *series.Family) (bool, error) {
	if family.Tenant != tenant || family.Stream != f.Stream {
		return false, nil
	}
	if ok, err := f.Name.Matches(ctx, family.Name); !ok {
		return false, err
	}
	return f.Job.Matches(ctx, family.Job)
}
