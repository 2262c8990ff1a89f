package fleet

import "math"

const scrapeSeconds = 15

// slot returns the second, modulo scrapeSeconds, in which an instance's i-th family is read.
func (in *instance) slot(i int) int {
	return ((in.offset+in.service.offsets[i])*scrapeSeconds/in.host.series + in.host.rotation) % scrapeSeconds
}

func slotOf(second int) int { return (second%scrapeSeconds + scrapeSeconds) % scrapeSeconds }

// scrapeSent returns the second whose write carries a family's samples of a second. Of a pair, those are the first server's.
func (in *instance) scrapeSent(f *family, second int) int {
	if in.host.firstIsDown(second) {
		return unsent
	} else if in.host.sender != staggeredPair && in.key.with(2).with(f.id).with(second).unit() < lateShare {
		return second + lateSeconds
	}
	return second
}

// targetValues returns those of the targetLabels, for the pod that runs at a second.
func (in *instance) targetValues(second int) [len(targetLabels)]string {
	generation, _ := in.pod(second)
	s, h := in.service, in.host
	return [...]string{"prod-us-east-1", in.address, s.name, s.namespace, h.name, in.podName(generation), h.zone}
}

// encodeTarget returns each of the targetLabels of the pod that runs at a second, encoded. A pair's label comes with the first.
func (in *instance) encodeTarget(second, server int) (labels [len(targetLabels)][]byte) {
	m, start := message{make([]byte, 0, 320)}, 0
	if in.host.isPair() {
		m.label(replicaLabel, serverNames[server])
	}
	for i, value := range in.targetValues(second) {
		m.label(targetLabels[i], value)
		labels[i], start = m.b[start:], len(m.b)
	}
	return labels
}

// scraped is what one server has of one family at one time.
type scraped struct {
	family *family
	server int
	// podAt is a second at which the pod ran.
	podAt  int
	ms     int64
	values []float64
	// marks says that the values are staleness markers.
	marks bool
}

// eachScraped visits the instance's part of a write. Late samples come first, as series want them in order.
func (f *Fleet) eachScraped(in *instance, sent int, visit func(*scraped)) {
	s, h := &scraped{values: make([]float64, 0, 160)}, in.host
	read := func(second int, marks bool) {
		s.podAt, s.marks = second, marks
		s.values = in.appendValues(s.values[:0], s.family, second)
		for i := 0; marks && i < len(s.values); i++ {
			s.values[i] = staleMarker
		}
		visit(s)
	}
	scrapes := []struct{ second, server int }{{sent - lateSeconds, 0}, {sent, 0}, {sent - h.copySent(0), 1}}
	if !h.isPair() {
		scrapes = scrapes[:2]
	}
	for _, scrape := range scrapes {
		second := scrape.second
		s.server, s.ms = scrape.server, f.dueMs(h, second-scrape.server*h.lead())
		for i, fam := range in.service.families {
			if in.slot(i) != slotOf(second) || s.server == 0 && in.scrapeSent(fam, second) != sent {
				continue
			}
			if s.family = fam; f.mixed && in.isNewPod(second) {
				read(second-scrapeSeconds, true)
			}
			read(second, in.fails(fam, second))
		}
	}
}

// appendSamples appends the instance's part of a write.
func (f *Fleet) appendSamples(m *message, in *instance, sent int) (rows int) {
	var target [len(targetLabels)][]byte
	var podAt, server int // of the target
	f.eachScraped(in, sent, func(s *scraped) {
		rows += len(s.values)
		if in.host.sender == otlpSender {
			m.scoped(in, s.podAt, "app.meter", func() int {
				f.otlpMetric(m, in, s)
				return len(s.values)
			})
			return
		}
		if target[0] == nil || s.podAt != podAt || s.server != server {
			podAt, server = s.podAt, s.server
			target = in.encodeTarget(podAt, server)
		}
		for j, value := range s.values {
			m.timeSeries(&s.family.series[j], &target, value, s.ms)
		}
	})
	return rows
}

func (m *message) timeSeries(s *series, target *[len(targetLabels)][]byte, value float64, ms int64) {
	outer := m.open(1)
	for i, label := range target {
		m.b = append(append(m.b, s.gaps[i]...), label...)
	}
	m.b = append(m.b, s.gaps[len(target)]...)
	sample := m.open(2)
	if value != 0 {
		m.fixed64(1, math.Float64bits(value))
	}
	m.varint(2, uint64(ms))
	m.close(sample)
	m.close(outer)
}

// appendValues appends the value of each of a family's series at a second.
// None is negative, and within one process's life no counter falls.
func (in *instance) appendValues(dst []float64, f *family, second int) []float64 {
	generation, age := in.pod(second)
	process, age := in.process(age)
	pod, scrape := in.key.with(3).with(generation+process<<20).with(f.id), age/scrapeSeconds
	kin := in.service.key.with(2).with(f.id) // replicas of a service are about equally busy
	if f.shape == histogram {
		for i := 0; i < len(f.series); i += histogramSeries {
			dst = appendHistogram(dst, pod.with(i), kin.with(i), scrape)
		}
		return dst
	}
	for i := range f.series {
		dst = append(dst, f.value(pod.with(i), kin.with(i).unit(), scrape))
	}
	return dst
}

// value computes a series' sample. busy, in [0, 1), sets its magnitude.
func (f *family) value(key rng, busy float64, scrape int) float64 {
	switch f.shape {
	case eventCounter:
		if busy < 0.2 {
			return 0
		}
		return math.Floor(eventRate(busy) * progress(key, scrape))
	case secondsCounter:
		return math.Floor((5+900*busy*busy)*progress(key, scrape)) / 100
	case byteCounter:
		return math.Floor(1400 * eventRate(busy) * progress(key, scrape))
	case levelGauge:
		return math.Floor(60 * busy * busy * busy * (wave(key, scrape) + 0.5*key.with(scrape).unit()))
	case memoryGauge:
		return 4096 * math.Floor((500+1e5*busy*busy)*(1+0.3*wave(key, scrape)+0.02*key.with(scrape).unit()))
	case ratioGauge:
		return busy * (0.8*wave(key, scrape) + 0.2*key.with(scrape).unit())
	}
	if f.id == upFamily {
		return 1
	}
	return float64(int(8) << int(busy*10))
}

// eventRate spreads events per scrape over six orders of magnitude, from 0.01.
func eventRate(busy float64) float64 {
	return 0.01 * float64(int(1)<<int(busy*20))
}

// wave drifts within [0, 1), by at most 1/16 a scrape.
func wave(key rng, scrape int) float64 {
	scrape += int(key & 15)
	from, to := (^key).with(scrape/16).unit(), (^key).with(scrape/16+1).unit()
	return from + (to-from)*float64(scrape%16)/16
}

// progress grows by about 1 a scrape, unevenly, and by at least 0.1.
func progress(key rng, scrape int) float64 {
	return float64(scrape) + 5*wave(key, scrape) + 0.55*key.with(scrape).unit()
}

// appendHistogram appends cumulative buckets, their sum and their count. Each
// bucket counts on its own, and those far from the usual latency count rarely.
func appendHistogram(dst []float64, key, kin rng, scrape int) []float64 {
	rate, usual := eventRate(0.2+0.8*kin.unit()), int(kin&0xff)%6
	count, sum, latency := 0.0, 0.0, 0.0031
	for i := range bucketBounds {
		distance := min(max(i-usual, usual-i), 8)
		n := math.Floor(rate / float64(int(1)<<(distance*(distance+1)/2)) * progress(key.with(i), scrape))
		count, sum = count+n, sum+n*latency*(1+0.2*key.with(i).unit())
		latency *= 2.2
		dst = append(dst, count)
	}
	return append(dst, sum, count)
}
