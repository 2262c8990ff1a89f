package sources

import (
	"cmp"
	"slices"
	"strconv"

	"pail/internal/metrics/series"
	"pail/internal/sched"
)

// Processes with equal resources have one source, but for the time at which they began to count.

// splitByStart gives such processes sender ids of their own, if two ran side by side and their values cannot be one counter's.
// The start alone is no proof, since a sender may misreport it, and two collectors may give one target different ones.
func (r *reading) splitByStart(strands []strand) (split bool, err error) {
	slices.SortFunc(strands, func(a, b strand) int {
		return cmp.Or(slices.Compare(a.Labels[:], b.Labels[:]), slices.Compare(a.written[:], b.written[:]), cmp.Compare(a.Start, b.Start))
	})
	for sender := range runsOf(strands, func(a, b strand) bool { return a.Labels == b.Labels && a.written == b.written }) {
		several, err := r.severalCounters(sender)
		if err != nil {
			return false, err
		}
		if !several {
			continue
		}
		split = true
		began := sender[0].Start
		for i := range sender {
			s := &sender[i]
			if i > 0 && (s.Start-sender[i-1].Start)*1000 > startLeeway {
				began = s.Start
			}
			s.source = new(*s.source)
			s.Labels[series.Sender] = s.idSince(began)
		}
	}
	return split, nil
}

func (s *strand) idSince(start int64) string {
	return s.Labels[series.Sender] + "-" + strconv.FormatInt(start, 10)
}

// severalCounters takes one sender's strands in the order of their starts.
func (r *reading) severalCounters(strands []strand) (bool, error) {
	var latest *strand // that ends last
	for i := range strands {
		s := &strands[i]
		if r.apart != nil && r.apart[apartKey(r.job, series.Sender, s.idSince(s.Start))] {
			return true, nil
		}
		if s.Start == 0 || s.Len() < 2 {
			continue
		}
		if latest != nil && (s.Start-latest.Start)*1000 > startLeeway {
			var both series.Points
			one, other := latest.Between(s.Span()), s.Between(latest.Span())
			both.Append(one)
			both.Append(other)
			if falls(both) > 1 && falls(one) == 0 && falls(other) == 0 {
				return true, nil
			}
			if err := sched.Yield(r.ctx); err != nil {
				return false, err
			}
		}
		if latest == nil || last(s.Points) > last(latest.Points) {
			latest = s
		}
	}
	return false, nil
}

// falls counts the points, in any order, that are lower than the one before them in time, or differ from one of the same time.
func falls(p series.Points) (count int) {
	var levels []series.Float
	for t, v := range valuesOf(p) {
		levels = append(levels, series.Float{T: t, F: level(v)})
	}
	slices.SortFunc(levels, func(a, b series.Float) int { return cmp.Or(cmp.Compare(a.T, b.T), cmp.Compare(b.F, a.F)) })
	for i := 1; i < len(levels); i++ {
		if levels[i].F < levels[i-1].F {
			count++
		}
	}
	return count
}

// startsOverlap reports whether, of some strands, two that began to count at different times were sent side by side. It sorts them by their first points.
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
