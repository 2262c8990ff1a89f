package quota

import (
	"maps"
	"slices"
	"time"

	"pail/internal/base/wire"
)

// period is the unit in which series age. One is active in the period of its last write, and in the next.
const period = 10 * time.Minute

func periodAt(t time.Time) int64 { return t.UnixNano() / int64(period) }

// activeSeries is one tenant's series that have a place. Each is in exactly one of the two sets.
type activeSeries struct {
	period        int64
	recent, older map[uint64]struct{} // last written in that period, and in the one before
	// kept is other series, which were written before the limit was set. Their places are kept free until some time.
	kept      map[uint64]struct{}
	keptUntil time.Time
	advanced  time.Time // when they were last aged
}

func (s *activeSeries) len() int { return len(s.recent) + len(s.older) }

// advance forgets the series that are no longer active at a time. A jump of the clock ages them by one period at most.
func (s *activeSeries) advance(now time.Time) {
	if now.After(s.keptUntil) {
		s.kept = nil
	}
	current := periodAt(now)
	lately := now.Sub(s.advanced) < period // by the monotonic clock
	s.advanced = now
	if s.recent != nil && current <= s.period {
		s.period = current
		return
	}
	s.older = map[uint64]struct{}{}
	if s.recent != nil && (current == s.period+1 || lately) {
		s.older = s.recent
	}
	s.recent = map[uint64]struct{}{}
	s.period = current
}

// renewAll renews the series that have a place, and returns the others.
func (s *activeSeries) renewAll(ids []uint64) (unplaced []uint64) {
	for _, id := range ids {
		if _, renewed := s.recent[id]; renewed {
			continue
		}
		if _, placed := s.older[id]; placed {
			s.renew(id)
		} else {
			unplaced = append(unplaced, id)
		}
	}
	return unplaced
}

// choose returns the new series of some requests that fit: in order, and all of a run or none.
func (s *activeSeries) choose(requests ...*Request) (chosen []uint64) {
	taken := s.len() + len(s.kept)
	seen := map[uint64]struct{}{}
	for _, req := range requests {
		for run := range req.runs() {
			before, needed := len(chosen), 0
			for _, id := range run {
				if _, repeated := seen[id]; repeated || s.has(id) {
					continue
				}
				seen[id] = struct{}{}
				chosen = append(chosen, id)
				if _, kept := s.kept[id]; !kept {
					needed++
				}
			}
			if needed == 0 || int64(taken+needed) <= req.MaxSeries {
				taken += needed
				continue
			}
			for _, id := range chosen[before:] {
				delete(seen, id)
			}
			chosen = chosen[:before]
		}
	}
	return chosen
}

// keepFree keeps up to so many places for those of some series that have none.
func (s *activeSeries) keepFree(ids []uint64, most int64, until time.Time) {
	s.kept = map[uint64]struct{}{}
	s.keptUntil = until
	for _, id := range ids {
		if !s.has(id) && int64(len(s.kept)) < most {
			s.kept[id] = struct{}{}
		}
	}
}

func (s *activeSeries) has(id uint64) bool {
	_, has := s.recent[id]
	if !has {
		_, has = s.older[id]
	}
	return has
}

func (s *activeSeries) renew(id uint64) {
	s.recent[id] = struct{}{}
	delete(s.older, id)
}

// merge adds what another ledger knew, whatever the limit: those series have been stored.
func (s *activeSeries) merge(other savedSeries) {
	s.add(other.recent, other.period)
	s.add(other.older, other.period-1)
}

func (s *activeSeries) add(ids []uint64, written int64) {
	if written < s.period-1 {
		return
	}
	for _, id := range ids {
		delete(s.kept, id)
		if written >= s.period {
			s.renew(id)
		} else if _, renewed := s.recent[id]; !renewed {
			s.older[id] = struct{}{}
		}
	}
}

// savedSeries is activeSeries as the bucket holds it.
type savedSeries struct {
	period        int64
	recent, older []uint64
	need          censusNeed // only in the additions
}

var seriesFormat = wire.Format{Magic: "PailSeries", Version: 1}

func (s *activeSeries) copy() savedSeries {
	list := func(set map[uint64]struct{}) []uint64 {
		return slices.AppendSeq(make([]uint64, 0, len(set)), maps.Keys(set))
	}
	return savedSeries{period: s.period, recent: list(s.recent), older: list(s.older)}
}

func (s savedSeries) encode() []byte {
	return seriesFormat.Seal(func(w *wire.Writer) {
		w.B = slices.Grow(w.B, 8*(len(s.recent)+len(s.older))+64)
		w.Int(s.period)
		writeSeries(w, s.recent)
		writeSeries(w, s.older)
		if s.need != (censusNeed{}) {
			w.Uint(s.need.limitedSince)
			w.Int(s.need.until)
		}
	})
}

func decodeSeries(object []byte) (s savedSeries, err error) {
	err = seriesFormat.Open(object, func(r *wire.Reader) {
		s = savedSeries{period: r.Int(), recent: readSeries(r), older: readSeries(r)}
		if len(r.B) > 0 {
			s.need = censusNeed{r.Uint(), r.Int()}
		}
	})
	if err != nil {
		return savedSeries{}, err
	}
	return s, nil
}

func writeSeries(w *wire.Writer, ids []uint64) {
	wire.WriteList(w, ids, func(id uint64, w *wire.Writer) { w.Fixed(id) })
}

func readSeries(r *wire.Reader) []uint64 { return wire.ReadList(r, (*wire.Reader).Fixed) }
