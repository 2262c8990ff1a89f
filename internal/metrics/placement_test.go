package metrics

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"pail/internal/base/keys"
	"pail/internal/metrics/query"
)

// Functions drop __type__ and __unit__ as they drop the name, so two series that differ only in those clash.
func TestAClashOfTypedSeriesDoesNotDependOnShards(t *testing.T) {
	ask := func(cuts keys.Cuts) string {
		b := newBench(t, cuts)
		b.write([]row{
			{labels: labels.FromStrings("__name__", "m", "job", "api"), t: epoch, f: 1},
			{labels: labels.FromStrings("__name__", "m", "job", "api", "__type__", "counter"), t: epoch, f: 1},
		})
		return fmt.Sprint(evaluate(t.Context(), b.Scanner(tenant), "sum(count_over_time(m[5m]))", epoch))
	}
	require.Equal(t, ask(nil), ask(cutsWithin(16, "api")))
}

func TestSeriesWithTypesAndUnitsAreAnsweredAsByTheEngine(t *testing.T) {
	kinds := [][]string{nil, {"__type__", "counter"}, {"__type__", "gauge"}, {"__unit__", "s"}, {"__type__", "counter", "__unit__", "s"}}
	texts := []string{"sum(m)", "sum(m * 2)", "max(m > 0)", "count(sum_over_time(m[5m]))", "topk(9, -m)", "sum by (__type__) (last_over_time(m[5m]))"}
	rapid.Check(t, func(r *rapid.T) {
		b := newBench(t, cutsWithin(16, "api"))
		for range rapid.IntRange(1, 3).Draw(r, "series") {
			set := []string{"__name__", "m", "job", "api", "i", rapid.SampledFrom([]string{"1", "2"}).Draw(r, "i")}
			b.write([]row{{labels: labels.FromStrings(append(set, rapid.SampledFrom(kinds).Draw(r, "kind")...)...), t: epoch, f: 1}})
		}
		for _, text := range texts {
			requireSameAnswer(r, b.rows, clientOf(b.Store, tenant), query.Query{Text: text, Start: epoch, End: epoch})
		}
	})
}

func TestSeriesOfOneTypeAreStillAggregatedAtTheShards(t *testing.T) {
	b := newBench(t, cutsWithin(4, "api"))
	rows := scrape(epoch, 0, 100)
	for i := range rows {
		rows[i].labels = labels.NewBuilder(rows[i].labels).Set("__type__", "counter").Labels()
	}
	b.write(rows)
	// The samples of all series at all steps would not fit in the front end.
	q := query.Query{Text: "sum(count_over_time(m[5m]))", Start: epoch, End: epoch + 2000, Step: 1}
	require.NoError(t, b.run(t.Context(), &thrifty{Scanner: b.Scanner(tenant)}, q))
}
