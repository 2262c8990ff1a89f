package block

import (
	"cmp"
	"context"
	"slices"
	"sort"

	"pail/internal/base/keys"
	"pail/internal/base/round"
	"pail/internal/metrics/series"
	"pail/internal/signal"
)

// rangeRows is how many rows Divide puts in a Range: enough that a request, and decoding
// the row groups at its ends twice, are a small part of the work.
const rangeRows = 32 * flushedGroupRows

// Range is the families from first up to end, in the order of rows.
type Range struct{ first, end series.Family }

// OfName returns the range of a metric's samples.
func OfName(tenant, name string) Range {
	return Range{series.Family{Tenant: tenant, Name: name}, series.Family{Tenant: tenant, Name: name + "\x00"}}
}

// OfStream returns the range of all that a tenant has in a stream.
func OfStream(tenant string, stream series.Stream) Range {
	return Range{series.Family{Tenant: tenant, Stream: stream}, series.Family{Tenant: tenant, Stream: stream + 1}}
}

// Clip returns the families that are in both ranges.
func (r Range) Clip(o Range) Range {
	if r.first.Compare(&o.first) < 0 {
		r.first = o.first
	}
	if r.end.Compare(&o.end) > 0 {
		r.end = o.end
	}
	return r
}

// After returns the families of r that follow those of o, which overlaps it.
func (r Range) After(o Range) Range { return Range{o.end, r.end} }

// Overlaps reports whether some family is in both ranges.
func (r Range) Overlaps(o Range) bool {
	both := r.Clip(o)
	return !both.endsBy(&both.first)
}

// Divide returns ranges that cover all families, each with a like part of the largest block.
func (p *Replay) Divide(ctx context.Context) ([]Range, error) {
	f, err := open(ctx, slices.MaxFunc(slices.Concat(p.joins...), func(a, b signal.Block) int { return cmp.Compare(a.Size(), b.Size()) }))
	if err != nil {
		return nil, err
	}
	var ranges []Range
	var first series.Family
	rows := 0
	for group := range f.extents {
		end := f.extents[group].first
		if rows >= sizesIn(ctx).RangeRows && first.Compare(&end) < 0 {
			ranges = append(ranges, Range{first, end})
			first = end
			rows = 0
		}
		rows += max(f.Groups[group].Rows, sizesIn(ctx).FlushedGroupRows) // a group with fewer has long ones
	}
	return append(ranges, Range{first, series.Family{Tenant: lastText}}), nil
}

// MayHold reports whether a filter could match any family of r.
func (r Range) MayHold(tenant string, f *series.Filter) bool {
	e := extent{r.first, r.end}
	return e.mayHold(tenant, f)
}

// endsBy reports whether f and all that follows it are past r.
func (r Range) endsBy(f *series.Family) bool { return f.Compare(&r.end) >= 0 }

// from returns those of some ranges in order that do not end by a family.
func from(ranges []Range, f *series.Family) []Range {
	return ranges[sort.Search(len(ranges), func(i int) bool { return !ranges[i].endsBy(f) }):]
}

// Receiver takes what Replay reads. Nothing that it is given stays valid after the call.
type Receiver interface {
	// Begin begins a series, and reports whether its points are wanted.
	Begin(f *series.Family, jobKeys keys.Range, id series.StrandID, set []byte) bool
	// Add takes some points of the series. They come in the order of their first timestamps, and may repeat.
	Add(p *series.Part) error
}

// Replay is blocks that are ready to be read together, one Range at a time.
type Replay struct {
	// Memory is about the most that reading one Range holds.
	Memory int64

	hasher *keys.Hasher
	joins  [][]signal.Block // each is as many as fit in memory
}

// NewReplay opens blocks, to read as many of them at a time as fit in memory.
func NewReplay(ctx context.Context, h *keys.Hasher, blocks []signal.Block, memory int64) (*Replay, error) {
	weights := make([]signal.Weight, len(blocks))
	err := round.Each(ctx, indexes(len(blocks)), parallelReads, func(ctx context.Context, i int) (err error) {
		weights[i], err = Weigh(ctx, blocks[i])
		return err
	})
	if err != nil {
		return nil, err
	}
	r := &Replay{hasher: h}
	for len(blocks) > 0 {
		n := 1
		held := weights[0].Memory
		for n < len(blocks) && held+weights[n].Memory <= memory {
			held += weights[n].Memory
			n++
		}
		r.Memory = max(r.Memory, held)
		r.joins = append(r.joins, blocks[:n])
		blocks = blocks[n:]
		weights = weights[n:]
	}
	return r, nil
}

// Read gives to a Receiver, still encoded, the rows that overlap a span of time, both ends included, of some ranges that are in order.
func (p *Replay) Read(ctx context.Context, within []Range, minTime, maxTime int64, to Receiver) error {
	choose := func(f *file) (groups []int) {
		for group := range f.extents {
			e := &f.extents[group]
			if rest := from(within, &e.first); len(rest) > 0 && e.last.Compare(&rest[0].first) >= 0 && f.overlaps(group, minTime, maxTime) {
				groups = append(groups, group)
			}
		}
		return groups
	}
	k := identifier{keyer: keyer{hasher: p.hasher}}
	var begun, wanted bool
	visit := func(r *Row, newSeries bool) error {
		begun = begun && !newSeries
		if r.MaxTime < minTime || maxTime < r.MinTime {
			return nil
		}
		if !begun {
			jobKeys, id := k.identify(&r.Family, r.Set)
			wanted = to.Begin(&r.Family, jobKeys, id, r.Set)
			begun = true
		}
		if !wanted {
			return nil
		}
		return damaged("points", to.Add(&r.Part))
	}
	for _, blocks := range p.joins {
		if err := join(ctx, blocks, within, choose, visit); err != nil {
			return err
		}
	}
	return nil
}
