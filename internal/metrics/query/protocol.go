package query

import (
	"errors"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"pail/internal/base/wire"
	"pail/internal/metrics/series"
	"pail/internal/signal"
)

// A request begins with one of these. A new form of a request gets a new number.
const (
	selectRequest    = iota + 1 // a selector; the reply is an outcome and a list of series
	listRequest                 // a Listing; the reply lists strings
	evaluateRequest             // a Query; the reply is an outcome and a Result
	aggregateRequest            // a Query and the number of one of its aggregations; the reply is an outcome and a partial
	storedRequest               // a selector; the reply lists series as they are stored
	countRequest                // a selector; the reply is an outcome and a Cardinality
	partRequest                 // a Query, the number of a direct.Part and its skipped steps; the reply is an outcome and an answeredPart
	pageRequest                 // a paging; the reply is an outcome and a list of series or marks
)

// The outcomes.
const (
	succeeded = iota
	failed    // with the text of an ExecutionError
	irregular
	tooLong // of a page
)

// writeOutcome returns err unless it is an outcome.
func writeOutcome(w *wire.Writer, err error) error {
	if execution, ok := errors.AsType[ExecutionError](err); ok {
		w.Byte(failed)
		w.Text(string(execution))
	} else if errors.Is(err, errIrregular) {
		w.Byte(irregular)
	} else if err == nil {
		w.Byte(succeeded)
	} else {
		return err
	}
	return nil
}

func readOutcome(r *wire.Reader) error {
	switch r.Byte() {
	case failed:
		return executionError(r.Text())
	case irregular:
		return errIrregular
	case tooLong:
		return ErrLongPage
	}
	return malformed(r.Err())
}

func (q Query) write(w *wire.Writer) {
	w.Text(q.Text)
	for _, n := range [...]int64{q.Start, q.End, q.Step, q.Lookback} {
		w.Int(n)
	}
	w.Byte(byte(q.shown))
}

func readQuery(r *wire.Reader) Query {
	return Query{r.Text(), r.Int(), r.Int(), r.Int(), r.Int(), series.Shown(r.Byte())}
}

func writeSelector(s series.Selector, w *wire.Writer) {
	w.Byte(byte(s.Stream))
	w.Int(s.MinTime)
	w.Int(s.MaxTime)
	w.Byte(byte(s.Shown))
	w.Bool(s.Counter)
	w.Bool(s.Unmoved)
	for _, n := range [...]int64{s.Windows.End, s.Windows.Step, s.Windows.Width} {
		w.Int(n)
	}
	wire.WriteList(w, s.Matchers, func(m *labels.Matcher, w *wire.Writer) {
		w.Byte(byte(m.Type))
		w.Text(m.Name)
		w.Text(m.Value)
	})
}

// readSelector fails at a regular expression that mayCompile refuses.
func readSelector(r *wire.Reader, mayCompile func(expr string) bool) series.Selector {
	s := series.Selector{Stream: series.Stream(r.Byte()), MinTime: r.Int(), MaxTime: r.Int(), Shown: series.Shown(r.Byte())}
	s.Counter = r.Bool()
	s.Unmoved = r.Bool()
	s.Windows = series.Windows{End: r.Int(), Step: r.Int(), Width: r.Int()}
	s.Matchers = wire.ReadList(r, func(r *wire.Reader) *labels.Matcher {
		kind := labels.MatchType(r.Byte())
		name := r.Text()
		value := r.Text()
		if kind > labels.MatchNotRegexp || kind >= labels.MatchRegexp && !mayCompile(value) {
			r.Fail()
			return nil
		}
		m, err := labels.NewMatcher(kind, name, value)
		if err != nil {
			r.Fail()
		}
		return m
	})
	if s.Stream >= series.Streams {
		r.Fail()
	}
	return s
}

func (n Notes) write(w *wire.Writer) {
	w.Texts(n.Warnings)
	w.Texts(n.Infos)
}

func readNotes(r *wire.Reader) Notes {
	return Notes{r.Texts(), r.Texts()}
}

// asMatrix returns a vector or a scalar as series of one point.
func asMatrix(v parser.Value) (m promql.Matrix) {
	switch v := v.(type) {
	case promql.Matrix:
		return v
	case promql.Scalar:
		return promql.Matrix{{Floats: []promql.FPoint{{T: v.T, F: v.V}}}}
	case promql.Vector:
		m = make(promql.Matrix, len(v))
		for i, s := range v {
			if m[i].Metric = s.Metric; s.H != nil {
				m[i].Histograms = []promql.HPoint{{T: s.T, H: s.H}}
			} else {
				m[i].Floats = []promql.FPoint{{T: s.T, F: s.F}}
			}
		}
	}
	return m
}

func pointsOf(s promql.Series) series.Points {
	p := series.Points{Floats: s.Floats}
	for _, h := range s.Histograms {
		p.Blobs = append(p.Blobs, series.Blob{T: h.T, Data: series.AppendHistogram(nil, h.H)})
	}
	return p
}

// write appends a result that is not a string. Those need no series, and so no scan.
func (res Result) write(w *wire.Writer) {
	res.Notes.write(w)
	w.Text(string(res.Value.Type()))
	list := seriesWriter{Writer: *w}
	for _, s := range asMatrix(res.Value) {
		list.add(s.Metric, pointsOf(s))
	}
	*w = list.Writer
}

func readResult(r *wire.Reader, charge func(int64) error) (Result, error) {
	notes, kind := readNotes(r), parser.ValueType(r.Text())
	m, err := readMatrix(r.B, signal.Tab{Charge: charge})
	switch {
	case err != nil:
		return Result{}, err
	case kind == parser.ValueTypeMatrix:
		return Result{m, notes}, nil
	case kind == parser.ValueTypeScalar && len(m) == 1 && len(m[0].Floats) == 1:
		return Result{promql.Scalar{T: m[0].Floats[0].T, V: m[0].Floats[0].F}, notes}, nil
	case kind != parser.ValueTypeVector:
		return Result{}, malformed(wire.ErrMalformed)
	}
	vector := make(promql.Vector, 0, len(m))
	for _, s := range m {
		for _, f := range s.Floats {
			vector = append(vector, promql.Sample{Metric: s.Metric, T: f.T, F: f.F})
		}
		for _, h := range s.Histograms {
			vector = append(vector, promql.Sample{Metric: s.Metric, T: h.T, H: h.H})
		}
	}
	return Result{vector, notes}, nil
}

func readMatrix(list []byte, memory signal.Tab) (promql.Matrix, error) {
	found, err := readSeries(nil, list)
	if err != nil {
		return nil, err
	}
	return matrixOf(found, memory)
}

func matrixOf(found []*selected, memory signal.Tab) (promql.Matrix, error) {
	m := make(promql.Matrix, len(found))
	var codec series.Codec
	for i, s := range found {
		points, err := s.decode(&codec)
		m[i] = promql.Series{Metric: s.labels, Floats: points.Floats}
		size := floatBytes * cap(points.Floats)
		for j := 0; j < len(points.Blobs) && err == nil; j++ {
			h := promql.HPoint{T: points.Blobs[j].T}
			if h.H, err = points.Blobs[j].Histogram(); err == nil {
				size += h.H.Size()
			}
			m[i].Histograms = append(m[i].Histograms, h)
		}
		if err != nil {
			return nil, malformed(err)
		} else if err := memory.Add(size); err != nil {
			return nil, err
		}
	}
	return m, nil
}
