// Package sources makes the series that queries see out of those that are stored.
//
// Ingesters decide nothing about senders. They store what each series.Source sent as a strand of
// its own, and all strands of a series share a shard. Reading then takes four steps:
//
//  1. OTLP senders that ran at the same time get a label that tells them apart (senders.go).
//  2. The strands that are left with equal labels are joined, and deltas are unwrapped (join.go).
//  3. What still looks like the samples of two senders is marked, for a warning (mixed.go).
//  4. Of the replicas of a Prometheus pair, the first counts, and the others fill its gaps (replicas.go, intervals.go).
//
// What becomes of a point depends only on the points near it in time (context.go), and not on the selector's
// span, on when they came or on where they lie. Only the labels of step 1, and the warnings, go by the span.
package sources

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/base/wire"
	"pail/internal/metrics/series"
	"pail/internal/sched"
)

// ErrScattered means that another piece may have strands of a series, because a hidden label was stored as an ordinary one.
var ErrScattered = errors.New("the replicas of a series may be in several pieces")

// AsSent, in a selector's Shown, asks for what series.AsSent stands for. It is no label's bit, so no PromQL can set it.
const AsSent series.Shown = 1 << 7

// AsStored, beside AsSent, also leaves each blob wrapped, so that no delta is added to another.
const AsStored series.Shown = 1 << 6

// Reader reads the series of one piece.
type Reader struct {
	// Stored scans them as they are stored, and Whole reports whether that finds all of a job's.
	Stored series.Spread
	Whole  func(job string) bool
	// Charge is signal.View's.
	Charge func(bytes int64) error
	// Align prepares histograms for adding.
	Align func([]**histogram.FloatHistogram)
}

// Scan visits the series on the selector's workers. If only labels are asked for, it does not tell senders apart. See List.
func (r Reader) Scan(ctx context.Context, s series.Selector, visit series.VisitOn) error {
	first, err := r.begin(ctx, s, nil)
	if err != nil {
		return err
	}
	if s = first.Selector; s.Needs != nil {
		s.Needs = func(p series.Pair) bool { return first.Needs(p) || p.IsSource() }
	}
	s.Rows = s.Rows && first.byKey()
	later, err := first.read(s, visit)
	for err == nil && later.margins != nil {
		bytes := int64(putOffBytes * len(later.margins))
		if err := r.Charge(bytes); err != nil {
			return err
		}
		defer func() { _ = r.Charge(-bytes) }() // giving back cannot fail
		later, err = first.readAgain(later, visit)
	}
	return err
}

// byKey reports whether a series is made of the stored ones that have its key, and is matched as they are.
func (r *reading) byKey() bool { return r.Shown == 0 && r.hidden == nil && r.apart == nil && !r.asSent }

// readAgain reads the series that were put off, a slice of them in each scan.
func (r *reading) readAgain(only putOff, visit series.VisitOn) (later putOff, err error) {
	slices.SortFunc(only.margins, func(a, b marginOf) int { return a.compare(b.seriesKey) })
	r.only = only
	r.slices = only.slices(r.Selector)
	again := only.selector(r.Selector)
	if r.byKey() {
		again.Among = series.KeySetOf(only.stored)
	}
	for r.slice = 0; r.slice < r.slices && err == nil; r.slice++ {
		var more putOff
		more, err = r.read(again, visit)
		later.join(more)
	}
	later.largest *= r.slices
	return later, err
}

// read gives each worker a copy of r, and returns the series that they put off.
func (r *reading) read(s series.Selector, visit series.VisitOn) (later putOff, err error) {
	readings := make([]*reading, max(s.Workers, 1))
	defer func() {
		for _, own := range readings {
			if own != nil {
				later.join(own.later)
				own.release()
			}
		}
	}()
	return putOff{}, r.Stored(r.ctx, s, func(ctx context.Context, worker int, batch series.Batch) error {
		own := readings[worker]
		if own == nil {
			own = new(*r)
			own.visit = func(s *series.Series) error { return visit(own.ctx, worker, s) }
			readings[worker] = own
		}
		own.ctx = ctx
		if s.LabelsOnly {
			return batch(own.takeLabels)
		}
		if err := batch(own.take); err != nil {
			return err
		}
		return own.endFamily()
	})
}

// reading is one worker's part of a scan. It holds those series of one family that may have several strands.
type reading struct {
	Reader
	series.Selector // without the matchers on hidden labels
	ctx             context.Context
	hidden          *series.Filter // of those, or nil
	visit           series.Visit
	sources         map[string]*source // by their pairs
	apart           map[string]bool    // see Apart
	asSent          bool               // see AsSent
	asStored        bool               // see AsStored

	// later is the series that this scan puts off, and only those that the one before it did.
	later, only putOff
	margin      int64 // with which the current series has been read
	// This scan takes one of so many slices of only.
	slice, slices int

	name, job string
	stored    series.StoredKey // of the strand that is being taken
	bySet     map[string]int
	held      []heldSeries
	plain     *series.Points // of the strands that are not packed
	decoded   series.Points  // of the packed strands of one series

	bytes, charged int64
	codec          series.Codec
	set, spelled   []byte
	spanned        []strand // without their margins
	pairs          []series.Pair
	lone, out      series.Series // that is visited, and that is being worked on
	joiner
	chooser
	times, unpacked []series.Float
	unpaired        rhythmOf
}

// heldSeries is the strands that have one set of labels.
type heldSeries struct {
	set     string
	stored  series.StoredKey
	margin  int64
	strands []strand
}

// source is a series.Source, with those hidden labels that its series was written with as ordinary ones.
type source struct {
	series.Source
	written hidden
}

type strand struct {
	*source
	series.Points
	packed []byte // its points, until they are needed, in a large family
	// between counts the points that were left out between its first and its last. See isSurelyPutOff.
	between int
	// shown has the values of the hidden labels that its series gets.
	shown hidden
}

var plainPoints = sync.Pool{New: func() any { return new(series.Points) }}

var noSource = new(source)

func (r Reader) begin(ctx context.Context, s series.Selector, visit series.Visit) (_ *reading, err error) {
	read := &reading{Reader: r, ctx: ctx, visit: visit}
	s.Matchers, read.apart = withoutApart(s.Matchers)
	read.asSent = s.Shown&AsSent != 0
	read.asStored = s.Shown&AsStored != 0
	s.Shown &^= AsSent | AsStored
	read.Selector = s
	onHidden := func(m *labels.Matcher) bool { return series.ShownBy(m.Name) != 0 }
	if slices.ContainsFunc(s.Matchers, onHidden) {
		read.Matchers = slices.DeleteFunc(slices.Clone(s.Matchers), onHidden)
		s.Matchers = slices.DeleteFunc(slices.Clone(s.Matchers), func(m *labels.Matcher) bool { return !onHidden(m) })
		read.hidden, err = s.Filter(ctx)
	}
	return read, err
}

// hold accounts for more memory, which the next family uses again.
func (r *reading) hold(bytes int) error {
	const chargeStep = 256 << 10
	r.bytes += int64(bytes)
	held := r.bytes + int64(putOffBytes*len(r.later.margins))
	if held < r.charged+chargeStep {
		return nil
	}
	if err := r.Charge(held - r.charged); err != nil {
		return err
	}
	r.charged = held
	return nil
}

func (r *reading) release() {
	if r.charged > 0 {
		_ = r.Charge(-r.charged) // giving back cannot fail
	}
	if r.plain != nil {
		r.plain.Reset()
		r.plain.Blobs = nil
		plainPoints.Put(r.plain)
	}
}

// take is given each stored series.
func (r *reading) take(s *series.Series) error {
	if len(r.held) > 0 && (s.Name != r.name || s.Job != r.job) {
		if err := r.endFamily(); err != nil {
			return err
		}
	}
	if s.Rows != nil {
		return r.visit(s)
	}
	sourced := series.HasSource(s.Pairs)
	if r.needsNoWork(s) {
		r.lone = series.Series{Name: s.Name, Job: s.Job, Pairs: s.Pairs, Points: s.Points, Columns: s.Columns, AsStored: !sourced}
		if sourced {
			r.lone.Pairs = s.Pairs[1:]
		}
		r.noteMixed(&r.lone)
		r.lone.Suspect = r.Wary && !sourced && r.beginsToLookMixed(&r.lone)
		return r.emit(&r.lone)
	}
	r.name, r.job, r.stored = s.Name, s.Job, s.Key
	source, scattered, err := r.split(s.Pairs)
	if err != nil {
		return err
	}
	if scattered && !r.Whole(s.Job) {
		return ErrScattered
	}
	// Storage does not know of siblings that have a hidden label as an ordinary one.
	alone := !s.Siblings && r.apart == nil && r.Shown&(1<<series.Scope|1<<series.Sender) == 0
	if c := s.Columns; c != nil && len(c.Times) > 2 && r.isSurelyPutOff(source) {
		r.unpacked = append(r.unpacked[:0], series.Float{T: c.Times[0]}, series.Float{T: c.Times[len(c.Times)-1]})
		return r.keep(strand{source: source, Points: series.Points{Floats: r.unpacked}, between: len(c.Times) - 2}, alone)
	}
	return r.keep(strand{source: source, Points: r.pointsOf(s)}, alone)
}

// isSurelyPutOff reports whether a strand is that of one server of a pair, and is being read without a margin.
// Only the margin is then wanted, which goes by its first time, its last and how many it has.
func (r *reading) isSurelyPutOff(from *source) bool {
	return r.only.margins == nil && r.Stream == series.Samples && r.Shown == 0 && r.apart == nil && !r.asSent &&
		from.Labels[series.Sender] == "" && from.OnlyReplica() != series.Source{}
}

// pointsOf returns those of a series in either form, until the next call.
func (r *reading) pointsOf(s *series.Series) series.Points {
	if s.Columns == nil {
		return s.Points
	}
	r.unpacked = s.Columns.AppendFloats(r.unpacked[:0])
	return series.Points{Floats: r.unpacked}
}

// needsNoWork reports whether queries see a series as it is stored, but for its source.
func (r *reading) needsNoWork(s *series.Series) bool {
	if r.only.margins != nil || r.apart != nil || r.asSent || s.Siblings || slices.ContainsFunc(s.Blobs, series.Blob.Wraps) {
		return false
	}
	if series.HasSource(s.Pairs) {
		return r.Shown == 0 && !s.Pairs[0].NamesReplica()
	}
	return r.Shown == 0 || !slices.ContainsFunc(s.Pairs, func(p series.Pair) bool { return r.shownPlace(p) >= 0 })
}

// shownPlace returns the place of a pair's label, if OTLP's senders may be given that one too, and otherwise -1.
func (r *reading) shownPlace(p series.Pair) int {
	if r.Shown == 0 && r.apart == nil {
		return -1
	}
	name, _ := p.Split()
	for _, place := range series.OTLPPlaces {
		if string(name) == series.HiddenLabels[place] && (r.Shown&(1<<place) != 0 || r.apart != nil) {
			return place
		}
	}
	return -1
}

// split returns a stored series' source, and leaves its other labels in r.pairs. It reports whether the key depends on the source.
func (r *reading) split(pairs []series.Pair) (from *source, scattered bool, err error) {
	const sourceBytes = 224
	from = noSource
	if series.HasSource(pairs) {
		if from = r.sources[string(pairs[0])]; from == nil {
			if r.sources == nil {
				r.sources = map[string]*source{}
			}
			from = &source{Source: pairs[0].Source()}
			r.sources[string(pairs[0])] = from
			err = r.hold(sourceBytes + 2*len(pairs[0]))
		}
		pairs = pairs[1:]
	}
	r.pairs = r.pairs[:0]
	for _, p := range pairs {
		place := r.shownPlace(p)
		if place < 0 && !p.IsReplica() {
			r.pairs = append(r.pairs, p)
			continue
		}
		name, value := p.Split()
		if from, scattered = new(*from), true; place >= 0 {
			from.written[place] = string(value)
		} else {
			from.Labels[series.ReplicaPlace(name)] = string(value)
		}
	}
	return from, scattered, err
}

// keep holds a strand of the series whose labels are r.pairs. One that is alone is visited at once.
func (r *reading) keep(one strand, alone bool) error {
	const seriesBytes, strandBytes, mostPlain = 96, 288, 16 << 10
	size, points := strandBytes, one.Points
	r.set = series.AppendSet(r.set[:0], r.pairs)
	var margin int64
	if r.only.margins != nil {
		if key := r.key(); key[0]%uint32(r.slices) == uint32(r.slice) {
			margin = r.only.margin(key)
		}
		if points = points.Between(widened(r.Selector, margin)); margin == 0 || points.Len() == 0 {
			return nil
		}
	}
	if alone {
		defer func(before int64) { r.bytes = before }(r.bytes)
		one.Points = points
		return r.resolve(&heldSeries{string(r.set), r.stored, margin, []strand{one}})
	}
	at, known := r.bySet[string(r.set)]
	if !known {
		if r.bySet == nil {
			r.bySet = map[string]int{}
		}
		at = len(r.held)
		r.held = append(r.held, heldSeries{set: string(r.set), stored: r.stored, margin: margin})
		r.bySet[r.held[at].set] = at
		size += seriesBytes + len(r.set)
	}
	one.Points, one.shown = series.Points{}, one.written
	if r.plain == nil {
		r.plain = plainPoints.Get().(*series.Points)
	}
	if before := *r.plain; before.Len()+points.Len() <= mostPlain {
		r.plain.Append(points)
		one.Points = since(*r.plain, before)
		size += 2 * series.FloatBytes * (points.Len() + len(points.Blobs))
	} else {
		var w wire.Writer
		r.codec.Write(&w, points)
		one.packed = w.B
		size += cap(w.B)
	}
	r.held[at].strands = append(r.held[at].strands, one)
	return r.hold(size)
}

// endFamily visits the series that are held.
func (r *reading) endFamily() error {
	if len(r.held) == 0 {
		return nil
	}
	earlier := len(r.later.margins)
	for i := range r.held {
		before := r.bytes
		if err := r.resolve(&r.held[i]); err != nil {
			return err
		}
		r.held[i], r.bytes = heldSeries{}, before
		if err := sched.Yield(r.ctx); err != nil {
			return err
		}
	}
	r.later.largest = max(r.later.largest, len(r.later.margins)-earlier)
	r.held, r.bySet, r.sources, r.bytes = r.held[:0], nil, nil, 0
	r.plain.Reset()
	return nil
}

// emit visits a series whose points are final.
func (r *reading) emit(s *series.Series) error {
	if matches, err := r.matchesHidden(s.Pairs); !matches {
		return err
	}
	return r.visit(s)
}

func (r *reading) matchesHidden(pairs []series.Pair) (bool, error) {
	if r.hidden == nil {
		return true, nil
	}
	return r.hidden.MatchesPairs(r.ctx, pairs)
}
