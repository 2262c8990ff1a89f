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

// helpful returns those of an evaluation's matchers whose label is in each selector that found its instance, of those that an operator matches
// with each other. Any other may only have parted partners. But a series in which senders collide needs its own sender's label to find its partner.
func (t *toldApart) helpful(apart []*labels.Matcher, root *term, ignored []string) []*labels.Matcher {
	collides := t.collisions(ignored)
	has := map[*term]map[senderLabel]bool{}
	for _, found := range t.selections {
		for _, s := range found {
			if has[s.term] == nil {
				has[s.term] = map[senderLabel]bool{}
			}
			for _, place := range series.OTLPPlaces {
				has[s.term][senderLabelOf(s, place)] = true
			}
			if !collides(s) {
				has[s.term][senderLabelOf(s, series.Sender).ofInstance()] = true
			}
		}
	}
	harmful := map[string]bool{}
	root.eachMatch(func(selectors []*term) {
		for l := range t.labels {
			with := func(s *term) bool { return has[s][l] }
			without := func(s *term) bool { return !has[s][l] && has[s][l.ofInstance()] }
			if slices.ContainsFunc(selectors, with) && slices.ContainsFunc(selectors, without) {
				harmful[sources.Apart(l.job, l.instance, l.place, l.value).Value] = true
			}
		}
	})
	return slices.DeleteFunc(slices.Clone(apart), func(m *labels.Matcher) bool { return harmful[m.Value] })
}

func (l senderLabel) ofInstance() senderLabel { return senderLabel{job: l.job, instance: l.instance} }

// eachMatch visits, for each operator that matches series by labels which it does not name, the selectors that those labels come from.
// It returns the selectors whose labels the term's result keeps.
func (t *term) eachMatch(visit func(selectors []*term)) []*term {
	kept := make([][]*term, len(t.inputs))
	for i, input := range t.inputs {
		kept[i] = input.eachMatch(visit)
	}
	all := slices.Concat(kept...)
	switch n := t.expr.(type) {
	case *parser.VectorSelector:
		return []*term{t}
	case *parser.AggregateExpr:
		if !n.Without && !chooses(n.Op) {
			return nil
		}
	case *parser.BinaryExpr:
		switch m := n.VectorMatching; {
		case m == nil:
		case !m.On:
			visit(all)
		case m.Card == parser.CardOneToOne:
			return nil
		case m.Card == parser.CardOneToMany:
			return kept[1]
		case n.Op != parser.LOR:
			return kept[0]
		}
	}
	if t.expr.Type() == parser.ValueTypeScalar {
		return nil
	}
	return all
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

// joinedWithInfo marks the selectors below a term.
func (t *term) joinedWithInfo() {
	t.joinsInfo = true
	for _, input := range t.inputs {
		input.joinedWithInfo()
	}
}

// checkInfo refuses senders that share an instance. The function finds a target by its instance, and would give all of them the attributes of one.
func (t *term) checkInfo(found []*selected) error {
	for _, s := range found {
		if t.joinsInfo && s.doubt&series.SharedInstance != 0 {
			return executionError(fmt.Sprintf("info cannot tell whose attributes are whose, since several OTLP senders of job %.200q have the instance %.200q: give each process its own service.instance.id",
				s.labels.Get(model.JobLabel), s.labels.Get(model.InstanceLabel)))
		}
	}
	return nil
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
