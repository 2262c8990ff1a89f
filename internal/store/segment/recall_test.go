package segment_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// shaky is a bucket whose puts take a random time, and that can hide some keys.
type shaky struct {
	bucket.Bucket
	mu     sync.Mutex
	random *rand.Rand
	hidden []string
}

func (b *shaky) draw(n int) int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.random.IntN(n)
}

func (b *shaky) pause(most int) { time.Sleep(time.Duration(b.draw(most*1000)) * time.Microsecond) }

func (b *shaky) Put(ctx context.Context, key string, data []byte, cond bucket.Condition) (string, error) {
	b.pause(100)
	return b.Bucket.Put(ctx, key, data, cond)
}

func (b *shaky) Get(ctx context.Context, key string, opt bucket.GetOptions) (bucket.Object, error) {
	if slices.Contains(b.hidden, key) {
		return bucket.Object{}, bucket.ErrNotFound
	}
	return b.Bucket.Get(ctx, key, opt)
}

// history is a lane whose uploads have overtaken each other, shared records, and been abandoned.
type history struct {
	*testing.T
	bucket *shaky
	client *bucket.Client
	lane   *commit.Lane

	mu    sync.Mutex
	named map[uint64][]upload // by slot
}

// upload is a segment with a single chunk, at a key of its own.
type upload struct {
	at     uint64
	object string
}

func newHistory(t *testing.T, seed uint64, writes, gap int) *history {
	h := &history{T: t, bucket: &shaky{Bucket: bucket.NewMemory(), random: rand.New(rand.NewPCG(seed, 0))}, named: map[uint64][]upload{}}
	h.client = bucket.NewClient(h.bucket, bucket.ClientOptions{NoHedging: true})
	t.Cleanup(h.client.Close)
	var err error
	h.lane, err = commit.NewLanes(t.Context(), h.client, commit.Writer{Node: 1}, rand.Uint64).Open(t.Context(), commit.Ingest, nil)
	require.NoError(t, err)
	var writers sync.WaitGroup
	for i := range uint64(writes) {
		writers.Go(func() { h.write(i, gap < 1000 && h.bucket.draw(6) == 0) })
		time.Sleep(time.Duration(gap/2) * time.Millisecond)
		h.bucket.pause(gap)
	}
	writers.Wait()
	time.Sleep(time.Second)
	return h
}

// write uploads a segment whose losing copy is swept, and commits it.
func (h *history) write(at uint64, abandoned bool) {
	var rows segment.Slice
	rows[signal.Logs] = []signal.Chunk{{Tenant: "t", Keys: keys.One(at), Data: []byte("x")}}
	object, sections := segment.Build(rows)
	claim := h.lane.Claim()
	claim.Copies = 2
	defer claim.Abandon()
	object = segment.Labelled(object, segment.Index{Sections: sections}.Outline(object), claim.Forecast())
	copies := []uint64{claim.Number(), claim.Number()}
	id := segment.ID{Lane: h.lane.Lane, Number: copies[h.bucket.draw(2)]}
	_, err := h.client.Put(h.Context(), id.Key(), object, bucket.Condition{})
	require.NoError(h, err)
	if abandoned {
		return
	}
	slot, err := claim.Commit(h.Context(), segment.Index{Number: id.Number, Sections: sections}.Encode(), nil)
	require.NoError(h, err)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.named[slot.Seq] = append(h.named[slot.Seq], upload{at, id.Key()})
}

func (h *history) objects() (found []string) {
	entries, err := h.client.ListAll(h.Context(), segment.Folder, "")
	require.NoError(h, err)
	for _, e := range entries {
		found = append(found, e.Key)
	}
	return found
}

// recall reports whether a slot is recalled whole though some objects are lost. If so, it must have all its segments.
func (h *history) recall(seq uint64, known []commit.Position, lost ...string) bool {
	h.bucket.hidden = lost
	recalled, err := segment.Recall(h.Context(), h.client, commit.ID{Lane: h.lane.Lane, Seq: seq}, known)
	require.NoError(h, err)
	for _, u := range h.named[seq] {
		found := slices.ContainsFunc(recalled.Segments, func(copies []segment.Index) bool { return copies[0].Sections[0].Keys.Lo == u.at })
		hidden := recalled.Holes("").Cover(segment.Hole{Commit: recalled.ID, Kind: signal.Logs, Keys: keys.One(u.at), Tenants: signal.TenantOf("t")})
		require.True(h, found && hidden || !recalled.Whole && slices.Contains(lost, u.object), "slot %d without %v", seq, lost)
	}
	return recalled.Whole
}

func eachHistory(t *testing.T, check func(h *history, seq uint64)) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				h := newHistory(t, seed, 8, 20+10*int(seed%20))
				for seq := range h.lane.Position().Next {
					check(h, seq)
				}
			})
		})
	}
}

func TestAnyRecordIsRecalledWholeFromItsLanesSegments(t *testing.T) {
	eachHistory(t, func(h *history, seq uint64) {
		require.True(h, h.recall(seq, nil) || seq == h.lane.Position().Next-1, "only its own Done can confirm the last")
		require.True(h, h.recall(seq, []commit.Position{h.lane.Position()}))
	})
}

func TestNoSegmentIsLeftOutUnnoticedThoughAnotherObjectIsLostWithTheRecord(t *testing.T) {
	eachHistory(t, func(h *history, seq uint64) {
		for _, key := range h.objects() {
			h.recall(seq, nil, key)
		}
	})
}

func TestNoSegmentOfACountedRecordIsLeftOutUnnoticedThoughTwoMoreObjectsAreLost(t *testing.T) {
	eachHistory(t, func(h *history, seq uint64) {
		objects := h.objects()
		for i, first := range objects {
			for _, second := range objects[:i] {
				h.recall(seq, []commit.Position{h.lane.Position()}, first, second)
			}
		}
	})
}

func TestALaneWhoseWritesDoNotOverlapPutsNoCorrection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Len(t, newHistory(t, 1, 20, 1000).objects(), 20)
	})
}
