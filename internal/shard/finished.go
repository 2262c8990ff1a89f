package shard

import (
	"context"
	"slices"

	"pail/internal/base/keys"
	"pail/internal/base/round"
	"pail/internal/signal"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// Finished passes to write the chunks of some whole epochs after from, in parts of about
// maxBytes. It returns the last of those epochs, and holes for the rows that cannot be read.
// It takes epochs while they fit in one part. If none is ready, it returns from.
//
// The chunks come from the tail. If that has no room for the next epoch, they come from
// the bucket a part at a time. So neither an epoch nor a backlog has to fit in memory.
func (s *Server) Finished(ctx context.Context, kind signal.Kind, r keys.Range, from uint64, maxBytes int64, write func([]signal.Chunk) error) (to uint64, holes segment.Holes, err error) {
	h := s.find(kind, r)
	if h == nil {
		return from, nil, nil
	}
	h.mu.Lock()
	v := h.current()
	through := h.heldThrough()
	h.mu.Unlock()
	_, watermark := v.cp.Watermarks(kind, r)
	out := &parts{kind: kind, keys: r, maxBytes: maxBytes, write: write}
	switch {
	case from < watermark:
		return from, nil, nil
	case from < through:
		to, err = out.fromTail(h, from)
	case s.full(h):
		to, err = s.fromBucket(ctx, v.cp, from, out)
	default:
		return from, nil, nil
	}
	if err == nil {
		err = out.end()
	}
	return to, out.holes, err
}

// parts divides the chunks of a flush.
type parts struct {
	kind     signal.Kind
	keys     keys.Range
	maxBytes int64
	write    func([]signal.Chunk) error

	chunks       []signal.Chunk
	bytes, total int64
	holes        segment.Holes
}

func (p *parts) add(held Held) error {
	p.holes = append(p.holes, held.Holes.Within(p.kind, p.keys)...)
	for _, c := range held.Chunks {
		size := int64(len(c.Data)) + commitOverhead
		if p.bytes+size > p.maxBytes {
			if err := p.end(); err != nil {
				return err
			}
		}
		p.chunks = append(p.chunks, c)
		p.bytes += size
		p.total += size
	}
	return nil
}

// end writes the part that has been gathered.
func (p *parts) end() error {
	chunks := p.chunks
	p.chunks = nil
	p.bytes = 0
	if len(chunks) == 0 {
		return nil
	}
	return p.write(chunks)
}

func (p *parts) fromTail(h *replica, from uint64) (to uint64, err error) {
	to, commits := h.finished(p.keys, from, p.maxBytes)
	for _, held := range commits {
		if err := p.add(held); err != nil {
			return from, err
		}
	}
	return to, nil
}

// finished returns the commits of as many whole epochs after from as fit in maxBytes, and at least of one.
func (h *replica) finished(r keys.Range, from uint64, maxBytes int64) (to uint64, commits []Held) {
	h.mu.Lock()
	v := h.current()
	through := h.heldThrough()
	v.pins++ // so that nothing is trimmed meanwhile
	h.mu.Unlock()
	defer h.unpin(v)
	if from < v.low || from >= through {
		return from, nil
	}
	for to = through; ; to = from + (to-from)/2 {
		commits = h.between(v.cp.Frontier(from), v.cp.Frontier(to), r)
		var bytes int64
		for _, held := range commits {
			bytes += sizeOf(held.Chunks) - commitOverhead
		}
		if to == from+1 || bytes <= maxBytes {
			return to, commits
		}
	}
}

// fromBucket reads epochs until they fill half a part, so that the last one seldom spills into another.
func (s *Server) fromBucket(ctx context.Context, cp *catalog.Checkpoint, from uint64, out *parts) (to uint64, err error) {
	for to = from; to < min(cp.Epoch, from+lookAhead) && out.total <= out.maxBytes/2; to++ {
		ids := slices.Collect(cp.Frontier(to + 1).Since(cp.Frontier(to)))
		for some := range slices.Chunk(ids, fetchesAtOnce) {
			if err := s.readInto(ctx, some, out); err != nil {
				return from, err
			}
		}
	}
	return to, nil
}

// readInto reads some commits, as many at once as fit in a part. What is swept
// meanwhile may look like a hole, but then the flush no longer starts at the watermark.
func (s *Server) readInto(ctx context.Context, ids []commit.ID, out *parts) error {
	var want segment.Ranges
	want[out.kind] = []keys.Range{out.keys}
	records, err := round.Map(ctx, ids, s.readRecord)
	for err == nil && len(records) > 0 {
		n := 0
		for bytes := int64(0); n < len(records) && bytes <= out.maxBytes; n++ {
			bytes += segment.Size(records[n], want)
		}
		var commits []Held
		commits, err = round.Map(ctx, records[:n], func(ctx context.Context, rec commit.Record) (Held, error) {
			slice, holes, err := segment.Salvage(ctx, s.Client, rec, want)
			return Held{rec.ID, slice[out.kind], holes}, err
		})
		for i := 0; err == nil && i < n; i++ {
			err = out.add(commits[i])
		}
		records = records[n:]
	}
	return err
}

// Short reports whether the tails are running out of memory, so that flushes should not wait.
func (s *Server) Short() bool { return s.used.Load() > s.TailBytes/4*3 }
