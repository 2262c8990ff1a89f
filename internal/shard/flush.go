package shard

import (
	"context"
	"slices"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

const (
	// flushCost is about how much memory a flush needs for each byte of its chunks.
	flushCost = 6
	// encoderBytes is what it needs besides for each core on which it encodes, however few the chunks are.
	encoderBytes = 18 << 20
	// leastEncoderBytes is what it needs on one core, for the longest rows that compress to nothing.
	leastEncoderBytes = 26 << 20
)

// flushMemory returns what a flush of chunks of so many bytes holds. It encodes on several cores only as far as a task's memory allows.
func flushMemory(ctx context.Context, bytes int64) int64 {
	most := sched.From(ctx).TaskBytes()
	encoders := min(int64(sched.Cores(ctx)), most/encoderBytes)
	oneEncoder := min(encoders, 1) * min(leastEncoderBytes, most)
	return max(flushCost*bytes+oneEncoder, min(flushCost*bytes+encoders*encoderBytes, most))
}

// flush is the job that turns some epochs of some keys into the blocks of one proposal, in parts of at most maxBytes.
// The bucket is all that it needs. Commits that this node has in memory only spare it the requests.
type flush struct {
	*committed
	kind     signal.Kind
	keys     keys.Range
	maxBytes int64
	write    func(context.Context, []signal.Chunk) error
	// inMemory returns those of some commits that need not be read, and the ids of the rest.
	inMemory func([]commit.ID) (found []held, rest []commit.ID)
	// memoryOnly ends the flush before the first epoch that would have to be read.
	memoryOnly bool

	epoch        uint64 // of the commits that are being added
	chunks       []signal.Chunk
	commits      []commit.ID // of each of the chunks
	bytes, total int64
	holes        segment.Holes
}

// run writes the epochs after from, up to end, while they fit in one part. It returns
// the last of them, and holes for the rows that cannot be written.
func (f *flush) run(ctx context.Context, cp *catalog.Checkpoint, from, end uint64) (to uint64, holes segment.Holes, err error) {
	var want segment.Ranges
	want[f.kind] = []keys.Range{f.keys}
	var last int64 // the bytes of the last epoch, which the next is taken to have too
	for to = from; to < end && f.total+last <= f.maxBytes; to++ {
		found, lacking := f.inMemory(commitsOf(cp, to+1))
		if len(lacking) > 0 && f.memoryOnly {
			break
		}
		before := f.total
		f.epoch = to + 1
		if err := f.add(ctx, found...); err != nil {
			return from, nil, err
		}
		err := f.readAll(ctx, lacking, func(commit.ID) segment.Ranges { return want }, f.maxBytes, func(c salvaged) error {
			return f.add(ctx, held{c.id, c.rows[f.kind], c.holes})
		})
		if err != nil {
			return from, nil, err
		}
		last = f.total - before
	}
	if err := f.endPart(ctx); err != nil {
		return from, nil, err
	}
	return to, f.holes, nil
}

// commitsOf returns the commits of one epoch.
func commitsOf(cp *catalog.Checkpoint, epoch uint64) []commit.ID {
	return slices.Collect(cp.Frontier(epoch).Since(cp.Frontier(epoch - 1)))
}

func (f *flush) add(ctx context.Context, commits ...held) error {
	for _, c := range commits {
		f.holes = append(f.holes, c.holes.Within(f.kind, f.keys)...)
		origin := &signal.Origin{Epoch: f.epoch, Lane: uint64(c.id.Lane), Seq: c.id.Seq}
		for _, chunk := range within(c.chunks, f.keys) {
			chunk.Origin = origin
			size := int64(len(chunk.Data)) + overhead
			if f.bytes+size > f.maxBytes {
				if err := f.endPart(ctx); err != nil {
					return err
				}
			}
			f.chunks = append(f.chunks, chunk)
			f.commits = append(f.commits, c.id)
			f.bytes += size
			f.total += size
		}
	}
	return nil
}

// endPart writes the chunks that have been gathered.
func (f *flush) endPart(ctx context.Context) error {
	err := f.writeAround(ctx, f.chunks, f.commits)
	f.chunks = nil
	f.commits = nil
	f.bytes = 0
	return err
}

// writeAround writes chunks. If that panics it writes each half, and so on. A chunk that panics
// by itself becomes a hole, which holds up no other rows and is mended once the bug is.
func (f *flush) writeAround(ctx context.Context, chunks []signal.Chunk, commits []commit.ID) error {
	if len(chunks) == 0 {
		return nil
	}
	if err := sched.Yield(ctx); err != nil {
		return err
	}
	failure := f.write(ctx, slices.Clone(chunks)) // which may sort them
	if refusal.Of(failure) != refusal.Bug {
		return failure
	}
	if half := len(chunks) / 2; half > 0 {
		if err := f.writeAround(ctx, chunks[:half], commits[:half]); err != nil {
			return err
		}
		return f.writeAround(ctx, chunks[half:], commits[half:])
	}
	rec, err := f.readRecord(ctx, commits[0])
	if err != nil {
		return err
	}
	f.holes = append(f.holes, segment.Holes{segment.HoleFor(rec, f.kind, chunks, failure)}.Within(f.kind, f.keys)...)
	f.log.Error("a chunk cannot be flushed, and the queries that need it will fail", "signal", f.kind, "commit", rec.ID, "err", failure)
	return nil
}
