// Package logql answers LogQL queries. Its front end, Reader, runs on a
// signal.Scanner, and sends requests that Answer serves at each shard from a
// Source. Pipelines, limits and partial aggregates run at the shard, and an
// answer is the same however the keys are divided and in whatever order rows come.
package logql

import (
	"context"
	"sync"

	"pail/internal/logs/logql/pipeline"
	"pail/internal/logs/logql/syntax"
)

// Answer serves at a shard one request of the front end. It is what a log
// tail's Scan returns.
func Answer(ctx context.Context, source Source, request []byte) ([]byte, error) {
	q, err := decodeRequest(request)
	if err != nil {
		return nil, err
	}
	query, err := syntax.ParseLogQuery(q.query)
	if err != nil {
		return nil, err
	}
	s := &scan{request: q, source: source, stages: query.Stages}
	s.selection.Matchers = query.Matchers
	s.selection.Window.Set(q.windows.origin, q.windows.maxTime())
	switch q.question {
	case askEntries, askFollowed:
		return s.entries(ctx)
	case askTable:
		return s.table(ctx)
	default:
		return s.list(ctx)
	}
}

// scan is one request being answered.
type scan struct {
	*request
	source    Source
	stages    []syntax.Stage
	selection Selection
}

// worker is what each goroutine of a scan has to itself.
type worker struct {
	ctx       context.Context
	pipeline  *pipeline.Pipeline
	row       pipeline.Row
	unchecked int // bytes of rows
}

// run passes one row of the batch through the pipeline.
func (w *worker) run(b *Batch, i int) (kept bool, err error) {
	const rowBytes, bytesBetweenChecks = 128, 8 << 10
	var line []byte
	if len(b.Lines) > 0 {
		line = b.Lines[i]
	}
	w.unchecked += rowBytes + len(line)
	if w.unchecked > bytesBetweenChecks {
		w.unchecked = 0
		if err := w.ctx.Err(); err != nil {
			return false, err
		}
	}
	w.row.Reset(b.Times[i], line, b.Metadata(i))
	kept = w.pipeline.Run(&w.row)
	return kept, w.row.Err()
}

// collect scans the source, adding to the selection what the pipeline and the
// names need, and returns the collector that each goroutine filled.
func collect[C interface{ consume(*Batch) error }](ctx context.Context, s *scan, names []string, newCollector func(worker) C) ([]C, error) {
	compile := func() (*pipeline.Pipeline, error) {
		p, err := pipeline.Compile(s.stages)
		if err == nil {
			p.Read(names...)
		}
		return p, err
	}
	first, err := compile()
	if err != nil {
		return nil, err
	}
	sel := &s.selection
	sel.Contains, sel.Equals, sel.Metadata = first.Contains, first.Equals, first.Reads
	sel.Lines, sel.AllMetadata = sel.Lines || first.ReadsLine, sel.AllMetadata || first.ReadsAll

	var mu sync.Mutex
	var collectors []C
	err = s.source.Scan(ctx, sel, func() Consumer {
		mu.Lock()
		defer mu.Unlock()
		p := first
		if len(collectors) > 0 {
			var err error
			if p, err = compile(); err != nil {
				return func(*Batch) error { return err }
			}
		}
		c := newCollector(worker{ctx: ctx, pipeline: p})
		collectors = append(collectors, c)
		return c.consume
	})
	return collectors, err
}
