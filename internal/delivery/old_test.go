package delivery

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"pail/internal/base/keys"
	"pail/internal/compact/compacttest"
	"pail/internal/health"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// store puts one commit with a segment for each slice, and returns it and the bytes of those.
func store(t *testing.T, b bucket.Bucket, segments ...segment.Slice) (record commit.Record, bytes int) {
	record.ID = commit.ID{Lane: 1}
	for n, rows := range segments {
		object, sections := segment.Build(rows)
		bytes += len(object)
		record.Entries = append(record.Entries, segment.Index{Number: uint64(n), Sections: sections}.Encode())
		_, err := b.Put(t.Context(), commit.ObjectKey(segment.Folder, record.Lane, uint64(n)), object, bucket.Condition{})
		require.NoError(t, err)
	}
	_, err := b.Put(t.Context(), record.Key(), record.Encode(), bucket.Condition{})
	require.NoError(t, err)
	return record, bytes
}

// The whole fleet has 48 query nodes in three zones, 57 shards of each signal, and segments of 2.3 MB.
func TestTheFleetLoadsACommitWithFewBytesAndFewRequests(t *testing.T) {
	for name, c := range map[string]struct {
		unserved    func(kind signal.Kind, luck int) bool
		times, gets float64
	}{
		"all shards":               {func(signal.Kind, int) bool { return true }, 3, 12},
		"those of metrics":         {func(kind signal.Kind, _ int) bool { return kind == signal.Metrics }, 0.6, 3},
		"those that lost both":     {func(_ signal.Kind, luck int) bool { return luck%9 == 0 }, 0.8, 16},
		"one shard of each signal": {func(_ signal.Kind, luck int) bool { return luck == 0 }, 0.1, 3},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				times, gets := loadInTheFleet(t, c.unserved)
				t.Logf("read %.2f times, with %v gets", times, gets)
				assert.LessOrEqual(t, times, c.times)
				assert.LessOrEqual(t, gets, c.gets)
			})
		})
	}
}

func loadInTheFleet(t *testing.T, unserved func(signal.Kind, int) bool) (times, gets float64) {
	const nodes, shards = 48, 57
	ctx := bucket.WithLimit(t.Context(), bucket.JobLimit)
	random := rand.New(rand.NewPCG(1, 1))
	roster := new(catalog.Roster)
	wants := make([]segment.Ranges, nodes)
	var rows segment.Slice
	for kind, chunkBytes := range [signal.Kinds]int{signal.Metrics: 7000, signal.Logs: 20000, signal.Traces: 13000} {
		for key, luck := range random.Perm(shards) {
			s := catalog.Replicas{Keys: keys.One(uint64(key)), Serving: []commit.NodeID{0}}
			rows[kind] = append(rows[kind], signal.Chunk{Keys: s.Keys, Data: make([]byte, chunkBytes)})
			if loader := random.IntN(nodes); unserved(signal.Kind(kind), luck) {
				s.Serving, s.Loading = nil, []commit.NodeID{commit.NodeID(loader)}
				wants[loader][kind] = append(wants[loader][kind], s.Keys)
			}
			roster.Shards[kind] = append(roster.Shards[kind], s)
		}
	}
	b := &metered{Bucket: bucket.NewMemory()}
	record, bytes := store(t, b, rows)
	for id := range commit.NodeID(nodes) {
		roster.Members = append(roster.Members, catalog.Member{Writer: commit.Writer{Node: id}, Zone: string(rune('a' + id%3)), Query: true})
	}
	z := &zone{nodes: map[commit.NodeID]*Courier{}}
	for _, self := range roster.Members {
		client := bucket.NewClient(b, bucket.ClientOptions{NoHedging: true})
		t.Cleanup(client.Close)
		z.nodes[self.Node] = New(ctx, Config{
			Self: self, Roster: func() *catalog.Roster { return roster }, Peers: z,
			Checkpoint: func() *catalog.Checkpoint { return catalog.First(1) },
			Health:     health.NewDetector(self.Node, nil, nil), Client: client,
		})
	}

	var loading sync.WaitGroup
	for id, want := range wants {
		if want.Empty() {
			continue
		}
		loading.Go(func() {
			time.Sleep(time.Duration(id) * time.Second / 4)
			got, err := z.nodes[commit.NodeID(id)].Fetch(ctx, record.ID, want, false)
			var expected segment.Slice
			expected.Append(rows, want)
			assert.NoError(t, err)
			assert.Equal(t, expected, got)
		})
	}
	loading.Wait()
	assert.LessOrEqual(t, b.records.Load(), int64(3))
	return float64(b.bytes.Load()) / float64(bytes), float64(b.gets.Load())
}

func TestAReaderGivesWhatAPlainReadWouldWhateverItHasKeptOrReadAhead(t *testing.T) {
	ranges := rapid.Custom(func(t *rapid.T) (want segment.Ranges) {
		for kind := range want {
			for _, lo := range rapid.SliceOfN(rapid.Uint64Range(0, 20), 0, 3).Draw(t, "keys") {
				want[kind] = append(want[kind], keys.Range{Lo: lo, Hi: lo + lo%3})
			}
		}
		return want
	})
	rapid.Check(t, func(rt *rapid.T) {
		segments := make([]segment.Slice, rapid.IntRange(1, 3).Draw(rt, "segments"))
		for i := range rapid.IntRange(0, 40).Draw(rt, "chunks") {
			lo := rapid.Uint64Range(0, 20).Draw(rt, "key")
			data := slices.Repeat([]byte{byte(i)}, rapid.SampledFrom([]int{1, 20 << 10, 70 << 10}).Draw(rt, "bytes"))
			into := &segments[i%len(segments)][rapid.IntRange(0, int(signal.Kinds)-1).Draw(rt, "signal")]
			*into = append(*into, signal.Chunk{Keys: keys.Range{Lo: lo, Hi: lo + uint64(i%4)}, Data: data})
		}
		b := &metered{Bucket: bucket.NewMemory()}
		record, bytes := store(t, b, segments...)
		client, plain := bucket.NewClient(b, bucket.ClientOptions{NoHedging: true}), bucket.NewClient(b.Bucket, bucket.ClientOptions{})
		defer client.Close()
		defer plain.Close()
		s := newSegments(t.Context(), client, 0, nil)
		evicts := rapid.Bool().Draw(rt, "evicts")
		if evicts {
			s.old.keep = 0
		}
		for _, want := range rapid.SliceOfN(ranges, 1, 8).Draw(rt, "wants") {
			ahead := ranges.Draw(rt, "ahead")
			got, err := s.getOld(t.Context(), record.ID, want, func() segment.Ranges { return ahead })
			require.NoError(rt, err)
			expected, err := segment.Read(t.Context(), plain, record, want)
			require.NoError(rt, err)
			require.Equal(rt, expected, got)
		}
		if !evicts {
			require.LessOrEqual(rt, b.bytes.Load(), int64(bytes))
		}
	})
}

func TestWhatWasEvictedIsNotReadAheadAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const askers = 20
		var rows segment.Slice
		for key := range uint64(askers) {
			rows[0] = append(rows[0], signal.Chunk{Keys: keys.One(key), Data: make([]byte, 64<<10)})
		}
		b := &metered{Bucket: bucket.NewMemory()}
		record, bytes := store(t, b, rows)
		client := bucket.NewClient(b, bucket.ClientOptions{NoHedging: true})
		defer client.Close()
		s := newSegments(t.Context(), client, 0, nil)
		s.old.keep = 0
		for key := range uint64(askers) {
			_, err := s.getOld(t.Context(), record.ID, segment.Ranges{{keys.One(key)}}, func() segment.Ranges { return segment.Everything })
			require.NoError(t, err)
			time.Sleep(time.Second)
			s.mu.Lock()
			s.evict()
			s.mu.Unlock()
		}
		require.Less(t, b.bytes.Load(), int64(2*bytes))
	})
}

func TestAReaderReadsAheadOnlyForItsZoneAndWhatIsNotInBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const kind = compacttest.Kind
		n := compacttest.Start(t, bucket.NewMemory(), 1)
		id := n.Write(compacttest.Row{Tenant: "a", Key: 1})
		n.Checkpoint(func(cp *catalog.Checkpoint) {
			for _, key := range []uint64{10, 20, 30, 40} {
				cp.Split(kind, key)
			}
		})
		flushed, own, neighbours, far, served := keys.Range{Hi: 9}, keys.Range{Lo: 10, Hi: 19}, keys.Range{Lo: 20, Hi: 29}, keys.Range{Lo: 30, Hi: 39}, keys.Range{Lo: 40, Hi: math.MaxUint64}
		n.Propose(catalog.Proposal{Keys: flushed, To: n.Refresh().Epoch})
		require.Empty(t, n.Checkpoint())

		roster := &catalog.Roster{Members: []catalog.Member{{Writer: commit.Writer{Node: 1}, Zone: "a"}, {Writer: commit.Writer{Node: 2}, Zone: "b"}}}
		near, other := []commit.NodeID{1}, []commit.NodeID{2}
		roster.Shards[signal.Metrics] = []catalog.Replicas{{Keys: keys.All, Loading: near}}
		roster.Shards[kind] = []catalog.Replicas{
			{Keys: flushed, Loading: near},
			{Keys: own, Loading: near},
			{Keys: neighbours, Loading: near},
			{Keys: far, Loading: other},
			{Keys: served, Serving: other, Loading: near},
		}
		c := &Courier{Config: Config{Self: roster.Members[0], Roster: func() *catalog.Roster { return roster }, Checkpoint: n.Refresh}}
		require.Equal(t, segment.Ranges{kind: {own, neighbours}}, c.ahead(id, segment.Ranges{kind: {own}}))
		require.Empty(t, c.ahead(id, segment.Ranges{kind: {served}}), "a replica that has missed a commit waits for nobody else's rows")
	})
}
