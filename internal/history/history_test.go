package history

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"math"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/client"
)

var everything = Selection{From: math.MinInt64, To: math.MaxInt64}

// sink keeps what is written, by series and time. A float is kept as its bits.
type sink struct {
	mu      sync.Mutex
	samples map[string]any
	writes  int
	// refusals are by the number of the write, from 1.
	refusals map[int]error
	last     Progress
	notes    []string
}

func (s *sink) write(_ context.Context, compressed []byte) error {
	var request prompb.WriteRequest
	plain, err := snappy.Decode(nil, compressed)
	if err := cmp.Or(err, request.Unmarshal(plain)); err != nil || request.Size() > 2*writeBytes {
		return fmt.Errorf("a bad or large write: %v", err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.writes++; s.refusals[s.writes] != nil {
		return s.refusals[s.writes]
	}
	for _, series := range request.Timeseries {
		name := series.ToLabels(new(labels.ScratchBuilder), nil)
		for _, p := range series.Samples {
			s.samples[fmt.Sprint(name, p.Timestamp)] = math.Float64bits(p.Value)
		}
		for _, h := range series.Histograms {
			s.samples[fmt.Sprint(name, h.Timestamp)] = fmt.Sprint(h.ToFloatHistogram(), value.IsStaleNaN(h.Sum), h.ResetHint)
		}
	}
	return nil
}

func nothingStored(context.Context, string, url.Values) ([]byte, error) {
	return []byte(`{"data": []}`), nil
}

func newSink() *sink { return &sink{samples: map[string]any{}} }

func (s *sink) take(t *testing.T, pieces []Piece, selected Selection) error {
	return Import(t.Context(), pieces, selected, s.write, nothingStored, func(p Progress) {
		assert.GreaterOrEqual(t, p.Part, s.last.Part)
		s.last = p
	})
}

func (s *sink) takeBlocks(t *testing.T, dir string, selected Selection) error {
	s.last = Progress{}
	pieces, err := Blocks(dir, selected, func(note string) { s.notes = append(s.notes, note) })
	require.NoError(t, err)
	return s.take(t, pieces, selected)
}

// writeBlock gives each series n samples from a time on, each of whose value is its time.
func writeBlock(t *testing.T, dir string, from, n int, series ...labels.Labels) string {
	var all []storage.Series
	for _, name := range series {
		all = append(all, storage.NewListSeries(name, chunks.GenerateSamples(from, n)))
	}
	block, err := tsdb.CreateBlock(all, dir, 0, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return block
}

func named(name string, more ...string) labels.Labels {
	return labels.FromStrings(append(more, "__name__", name)...)
}

func TestBlocksKeepHistogramsAndStalenessButNotWhatWasDeleted(t *testing.T) {
	dir := t.TempDir()
	writer, err := tsdb.NewBlockWriter(slog.New(slog.DiscardHandler), dir, 1e6)
	require.NoError(t, err)
	stale, want, a := math.Float64frombits(value.StaleNaN), map[string]any{}, writer.Appender(t.Context())
	for at, v := range []float64{1, 2, math.Inf(1), stale} {
		_, err := a.Append(0, named("f"), int64(at), v)
		require.NoError(t, err)
		want[fmt.Sprint(named("f"), at)] = math.Float64bits(v)
	}
	for at, h := range []*histogram.Histogram{
		tsdbutil.GenerateTestHistogram(1), tsdbutil.GenerateTestHistogram(2), {Sum: stale},
		tsdbutil.GenerateTestCustomBucketsHistogram(1), tsdbutil.GenerateTestGaugeHistogram(1),
	} {
		want[fmt.Sprint(named("h"), at)] = fmt.Sprint(h.ToFloat(nil), at == 2, prompb.Histogram_ResetHint(h.CounterResetHint))
		_, err := a.AppendHistogram(0, named("h"), int64(at), h, nil)
		require.NoError(t, err)
	}
	require.NoError(t, a.Commit())
	id, err := writer.Flush(t.Context())
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	block, err := tsdb.OpenBlock(nil, filepath.Join(dir, id.String()), nil, nil)
	require.NoError(t, err)
	require.NoError(t, block.Delete(t.Context(), 1, 1, labels.MustNewMatcher(labels.MatchEqual, "__name__", "f")))
	require.NoError(t, block.Close())
	delete(want, fmt.Sprint(named("f"), 1))

	s := newSink()
	require.NoError(t, s.takeBlocks(t, dir, everything))
	assert.Equal(t, want, s.samples)
	assert.Equal(t, Progress{1, 8, time.UnixMilli(0).UTC(), 0}, s.last)
}

func TestThanossBlocksGetTheirLabels(t *testing.T) {
	dir := t.TempDir()
	thanos := func(section string, series ...labels.Labels) string {
		block := writeBlock(t, dir, 0, 3, series...)
		meta, err := os.ReadFile(filepath.Join(block, "meta.json"))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(block, "meta.json"), append([]byte(`{"thanos": `+section+","), meta[1:]...), 0o600))
		return block
	}
	thanos(`{"labels": {"cluster": "east", "replica": "b", "tenant_id": "t", "__org_id__": "t"}}`, named("up"), named("up", "cluster", "own"), named("other"))
	thanos(`{"downsample": {"resolution": 300000}}`, named("up"))
	require.NoError(t, os.WriteFile(filepath.Join(thanos(`{}`, named("up")), "deletion-mark.json"), nil, 0o600))

	s := newSink()
	require.NoError(t, s.takeBlocks(t, dir, Selection{
		From: 1, To: 1, Matchers: []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "up")},
		Labels: map[string]string{"tenant_id": "", "env": "prod"}, ReplicaLabel: "replica",
	}))
	assert.Equal(t, map[string]any{
		`{__name__="up", __replica__="b", cluster="east", env="prod"} 1`: math.Float64bits(1),
		`{__name__="up", __replica__="b", cluster="own", env="prod"} 1`:  math.Float64bits(1),
	}, s.samples)
	assert.Len(t, s.notes, 2)
}

func TestAnImportFailsAtItsEndIfOnlyADownsampledBlockHasSomeTime(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(writeBlock(t, dir, 0, 9, named("up")), "meta.json")
	meta, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, append([]byte(`{"thanos": {"downsample": {"resolution": 300000}},`), meta[1:]...), 0o600))
	writeBlock(t, dir, 3, 3, named("up"))
	writeBlock(t, dir, 6, 3, named("up"))

	s := newSink()
	assert.ErrorContains(t, s.takeBlocks(t, dir, everything), "no raw block")
	assert.Len(t, s.samples, 6)
	assert.NoError(t, s.takeBlocks(t, dir, Selection{From: 3, To: math.MaxInt64}))
	writeBlock(t, dir, 0, 3, named("up"))
	assert.NoError(t, s.takeBlocks(t, dir, everything))
}

func TestARawBlockOfAnotherSourceStandsForNoDownsampledOne(t *testing.T) {
	dir := t.TempDir()
	write := func(cluster string, resolution int) {
		path := filepath.Join(writeBlock(t, dir, 0, 9, named("up")), "meta.json")
		meta, err := os.ReadFile(path)
		require.NoError(t, err)
		section := fmt.Appendf(nil, `{"thanos": {"labels": {"cluster": %q}, "downsample": {"resolution": %d}},`, cluster, resolution)
		require.NoError(t, os.WriteFile(path, append(section, meta[1:]...), 0o600))
	}
	write("east", 0)
	write("west", 300_000)
	assert.ErrorContains(t, newSink().takeBlocks(t, dir, everything), "no raw block")
	east := everything
	east.Matchers = []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "cluster", "east")}
	assert.NoError(t, newSink().takeBlocks(t, dir, east))
	write("west", 0)
	assert.NoError(t, newSink().takeBlocks(t, dir, everything))
}

func TestARawBlockWithAnotherLabelStandsForNoDownsampledOne(t *testing.T) {
	dir := t.TempDir()
	for external, resolution := range map[string]int{`"cluster": "eu"`: 300_000, `"cluster": "eu", "source": "ruler"`: 0} {
		path := filepath.Join(writeBlock(t, dir, 0, 9, named("up")), "meta.json")
		meta, err := os.ReadFile(path)
		require.NoError(t, err)
		section := fmt.Appendf(nil, `{"thanos": {"labels": {%s}, "downsample": {"resolution": %d}},`, external, resolution)
		require.NoError(t, os.WriteFile(path, append(section, meta[1:]...), 0o600))
	}
	require.ErrorContains(t, newSink().takeBlocks(t, dir, everything), "no raw block")
}

func TestAnImportStopsAtSendersThatAnOlderPailOnlyShows(t *testing.T) {
	source := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		answer(t, w, &prompb.TimeSeries{Labels: prompb.FromLabels(named("up", "otel_sender_id", "1"), nil), Samples: []prompb.Sample{{Timestamp: 1}}})
	}))
	defer source.Close()
	s, selected := newSink(), Selection{To: 10}
	assert.ErrorIs(t, s.take(t, Remote{URL: source.URL, Window: time.Hour}.Pieces(selected), selected), errOldPail)
	assert.Empty(t, s.samples)
}

func TestAnImportHalvesAWindowThatItsSourceRefuses(t *testing.T) {
	const minute = 60_000
	source := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request prompb.ReadRequest
		body, err := io.ReadAll(r.Body)
		plain, other := snappy.Decode(nil, body)
		assert.NoError(t, cmp.Or(err, other, request.Unmarshal(plain)))
		if q := request.Queries[0]; q.EndTimestampMs-q.StartTimestampMs > 10*minute {
			w.WriteHeader(http.StatusUnprocessableEntity)
			return
		}
		all := &prompb.TimeSeries{Labels: prompb.FromLabels(named("up"), nil)}
		for at := range int64(120) {
			all.Samples = append(all.Samples, prompb.Sample{Timestamp: at * minute / 2})
		}
		answer(t, w, all)
	}))
	defer source.Close()
	s, selected := newSink(), Selection{To: 60 * minute}
	assert.NoError(t, s.take(t, Remote{URL: source.URL, Window: time.Hour}.Pieces(selected), selected))
	assert.Len(t, s.samples, 120)
	assert.EqualValues(t, 120, s.last.Samples)
}

// answer gives a reply of remote read that is not streamed.
func answer(t *testing.T, w http.ResponseWriter, all ...*prompb.TimeSeries) {
	body, err := (&prompb.ReadResponse{Results: []*prompb.QueryResult{{Timeseries: all}}}).Marshal()
	assert.NoError(t, err)
	w.Header().Set("Content-Type", "application/x-protobuf")
	_, _ = w.Write(snappy.Encode(nil, body))
}

func TestAnImportThatFailsSaysWhereToGoOn(t *testing.T) {
	const each = 70_000 // which takes two writes
	dir := t.TempDir()
	for _, from := range []int{2 * each, 0, each} {
		writeBlock(t, dir, from, each, named("up"))
	}
	s := newSink()
	s.refusals = map[int]error{3: &client.Error{Status: http.StatusServiceUnavailable}}
	require.ErrorContains(t, s.takeBlocks(t, dir, everything), "--from 1970-01-01T00:01:10Z")
	require.NoError(t, s.takeBlocks(t, dir, Selection{From: each, To: math.MaxInt64}))
	assert.Equal(t, 3*each, len(s.samples))

	s = newSink()
	s.refusals = map[int]error{1: &client.Error{Status: http.StatusBadRequest, Message: "past the series limit"}}
	assert.ErrorContains(t, s.takeBlocks(t, dir, everything), "past the series limit")
	assert.Equal(t, 6, s.writes, "refused rows do not hold up the others")
}

func TestADamagedBlockFailsTheImport(t *testing.T) {
	for _, name := range []string{"index", "chunks/000001", "tombstones"} {
		block := writeBlock(t, t.TempDir(), 0, 100, named("up"))
		content, err := os.ReadFile(filepath.Join(block, name))
		require.NoError(t, err)
		content[len(content)-2]++
		require.NoError(t, os.WriteFile(filepath.Join(block, name), content, 0o600))
		assert.ErrorContains(t, newSink().takeBlocks(t, block, everything), "checksum", name)
	}
}

// stream returns a streamed reply with ten samples, at the times 0 to 9.
func stream(t require.TestingT) []byte {
	chunk, err := chunks.ChunkFromSamples(chunks.GenerateSamples(0, 10))
	require.NoError(t, err)
	message, err := (&prompb.ChunkedReadResponse{ChunkedSeries: []*prompb.ChunkedSeries{{
		Labels: prompb.FromLabels(named("up"), nil), Chunks: []prompb.Chunk{{Type: prompb.Chunk_XOR, Data: chunk.Chunk.Bytes()}},
	}}}).Marshal()
	require.NoError(t, err)
	size := binary.AppendUvarint(nil, uint64(len(message)))
	return append(binary.BigEndian.AppendUint32(size, crc32.Checksum(message, crc32.MakeTable(crc32.Castagnoli))), message...)
}

func TestRemoteReadTakesBothKindsOfReplyAndNoPartOfOne(t *testing.T) {
	const streamed = "application/x-streamed-protobuf; proto=prometheus.ChunkedReadResponse"
	series := &prompb.TimeSeries{Labels: prompb.FromLabels(named("up"), nil)}
	for at := range 10 {
		series.Samples = append(series.Samples, prompb.Sample{Timestamp: int64(at), Value: float64(at)})
	}
	samples, err := (&prompb.ReadResponse{Results: []*prompb.QueryResult{{Timeseries: []*prompb.TimeSeries{series}}}}).Marshal()
	require.NoError(t, err)
	for _, c := range []struct {
		kind    string
		body    []byte
		failure string
	}{
		{streamed, stream(t), ""},
		{"application/x-protobuf", snappy.Encode(nil, samples), ""},
		{streamed, stream(t)[:20], "cut short"},
		{streamed, append(stream(t), "context deadline exceeded\n"...), "cut short"},
		{"application/x-protobuf", nil, "cut short"},
		{"text/html", []byte("Sign in"), "Sign in"},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			assert.Equal(t, "acme", r.Header.Get("X-Scope-OrgID"))
			w.Header().Set("Content-Type", c.kind)
			_, _ = w.Write(c.body)
		}))
		t.Cleanup(server.Close)
		s, selected := newSink(), Selection{From: 1, To: 8}
		err := s.take(t, Remote{URL: server.URL, Header: http.Header{"X-Scope-Orgid": {"acme"}}, Window: 3 * time.Millisecond}.Pieces(selected), selected)
		if c.failure != "" {
			assert.ErrorContains(t, err, c.failure)
			continue
		}
		require.NoError(t, err)
		assert.EqualValues(t, 8, s.last.Samples, "each is sent once")
		for at := 1; at <= 8; at++ {
			assert.Equal(t, math.Float64bits(float64(at)), s.samples[fmt.Sprint(named("up"), at)])
		}
	}
}

func TestRemoteReadImportsNoDeltasAsPlainSamples(t *testing.T) {
	series := &prompb.TimeSeries{Labels: prompb.FromLabels(named("jobs_total"), nil), Samples: []prompb.Sample{{Timestamp: 1, Value: 1}}}
	body, err := (&prompb.ReadResponse{Results: []*prompb.QueryResult{{Timeseries: []*prompb.TimeSeries{series}}}}).Marshal()
	require.NoError(t, err)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/x-protobuf")
		w.Header().Set("X-Delta-Metric", `"jobs_total"`)
		_, _ = w.Write(snappy.Encode(nil, body))
	}))
	t.Cleanup(server.Close)
	s, selected := newSink(), Selection{From: 1, To: 8}
	require.ErrorContains(t, s.take(t, Remote{URL: server.URL, Window: time.Second}.Pieces(selected), selected), `"jobs_total" has OTLP deltas`)
	require.Empty(t, s.samples)
}

func FuzzRemoteReadReplies(f *testing.F) {
	f.Add(stream(f))
	f.Fuzz(func(t *testing.T, reply []byte) {
		to, w := newSender(t.Context(), everything, newSink().write, &twinFinder{}, &outcome{}), window{to: math.MaxInt64}
		_ = to.finish(w.readStream(bufio.NewReader(bytes.NewReader(reply)), func(series labels.Labels, add func(*sender) error) error {
			_, err := to.begin(series, nil)
			return cmp.Or(err, add(to))
		}))
	})
}
