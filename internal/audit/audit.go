// Package audit keeps, in the bucket, who has changed what and who has asked what.
//
// A change is recorded before it is made, so none is without its event. Queries are recorded afterwards, many to
// an object, so a node that is killed loses its last ones. Events are no tenant's rows: no write, deletion or
// retention reaches them, and a search sees only those whose tenants it has all.
package audit

import (
	"context"
	"crypto/rand"
	"fmt"
	"math"
	"strings"
	"time"

	"pail/internal/base/wire"
	"pail/internal/signal"
	"pail/internal/signal/pack"
	"pail/internal/store/bucket"
)

// Folder holds all events.
const Folder = "audit/"

// Kind is the events that are kept together.
type Kind struct {
	Folder string
	// Keep is how long they are kept, and Usual how far back a search looks unless it is told.
	Keep, Usual time.Duration
}

const day = 24 * time.Hour

// The kinds.
var (
	Changes = Kind{Folder + "changes/", 400 * day, 400 * day}
	Queries = Kind{Folder + "queries/", 30 * day, time.Hour}
)

const (
	// batchBytes is the size of the events in one object, but for its last.
	batchBytes = 512 << 10
	// maxSpan bounds the time between two events of an object, so that a search knows where to begin.
	maxSpan = 10 * time.Minute
	// maxText bounds each thing that a client has chosen.
	maxText = 2 << 10
)

var format = wire.Format{Magic: "PailAudit", Version: 1}

// Event is one change or query.
type Event struct {
	// Time is when a change began, or a query ended.
	Time time.Time `json:"time"`
	// Tenants is empty for what concerns the whole store.
	Tenants []string `json:"tenants,omitempty"`
	// By is credential:NAME, person:NAME or bucket:USER@HOST. It is empty if the store asked for no credentials.
	By string `json:"by,omitempty"`
	// Subject is the issuer's id for a person.
	Subject string `json:"subject,omitempty"`
	// Action is a request's method and path, or a command. Detail has its parameters, or the Outline of its query.
	Action string `json:"action"`
	Detail string `json:"detail,omitempty"`
	// Outcome is a request's status, a command's "ok" or error, or Begun.
	Outcome string `json:"outcome"`

	// The rest is for queries.
	Start      string  `json:"start,omitempty"`
	End        string  `json:"end,omitempty"`
	Seconds    float64 `json:"seconds,omitempty"`
	CPUSeconds float64 `json:"cpu_seconds,omitempty"`
	BlockBytes int64   `json:"block_bytes,omitempty"`
	ReplyBytes int64   `json:"reply_bytes,omitempty"`
}

// Begun is the Outcome of what is under way, or whose end was not recorded.
const Begun = "begun"

func (e *Event) texts() [7]*string {
	return [...]*string{&e.By, &e.Subject, &e.Action, &e.Detail, &e.Outcome, &e.Start, &e.End}
}

const microseconds = 1e6

func (e *Event) encode(w *wire.Writer) {
	w.Int(e.Time.UnixNano())
	w.Texts(e.Tenants)
	for _, text := range e.texts() {
		w.Text((*text)[:min(len(*text), maxText)])
	}
	w.Int(int64(e.Seconds * microseconds))
	w.Int(int64(e.CPUSeconds * microseconds))
	w.Int(e.BlockBytes)
	w.Int(e.ReplyBytes)
}

func decodeEvent(r *wire.Reader) (e Event) {
	e.Time = time.Unix(0, r.Int()).UTC()
	e.Tenants = r.Texts()
	for _, text := range e.texts() {
		*text = strings.ToValidUTF8(r.Text(), "\uFFFD")
	}
	e.Seconds = float64(r.Int()) / microseconds
	e.CPUSeconds = float64(r.Int()) / microseconds
	e.BlockBytes = r.Int()
	e.ReplyBytes = r.Int()
	return e
}

// contents is what an object's key says of its events. Times are Unix nanoseconds.
type contents struct {
	newest, oldest int64
	tenants        signal.TenantSet
}

// position returns a key that sorts after the objects with later events, and before all others. So a listing has the newest first.
func (k Kind) position(nanos int64) string {
	return fmt.Sprintf("%s%016x", k.Folder, math.MaxInt64-max(nanos, 0))
}

func (k Kind) key(c contents, id string) string {
	return fmt.Sprintf("%s-%016x-%016x-%s", k.position(c.newest), c.oldest, uint64(c.tenants), id)
}

func (k Kind) parseKey(key string) (c contents, ok bool) {
	_, err := fmt.Sscanf(strings.TrimPrefix(key, k.Folder), "%16x-%16x-%16x-", &c.newest, &c.oldest, &c.tenants)
	c.newest = math.MaxInt64 - c.newest
	return c, err == nil
}

// batch is the events of one object.
type batch struct {
	contents
	id     string
	events wire.Writer
	count  int
}

func newBatch(at time.Time) *batch {
	return &batch{contents: contents{newest: at.UnixNano(), oldest: at.UnixNano()}, id: rand.Text()}
}

func (b *batch) takes(at time.Time) bool {
	return len(b.events.B) < batchBytes && max(b.newest, at.UnixNano())-min(b.oldest, at.UnixNano()) <= int64(maxSpan)
}

func (b *batch) add(e *Event) {
	b.newest = max(b.newest, e.Time.UnixNano())
	b.oldest = min(b.oldest, e.Time.UnixNano())
	for _, tenant := range e.Tenants {
		b.tenants |= signal.TenantOf(tenant)
	}
	e.encode(&b.events)
	b.count++
}

func (b *batch) object() []byte {
	return format.Seal(func(w *wire.Writer) { w.Bytes(pack.Compress(nil, b.events.B)) })
}

func decodeObject(object []byte) (events []Event, err error) {
	var packed []byte
	if err := format.Open(object, func(r *wire.Reader) { packed = r.Bytes() }); err != nil {
		return nil, err
	}
	encoded, err := pack.Decompress(nil, packed, 2*batchBytes)
	if err != nil {
		return nil, err
	}
	r := wire.NewReader(encoded)
	for len(r.B) > 0 {
		events = append(events, decodeEvent(r))
	}
	return events, r.Err()
}

// Expire deletes the events that were older than their kind is kept, at a time that has passed.
func Expire(ctx context.Context, client *bucket.Client, passed time.Time) error {
	for _, kind := range []Kind{Changes, Queries} {
		horizon := passed.Add(-kind.Keep)
		for after, more := kind.position(horizon.UnixNano()), true; more; {
			page, err := client.List(ctx, kind.Folder, after)
			if err != nil {
				return err
			}
			var old []string
			for _, e := range page.Entries {
				after = e.Key
				// The bucket's date must agree, since a writer's clock may have been behind.
				if c, ours := kind.parseKey(e.Key); ours && c.newest < horizon.UnixNano() && e.Modified.Before(horizon) {
					old = append(old, e.Key)
				}
			}
			if len(old) > 0 {
				if err := client.Delete(ctx, old); err != nil {
					return err
				}
			}
			more = page.More
		}
	}
	return nil
}
