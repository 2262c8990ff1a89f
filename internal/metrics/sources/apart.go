package sources

import (
	"slices"
	"unicode/utf8"

	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/metrics/series"
)

// A sender may collide with another in one series and be alone in the next. A query that matches the
// two needs the same labels on both, so it selects again, and says which senders it has seen told apart.

const apartLabel = "__apart__"

// Apart returns a matcher that every series passes. It gives a hidden label to all series of a job whose source has that value.
func Apart(job string, place int, value string) *labels.Matcher {
	return labels.MustNewMatcher(labels.MatchNotEqual, apartLabel, apartKey(job, place, value))
}

func apartKey(job string, place int, value string) string {
	return string(series.AppendFamily(nil, series.HiddenLabels[place], job)) + value
}

// withoutApart takes out the matchers that Apart has made, and returns their values, or nil.
func withoutApart(matchers []*labels.Matcher) (rest []*labels.Matcher, apart map[string]bool) {
	if !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return m.Name == apartLabel }) {
		return matchers, nil
	}
	apart = map[string]bool{}
	for _, m := range matchers {
		if m.Name == apartLabel && !utf8.ValidString(m.Value) { // which no stored value is
			apart[m.Value] = true
		} else {
			rest = append(rest, m)
		}
	}
	return rest, apart
}
