package logs

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"

	"pail/internal/base/keys"
	"pail/internal/columns"
	"pail/internal/logs/block"
	"pail/internal/logs/group"
	"pail/internal/sched"
	"pail/internal/signal"
)

// Flush holds each stream's labels once, a few bytes for each group, and two row
// groups for each class of lateness. That is less than a tail takes for the same chunks.
func (logs) Flush(ctx context.Context, r keys.Range, chunks []signal.Chunk, out signal.BlockSink) error {
	f := flush{chunks: chunks, oldKeys: map[uint64]uint64{}}
	median, err := f.gather(ctx, r)
	if err != nil {
		return err
	}
	if err := f.sort(ctx); err != nil {
		return err
	}

	var outputs [signal.Latenesses]block.Output
	for i := range outputs {
		outputs[i].Sink = out
		defer outputs[i].Stop(ctx)
	}
	var decoder group.Decoder
	for rest := f.groups; len(rest) > 0; {
		copies := f.copiesOfFirst(rest)
		ref := f.best(&decoder, copies)
		rest = rest[len(copies):]
		labels, g := f.at(ref)
		rows, err := decoder.Decode(&g, group.Whole)
		if err != nil {
			return err
		}
		_, instance := f.folder.Fold(labels)
		rows.Shared = slices.Insert(rows.Shared, 0, instance...)
		output := &outputs[signal.LatenessOf(group.Millis(g.MinTime), median)]
		if err := output.Add(ctx, ref.stream, &g.Header, f.origins(copies, g.Rows), rows); err != nil {
			return err
		}
	}
	for i := range outputs {
		if err := outputs[i].Finish(ctx); err != nil {
			return err
		}
	}
	return nil
}

// flush puts the groups of some chunks in a block's order.
type flush struct {
	chunks []signal.Chunk
	groups []groupRef
	folder block.Folder
	copies []signal.Origin // a buffer
	// oldKeys has, by serial, the keys of the groups that an earlier release stored, and whose retries have another.
	oldKeys map[uint64]uint64
}

// groupRef locates a group, and has what it takes to sort most of them.
type groupRef struct {
	stream        *block.Stream // one for all equal streams
	maxTime       int64
	chunk, offset uint32
}

func (f *flush) at(ref groupRef) (labels group.Stream, g group.Group) {
	return group.At(f.chunks[ref.chunk].Data, int(ref.offset))
}

// copiesOfFirst returns those of the first of some sorted groups.
func (f *flush) copiesOfFirst(groups []groupRef) []groupRef {
	n := 1
	for n < len(groups) && f.compare(groups[0], groups[n]) == 0 {
		n++
	}
	return groups[:n]
}

// origins returns, until the next call, those of a group whose best copy has so many rows.
func (f *flush) origins(copies []groupRef, rows int) block.Origins {
	f.copies = f.copies[:0]
	for _, ref := range copies {
		_, g := f.at(ref)
		f.copies = append(f.copies, block.Origins{f.originOf(ref)}.Lacking(rows-g.Rows)...)
	}
	return block.Join(f.copies)
}

// best returns the copy of a group that counts.
func (f *flush) best(d *group.Decoder, copies []groupRef) groupRef {
	rank := func(g *group.Group) group.Rank {
		rows, err := d.Decode(g, &group.Wanted{AllMetadata: true})
		if err != nil {
			return group.Rank{Worth: math.MaxUint32} // so it is chosen, and fails the flush
		}
		return group.RankOf(g.ID, rows)
	}
	return slices.MinFunc(copies, func(a, b groupRef) int {
		_, x := f.at(a)
		_, y := f.at(b)
		if x.ID == y.ID && bytes.Equal(x.Columns, y.Columns) {
			return 0
		}
		return rank(&x).Compare(rank(&y))
	})
}

func (f *flush) originOf(ref groupRef) signal.Origin {
	if origin := f.chunks[ref.chunk].Origin; origin != nil {
		return *origin
	}
	return signal.Origin{}
}

// gather lists the groups in r, copies included, and returns the median of their
// first times in Unix milliseconds.
func (f *flush) gather(ctx context.Context, r keys.Range) (median int64, err error) {
	var times []int64
	known := map[block.Stream]*block.Stream{}
	for i, c := range f.chunks {
		if err := sched.Yield(ctx); err != nil {
			return 0, err
		}
		err := group.EachAt(c.Data, func(offset int, labels group.Stream, g group.Group) error {
			if !r.Contains(g.Key) {
				return nil
			}
			folded, _ := f.folder.Fold(labels)
			s := known[block.Stream{Tenant: c.Tenant, Service: serviceOf(g.Key), Labels: string(folded)}]
			if s == nil {
				s = &block.Stream{Tenant: c.Tenant, Service: serviceOf(g.Key), Labels: string(folded)}
				known[*s] = s
			}
			f.groups = append(f.groups, groupRef{stream: s, maxTime: g.MaxTime, chunk: uint32(i), offset: uint32(offset)})
			times = append(times, g.MinTime)
			return nil
		})
		if err != nil {
			return 0, err
		}
	}
	if len(times) == 0 {
		return 0, nil
	}
	slices.Sort(times)
	return group.Millis(times[len(times)/2]), nil
}

// sort brings the copies of a group together, though they may have two keys.
func (f *flush) sort(ctx context.Context) error {
	bySerial := func(x, y group.Header) int { return cmp.Compare(x.Serial, y.Serial) }
	if err := columns.Sort(ctx, f.groups, func(a, b groupRef) int { return f.compareBy(a, b, bySerial) }); err != nil {
		return err
	}
	var last group.ID
	for _, ref := range f.groups {
		_, g := f.at(ref)
		if g.Serial != last.Serial || g.IsShipped() == last.IsShipped() {
			last = g.ID
		} else if g.IsShipped() {
			f.oldKeys[g.Serial] = last.Key
		} else {
			f.oldKeys[g.Serial] = g.Key
		}
	}
	return columns.Sort(ctx, f.groups, f.compare)
}

func (f *flush) compare(a, b groupRef) int {
	return f.compareBy(a, b, func(x, y group.Header) int {
		x.Key = cmp.Or(f.oldKeys[x.Serial], x.Key)
		y.Key = cmp.Or(f.oldKeys[y.Serial], y.Key)
		return x.Compare(&y)
	})
}

// compareBy orders groups by stream and last time, and then by their headers.
func (f *flush) compareBy(a, b groupRef, headers func(x, y group.Header) int) int {
	if a.stream != b.stream {
		return a.stream.Compare(b.stream)
	}
	if a.maxTime != b.maxTime {
		return cmp.Compare(a.maxTime, b.maxTime)
	}
	_, x := f.at(a)
	_, y := f.at(b)
	return headers(x.Header, y.Header)
}
