package cluster

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/cluster/calls"
	"pail/internal/cluster/peer"
	"pail/internal/shard"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// mirror is a network on which the caller's own handler answers for every peer.
type mirror struct {
	handler peer.Handler
	scans   atomic.Int64
}

func (m *mirror) Join(_ context.Context, _ commit.NodeID, _ []byte, h peer.Handler) (peer.Transport, error) {
	m.handler = h
	return m, nil
}

func (m *mirror) Call(ctx context.Context, _ commit.Writer, request []byte, each func([]byte) error) error {
	if method(request[0]) == methodScan {
		m.scans.Add(1)
	}
	return m.handler(ctx, request, each)
}

func TestAPanicInAPeersCallFailsItAndIsNotSentToAnotherNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, client := t.Context(), bucket.NewClient(bucket.NewMemory(), bucket.ClientOptions{})
		require.NoError(t, catalog.Create(ctx, client, rand.Uint64))
		cat, err := catalog.Open(ctx, client)
		require.NoError(t, err)
		roster := &catalog.Roster{RosterVersion: catalog.RosterVersion{Term: 1}}
		roster.Members = []catalog.Member{{Writer: commit.Writer{Node: 1}, Query: true}, {Writer: commit.Writer{Node: 2}, Query: true}}
		roster.Shards[0] = []catalog.Replicas{{Keys: keys.All, Serving: []commit.NodeID{1, 2}}}
		cat.Adopt(roster)
		network := new(mirror)
		c, err := New(ctx, Config{Self: catalog.Member{Writer: commit.Writer{Node: 3}}, Network: network, Catalog: cat})
		require.NoError(t, err)
		c.Serve(Roles{
			Shards: new(shard.Server), // which lacks all its parts
			Vitals: func() (*calls.Vitals, error) { panic("a bug in a handler") },
		})

		_, err = c.Scan(ctx, shard.Request{Keys: keys.All})
		assert.Equal(t, refusal.Bug, refusal.Of(err))
		time.Sleep(5 * time.Second)
		assert.EqualValues(t, 1, network.scans.Load())

		err = network.handler(ctx, []byte{byte(methodVitals)}, nil)
		assert.Equal(t, refusal.Bug, refusal.Of(err))
	})
}
