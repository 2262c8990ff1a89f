// Package syntax parses LogQL. A query that parses is well typed, and bounded
// in length, depth and the size of its regular expressions. Every error is a
// refusal, and names what is wrong or not supported. Trees are immutable.
package syntax

import (
	"time"

	"pail/internal/sched/regex"
)

// Expr is a *LogQuery, or one of the metric expressions: Number, Vector,
// *RangeAggregation, *VectorAggregation, *Binary and *LabelReplace.
type Expr interface{ expr() }

// LogQuery selects streams and passes their rows through a pipeline.
type LogQuery struct {
	Matchers []*regex.Matcher
	Stages   []Stage
	// Text gives the same LogQuery when passed to ParseLogQuery.
	Text           string
	selectorLength int
}

// Selector returns the query without its pipeline.
func (q *LogQuery) Selector() *LogQuery {
	return &LogQuery{Matchers: q.Matchers, Text: q.Text[:q.selectorLength], selectorLength: q.selectorLength}
}

// Unwrap returns the query's Unwrap stage, or nil.
func (q *LogQuery) Unwrap() *Unwrap {
	for _, stage := range q.Stages {
		if u, ok := stage.(*Unwrap); ok {
			return u
		}
	}
	return nil
}

// Number is a scalar. Operators between numbers are applied while parsing.
type Number float64

// Vector is one series, without labels, that always has this value.
type Vector float64

// Grouping is a by or without clause. Its zero value is "by ()".
type Grouping struct {
	Without bool
	Names   []string // sorted, without repeats
}

// RangeAggregation turns the rows in a sliding window into samples.
type RangeAggregation struct {
	Op            string
	Quantile      float64
	Query         *LogQuery
	Range, Offset time.Duration
	Grouping      *Grouping // nil if there is no clause
}

// VectorAggregation combines or chooses among series.
type VectorAggregation struct {
	Op       string
	K        int // of topk and bottomk
	Grouping Grouping
	Arg      Expr
}

// Binary applies an operator to two expressions, at most one of them a Number.
type Binary struct {
	Op          string
	Left, Right Expr
	Bool        bool
	Matching    *Grouping // on is by, and ignoring is without; nil if there is neither
	Group       string    // group_left, group_right or empty
	Include     []string
}

// LabelReplace sets a label from another.
type LabelReplace struct {
	Arg                                 Expr
	Target, Replacement, Source, Regexp string
}

func (*LogQuery) expr()          {}
func (Number) expr()             {}
func (Vector) expr()             {}
func (*RangeAggregation) expr()  {}
func (*VectorAggregation) expr() {}
func (*Binary) expr()            {}
func (*LabelReplace) expr()      {}

// Stage is one step of a pipeline.
type Stage interface{ stage() }

// TermKind says how a line filter reads its text.
type TermKind uint8

// The kinds of term.
const (
	Substring TermKind = iota
	Regexp
	Pattern
	IP
)

// Term is one alternative of a line filter.
type Term struct {
	Kind   TermKind
	Text   string
	Search *regex.Search // of a Regexp
}

// LineFilter keeps the lines that match any term or, if Not, none.
type LineFilter struct {
	Not   bool
	Terms []Term
}

// LabelFilter keeps the rows that satisfy a predicate.
type LabelFilter struct{ Predicate Predicate }

// Field extracts the value at Path as Label.
type Field struct{ Label, Path string }

// JSON extracts some fields of a JSON line, or without Fields all.
type JSON struct{ Fields []Field }

// Logfmt extracts some keys of a logfmt line, or without Fields all.
type Logfmt struct {
	Strict, KeepEmpty bool
	Fields            []Field
}

// RegexpParser extracts named groups.
type RegexpParser struct{ Regexp *regex.Regexp }

// PatternParser extracts the named captures of a pattern.
type PatternParser struct{ Pattern string }

// Unpack undoes a collector's packing of labels into the line.
type Unpack struct{}

// Decolorize strips ANSI colour codes.
type Decolorize struct{}

// LineFormat rewrites the line.
type LineFormat struct{ Template string }

// Assignment renames the label From to Label or, without From, sets Label from Template.
type Assignment struct{ Label, From, Template string }

// LabelFormat renames and sets labels.
type LabelFormat struct{ Assignments []Assignment }

// Choice names a label: with any value, or one that a Matcher accepts.
type Choice struct {
	Name    string
	Matcher *regex.Matcher
}

// Drop removes the chosen labels or, if Others, the rest: that is "keep".
type Drop struct {
	Others  bool
	Choices []Choice
}

// Unit says how a label's value is read as a number.
type Unit uint8

// The units.
const (
	Plain Unit = iota
	Seconds
	Bytes
)

// Unwrap takes a row's sample from a label. Only label filters follow it.
type Unwrap struct {
	Label string
	Unit  Unit
}

func (*LineFilter) stage()    {}
func (*LabelFilter) stage()   {}
func (*JSON) stage()          {}
func (*Logfmt) stage()        {}
func (*RegexpParser) stage()  {}
func (*PatternParser) stage() {}
func (*Unpack) stage()        {}
func (*Decolorize) stage()    {}
func (*LineFormat) stage()    {}
func (*LabelFormat) stage()   {}
func (*Drop) stage()          {}
func (*Unwrap) stage()        {}

// Predicate is a test of a row's labels.
type Predicate interface{ predicate() }

// And holds if all its parts do.
type And []Predicate

// Or holds if any of its parts does.
type Or []Predicate

// Match tests a label as a string.
type Match struct{ *regex.Matcher }

// Comparison tests a label as a number.
type Comparison struct {
	Label string
	Op    string // one of == != < <= > >=
	Unit  Unit
	Value float64
}

// InRange tests a label as an IP address.
type InRange struct {
	Label string
	Not   bool
	Range string
}

func (And) predicate()        {}
func (Or) predicate()         {}
func (Match) predicate()      {}
func (Comparison) predicate() {}
func (InRange) predicate()    {}
