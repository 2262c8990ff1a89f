package chunk

import (
	"encoding/binary"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/exemplar"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/prometheus/prometheus/prompb"
	"google.golang.org/protobuf/encoding/protowire"

	"pail/internal/base/refusal"
	"pail/internal/metrics/series"
	"pail/internal/signal"
	"pail/internal/signal/pack"
)

// The fields of remote write 1.0.
const (
	requestSeries   = 1
	requestMetadata = 3

	seriesLabel     = 1
	seriesSample    = 2
	seriesExemplar  = 3
	seriesHistogram = 4

	labelName  = 1
	labelValue = 2

	sampleValue = 1
	sampleTime  = 2
)

// maxExemplarBytes is more than any valid exemplar takes on the wire.
const maxExemplarBytes = 4 << 10

// remoteDecoder holds what both versions of remote write need.
type remoteDecoder struct {
	*Builder
	clock     *clock
	malformed bool
	// Only version 1.0 has these.
	*seenLabels
}

// seenLabels spares parsing a label again, since most are those of the previous series.
// It is pooled, since on the stack it would make that of every connection grow.
type seenLabels struct {
	runs     [2]labelRun
	previous int // which of them
}

var seenLabelsPool = sync.Pool{New: func() any { return new(seenLabels) }}

func (s *seenLabels) releaseLabels() {
	for i := range s.runs {
		s.runs[i].fields, s.runs[i].count = nil, 0
	}
	seenLabelsPool.Put(s)
}

// labelRun is the labels at the start of a series, as they were encoded. Its arrays need no check of an index that is a byte.
type labelRun struct {
	fields  []byte
	count   uint8
	symbols [256]uint32
	starts  [256]int // in fields, of each label and of what follows the last
}

// DecodeRemoteWrite decodes a remote write 1.0 request.
func DecodeRemoteWrite(src signal.Source, body []byte) (signal.Write, error) {
	return withClock(func(c *clock) (signal.Write, error) { return decodeRemoteWrite(src, body, c) })
}

func decodeRemoteWrite(src signal.Source, body []byte, c *clock) (signal.Write, error) {
	d := remoteDecoder{Builder: NewBuilder(src), clock: c, seenLabels: seenLabelsPool.Get().(*seenLabels)}
	defer d.releaseLabels()
	request := pack.Message(body)
	for !d.full() && request.Next() {
		switch request.Num {
		case requestSeries:
			d.series(request.Bytes())
		case requestMetadata:
			d.metadata(request.Bytes())
		}
	}
	return d.finish(&request)
}

// end notes whether a walk over a message has failed.
func (d *remoteDecoder) end(f *pack.Fields) { d.malformed = d.malformed || f.Err() != nil }

func (d *remoteDecoder) finish(request *pack.Fields) (signal.Write, error) {
	if d.end(request); d.malformed {
		return signal.Write{}, refusal.Invalid.Errorf("the body is not a remote write request in protobuf")
	}
	return d.Finish()
}

func (d *remoteDecoder) series(message []byte) {
	d.labels = d.labels[:0]
	d.delta = nil
	rest := d.leadingLabels(message)
	if t, value, ok := onlySample(rest); ok {
		d.namedSeries()
		d.float(t, value)
		return
	}
	f := pack.Message(rest)
	for f.Next() {
		if f.Num == seriesLabel && len(d.labels) <= maxLabels {
			d.labels = append(d.labels, d.label(&f))
		}
	}
	d.end(&f)
	d.namedSeries()
	for f = pack.Message(rest); f.Next(); {
		switch f.Num {
		case seriesSample:
			d.sample(f.Bytes())
		case seriesHistogram:
			d.histogram(f.Bytes())
		case seriesExemplar:
			d.exemplar(f.Bytes())
		}
	}
	d.end(&f)
}

// leadingLabels takes the labels at the start of a series, where senders put them, and returns the rest.
func (d *remoteDecoder) leadingLabels(message []byte) []byte {
	previous, run := &d.runs[d.previous], &d.runs[1-d.previous]
	d.previous = 1 - d.previous
	var count uint8
	var next uint8 // the previous series' label that is likely to come next
	at := 0
	for {
		if next < previous.count {
			from := previous.starts[next]
			same, shift := from+series.CommonPrefix(message[at:], previous.fields[from:]), at-from
			for end := next + min(previous.count-next, maxLabels+1-count); next < end && previous.starts[next+1] <= same; next++ {
				at = previous.starts[next+1] + shift
				run.symbols[count], run.starts[count+1] = previous.symbols[next], at
				count++
			}
		}
		if count > maxLabels || at == len(message) || message[at] != labelTag {
			break
		}
		name, value, size := shortLabel(message[at:])
		var symbol uint32
		if size > 0 {
			symbol = d.symbol(name, value)
		} else if f := pack.Message(message[at:]); f.Next() {
			symbol, size = d.label(&f), len(f.Raw())
		} else {
			break
		}
		at += size
		run.symbols[count], run.starts[count+1] = symbol, at
		count++
		if found := slices.Index(previous.symbols[:previous.count], symbol); found >= 0 {
			next = uint8(found)
		}
		next++
	}
	run.fields, run.count = message[:at], count
	d.labels = append(d.labels, run.symbols[:count]...)
	return message[at:]
}

const labelTag = seriesLabel<<3 | byte(protowire.BytesType)

// shortLabel reads the field of a label whose lengths take a byte each, with its name first. For any other the size is 0.
func shortLabel(b []byte) (name, value []byte, size int) {
	const nameTag, valueTag = labelName<<3 | byte(protowire.BytesType), labelValue<<3 | byte(protowire.BytesType)
	if len(b) < 6 {
		return nil, nil, 0
	}
	size, nameEnd := 2+int(b[1]), 4+int(b[3])
	if b[1] >= 0x80 || size > len(b) || b[2] != nameTag || nameEnd+2 > size || b[nameEnd] != valueTag || nameEnd+2+int(b[nameEnd+1]) != size {
		return nil, nil, 0
	}
	return b[4:nameEnd], b[nameEnd+2 : size], size
}

// onlySample reads what follows the labels of nearly every series: one sample, with its fields in order.
func onlySample(rest []byte) (t int64, value float64, ok bool) {
	const (
		sampleTag = seriesSample<<3 | byte(protowire.BytesType)
		valueTag  = sampleValue<<3 | byte(protowire.Fixed64Type)
		timeTag   = sampleTime<<3 | byte(protowire.VarintType)
	)
	if len(rest) < 2 || rest[0] != sampleTag || int(rest[1]) != len(rest)-2 {
		return 0, 0, false
	}
	rest = rest[2:]
	if len(rest) > 8 && rest[0] == valueTag {
		value = math.Float64frombits(binary.LittleEndian.Uint64(rest[1:]))
		rest = rest[9:]
	}
	if len(rest) < 2 || rest[0] != timeTag {
		return 0, 0, false
	}
	millis, size := protowire.ConsumeVarint(rest[1:])
	return int64(millis), value, size == len(rest)-1
}

func (d *remoteDecoder) label(field *pack.Fields) (symbol uint32) {
	var name, value []byte
	f := pack.Message(field.Bytes())
	for f.Next() {
		switch f.Num {
		case labelName:
			name = f.Bytes()
		case labelValue:
			value = f.Bytes()
		}
	}
	d.end(&f)
	return d.symbol(name, value)
}

func (d *remoteDecoder) sample(message []byte) {
	var t int64
	var value float64
	f := pack.Message(message)
	for f.Next() {
		switch f.Num {
		case sampleValue:
			value = f.Double()
		case sampleTime:
			t = int64(f.Uint())
		}
	}
	d.end(&f)
	d.float(t, value)
}

func (d *remoteDecoder) float(t int64, value float64) {
	if d.inMilliseconds(t) {
		d.Float(t, value)
	}
}

// inMilliseconds rejects a row whose time is missing or in another unit.
func (d *remoteDecoder) inMilliseconds(t int64) bool {
	err := d.clock.check(t)
	if err != nil {
		d.reject(err)
	}
	return err == nil
}

// histogram reads a histogram of either version: they differ only by a field that is not stored.
func (d *remoteDecoder) histogram(field []byte) {
	var h prompb.Histogram
	switch {
	case len(field) > maxBlobBytes:
		d.reject(errBlobMax)
	case h.Unmarshal(field) != nil:
		d.malformed = true
	case !d.inMilliseconds(h.Timestamp):
	case h.IsFloatHistogram():
		d.Histogram(h.Timestamp, h.ToFloatHistogram())
	default:
		d.intHistogram(h.Timestamp, h.ToIntHistogram())
	}
}

func (d *remoteDecoder) exemplar(field []byte) {
	var e prompb.Exemplar
	switch {
	case len(field) > maxExemplarBytes:
		d.reject(errExemplar)
	case e.Unmarshal(field) != nil:
		d.malformed = true
	case d.inMilliseconds(e.Timestamp):
		set := labels.NewScratchBuilder(len(e.Labels))
		for _, l := range e.Labels {
			set.Add(l.Name, l.Value)
		}
		set.Sort()
		d.Exemplar(exemplar.Exemplar{Labels: set.Labels(), Value: e.Value, Ts: e.Timestamp})
	}
}

func (d *remoteDecoder) metadata(field []byte) {
	var m prompb.MetricMetadata
	if m.Unmarshal(field) != nil {
		d.malformed = true
		return
	}
	d.Series(labels.EmptyLabels())
	d.Metadata(m.MetricFamilyName, metadata.Metadata{Type: metricType(uint64(m.Type)), Help: m.Help, Unit: m.Unit})
}

// metricType names a type by its number, which is the same in both versions.
func metricType(number uint64) model.MetricType {
	if name, known := prompb.MetricMetadata_MetricType_name[int32(number)]; known {
		return model.MetricType(strings.ToLower(name))
	}
	return model.MetricTypeUnknown
}
