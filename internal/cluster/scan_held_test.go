package cluster

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/cluster/calls"
	"pail/internal/cluster/peer"
	"pail/internal/shard"
	"pail/internal/store/commit"
)

// heldBy is slowReplicas of which only some hold a scan's snapshot. The others say so at once.
type heldBy struct {
	*slowReplicas
	holders []commit.NodeID
}

func (h heldBy) Join(context.Context, commit.NodeID, []byte, peer.Handler) (peer.Transport, error) {
	return h, nil
}

func (h heldBy) Call(ctx context.Context, to commit.Writer, request []byte, each func([]byte) error) error {
	if method(request[0]) != methodScan || slices.Contains(h.holders, to.Node) {
		return h.slowReplicas.Call(ctx, to, request, each)
	}
	h.scans.Add(1)
	return each(appendFrame(nil, &calls.Scanned{Outcome: calls.Scanned_OVERTAKEN}, nil))
}

// The first replica lacks the snapshot if a hedge has answered the stream's first scan, and the second if none has.
func TestAStreamGoesOnWhileAnyReplicaHoldsItsSnapshot(t *testing.T) {
	for _, running := range []bool{true, false} {
		for _, holders := range [][]commit.NodeID{{1}, {2}, nil} {
			synctest.Test(t, func(t *testing.T) {
				replicas := heldBy{&slowReplicas{running: running}, holders}
				front := frontOf(t, replicas)
				for range 100 { // which no budget of retries would allow
					_, err := front.Scan(t.Context(), shard.Request{Keys: keys.All, Hold: time.Minute, Streams: true})
					if holders == nil {
						require.ErrorIs(t, err, shard.ErrOvertaken)
					} else {
						require.NoError(t, err, "held by %v", holders)
					}
					require.LessOrEqual(t, replicas.scans.Swap(0), int64(2))
				}
			})
		}
	}
}
