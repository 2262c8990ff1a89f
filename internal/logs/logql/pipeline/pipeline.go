// Package pipeline runs the stages of a LogQL query on one row at a time, and
// says what they need from storage. Apart from templates, regular expressions
// with groups, and rows that fail, it allocates nothing per row.
//
// Whatever the stages and the row, it pays for the memory that it takes, and looks at its context many times a second.
package pipeline

import (
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/base/refusal"
	"pail/internal/logs/logql/syntax"
)

const (
	// maxHints bounds Contains and Equals, each of which storage tries on many rows at a time.
	maxHints = 32
	// maxReads is how many labels are read by name. Past it, all are.
	maxReads = 256
)

// stage changes a row, and reports whether to keep it.
type stage func(*Row) bool

// Pipeline is a compiled list of stages, for use by one goroutine.
type Pipeline struct {
	// Contains, Equals and Clues are what a stored row must have if it is to be kept.
	Contains []string
	Equals   []labels.Label
	Clues    []Clue
	// ReadsLine, ReadsAll and Reads say whether the stages look at the line, at
	// any label, and otherwise at which.
	ReadsLine, ReadsAll bool
	Reads               []string
	// ChangesLabels says whether a row may leave with other labels than it came with.
	ChangesLabels bool
	// MakesLabels says whether those may depend on its line or its time.
	MakesLabels bool
	// FiltersParsed says whether a filter of labels follows a parser.
	FiltersParsed bool
	// AsksForErrors says whether a filter picks out rows that have failed.
	AsksForErrors bool
	// Bytes is about the memory that its templates take.
	Bytes int64

	// early filters see the stored line, so they can run before all else.
	early, stages []stage
	changesLine   bool
	formatsLabels bool
	parsers       int
	templates     *templates // nil if there are none
}

// Compile checks and prepares stages. Its errors are refusals.
func Compile(stages []syntax.Stage) (*Pipeline, error) {
	p := &Pipeline{}
	for _, s := range stages {
		if err := p.add(s); err != nil {
			return nil, refusal.Invalid.Errorf("parse error: %w", err)
		}
	}
	p.stages = append(p.early, p.stages...)
	return p, nil
}

// Run passes a row through the stages, and reports whether it was kept. That means nothing once the row has an Err.
func (p *Pipeline) Run(r *Row) bool {
	for _, s := range p.stages {
		if !r.step() || !s(r) {
			return false
		}
	}
	return r.step() && (!p.ChangesLabels || r.payForLabels())
}

// ReadsAny reports whether any of the pairs is among Reads.
func (p *Pipeline) ReadsAny(pairs []Pair) bool {
	if len(p.Reads) == maxReads {
		return true
	}
	for _, name := range p.Reads {
		if lastValue(pairs, name) != "" {
			return true
		}
	}
	return false
}

// Read adds to Reads the stored labels that decide the value of these.
func (p *Pipeline) Read(names ...string) {
	for _, name := range names {
		for more := true; more; name, more = strings.CutSuffix(name, clashSuffix) {
			if len(p.Reads) == maxReads {
				p.ReadsAll = true
				return
			}
			if !slices.Contains(p.Reads, name) {
				p.Reads = append(p.Reads, name)
			}
		}
	}
}

func (p *Pipeline) add(s syntax.Stage) (err error) {
	var compiled stage
	switch s := s.(type) {
	case *syntax.LineFilter:
		return p.addLineFilter(s)
	case *syntax.LabelFilter:
		p.noteEquals(s.Predicate)
		p.FiltersParsed = p.parsers > 0
		compiled, err = p.predicate(s.Predicate)
	case *syntax.Unwrap:
		p.Read(s.Label)
		p.ChangesLabels, compiled = true, unwrap(s)
	case *syntax.Drop:
		for _, choice := range s.Choices {
			p.Read(choice.Name)
		}
		p.ChangesLabels, compiled = true, drop(s)
	case *syntax.LabelFormat:
		p.ChangesLabels = true
		p.MakesLabels = true
		p.formatsLabels = true
		compiled, err = p.labelFormat(s)
	case *syntax.LineFormat:
		p.ChangesLabels, p.changesLine = true, true
		p.MakesLabels = true
		compiled, err = p.lineFormat(s)
	case *syntax.Decolorize:
		p.ReadsLine, p.changesLine, compiled = true, true, decolorize
	default:
		p.ReadsLine, p.ChangesLabels = true, true
		p.MakesLabels = true
		p.parsers++
		compiled, err = p.parser(s)
	}
	p.stages = append(p.stages, compiled)
	return err
}

func (p *Pipeline) parser(s syntax.Stage) (stage, error) {
	switch s := s.(type) {
	case *syntax.JSON:
		return jsonParser(s)
	case *syntax.Logfmt:
		return logfmtParser(s), nil
	case *syntax.RegexpParser:
		return regexpParser(s.Regexp)
	case *syntax.PatternParser:
		return patternParser(s.Pattern)
	case *syntax.Unpack:
		p.changesLine = true
		return unpack, nil
	}
	return nil, fmt.Errorf("the stage %T is not supported", s)
}

func (p *Pipeline) noteEquals(predicate syntax.Predicate) {
	switch t := predicate.(type) {
	case syntax.And:
		for _, part := range t {
			p.noteEquals(part)
		}
	case syntax.Match:
		switch {
		case t.Type != labels.MatchEqual || t.Value == "" || strings.HasSuffix(t.Name, clashSuffix) || t.Name == ErrorLabel || t.Name == DetailsLabel:
		case !p.MakesLabels && len(p.Equals) < maxHints:
			p.Equals = append(p.Equals, labels.Label{Name: t.Name, Value: t.Value})
		case p.parsers > 0 && !p.changesLine && !p.formatsLabels:
			p.noteField(t.Name, t.Value)
		}
	}
}

func anyOf(parts []stage) stage {
	if len(parts) == 1 {
		return parts[0]
	}
	return func(r *Row) bool { return slices.ContainsFunc(parts, func(s stage) bool { return r.step() && s(r) }) }
}

func allOf(parts []stage) stage {
	return func(r *Row) bool {
		return !slices.ContainsFunc(parts, func(s stage) bool { return !r.step() || !s(r) })
	}
}

func not(s stage) stage { return func(r *Row) bool { return !s(r) } }
