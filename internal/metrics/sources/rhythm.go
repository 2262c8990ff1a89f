package sources

import "slices"

// thin drops a sample beside a failover, if that leaves no gap and there have been too many so far.
// Servers that scrape half an interval apart would otherwise add half a sample at each failover, and again on the way back.
func (r *reading) thin() {
	const unit = 100 // intervals are set in round numbers, which jitter hides
	all := r.chosen
	kept := all[:min(1, len(all))]
	var surplus int64 // by how much the spacings at failovers have been too short
	latest := longBefore.t
	for i := 1; i < len(all); i++ {
		before, s, after := kept[len(kept)-1], all[i], all[min(i+1, len(all)-1)]
		if before.replica == s.replica && s.replica == after.replica {
			kept = append(kept, s)
			continue
		}
		interval := orUsual(min(before.interval, s.interval, after.interval))
		interval = (interval + unit/2) / unit * unit
		if s.t-latest > 2*evenReach*interval { // another query may not see that far back
			if surplus = 0; after.replica < before.replica {
				surplus = interval / 2
			}
		}
		latest = s.t
		lack := func(a, b sample) int64 {
			if a.replica == b.replica || b.t-a.t > 2*interval {
				return 0
			}
			return interval - (b.t - a.t)
		}
		spans := func(a, b sample) bool { return b.t-a.t <= 3*interval/2+max(a.jitter, b.jitter) }
		if i+1 < len(all) && spans(before, after) && 10*(surplus+lack(before, s)+lack(s, after)) > 7*interval {
			continue
		}
		surplus += lack(before, s)
		kept = append(kept, s)
		// Jitter may leave no sample to spare at this failover. One of an earlier failover then goes.
		for j := len(kept) - 2; j > max(len(kept)-2*evenReach, 0) && 10*surplus > 12*interval; j-- {
			if a, b, c := kept[j-1], kept[j], kept[j+1]; (a.replica != b.replica || b.replica != c.replica) && spans(a, c) {
				kept = slices.Delete(kept, j, j+1)
				surplus -= interval
			}
		}
	}
	r.chosen = kept
}

// evenReach is how many samples on each side of a failover share its odd spacing.
const evenReach = 5

// evenOut moves each of a counter's samples around a failover to the mean time of its neighbours, and interpolates its value.
//
// Two replicas scrape at different moments, so one spacing there is up to half an interval too long or short.
// PromQL's rate takes a spacing that is a tenth too long for the end of the series, and would dip by as much as a sixth.
func (r *reading) evenOut() {
	all := r.chosen
	even := append(r.filled[:0], all...)
	done := 0
	for i := 1; i < len(all); i++ {
		a, b := &all[i-1], &all[i]
		if a.replica == b.replica || 20*distance(b.t-a.t, orUsual(b.interval)) <= orUsual(b.interval) || !follows(*a, *b) {
			continue
		}
		for done = max(done, i-evenReach); done < min(i+evenReach, len(all)); done++ {
			even[done] = evened(all, done)
		}
	}
	r.chosen, r.filled = even, all
}

func evened(all []sample, i int) sample {
	s := all[i]
	first, last := i, i
	for i-first < evenReach && follows(*neighbour(all, first-1), all[first]) {
		first--
	}
	for last-i < evenReach && follows(all[last], *neighbour(all, last+1)) {
		last++
	}
	var offsets int64
	reach := min(evenReach, last-first)
	for j := i - reach; j <= i+reach; j++ {
		end := min(max(j, first), last) // beyond which the spacings are mirrored, so that it stays in its place
		offsets += 2*all[end].t - all[2*end-j].t - s.t
	}
	t := s.t + offsets/int64(2*reach+1)
	if t == s.t {
		return s
	}
	next := after(all, t)
	a, b := all[next-1], all[next]
	if v, ok := raised(a.Value, a.Value, b.Value, float64(t-a.t)/float64(b.t-a.t)); ok {
		s.t, s.Value = t, v
	}
	return s
}
