package query

import (
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/metrics/series"
	"pail/internal/signal"
)

// maxBoundBytes is how much of a label's value goes into a matcher of matchersBetween.
const maxBoundBytes = 96

// matchersBetween returns matchers that every series passes whose labels are between two sets, both included. They let a scan pass over
// most others. Such a series begins with the labels that both sets begin with, and its next label lies between theirs.
func matchersBetween(from, to labels.Labels) (matchers []*labels.Matcher) {
	var least, greatest []labels.Label
	from.Range(func(l labels.Label) { least = append(least, l) })
	to.Range(func(l labels.Label) { greatest = append(greatest, l) })
	for i := 0; i < min(len(least), len(greatest)) && least[i].Name == greatest[i].Name; i++ {
		name, low, high := least[i].Name, least[i].Value, greatest[i].Value
		isStored := series.ShownBy(name) == 0 && !signal.IsDisplaced(name) && name != series.AsSent.Name && !slices.Contains(series.SentLabels[:], name)
		switch {
		case !isStored:
		case low == high:
			matchers = append(matchers, labels.MustNewMatcher(labels.MatchEqual, name, low))
		default:
			matchers = append(matchers, labels.MustNewMatcher(labels.MatchRegexp, name, between(plainStart(low), plainStart(high))))
		}
		if low != high {
			break
		}
	}
	return matchers
}

// plainStart returns the start of a text, as far as it is ASCII and short.
func plainStart(text string) string {
	n := 0
	for n < min(len(text), maxBoundBytes) && text[n] > 0 && text[n] < utf8.RuneSelf {
		n++
	}
	return text[:n]
}

// between returns a regular expression for the texts from low up to any that begins with high. An empty one bounds nothing.
func between(low, high string) string {
	switch {
	case low == "" && high == "":
		return ".*"
	case low == "":
		return fmt.Sprintf(`(?:|[\x00-\x%02x].*|\x%02x%s)`, high[0]-1, high[0], between("", high[1:]))
	case high == "":
		return fmt.Sprintf(`(?:[^\x00-\x%02x].*|\x%02x%s)`, low[0], low[0], between(low[1:], ""))
	case low[0] == high[0]:
		return fmt.Sprintf(`\x%02x%s`, low[0], between(low[1:], high[1:]))
	}
	inside := ""
	if low[0]+1 < high[0] {
		inside = fmt.Sprintf(`|[\x%02x-\x%02x].*`, low[0]+1, high[0]-1)
	}
	return fmt.Sprintf(`(?:\x%02x%s%s|\x%02x%s)`, low[0], between(low[1:], ""), inside, high[0], between("", high[1:]))
}
