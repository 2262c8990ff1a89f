package block

import (
	"context"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"pail/internal/sched"
	"pail/internal/signal"
)

// listing stands for the catalog.
type listing struct {
	mu      sync.Mutex
	blocks  map[ID]Meta
	serves  bool
	changed chan struct{}
}

func newListing(blocks ...Meta) *listing {
	l := &listing{blocks: map[ID]Meta{}, serves: true, changed: make(chan struct{})}
	for _, m := range blocks {
		l.blocks[m.ID] = m
	}
	return l
}

// change returns once the disk has followed.
func (l *listing) change(do func()) {
	l.mu.Lock()
	do()
	close(l.changed)
	l.changed = make(chan struct{})
	l.mu.Unlock()
	synctest.Wait()
}

func (l *listing) disk(dir string, maxBytes int64) *Disk {
	return &Disk{
		Dir: dir, MaxBytes: maxBytes, Log: slog.New(slog.DiscardHandler),
		Changed: func() <-chan struct{} {
			l.mu.Lock()
			defer l.mu.Unlock()
			return l.changed
		},
		Served: func() []Meta {
			l.mu.Lock()
			defer l.mu.Unlock()
			if !l.serves {
				return nil
			}
			return slices.Collect(maps.Values(l.blocks))
		},
		Live: func(id ID) (Meta, bool) {
			l.mu.Lock()
			defer l.mu.Unlock()
			m, live := l.blocks[id]
			return m, live
		},
	}
}

// start runs c until stop is called, and returns once it has nothing to do.
func start(c *Cache, d *Disk) (stop func()) {
	if d != nil {
		c.UseDisk(d)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { c.Run(ctx) })
	synctest.Wait()
	return func() {
		cancel()
		running.Wait()
	}
}

// writeSome returns blocks of a mebibyte and a little, each newer than the last.
func writeSome(t *testing.T, sink *Sink, count int) (blocks []Meta) {
	for i := range count {
		m := write(t, sink, file(1<<20+(128+i)<<10, 10))
		m.MaxTime = int64(100 + i)
		blocks = append(blocks, m)
	}
	return blocks
}

func filesIn(t require.TestingT, dir string) (names []string) {
	paths, err := filepath.Glob(filepath.Join(dir, "*"))
	require.NoError(t, err)
	for _, path := range paths {
		names = append(names, filepath.Base(path))
	}
	return names
}

func namesOf(blocks ...Meta) (names []string) {
	for _, m := range blocks {
		names = append(names, copyOf(m).String())
	}
	return names
}

func TestTheDiskHasTheNewestBlocksThatFitAndNoneThatHasGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, client := setUp(0)
		blocks, dir := writeSome(t, newSink(client), 4), t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(dir, "notes.txt"), nil, 0o600))
		l, cache := newListing(blocks[:3]...), NewCache(client, 1<<30)
		stop := start(cache, l.disk(dir, 3<<20))
		assert.Equal(t, append(namesOf(blocks[1:3]...), "notes.txt"), filesIn(t, dir))
		assert.Zero(t, requestsOf(t, cache, blocks[2], 0, 1))
		assert.Less(t, cache.Bytes(), int64(1<<20), "its pages take no memory")
		assert.NotZero(t, requestsOf(t, cache, blocks[0], 0, 1))

		l.change(func() { l.blocks[blocks[3].ID] = blocks[3] })
		assert.Equal(t, append(namesOf(blocks[2:]...), "notes.txt"), filesIn(t, dir))
		l.change(func() { l.blocks = map[ID]Meta{blocks[2].ID: blocks[2], blocks[1].ID: blocks[1]} })
		assert.Equal(t, append(namesOf(blocks[1:3]...), "notes.txt"), filesIn(t, dir))
		stop()

		// A block goes while the node is down. It serves no shard at first, and keeps the other.
		l = newListing(blocks[1])
		l.serves = false
		require.NoError(t, os.WriteFile(filepath.Join(dir, draftName), []byte("rows"), 0o600))
		cache = NewCache(client, 1<<30)
		defer start(cache, l.disk(dir, 3<<20))()
		assert.Equal(t, append(namesOf(blocks[1]), "notes.txt"), filesIn(t, dir))
		assert.Zero(t, requestsOf(t, cache, blocks[1], 0, 1))
	})
}

func TestADiskThatCannotBeWrittenIsTriedAgainLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, client := setUp(0)
		blocks, dir := writeSome(t, newSink(client), 3), filepath.Join(t.TempDir(), "cache")
		require.NoError(t, os.WriteFile(dir, nil, 0o600))
		cache := NewCache(client, 1<<30)
		defer start(cache, newListing(blocks...).disk(dir, 1<<30))()
		assert.NotZero(t, requestsOf(t, cache, blocks[0], 0, 1))
		require.NoError(t, os.Remove(dir))
		time.Sleep(retryAfter + 2*ageEvery)
		assert.Equal(t, namesOf(blocks...), filesIn(t, dir))
	})
}

func TestADiskThatHangsCostsOnlyTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, client := setUp(0)
		blocks, cache := writeSome(t, newSink(client), 1), NewCache(client, 1<<30)
		disk := newListing(blocks...).disk(t.TempDir(), 1<<30)
		defer start(cache, disk)()
		hang := make(chan struct{})
		defer close(hang)
		for range diskReaders {
			disk.reads <- func() { <-hang }
		}
		began := time.Now()
		for range 2 * maxDiskReads {
			require.EqualValues(t, 1, requestsOf(t, cache, blocks[0], 0, 1))
		}
		assert.Equal(t, maxDiskReads*diskPatience, time.Since(began))
	})
}

func TestReadsAreRightWhateverIsHeldAndWhateverBefallsTheDisk(t *testing.T) {
	_, client := setUp(0)
	blocks := writeSome(t, newSink(client), 3)
	root := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			dir, err := os.MkdirTemp(root, "")
			require.NoError(t, err)
			defer func() { require.NoError(t, os.RemoveAll(dir)) }()
			l, most := newListing(blocks...), rapid.Int64Range(0, 4<<20).Draw(t, "disk")
			memory := rapid.Int64Range(1, 16<<20).Draw(t, "memory")
			cache := NewCache(client, memory)
			defer start(cache, l.disk(dir, most))()
			for range 12 {
				m := rapid.SampledFrom(blocks).Draw(t, "block")
				s := signal.Span{Offset: rapid.Int64Range(0, m.Size).Draw(t, "offset")}
				s.Length = rapid.Int64Range(0, m.Size-s.Offset).Draw(t, "length")
				path := cache.disk.pathOf(copyOf(m))
				// The file may not be there.
				switch rapid.IntRange(0, 6).Draw(t, "event") {
				case 0:
					_ = os.Truncate(path, s.Offset)
				case 1:
					if data, _ := os.ReadFile(path); int64(len(data)) > s.Offset {
						data[s.Offset]++
						require.NoError(t, os.WriteFile(path, data, 0o600))
					}
				case 2:
					require.NoError(t, os.RemoveAll(dir))
				case 3:
					cache.Open(m).Hold(span(s.Offset/2, m.Size-s.Offset/2))
					synctest.Wait()
				case 4:
					l.change(func() {})
				}
				want, err := OpenUncached(client, m).Read(context.Background(), s)
				require.NoError(t, err)
				got, err := cache.Open(m).Read(context.Background(), s)
				require.NoError(t, err)
				require.True(t, slices.Equal(want[0], got[0]))
				require.LessOrEqual(t, cache.disk.Bytes(), most)
				require.LessOrEqual(t, cache.Bytes(), memory)
			}
			l.change(func() { clear(l.blocks) })
			require.Empty(t, filesIn(t, dir))
		})
	})
}

func TestADamagedCopyIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, client := setUp(0)
		blocks, cache := writeSome(t, newSink(client), 1), NewCache(client, 1<<30)
		disk := newListing(blocks...).disk(t.TempDir(), 1<<30)
		defer start(cache, disk)()
		require.NoError(t, os.WriteFile(disk.pathOf(copyOf(blocks[0])), make([]byte, blocks[0].Size), 0o600))
		assert.EqualValues(t, 1, requestsOf(t, cache, blocks[0], 0, 1))
		assert.EqualValues(t, 1, disk.Rejects())
		time.Sleep(2 * pageIdle)
		assert.Zero(t, requestsOf(t, cache, blocks[0], 0, 1))
	})
}

func TestOfWhatIsToBeHeldTheNewestStaysAndNothingIsLoadedTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, client := setUp(0)
		blocks, cache := writeSome(t, newSink(client), 4), NewCache(client, residentPart*(2<<20+pageSize))
		defer start(cache, nil)()
		holdAll := func() int64 {
			before := client.Requests().Get
			for _, m := range blocks {
				cache.Open(m).Hold(span(0, 1<<20))
				synctest.Wait()
			}
			return client.Requests().Get - before
		}
		assert.NotZero(t, holdAll())
		assert.Zero(t, holdAll())
		assert.Zero(t, requestsOf(t, cache, blocks[3], 0, 1)+requestsOf(t, cache, blocks[2], 0, 1))
		assert.NotZero(t, requestsOf(t, cache, blocks[1], 0, 1))
		cache.Forget(map[ID]bool{blocks[3].ID: true})
		assert.NotZero(t, requestsOf(t, cache, blocks[3], 0, 1))
		time.Sleep(smallIdle + 2*time.Minute)
		assert.Zero(t, cache.Bytes())
	})
}

func TestTheLastBlocksThatWereWrittenNeedNoRequest(t *testing.T) {
	_, client := setUp(0)
	cache := NewCache(client, residentPart*wholePart*40<<20)
	sink := newSink(client).Prime(cache)
	sink.KeepWhole()
	small, tooLarge := write(t, sink, file(4<<20, 10)), write(t, sink, file(41<<20, 10))
	data := file(4*partSize+100, 10)
	inParts := write(t, sink, data)
	before := client.Requests().Get
	got, err := cache.Open(inParts).Read(t.Context(), span(0, 4*partSize))
	require.NoError(t, err)
	assert.True(t, slices.Equal(data[:4*partSize], got[0]))
	assert.Equal(t, before, client.Requests().Get)
	assert.Zero(t, requestsOf(t, cache, small, 0, 4))
	assert.NotZero(t, requestsOf(t, cache, tooLarge, 0, 4))

	newer := small
	newer.ID.N = 100
	newer.MaxTime++
	cache.keepWhole(newer, [][]byte{make([]byte, newer.Size)})
	assert.Zero(t, requestsOf(t, cache, newer, 0, 4))
	assert.Less(t, cache.residents.bytes, int64(40<<20))
	cache.Resize(8 << 20)
	assert.Zero(t, cache.residents.bytes)
}

func TestNodesThatWereGivenOneDirectorySpoilNoCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, client := setUp(time.Millisecond)
		blocks, dir := writeSome(t, newSink(client), 3), t.TempDir()
		l := newListing()
		caches := []*Cache{NewCache(client, 1<<30), NewCache(client, 1<<30)}
		for _, cache := range caches {
			defer start(cache, l.disk(dir, 1<<30))()
		}
		for _, m := range blocks {
			l.change(func() { l.blocks[m.ID] = m })
			time.Sleep(time.Second)
			assert.Zero(t, requestsOf(t, caches[0], m, 0, 1)+requestsOf(t, caches[1], m, 0, 1))
		}
		assert.Equal(t, namesOf(blocks...), filesIn(t, dir))
	})
}

func TestAReadCountsItsBytesWhereverTheyAre(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, client := setUp(0)
		blocks, cache := writeSome(t, newSink(client), 3), NewCache(client, 1<<30)
		defer start(cache, newListing(blocks[1]).disk(t.TempDir(), 3<<20))()
		cache.Open(blocks[2]).Hold(span(0, 1<<20))
		synctest.Wait()
		for i, where := range []string{"in the bucket", "on the disk", "held in memory"} {
			ctx, task := sched.New(sched.Config{}).Start(t.Context(), sched.ShortRead, "a")
			_, err := cache.Open(blocks[i]).Read(ctx, span(0, 700), span(5000, 300))
			require.NoError(t, err)
			assert.EqualValues(t, 1000, task.Usage().BlockBytes, where)
			task.End()
		}
	})
}

// The directory was mounted after the start, or a node that shared it was killed.
func TestADraftThatTurnsUpLaterGoesWithItsBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, client := setUp(time.Millisecond)
		blocks, dir, elsewhere := writeSome(t, newSink(client), 1), t.TempDir(), t.TempDir()
		stop := start(NewCache(client, 1<<30), newListing(blocks...).disk(elsewhere, 1<<30))
		drafts := filesIn(t, elsewhere) // it is waiting for the bucket
		stop()
		require.Len(t, drafts, 1)

		l := newListing(blocks...)
		defer start(NewCache(client, 1<<30), l.disk(dir, 1<<30))()
		time.Sleep(time.Second)
		require.NoError(t, os.WriteFile(filepath.Join(dir, drafts[0]), []byte("rows"), 0o600))
		l.change(func() {})
		assert.Contains(t, filesIn(t, dir), drafts[0], "another node may be writing it")
		l.change(func() { clear(l.blocks) })
		assert.Empty(t, filesIn(t, dir))
	})
}

func TestADiskThatHangsDoesNotKeepANodeFromStopping(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, client := setUp(0)
		disk := newListing().disk(t.TempDir(), 1<<30)
		stop := start(NewCache(client, 1<<30), disk)
		disk.reads <- func() { time.Sleep(time.Hour) }
		synctest.Wait()
		began := time.Now()
		stop()
		assert.LessOrEqual(t, time.Since(began), time.Second)
		time.Sleep(time.Hour)
	})
}
