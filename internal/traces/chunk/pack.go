package chunk

import (
	"sync"

	"pail/internal/signal"
)

// PackedBytes is the size, before compression, at which Pack ends a chunk. A
// larger one compresses better, but is decompressed for the sake of one trace.
const PackedBytes = 64 << 10

var packers = sync.Pool{New: func() any { return new(packer) }}

// packer joins small chunks.
type packer struct {
	encoder Encoder
	from    Reader
	open    signal.Chunk // without its data
}

// Pack joins the small ones among some chunks. A write has a handful of spans for each shard, which
// have little in common. The spans of many writes have the same keys, and similar values.
func Pack(chunks []signal.Chunk) (packed []signal.Chunk) {
	p := packers.Get().(*packer)
	for _, c := range chunks {
		if !p.add(c) {
			packed = append(packed, c)
		} else if p.encoder.Size() >= PackedBytes {
			packed = append(packed, p.take())
		}
	}
	if p.encoder.Size() > 0 {
		packed = append(packed, p.take())
	}
	packers.Put(p)
	return packed
}

// add reports whether c was small and plain, and so has been added to the open chunk.
func (p *packer) add(c signal.Chunk) bool {
	defer p.from.Forget()
	if p.from.ReadHead(c.Data) != nil || len(p.from.frame) > 0 || p.from.BodySize() >= LooseBytes || p.from.Unpack() != nil {
		return false
	}
	e := &p.encoder
	if e.Size() == 0 {
		p.open = signal.Chunk{Tenant: c.Tenant, Keys: c.Keys}
	}
	p.open.Keys = p.open.Keys.Hull(c.Keys)
	for i := range p.from.Runs {
		e.head.add(&p.from.Runs[i])
	}
	e.body.B = append(e.body.B, p.from.Body...)
	return true
}

func (p *packer) take() signal.Chunk {
	c := p.open
	c.Data = p.encoder.take(true)
	return c
}

// Spans counts the spans of some chunks, as far as they can be read. It decompresses nothing.
func Spans(chunks []signal.Chunk) (spans int) {
	p := packers.Get().(*packer) // for its list of runs
	for _, c := range chunks {
		if p.from.ReadHead(c.Data) == nil {
			for i := range p.from.Runs {
				for stubs := p.from.Runs[i].ReadStubs(); stubs.Next(); {
					spans++
				}
			}
		}
		p.from.Forget()
	}
	packers.Put(p)
	return spans
}
