package delivery

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/base/round"
	"pail/internal/health"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// narrow is a bucket that sends 20 MB a second, one reply after another, and even to a caller that has gone.
type narrow struct {
	bucket.Bucket
	mu    sync.Mutex
	free  time.Time
	bytes int
}

func (n *narrow) Get(ctx context.Context, key string, opt bucket.GetOptions) (bucket.Object, error) {
	object, err := n.Bucket.Get(ctx, key, opt)
	n.mu.Lock()
	n.bytes += len(object.Data)
	wait := max(time.Until(n.free), 0) + time.Duration(len(object.Data))*time.Second/20e6
	n.free = time.Now().Add(wait)
	n.mu.Unlock()
	if !round.Sleep(ctx, wait+20*time.Millisecond) {
		return bucket.Object{}, ctx.Err()
	}
	return object, err
}

// zone is query nodes that fetch from each other.
type zone struct {
	Peers
	nodes  map[commit.NodeID]*Courier
	mute   bool
	urgent bool
	// wary nodes each suspect a different half of the others.
	wary bool
}

func (z *zone) Fetch(ctx context.Context, from commit.Writer, req Request) (got segment.Slice, err error) {
	if z.mute {
		<-ctx.Done()
		return got, ctx.Err()
	}
	err = z.nodes[from.Node].Serve(ctx, req, func(f segment.Slice) error {
		got = f
		return nil
	})
	return got, err
}

// load has some nodes fetch scattered keys of 128 commits at once, and returns the bytes read over those stored.
func (z *zone) load(t *testing.T, nodes int) float64 {
	const commits, chunks = 128, 1200
	ctx := bucket.WithLimit(t.Context(), bucket.JobLimit)
	var rows segment.Slice
	for key := range uint64(chunks) {
		rows[0] = append(rows[0], signal.Chunk{Keys: keys.One(key), Data: make([]byte, 400)})
	}
	object, sections := segment.Build(rows)
	store := &narrow{Bucket: bucket.NewMemory()}
	records := make([]commit.Record, commits)
	for i := range records {
		records[i] = commit.Record{ID: commit.ID{Lane: 1, Seq: uint64(i)}, Entries: [][]byte{segment.Index{Sections: sections}.Encode()}}
		_, err := store.Put(ctx, records[i].Key(), records[i].Encode(), bucket.Condition{})
		require.NoError(t, err)
	}
	_, err := store.Put(ctx, segment.ID{Lane: 1}.Key(), object, bucket.Condition{})
	require.NoError(t, err)

	roster := new(catalog.Roster)
	z.nodes = map[commit.NodeID]*Courier{}
	for id := range commit.NodeID(nodes) {
		self := catalog.Member{Writer: commit.Writer{Node: id}, Query: true}
		roster.Members = append(roster.Members, self)
		client := bucket.NewClient(store, bucket.ClientOptions{Seed: uint64(id)})
		t.Cleanup(client.Close)
		z.nodes[id] = New(ctx, Config{
			Self: self, Roster: func() *catalog.Roster { return roster }, Peers: z,
			Checkpoint: func() *catalog.Checkpoint { return catalog.First(1) },
			Health:     health.NewDetector(id, nil, nil), Client: client,
		})
	}

	for id, c := range z.nodes {
		random := rand.New(rand.NewPCG(uint64(id), 1))
		for _, m := range roster.Members {
			if z.wary && m.Node != id && random.IntN(2) == 0 {
				require.Error(t, c.Health.Call(ctx, m.Writer, func(context.Context) error { return health.ErrUnreachable }))
				require.Equal(t, health.Suspect, c.Health.State(m.Node))
			}
		}
	}

	began := time.Now()
	var loading sync.WaitGroup
	for id, c := range z.nodes {
		var want segment.Ranges
		for key := uint64(id); key < chunks; key += uint64(nodes) {
			want[0] = append(want[0], keys.One(key))
		}
		for _, record := range records {
			loading.Go(func() {
				got, err := c.Fetch(ctx, record.ID, want, z.urgent)
				if err != nil { // as a shard does
					got, err = segment.Read(ctx, c.Client, record, want)
				}
				if assert.NoError(t, err) {
					assert.Len(t, got[0], len(want[0]))
				}
			})
		}
	}
	loading.Wait()
	store.mu.Lock()
	defer store.mu.Unlock()
	times := float64(store.bytes) / float64(commits*len(object))
	t.Logf("read %.1f times in %v", times, time.Since(began))
	return times
}

func TestNodesThatLoadFromANarrowStoreDoNotAllTurnToIt(t *testing.T) {
	for _, urgent := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) { assert.Less(t, (&zone{urgent: urgent}).load(t, 20), 5.0) })
	}
}

func TestNodesThatLoadAgreeOnAReaderThoughTheySuspectEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { assert.Less(t, (&zone{wary: true}).load(t, 20), 3.0) })
}

func TestNodesLoadWhileNoReaderAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		(&zone{mute: true}).load(t, 2)
		assert.Less(t, time.Since(began), bucket.JobLimit.Timeout)
	})
}
