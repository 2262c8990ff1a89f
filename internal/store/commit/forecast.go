package commit

import (
	"context"
	"slices"
	"time"

	"pail/internal/base/wire"
	"pail/internal/store/bucket"
)

// SegmentsFolder holds the numbered objects of ingest lanes: their segments, and the corrections of their forecasts.
const SegmentsFolder = "segments/"

// correctionTimeout bounds the put of a correction, for which no commit waits.
const correctionTimeout = 30 * time.Second

var correctionFormat = wire.Format{Magic: "PailFix", Version: 1}

// Forecast says in which slot a claim's entry will be. It travels in the claim's segment, so that
// a record is not the only object that knows its entries.
//
// It is made before the upload, when the slot is not yet certain. Nearly always the slot's record then
// holds that entry alone. Beside any other record the lane puts a Correction.
// That may be lost too, so a forecast is believed only if a later label, a later correction or the record's Done confirms it.
type Forecast struct {
	// ID is the slot that is expected.
	ID
	// Claim counts the claims of the lane.
	Claim uint64
	// Earliest is the first slot whose record had yet to be made.
	Earliest uint64
	// Corrected has a bit for each of the slots before Earliest, the last first. It is set if that has a correction.
	Corrected uint64
	// Floor is an object number below which no record from Earliest on names anything.
	Floor uint64
	// Ceiling bounds the record's Done. Up to the slot, no other record has a Done that is above the claim's numbers and not above this.
	Ceiling uint64
}

// Encode appends f.
func (f Forecast) Encode(w *wire.Writer) {
	f.ID.Encode(w)
	w.Uint(f.Claim)
	w.Uint(f.Earliest)
	w.Uint(f.Corrected)
	w.Uint(f.Floor)
	w.Uint(f.Ceiling)
}

// DecodeForecast reads what Forecast.Encode wrote.
func DecodeForecast(r *wire.Reader) Forecast {
	return Forecast{DecodeID(r), r.Uint(), r.Uint(), r.Uint(), r.Uint(), r.Uint()}
}

// Past returns what f knows of earlier slots.
func (f Forecast) Past() Past { return Past{f.Earliest, f.Corrected} }

// Past returns what c knows of earlier slots.
func (c Correction) Past() Past { return Past{c.Seq, c.Corrected} }

// Past knows which of the 64 slots before some slot have a correction.
type Past struct{ end, corrected uint64 }

// Corrected reports whether a slot has a correction, if that is known.
func (p Past) Corrected(seq uint64) (corrected, known bool) {
	if seq >= p.end || p.end-seq > 64 {
		return false, false
	}
	return p.corrected>>(p.end-1-seq)&1 == 1, true
}

// Correction lists the claims whose entries a record holds.
type Correction struct {
	ID
	Claims []uint64
	// Corrected is as in a Forecast that is made just before the record.
	Corrected uint64
}

func (c Correction) encode(w *wire.Writer) {
	c.Encode(w)
	wire.WriteList(w, c.Claims, func(claim uint64, w *wire.Writer) { w.Uint(claim) })
	w.Uint(c.Corrected)
}

// DecodeCorrection reports whether an object is an intact correction.
func DecodeCorrection(object []byte) (c Correction, ok bool) {
	err := correctionFormat.Open(object, func(r *wire.Reader) {
		c = Correction{DecodeID(r), wire.ReadList(r, (*wire.Reader).Uint), r.Uint()}
	})
	return c, err == nil
}

// forecasts is what a lane has foretold. The lane's mu guards it.
type forecasts struct {
	made      uint64   // how many
	next      uint64   // the first slot whose record has yet to be made
	corrected uint64   // as in Forecast
	pending   []expect // the forecasts for the slots from next on
}

// expect is a forecast's slot, and the values of Done that would confirm it.
type expect struct{ claim, seq, above, ceiling uint64 }

// Forecast returns the claim's forecast. It may be called once, after Copies is set and before any Number.
func (c *Claim) Forecast() Forecast {
	l := c.lane
	l.mu.Lock()
	defer l.mu.Unlock()
	f := &l.forecasts
	ahead := slices.Index(l.claims, c)
	c.forecast = &Forecast{
		ID:        ID{l.Lane, f.next + uint64(ahead)},
		Claim:     f.made,
		Earliest:  f.next,
		Corrected: f.corrected,
		Floor:     l.claims[0].first,
		Ceiling:   l.numbers + uint64(max(c.Copies, 1)),
	}
	f.made++
	f.pending = append(f.pending, expect{c.forecast.Claim, c.forecast.Seq, c.first, c.forecast.Ceiling})
	return *c.forecast
}

// needsCorrection reports whether the labels alone would not show what a record holds. l.mu must be held.
func (l *Lane) needsCorrection(seq uint64, claims []*Claim) bool {
	if slices.ContainsFunc(claims, func(c *Claim) bool { return c.forecast == nil }) {
		return false
	}
	only := claims[0].forecast
	if len(claims) > 1 || only.Seq != seq || l.done() > only.Ceiling {
		return true
	}
	rival := func(e expect) bool { return e.seq == seq && e.claim != only.Claim }
	if slices.ContainsFunc(l.forecasts.pending, rival) {
		return true
	}
	// No label confirms the records that were made during this upload, and the lane may write no more.
	return only.Earliest < seq && len(l.claims) == 0
}

// settle notes that a record is being made of some claims, and starts the correction that it needs, if any.
// It returns the record's Done. l.mu must be held.
func (l *Lane) settle(id ID, claims []*Claim) (done uint64) {
	f := &l.forecasts
	correction := Correction{ID: id, Corrected: f.corrected}
	f.next = id.Seq + 1
	f.corrected <<= 1
	if l.needsCorrection(id.Seq, claims) {
		f.corrected |= 1
		for _, c := range claims {
			correction.Claims = append(correction.Claims, c.forecast.Claim)
		}
		for _, e := range f.pending {
			l.numbers = max(l.numbers, e.ceiling)
		}
		go l.correct(l.numbers, correction)
		l.numbers++
	} else {
		f.forget(id.Seq)
	}
	done = f.confirmingNone(l.done())
	f.forget(id.Seq)
	return done
}

func (f *forecasts) forget(seq uint64) {
	f.pending = slices.DeleteFunc(f.pending, func(e expect) bool { return e.seq == seq })
}

// confirmingNone lowers a Done until it confirms no pending forecast.
func (f *forecasts) confirmingNone(done uint64) uint64 {
	for {
		i := slices.IndexFunc(f.pending, func(e expect) bool { return e.above < done && done <= e.ceiling })
		if i < 0 {
			return done
		}
		done = f.pending[i].above
	}
}

// correct stores a correction beside the put of its record. It is swept like a segment of that record.
func (l *Lane) correct(number uint64, c Correction) {
	ctx, cancel := context.WithTimeout(l.life, correctionTimeout)
	defer cancel()
	key := ObjectKey(SegmentsFolder, l.Lane, number)
	_, _ = l.client.Put(ctx, key, correctionFormat.Seal(c.encode), bucket.Condition{}) // it is missed only if the record is lost
}
