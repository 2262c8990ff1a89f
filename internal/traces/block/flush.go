package block

import (
	"bytes"
	"cmp"
	"context"
	"runtime"
	"slices"
	"sort"
	"unsafe"

	"pail/internal/base/keys"
	"pail/internal/columns"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/traces/chunk"
	"pail/internal/traces/span"
)

// censusRuns is about how many runs a flush looks at to choose its columns.
const censusRuns = 2000

// runOverhead is a flush's memory for each run, besides the run's own bytes.
const runOverhead = int(unsafe.Sizeof(heldRun{}) + unsafe.Sizeof(flushRun{}) + unsafe.Sizeof(int64(0)))

// prefetchRuns is how many runs a flush brings into the processor's cache at once.
const prefetchRuns = 32

// heldRun is a run with its chunk's body.
type heldRun struct {
	chunk.Run
	body []byte
}

// flushRun is a run's place in the blocks. Sorting these reads nothing else, unless two have one key.
type flushRun struct {
	class   signal.Lateness
	minute  int32
	tenant  *tenant
	cluster uint64
	key     uint64
	*heldRun
}

// compareRuns agrees with compareRows, as far as runs of one class differ.
func compareRuns(a, b flushRun) int {
	switch {
	case a.class != b.class:
		return cmp.Compare(a.class, b.class)
	case a.tenant != b.tenant:
		return bytes.Compare(a.tenant.name, b.tenant.name)
	case a.cluster != b.cluster:
		return cmp.Compare(a.cluster, b.cluster)
	case a.minute != b.minute:
		return cmp.Compare(a.minute, b.minute)
	case a.key != b.key:
		return cmp.Compare(a.key, b.key)
	}
	return bytes.Compare(a.Trace[:], b.Trace[:])
}

// prefetch reads a byte from each cache line at the start of some runs. In a block's order they lie all over
// memory. Decoding one would wait for each line in turn, but these reads do not depend on each other.
func prefetch(runs []flushRun) {
	const (
		lineBytes = 64
		mostBytes = 1024
	)
	var sum byte
	for i := range runs {
		sum += runs[i].body[runs[i].Start]
		if stubs := runs[i].Stubs; len(stubs) > 0 {
			sum += stubs[0]
		}
	}
	for i := range runs {
		body := runs[i].body[runs[i].Start:runs[i].End]
		for at := lineBytes; at < min(len(body), mostBytes); at += lineBytes {
			sum += body[at]
		}
	}
	runtime.KeepAlive(sum)
}

// Flush implements signal.Signal. Chunks that do not fit in memory together, once
// decompressed, go into blocks of their own, as if they had come in different flushes.
func (t Builder) Flush(ctx context.Context, r keys.Range, chunks []signal.Chunk, out signal.BlockSink) error {
	t = t.Within(ctx)
	var c chunk.Reader
	var first, runs int
	var held int64
	for i, from := range chunks {
		if err := cmp.Or(sched.Yield(ctx), c.ReadHead(from.Data)); err != nil {
			return err
		}
		size := int64(c.BodySize() + len(c.Runs)*runOverhead)
		if size > t.FlushBytes-held && i > first {
			if err := t.flush(ctx, r, chunks[first:i], runs, out); err != nil {
				return err
			}
			first = i
			runs = 0
			held = 0
		}
		runs += len(c.Runs)
		held += size
	}
	return t.flush(ctx, r, chunks[first:], runs, out)
}

// flush holds all the chunks, decompressed. They have so many runs.
func (t Builder) flush(ctx context.Context, r keys.Range, chunks []signal.Chunk, count int, out signal.BlockSink) error {
	runs, err := t.runsOf(ctx, r, chunks, count)
	if err != nil || len(runs) == 0 {
		return err
	}
	times := make([]int64, len(runs))
	for i := range runs {
		times[i] = runs[i].Newest
	}
	slices.Sort(times)
	for i := range runs {
		runs[i].class = signal.LatenessOf(runs[i].Newest, times[len(times)/2])
	}
	if err := columns.Sort(ctx, runs, compareRuns); err != nil {
		return err
	}
	for len(runs) > 0 {
		end := sort.Search(len(runs), func(i int) bool { return runs[i].class != runs[0].class })
		if err := t.writeRuns(ctx, runs[:end], out); err != nil {
			return err
		}
		runs = runs[end:]
	}
	return nil
}

func (t Builder) runsOf(ctx context.Context, r keys.Range, chunks []signal.Chunk, count int) ([]flushRun, error) {
	runs := make([]flushRun, 0, count)
	held := make([]heldRun, 0, count)
	var clusters clusterer
	tenants := map[string]*tenant{}
	var c chunk.Reader
	for _, from := range chunks {
		owner := tenants[from.Tenant]
		if owner == nil {
			owner = t.newTenant(from.Tenant)
			tenants[from.Tenant] = owner
		}
		if err := cmp.Or(sched.Yield(ctx), c.ReadHead(from.Data)); err != nil {
			return nil, err
		}
		c.Buffer = nil // the runs keep it
		if err := c.Unpack(); err != nil {
			return nil, err
		}
		for _, run := range c.Runs {
			if key := run.Trace.Key(owner.seed); r.Contains(key) {
				origin, _ := run.Open(c.Body) // EachSpan reports what is malformed
				held = append(held, heldRun{run, c.Body})
				runs = append(runs, flushRun{
					minute: int32(run.Newest / span.MillisPerMinute), tenant: owner, cluster: clusters.of(&origin, owner), key: key,
					heldRun: &held[len(held)-1],
				})
			}
		}
	}
	return runs, nil
}

// writeRuns writes sorted runs. A trace that is too large to sort at once goes on in another block.
func (t Builder) writeRuns(ctx context.Context, runs []flushRun, out signal.BlockSink) error {
	var sample census
	var one span.Span
	for i := 0; i < len(runs); i += 1 + len(runs)/censusRuns {
		if err := runs[i].EachSpan(runs[i].body, &one, sample.addSpan); err != nil {
			return err
		}
	}
	w := writer{Builder: t, out: out, attributes: sample.commonest()}
	defer w.stop(ctx)
	var spans []span.Span
	var order []*span.Span
	for len(runs) > 0 {
		first := runs[0]
		same := func() bool { return len(runs) > 0 && compareRuns(first, runs[0]) == 0 }
		for spans = spans[:0]; int64(len(spans)) <= t.sortedSpans() && same(); runs = runs[1:] {
			if len(runs)%prefetchRuns == 0 {
				prefetch(runs[:prefetchRuns])
			}
			if err := runs[0].EachSpan(runs[0].body, &one, func(s *span.Span) { spans = append(spans, *s) }); err != nil {
				return err
			}
		}
		order = order[:0]
		for i := range spans {
			order = append(order, &spans[i])
		}
		for _, s := range span.Distinct(order) {
			if err := w.add(ctx, &row{first.tenant, first.cluster, first.key, s}); err != nil {
				return err
			}
		}
		if same() {
			if err := w.endBlock(ctx); err != nil {
				return err
			}
		}
	}
	return w.endBlock(ctx)
}
