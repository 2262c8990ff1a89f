package traces

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"google.golang.org/protobuf/encoding/protowire"
	"pgregory.net/rapid"

	"pail/internal/base/keys"
	"pail/internal/columns"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
	"pail/internal/traces/block"
	"pail/internal/traces/chunk"
	"pail/internal/traces/proto"
	"pail/internal/traces/protocol"
	"pail/internal/traces/query"
	"pail/internal/traces/span"
)

func TestASpanCountsOnceWhateverTheOrderOfItsAttributes(t *testing.T) {
	s := newStore()
	const lists = 6
	for reversed := range lists + 1 {
		two := func(list int, num protowire.Number) []byte {
			pairs := [][]byte{textPair(num, "b", "1"), textPair(num, "a", "2")}
			if list == reversed {
				slices.Reverse(pairs)
			}
			return slices.Concat(pairs...)
		}
		aMap := nest(proto.SpanAttributes, nest(proto.PairKey, []byte("map")), nest(proto.PairValue, nest(proto.ValueMap, two(0, proto.ListValues))))
		span := spanOf(1, 1, aMap, two(1, proto.SpanAttributes), nest(proto.SpanEvents, two(2, proto.EventAttributes)), nest(proto.SpanLinks, two(3, proto.LinkAttributes)))
		scope := nest(proto.ListField, nest(proto.HeadField, two(4, proto.ScopeAttributes)), span)
		w, err := DecodeOTLP(source, nest(proto.DataResources, nest(proto.HeadField, two(5, proto.ResourceAttributes)), scope))
		require.NoError(t, err)
		_, err = s.Commit(w)
		require.NoError(t, err)
	}
	for range 2 {
		require.Len(t, findSpans(t, s, 1), 1)
		outlines, err := query.FindOutlines(t.Context(), s.Scanner("a"), keys.All, []span.ID{idOf(1)}, span.AllTime)
		require.NoError(t, err)
		require.Len(t, outlines[0].Spans, 1)
		for _, asked := range []string{"{} | count_over_time()", `{ traceDuration >= 0s && .map != "" } | count_over_time()`, "{} | compare({})"} {
			series, err := query.Measure(t.Context(), s.Scanner("a"), parsed(t, asked), span.AllTime, onePoint)
			require.NoError(t, err)
			require.EqualValues(t, 1, series[0].Points[0].Value, asked)
		}
		require.NoError(t, s.Flush(t.Context()))
		s.Trim()
	}
	hashes := hashesIn(t, s.Blocks()[0])
	require.Greater(t, len(hashes), 1, "the block has the span in several orders")
	require.Len(t, slices.Compact(hashes), 1, "and SQL takes those for one")
}

// hashesIn returns the values of a block's block.HashColumn, in order of size.
func hashesIn(t *testing.T, b signal.Block) (hashes []int64) {
	opened, err := block.Open(t.Context(), b)
	require.NoError(t, err)
	last := len(opened.Columns) - 1
	require.Equal(t, block.HashColumn.Name, opened.Columns[last].Name)
	for group := range opened.Groups {
		pages, err := opened.Read(t.Context(), []int{group}, []int{last})
		require.NoError(t, err)
		var v columns.Vector
		require.NoError(t, pages[0].Decode(last, &v))
		hashes = append(hashes, v.Ints...)
	}
	slices.Sort(hashes)
	return hashes
}

func TestSpansThatDifferInAnythingHaveDifferentHashesForSQL(t *testing.T) {
	s := newStore()
	number := func(n uint64) []byte {
		return nest(proto.SpanAttributes, nest(proto.PairKey, []byte("a")), nest(proto.PairValue, proto.AppendNumber(nil, proto.ValueInt, protowire.VarintType, n)))
	}
	differences := [][]byte{
		nil, textPair(proto.SpanAttributes, "a", "1"), textPair(proto.SpanAttributes, "a", "2"), textPair(proto.SpanAttributes, "b", "1"), number(1), number(2),
		slices.Concat(number(1), number(1)), nest(proto.SpanEvents, textPair(proto.EventAttributes, "a", "1")), nest(proto.SpanLinks, textPair(proto.LinkAttributes, "a", "1")),
	}
	for _, difference := range differences {
		commitSpans(t, s, spanOf(1, 1, difference))
	}
	w, err := DecodeOTLP(source, nest(proto.DataResources, nest(proto.HeadField, textPair(proto.ResourceAttributes, "host", "h")), nest(proto.ListField, spanOf(1, 1))))
	require.NoError(t, err)
	_, err = s.Commit(w)
	require.NoError(t, err)
	require.NoError(t, s.Flush(t.Context()))
	require.Len(t, slices.Compact(hashesIn(t, s.Blocks()[0])), len(differences)+1)
}

func TestASpanWhoseNaNAnEarlierReleaseStoredWithOtherBitsCountsOnce(t *testing.T) {
	s := newStore()
	value := proto.AppendNumber(nil, proto.ValueDouble, protowire.Fixed64Type, 0x7FF8<<48)
	one := spanOf(1, 1, nest(proto.SpanAttributes, nest(proto.PairKey, []byte("ratio")), nest(proto.PairValue, value)))
	old, err := DecodeOTLP(source, requestOf(one))
	require.NoError(t, err)
	at := bytes.Index(old.Chunks[0].Data, value[1:])
	require.Positive(t, at)
	binary.LittleEndian.PutUint64(old.Chunks[0].Data[at:], 0xFFF8<<48)
	_, err = s.Commit(old)
	require.NoError(t, err)
	commitSpans(t, s, one)

	require.Len(t, findSpans(t, s, 1), 1)
	series, err := query.Measure(t.Context(), s.Scanner("a"), parsed(t, "{ .ratio != 1 } | count_over_time()"), span.AllTime, onePoint)
	require.NoError(t, err)
	require.EqualValues(t, 1, series[0].Points[0].Value)
}

func TestADeletionFindsTheSpansOfALongTraceWithoutHoldingThem(t *testing.T) {
	const spans = 200_000
	s := newStore()
	for range 2 {
		commitSpans(t, s, repeated(1, spans+1, func(i int) []byte { return numbered(1, i) }))
		require.NoError(t, s.Flush(t.Context()))
	}
	var held atomic.Int64
	v := signal.View{Tenant: "a", Keys: keys.All, Blocks: func(_, _ int64) []signal.Block { return s.Blocks() }}
	v.Borrow = func(int64) error { return nil }
	v.Charge = func(bytes int64) error {
		if held.Add(bytes) > 1<<20 && bytes > 0 {
			return protocol.ErrAnswerTooLarge
		}
		return nil
	}
	var rows int64
	deletion := signal.Deletion{Kind: signal.Traces, Selectors: []string{idOf(1).String()}}
	require.NoError(t, New(signaltest.Hasher).NewTail(keys.All, nil).Cover(t.Context(), v, deletion, func(c signal.Covered) error {
		rows += c.Rows
		return nil
	}))
	require.EqualValues(t, spans, rows)
}

// Nodes of two releases outline a trace and fetch its pages for each other.
func TestAnOutlineHasTheHashesThatFormat4sFirstReleaseGave(t *testing.T) {
	s := newStore()
	a, b := textPair(proto.SpanAttributes, "a", "1"), textPair(proto.SpanAttributes, "b", "2")
	var theirs []protocol.OutlinedSpan
	for _, span := range [][]byte{spanOf(1, 1, a, b), spanOf(1, 1, b, a)} {
		alone := newStore()
		commitSpans(t, alone, span)
		commitSpans(t, s, span)
		sent := findSpans(t, alone, 1)[0]
		hash := xxh3.HashSeed(sent.AppendOTLP(nil), xxh3.HashSeed(sent.RawScope, xxh3.HashSeed(sent.RawResource, signaltest.Hasher.Seed("a"))))
		theirs = append(theirs, protocol.OutlinedSpan{Start: sent.Start, Hash: hash})
	}
	_, err := query.Fetch(t.Context(), s.Scanner("a"), keys.All, []query.Outline{{ID: idOf(1), Spans: theirs}})
	require.NoError(t, err)
	own, err := query.FindOutlines(t.Context(), s.Scanner("a"), keys.All, []span.ID{idOf(1)}, span.AllTime)
	require.NoError(t, err)
	require.Equal(t, min(theirs[0].Hash, theirs[1].Hash), own[0].Spans[0].Hash)
}

func TestTheShortCutsOfAFlushGiveThePlainHashes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		all := drawSpan(t)
		for range pick(t, 0, 2, 20) {
			key := pick(t, "a", "a\x00", "k8s.pod.name", "k8s.pod.uid", "k8s.pod.", "z")
			all.resource().Resource().Attributes().PutStr(key, pick(t, "", "v", string(make([]byte, 200))))
		}
		body, err := new(ptrace.ProtoMarshaler).MarshalTraces(all.Traces)
		require.NoError(t, err)
		w, err := decodeAnyTime(source, body)
		require.NoError(t, err)
		var i span.Identifier
		require.NoError(t, new(chunk.Reader).EachSpan(w.Chunks[0].Data, func(s *span.Span) {
			require.Equal(t, i.Add(7, s.RawResource, span.ResourceFields), i.AddResource(7, s.RawResource))
			for r := (span.PairReader{Rest: s.Attributes}); r.Next(); {
				require.Equal(t, r.Tag().Term(), r.Term())
				speltOut := span.Pair{Key: r.Key, Value: r.Value}
				require.Equal(t, i.OfPair(&speltOut), i.OfPair(&r.Pair))
			}
		}))
	})
}
