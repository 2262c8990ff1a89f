package series

import (
	"bytes"
	"math"
	"net/url"
	"slices"
	"strconv"

	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/signal"
)

// Source says who sent some points of a series. It is stored as the first pair of the set, under
// the empty name, which no label can have. So each source has a stored series of its own, a strand.
// It is no part of the key, so all strands of a series share a shard, where package sources joins them.
type Source struct {
	// Labels has a value, or none, for each of HiddenLabels.
	Labels [len(HiddenLabels)]string
	// Start is when a cumulative OTLP series began to count, in Unix seconds, or zero.
	Start int64
}

// HiddenLabels are the labels of a Source, in order. An answer has them only if the query names them, or senders collide.
var HiddenLabels = signal.SenderLabels

// SentLabels are those by which a write gives its Source: its Labels in the same order, and then its Start. Only an import uses those of OTLP.
// They are not UTF-8, so that no stored label has such a name.
var SentLabels = [...]string{HiddenLabels[Replica], "\xffscope", "\xffsender", HiddenLabels[OperatorReplica], "\xffstart"}

// SentPlace returns the place of one of SentLabels, or -1.
func SentPlace(name []byte) int {
	return slices.IndexFunc(SentLabels[:], func(label string) bool { return label == string(name) })
}

// Sent returns a value, or none, for each of SentLabels.
func (s Source) Sent() (values [len(SentLabels)]string) {
	if copy(values[:], s.Labels[:]); s.Start != 0 {
		values[len(s.Labels)] = strconv.FormatInt(s.Start, 10)
	}
	return values
}

// SetSent takes the value of one of SentLabels. A start that is no number stands for nothing.
func (s *Source) SetSent(place int, value string) {
	if place < len(s.Labels) {
		s.Labels[place] = value
	} else {
		s.Start, _ = strconv.ParseInt(value, 10, 64)
	}
}

// The places in HiddenLabels.
const (
	Replica = iota
	Scope
	Sender
	OperatorReplica
)

// OTLPPlaces are those of the labels that tell OTLP's senders apart.
var OTLPPlaces = [...]int{Scope, Sender}

// Shown is a set of HiddenLabels, with a bit for each place.
type Shown uint8

// ShownBy returns the set that holds a label, which is empty unless the label is hidden.
func ShownBy(label string) Shown {
	if place := slices.Index(HiddenLabels[:], label); place >= 0 {
		return 1 << place
	}
	return 0
}

// Showing returns matchers that every series passes, and that make a read show the hidden labels of some places.
func Showing(places ...int) (matchers []*labels.Matcher) {
	for _, place := range places {
		matchers = append(matchers, labels.MustNewMatcher(labels.MatchRegexp, HiddenLabels[place], ".*"))
	}
	return matchers
}

// AsSent is a matcher that every series passes. It makes remote read give each strand as it is stored, with SentLabels.
// One that has a sender's id as an ordinary label gets this matcher's label too, by which its reader knows that it was understood.
var AsSent = labels.MustNewMatcher(labels.MatchRegexp, "__as_sent__", ".*")

// ReplicaPlace returns the place of a label that tells the servers of a pair apart, or -1.
func ReplicaPlace(name []byte) int {
	switch string(name) {
	case HiddenLabels[Replica]:
		return Replica
	case HiddenLabels[OperatorReplica]:
		return OperatorReplica
	}
	return -1
}

// OnlyReplica returns s with nothing but its replica labels.
func (s Source) OnlyReplica() (only Source) {
	only.Labels[Replica] = s.Labels[Replica]
	only.Labels[OperatorReplica] = s.Labels[OperatorReplica]
	return only
}

const startField = "start"

// Pair returns the stored form of s, whose value is a URL's query.
func (s Source) Pair() Pair {
	fields := url.Values{}
	for place, value := range s.Labels {
		if value != "" {
			fields.Set(HiddenLabels[place], value)
		}
	}
	if s.Start != 0 {
		fields.Set(startField, strconv.FormatInt(s.Start, 10))
	}
	return AppendPair(nil, nil, []byte(fields.Encode()))
}

// IsSource reports whether p holds a Source, and is no label.
func (p Pair) IsSource() bool { return len(p) > 1 && p[1] == '"' }

// NamesReplica reports whether p holds a Source that has a replica label. A value's "=" is escaped.
func (p Pair) NamesReplica() bool {
	return p.IsSource() && (bytes.Contains(p, replicaFields[0]) || bytes.Contains(p, replicaFields[1]))
}

var replicaFields = [...][]byte{[]byte(HiddenLabels[Replica] + "="), []byte(HiddenLabels[OperatorReplica] + "=")}

// Source returns what p holds. A damaged field stands for nothing.
func (p Pair) Source() (s Source) {
	_, text := p.Split()
	fields, _ := url.ParseQuery(string(text))
	for place, name := range HiddenLabels {
		s.Labels[place] = fields.Get(name)
	}
	s.Start, _ = strconv.ParseInt(fields.Get(startField), 10, 64)
	return s
}

// Strands says whether some stored series may be only parts of what readers see.
type Strands uint8

// A greater one covers the lesser.
const (
	NoStrands Strands = iota
	Keyed             // those of a series have its key
	Scattered         // up to format 2, a replica's label was stored as any other, and so is part of the key
)

// StrandsOf looks at one series.
func StrandsOf(pairs []Pair) Strands {
	switch {
	case HasSource(pairs):
		return Keyed
	case slices.ContainsFunc(pairs, Pair.IsReplica):
		return Scattered
	}
	return NoStrands
}

// HasSource reports whether the first of a series' pairs is a Source.
func HasSource(pairs []Pair) bool { return len(pairs) > 0 && pairs[0].IsSource() }

var replicaPairs = [...][]byte{[]byte(`"` + HiddenLabels[Replica] + `":`), []byte(`"` + HiddenLabels[OperatorReplica] + `":`)}

// IsReplica reports whether p is a label that tells the servers of a pair apart.
func (p Pair) IsReplica() bool {
	return bytes.HasPrefix(p, replicaPairs[0]) || bytes.HasPrefix(p, replicaPairs[1])
}

// Mark returns what a source's pair, with this Hash, changes in an ID by exclusive or. The key stays.
func Mark(hash uint64) uint64 { return hash &^ math.MaxUint32 }

// Doubt is a set of reasons why a series may not be what its senders meant.
type Doubt uint8

// The reasons.
const (
	TwoValues      Doubt = 1 << iota // were sent for one time
	TwoSenders                       // seem to share the series, and nothing tells them apart
	TwoKinds                         // of points are in the series: deltas, and others
	TwoWays                          // through a pair have brought different deltas
	UnseenStep                       // lies between the counters of a pair's servers
	SharedInstance                   // is that of several OTLP senders, which are told apart
)
