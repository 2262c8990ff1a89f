package regex

import (
	"context"
	"regexp/syntax"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"pail/internal/base/refusal"
)

// maxInfoSteps bounds the matches that the engine makes for one call of info, which nothing can stop.
const maxInfoSteps = 1 << 27

var errInfoSteps = refusal.OverLimit.Errorf("the regular expressions of info pass the limit of %d steps over its series: use simpler ones, or fewer series", maxInfoSteps)

// infoCheck sees the series of a call of info before the engine does. For each, the engine tries the
// matchers of names on its name, and the others on the empty text. It refuses a series for which that would be slow or wrong.
type infoCheck struct {
	given []*labels.Matcher // that are more than lists of words

	names              map[*labels.Matcher]*Matcher
	forByte, forSeries int // steps
	steps              int
}

// newInfoCheck returns nil if the call needs none.
func newInfoCheck(call *parser.Call) *infoCheck {
	if len(call.Args) < 2 {
		return nil
	}
	c := &infoCheck{names: map[*labels.Matcher]*Matcher{}}
	for _, selector := range parser.ExtractSelectors(call.Args[1]) {
		for _, m := range selector {
			if (m.Type == labels.MatchRegexp || m.Type == labels.MatchNotRegexp) && !isPlainList(m.Value) {
				c.given = append(c.given, m)
			}
		}
	}
	if len(c.given) == 0 {
		return nil
	}
	return c
}

func (c *infoCheck) prepare() error {
	for _, m := range c.given {
		tree, err := counted().parse(m.Value, syntax.DotNL)
		if err != nil {
			return err
		}
		steps := stepsForByte(instructions(tree), 1+tree.MaxCap())
		if mayBeEmpty(tree) {
			c.forSeries += steps
		}
		if m.Name != model.MetricNameLabel {
			continue
		}
		c.forByte += steps
		if err := CheckGroups(tree); err != nil {
			return err
		}
		if c.names[m], err = From(m); err != nil {
			return err
		}
	}
	return nil
}

func (c *infoCheck) relabel(ctx context.Context, metric labels.Labels) (relabeled, error) {
	name := metric.Get(model.MetricNameLabel)
	c.steps += c.forSeries + c.forByte*len(name)
	if c.steps > maxInfoSteps {
		return relabeled{}, errInfoSteps
	}
	for given, own := range c.names {
		matches, err := own.Matches(ctx, name)
		if err != nil {
			return relabeled{}, err
		}
		if matches != given.Matches(name) {
			return relabeled{}, refusal.Invalid.Errorf("info cannot tell whether %.100q matches %.200s: list the names, without folding case", name, given)
		}
	}
	return relabeled{labels: metric}, nil
}
