package logql

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/logs/logql/pipeline"
	"pail/internal/logs/logql/syntax"
	"pail/internal/sched/regex"
	"pail/internal/signal"
)

// ExportPace keeps one scan short even if its filter passes no line.
func ExportPace(pageBytes int) signal.Pace {
	return signal.Pace{Rows: 8 * int64(pageBytes), Grain: 1000, PerMilli: 1e6}
}

// ParseExport parses a log query that only chooses among lines, and changes none.
func ParseExport(text string, regexps *regex.Budget) (*syntax.LogQuery, error) {
	e, err := ParseWithin(text, regexps)
	if err != nil {
		return nil, err
	}
	q, ok := e.(*syntax.LogQuery)
	if !ok {
		return nil, refusal.Invalid.Errorf(`an export takes a log query, such as {service_name="api"} |= "error", and not a metric query`)
	}
	for _, stage := range q.Stages {
		switch stage.(type) {
		case *syntax.LineFilter, *syntax.LabelFilter, *syntax.JSON, *syntax.Logfmt, *syntax.RegexpParser, *syntax.PatternParser:
		default:
			return nil, refusal.Invalid.Errorf("an export has lines as they are stored, so it takes only filters and the parsers json, logfmt, regexp and pattern")
		}
	}
	return q, nil
}

// Export reads all the lines of a query in pages. Those of one service come oldest first.
//
// A row group has a long time of few services. So pages that had a short time of all would decode each row group again and again.
type Export struct {
	query     *syntax.LogQuery
	left      []exportPart
	pageBytes int
	limit     int // of a page's lines
}

// exportPart is a stretch of time in some keys. If one nanosecond has more lines than a page, it is some of the groups that have those.
type exportPart struct {
	signal.Stretch
	keys keys.Range
	// reach is how much time its next page asks for. Every shard sends up to the limit, so to ask for all would waste most of that.
	reach  int64
	groups *groupRange
}

// NewExport returns an Export of the query's keys and some stretches, which must end before the last nanosecond, in pages of about so many bytes.
func NewExport(query *syntax.LogQuery, r keys.Range, stretches []signal.Stretch, pageBytes int) *Export {
	const firstLineBytes = 8 << 10
	e := &Export{query: query, pageBytes: pageBytes, limit: min(1+pageBytes/firstLineBytes, MaxEntries)}
	for _, s := range stretches {
		e.left = append(e.left, exportPart{Stretch: s, keys: r, reach: math.MaxInt64})
	}
	return e
}

// Done reports whether every line has been returned.
func (e *Export) Done() bool { return len(e.left) == 0 }

// Shrink makes the next page smaller, if it can.
func (e *Export) Shrink() bool {
	if e.limit == 1 {
		return false
	}
	e.limit /= 2
	return true
}

// Next returns the next lines, perhaps none, without the labels that parsers have added. If it fails, it changes nothing.
func (e *Export) Next(ctx context.Context, r Reader) ([]Entry, error) {
	part := e.left[0]
	last := part.First + min(part.reach, part.Last-part.First)
	search := Search{Start: part.First, End: last + 1, Limit: e.limit, groups: part.groups, keys: &part.keys}
	oneGroup := part.groups != nil && part.groups.first == part.groups.last
	if oneGroup {
		search.Limit = MaxEntries // which is far more than a group has
	}
	entries, err := r.entries(ctx, askFollowed, e.query, search)
	if err != nil {
		return nil, err
	}
	full := len(entries) == search.Limit
	if full && oneGroup {
		return nil, overLimit(MaxEntries, "lines of one write and time")
	}
	e.fitLimit(entries)
	if full {
		entries = e.turnFullPage(r, part, entries)
	} else {
		e.passTo(part, last)
	}
	for i := range entries {
		entries[i].Labels = slices.DeleteFunc(entries[i].Labels, func(l pipeline.Label) bool { return l.Origin == pipeline.Parsed })
	}
	return entries, nil
}

// passTo notes that a part has been read up to and with some time.
func (e *Export) passTo(part exportPart, last int64) {
	if last == part.Last {
		e.left = e.left[1:]
		return
	}
	e.left[0].First = last + 1
	e.left[0].reach = 2*min(part.reach, math.MaxInt64/4) + 1
}

// turnFullPage leaves the lines of a page's last time to later pages, since there may be more of them.
func (e *Export) turnFullPage(r Reader, part exportPart, entries []Entry) []Entry {
	last := entries[len(entries)-1].Time
	if whole := slices.IndexFunc(entries, func(e Entry) bool { return e.Time == last }); whole > 0 {
		part.First, part.reach = last, last-entries[0].Time
		e.left = slices.Replace(e.left, 0, 1, part.byServices(r, entries)...)
		return entries[:whole]
	}
	slices.SortFunc(entries, func(a, b Entry) int { return cmp.Compare(a.Group, b.Group) })
	var parts []exportPart
	for _, p := range (page{groups: part.groups}).divide(entries[len(entries)/2].Group) {
		parts = append(parts, exportPart{Stretch: signal.Stretch{First: last, Last: last}, keys: part.keys, groups: p.groups})
	}
	if last < part.Last {
		part.First = last + 1
		parts = append(parts, part)
	}
	e.left = slices.Replace(e.left, 0, 1, parts...)
	return nil
}

// byServices divides the part's keys between the services of a page. Those with few of its lines stay together.
func (p exportPart) byServices(r Reader, page []Entry) (parts []exportPart) {
	const mostParts = 32
	byName, byLastKey := map[string]int{}, map[uint64]int{}
	for _, e := range page {
		if i := slices.IndexFunc(e.Labels, func(l pipeline.Label) bool { return l.Name == ServiceLabel }); i >= 0 {
			byName[e.Labels[i].Value]++
		}
	}
	for name, lines := range byName {
		if last := r.Hasher.Service(r.Tenant, name).Hi; p.keys.Contains(last) {
			byLastKey[last] += lines
		}
	}
	ends, lines := slices.Sorted(maps.Keys(byLastKey)), 0
	for i, last := range ends {
		if lines += byLastKey[last]; i == len(ends)-1 || lines*mostParts < len(page) {
			continue
		}
		early := p
		early.keys.Hi, p.keys.Lo = last, last+1
		parts = append(parts, early)
		lines = 0
	}
	return append(parts, p)
}

// fitLimit expects the next lines to be as long as some that were read.
func (e *Export) fitLimit(entries []Entry) {
	const entryBytes = 64
	bytes := 0
	for _, entry := range entries {
		bytes += entryBytes + len(entry.Line)
		for _, l := range entry.Labels {
			bytes += unpackedLabelBytes/signal.ReplyCost + len(l.Name) + len(l.Value)
		}
	}
	if bytes > 0 {
		e.limit = min(1+e.pageBytes/(bytes/len(entries)), 2*e.limit, MaxEntries)
	}
}
