package query

import (
	"fmt"
	"math/bits"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"pail/internal/metrics/series"
	"pail/internal/metrics/sources"
)

// shownBy returns the hidden labels that an expression asks about. To drop or ignore one is not to ask.
func shownBy(expr parser.Expr) (shown series.Shown) {
	add := func(names ...string) {
		for _, name := range names {
			shown |= series.ShownBy(name)
		}
	}
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		switch n := node.(type) {
		case *parser.VectorSelector:
			shown |= shownByMatchers(n.LabelMatchers)
		case *parser.AggregateExpr:
			if !n.Without {
				add(n.Grouping...)
			}
		case *parser.BinaryExpr:
			if m := n.VectorMatching; m != nil {
				add(m.Include...)
				if m.On {
					add(m.MatchingLabels...)
				}
			}
		case *parser.Call:
			for _, arg := range labelsRead(n) {
				add(textOf(arg))
			}
		}
		return nil
	})
	return shown
}

// labelsRead returns the arguments that name a label which a function reads.
func labelsRead(call *parser.Call) parser.Expressions {
	switch call.Func.Name {
	case "label_replace":
		return call.Args[3:4]
	case "label_join":
		return call.Args[3:]
	case "sort_by_label", "sort_by_label_desc":
		return call.Args[1:]
	}
	return nil
}

func shownByMatchers(matchers []*labels.Matcher) (shown series.Shown) {
	for _, m := range matchers {
		shown |= series.ShownBy(m.Name)
	}
	return shown
}

// doubtTexts has the warning of each series.Doubt. None names a series, so that an answer has the same from any pieces.
var doubtTexts = [...]string{
	"two different values were sent for one series and time, and only one of them counts: give each sender labels of its own",
	"two senders seem to write to one series, so their samples are mixed: give each a service.instance.id, a replica label or another label of its own",
	"a series has both delta points and others, and a rate over both counts only the deltas",
}

// doubts gathers what is amiss with the series of each metric and job.
type doubts map[[2]string]series.Doubt

func (d *doubts) note(doubt series.Doubt, set labels.Labels) {
	if *d == nil {
		*d = doubts{}
	}
	(*d)[[2]string{set.Get(model.MetricNameLabel), set.Get(model.JobLabel)}] |= doubt
}

func (d doubts) notes() (n Notes) {
	for family, doubt := range d {
		for ; doubt != 0; doubt &= doubt - 1 {
			text := doubtTexts[min(bits.TrailingZeros8(uint8(doubt)), len(doubtTexts)-1)]
			n.Warnings = append(n.Warnings, fmt.Sprintf("In metric %.200q of job %.200q, %s", family[0], family[1], text))
		}
	}
	return n
}

// toldApart gathers the labels that tell OTLP's senders apart among the series of an evaluation.
type toldApart struct {
	selections [][]*selected
	shapes     uint16 // a bit for each series.Shown that a series had
	twins      bool   // two series of a selector had equal labels
	labels     map[senderLabel]bool
}

// senderLabel is a hidden label of some series of one instance.
type senderLabel struct {
	job, instance string
	place         int
	value         string
}

func senderLabelOf(s *selected, place int) senderLabel {
	return senderLabel{s.labels.Get(model.JobLabel), s.labels.Get(model.InstanceLabel), place, s.labels.Get(series.HiddenLabels[place])}
}

// note takes a selector's series, in order. A scope's name is often an ordinary label, so it counts only if two series differ in nothing else.
func (t *toldApart) note(found []*selected, shown series.Shown) {
	if t.selections = append(t.selections, found); t.labels == nil {
		t.labels = map[senderLabel]bool{}
	}
	scoped := map[uint64]*selected{}
	for i, s := range found {
		var shape series.Shown
		for _, place := range series.OTLPPlaces {
			if shown&(1<<place) == 0 && s.labels.Has(series.HiddenLabels[place]) {
				shape |= 1 << place
			}
		}
		t.shapes |= 1 << shape
		t.twins = t.twins || shape != 0 && i > 0 && !s.computed && labels.Equal(s.labels, found[i-1].labels)
		if shape&(1<<series.Sender) != 0 {
			t.labels[senderLabelOf(s, series.Sender)] = true
		}
		if shape&(1<<series.Scope) != 0 {
			hash, _ := s.labels.HashWithoutLabels(nil, series.HiddenLabels[series.Scope], series.HiddenLabels[series.Sender])
			if other := scoped[hash]; other != nil {
				t.labels[senderLabelOf(s, series.Scope)], t.labels[senderLabelOf(other, series.Scope)] = true, true
			}
			scoped[hash] = s
		}
	}
}

// again returns the matchers with which an expression must select again. See sources.Apart.
func (t *toldApart) again(matchesAll bool) (apart []*labels.Matcher) {
	if t.twins || matchesAll && bits.OnesCount16(t.shapes) > 1 {
		for l := range t.labels {
			apart = append(apart, sources.Apart(l.job, l.instance, l.place, l.value))
		}
	}
	return apart
}

// helpful returns those of an evaluation's matchers whose label is in each selector that found its instance. Any other may only have parted partners.
// But a series that needs another sender's label to find its own partner, since senders collide in that, is not one of those.
func (t *toldApart) helpful(apart []*labels.Matcher, ignored []string) []*labels.Matcher {
	collides := t.collisions(ignored)
	harmful := map[string]bool{}
	for _, found := range t.selections {
		has := map[senderLabel]bool{}
		for _, s := range found {
			for _, place := range series.OTLPPlaces {
				l := senderLabelOf(s, place)
				if l.value != "" {
					has[l] = true
				}
			}
			if l := senderLabelOf(s, series.Sender); !collides(s) {
				has[senderLabel{job: l.job, instance: l.instance}] = true
			}
		}
		for l := range t.labels {
			if !has[l] && has[senderLabel{job: l.job, instance: l.instance}] {
				harmful[sources.Apart(l.job, l.instance, l.place, l.value).Value] = true
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(apart), func(m *labels.Matcher) bool { return harmful[m.Value] })
}

// collisions returns a function that reports whether a series has the labels of a sender that some selector
// has told from another, in series that it matches without the ignored labels.
func (t *toldApart) collisions(ignored []string) func(*selected) bool {
	ofSenders := []string{series.HiddenLabels[series.Scope], series.HiddenLabels[series.Sender]}
	hash := func(s *selected, without []string) uint64 {
		h, _ := s.labels.HashWithoutLabels(nil, without...)
		return h
	}
	collided := map[uint64]bool{}
	for _, found := range t.selections {
		met := map[uint64]*selected{}
		for _, s := range found {
			if other := met[hash(s, ofSenders)]; other != nil && hash(other, nil) != hash(s, nil) {
				collided[hash(s, ignored)], collided[hash(other, ignored)] = true, true
			}
			met[hash(s, ofSenders)] = s
		}
	}
	return func(s *selected) bool { return collided[hash(s, ignored)] }
}

// ignoredBy returns, in order, the labels that some part of an expression drops or does not match by.
func ignoredBy(expr parser.Expr) []string {
	names := []string{model.BucketLabel}
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		if n, ok := node.(*parser.AggregateExpr); ok && n.Without {
			names = append(names, n.Grouping...)
		}
		if n, ok := node.(*parser.BinaryExpr); ok && n.VectorMatching != nil && !n.VectorMatching.On {
			names = append(names, n.VectorMatching.MatchingLabels...)
		}
		return nil
	})
	slices.Sort(names)
	return names
}

// matchesAllLabels reports whether an expression matches series by labels that it does not name.
func matchesAllLabels(expr parser.Expr) (found bool) {
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		switch n := node.(type) {
		case *parser.BinaryExpr:
			found = found || n.VectorMatching != nil && !n.VectorMatching.On
		case *parser.Call:
			found = found || slices.Contains([]string{"histogram_quantile", "histogram_quantiles", "histogram_fraction"}, n.Func.Name)
		}
		return nil
	})
	return found
}
