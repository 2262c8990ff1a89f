package shard

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// waitingScan is a scan that lacks the first commit of lanes 1 and 2, of which 1 has been announced.
type waitingScan struct {
	*replica
	fetched chan commit.ID
	covered chan error
}

// silentSource never brings its commit.
type silentSource struct{ life context.Context }

func (s silentSource) Fetch(context.Context, segment.Ranges) (segment.Slice, error) {
	<-s.life.Done()
	return segment.Slice{}, s.life.Err()
}

func (s silentSource) Shortcut(ctx context.Context, want segment.Ranges) (segment.Slice, error) {
	return s.Fetch(ctx, want)
}

func newWaitingScan(t *testing.T) waitingScan { return newWaitingScanOf(t, silentSource{t.Context()}) }

func newWaitingScanOf(t *testing.T, source Source) waitingScan {
	h := &replica{keys: keys.All, tail: new(watchedTail), lanes: map[commit.LaneID]*heldLane{}}
	h.begin(newVersion(catalog.First(1), h.kind, h.keys))
	h.caughtUp.Store(true)
	w := waitingScan{h, make(chan commit.ID, 10), make(chan error, 1)}
	s := &Server{life: t.Context()}
	s.TailBytes, s.Fetch = 1<<20, func(_ context.Context, id commit.ID, _ segment.Ranges) (segment.Slice, error) {
		w.fetched <- id
		return segment.Slice{}, nil
	}
	s.initFetcher(promauto.With(nil))
	s.replicas.Store(&[]*replica{h})
	s.Announced(commit.ID{Lane: 1}, source)
	synctest.Wait()
	go func() {
		snapshot := catalog.Snapshot{Frontier: commit.Frontier{{Lane: 1, Next: 1}, {Lane: 2, Next: 1}}}
		_, _, _, err := s.cover(t.Context(), Request{Keys: keys.All, Snapshot: snapshot, Timeout: time.Minute})
		w.covered <- err
	}()
	return w
}

func TestAWaitingScanSeldomLooksAgainYetEndsWithItsLastCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, looks := newWaitingScan(t), map[time.Time]bool{}
		for seq := range uint64(5000) {
			time.Sleep(time.Millisecond)
			require.NoError(t, w.add(commit.ID{Lane: 3, Seq: seq}, nil, new(atomic.Int64)))
			synctest.Wait()
			looks[w.lastUsed] = true
		}
		require.Less(t, len(looks), 25)

		require.NoError(t, w.add(commit.ID{Lane: 1}, nil, new(atomic.Int64)))
		synctest.Wait()
		require.Len(t, w.covered, 1)
		require.NoError(t, <-w.covered)
	})
}

func TestAScanFetchesOnlyTheCommitsThatAreNotOnTheirWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWaitingScan(t)
		time.Sleep(time.Second)
		require.Len(t, w.fetched, 1)
		require.Equal(t, commit.ID{Lane: 2}, <-w.fetched)
		require.NoError(t, w.add(commit.ID{Lane: 1}, nil, new(atomic.Int64)))
		require.NoError(t, <-w.covered)
	})
}

func TestAWaitingScanIsRefusedWhenItsTimeoutEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, start := newWaitingScan(t), time.Now()
		require.ErrorContains(t, <-w.covered, "has not arrived")
		require.Equal(t, time.Minute, time.Since(start))
	})
}

// hungSource answers nothing for as long as it is waited for.
type hungSource struct{}

func (hungSource) Fetch(ctx context.Context, _ segment.Ranges) (segment.Slice, error) {
	<-ctx.Done()
	return segment.Slice{}, ctx.Err()
}

func (s hungSource) Shortcut(ctx context.Context, want segment.Ranges) (segment.Slice, error) {
	return s.Fetch(ctx, want)
}

func TestAWaitingScanGetsItsCommitElsewhereWhenTheSourceFallsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWaitingScanOf(t, hungSource{})
		start := time.Now()
		require.NoError(t, <-w.covered)
		require.LessOrEqual(t, time.Since(start), announcedTimeout)
	})
}
