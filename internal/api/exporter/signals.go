package exporter

import (
	"context"

	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/api"
	"pail/internal/api/jaeger"
	"pail/internal/base/refusal"
	"pail/internal/export/samples"
	"pail/internal/logs"
	"pail/internal/logs/logql"
	"pail/internal/logs/logql/pipeline"
	"pail/internal/metrics/query"
	"pail/internal/signal"
	traces "pail/internal/traces/query"
	"pail/internal/traces/span"
)

// pace is what the signals' exports have in common.
type pace interface {
	Done() bool
	// Shrink makes the next page smaller, if it can.
	Shrink() bool
}

// pager reads one signal's rows in pages, none of which has a row of another.
type pager struct {
	pace
	// read changes nothing if it fails.
	read func(context.Context, signal.Scanner) (page, error)
}

// page writes its lines, and counts their rows.
type page func(*api.JSONWriter) (rows int, err error)

// pageOf returns that of some items. write writes whole lines.
func pageOf[T any](items []T, write func(*api.JSONWriter, T) (rows int, err error)) page {
	return func(w *api.JSONWriter) (total int, err error) {
		for i := 0; i < len(items) && err == nil && w.Err() == nil; i++ {
			var rows int
			rows, err = write(w, items[i])
			total += rows
		}
		return total, err
	}
}

func (q *request) ofMetrics() error {
	if err := query.CheckText(q.regexps, q.text); err != nil {
		return err
	}
	matchers, err := query.Parser.ParseMetricSelector(q.text)
	if err != nil {
		return refusal.Invalid.Errorf(`an export of metrics takes a selector, such as up{job="api"}: %w`, err)
	}
	client := query.Client{Hasher: q.server.Backend.Hasher(), Tenant: q.query.Tenant, Only: q.query.Only}
	q.query.Lasts = new(query.Match{Selectors: [][]*labels.Matcher{matchers}}.Keys(client.Hasher, client.Tenant))
	q.begin = func(blocks []signal.Contents, pageBytes int) pager {
		e := query.NewExport(matchers, q.stretches(query.ExportPace(pageBytes), blocks), pageBytes)
		return pager{e, func(ctx context.Context, scanner signal.Scanner) (page, error) {
			client.Scanner = scanner
			found, err := e.Next(ctx, client)
			return pageOf(found, writeSeries), err
		}}
	}
	return nil
}

func writeSeries(w *api.JSONWriter, s query.Exported) (rows int, err error) {
	err = samples.Lines(s.Stream, s.Labels, s.Points, func(l *samples.Line) {
		rows += l.Rows()
		w.Value(l)
		w.Raw("\n")
	})
	return rows, err
}

func (q *request) ofLogs() error {
	selector, err := logql.ParseExport(q.text, q.regexps)
	if err != nil {
		return err
	}
	reader := logql.Reader{Hasher: q.server.Backend.Hasher(), Tenant: q.query.Tenant}
	q.query.Kind = signal.Logs
	q.query.Keys = logql.Keys(reader.Hasher, reader.Tenant, selector)
	q.query.Lasts = new(q.query.Keys)
	q.begin = func(blocks []signal.Contents, pageBytes int) pager {
		e := logql.NewExport(selector, q.query.Keys, q.stretches(logql.ExportPace(pageBytes), blocks), pageBytes)
		return pager{e, func(ctx context.Context, scanner signal.Scanner) (page, error) {
			reader.Scanner = scanner
			found, err := e.Next(ctx, reader)
			return pageOf(found, writeEntry), err
		}}
	}
	return nil
}

// writeEntry writes a stream of a Loki push, with one line.
func writeEntry(w *api.JSONWriter, e logql.Entry) (rows int, err error) {
	e.Labels = logs.AsSent(e.Labels)
	w.Raw(`{"stream":`)
	writeLabels(w, e.Labels, pipeline.Stream)
	w.Raw(`,"values":[["`)
	w.Int(e.Time)
	w.Raw(`",`)
	w.String(e.Line)
	w.Raw(",")
	writeLabels(w, e.Labels, pipeline.Metadata)
	w.Raw("]]}\n")
	return 1, nil
}

func writeLabels(w *api.JSONWriter, all []pipeline.Label, from pipeline.Origin) {
	var commas api.Commas
	w.Raw("{")
	for _, l := range all {
		if l.Origin == from {
			commas.Next(w)
			w.String(l.Name)
			w.Raw(":")
			w.String(l.Value)
		}
	}
	w.Raw("}")
}

func (q *request) ofTraces() error {
	selector, err := traces.ParseExport(q.text, q.regexps)
	if err != nil {
		return err
	}
	q.query.Kind = signal.Traces
	q.query.Lasts = new(q.query.Keys)
	q.begin = func(blocks []signal.Contents, pageBytes int) pager {
		e := traces.NewExport(selector, q.stretches(traces.ExportPace(pageBytes), blocks), pageBytes)
		return pager{e, func(ctx context.Context, scanner signal.Scanner) (page, error) {
			found, err := e.Next(ctx, scanner)
			return pageOf(found, writeSpans), err
		}}
	}
	return nil
}

func writeSpans(w *api.JSONWriter, t span.Trace) (rows int, err error) {
	jaeger.WriteOTLP(w, t.OTLP())
	w.Raw("\n")
	return len(t.Spans), nil
}
