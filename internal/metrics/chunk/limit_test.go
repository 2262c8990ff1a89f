package chunk

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/exemplar"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"pgregory.net/rapid"

	"pail/internal/metrics/series"
	"pail/internal/signal"
	"pail/lab/fleet"
)

// writeOf gives each series every kind of row, or only an exemplar, and describes its metric.
func writeOf(t require.TestingT, sets []labels.Labels) signal.Write {
	b := NewBuilder(source)
	for _, set := range sets {
		b.Series(set)
		b.Exemplar(exemplar.Exemplar{Labels: labels.FromStrings("trace_id", "abc"), Ts: 5, Value: 1})
		if set.Get("pod") != "only an exemplar" {
			b.Float(-7, 0.5)
			b.Histogram(2, &histogram.FloatHistogram{Count: 1, ZeroCount: 1})
			b.Float(3, math.Float64frombits(value.StaleNaN))
		}
		b.Metadata(familyName(set.Get("__name__"), model.MetricTypeSummary), metadata.Metadata{Type: model.MetricTypeSummary, Help: "Help."})
	}
	w, err := b.Finish()
	require.NoError(t, err)
	return w
}

func TestAWriteWithoutSomeSeriesIsOneThatNeverHadThem(t *testing.T) {
	anySeries := rapid.Custom(func(t *rapid.T) labels.Labels {
		pick := func(from ...string) string { return rapid.SampledFrom(from).Draw(t, "label") }
		return labels.FromStrings("__name__", pick("up", "wait_sum", "wait_count"), "job", pick("", "shop"),
			"pod", pick("", "a", "\"b\"\n\\é", "only an exemplar"), "Zone", pick("", "1"))
	})
	rapid.Check(t, func(t *rapid.T) {
		all := rapid.SliceOfNDistinct(anySeries, 1, 20, labels.Labels.String).Draw(t, "series")
		var kept, refused []labels.Labels
		for _, set := range all {
			if rapid.Bool().Draw(t, "refused") {
				refused = append(refused, set)
			} else {
				kept = append(kept, set)
			}
		}
		lost := writeOf(t, refused)
		ids, err := Identities(lost.Chunks)
		require.NoError(t, err)
		got, dropped, err := Without(source, writeOf(t, all), ids)
		require.NoError(t, err)
		for stream := range series.Streams {
			require.ElementsMatch(t, rowsOf(t, writeOf(t, kept), stream), rowsOf(t, got, stream))
		}
		require.Equal(t, len(refused), dropped.Series)
		require.Equal(t, lost.Rows-len(rowsOf(t, lost, series.Metadata)), dropped.Rows)
	})
}

func BenchmarkWithout(b *testing.B) {
	f := fleet.New(fleet.Config{Scale: 0.01, Seed: 1, Start: time.Unix(1_800_000_000, 0)})
	body, _ := f.Append(nil, fleet.Write{Signal: fleet.Metrics, Second: 100})
	w, err := DecodeRemoteWrite(source, body)
	require.NoError(b, err)
	ids, err := Identities(w.Chunks)
	require.NoError(b, err)
	refused := slices.Clone(ids[:len(ids)/5])
	for b.Loop() {
		if _, _, err := Without(source, w, refused); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*w.Rows), "ns/sample")
}

func TestStaleHistogramsAreCountedAsSentAlsoAfterALimit(t *testing.T) {
	marker := math.Float64frombits(value.StaleNaN)
	b := NewBuilder(source)
	for _, name := range []string{"refused", "kept"} {
		b.Series(labels.FromStrings("__name__", name, "job", "api", "a", "b"))
		b.Histogram(1, &histogram.FloatHistogram{Sum: marker})
		b.Float(2, marker)
		b.Float(3, 1)
	}
	w, err := b.Finish()
	require.NoError(t, err)
	identities, err := Identities(w.Chunks)
	require.NoError(t, err)
	w, _, err = Without(source, w, identities[:1])
	require.NoError(t, err)
	counts, err := CountAsSent(w)
	require.NoError(t, err)
	require.Equal(t, Counts{Samples: 2, Histograms: 1}, counts)
}

// XXH3 multiplies a text's first two words, each XORed with a constant and its seed. Whoever knows the seed can make
// the first factor zero, and then the second word does not count. The job is chosen so that those bytes are letters.
func TestNamesCannotBeChosenToShareAPlace(t *testing.T) {
	const firstConstant = 0xbe4ba423396cfeb8
	var job, start string
	for i := 0; start == "" || strings.ContainsFunc(start, func(r rune) bool { return r > unicode.MaxASCII || !unicode.IsLetter(r) }); i++ {
		job = fmt.Sprint("job", i)
		start = string(binary.LittleEndian.AppendUint64(nil, firstConstant+xxh3.HashString(job)))
	}
	var all []labels.Labels
	for i := range 100 {
		all = append(all, labels.FromStrings("__name__", fmt.Sprintf("%s%08d_sixteen_more_of", start, i), "job", job))
	}
	ids, err := Identities(writeOf(t, all).Chunks)
	require.NoError(t, err)
	unkeyed := func(i int) uint64 { return familyHash([]byte(job), []byte(all[i].Get("__name__")), 0) }
	for i := range all {
		require.Equal(t, unkeyed(0), unkeyed(i), "without the secret seed, the names do collide")
	}
	slices.Sort(ids)
	require.Len(t, slices.Compact(ids), len(all))
}

func TestWhatALimitRefusesOfOTLPIsCountedInDataPoints(t *testing.T) {
	request, metrics := otlpRequest()
	m := metrics.AppendEmpty()
	m.SetName("wait")
	m.SetEmptyHistogram().SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
	for i, route := range []string{"a", "a", "b"} {
		p := m.Histogram().DataPoints().AppendEmpty()
		p.SetTimestamp(pcommon.NewTimestampFromTime(otlpNow) + pcommon.Timestamp(i)*1e9)
		p.Attributes().PutStr("route", route)
		p.ExplicitBounds().Append(1, 2)
		p.BucketCounts().Append(0, 0, 0)
	}
	w, err := decodeOTLP(t, request, nil)
	require.NoError(t, err)
	all, err := Identities(w.Chunks)
	require.NoError(t, err)
	for points, refused := range map[int][]uint64{0: all[len(all)-1:], 2: all[:1], 3: all} { // the last is target_info
		_, dropped, err := Without(source, w, refused)
		require.NoError(t, err)
		require.Equal(t, points, dropped.Rejected)
	}
}

func TestAnOTLPSenderThatRestartsIsStillOneReplica(t *testing.T) {
	life := func(replica string, n int64) (signal.Write, []uint64) {
		request := pmetric.NewMetrics()
		resource, metrics := addShop(request)
		resource.PutStr("service.instance.id", "0")
		resource.PutInt("process.pid", n)
		m := metrics.AppendEmpty()
		m.SetName("jobs")
		m.SetEmptySum().SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
		p := addOne(m.Sum().DataPoints(), otlpNow)
		p.SetStartTimestamp(pcommon.NewTimestampFromTime(otlpNow.Add(-time.Duration(n) * time.Minute)))
		p.Attributes().PutStr("prometheus_replica", replica)
		w, err := decodeOTLP(t, request, nil)
		require.NoError(t, err)
		ids, _, err := ReplicaWholes(w.Chunks, nil)
		require.NoError(t, err)
		require.Len(t, ids, 1)
		return w, ids
	}
	_, first := life("a", 1)
	w, second := life("a", 2)
	_, other := life("b", 1)
	require.Equal(t, first, second)
	require.NotEqual(t, first, other)
	_, dropped, err := Without(source, w, first)
	require.NoError(t, err)
	require.Equal(t, 1, dropped.Rows)
}
