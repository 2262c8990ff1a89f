package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"pail/internal/signal"
)

var (
	someTenants = []string{"", "acme", "zeta"}
	// The labels of a row are the letters of a text.
	someRows = []string{"", "a", "b", "c", "ab", "ac", "bc", "abc"}
	someKeep = rapid.Map(rapid.IntRange(1, 5), func(days int) time.Duration { return time.Duration(days) * 24 * time.Hour })
)

// changed sets or takes away one rule of any sort.
func changed(t *rapid.T, r Retention) Retention {
	tenant, keep := rapid.SampledFrom(someTenants).Draw(t, "tenant"), someKeep.Draw(t, "keep")
	r.Version++
	switch rapid.IntRange(0, 5).Draw(t, "sort") {
	case 0:
		r.Default = keep
	case 1:
		r.Tenants = map[string]time.Duration{"acme": keep}
	case 2:
		r.Signals[signal.Logs] = map[string]time.Duration{tenant: keep}
	case 3:
		if len(r.Matches) > 0 {
			gone := rapid.SampledFrom(r.Matches).Draw(t, "gone")
			gone.Keep = 0
			r.Matches, _ = r.WithMatch(gone)
		}
	default:
		kind := rapid.SampledFrom([]signal.Kind{signal.Metrics, signal.Logs, BothSignals}).Draw(t, "kind")
		r.Matches, _ = r.WithMatch(Match{tenant, kind, rapid.SampledFrom([]string{`{a="1"}`, `{b="1"}`, `{c="1"}`}).Draw(t, "selector"), keep})
	}
	return r
}

func drawRetention(t *rapid.T) Retention {
	r := Retention{Default: someKeep.Draw(t, "default")}
	for range rapid.IntRange(0, 8).Draw(t, "changes") {
		r = changed(t, r)
	}
	return r
}

func keepOfRow(t *rapid.T, r Retention, tenant string, kind signal.Kind, row string) time.Duration {
	k, err := r.KeeperOf(t.Context(), kind)
	require.NoError(t, err)
	keep, err := k.Keep(t.Context(), tenant, func(name string) string {
		for _, label := range row {
			if string(label) == name {
				return "1"
			}
		}
		return ""
	})
	require.NoError(t, err)
	return keep
}

func TestWhatGuardsARetentionHoldsForEveryRowOfEverySelector(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		old, other := drawRetention(t), drawRetention(t)
		next, both := changed(t, old), old.AtLeast(other)
		for kind := range signal.Kinds {
			for _, tenant := range []string{"acme", "zeta", "another"} {
				least, shortened := next.Shortened(old, signal.TenantOf(tenant), kind)
				for _, row := range someRows {
					was, keep := keepOfRow(t, old, tenant, kind, row), keepOfRow(t, next, tenant, kind, row)
					require.LessOrEqual(t, old.Shortest(signal.TenantOf(tenant), kind), old.Least(tenant, kind))
					require.LessOrEqual(t, old.Least(tenant, kind), was)
					require.GreaterOrEqual(t, old.Longest(tenant, kind), was)
					require.True(t, keep >= was || shortened && least <= keep, "a preview would miss the row")
					require.GreaterOrEqual(t, keepOfRow(t, both, tenant, kind, row), max(was, keepOfRow(t, other, tenant, kind, row)), "a salvage would lose the row")
					require.Equal(t, old.Of(tenant, kind), keepOfRow(t, old, signal.StatesOf(tenant), kind, row), "an alert's state")
				}
				require.True(t, next.Least(tenant, kind) <= old.Least(tenant, kind) || next.Lengthens(old, kind), "a cache would show expired rows")
			}
		}
	})
}
