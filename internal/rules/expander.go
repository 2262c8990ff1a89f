package rules

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/prometheus/promql"

	"pail/internal/metrics/query"
	"pail/internal/rules/memory"
	"pail/internal/rules/template"
)

// expander fills in the templates of one evaluation of a group, and answers their queries as the evaluation's own.
type expander struct {
	filler template.Expander
	// repeats, for a follower, reports whether only late rows can have changed a query's answer.
	repeats func(text string) bool
	store   store
	results *query.Overlay
	tenant  string
	memory  *memory.Pass
}

// expand fills in templates for one series. Labels are an alert's identity, so they wait for a query that may work later.
func (e *expander) expand(ctx context.Context, templates map[string]string, areLabels bool, s promql.Sample, at int64) (map[string]string, error) {
	return e.filler.Expand(ctx, templates, s, at, func() template.Querier {
		return &templateQueries{expander: e, areLabels: areLabels, answers: memory.Loan{From: e.memory}}
	})
}

// templateQueries implements template.Querier.
type templateQueries struct {
	*expander
	areLabels bool
	answers   memory.Loan
	refused   error // by a query that may work later
}

func (q *templateQueries) Query(ctx context.Context, text string, at time.Time) (promql.Vector, error) {
	found, err := q.store.promQL(ctx, q.tenant, text, at, q.results)
	if err == nil && q.repeats != nil && (len(found) > 1 || !q.repeats(text)) { // the order of several is left to chance
		q.refused = errUnsure
		return nil, errUnsure
	}
	if mayPass(err) {
		q.refused = err
	}
	return found, err
}

func (q *templateQueries) Hold(found promql.Vector) error {
	q.refused = q.answers.Hold(memory.VectorBytes(found))
	return q.refused
}

func (q *templateQueries) End() error {
	q.answers.GiveBack()
	if q.areLabels || errors.Is(q.refused, memory.ErrOutgrown) {
		return q.refused
	}
	return nil
}
