package history

import (
	"cmp"
	"maps"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/metrics/series"
)

// replicaLabel is the one by which Pail counts a pair of servers once.
const replicaLabel = "__replica__"

// Selection says what is imported, and under which labels.
type Selection struct {
	// From and To are in milliseconds, and both are included.
	From, To int64
	// Matchers see a series with its external labels.
	Matchers []*labels.Matcher
	// Labels are given to each series that lacks them, in place of the source's external ones. An empty value gives none.
	Labels map[string]string
	// ReplicaLabel, unless it is empty, tells the servers of a pair apart.
	ReplicaLabel string
}

// name returns the labels under which a series is imported, given its own and the source's external ones, and whether it is.
func (s Selection) name(own labels.Labels, ofSource map[string]string) (_ labels.Labels, selected bool) {
	external := map[string]string{}
	maps.Copy(external, ofSource)
	maps.Copy(external, s.Labels)
	b := labels.NewBuilder(own)
	for name, value := range external {
		if !own.Has(name) {
			b.Set(name, value)
		}
	}
	if slices.ContainsFunc(s.Matchers, func(m *labels.Matcher) bool { return !m.Matches(shownValue(b, m.Name)) }) {
		return labels.EmptyLabels(), false
	}
	kept := own.Get(s.ReplicaLabel)
	replica, isExternal := external[s.ReplicaLabel]
	if !isExternal { // a store that the pair wrote to has it in each series
		replica, kept = kept, ""
	}
	if replica != "" {
		b.Set(s.ReplicaLabel, kept).Set(replicaLabel, replica)
	}
	return b.Labels(), true
}

// isSource reports whether a raw block's external labels are those of a downsampled one, if that has any.
// A compactor may have taken the replica's label off the downsampled one.
func (s Selection) isSource(raw, downsampled map[string]string) bool {
	raw = maps.Clone(raw)
	for _, name := range []string{s.ReplicaLabel, series.HiddenLabels[series.Replica], series.HiddenLabels[series.OperatorReplica]} {
		if downsampled[name] == "" {
			delete(raw, name)
		}
	}
	return len(downsampled) == 0 || maps.Equal(raw, downsampled)
}

// maySelect reports whether it has no matcher that refuses one of a source's external labels.
func (s Selection) maySelect(ofSource map[string]string) bool {
	return !slices.ContainsFunc(s.Matchers, func(m *labels.Matcher) bool {
		_, replaced := s.Labels[m.Name]
		return !replaced && ofSource[m.Name] != "" && !m.Matches(ofSource[m.Name])
	})
}

// shownValue returns that of a label in another Pail's answers, where a series may have it from its sender.
func shownValue(b *labels.Builder, name string) string {
	if place := slices.Index(series.HiddenLabels[:], name); place >= 0 {
		return cmp.Or(b.Get(name), b.Get(series.SentLabels[place]))
	}
	return b.Get(name)
}

// named returns the labels that it selects by or changes.
func (s Selection) named() []string {
	names := append(slices.Collect(maps.Keys(s.Labels)), s.ReplicaLabel)
	for _, m := range s.Matchers {
		names = append(names, m.Name)
	}
	return slices.DeleteFunc(names, func(name string) bool { return name == "" || name == model.MetricNameLabel })
}

// storedMatchers select all that Matchers do among series that lack their external labels.
func (s Selection) storedMatchers(ofSource map[string]string) []*labels.Matcher {
	matchers := slices.DeleteFunc(slices.Clone(s.Matchers), func(m *labels.Matcher) bool { return ofSource[m.Name]+s.Labels[m.Name] != "" })
	if !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches("") }) {
		matchers = append(matchers, anyName)
	}
	return matchers
}

var anyName = matching(model.MetricNameLabel, ".+")

func matching(name, expression string) *labels.Matcher {
	return labels.MustNewMatcher(labels.MatchRegexp, name, expression)
}
