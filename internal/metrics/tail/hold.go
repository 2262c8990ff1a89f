package tail

import (
	"context"
	"math"
	"unsafe"

	"pail/internal/base/round"
	"pail/internal/metrics/series"
	"pail/internal/sched"
	"pail/internal/signal"
)

// Held is some series of a tail, mostly still encoded. Unlike a Pinned, it can be read in any order, and by several goroutines.
type Held struct {
	groups []heldGroup
	from   int64 // the time before which the runs' points are left out
}

type heldGroup struct {
	*pinnedGroup
	series  []heldSeries // from 1
	runs    []series.Encoded
	logged  series.Points
	encoded int // bytes of the runs that were made here
}

// heldSeries has the ends of its parts of its group's lists. They begin at the ends of the one before.
type heldSeries struct {
	id                  series.StrandID
	numbers             []byte
	runs, floats, blobs int32
	// The runs from this one on were made of its log.
	logRuns int32
}

// A held series' number is its group's, times heldSlots, and its own.
const heldSlots = 2 * groupSize

// Older is the series that blocks have for a scan.
type Older interface {
	HasFamily(name, job string) bool
	// Attach takes the number under which a series of such a family is held.
	Attach(name, job string, id series.StrandID, strands series.Strands, number int)
}

// Hold takes out of p the families that blocks have too, and attaches their series to those.
// It leaves the points that runs have before some time to the blocks.
func (p *Pinned) Hold(ctx context.Context, to Older, from int64, charge func(int64) error) (*Held, error) {
	h := &Held{from: from}
	var rest []pinnedGroup
	for i := range p.groups {
		if g := &p.groups[i]; to.HasFamily(g.family.name, g.service.job) {
			h.groups = append(h.groups, heldGroup{pinnedGroup: g})
		} else {
			rest = append(rest, *g)
		}
	}
	p.groups = rest
	err := round.Each(ctx, h.batches(p.filter.Workers), max(p.filter.Workers, 1), func(ctx context.Context, groups []heldGroup) error {
		sc := scanners.Get().(*scanner)
		defer sc.release()
		memory := signal.Tab{Charge: charge}
		for i := range groups {
			if err := groups[i].fill(ctx, p, sc, &memory); err != nil {
				return err
			}
		}
		return nil
	})
	for i := 0; i < len(h.groups) && err == nil; i++ {
		g := &h.groups[i]
		for at := 1; at < len(g.series); at++ {
			to.Attach(g.family.name, g.service.job, g.series[at].id, g.strands, i*heldSlots+at)
		}
		err = sched.Yield(ctx)
	}
	return h, err
}

func (h *Held) batches(workers int) (batches [][]heldGroup) {
	const batchSeries = 2 * groupSize
	first, load := 0, 0
	for i := range h.groups {
		if g := &h.groups[i]; g.needles == nil || len(h.groups) > maxNeedles {
			load += len(g.ids)
		}
		if load >= batchSeries && workers > 1 || i == len(h.groups)-1 {
			batches = append(batches, h.groups[first:i+1])
			first, load = i+1, 0
		}
	}
	return batches
}

func (g *heldGroup) fill(ctx context.Context, p *Pinned, sc *scanner, memory *signal.Tab) error {
	if err := sched.Yield(ctx); err != nil {
		return err
	}
	g.series = make([]heldSeries, 1, 4)
	return sc.eachSlot(ctx, p, g.pinnedGroup, func(slot int, numbers []byte) error {
		before := g.bytes()
		sc.eachEncoded(slot, func(e series.Encoded) { g.runs = append(g.runs, e) })
		logRuns := len(g.runs)
		logged := &sc.decoder.Loose
		logged.Reset()
		sc.pileOf(slot).AppendTo(logged, slot)
		logged.Normalize()
		g.keep(*logged, &sc.codec)
		g.series = append(g.series, heldSeries{g.idOf(slot), numbers, int32(len(g.runs)), int32(len(g.logged.Floats)), int32(len(g.logged.Blobs)), int32(logRuns)})
		return memory.Add(g.bytes() - before)
	})
}

func (g *heldGroup) bytes() int {
	const seriesBytes = 192 // with what it takes where it is attached
	return g.encoded + seriesBytes*len(g.series) + cap(g.runs)*int(unsafe.Sizeof(series.Encoded{})) + series.FloatBytes*(cap(g.logged.Floats)+2*cap(g.logged.Blobs))
}

// keep encodes normal points unless they are few.
func (g *heldGroup) keep(points series.Points, codec *series.Codec) {
	const few = 16
	for points.Len() > few {
		e := codec.Encode(points.Cut())
		g.runs = append(g.runs, series.Encoded{Times: series.Keep(e.Times), Values: series.Keep(e.Values)})
		g.encoded += len(e.Times) + len(e.Values)
	}
	g.logged.Append(points)
}

// AppendPairs appends those of a series' labels that are needed, or all if needs is nil.
func (h *Held) AppendPairs(dst []series.Pair, number int, known *series.Needed, needs func(series.Pair) bool) []series.Pair {
	g := &h.groups[number/heldSlots]
	return g.appendPairs(dst, g.series[number%heldSlots].numbers, known, needs)
}

// AddTo gives a decoder the points of a series.
func (h *Held) AddTo(d *series.Decoder, number int) {
	g := &h.groups[number/heldSlots]
	before, s := &g.series[number%heldSlots-1], &g.series[number%heldSlots]
	for _, run := range g.runs[before.runs:s.logRuns] {
		d.Add(run, h.from, math.MaxInt64)
	}
	for _, run := range g.runs[s.logRuns:s.runs] {
		d.Add(run, math.MinInt64, math.MaxInt64)
	}
	d.Loose.Append(series.Points{Floats: g.logged.Floats[before.floats:s.floats], Blobs: g.logged.Blobs[before.blobs:s.blobs]})
}
