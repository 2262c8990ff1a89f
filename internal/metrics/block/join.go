package block

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"pail/internal/base/round"
	"pail/internal/metrics/series"
	"pail/internal/sched"
	"pail/internal/signal"
)

const (
	// parallelReads is how many blocks are opened or scanned at a time.
	parallelReads = 16
	// pieceBytes of rows, each counted with rowBytes more than it has, are well under a millisecond of work.
	pieceBytes = 64 << 10
	rowBytes   = 64
)

// pacer gives way to other work between short pieces of a long job.
type pacer struct{ bytes int }

func (p *pacer) did(ctx context.Context, bytes int) error {
	p.bytes += rowBytes + bytes
	if p.bytes < pieceBytes {
		return nil
	}
	p.bytes = 0
	return sched.Yield(ctx)
}

// joiner reads several blocks as one.
type joiner struct {
	readers []*reader // those with rows left, the oldest block first
	// Of the readers, some stand at the current family, and of those some at the current series.
	inFamily, inSeries []*reader

	set   []byte
	pacer pacer
	visit func(r *Row, newSeries bool) error
}

// join visits the rows of blocks in their order. The rows of one series come in the order of their
// first points. It reads the row groups that choose returns, and the families in some ranges, unless those are nil.
func join(ctx context.Context, blocks []signal.Block, within []Range, choose func(*file) []int, visit func(r *Row, newSeries bool) error) error {
	j := joiner{visit: visit}
	err := j.open(ctx, blocks, choose)
	defer func() {
		for _, r := range j.readers {
			r.close()
		}
	}()
	for err == nil && len(j.readers) > 0 {
		j.inFamily = least(j.inFamily, j.readers, func(a, b *reader) int { return a.Compare(&b.Family) })
		if family := &j.inFamily[0].Family; within != nil {
			if within = from(within, family); len(within) == 0 {
				break
			}
			if family.Compare(&within[0].first) < 0 {
				err = j.skipTo(ctx, &within[0].first)
			}
		}
		for err == nil && len(j.inFamily) > 0 {
			j.inSeries = least(j.inSeries, j.inFamily, func(a, b *reader) int { return bytes.Compare(a.Set, b.Set) })
			err = j.joinSeries(ctx)
		}
	}
	return err
}

// skipTo moves the readers that stand at the current family to a later one.
func (j *joiner) skipTo(ctx context.Context, f *series.Family) error {
	for _, r := range j.inFamily {
		more := true
		for more && r.Compare(f) < 0 {
			r.next = r.familyEnd
			more = r.advance(ctx)
		}
		if r.err != nil {
			return r.err
		}
		if !more {
			j.readers = without(j.readers, r)
			r.close()
		}
	}
	j.inFamily = j.inFamily[:0]
	return nil
}

// open makes a reader at the first row of each block that has any.
func (j *joiner) open(ctx context.Context, blocks []signal.Block, choose func(*file) []int) error {
	j.readers = make([]*reader, len(blocks))
	err := round.Each(ctx, indexes(len(blocks)), parallelReads, func(ctx context.Context, i int) error {
		f, err := open(ctx, blocks[i])
		if err != nil {
			return err
		}
		r := newReader(f, choose(&f))
		if r.advance(ctx) {
			j.readers[i] = r
			return nil
		}
		r.close()
		return r.err
	})
	j.readers = slices.DeleteFunc(j.readers, func(r *reader) bool { return r == nil })
	slices.SortStableFunc(j.readers, func(a, b *reader) int {
		return cmp.Compare(a.file.Block.Contents().MaxTime, b.file.Block.Contents().MaxTime)
	})
	return err
}

func indexes(n int) []int {
	all := make([]int, n)
	for i := range all {
		all[i] = i
	}
	return all
}

// least replaces the contents of dst with the readers that compare lowest.
func least(dst, readers []*reader, compare func(a, b *reader) int) []*reader {
	dst = append(dst[:0], readers[0])
	for _, r := range readers[1:] {
		order := compare(r, dst[0])
		if order < 0 {
			dst = dst[:0]
		}
		if order <= 0 {
			dst = append(dst, r)
		}
	}
	return dst
}

func (j *joiner) joinSeries(ctx context.Context) error {
	j.set = append(j.set[:0], j.inSeries[0].Set...)
	queue := j.inSeries
	for i := len(queue) - 2; i >= 0; i-- {
		sink(queue[i:])
	}
	for first := true; len(queue) > 0; first = false {
		r := queue[0]
		if err := j.visit(&r.Row, first); err != nil {
			return err
		}
		if err := j.pacer.did(ctx, len(r.Set)+len(r.Values)+r.Len()); err != nil {
			return err
		}
		more := r.advance(ctx)
		if r.err != nil {
			return r.err
		}
		if !more {
			j.readers = without(j.readers, r)
			r.close()
		}
		switch {
		case !more || r.newFamily:
			j.inFamily = without(j.inFamily, r)
			queue = queue[1:]
		case !bytes.Equal(r.Set, j.set):
			queue = queue[1:]
		default:
			sink(queue)
		}
	}
	return nil
}

// sink moves the first reader to its place among the others, which are in the order of their rows' first points.
func sink(queue []*reader) {
	for i := 1; i < len(queue) && queue[i].startsBefore(&queue[i-1].Row); i++ {
		queue[i-1], queue[i] = queue[i], queue[i-1]
	}
}

func without(readers []*reader, r *reader) []*reader {
	i := slices.Index(readers, r)
	return append(readers[:i], readers[i+1:]...)
}

// position is a point's place among the normal points of its series. Any number of
// exemplars or deltas may share a timestamp, so theirs includes their data.
type position struct {
	time int64
	data []byte
}

// compare agrees with series.Points.Normalize.
func (p position) compare(o position) int {
	if p.time != o.time {
		return cmp.Compare(p.time, o.time)
	}
	return bytes.Compare(o.data, p.data)
}

func (r *Row) startsBefore(o *Row) bool {
	return r.MinTime < o.MinTime || r.MinTime == o.MinTime && r.start().compare(o.start()) < 0
}

// start returns the position of the row's first point.
func (r *Row) start() position {
	if first := r.FirstBlob(); series.SharesTime(first) {
		return position{r.MinTime, first}
	}
	return position{time: r.MinTime}
}
