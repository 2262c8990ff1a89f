package cluster

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/base/round"
	"pail/internal/cluster/calls"
	"pail/internal/cluster/peer"
	"pail/internal/sched"
	"pail/internal/shard"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// slowReplicas is a network of nodes that answer pings at once, and scans after two seconds.
type slowReplicas struct {
	running bool // as opposed to waiting for the snapshot
	scans   atomic.Int64
	answer  calls.Scanned
	// full are the nodes that refuse scans at once.
	full []commit.NodeID
}

func (r *slowReplicas) Join(context.Context, commit.NodeID, []byte, peer.Handler) (peer.Transport, error) {
	return r, nil
}

func (r *slowReplicas) Call(ctx context.Context, to commit.Writer, request []byte, each func([]byte) error) error {
	if method(request[0]) != methodScan {
		return nil
	}
	r.scans.Add(1)
	if slices.Contains(r.full, to.Node) {
		return each(appendFrame(nil, &calls.Scanned{Outcome: calls.Scanned_FULL}, nil))
	}
	sign := newSign(each)
	if r.running {
		sign.sendAfter(signAfter)
	}
	round.Sleep(ctx, 2*time.Second)
	sign.cancel()
	return each(appendFrame(nil, &r.answer, nil))
}

// frontOf returns a node whose scans go to two replicas.
func frontOf(t *testing.T, replicas peer.Network) *Cluster {
	ctx := t.Context()
	client := bucket.NewClient(bucket.NewMemory(), bucket.ClientOptions{})
	require.NoError(t, catalog.Create(ctx, client, rand.Uint64))
	cat, err := catalog.Open(ctx, client)
	require.NoError(t, err)
	roster := &catalog.Roster{RosterVersion: catalog.RosterVersion{Term: 1}}
	roster.Members = []catalog.Member{{Writer: commit.Writer{Node: 1}, Query: true}, {Writer: commit.Writer{Node: 2}, Query: true}}
	roster.Shards[0] = []catalog.Replicas{{Keys: keys.All, Serving: []commit.NodeID{1, 2}}}
	cat.Adopt(roster)
	c, err := New(ctx, Config{Self: catalog.Member{Writer: commit.Writer{Node: 3}}, Network: replicas, Catalog: cat})
	require.NoError(t, err)
	return c
}

func TestOnlyAScanThatIsNotRunningIsHedged(t *testing.T) {
	for running, want := range map[bool]int64{true: 1, false: 2} {
		synctest.Test(t, func(t *testing.T) {
			replicas := &slowReplicas{running: running}
			_, err := frontOf(t, replicas).Scan(t.Context(), shard.Request{Keys: keys.All})
			require.NoError(t, err)
			require.Equal(t, want, replicas.scans.Load())
		})
	}
}

func TestAReplicaSaysWhetherMemoryOvertookAScan(t *testing.T) {
	for reason, want := range map[string]error{"": shard.ErrOvertaken, "memory": shard.ErrCrowdedOut} {
		synctest.Test(t, func(t *testing.T) {
			replicas := &slowReplicas{running: true, answer: calls.Scanned{Outcome: calls.Scanned_OVERTAKEN, Reason: []byte(reason)}}
			_, err := frontOf(t, replicas).Scan(t.Context(), shard.Request{Keys: keys.All})
			require.Equal(t, want, err)
		})
	}
}

func TestAScanThatOneReplicaRefusesGoesToTheOtherAndToNoThirdNode(t *testing.T) {
	for _, full := range [][]commit.NodeID{{1}, {2}, {1, 2}} {
		synctest.Test(t, func(t *testing.T) {
			replicas := &slowReplicas{running: true, full: full}
			front := frontOf(t, replicas)
			for range 100 { // which no budget of retries would allow
				_, err := front.Scan(t.Context(), shard.Request{Keys: keys.All})
				if len(full) == 2 {
					require.ErrorIs(t, err, sched.ErrFull)
				} else {
					require.NoError(t, err)
				}
				require.LessOrEqual(t, replicas.scans.Swap(0), int64(2))
			}
		})
	}
}

func TestAHedgeThatIsRefusedDoesNotEndTheScanThatWasTaken(t *testing.T) {
	for _, full := range []commit.NodeID{1, 2} {
		synctest.Test(t, func(t *testing.T) {
			replicas := &slowReplicas{full: []commit.NodeID{full}}
			began := time.Now()
			_, err := frontOf(t, replicas).Scan(t.Context(), shard.Request{Keys: keys.All})
			require.NoError(t, err)
			require.Equal(t, 2*time.Second, time.Since(began))
			require.EqualValues(t, 2, replicas.scans.Load())
		})
	}
}
