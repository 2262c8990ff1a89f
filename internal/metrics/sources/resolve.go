package sources

import (
	"bytes"
	"cmp"
	"iter"
	"math"
	"slices"
	"unsafe"

	"pail/internal/metrics/series"
)

// resolve visits what the strands of one set of labels come to.
func (r *reading) resolve(h *heldSeries) (err error) {
	if err := r.unpack(h.strands); err != nil {
		return err
	}
	r.set = append(r.set[:0], h.set...)
	r.pairs = series.SplitSet(r.pairs[:0], r.set)
	r.margin = h.margin
	strands := h.strands
	if r.asSent {
		return r.visitAsSent(strands)
	}
	if r.Stream == series.Samples && len(strands) > 1 {
		strands = withoutRetried(strands)
	}
	for i := range strands {
		r.show(&strands[i], r.Shown)
	}
	r.spanned = r.withoutMargin(r.spanned[:0], strands)
	if wanted := r.wantedMargin(strands, r.spanned); wanted > r.margin {
		return r.putOff(wanted, h.stored)
	}
	var stints map[*source][]*stint
	switch {
	case r.Stream != series.Samples:
	case severalSenders(r.spanned):
		stints, err = r.tellApart(strands)
	case severalSenders(strands) && slices.ContainsFunc(r.spanned, func(s strand) bool { return s.hasDeltas() }):
		strands, err = r.withoutCompany(strands, r.spanned[0].Labels[series.Sender])
	}
	if err != nil {
		return err
	}
	slices.SortFunc(strands, func(a, b strand) int {
		return cmp.Or(slices.Compare(a.shown[:], b.shown[:]), compareReplicas(a, b), cmp.Compare(a.Start, b.Start))
	})
	for alike := range runsOf(strands, func(a, b strand) bool { return a.shown == b.shown }) {
		if err := r.combine(alike); err != nil {
			return err
		}
		if sent := r.out.Between(r.MinTime, r.MaxTime); sent.Len() == 0 {
			continue
		}
		r.markEnds(alike, stints)
		r.label(&alike[0])
		r.lone = r.out
		r.lone.Points = r.out.Between(r.MinTime, r.MaxTime)
		toldBy := func(place int) bool {
			return r.Shown&(1<<place) == 0 && alike[0].shown[place] != alike[0].written[place]
		}
		r.lone.ToldApart = slices.ContainsFunc(series.OTLPPlaces[:], toldBy)
		if toldBy(series.Sender) {
			r.lone.Doubt |= series.SharedInstance
		}
		if err := r.emit(&r.lone); err != nil {
			return err
		}
	}
	return nil
}

func (r *reading) unpack(strands []strand) error {
	const workingBytes = 4 * series.FloatBytes // a point is copied a few times on its way
	all := &r.decoded
	all.Reset()
	for i := range strands {
		s := &strands[i]
		if before := *all; s.packed != nil {
			if err := r.codec.Read(s.packed, all); err != nil {
				return damaged(err)
			}
			s.Points = since(*all, before)
		}
		if err := r.hold(workingBytes * s.Len()); err != nil {
			return err
		}
	}
	return nil
}

// since returns the points that have been appended to earlier ones, with no room for more.
func since(all, earlier series.Points) series.Points {
	return series.Points{Floats: slices.Clip(all.Floats[len(earlier.Floats):]), Blobs: slices.Clip(all.Blobs[len(earlier.Blobs):])}
}

// runsOf yields each run of items that are like its first.
func runsOf[T any](items []T, like func(a, b T) bool) iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		for len(items) > 0 {
			n := 1
			for n < len(items) && like(items[0], items[n]) {
				n++
			}
			if !yield(items[:n]) {
				return
			}
			items = items[n:]
		}
	}
}

// hidesReplica reports whether another server may stand in for a strand's.
func (s *strand) hidesReplica() bool {
	return s.Labels[series.Replica] != s.shown[series.Replica] || s.Labels[series.OperatorReplica] != s.shown[series.OperatorReplica]
}

func compareReplicas(a, b strand) int {
	return cmp.Or(cmp.Compare(a.Labels[series.Replica], b.Labels[series.Replica]),
		cmp.Compare(a.Labels[series.OperatorReplica], b.Labels[series.OperatorReplica]))
}

func first(p series.Points) int64 {
	t, _ := p.Span()
	return t
}

func last(p series.Points) int64 {
	_, t := p.Span()
	return t
}

// show gives a strand's series some hidden labels, but for any that it has as an ordinary one.
func (r *reading) show(s *strand, labels series.Shown) {
	for place := range series.HiddenLabels {
		wanted := labels&(1<<place) != 0 || r.isApart(s, place)
		if wanted && !r.hasLabel(s, place) {
			s.shown[place] = s.Labels[place]
		}
	}
}

func (r *reading) hasLabel(s *strand, place int) bool {
	_, found := findPair(r.pairs, series.HiddenLabels[place])
	return found || s.written[place] != ""
}

func findPair(pairs []series.Pair, name string) (int, bool) {
	return slices.BinarySearchFunc(pairs, []byte(name), func(p series.Pair, name []byte) int {
		own, _ := p.Split()
		return bytes.Compare(own, name)
	})
}

// label gives r.out the labels of a strand's series.
func (r *reading) label(s *strand) {
	r.out.Name, r.out.Job = r.name, r.job
	r.out.Pairs = withLabels(append(r.out.Pairs[:0], r.pairs...), series.HiddenLabels[:], s.shown[:])
}

// withLabels inserts those labels that have a value.
func withLabels(pairs []series.Pair, names, values []string) []series.Pair {
	for place, text := range values {
		if text != "" {
			at, _ := findPair(pairs, names[place])
			pairs = slices.Insert(pairs, at, series.AppendPair(nil, []byte(names[place]), []byte(text)))
		}
	}
	return pairs
}

// visitAsSent visits the points of each source, so that another Pail can store what this one has.
func (r *reading) visitAsSent(strands []strand) error {
	order := func(a, b strand) int {
		return cmp.Or(slices.Compare(a.Labels[:], b.Labels[:]), slices.Compare(a.written[:], b.written[:]), cmp.Compare(a.Start, b.Start))
	}
	slices.SortFunc(strands, order)
	for alike := range runsOf(strands, func(a, b strand) bool { return order(a, b) == 0 }) {
		one := &alike[0]
		r.show(one, r.Shown)
		r.label(one)
		matches, err := r.matchesHidden(r.out.Pairs)
		if matches {
			err = r.combine(alike)
		}
		if matches && err == nil && r.out.Len() > 0 {
			sent := one.Sent()
			one.shown = one.written
			r.label(one)
			r.lone = r.out
			r.lone.Pairs = withLabels(r.out.Pairs, series.SentLabels[:], sent[:])
			if r.hasLabel(one, series.Sender) {
				r.lone.Pairs = withLabels(r.lone.Pairs, []string{series.AsSent.Name}, []string{"true"})
			}
			err = r.visit(&r.lone)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// combine gives r.out the points of some strands that are one series.
func (r *reading) combine(strands []strand) error {
	r.out.Name, r.out.Doubt, r.out.Deltas = r.name, 0, r.out.Deltas[:0]
	unscraped := func(s strand) bool { return first(s.Points) < longBefore.t/2 || last(s.Points) > longAfter.t/2 } // at times that PromQL cannot reach
	if r.Stream != series.Samples || slices.ContainsFunc(strands, unscraped) || compareReplicas(strands[0], strands[len(strands)-1]) == 0 {
		return r.join(strands)
	}
	servers, deltas := r.servers[:0], 0
	for replica := range runsOf(strands, func(a, b strand) bool { return compareReplicas(a, b) == 0 }) {
		if err := r.join(replica); err != nil {
			return err
		}
		if err := r.hold(3 * int(unsafe.Sizeof(sample{})) * r.out.Len()); err != nil {
			return err
		}
		servers = slices.Grow(servers, 1)[:len(servers)+1]
		own := &servers[len(servers)-1]
		own.Points, r.out.Points = r.out.Points, own.Points
		own.deltas = append(own.deltas[:0], r.out.Deltas[deltas:]...)
		deltas = len(r.out.Deltas)
	}
	r.servers = servers
	return r.chooseAfter(servers, quietSamples(servers))
}

// server is what the strands of one replica were joined to.
type server struct {
	series.Points
	deltas []series.Delta
}

// chooseAfter gives r.out so many samples of the first server, and what is chosen of all that follow those.
func (r *reading) chooseAfter(servers []server, quiet int) error {
	taken := servers[0].Floats[:quiet]
	r.replicas = r.replicas[:0]
	for _, s := range servers {
		if quiet > 0 {
			s.Points = s.Between(servers[0].Floats[quiet].T, math.MaxInt64)
		}
		r.addReplica(s.Points)
		r.replicas[len(r.replicas)-1].deltas = s.deltas
	}
	if err := r.choose(); err != nil {
		return err
	}
	r.out.Floats = slices.Insert(r.out.Floats, 0, taken...)
	r.keepChosenDeltas()
	return nil
}

// keepChosenDeltas leaves, of the deltas of each replica in turn, those of which a chosen sample is made.
func (r *reading) keepChosenDeltas() {
	r.out.Deltas = r.out.Deltas[:0]
	for number, one := range r.replicas {
		for _, d := range one.deltas {
			if s := neighbour(r.chosen, after(r.chosen, d.T)-1); s.t == d.T && int(s.replica) == number {
				r.out.Deltas = append(r.out.Deltas, d)
			}
		}
	}
	series.SortDeltas(r.out.Deltas)
}
