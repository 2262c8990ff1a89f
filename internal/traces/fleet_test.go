package traces

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/base/wire"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
	"pail/internal/store/segment"
	"pail/internal/traces/block"
	"pail/internal/traces/query"
	"pail/internal/traces/span"
	"pail/lab/fleet"
)

// workload is the fleet's traces, cut into equal shards.
type workload struct {
	*fleet.Fleet
	src signal.Source
}

func newWorkload(scale float64, shards uint64) workload {
	w := workload{fleet.New(fleet.Config{Scale: scale, Seed: 1, Start: time.Unix(0, int64(epoch))}), source}
	for i := uint64(1); i < shards; i++ {
		w.src.Cuts = append(w.src.Cuts, i*(1<<63/shards*2))
	}
	return w
}

func (w workload) bodies(second int) (bodies [][]byte, spans int) {
	for host := range w.Hosts() {
		body, rows := w.Append(nil, fleet.Write{Signal: fleet.Traces, Host: host, Second: second})
		bodies, spans = append(bodies, body), spans+rows
	}
	return bodies, spans
}

func (w workload) writes(t testing.TB, second int) (writes []signal.Write) {
	bodies, _ := w.bodies(second)
	for _, body := range bodies {
		write, err := DecodeOTLP(w.src, body)
		require.NoError(t, err)
		writes = append(writes, write)
	}
	return writes
}

// layouts have the writes that a flusher gathers in 100 ms: those of a zone at scale 0.1, and of a third of one at scale 1.
var layouts = []struct {
	shards uint64
	turn   int
}{{6, 27}, {60, 89}}

// packed returns the chunks of some writes, as they are committed in turns of so many.
func (w workload) packed(writes []signal.Write, together int) (chunks []signal.Chunk) {
	for some := range slices.Chunk(writes, together) {
		var loose []signal.Chunk
		for _, write := range some {
			loose = append(loose, write.Chunks...)
		}
		chunks = append(chunks, signal.Pack(New(signaltest.Hasher), loose, w.src.Cuts)...)
	}
	return chunks
}

// firstShard returns the first shard's chunks from some seconds.
func (w workload) firstShard(t testing.TB, from, to, together int) (chunks []signal.Chunk, spans int) {
	for second := from; second < to; second++ {
		for _, c := range w.packed(w.writes(t, second), together) {
			if w.src.Cuts.Piece(c.Keys.Lo) == 0 {
				n, err := New(signaltest.Hasher).Count(c)
				require.NoError(t, err)
				chunks = append(chunks, c)
				spans += n
			}
		}
	}
	return chunks, spans
}

// sizeOf returns what chunks take in a segment.
func sizeOf(chunks []signal.Chunk) int {
	return segment.Slice{signal.Traces: chunks}.EncodedSize()
}

func reads(blocks []signal.Block) (n int64) {
	for _, b := range blocks {
		n += b.(*signaltest.Block).Reads.Swap(0)
	}
	return n
}

func TestBlocksOfManyGroupsAnswerAsTheTailDoesInFewReads(t *testing.T) {
	w := newWorkload(0.002, 1)
	s := newStore()
	for second := range 240 {
		_, err := s.Commit(w.writes(t, second)...)
		require.NoError(t, err)
		if second%80 == 79 {
			require.NoError(t, s.Flush(t.Context()))
		}
	}
	search := func(s *signaltest.Store, f span.Filter) []span.Trace {
		found, err := query.Search(t.Context(), s.Scanner("a"), f, 20)
		require.NoError(t, err)
		return found
	}
	tail := newStore()
	for second := range 240 {
		_, err := tail.Commit(w.writes(t, second)...)
		require.NoError(t, err)
	}
	s.Trim()
	require.NoError(t, s.Merge(t.Context(), keepAll))
	require.Greater(t, s.Blocks()[0].Contents().Rows, int64(7*block.GroupRows))

	past := span.Window{Start: epoch, End: epoch + uint64(100*time.Second)}
	for _, f := range []span.Filter{
		{Window: span.AllTime}, {Window: past, Service: w.ServiceName(1), Operation: "GET"},
		{Window: span.AllTime, Tags: map[string]string{"error": "true"}}, {Window: past, MinDuration: 300 * time.Millisecond},
	} {
		want := search(tail, f)
		require.Len(t, want, 20)
		require.True(t, slices.EqualFunc(want, search(s, f), func(a, b span.Trace) bool { return slices.Equal(a.OTLP(), b.OTLP()) }))
	}

	id := search(s, span.Filter{Window: past})[0].ID
	reads(s.Blocks())
	found, err := query.Find(t.Context(), s.Scanner("a"), keys.All, []span.ID{id, idOf(1), idOf(2)}, span.AllTime)
	require.NoError(t, err)
	require.Len(t, found, 1)
	require.EqualValues(t, 1, reads(s.Blocks()))
	require.Empty(t, search(s, span.Filter{Window: span.AllTime, Service: "nobody"}))
	require.Zero(t, reads(s.Blocks()))
}

// runStep reports the CPU time of a step, the collector's included, for each of so many units.
func runStep(b *testing.B, name string, units int, unit string, step func() error) {
	b.Run(name, func(b *testing.B) {
		before := signaltest.CPUTime()
		for b.Loop() {
			require.NoError(b, step())
		}
		b.ReportMetric(float64(signaltest.CPUTime()-before)/float64(b.N*units), "cpu-ns/"+unit)
	})
}

func BenchmarkIngest(b *testing.B) {
	for _, l := range layouts {
		w := newWorkload(0.1, l.shards)
		bodies, spans := w.bodies(100)
		runStep(b, fmt.Sprint(l.shards, "/Decode"), spans, "span", func() (err error) {
			for i := 0; i < len(bodies) && err == nil; i++ {
				_, err = DecodeOTLP(w.src, bodies[i])
			}
			return err
		})
		writes := w.writes(b, 100)
		runStep(b, fmt.Sprint(l.shards, "/Pack"), spans, "span", func() error {
			w.packed(writes, l.turn)
			return nil
		})
		handed := 0
		runStep(b, fmt.Sprint(l.shards, "/HandOver"), spans, "span", func() error {
			handed = 0
			for _, write := range writes {
				var message wire.Writer
				segment.Slice{signal.Traces: write.Chunks}.Encode(&message)
				handed += len(message.B)
				segment.DecodeSlice(wire.NewReader(message.B))
			}
			return nil
		})
		b.Logf("%d shards: %d bytes a span to its flusher, and %d in a segment", l.shards, handed/spans, sizeOf(w.packed(writes, l.turn))/spans)
	}
}

func BenchmarkShard(b *testing.B) {
	w := newWorkload(0.1, layouts[0].shards)
	sig := New(signaltest.Hasher)
	chunks, spans := w.firstShard(b, 100, 130, layouts[0].turn)
	var flushed signaltest.Sink
	require.NoError(b, sig.Flush(b.Context(), keys.All, chunks, &flushed))
	b.Logf("%.1f bytes a span", float64(flushed.Blocks[0].Size())/float64(flushed.Blocks[0].Contents().Rows))
	runStep(b, "Add", spans, "span", func() error { return sig.NewTail(keys.All, nil).Add(0, chunks) })
	runStep(b, "Flush", spans, "span", func() error { return sig.Flush(b.Context(), keys.All, chunks, new(signaltest.Sink)) })
	runStep(b, "Merge", spans, "span", func() error { return sig.Merge(b.Context(), flushed.Blocks, keepAll, new(signaltest.Sink)) })

	s := newStore()
	_, err := s.Commit(signal.Write{Chunks: chunks})
	require.NoError(b, err)
	filter := span.Filter{Window: span.AllTime, Service: w.ServiceName(10), Operation: "GET"}
	found, err := query.Search(b.Context(), s.Scanner("a"), filter, 1)
	require.NoError(b, err)
	for _, place := range []string{"Tail", "Block"} {
		runStep(b, "FindIn"+place, 1, "query", func() error {
			_, err := query.Find(b.Context(), s.Scanner("a"), keys.All, []span.ID{found[0].ID}, span.AllTime)
			return err
		})
		runStep(b, "SearchIn"+place, 1, "query", func() error {
			_, err := query.Search(b.Context(), s.Scanner("a"), filter, 20)
			return err
		})
		require.NoError(b, s.Flush(b.Context()))
		s.Trim()
	}
}

// BenchmarkSearchOfManyCommits asks 30 s of one shard's tail, in as many commits as the whole fleet makes.
func BenchmarkSearchOfManyCommits(b *testing.B) {
	w, s := newWorkload(0.1, 6), newStore()
	chunks, _ := w.firstShard(b, 100, 130, 8)
	for some := range slices.Chunk(chunks, 1) {
		_, err := s.Commit(signal.Write{Chunks: some})
		require.NoError(b, err)
	}
	for _, rank := range []int{0, 30, 1000} {
		runStep(b, fmt.Sprint("Service", rank), 1, "query", func() error {
			_, _, err := query.SearchIDs(b.Context(), s.Scanner("a"), span.Filter{Window: span.AllTime, Service: w.ServiceName(rank)}, 20)
			return err
		})
	}
}
