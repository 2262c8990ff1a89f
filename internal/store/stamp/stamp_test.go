package stamp

import (
	"context"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/refusal"
	"pail/internal/signal"
	"pail/internal/store/bucket"
)

// link is one node's way to the store.
type link struct {
	*bucket.Memory
	delay time.Duration // of each put of a stamp
}

func (l link) Put(ctx context.Context, key string, data []byte, cond bucket.Condition) (string, error) {
	if strings.HasPrefix(key, Folder) {
		time.Sleep(l.delay)
	}
	return l.Memory.Put(ctx, key, data, cond)
}

func newStamper(t *testing.T, store *bucket.Memory, delay time.Duration) *Stamper {
	client := bucket.NewClient(link{store, delay}, bucket.ClientOptions{NoHedging: true})
	t.Cleanup(client.Close)
	return NewStamper(client, 100)
}

// try sends a copy of the one write of these tests, and returns the time that it got.
func try(ctx context.Context, s *Stamper, tenant string) (at int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	stamp := &signal.Stamp{ID: [16]byte{7}, Time: time.Now().UnixNano(), Move: func(to int64) { at = to }}
	err = s.Fix(ctx, signal.Write{Stamp: stamp, Chunks: []signal.Chunk{{Tenant: tenant, Data: make([]byte, 60)}}})
	return at, err
}

func send(t *testing.T, s *Stamper) int64 {
	at, err := try(t.Context(), s, "a")
	assert.NoError(t, err)
	return at
}

func stamps(t *testing.T, store *bucket.Memory) []bucket.Entry {
	page, err := store.List(t.Context(), Folder, "")
	require.NoError(t, err)
	return page.Entries
}

func TestACopyIsARetryForAsLongAsItsRowsAreKept(t *testing.T) {
	for _, retention := range []time.Duration{time.Second, time.Hour, 30 * 24 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			store := bucket.NewMemory()
			nodes := []*Stamper{newStamper(t, store, 0), newStamper(t, store, time.Millisecond)}
			sweepAfter := func(wait time.Duration) {
				time.Sleep(wait)
				for _, e := range stamps(t, store) {
					if Expired(e, time.Now(), retention) {
						require.NoError(t, store.Delete(t.Context(), []string{e.Key}))
					}
				}
			}
			for range 3 {
				first := time.Now().UnixNano()
				for i, wait := range []time.Duration{0, time.Second, time.Hour, 20 * time.Minute, retention} {
					sweepAfter(wait)
					require.Equal(t, first, send(t, nodes[i%2]), "copy %d", i)
				}
				sweepAfter(time.Hour)
				require.Empty(t, stamps(t, store))
			}
		})
	}
}

func TestHazard27CopiesThatRaceAgree(t *testing.T) {
	for delay := time.Second / 2; delay < 5*time.Second; delay += time.Second / 2 {
		synctest.Test(t, func(t *testing.T) {
			store := bucket.NewMemory()
			slow, quick := newStamper(t, store, delay), newStamper(t, store, time.Millisecond)
			var original int64
			var running sync.WaitGroup
			running.Go(func() { original = send(t, slow) })
			time.Sleep(2 * time.Second)
			retry := send(t, quick)
			running.Wait()
			require.Equal(t, original, retry)
			require.Equal(t, original, send(t, quick))
		})
	}
}

func TestWritesDoNotPileUpBehindASlowBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStamper(t, bucket.NewMemory(), time.Minute)
		var running sync.WaitGroup
		for _, tenant := range []string{"a", "b"} {
			running.Go(func() {
				at, err := try(t.Context(), s, tenant)
				assert.Equal(t, refusal.Unavailable, refusal.Of(err))
				assert.Zero(t, at)
			})
			synctest.Wait()
			_, err := try(t.Context(), s, tenant)
			require.Equal(t, refusal.Busy, refusal.Of(err), "a tenant has its share, and leaves the next one room")
		}
		_, err := try(t.Context(), s, "c")
		require.Equal(t, refusal.Busy, refusal.Of(err))
		require.NoError(t, s.Fix(t.Context(), signal.Write{}), "other writes do not wait")
		running.Wait()
		require.Zero(t, s.waiting)
		time.Sleep(time.Hour) // for the puts
	})
}

func TestADamagedStampIsNotTakenForNone(t *testing.T) {
	store := bucket.NewMemory()
	s := newStamper(t, store, 0)
	send(t, s)
	_, err := store.Put(t.Context(), stamps(t, store)[0].Key, []byte("rubbish"), bucket.Condition{})
	require.NoError(t, err)
	_, err = try(t.Context(), s, "a")
	require.Equal(t, refusal.Damaged, refusal.Of(err))
}

func TestOnlyStampsExpire(t *testing.T) {
	for _, key := range []string{Folder, Folder + "notes.txt", Folder + "1/notes.txt", "1/" + strings.Repeat("0", 32)} {
		require.False(t, Expired(bucket.Entry{Key: key}, time.Now(), time.Hour), key)
	}
}
