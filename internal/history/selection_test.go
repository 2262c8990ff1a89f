package history

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/client"
)

// serveAsPrometheus has one sample for each series. Only an equality with an external label's value sees that label.
func serveAsPrometheus(t *testing.T, stored []labels.Labels, external map[string]string) Remote {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request prompb.ReadRequest
		compressed, unread := io.ReadAll(r.Body)
		plain, err := snappy.Decode(nil, compressed)
		assert.NoError(t, cmp.Or(unread, err, request.Unmarshal(plain)))
		result := &prompb.QueryResult{}
		for _, series := range stored {
			if slices.ContainsFunc(request.Queries[0].Matchers, func(m *prompb.LabelMatcher) bool {
				if m.Type == prompb.LabelMatcher_EQ && external[m.Name] == m.Value {
					return series.Has(m.Name)
				}
				return !labels.MustNewMatcher(labels.MatchType(m.Type), m.Name, m.Value).Matches(series.Get(m.Name))
			}) {
				continue
			}
			all := maps.Clone(external)
			maps.Copy(all, series.Map())
			result.Timeseries = append(result.Timeseries, &prompb.TimeSeries{Labels: prompb.FromLabels(labels.FromMap(all), nil), Samples: []prompb.Sample{{}}})
		}
		if len(result.Timeseries) > 100 {
			http.Error(w, "narrow it", http.StatusUnprocessableEntity)
			return
		}
		reply, err := (&prompb.ReadResponse{Results: []*prompb.QueryResult{result}}).Marshal()
		assert.NoError(t, err)
		w.Header().Set("Content-Type", "application/x-protobuf")
		_, _ = w.Write(snappy.Encode(nil, reply))
	}))
	t.Cleanup(server.Close)
	return Remote{URL: server.URL, Window: time.Hour}
}

func TestASeriesKeepsItsOwnLabelOfTheReplicaLabelsName(t *testing.T) {
	stored := []labels.Labels{named("lag", "replica", "0"), named("lag", "replica", "1"), named("up")}
	want := []string{`{__name__="lag", __replica__="0", replica="0"} 0`, `{__name__="lag", __replica__="0", replica="1"} 0`, `{__name__="up", __replica__="0"} 0`}
	external := map[string]string{"replica": "0"}

	s := newSink()
	require.NoError(t, s.takeBlocks(t, writeBlock(t, t.TempDir(), 0, 1, stored...), Selection{Labels: external, ReplicaLabel: "replica"}))
	assert.ElementsMatch(t, want, slices.Collect(maps.Keys(s.samples)))

	s, selected := newSink(), Selection{ReplicaLabel: "replica"}
	require.NoError(t, s.take(t, serveAsPrometheus(t, stored, external).Pieces(selected), selected))
	assert.ElementsMatch(t, want, slices.Collect(maps.Keys(s.samples)))
}

func TestRemoteReadAndBlocksImportTheSame(t *testing.T) {
	names, values := []string{"cluster", "replica", "job"}, []string{"", "a", "b"}
	var stored []labels.Labels
	for n := range 27 {
		stored = append(stored, labels.NewBuilder(named("m")).Set(names[0], values[n%3]).Set(names[1], values[n/3%3]).Set(names[2], values[n/9]).Labels())
	}
	external := map[string]string{"cluster": "a", "replica": "b"}
	remote, block := serveAsPrometheus(t, stored, external), writeBlock(t, t.TempDir(), 0, 1, stored...)
	random := rand.New(rand.NewPCG(1, 2))
	pick := func(from []string) string { return from[random.IntN(len(from))] }
	for range 300 {
		selected := Selection{Labels: map[string]string{}, ReplicaLabel: pick([]string{"", "replica", "job"})}
		for range random.IntN(3) {
			selected.Matchers = append(selected.Matchers, labels.MustNewMatcher(labels.MatchType(random.IntN(4)), pick(names), pick([]string{"", "a", "b", "a|b", ".*"})))
		}
		for range random.IntN(3) {
			selected.Labels[pick(names)] = pick(values)
		}
		read := newSink()
		require.NoError(t, read.take(t, remote.Pieces(selected), selected))

		given := selected.Labels
		selected.Labels = maps.Clone(external)
		maps.Copy(selected.Labels, given)
		copied := newSink()
		require.NoError(t, copied.takeBlocks(t, block, selected))
		require.Equal(t, copied.samples, read.samples, fmt.Sprint(selected, given))
	}
}

func TestASmallPartOfALargeSourceIsImported(t *testing.T) {
	stored := append(slices.Repeat([]labels.Labels{named("large")}, 200), named("small", "team", "a"))
	s := newSink()
	selected := Selection{Matchers: []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "team", "a")}, Labels: map[string]string{"cluster": "east"}}
	require.NoError(t, s.take(t, serveAsPrometheus(t, stored, map[string]string{}).Pieces(selected), selected))
	assert.Len(t, s.samples, 1)
}

func TestProgressStaysBeforeRowsThatWereRefused(t *testing.T) {
	dir := t.TempDir()
	for _, from := range []int{0, 1000, 2000} {
		writeBlock(t, dir, from, 10, named("up"))
	}
	s := newSink()
	s.refusals = map[int]error{2: &client.Error{Status: http.StatusBadRequest}}
	require.Error(t, s.takeBlocks(t, dir, everything))
	assert.EqualValues(t, 1000, s.last.Reached.UnixMilli())
}

func TestAnImportWaitsOutARateLimit(t *testing.T) {
	block := writeBlock(t, t.TempDir(), 0, 10, named("up"))
	synctest.Test(t, func(t *testing.T) {
		s, limited := newSink(), &client.Error{Status: http.StatusTooManyRequests}
		s.refusals = map[int]error{1: limited, 2: limited}
		require.NoError(t, s.takeBlocks(t, block, Selection{To: math.MaxInt64}))
		assert.Len(t, s.samples, 10)
	})
}

func TestBlocksInASubfolderAreNotPassedOver(t *testing.T) {
	dir := t.TempDir()
	for _, inner := range []string{"", "snapshots/one"} {
		writeBlock(t, filepath.Join(dir, inner), 0, 1, named("up"))
	}
	require.NoError(t, os.Mkdir(filepath.Join(dir, "wal"), 0o700))
	require.NoError(t, newSink().takeBlocks(t, dir, everything))
	require.NoError(t, os.Mkdir(filepath.Join(dir, "west"), 0o700))
	require.NoError(t, os.Symlink(writeBlock(t, t.TempDir(), 0, 1, named("up")), filepath.Join(dir, "west", "linked")))
	_, err := Blocks(dir, everything, func(string) {})
	assert.ErrorContains(t, err, "west holds blocks")
	writeBlock(t, filepath.Join(dir, "east"), 0, 1, named("up"))
	_, err = Blocks(dir, everything, func(string) {})
	assert.ErrorContains(t, err, "east holds blocks")
}

func TestNoLinkIsPassedOver(t *testing.T) {
	far := filepath.Dir(writeBlock(t, t.TempDir(), 0, 1, named("up")))
	for _, c := range []struct{ link, target, refusal string }{
		{"block", "unmounted", "is a link that leads nowhere"},
		{"west/block", "unmounted", "is a link that leads nowhere"},
		{"west/data", far, "west holds blocks"},
		{"west/itself", ".", ""},
		{"west/back", "..", ""},
	} {
		dir := t.TempDir()
		writeBlock(t, dir, 0, 1, named("up"))
		require.NoError(t, os.Mkdir(filepath.Join(dir, "west"), 0o700))
		require.NoError(t, os.Symlink(c.target, filepath.Join(dir, c.link)))
		if _, err := Blocks(dir, everything, func(string) {}); c.refusal == "" {
			assert.NoError(t, err, c.link)
		} else {
			assert.ErrorContains(t, err, c.refusal, c.link)
		}
	}
}
