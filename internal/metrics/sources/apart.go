package sources

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/metrics/series"
)

// A sender may collide with another in one series and be alone in the next. A query that matches the
// two needs the same labels on both, so it selects again, and says which senders it has seen told apart.

const apartLabel = "__apart__"

// Apart returns a matcher that every series passes. It gives a hidden label to all series of an instance whose source has that value.
func Apart(job, instance string, place int, value string) *labels.Matcher {
	return labels.MustNewMatcher(labels.MatchNotEqual, apartLabel, apartKey(job, instance, place, value))
}

func apartKey(job, instance string, place int, value string) string {
	return strings.Join([]string{job, instance, series.HiddenLabels[place], value}, "\xff")
}

// isApart reports whether Apart has asked for a label on a strand of the series whose labels are r.pairs.
func (r *reading) isApart(s *strand, place int) bool {
	if r.apart == nil {
		return false
	}
	var instance []byte
	if at, found := findPair(r.pairs, model.InstanceLabel); found {
		_, instance = r.pairs[at].Split()
	}
	return r.apart[apartKey(r.job, string(instance), place, s.Labels[place])]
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
