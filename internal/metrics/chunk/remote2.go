package chunk

import (
	"bytes"
	"cmp"
	"errors"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/exemplar"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"pail/internal/base/wire"
	"pail/internal/signal"
	"pail/internal/signal/pack"
)

// The fields of remote write 2.0 that differ from 1.0.
const (
	request2Symbol = 4
	request2Series = 5

	series2Refs      = 1
	series2Histogram = 3
	series2Exemplar  = 4
	series2Metadata  = 5
)

// tableEntryBytes is the memory for one symbol, or one pair of references, which take a few bytes to send.
const tableEntryBytes = 24

var errRefs = errors.New("a reference is outside the symbols, or a label has no value")

type remote2Decoder struct {
	remoteDecoder
	table  [][]byte
	refs   []uint64
	byRefs map[[2]uint64]uint32
	// The last metadata that was added, with the symbols of its name and job.
	lastMetadata      []byte
	lastName, lastJob uint32
}

// DecodeRemoteWrite2 decodes a remote write 2.0 request.
func DecodeRemoteWrite2(src signal.Source, body []byte) (signal.Write, error) {
	return withClock(func(c *clock) (signal.Write, error) { return decodeRemoteWrite2(src, body, c) })
}

func decodeRemoteWrite2(src signal.Source, body []byte, c *clock) (signal.Write, error) {
	d := remote2Decoder{remoteDecoder: remoteDecoder{Builder: NewBuilder(src), clock: c}, byRefs: map[[2]uint64]uint32{}}
	for f := pack.Message(body); f.Next(); d.end(&f) {
		if f.Num == request2Symbol {
			d.table = append(d.table, f.Bytes())
			d.besides += tableEntryBytes
			d.pay()
			if len(d.table) > maxSymbols || d.refused != nil {
				return signal.Write{}, cmp.Or(d.refused, errTooLarge)
			}
		}
	}
	request := pack.Message(body)
	for !d.full() && request.Next() {
		if request.Num == request2Series {
			d.series(request.Bytes())
		}
	}
	return d.finish(&request)
}

func (d *remote2Decoder) series(message []byte) {
	d.delta = nil
	d.readRefs(message)
	d.resolveRefs()
	var described []byte
	f := pack.Message(message)
	for f.Next() {
		switch f.Num {
		case seriesSample:
			d.sample(f.Bytes())
		case series2Histogram:
			d.histogram(f.Bytes())
		case series2Exemplar:
			d.exemplar(f.Bytes())
		case series2Metadata:
			described = f.Bytes()
		}
	}
	d.end(&f)
	repeated := d.lastName == d.place.name && d.lastJob == d.place.job && bytes.Equal(d.lastMetadata, described)
	if len(described) > 0 && d.problem == nil && !repeated {
		d.lastMetadata, d.lastName, d.lastJob = described, d.place.name, d.place.job
		d.metadata(described)
	}
}

func (d *remote2Decoder) readRefs(message []byte) {
	const enough = 2 * (maxLabels + 1) // to be refused as too many
	d.refs = d.refs[:0]
	f := pack.Message(message)
	for f.Next() {
		switch {
		case f.Num != series2Refs || len(d.refs) >= enough:
		case f.Type == protowire.VarintType:
			d.refs = append(d.refs, f.Uint())
		default:
			packed := wire.Reader{B: f.Bytes()}
			for len(packed.B) > 0 && len(d.refs) < enough {
				d.refs = append(d.refs, packed.Uint())
			}
			d.malformed = d.malformed || packed.Err() != nil
		}
	}
	d.end(&f)
}

func (d *remote2Decoder) resolveRefs() {
	d.labels = d.labels[:0]
	for refs := d.refs; len(refs) > 0; refs = refs[2:] {
		if len(refs) == 1 || max(refs[0], refs[1]) >= uint64(len(d.table)) {
			d.problem = errRefs
			return
		}
		symbol, known := d.byRefs[[2]uint64(refs)]
		if !known {
			symbol = d.symbol(d.table[refs[0]], d.table[refs[1]])
			if len(d.byRefs) < maxSymbols {
				d.byRefs[[2]uint64(refs)] = symbol
				d.besides += tableEntryBytes
			}
		}
		d.labels = append(d.labels, symbol)
	}
	d.namedSeries()
}

// text returns a symbol, cut just past limit bytes, and whether there is one.
func (d *remote2Decoder) text(ref uint32, limit int) (string, bool) {
	if int(ref) >= len(d.table) {
		return "", false
	}
	text := d.table[ref][:min(len(d.table[ref]), limit+1)]
	d.expanded += len(text)
	return string(text), true
}

func (d *remote2Decoder) exemplar(field []byte) {
	var e writev2.Exemplar
	if len(field) > maxExemplarBytes || d.full() {
		d.reject(errExemplar)
		return
	}
	if e.Unmarshal(field) != nil {
		d.malformed = true
		return
	}
	if !d.inMilliseconds(e.Timestamp) {
		return
	}
	set, valid := labels.NewScratchBuilder(len(e.LabelsRefs)/2), len(e.LabelsRefs)%2 == 0
	for refs := e.LabelsRefs; valid && len(refs) > 0; refs = refs[2:] {
		name, hasName := d.text(refs[0], maxExemplarBytes)
		value, hasValue := d.text(refs[1], maxExemplarBytes)
		set.Add(name, value)
		valid = hasName && hasValue
	}
	if !valid {
		d.reject(errRefs)
		return
	}
	if !d.inMilliseconds(e.Timestamp) {
		return
	}
	set.Sort()
	d.Exemplar(exemplar.Exemplar{Labels: set.Labels(), Value: e.Value, Ts: e.Timestamp})
}

func (d *remote2Decoder) metadata(field []byte) {
	var m writev2.Metadata
	if m.Unmarshal(field) != nil {
		d.malformed = true
		return
	}
	help, hasHelp := d.text(m.HelpRef, maxLabelBytes)
	unit, hasUnit := d.text(m.UnitRef, maxLabelBytes)
	if !hasHelp || !hasUnit {
		d.reject(errRefs)
		return
	}
	kind := metricType(uint64(m.Type))
	d.Metadata(familyName(string(d.valueOf(d.place.name)), kind), metadata.Metadata{Type: kind, Help: help, Unit: unit})
}

// partSuffixes end the names of the series that make up a classic histogram or a summary.
var partSuffixes = []string{"_bucket", "_sum", "_count"}

// familyName returns the name under which a series' metadata is listed.
func familyName(name string, kind model.MetricType) string {
	if kind == model.MetricTypeHistogram || kind == model.MetricTypeGaugeHistogram || kind == model.MetricTypeSummary {
		for _, suffix := range partSuffixes {
			if family, found := strings.CutSuffix(name, suffix); found && family != "" {
				return family
			}
		}
	}
	return name
}
