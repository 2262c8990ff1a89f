package query

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/base/refusal"
	"pail/internal/metrics/series"
	"pail/internal/metrics/sources"
	"pail/internal/sched"
	"pail/internal/signal"
)

// ExportPace gives a series enough samples in each stretch to be worth its labels.
func ExportPace(pageBytes int) signal.Pace {
	return signal.Pace{Rows: 8 * int64(pageBytes), Grain: 10 * 60 * 1000, PerMilli: 1}
}

var errOldNode = refusal.Unavailable.Errorf("a node of an earlier release cannot export OTLP deltas: upgrade all nodes first")

// Exported is some of what one sender has written to a series, as that is stored. Its labels include series.SentLabels.
// In the stream Metadata it is a description, and has no points.
type Exported struct {
	Stream series.Stream
	Labels labels.Labels
	Points series.Points
}

// Export reads in pages the samples and exemplars of a selector, a stretch at a time, and the descriptions of their metrics. Its snapshot must cover all keys.
type Export struct {
	matchers  []*labels.Matcher
	pageBytes int
	left      []exportPart
	families  map[string]struct{} // that have been returned, as listFamilies names them
	// described is read first and returned last. It comes from every shard, and only those of the selector go on holding the snapshot.
	described []labels.Labels
}

type exportPart struct {
	signal.Stretch
	stream series.Stream
	page   *Page // nil until the part has been divided
}

// NewExport returns an Export of some stretches, in pages of about so many bytes.
func NewExport(matchers []*labels.Matcher, stretches []signal.Stretch, pageBytes int) *Export {
	e := &Export{matchers: matchers, pageBytes: pageBytes, families: map[string]struct{}{}}
	if len(stretches) == 0 {
		return e
	}
	// A description is dated by its arrival, which may be long after the time of its samples. An answer has those of an hour.
	first := min(max(stretches[0].First, 0), time.Now().UnixMilli()) - time.Hour.Milliseconds()
	e.left = []exportPart{{Stretch: signal.Stretch{First: first, Last: math.MaxInt64}, stream: series.Metadata}}
	for _, s := range stretches {
		e.left = append(e.left, exportPart{Stretch: s, stream: series.Samples}, exportPart{Stretch: s, stream: series.Exemplars})
	}
	return e
}

// Done reports whether everything has been returned.
func (e *Export) Done() bool { return len(e.left) == 0 }

// Shrink makes the next page smaller, if it can.
func (e *Export) Shrink() bool {
	early, late := e.left[0], e.left[0]
	if early.First == early.Last || early.stream == series.Metadata {
		return false
	}
	early.Stretch, late.Stretch = ExportPace(e.pageBytes).Halves(early.Stretch)
	e.left = slices.Replace(e.left, 0, 1, early, late)
	return true
}

// Next returns the next series, perhaps none. If it fails, it changes nothing.
func (e *Export) Next(ctx context.Context, c Client) (found []Exported, err error) {
	part := e.left[0]
	m := Match{Selectors: [][]*labels.Matcher{e.matchers}, MinTime: part.First, MaxTime: part.Last}
	selector := m.selectors(part.stream, sources.AsSent|sources.AsStored)[0]
	var parts []exportPart
	switch {
	case part.stream == series.Metadata:
		e.described, err = labelSets(c.list(ctx, Match{MinTime: part.First, MaxTime: part.Last}, series.Metadata, listSeries, ""))
	case part.page == nil:
		var pages []Page
		pages, err = c.pagesOf(ctx, selector, e.pageBytes, nil)
		for i := range pages {
			parts = append(parts, exportPart{part.Stretch, part.stream, &pages[i]})
		}
	default:
		found, err = e.read(ctx, c, selector, *part.page)
	}
	if err != nil {
		return nil, err
	}
	if e.left = slices.Replace(e.left, 0, 1, parts...); e.Done() {
		for _, set := range describing(e.described, e.families) {
			found = append(found, Exported{Stream: series.Metadata, Labels: set})
		}
	}
	return found, nil
}

func (e *Export) read(ctx context.Context, c Client, selector series.Selector, page Page) (found []Exported, err error) {
	all, err := c.selectPage(ctx, selector, page)
	if err != nil {
		return nil, err
	}
	var codec series.Codec
	var family []byte
	memory := signal.Tab{Charge: c.charge}
	for _, s := range all {
		if s.hasDeltas() {
			return nil, errOldNode
		}
		points, err := s.decode(&codec)
		if err := cmp.Or(malformed(err), memory.Add(points.Bytes()), sched.Yield(ctx)); err != nil {
			return nil, err
		}
		found = append(found, Exported{selector.Stream, s.labels, points.Between(selector.MinTime, selector.MaxTime)})
		for _, job := range [...]string{s.labels.Get(model.JobLabel), ""} {
			family = series.AppendFamily(family[:0], s.labels.Get(model.MetricNameLabel), job)
			if _, known := e.families[string(family)]; !known {
				e.families[string(family)] = struct{}{}
			}
		}
	}
	if len(e.families) > maxListed {
		return nil, refusal.Invalid.Errorf("the export passes the limit of %d metric names, counted in each job: export fewer at a time", maxListed)
	}
	return found, nil
}
