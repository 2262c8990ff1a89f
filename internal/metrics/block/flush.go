package block

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"pail/internal/base/keys"
	"pail/internal/base/round"
	"pail/internal/metrics/chunk"
	"pail/internal/metrics/series"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/signal/pack"
)

// What a flush holds for each job, family, section, series and point, besides their texts.
// A chunk may have said each of them in a few bytes.
const (
	jobBytes     = 320
	familyBytes  = 256
	sectionBytes = 64
	seriesBytes  = 96
	pointBytes   = int64(series.PiledBytes)
)

const (
	// stretchBytes of sections, which make a dozen or so row groups, are one core's share of a flush at a time.
	stretchBytes = 384 << 10
	// aheadBytes is the most that a core holds while the stretch before its own is not yet written.
	aheadBytes = 16 << 20
)

// Flush implements signal.Signal.
//
// A block is sorted, so a flush lists the sections of its chunks by family, and cuts the
// list into stretches. Each core makes the row groups of one stretch, a family at a time, and
// writes them in order. The list may hold about memory bytes, as may the family in hand and
// the other cores together. When the list or the family is too large, the flush writes what it
// has, ends its blocks, and goes on with new ones.
func Flush(ctx context.Context, memory int64, within keys.Range, chunks []signal.Chunk, out signal.BlockSink) error {
	order, median, err := byTime(chunks)
	if err != nil {
		return err
	}
	f := flusher{memory: memory, within: within, median: median, families: map[jobStream]map[string]*sections{}}
	for class := range f.writers {
		f.writers[class] = newWriter(ctx, out, pack.Fast)
	}
	for _, c := range order {
		if err := f.list(ctx, *c.Chunk); err != nil {
			return err
		}
	}
	return f.writeFamilies(ctx)
}

type timedChunk struct {
	*signal.Chunk
	time int64
	rows int
}

// byTime returns chunks roughly in order of time, and about the median time of their rows.
func byTime(chunks []signal.Chunk) (order []timedChunk, median int64, err error) {
	order = make([]timedChunk, len(chunks))
	rows := 0
	for i := range chunks {
		r, err := chunk.ReadHeader(chunks[i])
		if err != nil {
			return nil, 0, err
		}
		order[i] = timedChunk{&chunks[i], r.Time, r.Rows}
		rows += r.Rows
	}
	slices.SortFunc(order, func(a, b timedChunk) int { return cmp.Compare(a.time, b.time) })
	for i, seen := 0, 0; i < len(order) && 2*seen <= rows; i++ {
		median = order[i].time
		seen += order[i].rows
	}
	return order, median, nil
}

// sections is all that some chunks hold of a family, roughly in order of time.
type sections struct {
	series.Family
	jobKeys keys.Range
	list    []chunk.Body
	bytes   int // of the list's sections
}

// flusher is what the cores of a flush share. Only the one whose stretch is next uses the writers.
type flusher struct {
	memory  int64
	within  keys.Range
	median  int64
	writers [signal.Latenesses]*writer

	families map[jobStream]map[string]*sections // by name
	listed   int64                              // the memory of families
	pacer    pacer
}

// jobStream stands for one stream of a job. The sections of a chunk mostly share it.
type jobStream struct {
	tenant, job string
	stream      series.Stream
}

// list adds the sections of a chunk to their families.
func (f *flusher) list(ctx context.Context, c signal.Chunk) error {
	r, err := chunk.Open(c)
	if err != nil {
		return err
	}
	job := string(r.Job)
	unpaid := len(job) // until a family keeps it
	var s chunk.Section
	var byName map[string]*sections
	var stream series.Stream // of those
	for r.Next(&s) {
		if f.listed >= f.memory {
			if err := f.writeFamilies(ctx); err != nil {
				return err
			}
			byName = nil
		}
		if byName == nil || s.Stream != stream {
			byName, stream = f.familiesOf(jobStream{c.Tenant, job, s.Stream}), s.Stream
		}
		family := byName[string(s.Name)]
		if family == nil {
			family = &sections{Family: series.Family{Tenant: c.Tenant, Stream: s.Stream, Name: string(s.Name), Job: job}, jobKeys: r.Keys}
			byName[family.Name] = family
			f.listed += int64(familyBytes + len(s.Name) + unpaid)
			unpaid = 0
		}
		family.list = append(family.list, s.Body)
		family.bytes += s.Body.Len()
		f.listed += sectionBytes
	}
	f.listed += int64(r.Memory())
	if err := r.Err(); err != nil {
		return err
	}
	return f.pacer.did(ctx, len(c.Data))
}

func (f *flusher) familiesOf(key jobStream) map[string]*sections {
	byName := f.families[key]
	if byName == nil {
		byName = map[string]*sections{}
		f.families[key] = byName
		f.listed += jobBytes
	}
	return byName
}

// stretch is some families that follow each other.
type stretch struct {
	families []*sections
	// previous is closed once the stretch before has been written, and is nil for the first.
	previous <-chan struct{}
	written  chan struct{}
}

func stretchesOf(families []*sections, size int) (stretches []stretch) {
	var previous chan struct{}
	for len(families) > 0 {
		n := 0
		for bytes := 0; n < len(families) && bytes < size; n++ {
			bytes += families[n].bytes
		}
		written := make(chan struct{})
		stretches = append(stretches, stretch{families[:n], previous, written})
		previous = written
		families = families[n:]
	}
	return stretches
}

// writeFamilies writes and forgets all that is listed, and ends the blocks.
func (f *flusher) writeFamilies(ctx context.Context) error {
	var inOrder []*sections
	for _, byName := range f.families {
		inOrder = slices.AppendSeq(inOrder, maps.Values(byName))
	}
	slices.SortFunc(inOrder, func(a, b *sections) int { return a.Compare(&b.Family) })
	clear(f.families)
	f.listed = 0
	cores := int(min(int64(sched.Cores(ctx)), 1+f.memory/aheadBytes))
	idle := make(chan *gatherer, cores)
	err := round.Each(ctx, stretchesOf(inOrder, sizesIn(ctx).StretchBytes), cores, func(ctx context.Context, s stretch) error {
		var g *gatherer
		select {
		case g = <-idle:
		default:
			g = newGatherer(f)
		}
		if err := g.writeStretch(ctx, s); err != nil {
			return err
		}
		idle <- g
		return nil
	})
	close(idle)
	for g := range idle {
		g.release()
	}
	if err != nil {
		return err
	}
	return f.endBlocks()
}

func (f *flusher) endBlocks() error {
	for _, w := range f.writers {
		if err := w.finish(); err != nil {
			return err
		}
	}
	return nil
}
