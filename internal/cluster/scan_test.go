package cluster

import (
	"context"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/base/round"
	"pail/internal/cluster/peer"
	"pail/internal/shard"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

const scanTakes = 2 * time.Second

// twins is a network with the two owners of a shard.
type twins struct {
	running, short bool
	// delay is how long each sign takes to be sent.
	delay time.Duration
	asked chan time.Time
}

func (o twins) Join(context.Context, commit.NodeID, []byte, peer.Handler) (peer.Transport, error) {
	return o, nil
}

func (o twins) Call(ctx context.Context, _ commit.Writer, request []byte, each func([]byte) error) error {
	if method(request[0]) != methodScan {
		return nil
	}
	o.asked <- time.Now()
	scan, cancel := context.WithTimeout(ctx, scanTakes)
	defer cancel()
	slowly := func(sign []byte) error { round.Sleep(scan, o.delay); return each(sign) }
	if err := signUntil(scan.Done(), func() bool { return o.running }, func() bool { return o.short }, slowly); err != nil {
		return err
	}
	return replyToScan(nil, nil, each)
}

// scan sends a scan to a shard with two owners, and returns when, if at all, it was sent to the second.
func (o twins) scan(t *testing.T, req shard.Request) (hedgedAfter time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		ctx, client := t.Context(), bucket.NewClient(bucket.NewMemory(), bucket.ClientOptions{})
		require.NoError(t, catalog.Create(ctx, client, rand.Uint64))
		cat, err := catalog.Open(ctx, client)
		require.NoError(t, err)
		cp := cat.Current()
		cp.Members = []catalog.Member{{Writer: commit.Writer{Node: 1}, Query: true}, {Writer: commit.Writer{Node: 2}, Query: true}}
		cp.Shards[req.Kind][0].Serving = []commit.NodeID{1, 2}
		o.asked, req.Keys = make(chan time.Time, 2), keys.All
		c, err := New(ctx, Config{Self: catalog.Member{Writer: commit.Writer{Node: 3}}, Network: o, Catalog: cat})
		require.NoError(t, err)
		_, err = c.Scan(ctx, req)
		require.NoError(t, err)
		time.Sleep(5 * time.Second)
		if first := <-o.asked; len(o.asked) > 0 {
			hedgedAfter = (<-o.asked).Sub(first)
		}
	})
	return hedgedAfter
}

func TestAScanThatIsSlowToStartIsHedged(t *testing.T) {
	slow := twins{running: true, delay: 200 * time.Millisecond}
	require.Equal(t, firstSign+hedgeSlack, slow.scan(t, shard.Request{}))
}
