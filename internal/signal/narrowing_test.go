package signal

import (
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"pail/internal/base/wire"
	"pail/internal/sched/regex"
)

func TestAFilterAndItsShortcutsAdmitWhatPrometheusMatches(t *testing.T) {
	values := rapid.SampledFrom([]string{"", "x", "y", "x.", "xy", "x|y", "(?i)X", ".+"})
	matcher := rapid.Custom(func(t *rapid.T) Matcher {
		return Matcher{labels.MatchType(rapid.IntRange(0, 3).Draw(t, "type")), rapid.SampledFrom([]string{"a", "b", "c.d"}).Draw(t, "name"), values.Draw(t, "value")}
	})
	selector := rapid.Map(rapid.SliceOfN(matcher, 1, 2), func(s []Matcher) Selector { return s })
	union := rapid.Map(rapid.SliceOfN(selector, 1, 3), func(u []Selector) Union { return u })
	rapid.Check(t, func(t *rapid.T) {
		n := Narrowing(rapid.SliceOfN(union, 1, 2).Draw(t, "narrowing"))
		require.Equal(t, n, DecodeNarrowing(wire.NewReader([]byte(n.Key()))))
		f, err := n.Compile(t.Context())
		require.NoError(t, err)
		for range 20 {
			row := labels.FromStrings("a", values.Draw(t, "a"), "b", values.Draw(t, "b"))
			sent := values.Draw(t, "c.d")
			asSent := labels.NewBuilder(row).Set("c.d", sent).Labels()
			row = labels.NewBuilder(row).Set(rapid.SampledFrom([]string{"c.d", "c_d"}).Draw(t, "stored as"), sent).Labels()
			want := !slices.ContainsFunc(n, func(u Union) bool {
				return !slices.ContainsFunc(u, func(s Selector) bool {
					return !slices.ContainsFunc(s, func(m Matcher) bool {
						return !labels.MustNewMatcher(m.Type, m.Name, m.Value).Matches(asSent.Get(m.Name))
					})
				})
			})
			passes := func(matchers []*regex.Matcher) bool {
				return !slices.ContainsFunc(matchers, func(m *regex.Matcher) bool { return !m.MayMatch(row.Get(m.Name)) })
			}
			got, err := f.Admits(t.Context(), row.Get)
			require.NoError(t, err)
			require.Equal(t, want, got)
			switch required, enough := f.Required(); {
			case enough:
				require.Equal(t, want, passes(required))
			case f.Alternatives() != nil:
				require.Equal(t, want, passes(required) && slices.ContainsFunc(f.Alternatives(), passes))
			default:
				require.True(t, !want || passes(required))
			}
		}
	})
}
