package tail

import (
	"cmp"
	"math"
	"slices"

	"pail/internal/base/keys"
	"pail/internal/base/wire"
	"pail/internal/metrics/series"
)

const (
	// LoaderBytes is about the most that a Loader holds.
	LoaderBytes = 2 * maxBatchBytes
	// maxBatchBytes bounds the labels and points that are installed in one go.
	maxBatchBytes = 4 << 20
	loadedBytes   = 64
	// Parts with fewer points than this, as a flush leaves them, are joined. Copied one by one
	// they would take several times the memory, and as many times longer to scan.
	longPart = 32
)

// Loader copies compacted points from blocks into a tail's runs. Several may work at once.
type Loader struct {
	// From and Last are the times of the first and the last point that are wanted.
	From, Last int64

	tail   *Tail
	latest int64 // the time of the last point that is not too far ahead
	slack  int64 // how far before From a part may begin and be left as it is
	// lists means that only the last time of each series is wanted.
	lists bool

	// The batch is series of one family. Their sets and their encoded parts are in data.
	family  series.Family
	jobKeys keys.Range
	batch   []loaded
	data    wire.Writer

	current  loaded
	count    int           // of the current series' points so far
	short    series.Points // of its parts that are yet to be joined
	cut      series.Points
	codec    series.Codec
	pairs    []series.Pair
	splitter series.Splitter
	writer   runWriter
	last     lastWriter
}

// loaded is a series whose set is Loader.data from start up to parts, and whose parts follow up to end.
type loaded struct {
	id                series.StrandID
	at                place
	start, parts, end int
	span              gap
}

// RecentLoader returns a Loader of the points from a time on that the tail was not given. It ends with Finish.
func (t *Tail) RecentLoader(from int64) *Loader {
	return t.newLoader(from, t.cold.Load())
}

func (t *Tail) newLoader(from, end int64) *Loader {
	return &Loader{From: from, Last: before(end), tail: t, latest: t.now() + aheadSpan, current: loaded{span: noGap}}
}

// Warmed notes that all points from a time on have been loaded, which DropUnasked must have returned.
func (t *Tail) Warmed(from int64) { t.cold.Store(min(t.cold.Load(), from)) }

// OlderLoader returns a Loader of what a warmed tail lacks for some askings: of any names, or of one whole stream.
func (t *Tail) OlderLoader(askings ...*Asking) *Loader {
	lacks := t.cold.Load()
	for _, a := range askings {
		lacks = max(lacks, a.kept)
	}
	l := t.newLoader(raise(&t.dropped, t.Horizon()), lacks)
	l.slack = sealAfter
	l.lists = askings[0].All && askings[0].Stream == series.Samples
	return l
}

// before returns the time that precedes t. The two ends of time stay as they are.
func before(t int64) int64 {
	if t == math.MinInt64 || t == math.MaxInt64 {
		return t
	}
	return t - 1
}

// Begin begins a series, and reports whether the tail wants it. It is quickest if families come whole.
func (l *Loader) Begin(f *series.Family, jobKeys keys.Range, id series.StrandID, set []byte) bool {
	if !l.tail.keys.Contains(series.Key(jobKeys, id.ID)) {
		return false
	}
	l.endSeries()
	if *f != l.family || l.full() {
		l.installBatch()
		l.family = *f
	}
	l.jobKeys = jobKeys
	l.count = 0
	l.beginSeries(id, set)
	return true
}

func (l *Loader) full() bool { return len(l.data.B)+loadedBytes*len(l.batch) >= maxBatchBytes }

func (l *Loader) beginSeries(id series.StrandID, set []byte) {
	start := len(l.data.B)
	l.data.B = append(l.data.B, set...)
	l.current = loaded{id: id, start: start, parts: len(l.data.B), span: noGap}
}

// Add takes some points of the series.
func (l *Loader) Add(p *series.Part) error {
	if l.lists {
		return l.noteLast(p)
	}
	if l.full() {
		l.makeRoom()
	}
	if p.MinTime < l.From-l.slack || p.MaxTime > min(l.Last, l.latest) {
		return l.addCut(p)
	}
	span := gap{p.MinTime, p.MaxTime}
	if !l.admits(p.Len(), span) {
		return nil
	}
	if p.Len() < longPart && !p.HasBlobs() {
		return p.Decode(&l.codec, &l.short)
	}
	l.joinShort()
	l.addEncoded(p.Encoded, span)
	return nil
}

// noteLast leaves in the series' span the time of its last point that is wanted.
func (l *Loader) noteLast(p *series.Part) error {
	last := p.MaxTime
	if last > l.Last {
		times, err := p.Timeline.Decode(p.Times)
		if err != nil {
			return err
		}
		wanted, _ := slices.BinarySearch(times, l.Last+1)
		if wanted == 0 {
			return nil
		}
		last = times[wanted-1]
	}
	l.current.span = l.current.span.join(gap{last, last})
	return nil
}

// makeRoom installs the batch in the middle of a series.
func (l *Loader) makeRoom() {
	current := l.current
	set := slices.Clone(l.data.B[current.start:current.parts])
	l.endSeries()
	l.installBatch()
	l.beginSeries(current.id, set)
}

// admits counts some points, and leaves them to the blocks if the series has too many.
func (l *Loader) admits(points int, span gap) bool {
	l.count += points
	if l.count > maxRunPoints {
		l.tail.gaps.add(l.family.Tenant, l.family.Job, span)
	}
	return l.count <= maxRunPoints
}

// addCut adds what is wanted of a part that reaches outside the wanted time.
func (l *Loader) addCut(p *series.Part) error {
	l.cut.Reset()
	if err := p.Decode(&l.codec, &l.cut); err != nil {
		return err
	}
	l.tail.gaps.add(l.family.Tenant, l.family.Job, gapOf(l.cut.Between(l.latest+1, l.Last)))
	wanted := l.cut.Between(l.From, min(l.Last, l.latest))
	switch {
	case !l.admits(wanted.Len(), gapOf(wanted)):
	case len(wanted.Blobs) == 0 && wanted.Len() < longPart:
		l.short.Append(wanted)
	default:
		l.joinShort()
		l.addPoints(wanted)
	}
	return nil
}

func (l *Loader) joinShort() {
	l.short.Normalize()
	l.addPoints(l.short)
	l.short.Reset()
}

func (l *Loader) addPoints(points series.Points) {
	for points.Len() > 0 {
		part := points.Cut()
		l.addEncoded(l.codec.Encode(part), gapOf(part))
	}
}

func (l *Loader) addEncoded(e series.Encoded, span gap) {
	l.data.Bytes(e.Times)
	l.data.Bytes(e.Values)
	l.current.span = l.current.span.join(span)
}

func (l *Loader) endSeries() {
	l.joinShort()
	l.current.end = len(l.data.B)
	if l.current.span != noGap {
		l.batch = append(l.batch, l.current)
	} else {
		l.data.B = l.data.B[:l.current.start]
	}
}

// Finish makes all that was added visible to scans.
func (l *Loader) Finish() {
	l.endSeries()
	l.installBatch()
}

// installBatch gives one sealed run to each group that has series of the batch.
func (l *Loader) installBatch() {
	if len(l.batch) == 0 {
		return
	}
	s := l.tail.keepService(l.family.Tenant, l.family.Job, l.jobKeys)
	defer s.upkeep.Unlock()
	var f *family
	for some := range slices.Chunk(l.batch, groupSize) {
		f = l.findPlaces(s, some)
	}
	slices.SortFunc(l.batch, func(a, b loaded) int { return cmp.Compare(a.at, b.at) })
	for rest := l.batch; len(rest) > 0; {
		group := rest[0].at.group()
		n := 1
		for n < len(rest) && rest[n].at.group() == group {
			n++
		}
		if l.lists {
			l.installLast(s, f, group, rest[:n])
		} else {
			l.install(s, f, group, l.runOf(rest[:n]))
		}
		rest = rest[n:]
	}
	l.batch = l.batch[:0]
	l.data.B = l.data.B[:0]
}

func (l *Loader) findPlaces(s *service, batch []loaded) *family {
	s.mu.Lock()
	defer s.mu.Unlock()
	before := s.bytes
	f := l.tail.family(s, l.family.Stream, []byte(l.family.Name))
	at := nowhere
	l.splitter.Reset()
	notePair := func(place int, p series.Pair) {
		if place == len(l.pairs) {
			l.pairs = append(l.pairs, p)
		}
		l.pairs[place] = p
	}
	for i := range batch {
		one := &batch[i]
		at = f.find(one.id, at+1)
		if at == nowhere {
			count := l.splitter.Next(l.data.B[one.start:one.parts], notePair)
			at = s.create(f, one.id, func(in *symbols) []uint32 { return in.numbersOf(l.pairs[:count]) })
		}
		one.at = at
	}
	l.tail.bytes.Add(s.bytes - before)
	return f
}

// runOf returns a list of one run, with the parts of some series of one group.
func (l *Loader) runOf(batch []loaded) []run {
	l.writer.reset()
	for i := range batch {
		one := &batch[i]
		l.writer.cover(one.span)
		for parts := l.data.B[one.parts:one.end]; len(parts) > 0; {
			var e series.Encoded
			e.Times, parts = nextBytes(parts)
			e.Values, parts = nextBytes(parts)
			l.writer.addEncoded(one.at.slot(), e)
		}
	}
	return l.writer.finish(nil, 0, sealed)
}

func (l *Loader) installLast(s *service, f *family, index int, batch []loaded) {
	s.mu.Lock()
	defer s.mu.Unlock()
	g := f.groups[index]
	l.last.reset(g)
	for i := range batch {
		l.last.note(batch[i].at.slot(), batch[i].span.last)
	}
	bytes := int64(8 * (cap(l.last.lastTimes) - cap(g.last)))
	g.last = l.last.lastTimes
	s.bytes += bytes
	l.tail.bytes.Add(bytes)
}

// install puts a run before the others, since the newest blocks are loaded first.
func (l *Loader) install(s *service, f *family, index int, runs []run) {
	bytes := int64(cap(runs[0].data)) + runBytes
	s.mu.Lock()
	defer s.mu.Unlock()
	g := f.groups[index]
	g.runs = slices.Concat(runs, g.runs)
	g.sheet.dropIfBefore(runs[0].maxTime)
	s.bytes += bytes
	l.tail.bytes.Add(bytes)
}
