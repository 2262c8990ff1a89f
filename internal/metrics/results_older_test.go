package metrics

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/metrics/query"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
)

func TestAnOlderGraphDoesNotReplaceAKeptOne(t *testing.T) {
	now := int64(epoch)
	sig, sink := newAt(&now), new(signaltest.Sink)
	tail := sig.NewTail(keys.All, nil)
	var rows naive
	for at := now - 900*minute; at <= now; at += minute {
		rows = append(rows, scrape(at, 1, 4)...)
	}
	chunks := writeOf(t, tenant, nil, rows...).Chunks
	require.NoError(t, tail.Add(0, chunks))
	require.NoError(t, sig.Flush(t.Context(), keys.All, chunks, sink))
	tail.Trim(t.Context(), func(signal.Ref) signal.Fate { return signal.Compacted })

	readsBlocks := func(end int64) (reads bool) {
		watched := viewed{tail, func(v *signal.View) {
			blocks := v.Blocks
			v.Blocks = func(minTime, maxTime int64) []signal.Block { reads = true; return blocks(minTime, maxTime) }
		}}
		c := query.Client{Scanner: onePiece{tail: watched, blocks: sink.Blocks}, Hasher: hasher, Tenant: tenant}
		requireSameAnswer(t, rows, c, query.Query{Text: "sum(sum_over_time(m[5m]))", Start: end - 500*minute, End: end, Step: 5 * minute})
		return reads
	}
	isKept := func(end int64) bool {
		readsBlocks(end)
		readsBlocks(end)
		return !readsBlocks(end)
	}
	require.True(t, isKept(now+100*minute))
	require.True(t, isKept(now), "a graph of the future is no newer")
	require.True(t, readsBlocks(now-200*minute))
	require.False(t, readsBlocks(now))

	for range 3 {
		now += resultLife / 2
		readsBlocks(epoch - 200*minute)
		tail.Trim(t.Context(), func(signal.Ref) signal.Fate { return signal.Compacted })
	}
	require.True(t, isKept(epoch-200*minute), "nobody asks for the newer one any more")
}
