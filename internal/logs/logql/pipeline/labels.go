package pipeline

import (
	"context"
	"fmt"
	"slices"

	"pail/internal/logs/logql/syntax"
	"pail/internal/sched/regex"
)

func (p *Pipeline) predicate(predicate syntax.Predicate) (stage, error) {
	switch t := predicate.(type) {
	case syntax.And:
		parts, err := p.predicates(t)
		return allOf(parts), err
	case syntax.Or:
		parts, err := p.predicates(t)
		return anyOf(parts), err
	case syntax.Match:
		p.Read(t.Name)
		p.AsksForErrors = p.AsksForErrors || asksForErrors(t)
		return func(r *Row) bool { return r.matches(t.Matcher, r.Get(t.Name)) }, nil
	case syntax.Comparison:
		return p.typed(t.Label, func(value string) (bool, error) {
			v, err := t.Unit.Read(value)
			return syntax.Compare(t.Op, v, t.Value), err
		}), nil
	case syntax.InRange:
		addresses, err := parseIPRange(t.Range)
		return p.typed(t.Label, func(value string) (bool, error) {
			found, err := addresses.isInLabel(value)
			return found != t.Not, err
		}), err
	}
	return nil, fmt.Errorf("the label filter %T is not supported", predicate)
}

// asksForErrors reports whether only a row that has failed passes a filter.
func asksForErrors(m syntax.Match) bool {
	if m.Name != ErrorLabel && m.Name != DetailsLabel {
		return false
	}
	passesOthers, _ := m.Matches(context.Background(), "") // only its context can fail it
	return !passesOthers
}

func (r *Row) matches(m *regex.Matcher, value string) bool {
	ok, err := m.Matches(r.ctx, value)
	r.fail(err)
	return ok
}

func (p *Pipeline) predicates(predicates []syntax.Predicate) (parts []stage, err error) {
	parts = make([]stage, len(predicates))
	for i := 0; i < len(parts) && err == nil; i++ {
		parts[i], err = p.predicate(predicates[i])
	}
	return parts, err
}

// typed makes a filter that drops rows without the label, whether or not an earlier stage has failed on them.
// It keeps a row whose value it cannot read, and marks that as failed.
func (p *Pipeline) typed(name string, test func(value string) (bool, error)) stage {
	p.Read(name)
	p.ChangesLabels = true
	return func(r *Row) bool {
		value := r.Get(name)
		if value == "" {
			return false
		}
		ok, err := test(value)
		if err != nil {
			r.mark("LabelFilterErr", err.Error())
		}
		return ok || err != nil
	}
}

func unwrap(u *syntax.Unwrap) stage {
	return func(r *Row) bool {
		value := r.Get(u.Label)
		if value == "" {
			return false
		}
		var err error
		if r.Value, err = u.Unit.Read(value); err != nil {
			r.mark("SampleExtractionErr", err.Error())
		} else if r.Value == 0 {
			r.Value = 0 // not -0, which would tie with 0 and yet print differently
		}
		return true
	}
}

func drop(s *syntax.Drop) stage {
	unwanted := func(r *Row, l Label) bool {
		for _, c := range s.Choices {
			if c.Name == l.Name && (c.Matcher == nil || r.matches(c.Matcher, l.Value)) {
				return !s.Others
			}
		}
		return s.Others && l.Name != ErrorLabel && l.Name != DetailsLabel
	}
	return func(r *Row) bool {
		r.load()
		r.labels = slices.DeleteFunc(r.labels, func(l Label) bool { return r.work(nameWork*len(s.Choices)) && unwanted(r, l) })
		return true
	}
}
