package block

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"pail/internal/columns"
	"pail/internal/metrics/series"
)

// gathered is a series of a flush: its id, and where its set is.
type gathered struct {
	id         series.StrandID
	start, end int
}

// seriesList numbers the series of one family, and puts them in the order of their sets.
type seriesList struct {
	all  []gathered
	sets []byte
	// table finds a series by linear probing. It holds numbers plus one, and its length is a power of two.
	table []uint32
	// order has a series' number in the low half of each item. The high half is for sorting.
	order []uint64
	pacer pacer
}

const leastTable = 64

func (l *seriesList) reset() { l.all, l.sets, l.table = l.all[:0], l.sets[:0], l.table[:0] }

func (l *seriesList) set(number int) []byte { return l.sets[l.all[number].start:l.all[number].end] }

// entry returns that of the table which holds an id, or the free one where it belongs.
func (l *seriesList) entry(id series.StrandID) *uint32 {
	for i := int(id.ID >> 32); ; i++ { // the low half is the key, which a shard narrows
		if e := &l.table[i&(len(l.table)-1)]; *e == 0 || l.all[*e-1].id == id {
			return e
		}
	}
}

// number returns that of a series, trying a guess first. It asks for the pairs of a new one.
func (l *seriesList) number(id series.StrandID, guess int, pairs func() []series.Pair) int {
	if guess < len(l.all) && l.all[guess].id == id {
		return guess
	}
	if 2*len(l.all) >= len(l.table) {
		size := max(leastTable, 4*len(l.table))
		l.table = slices.Grow(l.table[:0], size)[:size]
		clear(l.table)
		for number := range l.all {
			*l.entry(l.all[number].id) = uint32(number + 1)
		}
	}
	e := l.entry(id)
	if *e == 0 {
		start := len(l.sets)
		l.sets = series.AppendSet(l.sets, pairs())
		l.all = append(l.all, gathered{id, start, len(l.sets)})
		*e = uint32(len(l.all))
	}
	return int(*e - 1)
}

// sorted returns the numbers, each in the low half of an item.
func (l *seriesList) sorted(ctx context.Context) ([]uint64, error) {
	l.order = l.order[:0]
	for number := range l.all {
		l.order = append(l.order, uint64(number))
	}
	return l.order, l.sort(ctx, l.order, 0, 0)
}

func numberIn(item uint64) int { return int(uint32(item)) }

// sort orders some series whose sets begin with so many equal bytes. The sets of a family are long and differ in few places,
// so it skips what all have in common, sorts by the next four bytes as integers, and goes on among those that are still equal.
func (l *seriesList) sort(ctx context.Context, items []uint64, equal, depth int) error {
	const few, many, maxDepth, keyBytes = 4, 1 << 14, 16, 4
	rest := func(item uint64) []byte {
		set := l.set(numberIn(item))
		return set[min(equal, len(set)):]
	}
	compare := func(a, b uint64) int { return bytes.Compare(rest(a), rest(b)) }
	if len(items) <= few {
		slices.SortFunc(items, compare)
		return nil
	}
	if depth == maxDepth {
		return columns.Sort(ctx, items, compare)
	}
	common := rest(items[0])
	for _, item := range items[1:] {
		common = common[:series.CommonPrefix(common, rest(item))]
	}
	equal += len(common)
	for i, item := range items {
		key := rest(item)
		if len(key) < keyBytes { // no set is the beginning of another, so the zeros after one decide nothing
			key = append(make([]byte, 0, keyBytes), key...)[:keyBytes]
		}
		items[i] = uint64(binary.BigEndian.Uint32(key))<<32 | uint64(numberIn(item))
	}
	if len(items) < many {
		slices.Sort(items)
	} else if err := columns.Sort(ctx, items, cmp.Compare); err != nil {
		return err
	}
	for len(items) > 0 {
		n := 1
		for n < len(items) && items[n]>>32 == items[0]>>32 {
			n++
		}
		if n > 1 {
			if err := cmp.Or(l.pacer.did(ctx, n*rowBytes), l.sort(ctx, items[:n], equal+keyBytes, depth+1)); err != nil {
				return err
			}
		}
		items = items[n:]
	}
	return nil
}
