package fleet

import "math"

// The mixed form of the fleet has the standard one's series, but they arrive as real ones do.
//
//   - Two hosts in five send them by OTLP, and two by a pair of Prometheus servers, whose copies of a scrape travel in different writes.
//   - One instance in eight crashes every few minutes, which resets its counters.
//   - A scrape that fails leaves staleness markers, and so does a pod that ends.
//
// Pail promises that a pair answers exactly as its first server would if neither missed anything, and that the second fills the
// first's gaps. It does not promise how it joins servers that scrape at different moments. So a staggered pair misses nothing, and
// only an aligned pair, whose samples are equal, has a server that is late or down. Near a write of a pair that is overdue or
// was given up, its series may have any value.

// sender is how a host's metrics reach Pail.
type sender int

const (
	standardSender sender = iota
	loneServer
	otlpSender
	// The second server of a staggeredPair scrapes a few seconds before the first.
	staggeredPair
	// The servers of an alignedPair have the target's own timestamps.
	alignedPair
)

const (
	crashingShare = 0.125
	failedShare   = 0.005 // of scrapes
	// The first server of an aligned pair is down for downSeconds in every downEvery.
	downSeconds, downEvery = 50, 400
	// failoverReach is how far from a failover a pair's samples can differ from its first server's.
	failoverReach = 7 * scrapeSeconds

	replicaLabel = "__replica__"
	// unsent is the second of a write that does not exist.
	unsent = math.MinInt32
)

var (
	serverNames = [...]string{"prom-0", "prom-1"}
	staleMarker = math.Float64frombits(0x7ff0000000000002)
)

func (f *Fleet) mix(repeated float64) {
	f.mixed, f.repeated = true, repeated
	senders := []sender{staggeredPair, otlpSender, alignedPair, loneServer, otlpSender}
	for _, h := range f.hosts {
		h.sender = senders[h.index%len(senders)]
		for _, in := range h.instances {
			if r := in.key.with(5); r.float() < crashingShare {
				in.crashEvery = 120 + r.intn(600)
			}
		}
	}
}

func (h *host) isPair() bool { return h.sender >= staggeredPair }

// lead returns by how many seconds the second server scrapes before the first.
func (h *host) lead() int {
	if h.sender != staggeredPair {
		return 0
	}
	return 1 + h.rotation%3
}

// process returns which of its pod's processes an instance runs at that pod's age, and for how long it has.
func (in *instance) process(podAge int) (number, age int) {
	if in.crashEvery == 0 {
		return 0, podAge
	}
	return podAge / in.crashEvery, podAge % in.crashEvery
}

// fails reports whether the scrape of a family at a second does.
func (in *instance) fails(f *family, second int) bool {
	return in.host.sender != standardSender && in.key.with(6).with(f.id).with(second).unit() < failedShare
}

// isNewPod reports whether a scrape at a second is the first of its pod.
func (in *instance) isNewPod(second int) bool {
	_, age := in.pod(second)
	return age < scrapeSeconds
}

// copySent returns the second whose write carries the second server's copy of a scrape.
func (h *host) copySent(second int) int {
	switch h.sender {
	case staggeredPair:
		return second - h.lead()
	case alignedPair:
		return second + 1
	}
	return unsent
}

// firstIsDown reports whether the first server of a pair makes no scrape at a second.
func (h *host) firstIsDown(second int) bool {
	return h.sender == alignedPair && (second+downEvery+int(h.phaseMs))%downEvery < downSeconds
}

// pairScrape returns the presence of a scrape in a pair's series. A marker ends that at once only if both servers have sent it.
func (in *instance) pairScrape(f *family, first Presence, second int, marker bool, h History) Presence {
	other := h.of(Metrics, in, in.host.copySent(second))
	switch {
	case marker && first != other:
		return Possible
	case in.host.sender == staggeredPair:
		return first
	case in.isLoneCopy(second, h):
		other = min(other, Possible)
	case other != Certain && in.mayLookSlower(f, second, h):
		first = min(first, Possible)
	}
	return max(first, other)
}

// isLoneCopy reports whether a scrape may be the only one that the second server has of its pod.
// That says nothing of the interval, so it can be taken for a copy of the first server's next.
func (in *instance) isLoneCopy(second int, h History) bool {
	begins := in.isNewPod(second) || in.host.copySent(second-scrapeSeconds) < 0
	return begins && h.of(Metrics, in, in.host.copySent(second+scrapeSeconds)) != Certain
}

// mayLookSlower reports whether the first server may lack the scrape before some second's, and have earlier ones, but no two in a row.
// It then seems to scrape half as often as the second, which Pail uses in its place.
func (in *instance) mayLookSlower(f *family, second int, h History) bool {
	pod, _ := in.pod(second)
	presence := func(ago int) Presence {
		then := second - ago*scrapeSeconds
		if generation, _ := in.pod(then); generation != pod {
			return Absent
		}
		return h.of(Metrics, in, in.scrapeSent(f, then))
	}
	if presence(1) == Certain {
		return false
	}
	hasEarlier := false
	for ago := 2; ago < failoverReach/scrapeSeconds; ago++ {
		if presence(ago) == Certain && presence(ago+1) == Certain {
			return false
		}
		hasEarlier = hasEarlier || presence(ago) != Absent
	}
	return hasEarlier
}

// standsIn reports whether the second server's copy of a series' first scrape may be shown while the first server's is on its way.
func (in *instance) standsIn(f *family, first Presence, second int, h History) bool {
	before := second - scrapeSeconds
	return in.host.sender == staggeredPair && first != Certain && h.of(Metrics, in, in.host.copySent(second)) != Absent &&
		!in.fails(f, second) && (before < 0 || in.isNewPod(second) || in.fails(f, before))
}

// appendFailovers appends the seconds, from one scrape's to some last, at which a pair's series may fail over in a way
// that has no one right answer. Those are the scrapes that a server which should miss none may lack, though a later one has been sent.
func (in *instance) appendFailovers(dst []int, f *family, second, last int, h History) []int {
	known := len(dst)
	for ; second <= last; second += scrapeSeconds {
		first, other := h.of(Metrics, in, in.scrapeSent(f, second)), h.of(Metrics, in, in.host.copySent(second))
		if first != Absent || other != Absent {
			known = len(dst)
		}
		firstLacks := in.host.sender == staggeredPair && first != Certain && second >= 0
		if firstLacks || other != Certain && in.host.copySent(second) >= 0 {
			dst = append(dst, second)
		}
	}
	return dst[:known]
}
