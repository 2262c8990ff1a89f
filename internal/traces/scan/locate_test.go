package scan

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/signal/signaltest"
	"pail/internal/traces/block"
	"pail/internal/traces/cards"
	"pail/internal/traces/protocol"
)

func TestAProbeFetchesNearbyCardsTogether(t *testing.T) {
	const count, places = 1 << 20, 500
	entries := make([]uint64, count)
	for i := range entries {
		entries[i] = cards.Entry(block.HashOf(uint64(i)), i%places)
	}
	built, data := cards.Build(entries, places, block.TraceRarity)
	l := locating{Scan: &Scan{inFlight: block.NewInFlight(block.MaxScanBytes)}}
	for _, c := range []struct{ hashes, reads, bytes int }{{1, 1, 8 << 10}, {3, 3, 24 << 10}, {protocol.MaxTraces, 2, len(data)}} {
		b := &signaltest.Block{Data: append([]byte("before"), data...)}
		var hashes []uint64
		for i := range c.hashes {
			hashes = append(hashes, block.HashOf(uint64(i)))
		}
		found, err := l.probe(t.Context(), b, &block.Deck{Deck: built, Offset: int64(len("before"))}, slices.Sorted(slices.Values(hashes)))
		require.NoError(t, err)
		for i, hash := range hashes {
			require.Contains(t, found[i%places], hash)
		}
		require.EqualValues(t, c.reads, b.Reads.Load())
		require.LessOrEqual(t, b.BytesRead.Load(), int64(c.bytes))
	}
}
