package rules

import (
	"cmp"
	"context"
	"time"

	"github.com/prometheus/prometheus/promql"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/logs/logql"
	"pail/internal/logs/logql/syntax"
	"pail/internal/metrics/query"
	"pail/internal/rules/expression"
	"pail/internal/sched"
	"pail/internal/signal"
)

// Backend is the node that rules read from and write to.
type Backend interface {
	Hasher() *keys.Hasher
	Cuts(signal.Kind) keys.Cuts
	// Commit stores all the writes or none, and returns once they are durable.
	Commit(ctx context.Context, writes ...signal.Write) error
	// Read runs a query.
	Read(ctx context.Context, q signal.Query, run func(context.Context, signal.Scanner) error) (warnings []string, err error)
}

// Throttle tells which tenants must write less.
type Throttle interface {
	// RoomToRecord returns an error while a tenant's recording rules must wait.
	RoomToRecord(tenant string) error
}

// store is a Backend as rules use it.
type store struct{ Backend }

// Read makes every read see all that the last catchUp did.
func (s store) Read(ctx context.Context, q signal.Query, run func(context.Context, signal.Scanner) error) ([]string, error) {
	if q.Consistency == signal.Bounded {
		q.Consistency = signal.Latest
	}
	return s.Backend.Read(ctx, q, run)
}

// Commit gives back the pass's core while it waits.
func (s store) Commit(ctx context.Context, writes ...signal.Write) error {
	sched.Pause(ctx)
	return s.Backend.Commit(ctx, writes...)
}

// evaluating is a Backend whose reads evaluate one tenant's rules. Those that only show their state do not.
type evaluating struct {
	Backend
	tenant string
}

func (e evaluating) Read(ctx context.Context, q signal.Query, run func(context.Context, signal.Scanner) error) ([]string, error) {
	q.RulesOf = e.tenant
	return e.Backend.Read(ctx, q, run)
}

// showing is a Backend whose reads show a tenant the state of its rules, at its own cost.
type showing struct {
	Backend
	tenant string
}

func (s showing) Read(ctx context.Context, q signal.Query, run func(context.Context, signal.Scanner) error) ([]string, error) {
	q.Payer = s.tenant
	return s.Backend.Read(ctx, q, run)
}

// catchUp makes the reads that follow see every write acknowledged before the
// call. It is one strong read that any number of queries share.
func (s store) catchUp(ctx context.Context) error {
	_, err := s.Read(ctx, signal.Query{Tenant: stateTenant, Consistency: signal.Strong}, func(context.Context, signal.Scanner) error { return nil })
	return err
}

func (s store) source(tenant string, kind signal.Kind) signal.Source {
	return signal.Source{Tenant: tenant, Hasher: s.Hasher(), Cuts: s.Cuts(kind)}
}

func (s store) readLogs(ctx context.Context, tenant string, e syntax.Expr, run func(context.Context, logql.Reader) error) error {
	q := signal.Query{Tenant: tenant, Kind: signal.Logs, Keys: logql.Keys(s.Hasher(), tenant, e)}
	_, err := s.Read(ctx, q, func(ctx context.Context, scanner signal.Scanner) error {
		return run(ctx, logql.Reader{Scanner: scanner, Hasher: s.Hasher(), Tenant: tenant})
	})
	return err
}

// evaluate answers a rule's expression.
func (s store) evaluate(ctx context.Context, tenant string, r *Rule, at time.Time, over *query.Overlay) (found promql.Vector, err error) {
	if r.Spans != nil {
		return s.measureAt(ctx, tenant, r.Spans, at)
	}
	if r.Logs == nil {
		return s.promQL(ctx, tenant, r.Expr, at, over)
	}
	err = s.readLogs(ctx, tenant, r.Logs, func(ctx context.Context, reader logql.Reader) (err error) {
		found, err = reader.Instant(ctx, r.Logs, at.UnixNano())
		return err
	})
	return found, err
}

func (s store) readMetrics(ctx context.Context, tenant string, asked query.Query) (query.Result, error) {
	return s.readOver(ctx, tenant, asked, nil)
}

// readOver answers a query from the store and from samples in memory, which may be nil.
func (s store) readOver(ctx context.Context, tenant string, asked query.Query, over *query.Overlay) (result query.Result, err error) {
	statement, err := query.Parse(asked)
	if err != nil {
		return result, err
	}
	q := signal.Query{Tenant: tenant, Kind: signal.Metrics, Keys: statement.Keys(s.Hasher(), tenant)}
	_, err = s.Read(ctx, q, func(ctx context.Context, scanner signal.Scanner) (err error) {
		result, err = cmp.Or(over, new(query.Overlay)).Evaluate(ctx, query.Client{Scanner: scanner, Hasher: s.Hasher(), Tenant: tenant}, statement)
		return err
	})
	return result, err
}

func (s store) promQL(ctx context.Context, tenant, text string, at time.Time, over *query.Overlay) (promql.Vector, error) {
	result, err := s.readOver(ctx, tenant, query.Instant(text, at), over)
	if err != nil {
		return nil, err
	}
	switch value := result.Value.(type) {
	case promql.Scalar:
		return promql.Vector{{T: value.T, F: value.V}}, nil
	case promql.Vector:
		return value, nil
	}
	return nil, refusal.Invalid.Errorf("%s gives neither an instant vector nor a scalar", text)
}

func (s store) logsRange(ctx context.Context, tenant string, r *Rule, asked query.Query) (matrix promql.Matrix, err error) {
	const nanos = int64(time.Millisecond)
	steps := logql.Steps{Start: asked.Start * nanos, End: asked.End * nanos, Step: asked.Step * nanos}
	err = s.readLogs(ctx, tenant, r.Logs, func(ctx context.Context, reader logql.Reader) (err error) {
		matrix, err = reader.Range(ctx, r.Logs, steps)
		return err
	})
	return matrix, err
}

// measure answers a rule in TraceQL for some evaluations, in Unix milliseconds.
func (s store) measure(ctx context.Context, tenant string, m *expression.SpanMetric, from, to, step int64) (promql.Matrix, error) {
	return m.Measure(ctx, s.Read, tenant, from, to, step)
}

// measureAt answers a rule in TraceQL for one evaluation.
func (s store) measureAt(ctx context.Context, tenant string, m *expression.SpanMetric, at time.Time) (found promql.Vector, err error) {
	matrix, err := s.measure(ctx, tenant, m, at.UnixMilli(), at.UnixMilli(), 0)
	for _, series := range matrix {
		found = append(found, samplesOf(series)...)
	}
	return found, err
}
