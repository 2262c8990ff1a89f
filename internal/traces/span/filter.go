package span

import (
	"iter"
	"maps"
	"slices"
	"time"

	"pail/internal/base/wire"
	"pail/internal/traces/traceql"
)

// Filter is what a search asks of a span. Its empty fields, the window aside, ask nothing.
type Filter struct {
	Window
	Service, Operation       string
	MinDuration, MaxDuration time.Duration
	// Tags must each be among the tags of the span, its resource or its events.
	Tags map[string]string
	// MoreTags are like Tags, and have the further values of their keys.
	MoreTags []WantedTag
}

// WantedTag is a tag that a search asks for.
type WantedTag struct{ Key, Text string }

// Want adds a tag to those that a span must have.
func (f *Filter) Want(key, text string) {
	if f.Tags == nil {
		f.Tags = map[string]string{}
	}
	if _, repeated := f.Tags[key]; repeated {
		f.MoreTags = append(f.MoreTags, WantedTag{key, text})
	} else {
		f.Tags[key] = text
	}
}

// IsIndexed reports whether a row group is likely to have a match if its index of services and operations says so.
func (f *Filter) IsIndexed() bool {
	return len(f.Tags) == 0 && f.MinDuration == 0 && f.MaxDuration == 0
}

// MatchesHead tests all but the tags.
func (f *Filter) MatchesHead(s *Span) bool {
	return f.MatchesService(s.Service) && (f.Operation == "" || f.Operation == string(s.Name)) && f.MatchesTimes(s.Start, s.End)
}

func (f *Filter) MatchesService(service []byte) bool {
	return f.Service == "" || f.Service == string(service)
}

func (f *Filter) MatchesTimes(start, end uint64) bool {
	duration := traceql.Between(start, end)
	return f.Start <= start && start <= f.End && f.MinDuration <= duration && (f.MaxDuration == 0 || duration <= f.MaxDuration)
}

// tagMatcher tests the tags of one span after another.
type tagMatcher struct{ Want, missing []WantedTag }

func NewTagMatcher(f *Filter) *tagMatcher {
	m := &tagMatcher{Want: slices.Clone(f.MoreTags)}
	for key, text := range f.Tags {
		m.Want = append(m.Want, WantedTag{key, text})
	}
	return m
}

func (m *tagMatcher) Matches(s *Span) bool {
	m.missing = append(m.missing[:0], m.Want...)
	if len(m.missing) == 0 || m.completedBy(s.Tags()) || m.completedBy(s.ResourceTags()) {
		return true
	}
	for e := range s.Events() {
		if m.completedBy(e.Tags()) {
			return true
		}
	}
	return false
}

// completedBy takes some tags off those that are missing, and reports whether none is left.
func (m *tagMatcher) completedBy(tags iter.Seq[Tag]) bool {
	tags(m.strike)
	return len(m.missing) == 0
}

func (m *tagMatcher) strike(t Tag) (more bool) {
	m.missing = slices.DeleteFunc(m.missing, func(w WantedTag) bool { return t.is(w.Key, w.Text) })
	return len(m.missing) > 0
}

func (f *Filter) Write(w *wire.Writer) {
	w.Uint(f.Start)
	w.Uint(f.End)
	w.Text(f.Service)
	w.Text(f.Operation)
	w.Int(int64(f.MinDuration))
	w.Int(int64(f.MaxDuration))
	var tags []WantedTag
	for _, key := range slices.Sorted(maps.Keys(f.Tags)) {
		tags = append(tags, WantedTag{key, f.Tags[key]})
	}
	wire.WriteList(w, append(tags, f.MoreTags...), func(t WantedTag, w *wire.Writer) {
		w.Text(t.Key)
		w.Text(t.Text)
	})
}

func ReadFilter(r *wire.Reader) Filter {
	text := func() string { return string(validText(r.Bytes())) } // as it was stored
	f := Filter{Window: Window{r.Uint(), r.Uint()}, Service: text(), Operation: text()}
	f.MinDuration = time.Duration(r.Int())
	f.MaxDuration = time.Duration(r.Int())
	for _, t := range wire.ReadList(r, func(*wire.Reader) WantedTag { return WantedTag{text(), text()} }) {
		f.Want(t.Key, t.Text)
	}
	return f
}
