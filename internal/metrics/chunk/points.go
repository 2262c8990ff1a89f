package chunk

import (
	"cmp"
	"math"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/prometheus/prometheus/model/exemplar"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/prometheus/prometheus/model/value"

	"pail/internal/metrics/series"
)

// Float adds a float sample or a staleness marker to the current series.
func (b *Builder) Float(t int64, f float64) {
	start := len(b.values)
	b.values = series.AppendFloat(b.values, f)
	if b.delta != nil && !value.IsStaleNaN(f) {
		b.addDelta(t, start, nil)
		return
	}
	b.add(series.Samples, t, start)
}

// Histogram adds a native histogram to the current series, and may change h.
func (b *Builder) Histogram(t int64, h *histogram.FloatHistogram) {
	if value.IsStaleNaN(h.Sum) {
		b.staleHistogram(t, h.Sum)
		return
	}
	start := len(b.values)
	if err := b.encodeHistogram(h); err != nil {
		b.reject(err)
		return
	}
	if b.delta != nil {
		b.addDelta(t, start, h)
		return
	}
	b.add(series.Samples, t, start)
}

// addDelta makes a delta of the value that is in b.values from start, which is h unless that is nil.
func (b *Builder) addDelta(t int64, start int, h *histogram.FloatHistogram) {
	b.blob = series.AppendDelta(b.blob[:0], *b.delta, b.values[start:])
	b.values = series.AppendBlob(b.values[:start], b.blob)
	b.add(series.Samples, t, start)
	switch {
	case b.sentPoint == nil:
	case h == nil:
		b.fingerprint(t, *b.sentPoint, nil)
	default:
		b.fingerprint(t, *b.sentPoint, &histogram.Histogram{CounterResetHint: h.CounterResetHint, Schema: h.Schema, ZeroThreshold: h.ZeroThreshold})
	}
}

// fingerprint says which point the delta that was added last is part of. It takes that delta's histogram, or nil.
func (b *Builder) fingerprint(t int64, point uint32, h *histogram.Histogram) {
	var zero series.Value
	if h != nil {
		zero.Histogram = series.AppendHistogram(nil, &histogram.FloatHistogram{CounterResetHint: h.CounterResetHint, Schema: h.Schema, ZeroThreshold: h.ZeroThreshold})
	}
	start := len(b.values)
	b.blob = series.AppendFingerprint(b.blob[:0], *b.delta, b.blob, point, zero)
	b.values = series.AppendBlob(b.values, b.blob)
	b.add(series.Samples, t, start)
}

func (b *Builder) staleHistogram(t int64, marker float64) {
	const entryBytes = 24
	before := len(b.points)
	b.Float(t, marker)
	if len(b.points) == before { // it was rejected
		return
	}
	if b.stale == nil {
		b.stale = staleHistograms{}
	}
	b.expanded += len(b.valueOf(b.place.name)) + len(b.valueOf(b.place.job))
	b.besides += entryBytes
	if !b.full() {
		b.stale[b.identity()]++
	}
}

// identity returns what Identities gives the current series.
func (b *Builder) identity() uint64 {
	return familyHash(b.valueOf(b.place.job), b.valueOf(b.place.name), b.seed) ^ b.currentID
}

func (b *Builder) encodeHistogram(h *histogram.FloatHistogram) error {
	if histogram.IsExponentialSchemaReserved(h.Schema) && h.Schema > histogram.ExponentialSchemaMax {
		if err := h.ReduceResolution(histogram.ExponentialSchemaMax); err != nil {
			return err
		}
	}
	if err := cmp.Or(h.Validate(), series.CheckHistogram(h)); err != nil {
		return err
	}
	// That there was no reset is said of the sample that was sent before, which
	// need not be the one stored before.
	if h.CounterResetHint != histogram.GaugeType && h.CounterResetHint != histogram.CounterReset {
		h.CounterResetHint = histogram.UnknownCounterReset
	}
	if b.blob = series.AppendHistogram(b.blob[:0], h); len(b.blob) > maxBlobBytes {
		return errBlobMax
	}
	b.values = series.AppendBlob(b.values, b.blob)
	return nil
}

// Exemplar adds an exemplar to the current series.
func (b *Builder) Exemplar(e exemplar.Exemplar) {
	characters, valid := 0, true
	e.Labels.Range(func(l labels.Label) {
		characters += utf8.RuneCountInString(l.Name) + utf8.RuneCountInString(l.Value)
		valid = valid && l.Name != "" && utf8.ValidString(l.Name) && utf8.ValidString(l.Value)
	})
	if !valid || characters > exemplar.ExemplarMaxLabelSetLength {
		b.reject(errExemplar)
		return
	}
	start := len(b.values)
	b.blob = series.AppendExemplar(b.blob[:0], e)
	b.values = series.AppendBlob(b.values, b.blob)
	b.add(series.Exemplars, e.Ts, start)
}

// Metadata describes a metric of the current series' job, and ends that series.
// Metadata has no time of its own, so it is stamped with the minute it arrived in.
func (b *Builder) Metadata(name string, m metadata.Metadata) {
	if m.IsEmpty() || b.problem != nil {
		return
	}
	symbol := b.textSymbol
	set := [...]uint32{symbol("__name__", name), symbol(HelpLabel, m.Help), symbol(TypeLabel, string(m.Type)), symbol(UnitLabel, m.Unit), b.place.job}
	if _, known := b.described[set]; known {
		return
	}
	if b.described == nil {
		b.described = map[[5]uint32]struct{}{}
	}
	b.described[set] = struct{}{}
	b.labels = slices.DeleteFunc(append(b.labels[:0], set[:]...), func(n uint32) bool { return n == absent })
	sender := b.sender
	b.sender = absent
	b.namedSeries()
	b.sender = sender
	start := len(b.values)
	b.values = series.AppendFloat(b.values, 1)
	b.add(series.Metadata, time.Now().Truncate(time.Minute).UnixMilli(), start)
}

func (b *Builder) intHistogram(t int64, h *histogram.Histogram) {
	// Only integers can be checked for adding up. Any other fault is left to
	// Histogram, which can mend too fine a schema.
	if histogram.IsValidSchema(h.Schema) && !math.IsNaN(h.Sum) {
		if err := h.Validate(); err != nil {
			b.reject(err)
			return
		}
	}
	b.Histogram(t, h.ToFloat(nil))
}
