package metrics

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"pail/internal/base/refusal"
	"pail/internal/metrics/query"
)

// The parser makes one class of the two letters, and leaves on it the flag of the first.
func TestACaseFlagStaysInItsGroup(t *testing.T) {
	b := newBench(t, nil)
	for _, zone := range []string{"a", "A", "b", "B"} {
		b.write([]row{{labels: labels.FromStrings("__name__", "m", "zone", zone), t: epoch, f: 1}})
	}
	count, err := evaluate(t.Context(), b.Scanner(tenant), `count(m{zone=~"(?i:b)|a"})`, epoch)
	require.NoError(t, err)
	require.Equal(t, 3.0, count, "a, b and B")
}

// A scan or an evaluation that outlives its query holds a core and memory that nothing counts any more.
func TestAQueryWithACostlyRegexpStopsAtItsTimeout(t *testing.T) {
	// It has a sixth of the instructions that a query may have, and takes some 50 ms for each value.
	costly := strings.Repeat("(?:[a-y]*[b-z]?){1000}", 5) + "[A-Z]"
	var rows []row
	for i := range 250 {
		rows = append(rows, row{labels: labels.FromStrings("__name__", "m", "job", "api", "path", strings.Repeat("a", 300)+strconv.Itoa(i)), t: epoch, f: 1})
	}
	for name, c := range map[string]struct {
		text     string
		inBlocks bool
	}{
		"a matcher in the tail": {text: `m{path=~"` + costly + `"}`},
		"a matcher in blocks":   {text: `m{path=~"` + costly + `"}`, inBlocks: true},
		"label_replace":         {text: `label_replace(m, "a", "b", "path", "` + costly + `")`},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, nil)
			b.write(rows)
			if c.inBlocks {
				b.compact()
				if err := b.Restart(t.Context(), nil, false); err != nil {
					t.Fatal(err)
				}
			}
			ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
			defer cancel()
			began := time.Now()
			err := b.run(ctx, b.Scanner(tenant), query.Query{Text: c.text, Start: epoch, End: epoch})
			if took := time.Since(began); took > 3*time.Second {
				t.Fatalf("the query had half a second, and computed for %v (it ended with %v)", took.Round(time.Second), err)
			}
		})
	}
}

func TestAClassOfBothCasesIsNotTakenForALetter(t *testing.T) {
	b := newBench(t, nil)
	for _, code := range []string{"E1", "e1", "error"} {
		b.write([]row{{labels: labels.FromStrings("__name__", "m", "job", code, "code", code), t: epoch, f: 1}})
	}
	for _, expr := range []string{`E[0-9]|[Ee]rror`, `[Ee]rror|E[0-9]`} {
		for _, text := range []string{`count(m{code=~"%s"})`, `count(m{job=~"%s"})`, `count(label_replace(m, "code", "", "job", "%s") unless m)`} {
			count, err := evaluate(t.Context(), b.Scanner(tenant), fmt.Sprintf(text, expr), epoch)
			require.NoError(t, err)
			require.Equal(t, 2.0, count, text, expr)
		}
	}
}

func TestInfoIsNeitherSlowNorWrongForARegexp(t *testing.T) {
	b := newBench(t, nil)
	for _, set := range []labels.Labels{
		labels.FromStrings("__name__", "error", "job", "api", "instance", "a", "long", strings.Repeat("a", 1000)),
		labels.FromStrings("__name__", "build_info", "job", "api", "instance", "a", "version", "1"),
	} {
		b.write([]row{{labels: set, t: epoch, f: 1}})
	}
	ask := func(text string) (float64, error) {
		return evaluate(t.Context(), b.Scanner(tenant), "count("+text+")", epoch)
	}
	count, err := ask(`info(error, {__name__=~".+_info", version=~"1.*"})`)
	require.NoError(t, err)
	require.Equal(t, 1.0, count)

	// The series is itself among those that info is to add, so it must be left as it is.
	count, err = ask(`info(error, {__name__=~"E[0-9]|[Ee]rror", version="2"})`)
	require.True(t, count == 1 || refusal.Of(err) == refusal.Invalid, "%v, %v", count, err)

	longName := `label_replace(error, "__name__", "` + strings.Repeat("$1", 100) + `", "long", "(.*)")`
	_, err = ask(`info(` + longName + `, {__name__=~"` + strings.Repeat("(?:a*){1000}", 5) + `[bc]"})`)
	require.ErrorContains(t, err, "the regular expressions of info pass the limit")
}

// A function over a subquery drops the names of the series that are marked to lose them.
func TestANameThatLabelReplaceHasSetIsKept(t *testing.T) {
	b := newBench(t, nil)
	b.write([]row{{labels: labels.FromStrings("__name__", "m", "job", "api"), t: epoch, f: 1}})
	for arguments, want := range map[string]float64{
		`"__name__", "x", "", ""`:       1,
		`"__name__", "x", "job", "api"`: 1,
		`"__name__", "x", "job", "web"`: 0,
		`"other", "x", "", ""`:          0,
	} {
		series := `last_over_time(label_replace(m * 1, ` + arguments + `)[1s:1ms])`
		named := `label_replace(` + series + `, "name", "$1", "__name__", "(.+)") unless on (name) vector(0)`
		count, err := evaluate(t.Context(), b.Scanner(tenant), `count(`+named+`) or vector(0)`, epoch)
		require.NoError(t, err)
		require.Equal(t, want, count, arguments)
	}
}
