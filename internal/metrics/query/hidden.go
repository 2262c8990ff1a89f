package query

import (
	"fmt"
	"math/bits"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"pail/internal/metrics/series"
)

// shownBy returns the hidden labels that an expression asks about. To drop or ignore one is not to ask.
func shownBy(expr parser.Expr) (shown series.Shown) {
	add := func(names ...string) {
		for _, name := range names {
			shown |= series.ShownBy(name)
		}
	}
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		switch n := node.(type) {
		case *parser.VectorSelector:
			shown |= shownByMatchers(n.LabelMatchers)
		case *parser.AggregateExpr:
			if !n.Without {
				add(n.Grouping...)
			}
		case *parser.BinaryExpr:
			if m := n.VectorMatching; m != nil {
				add(m.Include...)
				if m.On {
					add(m.MatchingLabels...)
				}
			}
		case *parser.Call:
			for _, arg := range labelsRead(n) {
				add(textOf(arg))
			}
		}
		return nil
	})
	return shown
}

// labelsRead returns the arguments that name a label which a function reads.
func labelsRead(call *parser.Call) parser.Expressions {
	switch call.Func.Name {
	case "label_replace":
		return call.Args[3:4]
	case "label_join":
		return call.Args[3:]
	case "sort_by_label", "sort_by_label_desc":
		return call.Args[1:]
	}
	return nil
}

func shownByMatchers(matchers []*labels.Matcher) (shown series.Shown) {
	for _, m := range matchers {
		shown |= series.ShownBy(m.Name)
	}
	return shown
}

// doubtTexts has the warning of each series.Doubt. None names a series, so that an answer has the same from any pieces.
var doubtTexts = [...]string{
	"two different values were sent for one series and time, and only one of them counts: give each sender labels of its own",
	"two senders seem to write to one series, so their samples are mixed: give each a service.instance.id, a replica label or another label of its own",
	"a series has both delta points and others, and a rate over both counts only the deltas",
	"the servers of a pair have sent different deltas, and nothing says whether those hold the same events, so some may count twice or not at all: name the replica label to see each server, or give collectors that share the work no such label",
	"a counter goes from one server of a pair to another, and neither saw both sides of that step, so it counts as a rise or a reset though their counters may be unrelated: name the replica label to see each server",
	"several OTLP senders have one instance, and are told apart by otel_sender_id in all of this range. A process that restarts, or that goes through several collectors, may count twice: give each process its own service.instance.id",
}

// doubts gathers what is amiss with the series of each metric and job.
type doubts map[[2]string]series.Doubt

func (d *doubts) note(doubt series.Doubt, set labels.Labels) {
	if *d == nil {
		*d = doubts{}
	}
	(*d)[[2]string{set.Get(model.MetricNameLabel), set.Get(model.JobLabel)}] |= doubt
}

func (d doubts) notes() (n Notes) {
	for family, doubt := range d {
		for ; doubt != 0; doubt &= doubt - 1 {
			text := doubtTexts[min(bits.TrailingZeros8(uint8(doubt)), len(doubtTexts)-1)]
			n.Warnings = append(n.Warnings, fmt.Sprintf("In metric %.200q of job %.200q, %s", family[0], family[1], text))
		}
	}
	return n
}
