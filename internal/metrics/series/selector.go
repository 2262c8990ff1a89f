package series

import (
	"bytes"
	"context"
	"maps"
	"regexp/syntax"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/base/keys"
	"pail/internal/sched/regex"
)

// Selector chooses series and a span of their points.
type Selector struct {
	Stream           Stream
	MinTime, MaxTime int64 // Unix milliseconds, both included
	Matchers         []*labels.Matcher
	// LabelsOnly says that only the labels matter. A scan may then leave out the
	// points, and may visit a series more than once.
	LabelsOnly bool
	// Sought may be set beside LabelsOnly.
	Sought *Sought
	// Tally may be set beside LabelsOnly, for one worker. A scan may then add series to it as they are stored, and not visit those.
	Tally *Tally
	// Needs, unless it is nil, says which labels matter. A scan may leave the others out of a series of floats that has no siblings.
	Needs func(Pair) bool
	// Columns allows a scan to give floats in that form. Stride, unless it is zero, says that only
	// a value or two will be asked for in each span of so many milliseconds.
	Columns bool
	Stride  int64
	// Rows, beside Needs, allows a scan to give series in that form.
	Rows bool
	// Among says that only the series with some keys are wanted. A scan may visit the others too.
	Among KeySet
	// Windows says which of the span's points the engine will read. Scans pass over it, and a piece applies it to what they find.
	Windows Windows
	// Workers is how many goroutines may visit series at once. Zero stands for one.
	Workers int

	// These are for package sources. Shown is the hidden labels that the query names.
	// Counter says that a function will take any fall of a series for a reset.
	Shown   Shown
	Counter bool
	// Unmoved, beside Counter, says that every sample must keep its time.
	Unmoved bool
	// Wary asks that Series.Suspect be set.
	Wary bool

	// ready has, for some of Matchers, what an earlier Filter has compiled.
	ready map[*labels.Matcher]*regex.Matcher
}

// TakesRows reports whether a scan may give Rows.
func (s *Selector) TakesRows() bool { return s.Rows && s.Needs != nil }

// Plain returns a selector of the same points, with all their labels, that allows no shortcut.
func (s Selector) Plain() Selector {
	return Selector{Stream: s.Stream, MinTime: s.MinTime, MaxTime: s.MaxTime, Matchers: s.Matchers, Workers: s.Workers, ready: s.ready}
}

// Narrowed returns the plain selector of the points that s has in a span, of the series that f matches too.
func (s Selector) Narrowed(f *Filter, minTime, maxTime int64) Selector {
	s = s.Plain()
	s.Matchers = slices.Concat(s.Matchers, f.Matchers)
	s.MinTime = max(s.MinTime, minTime)
	s.MaxTime = min(s.MaxTime, maxTime)
	ready := maps.Collect(maps.All(s.ready))
	maps.Copy(ready, f.ready)
	s.ready = ready
	return s
}

// Requiring returns s with more matchers.
func (s Selector) Requiring(matchers []*regex.Matcher) Selector {
	s.Matchers = slices.Clip(s.Matchers)
	s.ready = maps.Collect(maps.All(s.ready))
	for _, m := range matchers {
		given := &labels.Matcher{Type: m.Type, Name: m.Name, Value: m.Value} // a scan matches only with what is ready
		s.Matchers = append(s.Matchers, given)
		s.ready[given] = m
	}
	return s
}

// Filter is a Selector made ready for a scan.
type Filter struct {
	Selector
	Name, Job Condition
	// WithScope, in a deletion that chooses by the scope, is the filter that has those matchers too. A scan cannot judge them.
	WithScope *Filter
	others    []Condition
	required  int // how many of others refuse a series that lacks their label
}

// Condition is all the matchers on one label.
type Condition struct {
	label    string
	prefix   string // of its pairs
	matchers []*regex.Matcher
	required bool
	// Only lists, in order, the values that can match, or is nil if they are too many to list.
	Only []string
	// Beginning, unless it is nil, is what all the pairs that match begin with. It has some of their value.
	Beginning []byte
}

// Filter prepares s for a scan. A selector that is made from the filter's compiles none of its matchers again.
func (s Selector) Filter(ctx context.Context) (*Filter, error) {
	f := &Filter{Selector: s}
	f.ready = make(map[*labels.Matcher]*regex.Matcher, len(s.Matchers))
	for _, given := range s.Matchers {
		m := s.ready[given]
		var err error
		if m == nil {
			m, err = regex.From(given)
		}
		if err == nil {
			err = f.condition(m.Name).add(ctx, m)
		}
		if err != nil {
			return nil, err
		}
		f.ready[given] = m
	}
	for _, c := range f.others {
		if c.required {
			f.required++
		}
	}
	return f, nil
}

func (f *Filter) condition(label string) *Condition {
	switch label {
	case model.MetricNameLabel:
		return &f.Name
	case model.JobLabel:
		return &f.Job
	}
	i := slices.IndexFunc(f.others, func(c Condition) bool { return c.label == label })
	if i < 0 {
		empty := AppendPair(nil, []byte(label), nil)
		i, f.others = len(f.others), append(f.others, Condition{label: label, prefix: string(empty[:len(empty)-1])})
	}
	return &f.others[i]
}

func (c *Condition) add(ctx context.Context, m *regex.Matcher) error {
	c.matchers = append(c.matchers, m)
	if c.Only == nil || m.Type == labels.MatchEqual {
		c.Only = m.Only()
	}
	if start := literalStart(m); start != "" && c.Only == nil {
		pair := AppendPair(nil, []byte(c.label), []byte(start))
		c.Beginning = pair[:len(pair)-1]
	}
	mayBeAbsent, err := m.Matches(ctx, "")
	c.required = c.required || !mayBeAbsent
	return err
}

// literalStart returns the text that a short regular expression begins with, such as that of a workload's pods.
func literalStart(m *regex.Matcher) string {
	const short = 256
	if m.Type != labels.MatchRegexp || len(m.Value) > short {
		return ""
	}
	parsed, err := syntax.Parse(m.Value, syntax.Perl)
	if err != nil || parsed.Op != syntax.OpConcat || parsed.Sub[0].Op != syntax.OpLiteral || parsed.Sub[0].Flags&syntax.FoldCase != 0 {
		return ""
	}
	return string(parsed.Sub[0].Rune)
}

// Matches reports whether a label's value, empty if it is absent, passes. It may take long: see package regex.
func (c *Condition) Matches(ctx context.Context, value string) (bool, error) {
	for _, m := range c.matchers {
		if ok, err := m.Matches(ctx, value); !ok {
			return false, err
		}
	}
	return true, nil
}

// MatchesPair is Matches for a pair of c's label, which is not the name or the job.
func (c *Condition) MatchesPair(ctx context.Context, p Pair) (bool, error) {
	value := []byte(p[min(len(c.prefix), len(p)-1) : len(p)-1])
	if len(c.Only) == 1 && len(value) <= len(c.Only[0]) && string(value) != c.Only[0] {
		return false, nil
	}
	if bytes.IndexByte(value, '\\') >= 0 {
		value = unescape(value)
	}
	return c.Matches(ctx, borrow(value))
}

// Label returns the name of c's label, unless that is the name or the job.
func (c *Condition) Label() string { return c.label }

// Required reports whether c refuses a series that lacks its label.
func (c *Condition) Required() bool { return c.required }

// Others returns the conditions besides those on the name and the job.
func (f *Filter) Others() []Condition { return f.others }

// MayMatch is Matches for a caller that cannot wait, and for which a wrong yes only costs work.
func (c *Condition) MayMatch(value string) bool {
	for _, m := range c.matchers {
		if !m.MayMatch(value) {
			return false
		}
	}
	return true
}

// EachOnly visits Condition.Only of each label besides the name and the job.
func (f *Filter) EachOnly(visit func(label string, values []string)) {
	for i := range f.others {
		visit(f.others[i].label, f.others[i].Only)
	}
}

// Only is Condition.Only for a label.
func (s Selector) Only(label string) (values []string) {
	for _, m := range s.Matchers {
		if m.Name == label && (values == nil || m.Type == labels.MatchEqual) {
			values = regex.Only(m)
		}
	}
	return values
}

// Keys returns the keys that matching series can have.
func (s Selector) Keys(h *keys.Hasher, tenant string) keys.Range {
	jobs := s.Only(model.JobLabel)
	if jobs == nil {
		return keys.All
	}
	hull := h.Service(tenant, jobs[0])
	for _, job := range jobs[1:] {
		hull = hull.Hull(h.Service(tenant, job))
	}
	return hull
}

// Verdict is what one pair means for the series that have it.
type Verdict uint8

// The verdicts. The zero value is none of them, and can stand for "not judged yet".
const (
	Refuses   Verdict = iota + 1
	Allows            // the pair is no obstacle
	Satisfies         // the pair provides a label that the filter requires
)

// JudgesPairs reports whether there are matchers on anything but the name and the job.
func (f *Filter) JudgesPairs() bool { return len(f.others) > 0 }

// Concerns reports whether there are matchers on a pair's label.
func (f *Filter) Concerns(p Pair) bool {
	return slices.ContainsFunc(f.others, func(c Condition) bool { return c.names(p) })
}

func (c *Condition) names(p Pair) bool {
	return len(p) > len(c.prefix) && string(p[:len(c.prefix)]) == c.prefix
}

// Judge returns the verdict on a pair. A series matches if none of its pairs
// refuses and Required of them satisfy.
func (f *Filter) Judge(ctx context.Context, p Pair) (Verdict, error) {
	for i := range f.others {
		c := &f.others[i]
		if !c.names(p) {
			continue
		}
		matches, err := c.MatchesPair(ctx, p)
		if !matches {
			return Refuses, err
		}
		if c.required {
			return Satisfies, nil
		}
	}
	return Allows, nil
}

// Required returns how many pairs of a matching series satisfy.
func (f *Filter) Required() int { return f.required }

// MatchesPairs reports whether a series' other labels pass.
func (f *Filter) MatchesPairs(ctx context.Context, pairs []Pair) (bool, error) {
	if !f.JudgesPairs() {
		return true, nil
	}
	satisfied := 0
	for _, p := range pairs {
		verdict, err := f.Judge(ctx, p)
		switch verdict {
		case Refuses:
			return false, err
		case Satisfies:
			satisfied++
		}
	}
	return satisfied == f.required, nil
}
