package query

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/model/histogram"

	"pail/internal/metrics/series"
	"pail/internal/metrics/sources"
)

// Several processes may send deltas to one series. What each delta weighs in a window depends on the others of its process.

const (
	// leeway is the part of an interval by which the next may be early or late, as in PromQL's rate.
	leeway = 0.1
	// mostGuesses is how many deltas are looked at to find the one that another follows roughly. With more, each is a small part of the sum.
	mostGuesses = 64
)

// timeline is the deltas of one series, and a window on them.
type timeline struct {
	all, window []delta // in order
	after, end  int64   // of the window
	chains      []chain
	open        []int // those chains that no delta of the window goes on with exactly
}

type delta struct {
	series.Delta
	f float64
	h *histogram.FloatHistogram
	// hidden says that the series' sample of that time is not made of it, as when a histogram displaces a float.
	hidden bool
	// previous ends just where it begins, and next begins just where it ends. Either may be nil.
	previous, next *delta
	// long, unless it is zero, is the length of one that claims more than sources.Reach. longPrevious is its previous one, if that is long too.
	long         float64
	longPrevious *delta

	chain  int
	weight float64
}

// chain is some deltas of a window that follow each other, as one process sends them.
type chain struct {
	first, last *delta
	longest     float64 // of the lengths before the last
	lastStep    float64 // from the end of the delta before the last, or zero
	// broken says that it has a gap, as when a sender leaves out the intervals in which nothing happened.
	broken bool
}

// interval does not go by the last delta alone, whose process may have been frozen.
func (c *chain) interval() float64 {
	if c.first != c.last {
		return c.longest
	}
	return cmp.Or(c.last.previous, c.last).Length
}

// since returns the milliseconds from some time to the delta's start.
func (d *delta) since(t int64) float64 { return float64(d.T-t) - d.Length }

// begin gives each delta, if it can, one that ends within a millisecond of its start and that no other has been given.
func (l *timeline) begin(deltas []series.Delta) {
	type end struct {
		t       int64
		follows bool
	}
	free := map[end][]*delta{}
	l.all = slices.Grow(l.all[:0], len(deltas))[:len(deltas)]
	for i := range deltas {
		one := &l.all[i]
		*one = delta{Delta: deltas[i]}
		if one.Length > sources.Reach {
			one.long = one.Length
		}
		early, late := one.T-int64(math.Ceil(one.Length)), one.T-int64(one.Length)
		for _, at := range [...]end{{late, true}, {early, true}, {late, false}, {early, false}} {
			if waiting := free[at]; len(waiting) > 0 && one.Length > 0 && (one.long == 0 || waiting[0].long > 0) {
				one.previous, waiting[0].next = waiting[0], one
				if free[at] = waiting[1:]; len(waiting) == 1 {
					delete(free, at)
				}
				break
			}
		}
		if one.long > 0 {
			one.longPrevious, one.previous, one.Length = one.previous, nil, 0
		}
		at := end{one.T, one.previous != nil}
		free[at] = append(free[at], one)
	}
}

// upTo returns how many deltas end at or before some time.
func (l *timeline) upTo(t int64) int {
	return sort.Search(len(l.all), func(i int) bool { return l.all[i].T > t })
}

func (l *timeline) moveTo(after, width int64) {
	for i := range l.window { // a query that begins here has believed none of them
		if one := &l.window[i]; one.long > 0 {
			one.previous, one.Length = nil, 0
		}
	}
	l.after, l.end = after, after+width
	l.window = l.all[l.upTo(l.after):l.upTo(l.end)]
	for i := range l.window {
		if one := &l.window[i]; one.long > 0 {
			l.judgeLong(one)
		}
	}
}

// judgeLong believes a long delta's start only if the window has another long one just before or after it. Some senders give
// the start of their process instead, and only some queries would read far enough to see that. Otherwise it counts whole where it ends.
func (l *timeline) judgeLong(d *delta) {
	if d.longPrevious != nil && d.longPrevious.T > l.after {
		d.previous = d.longPrevious
	}
	if d.previous != nil || l.followed(d) && d.next.long > 0 {
		d.Length = d.long
	}
}

// hasLoneLong reports whether a long delta counts whole, and no neighbour in the window shows that this is right.
func (l *timeline) hasLoneLong() bool {
	return slices.ContainsFunc(l.window, func(d delta) bool { return d.long > d.Length && !l.followed(&d) })
}

// followed does not look beyond the window, since another query may not see that far.
func (l *timeline) followed(d *delta) bool { return d.next != nil && d.next.T <= l.end }

// link puts each delta in the chain of its previous one. If it has none, it takes the open chain
// that ended nearest to its start, and not much after that.
func (l *timeline) link() {
	l.chains, l.open = l.chains[:0], l.open[:0]
	for i := range l.window {
		one := &l.window[i]
		one.chain, one.weight = len(l.chains), 0
		gap := 0.0
		if one.previous == nil {
			one.chain, gap = l.takeNearest(one)
		} else if one.previous.T > l.after {
			one.chain = one.previous.chain
		}
		if one.chain == len(l.chains) {
			l.chains = append(l.chains, chain{first: one})
		} else {
			c := &l.chains[one.chain]
			c.longest = max(c.longest, c.last.Length)
			c.lastStep = float64(one.T - c.last.T)
		}
		c := &l.chains[one.chain]
		c.last, c.broken = one, c.broken || gap > leeway*one.Length
		if !l.followed(one) && len(l.open) < mostGuesses {
			l.open = append(l.open, one.chain)
		}
	}
}

// takeNearest returns the number of a new chain if no open one fits.
func (l *timeline) takeNearest(d *delta) (chain int, gap float64) {
	nearest := -1
	for i, c := range l.open {
		if own := d.since(l.chains[c].last.T); own >= -leeway*d.Length && (nearest < 0 || math.Abs(own) < gap) {
			nearest, gap = i, math.Abs(own)
		}
	}
	if nearest < 0 {
		return len(l.chains), 0
	}
	chain = l.open[nearest]
	l.open = slices.Delete(l.open, nearest, nearest+1)
	return chain, gap
}

// goesOn reports whether a delta's process had been reporting before it.
func (l *timeline) goesOn(d *delta) bool {
	if d.previous != nil || d.Length > sources.Reach {
		return true
	}
	near := l.all[l.upTo(d.T-int64((1+leeway)*d.Length)-1):]
	for i := 0; i < min(len(near), mostGuesses) && d.since(near[i].T) >= -leeway*d.Length && near[i].T < d.T; i++ {
		if !l.followed(&near[i]) {
			return true
		}
	}
	return false
}

// overdue returns by how much the delta after a chain's last is late at the window's end.
func (l *timeline) overdue(c *chain) float64 { return float64(l.end-c.last.T) - c.last.Length }

// runsThrough reports whether a chain had begun when the window began, went on without a gap, and had no delta due when that ended.
// A little lateness is excused, since a point takes time to arrive.
func (l *timeline) runsThrough(c *chain) bool {
	overdue := l.overdue(c)
	// One that was due in just the window's last millisecond has been left out, unless it has come since.
	leftOut := overdue == 0 && (c.last.next == nil || float64(c.last.next.T-l.end) >= leeway*c.last.Length)
	return !c.broken && c.first.since(l.after) <= leeway*c.first.Length && !leftOut && overdue < leeway*c.last.Length
}

// weighAll counts each delta once. But a chain that runs through both edges of the window has seldom covered just the window's time.
// What it has covered too much is taken from its first delta, which began before the window. If it has covered
// too little, by no more than an interval, it is scaled up, provided that its process had been reporting before.
func (l *timeline) weighAll() {
	width := float64(l.end - l.after)
	for i := range l.window {
		one := &l.window[i]
		c := &l.chains[one.chain]
		one.weight = 1
		switch covered := -c.first.since(c.last.T); {
		case !l.runsThrough(c):
		case covered > width && one == c.first:
			one.weight = (one.Length - (covered - width)) / one.Length
		case covered < width && width-covered <= (1+2*leeway)*c.interval() && l.goesOn(c.first):
			one.weight = width / covered
		}
	}
}

// weighLast counts, for each second, the last delta of each chain that was not due by the time of the latest.
// As PromQL goes by the last two points, a delta stands for all the time since the one before, if it claims less.
// One whose process had been reporting may be a little late. Those without a length go by the time since the one before.
func (l *timeline) weighLast() {
	latest := l.window[len(l.window)-1].T
	if first := l.upTo(latest-1) - l.upTo(l.after); first > 0 {
		for i := first; i < len(l.window) && l.window[i].Length == 0; i++ {
			l.window[i].weight = 1000 / float64(latest-l.window[first-1].T)
		}
	}
	for i := range l.chains {
		c := &l.chains[i]
		length := c.last.Length
		if length > 0 && (float64(latest-c.last.T) < length || l.overdue(c) < leeway*length && l.goesOn(c.last)) {
			c.last.weight = 1000 / max(length, c.lastStep)
		}
	}
}
