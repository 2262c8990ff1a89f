package query

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/base/wire"
	"pail/internal/metrics/direct"
	"pail/internal/metrics/series"
	"pail/internal/metrics/sources"
	"pail/internal/sched"
	"pail/internal/signal"
)

// maxListed limits the items of a listing.
const maxListed = 1_000_000

var errTooManyListed = refusal.OverLimit.Errorf("the answer passes the limit of %d items: add a selector, less time or a limit", maxListed)

// Match chooses the series that have a point in a span of time and match any of
// some selectors, or all of them if there are no selectors.
type Match struct {
	Selectors        [][]*labels.Matcher
	MinTime, MaxTime int64
	// Limit, unless zero, is how many of the first items of a listing are wanted.
	Limit int
	// Function, which may be empty, is the one of PromQL that the samples are read for.
	Function string
	// NoteDeltas, unless it is nil, is given the name of each series whose samples are returned as deltas.
	NoteDeltas func(name string)
	// Page, unless it is nil, is the part that Samples returns. There must then be one selector.
	Page *Page

	shown series.Shown // besides what the selectors name
}

// Check refuses a match that passes a limit.
func (m Match) Check() error {
	if len(m.Selectors) > maxSelectors {
		return refusal.OverLimit.Errorf("the request passes the limit of %d selectors", maxSelectors)
	}
	return nil
}

func (m Match) selectors(stream series.Stream, shown series.Shown) []series.Selector {
	shown |= m.shown
	for _, matchers := range m.Selectors {
		shown |= shownByMatchers(matchers)
	}
	all := make([]series.Selector, max(len(m.Selectors), 1))
	for i := range all {
		if all[i] = (series.Selector{Stream: stream, MinTime: m.MinTime, MaxTime: m.MaxTime}); i < len(m.Selectors) {
			all[i].Matchers = m.Selectors[i]
		}
	}
	for i := range all {
		all[i].Shown, all[i].Counter = shown, direct.ReadsCounter(m.Function)
		all[i].Unmoved = true
	}
	return all
}

// Keys returns the keys that the match scans.
func (m Match) Keys(h *keys.Hasher, tenant string) keys.Range {
	return hull(m.selectors(series.Samples, 0), h, tenant)
}

// What a listing lists of each series.
const (
	listNames = iota
	listValues
	listSeries
	listMetadata // the series without its job
	listFamilies // its name with its job, and with none
)

// listing asks for the distinct strings that some series give.
type listing struct {
	what      byte
	label     string // for listValues
	limit     int
	selectors []series.Selector
}

func (l listing) write(w *wire.Writer) {
	w.Byte(l.what)
	w.Text(l.label)
	w.Count(l.limit)
	wire.WriteList(w, l.selectors, writeSelector)
}

func readListing(r *wire.Reader, mayCompile func(expr string) bool) listing {
	selector := func(r *wire.Reader) series.Selector { return readSelector(r, mayCompile) }
	return listing{r.Byte(), r.Text(), int(min(r.Uint(), maxListed+1)), wire.ReadList(r, selector)}
}

// firstOf returns the first of some items in order, or all if limit is zero.
func firstOf(items map[string]struct{}, limit int) []string {
	sorted := slices.Sorted(maps.Keys(items))
	if limit > 0 && limit < len(sorted) {
		return sorted[:limit]
	}
	return sorted
}

// lister gathers the items of a listing.
type lister struct {
	listing
	items   map[string]struct{}
	memory  signal.Tab
	builder labels.ScratchBuilder
	scratch wire.Writer
}

func (p Piece) list(ctx context.Context, l listing) ([]byte, error) {
	found := lister{listing: l, items: map[string]struct{}{}, memory: signal.Tab{Charge: p.Charge}}
	scan := p.scan
	if l.what == listSeries {
		scan = p.reader().List
	}
	for _, s := range l.selectors {
		s.LabelsOnly = true
		if s.Shown == 0 && (l.what == listNames || l.what == listValues && l.label != "") {
			s.Sought = &series.Sought{Label: l.label, Listed: found.has}
		}
		if err := scan(ctx, s, found.visit); err != nil {
			return nil, err
		}
	}
	var w wire.Writer
	w.Texts(firstOf(found.items, l.limit))
	return w.B, nil
}

func (l *lister) visit(s *series.Series) error {
	held := len(l.items)
	switch {
	case l.what == listValues && l.label == model.MetricNameLabel:
		l.add([]byte(s.Name))
	case l.what == listValues && l.label == model.JobLabel:
		l.add([]byte(s.Job))
	case l.what == listFamilies:
		for _, job := range [...]string{s.Job, ""} {
			l.scratch.B = series.AppendFamily(l.scratch.B[:0], s.Name, job)
			l.add(l.scratch.B)
		}
	case l.what == listValues || l.what == listNames:
		l.addPairs(s)
	default:
		l.addWhole(*s)
	}
	if len(l.items) == held {
		return nil
	}
	return l.bound()
}

func (l *lister) has(item []byte) bool {
	_, known := l.items[string(item)]
	return known
}

func (l *lister) addPairs(s *series.Series) {
	if l.what == listNames && s.Name != "" {
		l.add([]byte(model.MetricNameLabel))
	}
	if l.what == listNames && s.Job != "" {
		l.add([]byte(model.JobLabel))
	}
	for _, p := range s.Pairs {
		if name, value := p.Split(); l.what == listNames {
			l.add(name)
		} else if string(name) == l.label {
			l.add(value)
		}
	}
}

func (l *lister) addWhole(s series.Series) {
	if l.what == listMetadata {
		s.Job = ""
	}
	l.scratch.B = l.scratch.B[:0]
	series.WriteLabels(&l.scratch, s.Labels(&l.builder))
	l.add(l.scratch.B)
}

func (l *lister) add(item []byte) {
	const overhead = 64
	if !l.has(item) && len(item) > 0 {
		l.items[string(item)] = struct{}{}
		l.memory.Unpaid += int64(2*len(item) + overhead)
	}
}

// bound drops the items that cannot be among the first, and keeps the rest within limits.
func (l *lister) bound() error {
	if l.limit > 0 && len(l.items) > 2*l.limit+1000 {
		for _, item := range firstOf(l.items, 0)[l.limit:] {
			delete(l.items, item)
		}
		l.memory.Unpaid = 0
	}
	if len(l.items) > maxListed {
		return errTooManyListed
	}
	return l.memory.Add(0)
}

// listed returns the first items of every piece.
func (c Client) listed(ctx context.Context, m Match, stream series.Stream, what byte, label string) (map[string]struct{}, error) {
	items := map[string]struct{}{}
	add := func(found []string) {
		for _, item := range found {
			items[item] = struct{}{}
		}
	}
	if f, ok := c.federation(); ok {
		found, err := f.list(ctx, m, stream, what, label)
		add(found)
		return items, err
	}
	w := wire.Writer{B: []byte{listRequest}}
	listing{what, label, m.Limit, m.selectors(stream, series.ShownBy(label))}.write(&w)
	replies, err := c.Scanner.Scan(ctx, m.Keys(c.Hasher, c.Tenant), w.B)
	for i := 0; i < len(replies) && err == nil; i++ {
		r := wire.NewReader(replies[i])
		add(r.Texts())
		err = cmp.Or(malformed(r.Done()), sched.Yield(ctx))
	}
	return items, err
}

func (c Client) list(ctx context.Context, m Match, stream series.Stream, what byte, label string) ([]string, error) {
	items, err := c.listed(ctx, m, stream, what, label)
	first := firstOf(items, m.Limit)
	if err == nil && len(first) > maxListed {
		err = errTooManyListed
	}
	return first, err
}

// LabelNames returns, in order, the label names of matching series.
func (c Client) LabelNames(ctx context.Context, m Match) ([]string, error) {
	return c.list(ctx, m, series.Samples, listNames, "")
}

// LabelValues returns, in order, the values that matching series have for a label.
func (c Client) LabelValues(ctx context.Context, m Match, label string) ([]string, error) {
	return c.list(ctx, m, series.Samples, listValues, label)
}

// Series returns the labels of matching series, in order. With a limit, which
// of them are returned is unspecified, but does not depend on where they are stored.
func (c Client) Series(ctx context.Context, m Match) ([]labels.Labels, error) {
	return labelSets(c.list(ctx, m, series.Samples, listSeries, ""))
}

// SeriesAsSent is Series without the labels that tell colliding senders apart.
func (c Client) SeriesAsSent(ctx context.Context, m Match) ([]labels.Labels, error) {
	m.shown = sources.AsSent
	return c.Series(ctx, m)
}

func labelSets(items []string, err error) ([]labels.Labels, error) {
	sets := make([]labels.Labels, len(items))
	var builder labels.ScratchBuilder
	for i := 0; i < len(items) && err == nil; i++ {
		r := wire.NewReader([]byte(items[i]))
		sets[i] = series.ReadLabels(r, &builder)
		err = malformed(r.Done())
	}
	slices.SortFunc(sets, labels.Compare)
	return sets, err
}
