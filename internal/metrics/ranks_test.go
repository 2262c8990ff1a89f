package metrics

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"pail/internal/metrics/query"
)

// overSteps returns the answer to a query of three steps that end at the epoch.
func (b *bench) overSteps(text string) promql.Matrix {
	statement, err := query.Parse(query.Query{Text: text, Start: epoch - 2, End: epoch, Step: 1})
	require.NoError(b, err)
	result, err := query.Client{Scanner: b.Scanner(tenant), Hasher: hasher, Tenant: tenant}.Evaluate(b.Context(), statement)
	require.NoError(b, err)
	return result.Value.(promql.Matrix)
}

// equalSeries returns series that differ only in a number after a prefix.
func equalSeries(count int, prefix string) (rows []row) {
	for i := range count {
		rows = append(rows, row{labels: labels.FromStrings("__name__", "m", "job", "api", "at", prefix+strconv.Itoa(i)), t: epoch - 10, f: 1})
	}
	return rows
}

// Otherwise a panel shows other series each time that it is drawn.
func TestLabelReplaceLeavesRanksAsTheyWere(t *testing.T) {
	b := newBench(t, nil)
	b.write(equalSeries(100, "host:"))
	replace := func(of string) string { return `label_replace(` + of + `, "port", "$1", "at", "[^:]+:(\\d+)")` }
	for _, rank := range []string{"topk(3, %s)", "bottomk(3, %s)", "limitk(3, %s)", "topk(3, max without () (%s))", "last_over_time(topk(3, %s)[5ms:1ms])"} {
		want := b.overSteps(replace(fmt.Sprintf(rank, "m")))
		require.Len(t, want, 3)
		require.Equal(t, want.String(), b.overSteps(fmt.Sprintf(rank, replace("m"))).String(), rank)
	}
}

func TestLabelReplaceUnderARankIsNeitherWrongNorRefused(t *testing.T) {
	b := newBench(t, nil)
	b.write(equalSeries(2, "e"))
	for _, expr := range []string{`E[a-z]|[Ee]0`, `(?:E|[Ee])0`, `x?(?:aE|a[Ee]|[Ee])0`} {
		found := b.overSteps(`topk(5, label_replace(m, "at", "", "at", "` + expr + `")) unless m`)
		require.Len(t, found, 1, expr)
	}

	b.write(equalSeries(1000, strings.Repeat("a", 1000)))
	require.Len(t, b.overSteps(`topk(3, label_replace(m, "a", "b", "at", "b{200}"))`), 3)
}

func TestLabelReplaceUnderARankStopsAtItsTimeout(t *testing.T) {
	b := newBench(t, nil)
	b.write(equalSeries(1000, strings.Repeat("a", 1000)))
	long := `label_replace(m, "long", "` + strings.Repeat("$1", 20) + `", "at", "(.*)")`
	text := `topk(3, label_replace(` + long + `, "a", "b", "long", "(?:[a-y]*[b-z]?){40}[A-Z]"))`
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	began := time.Now()
	err := b.run(ctx, b.Scanner(tenant), query.Query{Text: text, Start: epoch - 2, End: epoch, Step: 1})
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.Less(t, time.Since(began), 10*time.Second)
}
