package query

import (
	"context"
	"fmt"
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

// splitShards answer with the keys that they were asked for.
type splitShards struct {
	apart bool
	scans atomic.Int64
}

func (s *splitShards) Scan(_ context.Context, req shard.Request) ([]byte, error) {
	s.scans.Add(1)
	if req.Joined && s.apart {
		return nil, shard.ErrApart
	}
	return fmt.Append(nil, req.Keys.Lo, "-", req.Keys.Hi), nil
}

func TestNodesThatServeSeveralPartsFromOneReplicaGetOneScan(t *testing.T) {
	cp := catalog.First(1)
	for _, cut := range []uint64{100, 200, 300} {
		cp.Split(signal.Metrics, cut)
	}
	roster := new(catalog.Roster)
	for _, s := range cp.Shards[signal.Metrics] {
		roster.Shards[signal.Metrics] = append(roster.Shards[signal.Metrics], catalog.Replicas{Keys: s.Keys, Serving: []commit.NodeID{1, 2}})
	}
	roster.Shards[signal.Metrics][3].Serving = []commit.NodeID{1, 3}
	shards := new(splitShards)
	s := newSession(shards, cp, roster, shard.Request{Kind: signal.Metrics, Keys: keys.All}, nil, semaphore.NewWeighted(leastScans))
	scan := func(want string, scans int64) {
		t.Helper()
		replies, err := s.Scan(t.Context(), keys.Range{Lo: 50, Hi: 350}, nil)
		require.NoError(t, err)
		require.Equal(t, want, fmt.Sprintf("%s", replies))
		require.Equal(t, scans, shards.scans.Swap(0))
	}
	scan("[50-299 300-350]", 2)
	shards.apart = true
	scan("[50-99 100-199 200-299 300-350]", 5)
	scan("[50-99 100-199 200-299 300-350]", 4)
}
