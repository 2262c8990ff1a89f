// Package check tests Pail's promises from the outside. Clients record all that
// they send and get back while a nemesis fails nodes, links and the store, and
// Verify, a pure function, holds that History against each promise. The package
// knows Pail's documented interfaces and nothing of how it works.
package check

import (
	"net/http"
	"time"
)

// History is the record of one run. Its times count from Began, on one monotonic clock.
type History struct {
	Began time.Time
	// Healthy says that the store, outside the Events, did nothing worse than stall.
	Healthy bool
	// Aging is the flood with which the run began, if it did.
	Aging  Aging `json:",omitzero"`
	Books  []Book
	Writes []Write
	Reads  []Read
	Events []Event
	// The record of rules and alerts, in a run that has them.
	Trips         []Trip
	Notifications []Notification
	Probes        []Probe
	Looks         []Look
	Blind         []Blindness
	// Ticks are as the audit has read them. TicksRead says that it got an answer.
	Ticks     [alertGroups][]Tick
	TicksRead bool `json:",omitempty"`
	// Incidents are failures seen by other means than requests, such as a crash or a failed fsck.
	Incidents []string
}

// Span is the time from Start to End.
type Span struct{ Start, End time.Duration }

// Exchange is one request and its reply.
type Exchange struct {
	Span
	Node string
	// Status is 0 if no whole reply came.
	Status     int
	RetryAfter bool `json:",omitempty"`
	// WrongClock says that the reply's Date is over a second from the client's.
	WrongClock bool `json:",omitempty"`
	// Text is the start of a refusal's body, or why no reply came.
	Text string `json:",omitempty"`
}

// OK reports whether the request succeeded.
func (e Exchange) OK() bool { return e.Status/100 == 2 }

// Refused reports whether the reply says to try again.
func (e Exchange) Refused() bool {
	return e.Status == http.StatusTooManyRequests || e.Status == http.StatusServiceUnavailable
}

// Write is one slot of a book, sent by one tenant, with all its retries. Two
// Writes of one tenant and slot are equal in every row, and differ in Key.
type Write struct {
	ID         int
	Tenant     string
	Book, Slot int
	// Native chooses remote write or Loki's push, not OTLP.
	Native   bool   `json:",omitempty"`
	Key      string `json:",omitempty"`
	Buffered bool   `json:",omitempty"`
	Attempts []Attempt
}

// Attempt is one sending of a Write.
type Attempt struct {
	Exchange
	Encoding Encoding
	Token    string `json:",omitempty"`
}

// Level is a value of X-Read-Consistency.
type Level string

// The levels. Default sends no header.
const (
	Default Level = ""
	Bounded Level = "bounded"
	Strong  Level = "strong"
	Any     Level = "any"
)

// View is a way of reading a book.
type View string

// The views.
const (
	Whole   View = "whole"  // every row, from every shard
	Summed  View = "summed" // an aggregate that tells how many rows each slot has; of traces, Whole
	OnePart View = "part"   // the rows of one service, or of one trace
	Recent  View = "recent" // the rows that were not late; of traces, Whole
)

// Query asks for one tenant's rows of one book.
type Query struct {
	Tenant string
	Book   int
	View   View
	Part   int      `json:",omitempty"`
	Level  Level    `json:",omitempty"`
	Tokens []string `json:",omitempty"`
	// Audit says that every process that took part in the run is dead, and the node is new.
	Audit bool `json:",omitempty"`
}

// Read is a Query and what came of it.
type Read struct {
	Query
	Exchange
	Path string
	Answer
}

// Answer is what a successful Read showed.
type Answer struct {
	Seen [Slots]Copies
	// Uneven names rows of the slots whose rows did not all come equally often.
	Uneven []string `json:",omitempty"`
	// Strange lists what the book does not hold.
	Strange []string `json:",omitempty"`
	Warned  bool     `json:",omitempty"`
	// Lag is how old the warning says that the answer may be, if it sets a bound.
	Lag *time.Duration `json:",omitempty"`
	// Stamp is the earliest time of an extreme write's lines, if they were sent without one.
	Stamp int64 `json:",omitempty"`
}

// Copies says how often a slot's rarest and its commonest row came.
type Copies struct{ Least, Most int }

// Event is something that the nemesis did, and that held for the whole of its Span.
type Event struct {
	Span
	Fault Fault
	Nodes []string `json:",omitempty"`
	Note  string   `json:",omitempty"`
	// OneWay says that a cut let requests through, or the calls of one side.
	OneWay bool `json:",omitempty"`
}
