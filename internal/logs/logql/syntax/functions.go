package syntax

import (
	"math"
	"strings"
	"time"
	"unicode/utf8"
)

func (p *parser) grouping() *Grouping {
	word := strings.ToLower(p.token.text)
	if word != "by" && word != "without" {
		return nil
	}
	p.next()
	return &Grouping{Without: word == "without", Names: p.names()}
}

func (p *parser) vectorAggregation(op string) Expr {
	p.next()
	a, grouping := &VectorAggregation{Op: strings.TrimPrefix(op, "approx_")}, p.grouping()
	p.expect("(")
	if a.Op == "topk" || a.Op == "bottomk" {
		k := p.number()
		if !(k >= 1 && k <= math.MaxInt32 && k == math.Trunc(k)) {
			p.fail("%s needs a positive whole number", op)
		}
		a.K = int(k)
		p.expect(",")
	}
	a.Arg = p.series(op)
	if p.expect(")"); grouping == nil {
		grouping = p.grouping()
	}
	if grouping != nil {
		if a.Grouping = *grouping; strings.HasPrefix(op, "sort") {
			p.fail("%s takes no by or without", op)
		}
	}
	return a
}

func (p *parser) labelReplace() Expr {
	p.next()
	p.expect("(")
	r := &LabelReplace{Arg: p.series("label_replace")}
	for _, arg := range []*string{&r.Target, &r.Replacement, &r.Source, &r.Regexp} {
		p.expect(",")
		if *arg = p.text(); !utf8.ValidString(*arg) {
			p.fail("label_replace cannot take %.40q, which is not UTF-8", *arg)
		}
	}
	p.compiled(p.regexps.AddWhole(r.Regexp))
	if !isName(r.Target) {
		p.fail("label_replace cannot set a label named %.40q", r.Target)
	}
	p.expect(")")
	return r
}

// rangeRule says what a range aggregation can be applied to, and whether it takes a grouping.
type rangeRule struct{ lines, unwrapped, grouped bool }

var rangeRules = map[string]rangeRule{
	"count_over_time":    {lines: true},
	"bytes_over_time":    {lines: true},
	"bytes_rate":         {lines: true},
	"rate":               {lines: true, unwrapped: true},
	"absent_over_time":   {lines: true, unwrapped: true},
	"rate_counter":       {unwrapped: true},
	"sum_over_time":      {unwrapped: true},
	"avg_over_time":      {unwrapped: true, grouped: true},
	"min_over_time":      {unwrapped: true, grouped: true},
	"max_over_time":      {unwrapped: true, grouped: true},
	"first_over_time":    {unwrapped: true, grouped: true},
	"last_over_time":     {unwrapped: true, grouped: true},
	"stddev_over_time":   {unwrapped: true, grouped: true},
	"stdvar_over_time":   {unwrapped: true, grouped: true},
	"quantile_over_time": {unwrapped: true, grouped: true},
}

func (p *parser) rangeAggregation(op string, rule rangeRule) Expr {
	p.next()
	a := &RangeAggregation{Op: op, Query: &LogQuery{}}
	if p.expect("("); op == "quantile_over_time" {
		a.Quantile = p.number()
		p.expect(",")
	}
	if p.logRange(a); a.Range == 0 {
		p.unexpected("a range such as [5m]")
	}
	p.expect(")")
	a.Grouping = p.grouping()
	switch unwrapped := a.Query.Unwrap() != nil; {
	case unwrapped && !rule.unwrapped:
		p.fail("%s does not take unwrap", op)
	case !unwrapped && !rule.lines:
		p.fail("%s needs unwrap", op)
	case a.Grouping != nil && !rule.grouped:
		p.fail("%s takes no by or without: put sum around it", op)
	}
	return a
}

// logRange parses a log query with a range, which is before or after its pipeline.
func (p *parser) logRange(a *RangeAggregation) *RangeAggregation {
	if p.accept("(") {
		nested(p, func() *RangeAggregation { return p.logRange(a) })
		p.expect(")")
	} else {
		a.Query = p.selector()
	}
	p.window(a)
	if len(a.Query.Stages) == 0 {
		p.pipeline(a.Query)
		p.window(a)
	}
	return a
}

func (p *parser) window(a *RangeAggregation) {
	if a.Range != 0 || !p.accept("[") {
		return
	}
	if a.Range = p.duration(); a.Range <= 0 {
		p.fail("a range must be longer than zero")
	}
	if p.at(":") {
		p.fail("subqueries are not supported")
	}
	if p.expect("]"); p.accept("offset") {
		a.Offset = time.Duration(p.sign()) * p.duration()
	}
}
