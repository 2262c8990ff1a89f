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
		aMap := nest(spanAttributes, nest(pairKey, []byte("map")), nest(pairValue, nest(valueMap, two(0, listValues))))
		span := spanOf(1, 1, aMap, two(1, spanAttributes), nest(spanEvents, two(2, eventAttributes)), nest(spanLinks, two(3, linkAttributes)))
		scope := nest(listField, nest(headField, two(4, scopeAttributes)), span)
		w, err := DecodeOTLP(source, nest(dataResources, nest(headField, two(5, resourceAttributes)), scope))
		require.NoError(t, err)
		_, err = s.Commit(w)
		require.NoError(t, err)
	}
	for range 2 {
		require.Len(t, findSpans(t, s, 1), 1)
		outlines, err := FindOutlines(t.Context(), s.Scanner("a"), keys.All, []ID{idOf(1)}, AllTime)
		require.NoError(t, err)
		require.Len(t, outlines[0].Spans, 1)
		for _, query := range []string{"{} | count_over_time()", `{ traceDuration >= 0s && .map != "" } | count_over_time()`, "{} | compare({})"} {
			series, err := Measure(t.Context(), s.Scanner("a"), parsed(t, query), AllTime, onePoint)
			require.NoError(t, err)
			require.EqualValues(t, 1, series[0].Points[0].Value, query)
		}
		require.NoError(t, s.Flush(t.Context()))
		s.Trim()
	}
	hashes := hashesIn(t, s.Blocks()[0])
	require.Greater(t, len(hashes), 1, "the block has the span in several orders")
	require.Len(t, slices.Compact(hashes), 1, "and SQL takes those for one")
}

// hashesIn returns the values of a block's hashColumn, in order of size.
func hashesIn(t *testing.T, b signal.Block) (hashes []int64) {
	opened, err := openBlock(t.Context(), b)
	require.NoError(t, err)
	last := len(opened.Columns) - 1
	require.Equal(t, hashColumn.Name, opened.Columns[last].Name)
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
		return nest(spanAttributes, nest(pairKey, []byte("a")), nest(pairValue, appendNumber(nil, valueInt, protowire.VarintType, n)))
	}
	differences := [][]byte{
		nil, textPair(spanAttributes, "a", "1"), textPair(spanAttributes, "a", "2"), textPair(spanAttributes, "b", "1"), number(1), number(2),
		slices.Concat(number(1), number(1)), nest(spanEvents, textPair(eventAttributes, "a", "1")), nest(spanLinks, textPair(linkAttributes, "a", "1")),
	}
	for _, difference := range differences {
		commitSpans(t, s, spanOf(1, 1, difference))
	}
	w, err := DecodeOTLP(source, nest(dataResources, nest(headField, textPair(resourceAttributes, "host", "h")), nest(listField, spanOf(1, 1))))
	require.NoError(t, err)
	_, err = s.Commit(w)
	require.NoError(t, err)
	require.NoError(t, s.Flush(t.Context()))
	require.Len(t, slices.Compact(hashesIn(t, s.Blocks()[0])), len(differences)+1)
}

func TestASpanWhoseNaNAnEarlierReleaseStoredWithOtherBitsCountsOnce(t *testing.T) {
	s := newStore()
	value := appendNumber(nil, valueDouble, protowire.Fixed64Type, 0x7FF8<<48)
	span := spanOf(1, 1, nest(spanAttributes, nest(pairKey, []byte("ratio")), nest(pairValue, value)))
	old, err := DecodeOTLP(source, requestOf(span))
	require.NoError(t, err)
	at := bytes.Index(old.Chunks[0].Data, value[1:])
	require.Positive(t, at)
	binary.LittleEndian.PutUint64(old.Chunks[0].Data[at:], 0xFFF8<<48)
	_, err = s.Commit(old)
	require.NoError(t, err)
	commitSpans(t, s, span)

	require.Len(t, findSpans(t, s, 1), 1)
	series, err := Measure(t.Context(), s.Scanner("a"), parsed(t, "{ .ratio != 1 } | count_over_time()"), AllTime, onePoint)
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
			return errAnswerTooLarge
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
	a, b := textPair(spanAttributes, "a", "1"), textPair(spanAttributes, "b", "2")
	var theirs []OutlinedSpan
	for _, span := range [][]byte{spanOf(1, 1, a, b), spanOf(1, 1, b, a)} {
		alone := newStore()
		commitSpans(t, alone, span)
		commitSpans(t, s, span)
		sent := findSpans(t, alone, 1)[0]
		hash := xxh3.HashSeed(sent.appendOTLP(nil), xxh3.HashSeed(sent.scope, xxh3.HashSeed(sent.resource, signaltest.Hasher.Seed("a"))))
		theirs = append(theirs, OutlinedSpan{start: sent.Start, hash: hash})
	}
	_, err := Fetch(t.Context(), s.Scanner("a"), keys.All, []Outline{{idOf(1), theirs}})
	require.NoError(t, err)
	own, err := FindOutlines(t.Context(), s.Scanner("a"), keys.All, []ID{idOf(1)}, AllTime)
	require.NoError(t, err)
	require.Equal(t, min(theirs[0].hash, theirs[1].hash), own[0].Spans[0].hash)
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
		var i identifier
		require.NoError(t, new(chunk).eachSpan(w.Chunks[0].Data, func(s *Span) {
			require.Equal(t, i.add(7, s.resource, resourceFields), i.addResource(7, s.resource))
			for r := (pairReader{rest: s.attributes}); r.next(); {
				require.Equal(t, r.tag().term(), r.term())
				speltOut := pair{key: r.key, value: r.value}
				require.Equal(t, i.ofPair(&speltOut), i.ofPair(&r.pair))
			}
		}))
	})
}
