package traces

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
	"pail/internal/traces/block"
	"pail/internal/traces/query"
	"pail/internal/traces/span"
)

// history is settled blocks, newest first, none of whose indexes a lookup caches.
type history struct {
	*testing.T
	sig    traces
	blocks []signal.Block
	made   int
}

const (
	tracesInBlock = 12
	lastingTrace  = 1 << 30 // has a span in every block
)

// traceOf numbers the traces that are in one block only.
func traceOf(block, i int) int { return 1 + block*tracesInBlock + i }

func newHistory(t *testing.T, blocks int) *history {
	h := &history{T: t, sig: sized(0, 1<<30)}
	for range blocks {
		h.grow()
	}
	return h
}

func (h *history) grow() {
	spans := [][]byte{spanOf(lastingTrace, byte(1+h.made))}
	for i := range tracesInBlock {
		spans = append(spans, spanOf(traceOf(h.made, i), 1))
	}
	w, err := DecodeOTLP(source, requestOf(spans...))
	require.NoError(h, err)
	var flushed, merged signaltest.Sink
	require.NoError(h, h.sig.Flush(h.Context(), keys.All, w.Chunks, &flushed))
	require.NoError(h, h.sig.MergeBeside(h.Context(), h.blocks, flushed.Blocks, keepAll, &merged))
	h.blocks, h.made = slices.Insert(h.blocks, 0, merged.Blocks...), h.made+1
}

// nth returns the block that was made after n others.
func (h *history) nth(n int) (*signaltest.Block, *block.Noted) {
	b := h.blocks[len(h.blocks)-1-n]
	note, err := block.ReadNote(b)
	require.NoError(h, err)
	return b.(*signaltest.Block), note
}

// spans returns how many spans of some traces are found.
func (h *history) spans(ctx context.Context, numbers ...int) (n int, err error) {
	var ids []span.ID
	for _, number := range numbers {
		ids = append(ids, idOf(number))
	}
	v := signal.View{
		Tenant: source.Tenant, Keys: keys.All, Charge: func(int64) error { return nil }, Borrow: func(int64) error { return nil },
		Blocks: func(_, _ int64) []signal.Block { return h.blocks },
	}
	found, err := query.Find(ctx, scanning{newStore().Scanner(source.Tenant), func(request []byte) ([][]byte, error) {
		reply, err := h.sig.NewTail(keys.All, nil).Scan(ctx, v, request)
		return [][]byte{reply}, err
	}}, keys.All, ids, span.AllTime)
	for _, trace := range found {
		n += len(trace.Spans)
	}
	return n, err
}

func (h *history) requireEverything() {
	all := []int{lastingTrace}
	for i := range h.made * tracesInBlock {
		all = append(all, traceOf(0, i))
	}
	n, err := h.spans(h.Context(), all...)
	require.NoError(h, err)
	require.Equal(h, len(h.blocks)*(tracesInBlock+1), n)
}

func TestDigestsSpareALookupMostBlocks(t *testing.T) {
	const digests, undigested = 4, 3
	h := newHistory(t, digests*block.DigestBlocks+undigested)
	for i := range h.made {
		b, n := h.nth(i)
		require.Equal(t, i > 0 && i%block.DigestBlocks == 0, n.Covers > 0, "block %d", i)
		found, err := h.sig.Verify(t.Context(), b)
		require.NoError(t, err)
		require.Equal(t, b.Holds, found)
	}
	h.requireEverything()
	reads(h.blocks)
	for i := range h.made {
		n, err := h.spans(t.Context(), traceOf(i, i%tracesInBlock))
		require.NoError(t, err)
		require.Equal(t, 1, n)
	}
	const ofTheHit, wrongMaybes = 2, 1
	require.LessOrEqual(t, reads(h.blocks), int64(h.made*(digests+undigested+ofTheHit+wrongMaybes)))
}

func TestNoSpanIsLostAsDigestsAndTheirBlocksComeAndGo(t *testing.T) {
	h := newHistory(t, 2*block.DigestBlocks+1)
	carrier, _ := h.nth(block.DigestBlocks)
	covered, _ := h.nth(block.DigestBlocks + 5)
	for _, gone := range []signal.Block{covered, carrier} {
		h.blocks = slices.DeleteFunc(h.blocks, func(b signal.Block) bool { return b == gone })
		h.requireEverything()
	}
	h.grow()
	_, n := h.nth(len(h.blocks) - 1)
	require.Equal(t, block.DigestBlocks, n.Covers, "the lost digest is made again")
	h.requireEverything()

	// Two covered blocks become one that no digest knows.
	var merged signaltest.Sink
	require.NoError(t, h.sig.Merge(t.Context(), h.blocks[3:5], keepAll, &merged))
	h.blocks = slices.Replace(h.blocks, 3, 5, merged.Blocks...)
	spans, err := h.spans(t.Context(), lastingTrace)
	require.NoError(t, err)
	require.Equal(t, len(h.blocks)+1, spans)
}

func TestDamagedCardsFailALookupButNotAMerge(t *testing.T) {
	h := newHistory(t, block.DigestBlocks)
	b, n := h.nth(3)
	b.Data[n.Own.Offset+8] ^= 1
	h.grow()
	_, err := h.spans(t.Context(), traceOf(0, 0))
	require.Equal(t, refusal.Damaged, refusal.Of(err), "no digest vouches for the damaged block")
	b.Data[n.Own.Offset+8] ^= 1
	h.requireEverything()

	carrier, n := h.nth(block.DigestBlocks)
	require.Equal(t, block.DigestBlocks-1, n.Covers)
	for _, at := range []int64{n.Digest.Offset - 1, n.Digest.Offset + 8} {
		bad := &signaltest.Block{Data: slices.Clone(carrier.Data), Holds: carrier.Holds}
		bad.Data[at] ^= 1
		h.blocks[0] = bad
		_, err = h.spans(t.Context(), traceOf(0, 0))
		require.Equal(t, refusal.Damaged, refusal.Of(err))
		_, err = h.sig.Verify(t.Context(), bad)
		require.Equal(t, refusal.Damaged, refusal.Of(err))
	}
}
