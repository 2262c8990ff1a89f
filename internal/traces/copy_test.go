package traces

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
	"pail/internal/traces/block"
	"pail/internal/traces/proto"
	"pail/internal/traces/protocol"
	"pail/internal/traces/query"
	"pail/internal/traces/span"
)

// flushSpans is enough for one full row group and a small one.
const flushSpans = block.GroupRows + 500

// numberedSpans commits traces of one span, a millisecond apart. Its attributes and
// hosts depend on the span alone, but how common they are varies from flush to flush.
func numberedSpans(t *testing.T, s *signaltest.Store, tenant string, first, end int) {
	body := repeated(first, end, func(n int) []byte {
		flush := n / flushSpans
		span := numbered(n, n, startAt(epoch+uint64(n)*span.NanosPerMilli), nest(proto.SpanName, fmt.Append(nil, "op", flush, n%3)),
			textPair(proto.SpanAttributes, fmt.Sprint("key", (flush+n%5/2)%4), fmt.Sprint(n%100)), textPair(proto.SpanAttributes, "all", fmt.Sprint(n)))
		return resourceOf("host", fmt.Sprint(flush+n%7), nest(proto.ListField, span))
	})
	src := source
	src.Tenant = tenant
	w, err := DecodeOTLP(src, body)
	require.NoError(t, err)
	_, err = s.Commit(w)
	require.NoError(t, err)
}

// answers asks a store for some traces by id, by a tag and by operation, and for its operations.
func answers(t *testing.T, s *signaltest.Store, tenant string, w span.Window) (all []string) {
	var ids []span.ID
	for n := 1; n < 4*flushSpans; n += 97 {
		ids = append(ids, idOf(n), idOf(flushSpans-n%200))
	}
	found, err := query.Find(t.Context(), s.Scanner(tenant), keys.All, ids[:protocol.MaxTraces], w)
	require.NoError(t, err)
	for _, f := range []span.Filter{{Window: w, Tags: map[string]string{"key1": "42"}}, {Window: w, Service: "unknown_service", Operation: "op1 2"}} {
		more, err := query.Search(t.Context(), s.Scanner(tenant), f, 50)
		require.NoError(t, err)
		found = append(found, more...)
	}
	for _, trace := range found {
		all = append(all, string(trace.OTLP()))
	}
	return all
}

func flushAll(t *testing.T, s *signaltest.Store) {
	require.NoError(t, s.Flush(t.Context()))
	s.Trim()
}

// mergeAll returns the new block, which it has verified.
func mergeAll(t *testing.T, s *signaltest.Store, horizon func(string) int64) *block.Reader {
	require.NoError(t, s.Merge(t.Context(), horizon))
	require.Len(t, s.Blocks(), 1)
	found, err := New(signaltest.Hasher).Verify(t.Context(), s.Blocks()[0])
	require.NoError(t, err)
	require.Equal(t, s.Blocks()[0].Contents(), found)
	b, err := block.Open(t.Context(), s.Blocks()[0])
	require.NoError(t, err)
	return b
}

func TestCopiedRowGroupsAnswerAsTheirFlushesDid(t *testing.T) {
	s := newStore()
	for flush := range 3 {
		numberedSpans(t, s, "b", max(flush*flushSpans-200, 1), (flush+1)*flushSpans) // with a retry from the flush before
		numberedSpans(t, s, "c", 1+flush*100, 100+flush*100)
		flushAll(t, s)
		if flush == 0 {
			continue
		}
		want := [][]string{answers(t, s, "b", span.AllTime), answers(t, s, "c", span.AllTime)}
		var hashes []int64
		for _, b := range s.Blocks() {
			hashes = append(hashes, hashesIn(t, b)...)
		}
		slices.Sort(hashes)
		b := mergeAll(t, s, keepAll)
		require.Equal(t, flush+1, b.Copied)
		require.Len(t, hashesIn(t, b.Block), int(b.Block.Contents().Rows))
		require.True(t, slices.Equal(slices.Compact(hashes), slices.Compact(hashesIn(t, b.Block))))
		require.Len(t, b.Groups, b.Copied+2, "the small row groups of each tenant are joined")
		require.True(t, slices.Equal(want[0], answers(t, s, "b", span.AllTime)) && slices.Equal(want[1], answers(t, s, "c", span.AllTime)))
		for tenant, count := range map[string]int{"a": 0, "b": 3 * (flush + 1), "c": 3} {
			operations, err := query.Operations(t.Context(), s.Scanner(tenant), "unknown_service", span.AllTime)
			require.NoError(t, err)
			require.Len(t, operations, count, tenant)
		}
	}
	requireParquet(t, s.Blocks()[0])

	const expired = flushSpans + flushSpans/2
	horizon := epoch + expired*span.NanosPerMilli
	want := answers(t, s, "b", span.Window{Start: horizon, End: math.MaxUint64})
	b := mergeAll(t, s, func(string) int64 { return int64(horizon / span.NanosPerMilli) })
	require.EqualValues(t, horizon/span.NanosPerMilli, b.Block.Contents().MinTime)
	require.InDelta(t, 3*flushSpans-expired+100, b.Block.Contents().Rows, 100)
	require.True(t, slices.Equal(want, answers(t, s, "b", span.AllTime)))
}

// requireParquet reads every value of a block with another reader, and checks that each is in its own column.
func requireParquet(t *testing.T, b signal.Block) {
	type span struct {
		ID   uint64  `parquet:"span_id"`
		All  *string `parquet:"text.all"`
		Key3 *string `parquet:"text.key3"`
	}
	spans, err := parquet.Read[span](bytes.NewReader(b.(*signaltest.Block).Data), b.Size())
	require.NoError(t, err)
	require.Len(t, spans, int(b.Contents().Rows))
	for _, s := range spans {
		if *s.All != fmt.Sprint(s.ID) || (s.Key3 != nil) != ((s.ID/flushSpans+s.ID%5/2)%4 == 3) {
			t.Fatalf("span %d has the attributes of another", s.ID)
		}
	}
}

func TestAFlushThatWasSentAgainIsNotKeptTwice(t *testing.T) {
	s := newStore()
	for range 2 {
		numberedSpans(t, s, "b", 1, flushSpans)
		flushAll(t, s)
	}
	b := mergeAll(t, s, keepAll)
	require.Zero(t, b.Copied)
	require.EqualValues(t, flushSpans-1, b.Block.Contents().Rows)
}

func TestALargeTraceThatWasSentAgainAmongManySmallOnesIsNotKeptTwice(t *testing.T) {
	for _, small := range []int{500, 5000} { // an index of one card, and of several
		s := newStore()
		for flush := range 2 {
			numberedSpans(t, s, "c", 1+flush*small, 1+(flush+1)*small)
			w, err := DecodeOTLP(source, requestOf(repeated(1, 41, func(n int) []byte { return numbered(1, n, nest(proto.SpanName, []byte(noise(n, 100_000)))) })))
			require.NoError(t, err)
			_, err = s.Commit(w)
			require.NoError(t, err)
			flushAll(t, s)
		}
		require.EqualValues(t, 2*small+40, mergeAll(t, s, keepAll).Block.Contents().Rows)
	}
}
