package logql_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/logs/logql"
	"pail/internal/signal/signaltest"
)

func TestTopkAndCountGiveWhatTheEngineWould(t *testing.T) {
	s := &shard{source: requests(20_000, "path=%d status=%d took=%d")}
	s.source.workers = 3
	for _, inner := range []string{
		`sum by (took, host_name) (count_over_time({} | logfmt [90s]))`, `max_over_time({} | logfmt | unwrap status [1m]) by (took)`,
		`sum by (took) (rate({} |= "none" [1m]))`, `absent_over_time({a="b"} |= "none" [1m])`, `count(rate({} | keep level [1m]))`,
	} {
		for _, outer := range []string{"topk(7, %s)", "bottomk(1, %s)", "count(%s)"} {
			want, err := ask(t.Context(), s, mustParse(t, fmt.Sprintf(outer, inner+" + 0")))
			require.NoError(t, err)
			got, err := ask(t.Context(), s, mustParse(t, fmt.Sprintf(outer, inner)))
			require.NoError(t, err)
			require.Equal(t, fmt.Sprint(want), fmt.Sprint(got), outer, inner)
		}
	}
}

func TestManyValuesAndManySamplesAreAnswered(t *testing.T) {
	instant := func(s *source, query string) (values []float64) {
		r := logql.Reader{Scanner: &shard{source: s}, Hasher: signaltest.Hasher, Tenant: tenant}
		vector, err := r.Instant(t.Context(), mustParse(t, query), epoch+int64(time.Hour))
		require.NoError(t, err)
		for _, sample := range vector {
			values = append(values, sample.F)
		}
		return values
	}
	distinct := requests(2*logql.MaxSeries, "%d %d %d")
	require.Equal(t, []float64{1, 1}, instant(distinct, `topk(2, sum by (trace_id) (count_over_time({}[1h])))`))
	require.Equal(t, []float64{2 * logql.MaxSeries}, instant(distinct, `count(sum by (trace_id) (count_over_time({}[1h])))`))

	samples := &source{}
	for i := range 51 {
		b := &logql.Batch{Shared: []logql.Pair{pair("n", fmt.Sprint(i))}, Times: distinct.batches[0].Times}
		for range 1000 {
			samples.batches = append(samples.batches, b)
		}
	}
	require.Equal(t, []float64{25}, instant(samples, `quantile_over_time(0.5, {} | unwrap n [1h]) by ()`))
}

func TestSeriesThatGoroutinesShareAreCountedOnce(t *testing.T) {
	for _, workers := range []int{1, 3} {
		s := &shard{source: requests(30_000, "path=%d status=%d took=%d")}
		s.source.workers = workers
		s.source.batches = append(s.source.batches, s.source.batches[:len(s.source.batches)*2/3]...)
		for _, inner := range []string{
			`sum by (trace_id) (count_over_time({}[90s]))`, `avg_over_time({} | logfmt | unwrap took [1m]) by (trace_id)`,
			`rate_counter({} | logfmt | keep took, trace_id | unwrap took [1m])`,
		} {
			for _, outer := range []string{"topk(7, %s)", "count(%s)"} {
				want, err := ask(t.Context(), s, mustParse(t, fmt.Sprintf(outer, inner+" + 0")))
				require.NoError(t, err)
				got, err := ask(t.Context(), s, mustParse(t, fmt.Sprintf(outer, inner)))
				require.NoError(t, err)
				require.Equal(t, fmt.Sprint(want), fmt.Sprint(got), outer, inner)
			}
		}
	}
}
