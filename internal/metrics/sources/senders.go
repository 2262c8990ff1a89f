package sources

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sort"
	"time"

	"pail/internal/metrics/series"
	"pail/internal/sched"
)

// OTLP senders whose resources or scopes differ, but in nothing that becomes a label, may be
// one process after another, as at a restart. Those are one series. Or they ran at the same time.

// hidden has a value, or none, for each of series.HiddenLabels.
type hidden = [len(series.HiddenLabels)]string

// stint is a stretch of time in which a sender did not fall silent. All that is not OTLP counts as one sender, which meets no other.
type stint struct {
	*strand     // that has its first point
	first, last int64
	start       int64 // when it began to count, or zero if it did not say
	pause       int64 // between its last points
	// single says that its sender has no other point nearby, and brief that others have lately had only one too.
	single, brief bool
	resumes       bool  // its sender is back within the lookback
	returns       bool  // or within half of the margin
	resumed       bool  // the one before it resumes
	followed      bool  // by another of its sender
	company       int64 // until when it ran beside another
	end           int64 // when its last point stops counting, or zero
}

// due returns when a stint's next point was expected, and silent when it had missed two.
func (s *stint) due() int64    { return s.last + s.pause }
func (s *stint) silent() int64 { return s.last + 5*s.pause/2 }

// startLeeway is there since a source has its start in whole seconds, and some senders work theirs out anew for each point.
const startLeeway = 1000

const soon = 30_000 // half of OTLP's usual interval

func distance(a, b int64) int64 { return max(a-b, b-a) }

// meets reports whether the sender of s was running beside that of an earlier stint.
func (s *stint) meets(earlier *stint) bool {
	switch {
	case s.Labels == earlier.Labels || s.Labels[series.Sender] == "" || earlier.Labels[series.Sender] == "":
		return false
	case s.first <= earlier.last:
		return true
	case s.start != 0 && distance(s.start, earlier.start) > startLeeway:
		return s.start+startLeeway <= earlier.last
	case s.Labels[series.Scope] != earlier.Labels[series.Scope]:
		// A process has several scopes. One was renamed only if it has missed its turn for good.
		return s.start != 0 && !s.hasDeltas() || earlier.resumes || s.last < earlier.due()+earlier.pause/10
	}
	// A process has followed another, or its attributes have changed. But the first points of two cannot alternate yet.
	return s.single && earlier.single && !s.brief && s.first-earlier.last <= soon && !s.hasDeltas()
}

func (s *strand) hasDeltas() bool {
	return slices.ContainsFunc(s.Blobs, func(b series.Blob) bool { return series.SharesTime(b.Data) })
}

func severalSenders(strands []strand) bool {
	return slices.ContainsFunc(strands, func(s strand) bool { return s.Labels[series.Sender] != strands[0].Labels[series.Sender] })
}

// tellApart gives labels to the strands of senders that ran at the same time, and returns the stints of each source.
func (r *reading) tellApart(strands []strand) (map[*source][]*stint, error) {
	slices.SortFunc(strands, func(a, b strand) int {
		return cmp.Or(compareReplicas(a, b), slices.Compare(a.written[:], b.written[:]), slices.Compare(a.Labels[:], b.Labels[:]), cmp.Compare(a.Start, b.Start))
	})
	bySource := map[*source][]*stint{}
	found := collisions{senders: map[string]bool{}, inSpan: map[string]bool{}}
	for replica := range runsOf(strands, func(a, b strand) bool { return compareReplicas(a, b) == 0 && a.written == b.written }) {
		stints := r.stintsOf(replica)
		for _, s := range stints {
			bySource[s.source] = append(bySource[s.source], s)
		}
		slices.SortStableFunc(stints, func(a, b *stint) int {
			return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(a.last, b.last), cmp.Compare(a.start, b.start))
		})
		for _, s := range stints {
			if s.first <= r.MaxTime && r.MinTime <= s.due()+lookback {
				found.inSpan[s.Labels[series.Sender]] = true
			}
		}
		markBrief(stints)
		if err := cmp.Or(found.add(r.ctx, stints), r.findEnds(stints)); err != nil {
			return nil, err
		}
	}
	for i := range strands {
		s := &strands[i]
		if found.scopes {
			r.show(s, 1<<series.Scope)
		}
		if found.senders[s.Labels[series.Sender]] || found.scopes && r.hasLabel(s, series.Scope) {
			r.show(s, 1<<series.Sender)
		}
	}
	return bySource, nil
}

// withoutCompany leaves out the senders that a longer span would tell from the only one of this span.
// Their deltas in the margin would be taken for those that its own follow.
func (r *reading) withoutCompany(strands []strand, sender string) ([]strand, error) {
	told := slices.Clone(strands)
	if _, err := r.tellApart(told); err != nil {
		return nil, err
	}
	shown, own := map[*source]hidden{}, map[hidden]bool{}
	for _, s := range told {
		shown[s.source] = s.shown
		own[s.shown] = own[s.shown] || s.Labels[series.Sender] == sender
	}
	return slices.DeleteFunc(strands, func(s strand) bool { return !own[shown[s.source]] }), nil
}

// collisions says whether two scopes ran at the same time, and which senders did so with another of their scope.
// Only those count that ran in the selector's span, or within the lookback before it.
type collisions struct {
	scopes          bool
	senders, inSpan map[string]bool
}

// add looks at some stints, which are in order, and sets their company.
func (c *collisions) add(ctx context.Context, stints []*stint) error {
	var byLast []*stint
	latest := map[hidden]*stint{} // of each sender so far
	scopes := slices.ContainsFunc(stints, func(s *stint) bool { return s.Labels[series.Scope] != stints[0].Labels[series.Scope] })
	for _, s := range stints {
		if own := latest[s.Labels]; own != nil {
			own.followed = true
			if own.company > own.last { // the others may have been silent too
				s.company = s.first
			}
		}
		latest[s.Labels] = s
		for _, earlier := range slices.Backward(byLast) {
			if !scopes && earlier.last < min(s.first-soon, cmp.Or(s.start, s.first)) {
				break
			}
			if earlier.followed || !s.meets(earlier) {
				continue
			}
			s.company, earlier.company = max(s.company, earlier.due()), max(earlier.company, s.due())
			switch one, other := s.Labels[series.Sender], earlier.Labels[series.Sender]; {
			case !c.inSpan[one] || !c.inSpan[other]:
			case earlier.Labels[series.Scope] != s.Labels[series.Scope]:
				c.scopes = true
			default:
				c.senders[one], c.senders[other] = true, true
			}
		}
		byLast = slices.Insert(byLast, sort.Search(len(byLast), func(i int) bool { return byLast[i].last > s.last }), s)
		if err := sched.Yield(ctx); err != nil {
			return err
		}
	}
	return nil
}

// markBrief finds the single points that lie among others, whose senders would by then have sent a second.
func markBrief(stints []*stint) {
	var times []int64
	for _, s := range stints {
		if s.single {
			times = append(times, s.first)
		}
	}
	anyBetween := func(from, to int64) bool {
		i, _ := slices.BinarySearch(times, from)
		return i < len(times) && times[i] <= to
	}
	for _, s := range stints {
		s.brief = anyBetween(s.first-lookback, s.first-usualInterval-1) || anyBetween(s.first+usualInterval+1, s.first+lookback)
	}
}

// stintsOf returns the stints of some senders. Each has a strand for each start time, and those are next to each other.
func (r *reading) stintsOf(strands []strand) (stints []*stint) {
	var all []sending
	for sender := range runsOf(strands, func(a, b strand) bool { return a.Labels == b.Labels }) {
		all = append(all, r.sendingsOf(sender)...)
	}
	slices.SortStableFunc(all, func(a, b sending) int { return cmp.Compare(a.t, b.t) })
	current := map[hidden]*stint{}
	crowded := int64(math.MinInt64) // when two points last came sooner after each other than either's sender sends
	for i, at := range all {
		previous := all[max(i-1, 0)]
		if i > 0 && 4*(at.t-previous.t) < 3*min(cmp.Or(at.pause, lookback), cmp.Or(previous.pause, lookback)) {
			crowded = at.t
		}
		s := current[at.Labels]
		// If others have sent just in its turns, as when a collector left out an attribute, a sender was not running beside them.
		if s == nil || at.t > s.silent() || previous.t > s.last && crowded <= s.last {
			if s != nil {
				s.resumes = at.t-s.last <= lookback
				s.returns = at.t-s.last <= wideMargin/2
			}
			s = &stint{strand: at.strand, first: at.t, start: at.startAt(at.t), resumed: s != nil && s.resumes}
			current[at.Labels] = s
			stints = append(stints, s)
		}
		s.last, s.pause, s.single = at.t, cmp.Or(at.pause, lookback), at.pause == 0
	}
	return stints
}

// sending is the time of a point.
type sending struct {
	*strand
	t, pause int64
}

func (r *reading) sendingsOf(sender []strand) (sent []sending) {
	for i := range sender {
		for _, at := range r.timesOf(sender[i].Points) {
			sent = append(sent, sending{strand: &sender[i], t: at.T})
		}
	}
	slices.SortStableFunc(sent, func(a, b sending) int { return cmp.Compare(a.t, b.t) })
	sent = slices.CompactFunc(sent, func(a, b sending) bool { return a.t == b.t })
	for i := range sent {
		sent[i].pause = pauseAt(sent, i)
	}
	return sent
}

// pauseAt returns one of the longer spacings around a point, but not that of a rare silence. It is zero if no other point is near.
func pauseAt(sent []sending, i int) int64 {
	const around, near = 4, wideMargin / 2
	spacings := make([]int64, 0, 2*around)
	for j := max(i-around, 0); j < min(i+around, len(sent)-1); j++ {
		if sent[i].t-sent[j].t <= near && sent[j+1].t-sent[i].t <= near {
			spacings = append(spacings, sent[j+1].t-sent[j].t)
		}
	}
	if len(spacings) == 0 {
		return 0
	}
	slices.Sort(spacings)
	return spacings[len(spacings)*5/8]
}

// startAt returns when the sender began to count what it sent for some time, or zero.
func (s *strand) startAt(t int64) int64 {
	if at := s.Between(t, t).Blobs; len(at) > 0 && lengthOf(at[0]) > 0 {
		return t - lengthOf(at[0])
	}
	return s.Start * 1000
}

// lengthOf returns that of a delta's interval, or zero.
func lengthOf(b series.Blob) int64 {
	if !b.Wraps() {
		return 0
	}
	w, _ := b.Unwrap() // join reports what is damaged
	return time.Duration(w.Length).Milliseconds()
}

// timesOf returns a float for each time of some points, until the next call. Their values mean nothing.
func (r *reading) timesOf(p series.Points) []series.Float {
	if len(p.Blobs) == 0 {
		return p.Floats
	}
	r.times = append(r.times[:0], p.Floats...)
	for _, b := range p.Blobs {
		r.times = append(r.times, series.Float{T: b.T})
	}
	slices.SortFunc(r.times, func(a, b series.Float) int { return cmp.Compare(a.T, b.T) })
	return slices.CompactFunc(r.times, func(a, b series.Float) bool { return a.T == b.T })
}

// startsOverlap reports whether, of some strands, two that began to count at different times were sent side by side. It sorts them by their first points.
// They are not told apart, since a sender that misreports its start would then be counted several times.
func startsOverlap(strands []strand) bool {
	slices.SortStableFunc(strands, func(a, b strand) int { return cmp.Compare(first(a.Points), first(b.Points)) })
	var latest *strand // that ends last
	for i := range strands {
		s := &strands[i]
		if s.Start == 0 {
			continue
		}
		if latest != nil && distance(s.Start, latest.Start)*1000 > startLeeway && sideBySide(latest, s) {
			return true
		}
		if latest == nil || last(s.Points) > last(latest.Points) {
			latest = s
		}
	}
	return false
}

func sideBySide(earlier, s *strand) bool {
	ends, begins := last(earlier.Points), first(s.Points)
	if begins <= ends || earlier.Len()+s.Len() > 2 {
		return begins <= ends
	}
	// One point of each cannot alternate. Equal ages are those of a start that moves along with the time.
	return s.Start*1000+startLeeway <= ends && distance(ends-earlier.Start*1000, begins-s.Start*1000) > 2*startLeeway
}
