package query

import (
	"cmp"
	"context"
	"errors"

	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/base/refusal"
	"pail/internal/base/wire"
	"pail/internal/metrics/direct"
	"pail/internal/metrics/series"
	"pail/internal/metrics/sources"
	"pail/internal/sched/regex"
	"pail/internal/signal"
)

// maxSelectedBytes limits the encoded series that one piece returns for one selector.
const maxSelectedBytes = 256 << 20

const (
	// parsedCost is about how much memory each byte of a request takes once it is parsed, besides regular expressions.
	parsedCost = 4
	// listCost is the same for a regular expression that is a list of values.
	listCost = 100
)

// Piece answers requests from the series of one signal.View.
type Piece struct {
	// Stored scans the series as they are stored, and Whole reports whether that finds all of a job's.
	Stored series.Spread
	Whole  func(job string) bool
	// Seed is that of the IDs of the stored series.
	Seed uint64
	// Keeper, which may be nil, holds results for later queries.
	Keeper direct.Keeper
	// Charge and Borrow are signal.View's.
	Charge, Borrow func(bytes int64) error
}

// scan visits the series as queries see them.
func (p Piece) scan(ctx context.Context, s series.Selector, visit series.Visit) error {
	return p.spread(ctx, s, visit.OnAny)
}

func (p Piece) spread(ctx context.Context, s series.Selector, visit series.VisitOn) error {
	err := p.reader().Scan(ctx, s, visit)
	if errors.Is(err, sources.ErrScattered) {
		return errIrregular
	}
	return err
}

func (p Piece) reader() sources.Reader {
	return sources.Reader{Stored: p.Stored, Whole: p.Whole, Charge: p.Charge, Align: align}
}

// Answer is signal.Tail's Scan.
func (p Piece) Answer(ctx context.Context, request []byte) (reply []byte, err error) {
	r := wire.NewReader(request)
	// Every piece compiles a request's regular expressions for itself, so every scan pays for them.
	// They have a limit of their own, and do not count towards the query's.
	memory := signal.Tab{Charge: p.Borrow}
	compiled := regexpsOn(&memory)
	refused := memory.Add(parsedCost * len(request))
	mayCompile := func(expr string) bool {
		if refused == nil {
			refused = compiled.Add(expr)
		}
		// A client's text was held to the limits when it was parsed. This is the list of instances that info has made.
		if refused != nil && refusal.Of(refused) == refusal.OverLimit {
			refused = memory.Add(listCost * len(expr))
		}
		return refused == nil
	}
	var q Query
	var answer func() ([]byte, error)
	switch r.Byte() {
	case selectRequest:
		s := readSelector(r, mayCompile)
		answer = func() ([]byte, error) { return p.replySelected(ctx, s) }
	case storedRequest:
		s := readSelector(r, mayCompile)
		answer = func() ([]byte, error) { return p.encodeStored(ctx, s) }
	case pageRequest:
		asked := readPaging(r, mayCompile)
		answer = func() ([]byte, error) { return p.replyPage(ctx, asked) }
	case countRequest:
		s := readSelector(r, mayCompile)
		answer = func() ([]byte, error) { return p.replyCounts(ctx, s) }
	case listRequest:
		l := readListing(r, mayCompile)
		answer = func() ([]byte, error) { return p.list(ctx, l) }
	case evaluateRequest:
		q = readQuery(r)
		answer = func() ([]byte, error) { return replyWith(evaluate(ctx, q, p, new(failures))) }
	case aggregateRequest:
		q = readQuery(r)
		number := r.Uint()
		answer = func() ([]byte, error) { return replyWith(p.aggregateNumber(ctx, q, number)) }
	case partRequest:
		q = readQuery(r)
		number, skipped := r.Uint(), r.Uint()
		answer = func() ([]byte, error) { return replyWith(p.answerPart(ctx, q, number, skipped)) }
	default:
		r.Fail()
	}
	if err := cmp.Or(refused, malformed(r.Done())); err != nil {
		return nil, err
	}
	if err := CheckText(compiled, q.Text); err != nil {
		return nil, err
	}
	return answer()
}

func regexpsOn(memory *signal.Tab) *regex.Budget {
	return &regex.Budget{Pay: func(bytes int64) error { return memory.Add(int(bytes)) }}
}

func replyWith(body interface{ write(*wire.Writer) }, outcome error) ([]byte, error) {
	var w wire.Writer
	err := writeOutcome(&w, outcome)
	if outcome == nil {
		body.write(&w)
	}
	return w.B, err
}

func (p Piece) replySelected(ctx context.Context, s series.Selector) ([]byte, error) {
	reply, err := p.encodeSeries(ctx, s, []byte{succeeded})
	if errors.Is(err, errIrregular) {
		return []byte{irregular}, nil
	}
	return reply, err
}

// encodeSeries appends a list of series.
func (p Piece) encodeSeries(ctx context.Context, s series.Selector, dst []byte) ([]byte, error) {
	var builder labels.ScratchBuilder
	var read series.Points
	return p.encode(ctx, p.scan, s, dst, func(list *seriesWriter, one *series.Series) {
		if s.Windows.LeaveGaps() {
			read.Reset()
			read.AppendWithin(one.Points, s.Windows)
			one = new(*one)
			one.Points = read
		}
		list.addRead(one.Labels(&builder), one)
	})
}

func (p Piece) encode(ctx context.Context, scan series.Scan, s series.Selector, dst []byte, add func(*seriesWriter, *series.Series)) ([]byte, error) {
	list := seriesWriter{Writer: wire.Writer{B: dst}}
	memory := signal.Tab{Charge: p.Charge}
	err := scan(ctx, s, func(s *series.Series) error {
		before := len(list.B)
		if add(&list, s); len(list.B) > maxSelectedBytes {
			return refusal.OverLimit.Errorf("a selector passes the limit of %d MiB of compressed series from one shard: choose fewer series or less time", maxSelectedBytes>>20)
		}
		return memory.Add(2 * (len(list.B) - before))
	})
	return list.B, err
}

func (Piece) remote() bool { return false }

func (p Piece) charge(bytes int64) error { return p.Charge(bytes) }

func (p Piece) selectSeries(ctx context.Context, s series.Selector) ([]*selected, error) {
	list, err := p.encodeSeries(ctx, s, nil)
	if err != nil {
		return nil, err
	}
	return readSeries(nil, list)
}

// aggregateNumber evaluates one aggregation of a query over this piece's series.
func (p Piece) aggregateNumber(ctx context.Context, q Query, number uint64) (*partial, error) {
	e, err := prepare(q, p)
	if err != nil {
		return nil, err
	}
	all := e.aggregations()
	if number >= uint64(len(all)) {
		return nil, errIrregular // asked by a node that plans otherwise
	}
	a := all[number]
	if part, err := p.aggregate(ctx, a); !errors.Is(err, errIrregular) {
		return part, err
	}
	if e.statement.Expr = a.expr.Expr; a.ranks() {
		e.statement.Expr = a.node
	}
	if a.expr.Expr != a.selector {
		e.kinds = map[kind]bool{}
	}
	e.subqueries = subqueryCalls(e.statement.Expr)
	result, err := e.run(ctx)
	if err != nil {
		return nil, err
	}
	defer e.prepared.Close()
	part := newPartial(a)
	if len(e.kinds) > 1 || len(e.toSkip()) > 0 || e.forecast.misread != nil {
		return nil, errIrregular
	}
	for k := range e.kinds {
		part.addKind(k)
	}
	part.notes = result.Notes
	for _, s := range asMatrix(result.Value) {
		if err := part.addSeries(s); err != nil {
			return nil, err
		}
	}
	return part, nil
}
