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
	// Ceiling is the most that the record's Done will be, if the forecast comes true.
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

// SaysCorrected reports whether f shows that a slot before Earliest has a correction. It knows of the last 64.
func (f Forecast) SaysCorrected(seq uint64) bool { return hasBit(f.Corrected, f.Earliest, seq) }

// SaysCorrected reports whether c shows that an earlier slot has a correction too.
func (c Correction) SaysCorrected(seq uint64) bool { return hasBit(c.Corrected, c.Seq, seq) }

func hasBit(slots, end, seq uint64) bool { return seq < end && slots>>(end-1-seq)&1 == 1 }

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
	made      uint64         // how many
	next      uint64         // the first slot whose record has yet to be made
	corrected uint64         // as in Forecast
	expected  map[uint64]int // how many forecasts name each slot from next on
}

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
	if f.expected == nil {
		f.expected = map[uint64]int{}
	}
	f.expected[c.forecast.Seq]++
	return *c.forecast
}

// cameTrue reports whether a record is just what the only forecast for its slot said.
func (f *forecasts) cameTrue(rec Record, claims []*Claim) bool {
	only := claims[0].forecast
	return len(claims) == 1 && f.expected[rec.Seq] == 1 && only.ID == rec.ID && rec.Done <= only.Ceiling
}

// settle notes that a record has been made of some claims, and returns the correction that it needs, if any.
func (f *forecasts) settle(rec Record, claims []*Claim) (needed *Correction) {
	foretold := !slices.ContainsFunc(claims, func(c *Claim) bool { return c.forecast == nil })
	before := f.corrected
	f.next = rec.Seq + 1
	f.corrected <<= 1
	if foretold && !f.cameTrue(rec, claims) {
		f.corrected |= 1
		needed = &Correction{ID: rec.ID, Corrected: before}
		for _, c := range claims {
			needed.Claims = append(needed.Claims, c.forecast.Claim)
		}
	}
	delete(f.expected, rec.Seq)
	return needed
}

// correct stores a correction beside the put of its record. It is swept like a segment of that record.
func (l *Lane) correct(number uint64, c Correction) {
	ctx, cancel := context.WithTimeout(l.life, correctionTimeout)
	defer cancel()
	key := ObjectKey(SegmentsFolder, l.Lane, number)
	_, _ = l.client.Put(ctx, key, correctionFormat.Seal(c.encode), bucket.Condition{}) // it is missed only if the record is lost
}
