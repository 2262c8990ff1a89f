package traces

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"pail/internal/base/refusal"
	"pail/internal/columns"
	"pail/internal/signal/signaltest"
	"pail/internal/traces/block"
	"pail/internal/traces/proto"
	"pail/internal/traces/query"
	"pail/internal/traces/scan"
	"pail/internal/traces/span"
)

func searchByTag(t *testing.T, s *signaltest.Store, tenant, key, text string) (ids []span.ID) {
	found, err := query.Search(t.Context(), s.Scanner(tenant), span.Filter{Window: span.AllTime, Tags: map[string]string{key: text}}, 100)
	require.NoError(t, err)
	for _, trace := range found {
		ids = append(ids, trace.ID)
	}
	return ids
}

func attributeOfValue(key string, anyValue []byte) []byte {
	return nest(proto.SpanAttributes, nest(proto.PairKey, []byte(key)), nest(proto.PairValue, anyValue))
}

func double(f float64) []byte {
	return protowire.AppendFixed64(protowire.AppendTag(nil, proto.ValueDouble, protowire.Fixed64Type), math.Float64bits(f))
}

func varint(kind protowire.Number, n int64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(nil, kind, protowire.VarintType), uint64(n))
}

func TestTheSieveOfTagsPassesEverySpellingThatMatches(t *testing.T) {
	const id = "0b7e3c5a-1f2d-4e6b-8a9c-d0e1f2a3b4c5"
	one := spanOf(1, 1, varint(proto.SpanKind, 2), nest(proto.SpanTraceState, []byte("a=b")),
		nest(proto.SpanStatus, nest(proto.StatusMessage, []byte("boom")), varint(proto.StatusCode, span.StatusError)),
		nest(proto.SpanEvents, nest(proto.EventName, []byte("retry")), textPair(proto.EventAttributes, "attempt", "2")),
		textPair(proto.SpanAttributes, "text", "7"), textPair(proto.SpanAttributes, "text", "again"), textPair(proto.SpanAttributes, "uuid", id),
		attributeOfValue("int", varint(proto.ValueInt, math.MinInt64)), attributeOfValue("bool", varint(proto.ValueBool, 0)),
		attributeOfValue("double", double(1500)), attributeOfValue("zero", double(math.Copysign(0, -1))),
		attributeOfValue("nan", double(math.NaN())), attributeOfValue("inf", double(math.Inf(1))), attributeOfValue("none", nil),
		attributeOfValue("bytes", nest(proto.ValueBytes, []byte("abc"))), attributeOfValue("array", nest(proto.ValueArray, nest(proto.ListValues, varint(proto.ValueInt, 1)))))
	scope := nest(proto.HeadField, nest(proto.ScopeName, []byte("library")), nest(proto.ScopeVersion, []byte("v1")), textPair(proto.ScopeAttributes, "scoped", "yes"))
	s := newStore()
	for _, tenant := range []string{"a", "b"} { // which share a row group, a resource and a scope
		src := source
		src.Tenant = tenant
		w, err := DecodeOTLP(src, resourceOf("host", "h1", nest(proto.ListField, scope, one)))
		require.NoError(t, err)
		_, err = s.Commit(w)
		require.NoError(t, err)
	}
	flushAll(t, s)
	require.Len(t, mergeAll(t, s, keepAll).Groups, 1)
	for _, tag := range []span.WantedTag{
		{Key: "text", Text: "7"}, {Key: "text", Text: "again"}, {Key: "uuid", Text: id}, {Key: "int", Text: "-9223372036854775808"}, {Key: "bool", Text: "false"},
		{Key: "double", Text: "1500"}, {Key: "double", Text: "1.5e3"}, {Key: "zero", Text: "0"}, {Key: "zero", Text: "-0.0"}, {Key: "nan", Text: "NaN"}, {Key: "inf", Text: "+Inf"},
		{Key: "none", Text: ""}, {Key: "bytes", Text: "YWJj"}, {Key: "array", Text: "[1]"}, {Key: "host", Text: "h1"}, {Key: "scoped", Text: "yes"},
		{Key: "otel.scope.name", Text: "library"}, {Key: "otel.scope.version", Text: "v1"}, {Key: "span.kind", Text: "server"}, {Key: "error", Text: "true"},
		{Key: "otel.status_code", Text: "ERROR"}, {Key: "otel.status_description", Text: "boom"}, {Key: "w3c.tracestate", Text: "a=b"}, {Key: "event", Text: "retry"}, {Key: "attempt", Text: "2"},
	} {
		for _, tenant := range []string{"a", "b"} {
			require.Equal(t, []span.ID{idOf(1)}, searchByTag(t, s, tenant, tag.Key, tag.Text), tag)
		}
	}
}

func bytesRead(s *signaltest.Store) (n int64) {
	for _, b := range s.Blocks() {
		n += b.(*signaltest.Block).BytesRead.Swap(0)
	}
	return n
}

func TestASearchByTagReadsOnlyTheRowGroupsThatHaveIt(t *testing.T) {
	s := newStore()
	var costs []int64
	for flush := range 4 {
		numberedSpans(t, s, "b", 1+flush*flushSpans, 1+(flush+1)*flushSpans)
		flushAll(t, s)
		mergeAll(t, s, keepAll)
		require.Empty(t, searchByTag(t, s, "b", "all", "0"))
		require.Len(t, searchByTag(t, s, "b", "all", "77"), 1)

		bytesRead(s) // the indexes are now cached
		require.Empty(t, searchByTag(t, s, "b", "all", "0"))
		require.Empty(t, searchByTag(t, s, "b", "host", "elsewhere"))
		require.Zero(t, bytesRead(s))
		require.Equal(t, []span.ID{idOf(77)}, searchByTag(t, s, "b", "all", "77"))
		costs = append(costs, bytesRead(s))
	}
	require.Less(t, slices.Max(costs), costs[0]*5/4, "the cost follows what is selected, and not the store")
}

// forgetTags makes a block like one of format 2, whose footer names no sieves.
func forgetTags(t *testing.T, b *signaltest.Block) {
	require.Equal(t, 1, bytes.Count(b.Data, []byte("pail.sieves")))
	b.Data = bytes.Replace(b.Data, []byte("pail.sieves"), []byte("pail.unused"), 1)
	b.Forget()
}

func TestRowGroupsWithoutASieveAreSearchedThroughEveryMerge(t *testing.T) {
	s := newStore()
	for flush := range 3 {
		numberedSpans(t, s, "b", 1+flush*flushSpans, 1+(flush+1)*flushSpans)
		flushAll(t, s)
		if flush == 0 {
			forgetTags(t, s.Blocks()[0].(*signaltest.Block))
		} else {
			require.Equal(t, flush+1, mergeAll(t, s, keepAll).Copied)
		}
		for n := 1; n <= (flush+1)*flushSpans; n += flushSpans/2 - 1 {
			require.Equal(t, []span.ID{idOf(n)}, searchByTag(t, s, "b", "all", fmt.Sprint(n)))
		}
	}
}

func TestARowGroupWithTooManyTermsIsSearched(t *testing.T) {
	const terms = block.MinGroupBytes/block.GroupBytesPerTerm + 10
	s := signaltest.New(sized(scan.DefaultRecentBytes, 8*block.MinGroupBytes), nil)
	commitSpans(t, s, spanOf(1, 1, repeated(0, terms, func(n int) []byte { return textPair(proto.SpanAttributes, "k", fmt.Sprint(n)) })))
	flushAll(t, s)
	f, err := new(columns.SieveWalker).Of(t.Context(), mergeAll(t, s, keepAll).File, 0)
	require.NoError(t, err)
	require.Empty(t, f)
	require.Len(t, searchByTag(t, s, "a", "k", fmt.Sprint(terms-1)), 1)
}

func TestVerifyFindsATagThatTheSieveLacks(t *testing.T) {
	s := newStore()
	commitSpans(t, s, spanOf(1, 1, textPair(proto.SpanAttributes, "k", "v")))
	flushAll(t, s)
	stored := s.Blocks()[0].(*signaltest.Block)
	b, err := block.Open(t.Context(), stored)
	require.NoError(t, err)
	sieve, err := new(columns.SieveWalker).Of(t.Context(), b.File, 0)
	require.NoError(t, err)
	clear(stored.Data[bytes.Index(stored.Data, sieve):][:len(sieve)])
	_, err = New(signaltest.Hasher).Verify(t.Context(), stored)
	require.Equal(t, refusal.Damaged, refusal.Of(err))
}

func TestATenantReadsLittleOfItsNeighboursSpans(t *testing.T) {
	s := newStore()
	numberedSpans(t, s, "a", 1, 20_000)
	numberedSpans(t, s, "b", 1, 4)
	numberedSpans(t, s, "c", 1, 20_000)
	flushAll(t, s)
	mergeAll(t, s, keepAll)
	s.Blocks()[0].(*signaltest.Block).Forget()
	bytesRead(s)
	require.Equal(t, []span.ID{idOf(2)}, searchByTag(t, s, "b", "all", "2"))
	require.Less(t, bytesRead(s), s.Blocks()[0].Size()/3)
}
