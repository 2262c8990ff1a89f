package scan

import (
	"context"
	"slices"

	"pail/internal/traces/block"
	"pail/internal/traces/span"
	"pail/internal/traces/tail"
	"pail/internal/traces/traceql"
)

// rowsPerTest is how many rows of a frame count as one span that was tested, toward the limit of a search.
const rowsPerTest = 16

// columnSweep is a sweep that takes each row group as a frame. It reads the tail span by span.
type columnSweep struct {
	sweep
	use spanUse
	// claims is nil if the query may be given a span twice.
	claims *claims
}

// sweepColumns does what eachSpan does, in about a twentieth of the time.
func (s *Scan) sweepColumns(ctx context.Context, q *traceql.Query, w span.Window, use spanUse) error {
	c := &columnSweep{sweep: sweep{Scan: s, query: q, window: w, fields: q.Fields}, use: use}
	c.reader = c
	c.settle = func(context.Context, int64) error { return nil }
	if use.once {
		c.claims = newClaims(&c.sweep)
		defer c.claims.release()
		c.settle = func(ctx context.Context, horizon int64) error { return c.claims.settle(ctx, horizon, c.takeLookalikes) }
	}
	return c.run(ctx)
}

func (c *columnSweep) inChunks(ctx context.Context, chunks []tail.Candidate) error {
	memory := newLoan(c.view.Charge)
	defer memory.repay()
	var from *spanSource
	var row int32
	sieve := c.sieve(ctx, memory, func(ev *traceql.Evaluator) spanVisitor {
		visit := c.use.begin(ev)
		return func(span *span.Span, values []traceql.Value) error {
			if c.claims != nil {
				if first, err := c.claims.claimSpan(from, row, span); err != nil || !first {
					return err
				}
			}
			return visit(span.Start, values)
		}
	})
	decoded := c.newChunk(ctx)
	for _, next := range chunks {
		from, row = &spanSource{chunk: next.Data}, -1
		if c.claims != nil {
			c.claims.beginChunk(from)
		}
		err := c.inChunk(ctx, &decoded, next.Data, func(span *span.Span) error {
			row++
			return sieve(span)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *columnSweep) inGroup(ctx context.Context, g groupRef) error {
	needed := append(c.columnsToChoose(g, c.window), block.StartColumn)
	for _, field := range c.query.Fields {
		needed = append(needed, columnsOf(field, g.block.Layout)...)
	}
	if c.claims != nil {
		needed = append(needed, block.SpanColumn)
	}
	slices.Sort(needed)
	return c.withFrame(ctx, g, slices.Compact(needed), func(f *frame) error {
		memory := newLoan(c.view.Charge)
		defer memory.repay()
		f.query, f.evaluator, f.charge = c.query, c.query.Evaluator(ctx, memory.Add), memory.Add
		if err := f.choose(c.Scan, c.window); err != nil {
			return err
		}
		inWindow := len(f.rows)
		err := c.inFrame(f)
		c.searched.Add(int64(min(inWindow, inWindow/rowsPerTest+f.tested)))
		return err
	})
}

func (c *columnSweep) inFrame(f *frame) error {
	for _, condition := range c.query.Conditions() {
		if err := f.keep(condition); err != nil || len(f.rows) == 0 {
			return err
		}
	}
	if c.claims != nil {
		if err := c.claims.claimRows(f); err != nil {
			return err
		}
	}
	return c.use.rows(f)
}

// takeLookalikes takes some rows that have passed the query's conditions, and are no retries after all.
func (c *columnSweep) takeLookalikes(ctx context.Context, from *spanSource, rows []int32) error {
	memory := newLoan(c.view.Charge)
	defer memory.repay()
	fields := span.NewFieldReader(c.query.Fields, c.query.Fields, memory.Add)
	visit := c.use.begin(c.query.Evaluator(ctx, memory.Add))
	return c.eachSpanAt(ctx, from, rows, func(_ int32, span *span.Span) error {
		if c.use.lookalike != nil {
			return c.use.lookalike(span)
		}
		values, err := fields.Read(span)
		if err != nil {
			return err
		}
		return visit(span.Start, values)
	})
}
