package cluster

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/access/quota"
	"pail/internal/base/round"
	"pail/internal/base/wire"
	"pail/internal/cluster/calls"
	"pail/internal/cluster/keeper"
	"pail/internal/cluster/peer"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// judges is a network of nodes that have only ledgers.
type judges struct {
	nodes []*Cluster // by their ids, from 1
	// hinder, which may be nil, is called before each call. Its error ends the call.
	hinder func(context.Context, method) error
	// blind is a node that cannot read the tenants' series, or 0.
	blind commit.NodeID
}

func newJudges(t *testing.T, count int) *judges { return newJudgesOn(t, bucket.NewMemory(), count) }

func newJudgesOn(t *testing.T, b bucket.Bucket, count int) *judges {
	ctx := t.Context()
	client := bucket.NewClient(b, bucket.ClientOptions{})
	t.Cleanup(client.Close)
	require.NoError(t, catalog.Create(ctx, client, rand.Uint64))
	cat, err := catalog.Open(ctx, client)
	require.NoError(t, err)
	roster := &catalog.Roster{RosterVersion: catalog.RosterVersion{Term: 1}}
	for i := range count {
		roster.Members = append(roster.Members, catalog.Member{Writer: commit.Writer{Node: commit.NodeID(i + 1)}})
	}
	cat.Adopt(roster)
	j := new(judges)
	for _, self := range roster.Members {
		ledger := quota.NewLedger(ctx, client, slog.New(slog.DiscardHandler))
		t.Cleanup(ledger.Wait)
		c, err := New(ctx, Config{Self: self, Network: j, Catalog: cat, Ledger: ledger})
		require.NoError(t, err)
		c.Serve(Roles{})
		j.nodes = append(j.nodes, c)
	}
	return j
}

func (j *judges) Join(context.Context, commit.NodeID, []byte, peer.Handler) (peer.Transport, error) {
	return j, nil
}

func (j *judges) Call(ctx context.Context, to commit.Writer, request []byte, each func([]byte) error) error {
	if j.hinder != nil {
		if err := j.hinder(ctx, method(request[0])); err != nil {
			return err
		}
	}
	if to.Node == j.blind && method(request[0]) == methodQuota {
		var in calls.Quota
		if _, err := readFrame(wire.NewReader(request[1:]), &in); err != nil || len(in.Series) > 0 {
			return errors.New("the bucket is down")
		}
	}
	return j.nodes[to.Node-1].handle(ctx, request, each)
}

func TestKeepersThatAnswerOnlyPingsDoNotStopWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j := newJudges(t, 5)
		j.hinder = func(ctx context.Context, m method) error {
			if m != methodPing {
				round.Sleep(ctx, time.Hour)
			}
			return ctx.Err()
		}
		for _, c := range j.nodes {
			began := time.Now()
			_, err := c.Keeper.Check(t.Context(), quota.Request{Tenant: "a", MaxRate: 100, Rows: 100})
			require.NoError(t, err)
			require.LessOrEqual(t, time.Since(began), 5*time.Second)
		}
	})
}

// The keeper cannot read the tenant's series, so the next one judges every other write.
func TestATenantUnderItsRateKeepsItsBurstWhileJudgesTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const trip = 100 * time.Millisecond
		j := newJudges(t, 3)
		line := j.nodes[0].Keeper.Line("a")
		sender := j.nodes[line[2].Node-1]
		var failing bool
		j.hinder = func(context.Context, method) error {
			if failing {
				failing = false
				return errors.New("the bucket is down")
			}
			time.Sleep(trip)
			return nil
		}
		for i := range 200 {
			failing = i%2 == 1
			_, err := sender.Keeper.Check(t.Context(), quota.Request{Tenant: "a", MaxRate: 100, Rows: 16})
			require.NoError(t, err, "write %d", i)
			time.Sleep(trip)
		}
		j.hinder = nil
		for range 4 {
			_, err := sender.Keeper.Check(t.Context(), quota.Request{Tenant: "a", MaxRate: 100, Rows: 100})
			require.NoError(t, err)
		}
	})
}

// blindKeeper makes the keeper of the tenant "a" blind, and returns the two nodes that follow it.
func (j *judges) blindKeeper() []*Cluster {
	line := j.nodes[0].Keeper.Line("a")
	j.blind = line[0].Node
	return []*Cluster{j.nodes[line[1].Node-1], j.nodes[line[2].Node-1]}
}

func TestARateHoldsOverAllSignalsWhileItsKeeperCannotJudgeSeries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j := newJudges(t, 5)
		senders := j.blindKeeper()
		granted := 0
		for i := range 600 {
			req := quota.Request{Tenant: "a", MaxRate: 100, MaxSeries: 10, Rows: 50}
			if i%3 == 0 {
				req.Series = []uint64{1}
			}
			if _, err := senders[i%2].Keeper.Check(t.Context(), req); err == nil {
				granted += 50
			}
			time.Sleep(100 * time.Millisecond)
		}
		require.LessOrEqual(t, granted, 100*(60+5)+50)
		require.GreaterOrEqual(t, granted, 100*60)
	})
}

func TestSeriesThatAnotherJudgeRefusesDoNotUseUpTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j := newJudges(t, 5)
		senders := j.blindKeeper()
		for i := range 100 {
			req := quota.Request{Tenant: "a", MaxRate: 100, MaxSeries: 1, Rows: 101, Series: append([]uint64{1}, make([]uint64, 100)...)}
			v, err := senders[i%2].Keeper.Check(t.Context(), req)
			require.NoError(t, err)
			require.Len(t, v.Refused, 100)
		}
	})
}

// others returns the nodes that are not the keeper of the tenant "a".
func (j *judges) others() []*Cluster {
	keeper := j.nodes[0].Keeper.Line("a")[0]
	return slices.DeleteFunc(slices.Clone(j.nodes), func(c *Cluster) bool { return c.Self.Node == keeper.Node })
}

// Each write is a minute of the rate. The keeper is out of reach for the second.
func TestTheNextKeeperKnowsOfAWriteThatWasLargerThanTheBurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j := newJudges(t, 2)
		sender := j.others()[0]
		req := quota.Request{Tenant: "a", MaxRate: 100, Rows: 6000}
		_, err := sender.Keeper.Check(t.Context(), req)
		require.NoError(t, err)
		j.hinder = cutEveryLink
		time.Sleep(time.Second)
		_, err = sender.Keeper.Check(t.Context(), req)
		require.ErrorContains(t, err, "over its write rate limit")
	})
}

func TestTheNextKeeperHoldsNoDebtThatTheLastHadForgiven(t *testing.T) {
	for name, forgive := range map[string]func(*Cluster, keeper.Verdict, *quota.Request){
		"given back": func(c *Cluster, v keeper.Verdict, _ *quota.Request) { c.Keeper.GiveBack(c.life, v, "a", 5900) },
		"raised":     func(_ *Cluster, _ keeper.Verdict, req *quota.Request) { req.MaxRate = 6000 },
	} {
		synctest.Test(t, func(t *testing.T) {
			j := newJudges(t, 2)
			sender := j.others()[0]
			req := quota.Request{Tenant: "a", MaxRate: 100, Rows: 6000}
			v, err := sender.Keeper.Check(t.Context(), req)
			require.NoError(t, err)
			forgive(sender, v, &req)
			j.hinder = cutEveryLink
			time.Sleep(time.Second)
			_, err = sender.Keeper.Check(t.Context(), req)
			require.NoError(t, err, name)
		})
	}
}

// slowPuts is a bucket whose puts take some time, which can be changed.
type slowPuts struct {
	bucket.Bucket
	takes atomic.Int64
}

func (s *slowPuts) Put(ctx context.Context, key string, data []byte, cond bucket.Condition) (string, error) {
	if !round.Sleep(ctx, time.Duration(s.takes.Load())) {
		return "", ctx.Err()
	}
	return s.Bucket.Put(ctx, key, data, cond)
}

func TestANewSeriesWaitsForTwoPutsAtMostWhenPutsAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const put = 3200 * time.Millisecond
		b := &slowPuts{Bucket: bucket.NewMemory()}
		j := newJudgesOn(t, b, 3)
		b.takes.Store(int64(put))
		write := func(id uint64) time.Duration {
			ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
			defer cancel()
			began := time.Now()
			_, err := j.nodes[id%3].Keeper.Check(ctx, quota.Request{Tenant: "a", MaxSeries: 1000, Series: []uint64{id}})
			assert.NoError(t, err)
			return time.Since(began)
		}
		write(0) // by which the keeper learns that the bucket is slow
		time.Sleep(10 * time.Second)
		var writes sync.WaitGroup
		for id := range uint64(60) {
			writes.Go(func() { assert.LessOrEqual(t, write(1+id), 2*put) })
			time.Sleep(503 * time.Millisecond)
		}
		writes.Wait()
	})
}

func TestAKeeperWhoseShardsAreSlowToListIsWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j := newJudges(t, 3)
		var listings atomic.Int64
		for _, c := range j.nodes {
			c.Ledger.Stored = func(context.Context, string, time.Time) ([]uint64, error) {
				listings.Add(1)
				time.Sleep(5500 * time.Millisecond)
				return []uint64{1}, nil
			}
		}
		v, err := j.others()[0].Keeper.Check(t.Context(), quota.Request{Tenant: "a", MaxSeries: 2, Series: []uint64{2, 3}})
		require.NoError(t, err)
		assert.Equal(t, []uint64{3}, v.Refused)
		assert.EqualValues(t, 2, listings.Load(), "the keeper's, before it gives a place and before it refuses one")
	})
}
