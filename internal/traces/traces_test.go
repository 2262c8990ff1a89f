package traces

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
	"pail/internal/traces/block"
	"pail/internal/traces/chunk"
	"pail/internal/traces/proto"
	"pail/internal/traces/protocol"
	"pail/internal/traces/query"
	"pail/internal/traces/scan"
	"pail/internal/traces/span"
)

var source = signal.Source{Tenant: "a", Hasher: signaltest.Hasher}

func keepAll(string) int64 { return math.MinInt64 }

func nest(num protowire.Number, parts ...[]byte) []byte {
	return proto.AppendBytes(nil, num, slices.Concat(parts...))
}

func idOf(trace int) (id span.ID) {
	binary.BigEndian.PutUint64(id[8:], uint64(trace))
	return id
}

// spanOf returns a span of a trace that starts at the epoch, with more fields.
func spanOf(trace int, span byte, more ...[]byte) []byte {
	id := idOf(trace)
	return nest(proto.ListField, nest(proto.SpanTraceID, id[:]), nest(proto.SpanID, []byte{7: span}), startAt(epoch), slices.Concat(more...))
}

func startAt(start uint64) []byte {
	return proto.AppendNumber(nil, proto.SpanStart, protowire.Fixed64Type, start)
}

func textPair(num protowire.Number, key, value string) []byte {
	return nest(num, nest(proto.PairKey, []byte(key)), nest(proto.PairValue, nest(proto.ValueString, []byte(value))))
}

func requestOf(spans ...[]byte) []byte {
	return nest(proto.DataResources, nest(proto.ListField, spans...))
}

func commitSpans(t testing.TB, s *signaltest.Store, spans ...[]byte) signal.Ref {
	w, err := DecodeOTLP(source, requestOf(spans...))
	require.NoError(t, err)
	ref, err := s.Commit(w)
	require.NoError(t, err)
	return ref
}

func findSpans(t testing.TB, s *signaltest.Store, trace int) []span.Span {
	found, err := query.Find(t.Context(), s.Scanner("a"), keys.All, []span.ID{idOf(trace)}, span.AllTime)
	require.NoError(t, err)
	if len(found) == 0 {
		return nil
	}
	return found[0].Spans
}

// sized returns the signal with other bounds on its memory.
func sized(recentBytes, flushBytes int64) traces {
	return traces{block.Builder{Hasher: signaltest.Hasher, FlushBytes: flushBytes}, recentBytes}
}

func newStore() *signaltest.Store { return signaltest.New(New(signaltest.Hasher), nil) }

func TestHazard18WriteSpansTwoKeysAndOneIsInABlock(t *testing.T) {
	sig := New(signaltest.Hasher)
	w, err := DecodeOTLP(source, requestOf(spanOf(1, 1), spanOf(2, 1)))
	require.NoError(t, err)
	var sink signaltest.Sink
	require.NoError(t, sig.Flush(t.Context(), keys.One(Key(signaltest.Hasher, "a", idOf(1))), w.Chunks, &sink))
	require.EqualValues(t, 1, sink.Blocks[0].Contents().Rows)

	tail := sig.NewTail(keys.All, sink.Blocks).(*scannedTail)
	require.NoError(t, tail.Add(0, w.Chunks))
	view := signal.View{Tenant: "a", Keys: keys.All, Visible: func(signal.Ref) bool { return true },
		Blocks: func(_, _ int64) []signal.Block { return sink.Blocks }, Charge: func(int64) error { return nil }}
	view.Borrow = view.Charge
	s, err := scan.New(view, signaltest.Hasher, tail.Visible(view), scan.Limits{InFlight: 1})
	require.NoError(t, err)
	found, err := query.Find(t.Context(), scanning{signaltest.New(sig, nil).Scanner("a"), func(request []byte) ([][]byte, error) {
		q, err := protocol.DecodeRequest(request)
		require.NoError(t, err)
		reply, err := s.Answer(t.Context(), q)
		return [][]byte{reply}, err
	}}, keys.All, []span.ID{idOf(1), idOf(2)}, span.AllTime)
	require.NoError(t, err)
	require.Len(t, found, 2)
	require.Equal(t, []int{1, 1}, []int{len(found[0].Spans), len(found[1].Spans)})
}

func TestHazard19RetryArrivesBeforeItsOriginal(t *testing.T) {
	s := newStore()
	s.Hide(commitSpans(t, s, spanOf(1, 1)))
	require.Empty(t, findSpans(t, s, 1))
	commitSpans(t, s, spanOf(1, 1))
	require.Len(t, findSpans(t, s, 1), 1)
}

func TestHazard20RetryAfterMergeAndRestart(t *testing.T) {
	for range 2 {
		synctest.Test(t, func(t *testing.T) {
			s := newStore()
			commitSpans(t, s, spanOf(1, 1), spanOf(1, 2))
			require.NoError(t, s.Flush(t.Context()))
			require.NoError(t, s.Merge(t.Context(), keepAll))
			require.NoError(t, s.Restart(t.Context(), keys.Cuts{1 << 63}, false))
			commitSpans(t, s, spanOf(1, 2), spanOf(1, 3))
			require.Len(t, findSpans(t, s, 1), 3)
			require.NoError(t, s.Flush(t.Context()))
			require.NoError(t, s.Merge(t.Context(), keepAll))
			require.EqualValues(t, 3, s.Blocks()[0].Contents().Rows)
		})
	}
}

func TestIdentityIgnoresEncodingButNotContent(t *testing.T) {
	s := newStore()
	name, attribute := nest(proto.SpanName, []byte("n")), textPair(proto.SpanAttributes, "k", "v")
	backwards := nest(proto.SpanAttributes, nest(proto.PairValue, nest(proto.ValueBytes), nest(proto.ValueString, []byte("v"))), nest(proto.PairKey, []byte("k")))
	defaults := slices.Concat(nest(proto.SpanStatus), nest(proto.SpanParent, make([]byte, 8)), nest(proto.SpanTraceState), nest(99), []byte{proto.SpanKind << 3, 0x80, 0})
	commitSpans(t, s, spanOf(1, 1, name, attribute), spanOf(1, 1, nest(proto.SpanName, []byte("old")), defaults, backwards, name))
	require.Len(t, findSpans(t, s, 1), 1)

	commitSpans(t, s, spanOf(1, 1, name, attribute, attribute))
	before := findSpans(t, s, 1)
	require.Len(t, before, 2, "spans that differ are both kept, though they share an id")
	require.NoError(t, s.Flush(t.Context()))
	s.Trim()
	require.Equal(t, before, findSpans(t, s, 1))
}

func TestASpanCountsOnceWhateverTheBitsOfItsNaN(t *testing.T) {
	s := newStore()
	for _, bits := range []uint64{0x7FF8 << 48, 0xFFF8 << 48, math.Float64bits(math.NaN())} {
		value := proto.AppendNumber(nil, proto.ValueDouble, protowire.Fixed64Type, bits)
		commitSpans(t, s, spanOf(1, 1, nest(proto.SpanAttributes, nest(proto.PairKey, []byte("ratio")), nest(proto.PairValue, value))))
	}
	require.Len(t, findSpans(t, s, 1), 1)
}

func TestInvalidSpansAreRejectedAlone(t *testing.T) {
	deep := nest(proto.ValueString)
	for range span.MaxDepth + 1 {
		deep = nest(proto.ValueArray, nest(proto.ListValues, deep))
	}
	for reason, bad := range map[string][]byte{
		"all zeros":      requestOf(spanOf(0, 1)),
		"missing":        requestOf(nest(proto.ListField)),
		"trace id":       requestOf(spanOf(1, 1, nest(proto.SpanTraceID, []byte("short")))),
		"parent span id": requestOf(spanOf(1, 1, nest(proto.SpanParent, []byte("short")))),
		"link":           requestOf(spanOf(1, 1, nest(proto.SpanLinks, nest(proto.LinkSpanID, []byte("short"))))),
		"nested":         requestOf(spanOf(1, 1, nest(proto.SpanAttributes, nest(proto.PairValue, deep)))),
		"64 KiB": nest(proto.DataResources, nest(proto.ListField, spanOf(1, 1)),
			nest(proto.HeadField, textPair(proto.ResourceAttributes, "k", strings.Repeat("v", maxOriginBytes)))),
	} {
		w, err := DecodeOTLP(source, append(bad, requestOf(spanOf(2, 1))...))
		require.NoError(t, err)
		require.Equal(t, []int{1, 1}, []int{w.Rows, w.Rejected}, reason)
		require.Contains(t, w.Reason, reason)
	}
	_, err := DecodeOTLP(source, requestOf(spanOf(1, 1, nest(proto.SpanEvents, []byte{0x0a}))))
	require.Equal(t, refusal.Invalid, refusal.Of(err))
}

func TestAnswerLimitIsNamed(t *testing.T) {
	s := newStore()
	for i := range byte(1 + 2*chunk.MaxAnswerBytes/maxSpanBytes) {
		commitSpans(t, s, spanOf(1, 1+i, nest(proto.SpanName, make([]byte, maxSpanBytes/2))))
	}
	_, err := query.Find(t.Context(), s.Scanner("a"), keys.All, []span.ID{idOf(1)}, span.AllTime)
	require.Equal(t, refusal.OverLimit, refusal.Of(err))
}

func FuzzDecodeOTLP(f *testing.F) {
	f.Add(requestOf(spanOf(1, 1, textPair(proto.SpanAttributes, "k", "v\xff"), nest(proto.SpanEvents, textPair(proto.EventAttributes, "k", ""))), spanOf(1, 2)))
	f.Fuzz(func(t *testing.T, body []byte) {
		w, err := DecodeOTLP(source, body)
		if err != nil {
			require.False(t, refusal.Of(err).Retryable())
			return
		}
		s := newStore()
		_, err = s.Commit(w)
		require.NoError(t, err)
		before, err := query.Search(t.Context(), s.Scanner("a"), span.Filter{Window: span.AllTime}, 100)
		require.NoError(t, err)

		// What comes out is valid OTLP, is the same spans if sent again, and is unchanged by blocks.
		for _, trace := range before {
			require.NotEmpty(t, spansOf(t, trace))
			again, err := DecodeOTLP(source, trace.OTLP())
			require.NoError(t, err)
			_, err = s.Commit(again)
			require.NoError(t, err)
		}
		require.NoError(t, s.Flush(t.Context()))
		s.Trim()
		require.NoError(t, s.Merge(t.Context(), keepAll))
		after, err := query.Search(t.Context(), s.Scanner("a"), span.Filter{Window: span.AllTime}, 100)
		require.NoError(t, err)
		require.Equal(t, before, after)
	})
}

func FuzzChunkAndBlock(f *testing.F) {
	s := newStore()
	spans := [][]byte{spanOf(1, 1, textPair(proto.SpanAttributes, "k", "v")), spanOf(1, 2), spanOf(2, 1)}
	commitSpans(f, s, spans...)
	require.NoError(f, s.Flush(f.Context()))
	w, err := DecodeOTLP(source, requestOf(spans...))
	require.NoError(f, err)
	f.Add(w.Chunks[0].Data)
	f.Add(traces{}.Pack(slices.Repeat(w.Chunks, 9))[0].Data)
	f.Add(bytes.Clone(s.Blocks()[0].(*signaltest.Block).Data))
	f.Fuzz(func(t *testing.T, data []byte) {
		sig, chunk := New(signaltest.Hasher), signal.Chunk{Data: data}
		rows, countErr := sig.Count(chunk)
		flushErr := sig.Flush(t.Context(), keys.All, []signal.Chunk{chunk}, new(signaltest.Sink))
		require.Equal(t, countErr == nil, flushErr == nil)
		if count, err := sig.Count(traces{}.Pack([]signal.Chunk{chunk})[0]); countErr == nil {
			require.NoError(t, err)
			require.Equal(t, rows, count)
		}
		block := &signaltest.Block{Data: data}
		if _, err := sig.Verify(t.Context(), block); err == nil {
			require.NoError(t, sig.Merge(t.Context(), []signal.Block{block}, keepAll, new(signaltest.Sink)))
		}
	})
}

func TestAChunkIsNeverTinyBesideWhatAFlushHoldsOfIt(t *testing.T) {
	for _, size := range []int{100, 2000, 70_000, 1 << 20} {
		var e chunk.Encoder
		name := []byte("http.request.method" + strings.Repeat("x", size))
		e.Add(&span.Span{Trace: idOf(1), ID: 1, Name: name}, 0)
		data := traces{}.Pack([]signal.Chunk{{Data: e.Finish()}})[0].Data
		var c chunk.Reader
		var read []byte
		require.NoError(t, c.EachSpan(data, func(s *span.Span) { read = s.Name }))
		require.Equal(t, name, read)
		require.GreaterOrEqual(t, chunk.MaxRatio*len(data), len(c.Body))
		require.Less(t, len(data), 200+size/(chunk.MaxRatio-1))
	}
}

func TestAFlushHoldsOnlyItsShareOfSpans(t *testing.T) {
	for memory, blocks := range map[int64]int{1 << 30: 1, 2 << 20: 4} {
		s := signaltest.New(sized(scan.DefaultRecentBytes, memory), nil)
		for i := range byte(8) {
			commitSpans(t, s, spanOf(1, 1+i%7, nest(proto.SpanName, make([]byte, 1_000_000))))
		}
		require.NoError(t, s.Flush(t.Context()))
		s.Trim()
		require.Len(t, s.Blocks(), blocks)
		require.Len(t, findSpans(t, s, 1), 7, "the retry counts once")
	}
}

func TestABlockIsWeighedByItsRowsNotItsSize(t *testing.T) {
	s := newStore()
	commitSpans(t, s, spanOf(1, 1, nest(proto.SpanName, make([]byte, 3<<20))), spanOf(1, 2, nest(proto.SpanName, make([]byte, maxSpanBytes))))
	require.NoError(t, s.Flush(t.Context()))
	b := s.Blocks()[0]
	require.EqualValues(t, 1, b.Contents().Rows, "the larger span is rejected")
	require.Less(t, b.Size(), int64(1<<20))
	weight, err := traces{}.Weigh(t.Context(), b)
	require.NoError(t, err)
	require.InDelta(t, 6<<20, weight.Memory, 1<<20)
}
