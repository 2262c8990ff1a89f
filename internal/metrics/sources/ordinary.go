package sources

import (
	"math"
	"strings"

	"github.com/prometheus/prometheus/model/value"

	"pail/internal/metrics/series"
)

// Most series come out of this package as they went in. This file says which are sure to, so that a sheet can give them
// to a query as series.Rows. It may miss some, which then take the usual way.

// OrdinaryTraits returns the traits with which a strand is neither doubted nor suspect, in any span.
func OrdinaryTraits(name string, s *series.Selector) series.Traits {
	if s.Counter || strings.HasSuffix(name, "_total") {
		return series.Unmarked | series.Unpaired | series.Rising
	}
	return series.Unmarked | series.Unpaired
}

// TraitsOf returns all the traits of some floats. But for Ended, they hold for any stretch of those too.
func TraitsOf(times []int32, values []float64) series.Traits {
	traits := series.Unmarked | series.Rising | series.Even | series.Unpaired
	if len(values) > 0 {
		traits |= ended(values[len(values)-1])
	}
	shortest, longest := int64(math.MaxInt32), int64(0)
	for i := 1; i < len(times); i++ {
		spacing := int64(times[i] - times[i-1])
		shortest, longest = min(shortest, spacing), max(longest, spacing)
		if !(values[i] >= values[i-1]) {
			traits &^= contradicted(values[i-1], values[i])
		}
	}
	if 10*longest <= 11*shortest {
		return traits
	}
	for i := 3; i < len(times); i++ {
		a, b, c := int64(times[i-2]-times[i-3]), int64(times[i-1]-times[i-2]), int64(times[i]-times[i-1])
		if a != b && (alternate(a, b, c, 1) || alternate(a, b, c, 4)) { // the others demand more than these
			traits &^= series.Unpaired
		}
	}
	return traits &^ series.Even
}

// TraitsAfter is TraitsOf for floats that had some traits without the last. It is quick if that came as long after as the one before.
func TraitsAfter(had series.Traits, times []int32, values []float64) series.Traits {
	last := len(times) - 1
	if last < 3 || times[last]-times[last-1] != times[last-1]-times[last-2] || had&series.Even == 0 {
		return TraitsOf(times, values)
	}
	return had&^(series.Ended|contradicted(values[last-1], values[last])) | ended(values[last])
}

func ended(last float64) series.Traits {
	if value.IsStaleNaN(last) {
		return series.Ended
	}
	return 0
}

// contradicted returns the traits that a series lacks in which one value follows another.
func contradicted(before, after float64) series.Traits {
	switch {
	case value.IsStaleNaN(before):
		return series.Unmarked | series.Rising
	case after >= before || value.IsStaleNaN(after):
		return 0
	}
	return series.Rising
}

// Server is a source that names a replica.
type Server struct {
	strand  strand
	scrapes bool // it has no other label, as that of a Prometheus server has none
}

// ServerOf takes a pair that NamesReplica.
func ServerOf(p series.Pair) *Server {
	s := p.Source()
	return &Server{strand{source: &source{Source: s}}, s.OnlyReplica() == s}
}

// Precedes reports whether s is the first of a pair of Prometheus servers, of which o is the second.
func (s *Server) Precedes(o *Server) bool {
	return s.scrapes && o.scrapes && compareReplicas(s.strand, o.strand) < 0
}

// MarginAt returns how far beyond its span the series of a server is read, if it has some usual spacing.
func MarginAt(spacing int64) int64 { return marginFor(marginScrapes * spacing) }

// Scrapes is the times of the points that one server has sent of a series, in milliseconds from a base. They have the OrdinaryTraits.
type Scrapes struct {
	Base  int64
	Times []int32
}

func (s Scrapes) at(i int) int64 { return s.Base + int64(s.Times[i]) }

func (s Scrapes) last() int64 { return s.at(len(s.Times) - 1) }

func (s Scrapes) spacing() int64 {
	return int64((s.Times[len(s.Times)-1] - s.Times[0]) / int32(len(s.Times)-1))
}

func (s Scrapes) between(minTime, maxTime int64) Scrapes {
	end := series.CountUpTo(s.Times, int32(len(s.Times)), maxTime-s.Base)
	var guess int64 // as if they were evenly apart
	if end > 1 && minTime > s.at(0) {
		guess = min((minTime-s.at(0))*int64(len(s.Times)-1)/(s.last()-s.at(0))+1, int64(end))
	}
	return Scrapes{s.Base, s.Times[series.CountUpTo(s.Times[:end], int32(guess), minTime-1-s.Base):end]}
}

// AloneSuffices reports whether a series is what its only server has sent. Nobody else has sent any of it from some time on.
func AloneSuffices(only Scrapes, s *series.Selector, knownFrom int64) bool {
	inSpan := only.between(s.MinTime, s.MaxTime)
	if len(inSpan.Times) < 2 {
		return false
	}
	margin := MarginAt(inSpan.spacing())
	minTime, maxTime := widened(*s, margin)
	return minTime >= knownFrom && marginScrapes*only.between(minTime, maxTime).spacing() <= margin
}

// FirstSuffices is AloneSuffices for a pair, whose scrapes are Even and have no marker.
//
// With equal intervals, the first server leaves no gap to be filled, and is not outpaced. That leaves the ends of what is read.
// There the second may have one sample more, which does not count if it is less than a scrape away. See needed.
func FirstSuffices(first, second Scrapes, s *series.Selector, knownFrom int64) bool {
	a, b := first.between(s.MinTime, s.MaxTime), second.between(s.MinTime, s.MaxTime)
	if len(a.Times) < 2 || len(b.Times) < 2 || a.last() < b.at(0) || b.last() < a.at(0) {
		return false
	}
	one, other := a.spacing(), b.spacing()
	minTime, maxTime := widened(*s, MarginAt(max(one, other)))
	if minTime < knownFrom || 20*distance(one, other) > min(one, other) || max(one, other) > lookback/3 {
		return false
	}
	a, b = first.between(minTime, maxTime), second.between(minTime, maxTime)
	return b.at(1) > a.at(0) && b.at(len(b.Times)-2) < a.last()
}
