package metrics

import (
	"context"
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"pail/internal/base/keys"
	"pail/internal/metrics/query"
	"pail/internal/signal"
)

func TestStepsThatLeaveGapsHaveTheEnginesAnswer(t *testing.T) {
	b := newBench(t, cutsWithin(3, "api"))
	var rows []row
	for i := range 4 {
		set := labels.FromStrings("__name__", "m", "job", "api", "i", fmt.Sprint(i))
		for k := range int64(400) {
			r := row{labels: set, t: epoch - k*10*second - int64(i%2), f: float64((400 - k) * int64(i+1) % 97)}
			if i == 3 {
				r.histogram = 1
			} else if k%53 == 0 {
				r.f = stale
			}
			rows = append(rows, r)
		}
	}
	b.write(rows)
	rapid.Check(t, func(t *rapid.T) {
		offset := pick(t, "offset", "", " offset 1ms", " offset 70s", " offset -3m", " @ 1799999000")
		text := fmt.Sprintf(pick(t, "input", "m%s", "timestamp(m%s)", "rate(m[30s]%s)", "count_over_time(m[1m]%s)", "histogram_count(rate(m[50s]%s))"), offset)
		for range rapid.IntRange(0, 2).Draw(t, "subqueries") {
			text = fmt.Sprintf("sum_over_time((%s)[%s]%s)", text, pick(t, "subquery", "20m:7m", "9m:130s", "3m:"), pick(t, "its offset", "", " offset 11s", " @ end()"))
		}
		q := query.Query{
			Text:     fmt.Sprintf(pick(t, "outer", "quantile(0.9, %s)", "(%s) * scalar(vector(1))"), text),
			Step:     pick[int64](t, "step", 0, 30*second, 30*second+1, 6*minute, 11*minute+7),
			Lookback: pick[int64](t, "lookback", 0, 10*second, 10*second+1),
			End:      epoch - pick[int64](t, "ago", 0, 1, 2, 5*second),
		}
		q.Start = q.End - 4*q.Step - min(q.Step, 1)*pick[int64](t, "rest", 0, 1, 3*second)
		requireSameAnswer(t, b.rows, clientOf(b.Store, tenant), q)
	})
}

// weighing counts the bytes of replies.
type weighing struct {
	signal.Scanner
	bytes *int
}

func (w weighing) Scan(ctx context.Context, r keys.Range, request []byte) ([][]byte, error) {
	replies, err := w.Scanner.Scan(ctx, r, request)
	for _, reply := range replies {
		*w.bytes += len(reply)
	}
	return replies, err
}

func TestAGraphWithLongStepsFetchesOnlyTheSamplesThatItReads(t *testing.T) {
	const days, day = 10, 24 * 60 * minute
	b := newBench(t, cutsWithin(3, "api"))
	var rows []row
	for i := range int64(8) {
		set := labels.FromStrings("__name__", "m", "job", "api", "i", fmt.Sprint(i))
		for k := range int64(days * day / minute) {
			rows = append(rows, row{labels: set, t: epoch - k*minute, f: float64(k * k * (i + 1) % 104729)})
		}
	}
	b.write(rows)
	fetched := func(q query.Query) (bytes int) {
		require.NotEmpty(t, b.byTime(weighing{b.Scanner(tenant), &bytes}, q))
		return bytes
	}
	all := fetched(query.Query{Text: "quantile(0.95, m)", Start: epoch - days*day, End: epoch, Step: 5 * minute})
	require.Less(t, fetched(query.Query{Text: "quantile(0.95, m)", Start: epoch - days*day, End: epoch, Step: day}), all/50)
	require.Less(t, fetched(query.Query{Text: "max_over_time(quantile(0.95, m)[10d:1d])", Start: epoch, End: epoch}), all/50)
}
