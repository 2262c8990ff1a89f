package logql

import (
	"context"
	"errors"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/base/refusal"
	"pail/internal/logs/logql/pipeline"
	"pail/internal/logs/logql/syntax"
	"pail/internal/sched/regex"
	"pail/internal/signal"
)

// CheckDeletion parses the selector of a deletion. It refuses one that is likely to cover more than
// was meant, and one whose verdict on a line could depend on anything but that line.
func CheckDeletion(ctx context.Context, text string) (*syntax.LogQuery, error) {
	q, err := syntax.ParseLogQuery(text)
	if err != nil {
		return nil, err
	}
	if anyStream, err := (&Selection{Matchers: q.Matchers}).Matches(ctx, labels.EmptyLabels()); err != nil {
		return nil, err
	} else if anyStream {
		return nil, refusal.Invalid.Errorf("the selector %s requires no label, and so could delete any stream: add a matcher that an empty value does not pass", q.Selector().Text)
	}
	unfiltered := false // a parser has had no label filter after it
	for _, stage := range q.Stages {
		p, err := pipeline.Compile([]syntax.Stage{stage})
		if err != nil {
			return nil, err
		}
		switch stage := stage.(type) {
		case *syntax.LineFilter:
			if !stage.Not && passes(ctx, p, "") && passes(ctx, p, "\x00") || slices.ContainsFunc(stage.Terms, func(t syntax.Term) bool { return t.Text == "" }) {
				return nil, refusal.Invalid.Errorf("a line filter of %s is empty, or passes every line: leave it out if you mean to delete them all", text)
			}
		case *syntax.LabelFilter:
			unfiltered = false
		case *syntax.JSON, *syntax.Logfmt, *syntax.RegexpParser, *syntax.PatternParser:
			unfiltered = true
		default:
			return nil, refusal.Invalid.Errorf("a deletion may have line filters, label filters and the parsers json, logfmt, regexp and pattern, and %s has another stage", text)
		}
	}
	if unfiltered {
		return nil, refusal.Invalid.Errorf("a parser passes lines that it does not match too: follow that of %s with a label filter, or use a line filter", text)
	}
	return q, nil
}

func passes(ctx context.Context, p *pipeline.Pipeline, line string) bool {
	var row pipeline.Row
	row.Begin(ctx, labels.EmptyLabels(), nil)
	row.Reset(0, []byte(line), nil)
	return p.Run(&row)
}

// Eraser finds the rows that one selector of a deletion covers. It is for one goroutine.
type Eraser struct {
	// Selection has those rows, among others.
	Selection *Selection
	// Bytes is about the memory that its regular expressions take.
	Bytes int64
	worker
}

// Erasers is those of some deletions.
type Erasers []*Eraser

// NewErasers returns an Eraser for each selector.
func NewErasers(deletions ...signal.Deletion) (all Erasers, err error) {
	for _, d := range deletions {
		selectors := d.Selectors
		if d.Kind == signal.WholeTenant {
			selectors = []string{"{}"}
		}
		for _, text := range selectors {
			var regexps regex.Budget
			q, err := syntax.ParseLogQueryWithin(text, &regexps)
			if err != nil {
				return nil, err
			}
			p, err := pipeline.Compile(q.Stages)
			if err != nil {
				return nil, err
			}
			sel := &Selection{Matchers: q.Matchers, Contains: p.Contains, Equals: p.Equals, Clues: p.Clues}
			sel.Lines = p.ReadsLine
			sel.AllMetadata = p.ReadsAll || p.MakesLabels || len(p.Reads) > 0
			sel.Window.Set(max(d.Start, 0), d.End)
			all = append(all, &Eraser{sel, regexps.Bytes(), worker{pipeline: p}})
		}
	}
	return all, nil
}

// Divide returns the rows of a batch that e covers, or nil, and the others. The batch must have all that e.Selection needs.
// A line that a parser or a filter fails on is not covered.
func (e *Eraser) Divide(ctx context.Context, b *Batch) (covered, rest *Batch, err error) {
	if len(b.Times) == 0 || !e.Selection.Window.Overlaps(slices.Min(b.Times), slices.Max(b.Times)) {
		return nil, b, nil
	}
	if matches, err := e.Selection.Matches(ctx, b.Stream); !matches || err != nil {
		return nil, b, err
	}
	e.row.Begin(ctx, b.Stream, b.Shared)
	covers := make([]bool, len(b.Times))
	for row, t := range b.Times {
		if !e.Selection.Window.Overlaps(t, t) {
			continue
		}
		passed, err := e.run(b, row, false)
		if errors.Is(err, pipeline.ErrLineLimit) { // or this one line would stop its stream's queries and its block's purge for good
			e.row = pipeline.Row{}
			e.row.Begin(ctx, b.Stream, b.Shared)
			continue
		} else if err != nil {
			return nil, b, err
		}
		covers[row] = passed && !e.row.Failed()
	}
	if !slices.Contains(covers, true) {
		return nil, b, nil
	}
	return b.Only(func(row int) bool { return covers[row] }), b.Only(func(row int) bool { return !covers[row] }), nil
}

// Spare returns the rows of a batch that none covers. That is b itself if it is all of them.
func (all Erasers) Spare(ctx context.Context, b *Batch) (_ *Batch, err error) {
	for _, e := range all {
		if _, b, err = e.Divide(ctx, b); err != nil {
			return nil, err
		}
	}
	return b, nil
}
