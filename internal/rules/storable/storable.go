// Package storable makes the labels of a rule's results fit the limits on a stored series.
//
// It cuts long values, drops labels if it must, and adds a hash of the original set, so that series which differed still do.
// Labels that fit are returned as they are. The result depends on the labels alone, so every node gives the same.
package storable

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"pail/internal/metrics/series"
)

const (
	// A series may have maxLabels labels in maxLabelBytes.
	maxLabels     = 128
	maxLabelBytes = 32 << 10
	// Only a value of over longBytes is cut, and cutBytes of it are kept.
	longBytes = maxLabelBytes / maxLabels
	cutBytes  = 100
	// CutLabel holds a hash of the labels that a series had before any were cut.
	CutLabel = "pail_cut"
)

// Labels returns labels that can be stored with some more. They may come from any log line, and one
// series must not fail its whole rule. So it cuts the longest values and, if that is not enough, drops
// labels that the rule does not set. Series that differed still do.
func Labels(set labels.Labels, own map[string]string, more int) labels.Labels {
	fits := func(count, bytes int) bool { return count+more <= maxLabels && bytes+more*cutBytes <= maxLabelBytes }
	bytes, valid := 0, true
	set.Range(func(l labels.Label) {
		bytes += storedBytes(l)
		valid = valid && l.Name != "" && utf8.ValidString(l.Name) && utf8.ValidString(l.Value)
	})
	if valid && fits(set.Len(), bytes) {
		return set
	}
	mark := markOf(set)
	b := labels.NewBuilder(labels.EmptyLabels()).Set(CutLabel, mark)
	count := 1
	bytes = storedBytes(labels.Label{Name: CutLabel, Value: mark})
	for _, l := range byWorth(set, own) {
		l.Value = strings.ToValidUTF8(l.Value, "\uFFFD")
		if len(l.Value) > longBytes && bytes+storedBytes(l) > maxLabelBytes/2 {
			l.Value = cut(l.Value)
		}
		size := storedBytes(l)
		if l.Name != "" && l.Name != CutLabel && utf8.ValidString(l.Name) && fits(count+1, bytes+size) {
			b.Set(l.Name, l.Value)
			count++
			bytes += size
		}
	}
	return b.Labels()
}

// ShortenAll cuts every long value, and reports whether there was any.
func ShortenAll(found promql.Vector) (changed bool) {
	for i, s := range found {
		b := labels.NewBuilder(s.Metric)
		long := false
		s.Metric.Range(func(l labels.Label) {
			if len(l.Value) > longBytes {
				b.Set(l.Name, cut(l.Value))
				long = true
			}
		})
		if long {
			found[i].Metric = b.Set(CutLabel, markOf(s.Metric)).Labels()
			changed = true
		}
	}
	return changed
}

func cut(value string) string { return strings.ToValidUTF8(value[:cutBytes], "") + "…" }

func markOf(set labels.Labels) string {
	sum := sha256.Sum256(set.Bytes(nil))
	return fmt.Sprintf("%x", sum[:8])
}

func storedBytes(l labels.Label) int {
	var room [128]byte
	return len(series.AppendPair(room[:0], []byte(l.Name), []byte(l.Value))) + 1
}

// byWorth returns first the labels that name a series or come from its rule, and among equals the shorter.
func byWorth(set labels.Labels, own map[string]string) (all []labels.Label) {
	set.Range(func(l labels.Label) { all = append(all, l) })
	class := func(l labels.Label) int {
		if _, set := own[l.Name]; set || l.Name == model.MetricNameLabel || l.Name == model.AlertNameLabel {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(all, func(a, b labels.Label) int {
		return cmp.Or(cmp.Compare(class(a), class(b)), cmp.Compare(len(a.Name)+len(a.Value), len(b.Name)+len(b.Value)))
	})
	return all
}
