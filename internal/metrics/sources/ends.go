package sources

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/model/value"

	"pail/internal/metrics/series"
	"pail/internal/sched"
)

// OTLP has no staleness markers. So a sender's last point would outlive it by PromQL's lookback, and be counted beside
// that of the process which took its place. A stint ends at the same time whichever labels a query gives its sender.

// findEnds sets the ends of some stints, which are in order.
func (r *reading) findEnds(stints []*stint) error {
	latest := make([]int64, len(stints)) // of the points of each stint and those before it
	for i, s := range stints {
		latest[i] = max(s.last, latest[max(i-1, 0)])
	}
	replaces := map[*stint]bool{}
	// A newcomer replaces the one that has last missed its turn. If none has, it may be one more, or replace the one that is due first.
	rank := func(s *stint) int64 {
		if s.returns {
			return math.MaxInt64
		}
		if ago := latest[len(latest)-1] - s.last; ago >= s.pause {
			return math.MinInt64 + ago
		}
		return s.due()
	}
	for _, s := range slices.SortedStableFunc(slices.Values(stints), func(a, b *stint) int { return cmp.Compare(rank(a), rank(b)) }) {
		alone := s.company+lookback <= s.last
		if !alone && s.resumes {
			continue
		}
		later := stints[sort.Search(len(stints), func(i int) bool { return stints[i].first > s.last }):]
		if !alone {
			later = later[:sort.Search(len(later), func(i int) bool { return later[i].first > s.silent() })]
		}
		successor := slices.IndexFunc(later, func(o *stint) bool {
			return alone || !o.resumed && !replaces[o] && o.Labels[series.Scope] == s.Labels[series.Scope] && !o.meets(s)
		})
		// While all are silent, as when their collector is down, none has ended.
		survivor, _ := slices.BinarySearch(latest, s.silent())
		switch {
		case successor >= 0:
			replaces[later[successor]] = true
			s.end = later[successor].first
			if !alone && latest[len(latest)-1] < s.due() {
				s.end = s.due() + s.pause/10
			}
		case s.returns:
		case survivor < len(stints) && stints[survivor].resumed: // so each has a turn after an outage
			s.end = max(s.due(), stints[survivor].first+s.pause+s.pause/10)
		case survivor < len(stints):
			s.end = max(s.due(), stints[survivor].first)
		}
		if err := sched.Yield(r.ctx); err != nil {
			return err
		}
	}
	return nil
}

// markEnds gives r.out, which has the points of some strands, a staleness marker where one's sender ended and no other had gone on.
func (r *reading) markEnds(strands []strand, stints map[*source][]*stint) {
	points := r.out.Points
	for _, one := range strands {
		for _, s := range stints[one.source] {
			if since := points.Between(s.last+1, max(s.end, s.last+1)); s.end != 0 && since.Len() == 0 {
				r.out.Floats = append(r.out.Floats, marker(s.end))
			}
		}
	}
	if r.out.Len() > points.Len() {
		r.out.Normalize()
	}
}

func marker(t int64) series.Float { return series.Float{T: t, F: math.Float64frombits(value.StaleNaN)} }
