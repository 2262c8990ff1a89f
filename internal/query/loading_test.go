package query

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"pail/internal/base/keys"
	"pail/internal/shard"
	"pail/internal/signal"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// halfLoaded has the upper half of the keys, and the lower only once loaded is set.
type halfLoaded struct {
	loaded bool
	scans  atomic.Int64
}

func (h *halfLoaded) Scan(_ context.Context, req shard.Request) ([]byte, error) {
	if req.Keys.Lo == 0 && !h.loaded {
		return nil, errors.New("still loading")
	}
	h.scans.Add(1)
	return req.Body, nil
}

func TestNoShardIsScannedInVainWhileAnotherIsLoading(t *testing.T) {
	cp := catalog.First(1)
	cp.Split(signal.Metrics, 1<<63)
	roster := new(catalog.Roster)
	for _, s := range cp.Shards[signal.Metrics] {
		roster.Shards[signal.Metrics] = append(roster.Shards[signal.Metrics], catalog.Replicas{Keys: s.Keys})
	}
	roster.Shards[signal.Metrics][1].Serving = []commit.NodeID{1}
	var err error
	shards := new(halfLoaded)
	s := newSession(shards, cp, roster, shard.Request{Kind: signal.Metrics, Keys: keys.All}, nil, semaphore.NewWeighted(leastScans))

	for range 100 {
		_, err = s.Scan(t.Context(), keys.All, []byte("x"))
		require.ErrorContains(t, err, "still loading")
	}
	require.Zero(t, shards.scans.Load())

	for range 1000 { // a scan may be cancelled before it starts, so one try proves nothing
		_, _ = s.Scan(signal.Restart(t.Context()), keys.All, []byte("x"))
	}
	require.Positive(t, shards.scans.Load(), "a read that has been overtaken starts all its scans at once")

	shards.loaded = true
	replies, err := s.Scan(t.Context(), keys.All, []byte("x"))
	require.NoError(t, err)
	require.Equal(t, [][]byte{[]byte("x"), []byte("x")}, replies)
}
