package delivery

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/health"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// distant is a bucket whose reads take some time.
type distant struct {
	bucket.Bucket
	takes atomic.Int64
}

func (d *distant) Get(ctx context.Context, key string, opt bucket.GetOptions) (bucket.Object, error) {
	if !round.Sleep(ctx, time.Duration(d.takes.Load())) {
		return bucket.Object{}, ctx.Err()
	}
	return d.Bucket.Get(ctx, key, opt)
}

func nothingAhead() segment.Ranges { return segment.Ranges{} }

func TestAReaderJoinsRequestsAndRefusesOnlyWhileItsReadsHang(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		store := &distant{Bucket: bucket.NewMemory()}
		client := bucket.NewClient(store, bucket.ClientOptions{})
		defer client.Close()
		s := newSegments(ctx, client, 0, nil)
		get := func() error {
			_, err := s.getOld(ctx, commit.ID{Lane: commit.LaneID(rand.Uint64())}, segment.Everything, nothingAhead)
			return err
		}

		store.takes.Store(int64(10 * time.Millisecond))
		var owners sync.WaitGroup
		for range 20 {
			owners.Go(func() {
				_, err := s.getOld(ctx, commit.ID{Lane: 1}, segment.Everything, nothingAhead)
				assert.ErrorIs(t, err, bucket.ErrNotFound)
			})
		}
		owners.Wait()
		require.EqualValues(t, 1, client.Requests().Get)

		store.takes.Store(int64(time.Hour))
		go func() { _ = get() }()
		time.Sleep(5 * time.Second)
		require.ErrorIs(t, get(), errReadsHang)

		store.takes.Store(0)
		time.Sleep(time.Second)
		require.ErrorIs(t, get(), bucket.ErrNotFound)
	})
}

// Many query nodes load at once, and are slow to take what they have asked for.
func TestRepliesToFetchesStayWithinTheMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const memory, commitBytes = 64 << 20, 2 << 20
		ctx := sched.New(sched.Config{Memory: memory}).Context(t.Context())
		c := &Courier{segments: newSegments(ctx, nil, 0, nil)}
		record := commit.Record{ID: commit.ID{Lane: 1}}
		c.segments.keep(record.ID, segment.Slice{{{Keys: keys.All, Data: make([]byte, commitBytes)}}})
		request := Request{Outline: record, Want: segment.Everything}
		var unsent atomic.Int64
		fetch := func() error {
			return c.Serve(ctx, request, func(reply segment.Slice) error {
				unsent.Add(int64(reply.EncodedSize()))
				time.Sleep(time.Second)
				return nil
			})
		}
		var owners sync.WaitGroup
		for range 100 {
			owners.Go(func() {
				if err := fetch(); err != nil {
					assert.True(t, refusal.Of(err).Retryable())
				}
			})
		}
		owners.Wait()
		require.Less(t, unsent.Load(), int64(memory/2))

		sched.From(ctx).Account("tails").Add(memory)
		require.NoError(t, fetch(), "a full node still serves a few")
	})
}

// metered counts the bytes and the gets of segments, and the gets of records.
type metered struct {
	bucket.Bucket
	bytes, gets, records atomic.Int64
}

func (m *metered) Get(ctx context.Context, key string, opt bucket.GetOptions) (bucket.Object, error) {
	object, err := m.Bucket.Get(ctx, key, opt)
	if strings.HasPrefix(key, segment.Folder) {
		m.gets.Add(1)
		m.bytes.Add(int64(len(object.Data)))
	} else {
		m.records.Add(1)
	}
	return object, err
}

// Each node owns an even part of every signal. They ask further apart than the rows of a new commit are kept.
func TestHazard43ACommitIsReadABoundedNumberOfTimesHoweverManyLoadIt(t *testing.T) {
	for _, nodes := range []int{1, 3, 10, 60, 200} {
		for _, size := range []int{20 << 10, 600 << 10, 12 << 20} {
			t.Run(fmt.Sprint(nodes, " nodes, ", size, " bytes"), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) { loadOneCommit(t, nodes, size) })
			})
		}
	}
}

func loadOneCommit(t *testing.T, nodes, size int) {
	const chunks = 600
	ctx := t.Context()
	var rows segment.Slice
	for kind := range rows {
		for key := range uint64(chunks) {
			rows[kind] = append(rows[kind], signal.Chunk{Keys: keys.One(key), Data: make([]byte, size/chunks/len(rows))})
		}
	}
	object, sections := segment.Build(rows)
	record := commit.Record{ID: commit.ID{Lane: 1}, Entries: [][]byte{segment.Index{Sections: sections}.Encode()}}
	store := &metered{Bucket: bucket.NewMemory()}
	client := bucket.NewClient(store, bucket.ClientOptions{})
	defer client.Close()
	for key, data := range map[string][]byte{record.Key(): record.Encode(), segment.ID{Lane: 1}.Key(): object} {
		_, err := client.Create(ctx, 1, key, data)
		require.NoError(t, err)
	}

	s := newSegments(ctx, client, 0, nil)
	for node := range nodes {
		own := []keys.Range{{Lo: uint64(node * chunks / nodes), Hi: uint64((node+1)*chunks/nodes - 1)}}
		want := segment.Ranges{own, own, own}
		got, err := s.getOld(ctx, record.ID, want, nothingAhead)
		require.NoError(t, err)
		var expected segment.Slice
		expected.Append(rows, want)
		require.Equal(t, expected, got)
		time.Sleep(10 * keepNew / time.Duration(nodes))
		s.mu.Lock()
		s.evict()
		s.mu.Unlock()
	}
	assert.LessOrEqual(t, store.bytes.Load(), int64(len(object)))
	assert.EqualValues(t, 1, store.records.Load())
}

func TestAReaderStopsReadingAnOldCommitWhenItsLastAskerLeaves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		rows := segment.Slice{{{Keys: keys.All, Data: make([]byte, 1<<20)}}}
		object, sections := segment.Build(rows)
		record := commit.Record{ID: commit.ID{Lane: 1}, Entries: [][]byte{segment.Index{Sections: sections}.Encode()}}
		store := &distant{Bucket: bucket.NewMemory()}
		for key, data := range map[string][]byte{record.Key(): record.Encode(), segment.ID{Lane: 1}.Key(): object} {
			_, err := store.Put(ctx, key, data, bucket.Condition{})
			require.NoError(t, err)
		}
		const get = 100 * time.Millisecond
		store.takes.Store(int64(get))
		client := bucket.NewClient(store, bucket.ClientOptions{NoHedging: true})
		defer client.Close()
		s := newSegments(sched.New(sched.Config{Memory: 64 << 20}).Context(ctx), client, 0, nil)
		askFor := func(d time.Duration) (segment.Slice, error) {
			ctx, cancel := context.WithTimeout(ctx, d)
			defer cancel()
			return s.getOld(ctx, record.ID, segment.Everything, nothingAhead)
		}

		_, err := askFor(get * 3 / 2)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		synctest.Wait()
		require.Less(t, s.account.Held(), int64(len(object)))

		go func() { _, _ = askFor(get / 2) }()
		got, err := askFor(2 * get)
		require.NoError(t, err)
		require.Equal(t, rows, got, "it is shared again, and goes on while anyone waits")
		require.EqualValues(t, 3, client.Requests().Get)
	})
}

func TestRowsThatAreEvictedWhileTheyAreServedStayWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		client := bucket.NewClient(bucket.NewMemory(), bucket.ClientOptions{})
		defer client.Close()
		rows := segment.Slice{{{Keys: keys.One(1), Data: []byte("rows")}}}
		object, sections := segment.Build(rows)
		_, err := client.Put(ctx, segment.ID{Lane: 1}.Key(), object, bucket.Condition{})
		require.NoError(t, err)
		reader := New(ctx, Config{Self: catalog.Member{Query: true}, Client: client, Health: health.NewDetector(1, nil, nil)})
		go reader.Run(ctx)
		req := Request{Outline: commit.Record{ID: commit.ID{Lane: 1}, Entries: [][]byte{segment.Index{Sections: sections}.Encode()}}, Want: segment.Everything}
		for _, takes := range []time.Duration{3 * keepNew, 0} {
			var lent segment.Slice
			require.NoError(t, reader.Serve(ctx, req, func(got segment.Slice) error {
				time.Sleep(takes)
				require.Equal(t, rows, got)
				lent = got
				return nil
			}))
			time.Sleep(3 * keepNew)
			synctest.Wait()
			require.Equal(t, takes > 0, string(lent[0][0].Data) == "rows", "only a buffer that nothing was reading is put back")
		}
	})
}
