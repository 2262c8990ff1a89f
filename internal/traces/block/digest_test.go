package block

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
	"pail/internal/traces/chunk"
	"pail/internal/traces/span"
)

func keepEverything(string) int64 { return math.MinInt64 }

// settled is blocks, newest first. Each has a dozen traces of its own, and a span of one that they all share.
type settled struct {
	sig    Builder
	blocks []signal.Block
}

func newSettled(t *testing.T, blocks int) *settled {
	h := &settled{sig: Builder{signaltest.Hasher, 1 << 30}}
	for n := range blocks {
		var e chunk.Encoder
		e.Add(&span.Span{Trace: span.ID{0xff}, ID: uint64(1 + n), Origin: span.Origin{Service: span.UnknownService}}, 0)
		for i := range 12 {
			e.Add(&span.Span{Trace: span.ID{byte(1 + n), byte(i)}, ID: 1, Origin: span.Origin{Service: span.UnknownService}}, 0)
		}
		var flushed, merged signaltest.Sink
		require.NoError(t, h.sig.Flush(t.Context(), keys.All, []signal.Chunk{{Tenant: "a", Keys: keys.All, Data: e.Finish()}}, &flushed))
		require.NoError(t, h.sig.MergeBeside(t.Context(), h.blocks, flushed.Blocks, keepEverything, &merged))
		h.blocks = slices.Insert(h.blocks, 0, merged.Blocks...)
	}
	return h
}

func TestADigestIsHeldAgainstItsBlocks(t *testing.T) {
	h := newSettled(t, DigestBlocks+1)
	require.NoError(t, h.sig.VerifyDigest(t.Context(), h.blocks[0], h.blocks))

	var members []*Noted
	for i := range 3 {
		n, err := ReadNote(h.blocks[len(h.blocks)-1-i])
		require.NoError(t, err)
		members = append(members, n)
	}
	wrong := digestOf(t.Context(), members[:2])
	wrong.roster = digestOf(t.Context(), members[1:]).roster
	var merged signaltest.Sink
	require.NoError(t, h.sig.merge(t.Context(), h.blocks[1:2], leftOut{horizon: keepEverything}, wrong, &merged))
	require.ErrorIs(t, h.sig.VerifyDigest(t.Context(), merged.Blocks[0], h.blocks), signal.ErrWrongDigest)
}
