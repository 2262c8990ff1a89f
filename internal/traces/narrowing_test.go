package traces

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"pail/internal/base/keys"
	"pail/internal/signal/signaltest"
	"pail/internal/traces/block"
	"pail/internal/traces/proto"
	"pail/internal/traces/query"
	"pail/internal/traces/scan"
	"pail/internal/traces/span"
)

func TestSearchesByDurationAndRareTagMissNoRowGroup(t *testing.T) {
	const spans = 400
	s := signaltest.New(sized(scan.DefaultRecentBytes, 8*block.MinGroupBytes), nil)
	seconds := rand.New(rand.NewPCG(1, 2)).Perm(spans)
	for n := range spans {
		start := epoch + uint64(n)*span.NanosPerMilli
		end := proto.AppendNumber(nil, proto.SpanEnd, protowire.Fixed64Type, start+uint64(seconds[n])*1e9)
		commitSpans(t, s, spanOf(n+1, 1, startAt(start), end, textPair(proto.SpanAttributes, "n", fmt.Sprint(n)), textPair(proto.SpanAttributes, "filler", noise(n, 200<<10))))
	}
	flushAll(t, s)
	finds := func(asked string, keep func(n int) bool) (want []span.ID) {
		matches, err := query.MatchTraces(t.Context(), s.Scanner("a"), parsed(t, asked), span.AllTime, spans, 1)
		require.NoError(t, err)
		var got []span.ID
		for _, m := range matches {
			got = append(got, m.ID)
		}
		for n := spans - 1; n >= 0; n-- {
			if keep(n) {
				want = append(want, idOf(n+1))
			}
		}
		require.Equal(t, want, got, asked)
		return want
	}
	for range 2 {
		finds(`{ duration >= 395s }`, func(n int) bool { return seconds[n] >= 395 })
		finds(`{ duration < 3s }`, func(n int) bool { return seconds[n] < 3 })
		finds(`{ !(duration > 2s) }`, func(n int) bool { return seconds[n] < 3 })
		finds(`{ 3s > duration }`, func(n int) bool { return seconds[n] < 3 })
		finds(`{ duration > 398s || span.n = "7" }`, func(n int) bool { return seconds[n] == 399 || n == 7 })
		finds(`{ duration >= 0s && span.n = "7" }`, func(n int) bool { return n == 7 })
		bytesRead(s)
		longest := finds(`{ duration = 399s }`, func(n int) bool { return seconds[n] == 399 })
		found, err := query.Search(t.Context(), s.Scanner("a"), span.Filter{Window: span.AllTime, MinDuration: 399 * time.Second}, 20)
		require.NoError(t, err)
		require.Len(t, found, 1)
		require.Equal(t, longest[0], found[0].ID)
		require.Less(t, bytesRead(s), int64(5*block.MinGroupBytes))

		require.Greater(t, len(mergeAll(t, s, keepAll).Groups), 50)
		require.NoError(t, s.Restart(t.Context(), keys.Cuts{1 << 63}, false))
	}
}
