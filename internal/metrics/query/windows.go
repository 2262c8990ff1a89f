package query

import (
	"cmp"

	"github.com/prometheus/prometheus/promql/parser"

	"pail/internal/metrics/direct"
	"pail/internal/metrics/series"
)

// A graph of a year with daily steps reads five minutes of each day. The engine asks for the whole year, and holds it.
// So each selector says which times its steps read, and the pieces send only those.

// readAt gives the selectors below a term their windows. It takes the term's steps, with the lookback as their width.
func (t *term) readAt(w series.Windows) {
	switch n := t.expr.(type) {
	case *parser.SubqueryExpr: // whose steps are the multiples of its own
		w.End = 0
		w.Step = cmp.Or(n.Step, direct.SubqueryStep).Milliseconds()
	case *parser.MatrixSelector:
		w.Width = n.Range.Milliseconds()
	case *parser.VectorSelector:
		if n.Timestamp == nil && !n.Anchored && !n.Smoothed {
			w.End -= n.OriginalOffset.Milliseconds()
			t.windows = w
		}
	}
	for _, input := range t.inputs {
		input.readAt(w)
	}
}
