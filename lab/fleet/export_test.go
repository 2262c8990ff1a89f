package fleet

import "math"

// Exactness returns how many points a query of metrics may have, and how many of those have one right value, or no upper bound.
func Exactness(q Query, h History) (points, exact, unbounded int) {
	for _, bounds := range q.(*metricQuery).bounds(h).groups {
		for _, b := range bounds {
			if b.presence == Absent {
				continue
			} else if points++; b.presence == Certain && b.low == b.high {
				exact++
			} else if math.IsInf(b.high, 1) {
				unbounded++
			}
		}
	}
	return points, exact, unbounded
}

// Shrink leaves each instance its common families, and has half of the pods end within some seconds.
func (f *Fleet) Shrink(seconds int) {
	for _, s := range f.services {
		s.families = s.families[:commonFamilies]
		for _, in := range s.instances {
			in.age = podSeconds - 1 - in.age%(2*seconds)
		}
	}
}
