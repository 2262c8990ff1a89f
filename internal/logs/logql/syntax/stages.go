package syntax

import (
	"slices"
	"strings"
)

func (p *parser) logQuery() *LogQuery {
	q := p.selector()
	p.pipeline(q)
	return q
}

func (p *parser) selector() *LogQuery {
	q, start := &LogQuery{}, p.token.pos
	p.expect("{")
	for more := !p.at("}"); more; more = p.accept(",") && !p.at("}") {
		if name := p.token.text; isName(name) && !IsLabelName(name) {
			p.fail("a stream's labels have names in ASCII, so %.60s is metadata: put it in a filter after the selector", name)
		}
		q.Matchers = append(q.Matchers, p.matcher(p.name()))
	}
	p.expect("}")
	q.Text = p.since(start)
	q.selectorLength = len(q.Text)
	return q
}

var lineOperators = map[string]TermKind{
	"|=": Substring, "!=": Substring, "|~": Regexp, "!~": Regexp, "|>": Pattern, "!>": Pattern,
}

// pipeline adds to q the stages that follow, if there are any.
func (p *parser) pipeline(q *LogQuery) {
	start := p.token.pos
	for p.within(len(q.Stages), maxStages, "stages in a pipeline") {
		var stage Stage
		if _, ok := lineOperators[p.token.text]; ok {
			stage = p.lineFilter()
		} else if p.accept("|") {
			stage = p.stage()
		} else {
			break
		}
		if _, ok := stage.(*LabelFilter); !ok && q.Unwrap() != nil {
			p.fail("only label filters may follow unwrap")
		}
		q.Stages = append(q.Stages, stage)
	}
	q.Text += p.since(start)
}

func (p *parser) lineFilter() Stage {
	op := p.next()
	f := &LineFilter{Not: op[0] == '!'}
	for more := true; more; more = p.accept("or") {
		term := Term{Kind: lineOperators[op]}
		if term.Kind == Substring && p.at("ip") {
			term.Kind, term.Text = IP, p.ipRange()
		} else if term.Text = p.text(); term.Kind == Regexp {
			term.Search = p.search(term.Text)
		}
		f.Terms = append(f.Terms, term)
	}
	return f
}

func (p *parser) ipRange() string {
	p.expect("ip")
	p.expect("(")
	text := p.text()
	p.expect(")")
	return text
}

// stage parses what follows a bar. A keyword is a label's name if the operator
// after it cannot begin a line filter.
func (p *parser) stage() Stage {
	after := p.peek().text
	if p.at("(") || slices.Contains([]string{"=", "==", "=~", "<", "<=", ">", ">="}, after) {
		return &LabelFilter{p.disjunction()}
	}
	switch {
	case p.accept("json"):
		return &JSON{p.fields()}
	case p.accept("logfmt"):
		return p.logfmt()
	case p.accept("unpack"):
		return &Unpack{}
	case p.accept("decolorize"):
		return &Decolorize{}
	case after == "!=" || after == "!~":
		return &LabelFilter{p.disjunction()}
	case p.accept("regexp"):
		return &RegexpParser{p.regexp(p.text())}
	case p.accept("pattern"):
		return &PatternParser{p.text()}
	case p.accept("line_format"):
		return &LineFormat{p.template()}
	case p.accept("label_format"):
		return p.labelFormat()
	case p.at("drop", "keep"):
		return p.drop()
	case p.accept("unwrap"):
		return p.unwrap()
	case p.token.kind == tokenWord:
		p.fail("the stage %.40q is not supported, or is a label filter without its operator", p.token.text)
	}
	p.unexpected("a pipeline stage")
	return nil
}

func (p *parser) fields() (fields []Field) {
	for more := p.token.kind == tokenWord; more; more = p.accept(",") {
		name := p.name()
		field := Field{name, name}
		if p.accept("=") {
			field.Path = p.text()
		}
		fields = append(fields, field)
	}
	return fields
}

func (p *parser) logfmt() Stage {
	s := &Logfmt{}
	for strings.HasPrefix(p.token.text, "--") {
		switch {
		case p.accept("--strict"):
			s.Strict = true
		case p.accept("--keep-empty"):
			s.KeepEmpty = true
		default:
			p.fail("the logfmt flag %.40s is not supported", p.token.text)
		}
	}
	s.Fields = p.fields()
	return s
}

func (p *parser) labelFormat() Stage {
	s, set := &LabelFormat{}, map[string]bool{}
	for more := true; more; more = p.accept(",") {
		a := Assignment{Label: p.name()}
		if set[a.Label] {
			p.fail("label_format sets %s twice", a.Label)
		}
		set[a.Label] = true
		if p.expect("="); p.token.kind == tokenString {
			a.Template = p.template()
		} else {
			a.From = p.name()
		}
		s.Assignments = append(s.Assignments, a)
	}
	return s
}

func (p *parser) drop() Stage {
	s := &Drop{Others: p.keyword() == "keep"}
	for more := true; more; more = p.accept(",") {
		choice := Choice{Name: p.name()}
		if _, ok := matchTypes[p.token.text]; ok {
			choice.Matcher = p.matcher(choice.Name)
		}
		s.Choices = append(s.Choices, choice)
	}
	return s
}

var conversions = map[string]Unit{"duration": Seconds, "duration_seconds": Seconds, "bytes": Bytes}

func (p *parser) unwrap() Stage {
	name := p.name()
	if !p.accept("(") {
		return &Unwrap{Label: name}
	}
	unit, ok := conversions[strings.ToLower(name)]
	if !ok {
		p.fail("the conversion %.40q is not supported: use duration, duration_seconds or bytes", name)
	}
	s := &Unwrap{Label: p.name(), Unit: unit}
	p.expect(")")
	return s
}

func (p *parser) disjunction() Predicate {
	parts := Or{p.conjunction()}
	for p.accept("or") {
		parts = append(parts, p.conjunction())
	}
	if len(parts) == 1 {
		return parts[0]
	}
	return parts
}

// conjunction parses tests that are joined by "and", a comma or nothing.
func (p *parser) conjunction() Predicate {
	parts := And{p.test()}
	for p.accept("and") || p.accept(",") || p.at("(") || p.token.kind == tokenWord && !p.at("or") {
		parts = append(parts, p.test())
	}
	if len(parts) == 1 {
		return parts[0]
	}
	return parts
}

func (p *parser) test() Predicate {
	if p.accept("(") {
		inner := nested(p, p.disjunction)
		p.expect(")")
		return inner
	}
	name := p.name()
	if !p.at("=", "==", "!=", "=~", "!~", "<", "<=", ">", ">=") {
		p.unexpected("a comparison operator")
	}
	switch operand := p.peek(); {
	case strings.EqualFold(operand.text, "ip") && p.at("=", "!="):
		return InRange{Label: name, Not: p.next() == "!=", Range: p.ipRange()}
	case operand.kind == tokenString || p.at("=~", "!~"):
		return Match{p.matcher(name)}
	}
	return p.comparison(name)
}

func (p *parser) comparison(name string) Predicate {
	op := p.next()
	if op == "=" {
		op = "=="
	}
	sign := p.sign()
	for _, unit := range []Unit{Plain, Seconds, Bytes} {
		if v, err := unit.Read(p.token.text); err == nil && p.token.kind == tokenQuantity {
			p.next()
			return Comparison{Label: name, Op: op, Unit: unit, Value: sign * v}
		}
	}
	p.unexpected("a string, a number, a duration or a size")
	return nil
}
