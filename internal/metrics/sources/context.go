package sources

import (
	"maps"
	"math"
	"slices"
	"unsafe"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"pail/internal/metrics/series"
)

// What becomes of a point may depend on its neighbours: whether another server scraped just before, whether its sender went on.
// A query must decide that in the same way wherever its span ends. So a series of such points is put off, and read again
// with a margin on both sides of the span.

// Like all times in this package, these are in milliseconds.
const (
	lookback     = 5 * 60_000 // PromQL's usual one
	narrowMargin = 4 * 60_000
	wideMargin   = 6 * lookback
)

// Reach is the furthest that any query looks beyond its span.
const Reach = wideMargin

// putOff is the series that the next scan reads again.
type putOff struct {
	margins []marginOf
	stored  []series.StoredKey // of the same series
	names   map[string]bool
	widest  int64
	largest int // how many of them one family has held
}

// marginOf is that of one series. A query may have very many, so it is small.
type marginOf struct {
	seriesKey
	margin int32
}

// seriesKey is a hash of a series' labels.
type seriesKey [3]uint32

func (m marginOf) compare(key seriesKey) int { return slices.Compare(m.seriesKey[:], key[:]) }

const putOffBytes = 2*int(unsafe.Sizeof(marginOf{})) + 2*8 // for each series, in a list that grows

func (p *putOff) join(other putOff) {
	if p.names == nil {
		p.names = map[string]bool{}
	}
	maps.Copy(p.names, other.names)
	p.margins, p.stored = append(p.margins, other.margins...), append(p.stored, other.stored...)
	p.widest, p.largest = max(p.widest, other.widest), max(p.largest, other.largest)
}

// margin returns that of a series, or zero. The margins must be in order.
func (p *putOff) margin(key seriesKey) int64 {
	if at, found := slices.BinarySearchFunc(p.margins, key, marginOf.compare); found {
		return int64(p.margins[at].margin)
	}
	return 0
}

// slices returns how many scans read the series again. A family is held until it ends, and the margin multiplies its points.
// So a large one is read in as many slices, and each then holds about what the selector's own span does.
func (p *putOff) slices(s series.Selector) int {
	const fewSeries, most = 2048, 8
	growth := 1 + 2*float64(p.widest)/max(float64(s.MaxTime)-float64(s.MinTime), 1)
	return min(1+p.largest/fewSeries, int(math.Round(min(growth, most))))
}

// selector returns the one that reads the series again.
func (p *putOff) selector(s series.Selector) series.Selector {
	s.Needs = nil // they are known by all their labels
	s.MinTime, s.MaxTime = widened(s, p.widest)
	if names := slices.Collect(maps.Keys(p.names)); len(names) == 1 {
		s.Matchers = withName(s.Matchers, names[0])
	}
	return s
}

func widened(s series.Selector, margin int64) (minTime, maxTime int64) {
	return max(s.MinTime, math.MinInt64+margin) - margin, min(s.MaxTime, math.MaxInt64-margin) + margin
}

func withName(matchers []*labels.Matcher, name string) []*labels.Matcher {
	return append(slices.Clip(matchers), labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, name))
}

// key returns the hash of the labels of the series whose set is r.set.
func (r *reading) key() seriesKey {
	r.spelled = append(series.AppendFamily(r.spelled[:0], r.name, r.job), r.set...)
	hash := xxh3.Hash128(r.spelled)
	return seriesKey{uint32(hash.Hi >> 32), uint32(hash.Hi), uint32(hash.Lo)}
}

// putOff has the series whose set is r.set read again with at least some margin, or else the widest. It is read three times at most.
func (r *reading) putOff(wanted int64, stored series.StoredKey) error {
	if r.margin > 0 {
		wanted = wideMargin
	}
	margin := marginFor(wanted)
	r.later.join(putOff{margins: []marginOf{{r.key(), int32(margin)}}, stored: []series.StoredKey{stored}, widest: margin})
	r.later.names[r.name] = true
	return r.hold(0)
}

// marginFor leaves some slack, so that a second reading mostly suffices.
func marginFor(wanted int64) int64 { return min(max(wanted+wanted/3, narrowMargin), wideMargin) }

// marginScrapes is how many scrapes of a server can bear on a point.
const marginScrapes = 2*evenReach + 2

// wantedMargin returns the margin that a series needs, to judge by what has been read of its strands. Some of those reach into the span.
func (r *reading) wantedMargin(strands, inSpan []strand) (wanted int64) {
	if r.Stream != series.Samples {
		return 0
	}
	if severalSenders(inSpan) {
		return wideMargin
	}
	firstEnd := int64(math.MaxInt64)
	for i := range strands {
		firstEnd = min(firstEnd, last(strands[i].Points))
	}
	for i := range strands {
		s := &strands[i]
		if s.hidesReplica() {
			wanted = max(wanted, r.marginOfReplica(s, firstEnd))
		}
		if s.hasDeltas() {
			wanted = max(wanted, r.marginOfDeltas(s))
		}
	}
	return min(wanted, wideMargin)
}

func (r *reading) marginOfReplica(s *strand, firstEnd int64) int64 {
	if s.hasDeltas() { // the other server's next delta may cover them, however late it ends
		return wideMargin
	}
	// Two servers' counters can be compared only where both have samples.
	if s.Len() < 2 || firstEnd < first(s.Points) {
		return r.margin + 1
	}
	return marginScrapes * ((last(s.Points) - first(s.Points)) / int64(s.Len()+s.between-1))
}

// marginOfDeltas reaches the deltas that those of the span follow.
func (r *reading) marginOfDeltas(s *strand) int64 {
	wanted := int64(1)
	for _, b := range s.Between(r.MinTime, r.MaxTime).Blobs {
		if start := b.T - lengthOf(b)*5/4; start < r.MinTime {
			wanted = max(wanted, r.MinTime-start)
		}
	}
	return wanted
}

func (r *reading) inSpan(t int64) bool { return r.MinTime <= t && t <= r.MaxTime }

// withoutMargin appends the strands that have points in the selector's span, with just those.
func (r *reading) withoutMargin(dst, strands []strand) []strand {
	for _, s := range strands {
		if s.Points = s.Between(r.MinTime, r.MaxTime); s.Len() > 0 {
			dst = append(dst, s)
		}
	}
	return dst
}
