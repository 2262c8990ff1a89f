package traceql

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/sched/regex"
)

func TestAGroupsKeyIsChargedBeforeItIsBuilt(t *testing.T) {
	const limit = 1 << 20
	q, err := Parse("{} | rate() by (.big"+strings.Repeat(", .big", 200)+")", new(regex.Budget))
	require.NoError(t, err)
	var sample Sample
	require.NoError(t, q.Evaluator(t.Context(), free).Sample(&sample, []Value{StringOf(strings.Repeat("x", limit/10))}))
	charged, full := 0, errors.New("full")
	table := q.Metric.Table(Grid{Step: 1, Points: 1}, func(bytes int) error {
		if charged += bytes; charged > limit {
			return full
		}
		return nil
	})
	require.ErrorIs(t, table.Add(0, &sample), full)
	assert.Less(t, cap(table.key), 2*limit)
}

func TestASpanWithLargeValuesCountsAsMuchWork(t *testing.T) {
	q, err := Parse("{} | rate() by (.big)", new(regex.Budget))
	require.NoError(t, err)
	stopped, stop := context.WithCancel(t.Context())
	stop()
	for _, v := range []Value{StringOf(strings.Repeat("x", 1<<20)), {Type: List, Items: make([]Value, stepsBetweenYields)}} {
		_, err := q.Evaluator(stopped, free).MayYield([]Value{v})
		assert.ErrorIs(t, err, context.Canceled)
	}
}

func TestEveryListThatAQueryMakesAndHoldsIsCharged(t *testing.T) {
	const items, lists = 1000, 20
	list := Value{Type: List}
	for i := range int64(items) {
		list.Items = append(list.Items, IntOf(i))
	}
	for _, text := range []string{
		"{} | rate() by (.a * 2" + strings.Repeat(", .a * 2", lists) + ")",
		"{} | rate() by (event.a" + strings.Repeat(", event.a", lists) + ")",
		"{}" + strings.Repeat(" | by(.a * 2)", lists),
		"{ " + strings.Repeat(".a * 2 + (", lists) + "1" + strings.Repeat(")", lists) + " > 1 }",
	} {
		q, err := Parse(text, new(regex.Budget))
		require.NoError(t, err)
		charged, full := 0, errors.New("full")
		ev := q.Evaluator(t.Context(), func(bytes int) error {
			if charged += bytes; charged > lists/2*items*ValueBytes {
				return full
			}
			return nil
		})
		if q.Metric != nil {
			err = ev.Sample(new(Sample), []Value{list})
		} else {
			_, err = ev.Evaluate(&Trace{Spans: []Span{{ID: 1, Values: []Value{list}}}})
		}
		assert.ErrorIs(t, err, full, text)
	}
}
