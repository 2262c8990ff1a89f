// Package logql answers LogQL queries. Its front end, Reader, runs on a
// signal.Scanner, and sends requests that Answer serves at each shard from a
// Source. Pipelines, limits and partial aggregates run at the shard, and an
// answer is the same however the keys are divided and in whatever order rows come.
package logql

import (
	"context"
	"slices"
	"sync"

	"pail/internal/logs/logql/pipeline"
	"pail/internal/logs/logql/syntax"
	"pail/internal/sched"
	"pail/internal/sched/regex"
)

// Answer serves at a shard one request of the front end. It is what a log
// tail's Scan returns.
func Answer(ctx context.Context, source Source, request []byte) ([]byte, error) {
	q, err := decodeRequest(request)
	if err != nil {
		return nil, err
	}
	query, err := syntax.ParseLogQueryWithin(q.query, regex.OfTask(ctx))
	if err != nil {
		return nil, err
	}
	s := &scan{request: q, source: source, stages: query.Stages}
	s.selection.Matchers = query.Matchers
	if q.tenantLabel != "" {
		s.source = labelled{source, q.tenantLabel}
		s.selection.Matchers = storedMatchers(query.Matchers)
	}
	s.selection.Window.Set(q.windows.origin, q.windows.maxTime())
	switch q.question {
	case askEntries, askFollowed:
		return s.entries(ctx)
	case askTable:
		return s.table(ctx)
	case askShapes:
		return s.sampleShapes(ctx)
	case askPatterns:
		return s.countPatterns(ctx)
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
	pipeline *pipeline.Pipeline
	// afterParsing is for batches that are Parsed.
	afterParsing *pipeline.Pipeline
	row          pipeline.Row
}

// newWorker returns one whose pipelines read some names too. It has one for Parsed batches only if the selection TakesFields.
func (s *scan) newWorker(ctx context.Context, names []string) (w worker, err error) {
	compile := func(stages []syntax.Stage) (*pipeline.Pipeline, error) {
		p, err := pipeline.Compile(stages)
		if err != nil {
			return nil, err
		}
		p.Read(names...)
		return p, sched.TaskOf(ctx).Borrow(p.Bytes)
	}
	if w.pipeline, err = compile(s.stages); err != nil {
		return w, err
	}
	rest, ok := pipeline.WithoutJSON(s.stages)
	if ok && s.selection.TakesFields && !w.pipeline.ReadsAll && !slices.ContainsFunc(w.pipeline.Reads, pipeline.MayBeRenamed) {
		w.afterParsing, err = compile(pipeline.WithoutContains(rest, w.pipeline.Contains))
	}
	return w, err
}

func (w *worker) pipelineOf(b *Batch) *pipeline.Pipeline {
	if b.Parsed {
		return w.afterParsing
	}
	return w.pipeline
}

// run passes one row of the batch through the pipeline. If narrow, it may then lack the labels that the pipeline does not read.
func (w *worker) run(b *Batch, i int, narrow bool) (kept bool, err error) {
	var line []byte
	if len(b.Lines) > 0 {
		line = b.Lines[i]
	}
	w.row.Reset(b.Times[i], line, b.Metadata(i))
	if narrow {
		kept = w.pipelineOf(b).RunNarrow(&w.row)
	} else {
		kept = w.pipelineOf(b).Run(&w.row)
	}
	return kept, w.row.Err()
}

// collect scans the source, adding to the selection what the pipeline and the
// names need, and returns the collector that each goroutine filled.
func collect[C interface {
	consume(context.Context, *Batch) error
}](ctx context.Context, s *scan, names []string, newCollector func(worker) C) ([]C, error) {
	ready, err := s.newWorker(ctx, names)
	if err != nil {
		return nil, err
	}
	sel, first := &s.selection, ready.pipeline
	sel.TakesFields = ready.afterParsing != nil
	sel.LinesBesideFields = sel.TakesFields && (sel.Lines || ready.afterParsing.ReadsLine)
	sel.Contains, sel.Equals, sel.Metadata = first.Contains, first.Equals, first.Reads
	sel.Clues = first.Clues
	sel.OnlyLengths = sel.OnlyLengths && !first.ReadsLine && !first.MakesLabels
	sel.Lines, sel.AllMetadata = sel.Lines || first.ReadsLine, sel.AllMetadata || first.ReadsAll
	sel.WholeSeconds = sel.WholeSeconds && !sel.Lines && !sel.AllMetadata && !first.MakesLabels

	var mu sync.Mutex
	var collectors []C
	err = s.source.Scan(ctx, sel, func() Consumer {
		mu.Lock()
		defer mu.Unlock()
		w := ready
		if len(collectors) > 0 {
			var err error
			if w, err = s.newWorker(ctx, names); err != nil {
				return func(context.Context, *Batch) error { return err }
			}
		}
		c := newCollector(w)
		collectors = append(collectors, c)
		return c.consume
	})
	return collectors, err
}
