package traces

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"pgregory.net/rapid"

	"pail/internal/base/keys"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
	"pail/internal/traces/chunk"
	"pail/internal/traces/proto"
	"pail/internal/traces/query"
	"pail/internal/traces/span"
)

// spansIn returns each span of some chunks as OTLP, sorted.
func spansIn(t require.TestingT, chunks ...signal.Chunk) (spans []string) {
	seed := signaltest.Hasher.Seed(source.Tenant)
	var c chunk.Reader
	for _, from := range chunks {
		require.NoError(t, c.EachSpan(from.Data, func(s *span.Span) {
			require.True(t, from.Keys.Contains(s.Trace.Key(seed)))
			require.Equal(t, serviceOf(s.RawResource), s.Service)
			spans = append(spans, string((&span.Trace{Spans: []span.Span{*s}}).OTLP()))
		}))
	}
	slices.Sort(spans)
	return spans
}

// Segments outlive the process that wrote them, and the keys' numbers are part of their format.
func TestChunkOfVersion3StillReads(t *testing.T) {
	attributes := slices.Concat(textPair(proto.SpanAttributes, "http.method", "GET"), textPair(proto.SpanAttributes, "own", strings.Repeat("x", 300)),
		textPair(proto.SpanAttributes, "service.instance.id", "01234567-89ab-cdef-0123-456789abcdef"))
	w, err := DecodeOTLP(source, requestOf(spanOf(1, 1, attributes), spanOf(1, 2, nest(proto.SpanParent, []byte{7: 1}))))
	require.NoError(t, err)
	data, err := hex.DecodeString("03de0200000000000000000000000000000001000f756e6b6e6f776e5f7365727669636580c0e285e3682ec0940100000000000000bf843d8080b0e296b1c782e701c3940200000000000000bf843d8080b0e296b1c782e701003828b52ffd605e00750100240200cb02010347455400036f776efbac027892fc0123456789abcdef0000000000000003002b048282538be6ae")
	require.NoError(t, err)
	require.Equal(t, spansIn(t, w.Chunks...), spansIn(t, signal.Chunk{Keys: keys.All, Data: data}))
	require.Equal(t, uint64(0x4a8d0bfb6addd194), xxh3.Hash(bytes.Join(span.Conventions.Names, []byte(" "))))
	require.Less(t, len(span.Conventions.Names), 256)
}

func TestPackedChunksHoldTheSpansThatWereSent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var loose []signal.Chunk
		var want []string
		for range rapid.IntRange(1, 4).Draw(t, "writes") {
			// The spans of a request share its resources and scopes, and are mostly of one run.
			all := drawSpan(t)
			scopes := all.resource().ScopeSpans()
			for range rapid.IntRange(0, 8).Draw(t, "spans") {
				if pick(t, false, false, true) {
					scopes.AppendEmpty().Scope().SetName("another")
				}
				next := scopes.At(scopes.Len() - 1).Spans().AppendEmpty()
				drawSpan(t).span().CopyTo(next)
				if pick(t, true, true, false) {
					next.SetTraceID(all.span().TraceID())
					next.SetStartTimestamp(all.span().StartTimestamp() ^ 1<<21)
				}
			}
			w, err := decodeAnyTime(source, encode(t, all))
			require.NoError(t, err)
			loose = append(loose, w.Chunks...)
			want = append(want, all.each()...)
		}
		packed := traces{}.Pack(loose)
		require.Len(t, packed, 1)
		var got span.Trace
		require.NoError(t, new(chunk.Reader).EachSpan(packed[0].Data, func(s *span.Span) { got.Spans = append(got.Spans, *s) }))
		slices.Sort(want)
		require.Equal(t, want, spansOf(t, got))
	})
}

func TestTheFleetsSpansAreSmallOncePacked(t *testing.T) {
	for _, l := range layouts {
		w := newWorkload(0.025, l.shards)
		writes := w.writes(t, 100)[:2*l.turn]
		var loose []signal.Chunk
		for _, write := range writes {
			loose = append(loose, write.Chunks...)
		}
		spans := spansIn(t, loose...)
		packed := w.packed(writes, l.turn)
		require.Equal(t, spans, spansIn(t, packed...))
		require.Less(t, sizeOf(packed)/len(spans), 115)
	}
}

func TestPackBoundsItsChunksAndPassesOnThoseItCannotJoin(t *testing.T) {
	chunkOf := func(n int, name string) signal.Chunk {
		w, err := DecodeOTLP(source, requestOf(spanOf(n, 1, nest(proto.SpanName, []byte(name)))))
		require.NoError(t, err)
		return w.Chunks[0]
	}
	large := chunkOf(1, noise(1, chunk.LooseBytes))
	cut := chunkOf(2, "name")
	cut.Data = cut.Data[:len(cut.Data)-1]
	var small []signal.Chunk
	for n := range 100 {
		small = append(small, chunkOf(3+n, strings.Repeat("x", chunk.LooseBytes/2)))
	}
	packed := traces{}.Pack(slices.Concat(small[:1], []signal.Chunk{large, cut}, small[1:]))
	require.Equal(t, []signal.Chunk{large, cut}, packed[:2])
	require.Equal(t, spansIn(t, small...), spansIn(t, packed[2:]...))
	var c chunk.Reader
	for _, p := range packed[2:] {
		require.NoError(t, c.ReadHead(p.Data))
		require.Less(t, c.BodySize(), chunk.PackedBytes+chunk.LooseBytes)
		require.Greater(t, len(c.Runs), 1)
	}
}

func TestASearchIsNotMisledByNamesWithOneMark(t *testing.T) {
	other := "0"
	for n := 1; chunk.MarkOf([]byte(other)) != chunk.MarkOf([]byte("wanted")); n++ {
		other = fmt.Sprint(n)
	}
	s := signaltest.New(New(signaltest.Hasher), keys.Cuts{1 << 63})
	commitSpans(t, s, spanOf(1, 1, nest(proto.SpanName, []byte("wanted"))))
	for n := 2; n < 20; n++ {
		commitSpans(t, s, spanOf(n, 1, nest(proto.SpanName, []byte(other)), startAt(epoch+uint64(n)*span.NanosPerMilli)))
	}
	found, err := query.Search(t.Context(), s.Scanner("a"), span.Filter{Window: span.AllTime, Operation: "wanted"}, 2)
	require.NoError(t, err)
	require.Len(t, found, 1)
	require.Equal(t, idOf(1), found[0].ID)
}

func TestASpanIsMeasuredWithItsKeysSpeltOut(t *testing.T) {
	attribute := textPair(proto.SpanAttributes, "messaging.destination.partition.id", "")
	w, err := DecodeOTLP(source, requestOf(spanOf(1, 1, bytes.Repeat(attribute, maxSpanBytes/len(attribute)+1))))
	require.NoError(t, err)
	require.Contains(t, w.Reason, "4 MiB")
}

// FuzzAttribute holds that the short cuts for attributes that are canonical already change nothing.
func FuzzAttribute(f *testing.F) {
	for _, value := range [][]byte{
		nest(proto.ValueString, []byte("v")), nest(proto.ValueString, []byte("\xff")), {proto.ValueString<<3 | 2, 0x81, 0, 'v'}, {proto.ValueInt << 3, 0x81, 0},
		{proto.ValueInt << 3, 7}, {proto.ValueInt << 3, 7, proto.ValueInt << 3, 8},
		nest(proto.ValueString, []byte("01234567-89ab-cdef-0123-456789abcdef")), slices.Concat(nest(proto.ValueString), nest(proto.ValueBytes)),
	} {
		for _, key := range []string{"url.path", "k\xff"} {
			f.Add(slices.Concat(nest(proto.PairKey, []byte(key)), nest(proto.PairValue, value)))
			f.Add(slices.Concat(nest(proto.PairKey, []byte(key)), nest(proto.PairValue, value), nest(proto.PairKey)))
		}
	}
	f.Fuzz(func(t *testing.T, src []byte) {
		var slow span.Canonicalizer
		want := slow.RewritePair(nil, proto.SpanAttributes, src, 0)
		var r request
		r.addAttribute(src)
		require.Equal(t, slow, r.Canonicalizer)
		require.Equal(t, want, r.AppendPair(nil, proto.SpanAttributes, src, 0))
		short := span.PairReader{Rest: r.arena}
		require.True(t, short.Next())
		require.Empty(t, short.Rest)
		require.Equal(t, want, short.AppendOTLP(nil))
	})
}
