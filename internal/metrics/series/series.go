// Package series holds what every part of the metrics signal agrees on: what
// identifies a series, how its points are encoded, which of two points at one
// timestamp counts, and what a selector matches.
//
// Encodings are lossless, bit for bit, and their decoders accept any input.
package series

import (
	"cmp"
	"context"
	"math"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"pail/internal/base/keys"
)

// Stream says what the points of a series are. Its values are part of the formats.
type Stream uint8

// The streams.
const (
	Samples   Stream = iota // floats and native histograms
	Exemplars               // under the labels of the series that they belong to
	Metadata                // a metric's type, help and unit as labels, with a point when they were sent
	Streams                 // how many there are
)

// Family is the series that share a metric name and a job.
type Family struct {
	Tenant    string
	Stream    Stream
	Name, Job string
}

// Compare orders families as blocks do.
func (f *Family) Compare(o *Family) int {
	if f.Tenant != o.Tenant || f.Stream != o.Stream {
		return cmp.Or(strings.Compare(f.Tenant, o.Tenant), cmp.Compare(f.Stream, o.Stream))
	}
	if order := strings.Compare(f.Name, o.Name); order != 0 {
		return order
	}
	return strings.Compare(f.Job, o.Job)
}

// ID tells apart the series of a family, given their Set and their tenant's seed.
//
// It is made from the sum of a hash of each pair. A chunk's series differ from one to
// the next by a pair or two, so their ids take a few additions and need not be stored.
//
// The metric's name is left out, so series that a function makes equal by
// dropping their names always share a shard, which can then report the clash.
// A Source changes only the half that is no part of the key.
func ID(set []byte, seed uint64) uint64 {
	var sum, mark uint64
	for len(set) > 1 {
		set = set[1:] // the brace or the comma
		end := pairLen(set)
		if end < 0 {
			break
		}
		if p := Pair(set[:end]); p.IsSource() {
			mark = Mark(p.Hash(seed))
		} else {
			sum += p.Hash(seed)
		}
		set = set[end:]
	}
	return IDOfSum(sum, seed) ^ mark
}

// Hash returns what p adds to the sum that IDOfSum takes.
func (p Pair) Hash(seed uint64) uint64 { return xxh3.HashSeed(p, seed) }

// StrandID tells a stored series from the others of its family, in memory. An ID
// alone has too few bits for that, above all for the strands of one series.
type StrandID struct {
	ID uint64
	// Rest is the exclusive or of that of each pair.
	Rest uint32
}

// Rest returns a second hash of p, which does not follow from its Hash.
func (p Pair) Rest(seed uint64) uint32 { return uint32(xxh3.HashSeed(p, ^seed)) }

// StrandIDOf is like ID.
func StrandIDOf(set []byte, seed uint64) StrandID {
	id := StrandID{ID: ID(set, seed)}
	var room [16]Pair
	for _, p := range SplitSet(room[:0], set) {
		id.Rest ^= p.Rest(seed)
	}
	return id
}

// IDOfSum returns the ID of the series whose pairs' hashes have this sum. It mixes the bits,
// with the steps of SplitMix64, so that series which share pairs do not get related keys.
func IDOfSum(sum, seed uint64) uint64 {
	x := sum + seed
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// Key returns the key of a series, given the keys of its job.
func Key(service keys.Range, id uint64) uint64 { return service.Lo | id&math.MaxUint32 }

// Series is one series as a scan meets it. Its memory is the scan's, and is reused.
type Series struct {
	Name, Job string
	Pairs     []Pair // the other labels, ordered by name
	Points
	// Columns, unless it is nil, has the points instead. That takes a selector which allows it.
	Columns *Columns
	// Rows, unless it is nil, stands for many series of this name and job. That too takes a selector which allows it.
	Rows *Rows
	// Key is set by some scans of what is stored.
	Key StoredKey

	// Siblings, in a scan of what is stored, says that it may be one of several strands of a series.
	Siblings bool

	// Once package sources has read a series, Doubt says what is amiss with it, and Deltas
	// has each of its deltas in order, also those just outside the selector's span.
	Doubt  Doubt
	Deltas []Delta
	// AsStored says that it has no source, and that nothing was made of its points.
	AsStored bool
	// Suspect, beside AsStored, says that it has the beginning of what two senders write. So a longer or a shorter span might be doubted.
	Suspect bool
	// ToldApart says that it was given a label that the query does not name.
	ToldApart bool
}

// Visit receives the series of a scan, each with at least one point.
type Visit func(*Series) error

// Scan visits each matching series once, with its normal points in the selector's span.
type Scan func(context.Context, Selector, Visit) error

// Batch visits some series of a scan. A family's come together in it, and it has all the strands of each.
type Batch func(Visit) error

// Work takes one batch after another for each worker. It must use the context that it is given.
type Work func(ctx context.Context, worker int, batch Batch) error

// Spread is a Scan that deals batches to the selector's workers, which run at the same time.
type Spread func(context.Context, Selector, Work) error

// VisitOn is Visit for one of several workers.
type VisitOn func(ctx context.Context, worker int, s *Series) error

// OnAny is a VisitOn, for a selector that has one worker.
func (v Visit) OnAny(_ context.Context, _ int, s *Series) error { return v(s) }

// Scan is a Scan, with one worker.
func (spread Spread) Scan(ctx context.Context, s Selector, visit Visit) error {
	s.Workers = 1
	return spread(ctx, s, func(_ context.Context, _ int, batch Batch) error { return batch(visit) })
}

// InOneBatch is a Spread, if a family's series come together in the scan.
func (scan Scan) InOneBatch(ctx context.Context, s Selector, work Work) error {
	return work(ctx, 0, func(visit Visit) error { return scan(ctx, s, visit) })
}

// AppendFamily appends what, followed by a set, is equal only for equal series of one tenant and stream.
func AppendFamily(dst []byte, name, job string) []byte {
	const separator = 0xff // never part of UTF-8
	return append(append(append(append(dst, name...), separator), job...), separator)
}

// Get returns the value of a label, which is empty if s lacks it.
func (s *Series) Get(label string) string {
	switch label {
	case model.MetricNameLabel:
		return s.Name
	case model.JobLabel:
		return s.Job
	}
	for _, p := range s.Pairs {
		if name, value := p.Split(); string(name) == label {
			return string(value)
		}
	}
	return ""
}

// Labels returns all the labels of s.
func (s *Series) Labels(b *labels.ScratchBuilder) labels.Labels {
	b.Reset()
	lifted := []labels.Label{{Name: model.MetricNameLabel, Value: s.Name}, {Name: model.JobLabel, Value: s.Job}}
	add := func(name, value string) {
		if value != "" {
			b.Add(name, value)
		}
	}
	for _, p := range s.Pairs {
		name, value := p.borrow()
		for ; len(lifted) > 0 && lifted[0].Name < name; lifted = lifted[1:] {
			add(lifted[0].Name, lifted[0].Value)
		}
		add(name, value)
	}
	for _, l := range lifted {
		add(l.Name, l.Value)
	}
	return b.Labels()
}
