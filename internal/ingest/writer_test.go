package ingest

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// gated is a bucket whose puts a test can hold up or fail.
type gated struct {
	bucket.Bucket
	before atomic.Pointer[func(ctx context.Context, key string) error]
	after  atomic.Pointer[func(key string) error]
}

func (g *gated) Put(ctx context.Context, key string, data []byte, cond bucket.Condition) (string, error) {
	time.Sleep(10 * time.Millisecond)
	if before := g.before.Load(); before != nil {
		if err := (*before)(ctx, key); err != nil {
			return "", err
		}
	}
	etag, err := g.Bucket.Put(ctx, key, data, cond)
	if after := g.after.Load(); after != nil && err == nil {
		err = (*after)(key)
	}
	return etag, err
}

// hold stalls the puts under a prefix until the returned function is called.
func (g *gated) hold(prefix string) (release func()) {
	released := make(chan struct{})
	before := func(ctx context.Context, key string) error {
		if !strings.HasPrefix(key, prefix) {
			return nil
		}
		select {
		case <-released:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	g.before.Store(&before)
	return func() { close(released) }
}

type rig struct {
	*Writer
	t      *testing.T
	store  *gated
	direct *bucket.Client // past the gate
}

func run(t *testing.T, test func(t *testing.T, r rig)) { runAt(t, 250*time.Millisecond, test) }

// threeCopies is an interval at which each put is sent three times at once.
const threeCopies = 50 * time.Millisecond

func runAt(t *testing.T, interval time.Duration, test func(t *testing.T, r rig)) {
	synctest.Test(t, func(t *testing.T) {
		memory := bucket.NewMemory()
		store := &gated{Bucket: memory}
		client := bucket.NewClient(store, bucket.ClientOptions{})
		life, stop := context.WithCancel(t.Context())
		w := new(testZone).add(life, client, interval, 1<<20).Writer
		go w.Run(life)
		time.Sleep(time.Second)
		defer func() { stop(); client.Close(); time.Sleep(time.Minute) }()
		test(t, rig{w, t, store, bucket.NewClient(memory, bucket.ClientOptions{})})
	})
}

func sliceOf(text string) segment.Slice {
	return segment.Slice{signal.Logs: {{Tenant: "t", Keys: keys.One(7), Data: []byte(text)}}}
}

// holds returns the writes that the bucket has under a commit.
func (r rig) holds(id commit.ID) (texts []string) {
	rec, err := commit.ReadSlot(r.t.Context(), r.direct, id)
	require.NoError(r.t, err)
	require.False(r.t, rec.Fence, "a write was acknowledged in a fenced slot")
	s, err := segment.Read(r.t.Context(), r.direct, rec, segment.Everything)
	require.NoError(r.t, err)
	for _, c := range s[signal.Logs] {
		texts = append(texts, string(c.Data))
	}
	return texts
}

func (r rig) write(text string) commit.ID {
	id, err := r.Write(r.t.Context(), sliceOf(text), false)
	require.NoError(r.t, err)
	require.Contains(r.t, r.holds(id), text)
	return id
}

func TestFlushesAtOnceAfterQuietThenOncePerInterval(t *testing.T) {
	run(t, func(t *testing.T, r rig) {
		start := time.Now()
		r.write("first")
		require.Equal(t, 20*time.Millisecond, time.Since(start))
		var ids [2]commit.ID
		var wg sync.WaitGroup
		wg.Go(func() { ids[0] = r.write("second") })
		wg.Go(func() { ids[1] = r.write("third") })
		wg.Wait()
		require.Equal(t, ids[0], ids[1])
		require.InDelta(t, 270*time.Millisecond, time.Since(start), float64(time.Millisecond))
	})
}

func TestHazard1AFenceInTheSlotIsNotAnAcknowledgement(t *testing.T) {
	run(t, func(t *testing.T, r rig) {
		var fenced []commit.LaneID
		for _, lane := range r.Lanes.Live() {
			won, err := commit.Fence(t.Context(), r.direct, commit.ID{Lane: lane.Lane})
			require.True(t, won, err)
			fenced = append(fenced, lane.Lane)
		}
		require.NotContains(t, fenced, r.write("after the fence").Lane)
	})
}

func TestALostReplyIsResolvedByReadingTheSlot(t *testing.T) {
	run(t, func(t *testing.T, r rig) {
		lose := func(key string) error {
			if strings.HasPrefix(key, commit.CommitsFolder) {
				return errors.New("connection reset")
			}
			return nil
		}
		r.store.after.Store(&lose)
		first, second := r.write("one"), r.write("two")
		require.Equal(t, commit.ID{Lane: first.Lane, Seq: first.Seq + 1}, second)
	})
}

func TestAStuckKeyIsPassedOnTheSpareLane(t *testing.T) {
	run(t, func(t *testing.T, r rig) {
		first := r.write("one")
		time.Sleep(time.Second)
		defer r.store.hold(commit.CommitsFolder + first.Lane.String())()
		start := time.Now()
		require.NotEqual(t, first.Lane, r.write("two").Lane)
		require.Less(t, time.Since(start), 400*time.Millisecond)
	})
}

func TestHazard21ARetryIsNotAcknowledgedBeforeAnyCopyCommits(t *testing.T) {
	run(t, func(t *testing.T, r rig) {
		release := r.store.hold(commit.CommitsFolder)
		var acknowledged atomic.Int32
		var wg sync.WaitGroup
		for range 2 {
			wg.Go(func() { r.write("same"); acknowledged.Add(1) })
			time.Sleep(time.Second)
		}
		require.Zero(t, acknowledged.Load())
		release()
		wg.Wait()
	})
}

func TestADownStoreRefusesWritesAndBoundsTheBuffer(t *testing.T) {
	run(t, func(t *testing.T, r rig) {
		release := r.store.hold("")
		_, err := r.Write(t.Context(), sliceOf("strict"), false)
		require.Error(t, err)
		require.True(t, refusal.Of(err).Retryable())

		accepted := 0
		for err = nil; err == nil; accepted++ {
			_, err = r.Write(t.Context(), sliceOf(strings.Repeat("x", 10_000)), true)
		}
		require.Equal(t, refusal.Busy, refusal.Of(err))
		require.Less(t, accepted, 50)

		// Buffered writes were acknowledged, so they outwait any outage.
		time.Sleep(10 * time.Minute)
		release()
		require.NoError(t, r.Drain(t.Context()))
		stored := 0
		for _, p := range r.Lanes.Positions(commit.Ingest) {
			for seq := range p.Next {
				stored += len(r.holds(commit.ID{Lane: p.Lane, Seq: seq}))
			}
		}
		require.GreaterOrEqual(t, stored, accepted-1)
		_, err = r.Write(t.Context(), sliceOf("late"), false)
		require.ErrorIs(t, err, errDraining)
	})
}

func TestASlowFlusherRefusesClientsAndHoldsSendersBackOnlyUntilItHasRoom(t *testing.T) {
	run(t, func(t *testing.T, r rig) {
		release := r.store.hold("")
		_, err := r.Write(t.Context(), sliceOf("old"), true)
		require.NoError(t, err)
		time.Sleep(refuseAfter + time.Second)
		_, err = r.Write(t.Context(), sliceOf("new"), true)
		require.ErrorIs(t, err, errFull)

		outcome, err := r.Take(t.Context(), sliceOf("handed"), Terms{ReceiptAfter: ReceiptAfter}, func(time.Duration) {})
		require.NoError(t, err)
		require.True(t, outcome.Declined)

		time.AfterFunc(time.Second, release)
		began := time.Now()
		require.NoError(t, r.AwaitRoom(t.Context()))
		require.WithinRange(t, time.Now(), began.Add(time.Second), began.Add(time.Second+50*time.Millisecond))
		outcome, err = r.Take(t.Context(), sliceOf("handed"), Terms{ReceiptAfter: ReceiptAfter}, func(time.Duration) {})
		require.NoError(t, err)
		require.Contains(t, r.holds(outcome.ID), "handed")
	})
}

func TestWritesThatAreHandedOverTogetherShareAFlush(t *testing.T) {
	runAt(t, threeCopies, func(t *testing.T, r rig) {
		before := r.Client.Requests().Put
		var wg sync.WaitGroup
		for range 50 {
			wg.Go(func() {
				outcome, err := r.Take(t.Context(), sliceOf("late"), Terms{ReceiptAfter: ReceiptAfter}, func(time.Duration) {})
				require.NoError(t, err)
				require.False(t, outcome.Declined)
			})
		}
		wg.Wait()
		require.LessOrEqual(t, r.Client.Requests().Put-before, int64(2*3*2), "one flush, or two if the first write is not waited for")
	})
}

func TestASlowStoreGetsFewerRequestsNotMore(t *testing.T) {
	run(t, func(t *testing.T, r rig) {
		release, before := r.store.hold(""), r.Client.Requests().Put
		var wg sync.WaitGroup
		for range 140 {
			wg.Go(func() { _, _ = r.Write(t.Context(), sliceOf("x"), false) })
			time.Sleep(100 * time.Millisecond)
		}
		require.Less(t, r.Client.Requests().Put-before, int64(14*8), "more than a healthy store gets in 14 s")
		require.Equal(t, refusal.Busy, refusal.Of(r.Room("")))
		release()
		wg.Wait()
	})
}

func TestASegmentHasThePackedChunks(t *testing.T) {
	run(t, func(t *testing.T, r rig) {
		r.Pack = func(kind signal.Kind, _ []signal.Chunk) []signal.Chunk { return sliceOf("packed")[kind] }
		id, err := r.Write(t.Context(), sliceOf("loose"), false)
		require.NoError(t, err)
		require.Equal(t, []string{"packed"}, r.holds(id))
	})
}
