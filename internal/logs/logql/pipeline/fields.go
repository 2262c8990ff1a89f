package pipeline

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/logs/logql/syntax"
)

// Storage may keep the fields of JSON lines, and hand them over as if they were metadata that any stored label overrides.
// Since a parser never replaces a stored label either, the stages other than the parser then give the same result.

// WithoutJSON returns the stages for rows that come with their fields, if there are such.
// The caller must also read no label that MayBeRenamed, and not all labels.
func WithoutJSON(stages []syntax.Stage) (rest []syntax.Stage, ok bool) {
	for _, s := range stages {
		switch s := s.(type) {
		case *syntax.LineFilter:
		case *syntax.LabelFilter, *syntax.Unwrap, *syntax.Drop:
			if !ok { // it must not see the fields
				return nil, false
			}
		case *syntax.JSON:
			if ok || len(s.Fields) > 0 {
				return nil, false
			}
			ok = true
			continue
		default:
			return nil, false
		}
		rest = append(rest, s)
	}
	return rest, ok
}

// WithoutContains leaves out the line filters that ask for one of some texts and nothing else.
func WithoutContains(stages []syntax.Stage, texts []string) []syntax.Stage {
	return slices.DeleteFunc(slices.Clone(stages), func(s syntax.Stage) bool {
		f, ok := s.(*syntax.LineFilter)
		return ok && !f.Not && len(f.Terms) == 1 && f.Terms[0].Kind == syntax.Substring && slices.Contains(texts, f.Terms[0].Text)
	})
}

// OpensObject reports false for a line that the json stage fails on just as it does on an empty one.
func OpensObject(line []byte) bool { return opensWith((&Row{Line: view(line)}).jsonLine(), "{") }

// FieldReader finds the fields of lines, with the parser that queries use.
type FieldReader struct{ row Row }

// readsAll makes a parser take its quick way without leaving out a label.
var readsAll = &Pipeline{ReadsAll: true}

// Fields returns the labels that the json stage gives a line, which are valid until the next call. It reports false if the stage fails on it.
// Its error is that of the context.
func (f *FieldReader) Fields(ctx context.Context, line []byte) (fields []Label, ok bool, err error) {
	r := &f.row
	r.Begin(ctx, labels.EmptyLabels(), nil)
	r.Reset(0, line, nil)
	r.err = nil
	// A longer line could pass the limits on a row, which depend on the query.
	if len(line) >= 2*maxLabels {
		return nil, false, nil
	}
	r.narrow = readsAll
	r.load()
	parseJSON(r)
	if r.err != nil { // which must not stop a merge, unless it is the context's
		return nil, false, ctx.Err()
	}
	isError := func(l Label) bool { return l.Name == ErrorLabel || l.Name == DetailsLabel }
	return r.labels, !slices.ContainsFunc(r.labels, isError), nil
}

// FieldTest is a filter of one label that comes right after the json stage. A row is of no use unless that label passes.
type FieldTest struct {
	Name      string
	predicate syntax.Predicate
}

// FieldTests returns those of some stages.
func FieldTests(stages []syntax.Stage) (tests []FieldTest) {
	rest, ok := WithoutJSON(stages)
	if !ok {
		return nil
	}
	for _, s := range rest {
		switch s := s.(type) {
		case *syntax.LineFilter:
		case *syntax.LabelFilter:
			tests = appendFieldTests(tests, s.Predicate)
		default: // it may change labels
			return tests
		}
	}
	return tests
}

func appendFieldTests(tests []FieldTest, predicate syntax.Predicate) []FieldTest {
	if parts, ok := predicate.(syntax.And); ok {
		for _, part := range parts {
			tests = appendFieldTests(tests, part)
		}
		return tests
	}
	var p Pipeline
	if _, err := p.predicate(predicate); err != nil || len(p.Reads) != 1 || len(tests) == maxHints {
		return tests
	}
	if name := p.Reads[0]; name != ErrorLabel && name != DetailsLabel {
		tests = append(tests, FieldTest{name, predicate})
	}
	return tests
}

// Judge returns a function for one goroutine, which reports whether a value passes. An empty one stands for none.
func (t FieldTest) Judge(ctx context.Context) (passes func(value []byte) (bool, error), err error) {
	filter, err := new(Pipeline).predicate(t.predicate)
	var r Row
	r.Begin(ctx, labels.EmptyLabels(), nil)
	pairs := []Pair{{Name: []byte(t.Name)}}
	return func(value []byte) (bool, error) {
		pairs[0].Value = value
		r.Reset(0, nil, pairs)
		return r.step() && filter(&r), r.err
	}, err
}
