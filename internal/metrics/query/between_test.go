package query

import (
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"pail/internal/sched/regex"
)

func TestEverySeriesBetweenTwoPassesTheirMatchers(t *testing.T) {
	ctx := t.Context()
	letters := rapid.SampledFrom([]string{"a", "b", "c", "z", ".", "\\", "\n", "\x00", "\x01", "\x7f", "é", strings.Repeat("m", maxBoundBytes-1)})
	rapid.Check(t, func(t *rapid.T) {
		sets := make([]labels.Labels, 12)
		for i := range sets {
			b := labels.NewBuilder(labels.EmptyLabels())
			for _, name := range []string{"A", "__name__", "job", "pod"} {
				if name != "A" || rapid.IntRange(0, 9).Draw(t, "") == 9 {
					b.Set(name, strings.Join(rapid.SliceOfN(letters, 0, 3).Draw(t, name), ""))
				}
			}
			sets[i] = b.Labels()
		}
		slices.SortFunc(sets, labels.Compare)
		for from := range len(sets) - 3 {
			for _, m := range matchersBetween(sets[from], sets[from+3]) {
				compiled, err := regex.From(m)
				require.NoError(t, err)
				for _, set := range sets[from : from+4] {
					matches, err := compiled.Matches(ctx, set.Get(m.Name))
					require.True(t, matches && err == nil, "%s against %s: %v", set, m, err)
				}
			}
		}
	})
}

func TestTheMatchersOfAPageRuleOutOtherSeries(t *testing.T) {
	matchers := matchersBetween(labels.FromStrings("__name__", "up", "pod", "cart-17"), labels.FromStrings("__name__", "up", "pod", "web-2"))
	require.Equal(t, `__name__="up"`, matchers[0].String())
	for pod, want := range map[string]bool{"": false, "cart-16": false, "cart-1": false, "cart-17": true, "db": true, "web": true, "web-2": true, "web-3": false, "x": false} {
		require.Equal(t, want, matchers[1].Matches(pod), pod)
	}
}
