package query

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/base/wire"
	"pail/internal/metrics/direct"
	"pail/internal/metrics/series"
	"pail/internal/signal"
)

// maxRepeatedText bounds a query's text times its parts. Each piece parses the whole text for each part.
const maxRepeatedText = 16 << 10

// errIndirect means that package direct has declined a query.
var errIndirect = errors.New("the query needs the engine")

// directly is a plan, and what it finds amiss with the series that it reads here.
type directly struct {
	*direct.Plan
	query  Query
	mu     sync.Mutex
	doubts doubts
}

// plan returns nil if package direct declines an expression.
func plan(ctx context.Context, q Query, expr parser.Expr, lookback int64, from store) *directly {
	d := &directly{query: q}
	source := direct.Store{Charge: from.charge}
	if p, local := from.(Piece); local {
		if q.shown == 0 {
			source.Keeper = p.Keeper
		}
		source.Scan = func(ctx context.Context, s series.Selector, visit series.VisitOn) error {
			if s.Shown = q.shown; s.Shown != 0 {
				s.Needs = nil // the hidden labels are made from the source
			}
			return p.spread(ctx, s, func(ctx context.Context, worker int, one *series.Series) error {
				err := visit(ctx, worker, one)
				if err == nil && one.Doubt != 0 {
					d.doubt(one)
				}
				return err
			})
		}
	}
	if q.Step > 0 && q.steps() == 1 && setsOrder(expr) {
		return nil // it would be taken for an instant query
	}
	grid := direct.Grid{Start: q.Start, Step: max(q.Step, 1), Steps: q.steps()}
	grid.After = (q.End - q.Start) % grid.Step
	if d.Plan = direct.Compile(ctx, expr, grid, lookback, source); d.Plan == nil {
		return nil
	}
	return d
}

func (d *directly) doubt(s *series.Series) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.doubts.note(s.Doubt, (&series.Series{Name: s.Name, Job: s.Job}).Labels(new(labels.ScratchBuilder)))
}

func (d *directly) notes() (n Notes) {
	n.add(notesOf(d.Annotations, d.query))
	n.add(d.doubts.notes())
	return n
}

func (e *evaluation) plan(ctx context.Context) *directly {
	return plan(ctx, e.query, e.statement.Expr, e.statement.LookbackDelta.Milliseconds(), e.from)
}

func evaluateDirectly(ctx context.Context, q Query, from store) (result Result, err error) {
	switch from.(type) {
	case overlaid, federation:
		return Result{}, errIndirect
	}
	e, err := prepareOn(quickEngine(), q, from)
	if err != nil {
		return Result{}, err
	}
	d := e.plan(ctx)
	if d == nil {
		return Result{}, errIndirect
	}
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	if c, remote := from.(Client); remote {
		result.Notes, err = c.askParts(ctx, d)
	} else {
		err = e.payForReplacements()
	}
	switch {
	case err != nil:
	case q.Step == 0:
		result.Value, err = d.Vector(ctx)
	default:
		result.Value, err = d.Matrix(ctx)
	}
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() != nil {
		err = classify(ctx, promql.ErrQueryTimeout("expression evaluation"))
	}
	if err != nil {
		return Result{}, err
	}
	result.add(d.notes())
	return result, nil
}

// orByTheEngine turns a refusal for memory into errIrregular if the query has so few steps that the engine may need less than lines do.
func (q Query) orByTheEngine(err error) error {
	const fewSteps = 32
	if err != nil && q.steps() <= fewSteps && refusal.Of(err) == refusal.OverLimit {
		return errIrregular
	}
	return err
}

// askParts starts all scans together.
func (c Client) askParts(ctx context.Context, d *directly) (notes Notes, err error) {
	if len(d.Parts) > 1 && len(d.Parts)*len(d.query.Text) > maxRepeatedText {
		return notes, errIndirect
	}
	numbers := make([]int, len(d.Parts))
	for i := range numbers {
		numbers[i] = i
	}
	all, err := round.Map(ctx, numbers, func(ctx context.Context, number int) (Notes, error) {
		part := d.Parts[number]
		part.Recall(c.Held, c.Tenant+"/"+c.Only[c.Tenant].Key())
		own, err := c.askPart(ctx, d, number)
		if err == nil && !part.Confirm() {
			return c.askPart(ctx, d, number)
		}
		return own, err
	})
	for _, own := range all {
		notes.add(own)
	}
	return notes, err
}

// askPart sets the replies of a part.
func (c Client) askPart(ctx context.Context, d *directly, number int) (notes Notes, err error) {
	part := d.Parts[number]
	w := wire.Writer{B: []byte{partRequest}}
	d.query.write(&w)
	w.Count(number)
	w.Count(part.Skipped)
	replies, err := c.Scanner.Scan(ctx, series.Selector{Matchers: part.Matchers}.Keys(c.Hasher, c.Tenant), w.B)
	if err != nil {
		return notes, err
	}
	part.Replies = nil
	for _, reply := range replies {
		r := wire.NewReader(reply)
		if err := readOutcome(r); err != nil {
			return notes, err
		}
		own := readNotes(r)
		if at := slices.Index(own.Infos, toldApartNote); at >= 0 {
			own.Infos = slices.Delete(own.Infos, at, at+1)
			d.ToldApart.Store(true)
		}
		notes.add(own)
		if r.Err() != nil {
			return notes, malformed(r.Err())
		}
		part.Replies = append(part.Replies, r.B)
	}
	return notes, nil
}

// toldApartNote carries direct.Plan's ToldApart from a piece.
const toldApartNote = "OTLP senders with the same labels were told apart"

// answeredPart is a piece's reply for one part of a plan.
type answeredPart struct {
	Notes
	body wire.Writer
}

func (a *answeredPart) write(w *wire.Writer) {
	a.Notes.write(w)
	w.B = append(w.B, a.body.B...)
}

func (p Piece) answerPart(ctx context.Context, q Query, number, skipped uint64) (*answeredPart, error) {
	e, err := prepareOn(quickEngine(), q, p)
	if err != nil {
		return nil, err
	}
	d := e.plan(ctx)
	if d == nil || number >= uint64(len(d.Parts)) {
		return nil, errIrregular // asked by a node that plans otherwise
	}
	var a answeredPart
	if err := d.Parts[number].Answer(ctx, &a.body, int(min(skipped, math.MaxInt32))); err != nil {
		return nil, err
	}
	if len(a.body.B) > maxSelectedBytes {
		return nil, errIrregular // the samples may be smaller
	}
	if a.Notes = d.notes(); d.ToldApart.Load() {
		a.Infos = append(a.Infos, toldApartNote)
	}
	return &a, (&signal.Tab{Charge: p.Charge}).Add(len(a.body.B))
}

// plan returns nil unless package direct can give an aggregation's cells.
func (p Piece) plan(ctx context.Context, a *aggregation) *directly {
	if a.ranks() {
		return nil
	}
	return plan(ctx, a.query, &a.expr, a.lookback, p)
}

func (p Piece) takes(ctx context.Context, a *aggregation) bool { return p.plan(ctx, a) != nil }

func (p Piece) aggregate(ctx context.Context, a *aggregation) (*partial, error) {
	d := p.plan(ctx, a)
	if d == nil {
		return nil, errIrregular
	}
	part := newPartial(a)
	var paid int64
	memory := signal.Tab{Charge: func(bytes int64) error {
		err := p.Charge(bytes)
		if err == nil {
			paid += bytes
		}
		return err
	}}
	err := d.Groups(ctx, func(set labels.Labels, first int, cells []direct.Cell) error {
		g, err := part.groupOf(set)
		if err != nil {
			return err
		}
		copy(g.cells[first:], cells)
		return memory.Add(3*int(set.ByteSize()) + part.steps*cellBytes)
	})
	if errors.Is(err, direct.ErrHistograms) {
		d = p.plan(ctx, a)
		err = d.SumOfRates(ctx, func(sum promql.Series) error {
			before := cap(part.passed.B)
			part.pass(sum)
			return memory.Add(cap(part.passed.B) - before)
		})
	}
	if err != nil {
		_ = p.Charge(-paid) // giving back cannot fail
		return nil, a.query.orByTheEngine(err)
	}
	if a.expr.Expr != a.selector && len(part.groups)+len(part.passed.B) > 0 {
		part.addKind(kind{}) // it gives up at any other
	}
	part.notes = d.notes()
	return part, nil
}
