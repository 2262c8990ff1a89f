package shard

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
)

// learningSignal makes tails that note what they are told.
type learningSignal struct {
	*fakeSignal
	wanted chan struct{}
	// hangs makes each Extend end as a call does that the bucket never answers.
	hangs bool

	mu      sync.Mutex
	learnt  []string
	deleted []signal.Hidden // in the last scan
}

func (g *rig) learning() *learningSignal {
	g.signal.caches = true
	l := &learningSignal{fakeSignal: g.signal, wanted: make(chan struct{}, 1)}
	g.config.Signals = signal.Set{l, l, l}
	return l
}

func (l *learningSignal) NewTail(span keys.Range, compacted []signal.Block) signal.Tail {
	return learningTail{l.fakeSignal.NewTail(span, compacted).(cachingTail), l}
}

func (l *learningSignal) told() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.learnt)
}

type learningTail struct {
	cachingTail
	of *learningSignal
}

func (t learningTail) Wanted() <-chan struct{} { return t.of.wanted }

func (t learningTail) Extend(ctx context.Context, _ func() []signal.Block) error {
	if !t.of.hangs {
		return t.meet("Extend")
	}
	call, cancel := bucket.Limited(ctx, 0)
	defer cancel()
	<-call.Done()
	return errors.Join(t.meet("Extend"), call.Err())
}

func (learningTail) Askings() []byte { return []byte("own") }

func (t learningTail) Learn(askings []byte) {
	t.of.mu.Lock()
	defer t.of.mu.Unlock()
	t.of.learnt = append(t.of.learnt, string(askings))
}

func (t learningTail) Scan(ctx context.Context, v signal.View, request []byte) ([]byte, error) {
	t.of.mu.Lock()
	t.of.deleted = v.Deleted
	t.of.mu.Unlock()
	return t.cachingTail.Scan(ctx, v, request)
}

// holdExtend makes each Extend wait until the returned function is called.
func (g *rig) holdExtend() (release func()) {
	released := make(chan struct{})
	g.signal.meet = func(method string) error {
		if method == "Extend" {
			<-released
		}
		return nil
	}
	return func() {
		close(released)
		synctest.Wait()
	}
}

func TestAReplicaThatIsAloneServesBeforeItHasTheOlderRows(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		l := g.learning()
		l.wanted <- struct{}{}
		defer g.holdExtend()()
		g.start()
		require.Equal(t, []State{Serving}, g.states())
	})
}

func TestAReplicaBesideAnotherFirstLoadsWhatThatWasAskedFor(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		l := g.learning()
		release := g.holdExtend()
		g.startBeside(1)
		require.Equal(t, []State{Loading}, g.states())
		require.Equal(t, []string{"the other's"}, l.told())
		release()
		require.Equal(t, []State{Serving}, g.states())

		for range 3 {
			l.wanted <- struct{}{}
			synctest.Wait()
		}
		require.Len(t, l.told(), 1)
		g.writer.Compact()
		g.refresh()
		l.wanted <- struct{}{}
		synctest.Wait()
		require.Len(t, l.told(), 2, "it asks again after each flush")
	})
}

func TestAReplicaThatStartsAgainKeepsWhatItWasAskedFor(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		l := g.learning()
		g.start()
		g.arranging.Lock()
		g.restart(g.Catalog.Current(), g.all()[0])
		g.arranging.Unlock()
		synctest.Wait()
		require.Equal(t, []string{"own"}, l.told())
	})
}

func TestOlderRowsAreLoadedAgainAfterAFailure(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		var tries atomic.Int64
		l := g.learning()
		g.signal.meet = func(method string) error {
			if method == "Extend" && tries.Add(1) < 3 {
				l.wanted <- struct{}{}
				return errors.New("the store is slow")
			}
			return nil
		}
		g.start()
		l.wanted <- struct{}{}
		synctest.Wait()
		require.EqualValues(t, 1, tries.Load(), "but not at once")
		time.Sleep(10 * reviewEvery)
		require.EqualValues(t, 3, tries.Load())
	})
}

// Scans wait for the older rows until their loading fails.
func TestLoadingOlderRowsFailsWhenTheBucketDoesNotAnswer(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		var ended atomic.Bool
		l := g.learning()
		l.hangs = true
		g.signal.meet = func(method string) error {
			if method == "Extend" {
				ended.Store(true)
			}
			return nil
		}
		g.start()
		l.wanted <- struct{}{}
		time.Sleep(bucket.JobLimit.Timeout + time.Second)
		require.True(t, ended.Load())
	})
}

func TestAScanLooksForDeletedRowsWhileOlderBlocksMayBeLoaded(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		l := g.learning()
		g.write()
		g.writer.Compact()
		g.start()
		slow, stop := context.WithCancel(t.Context())
		go func() {
			_, _ = g.Scan(slow, Request{Tenant: slowTenant, Kind: kind, Keys: keys.All, Snapshot: g.snapshot(), Timeout: time.Minute})
		}()
		synctest.Wait()
		g.writer.Checkpoint(func(cp *catalog.Checkpoint) {
			cp.Deletions.Add(signal.Deletion{Tenant: "a", Kind: kind, Keys: keys.All, Start: 5e9, End: 6e9, Selectors: []string{"x"}})
		})
		inBlocks := func() bool {
			g.refresh()
			_, err := g.scan()
			require.NoError(t, err)
			require.Len(t, l.deleted, 1)
			return l.deleted[0].InBlocks
		}
		require.False(t, inBlocks())
		g.write()
		g.sees(1, 2)
		g.writer.Compact()
		require.True(t, inBlocks())
		stop()
		require.False(t, inBlocks())
	})
}
