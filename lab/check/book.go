package check

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"
)

// Signal is a kind of data.
type Signal string

// The signals.
const (
	Metrics Signal = "metrics"
	Logs    Signal = "logs"
	Traces  Signal = "traces"
)

// Signals lists them all.
var Signals = []Signal{Metrics, Logs, Traces}

const (
	// Slots is the number of writes that fit in a book.
	Slots = 8
	// Parts is the number of services, or of traces, that every write spans.
	Parts       = 6
	rowsPerPart = 3

	// A sample is worth 1 << (digitBits × slot), so a sum's digits count each slot's rows.
	digitBits = 6
	// untimedSlot is the slot whose log records have no timestamp, if the book has such a one.
	untimedSlot = Slots - 1

	// Rows are older than their book's Base by less than recentWindow, or by more than twice that.
	recentWindow = 5 * time.Minute
	wholeWindow  = 3 * time.Hour
)

// Book is a set of rows that one query returns, cut into slots of one write
// each. The slots share their series, streams and traces, in which their rows
// interleave out of order. A book is the same for every tenant, so only the
// tenant keeps their writes apart.
type Book struct {
	ID     int
	Signal Signal
	Base   time.Time
	// Untimed makes one slot of a book of logs go without timestamps.
	Untimed bool `json:",omitempty"`
	// Shelves is how many groups of services the books take turns at, if not 16.
	Shelves int `json:",omitempty"`
	// Shape and Bytes, if set, make it a book of one extreme write: see Client.NewExtremeWrite.
	Shape string `json:",omitempty"`
	Bytes int    `json:",omitempty"`
}

// row is a sample, a log record or a span.
type row struct {
	slot, part, index int
	// at is zero for a log record without a timestamp.
	at   time.Time
	late bool
}

func (b Book) untimed(slot int) bool { return b.Signal == Logs && b.Untimed && slot == untimedSlot }

// rows returns a slot's rows. Every part has recent rows, and some have a late one.
func (b Book) rows(slot int) (rows []row) {
	for index := range Parts * rowsPerPart {
		r := row{slot: slot, part: index / rowsPerPart, index: index}
		chance := binary.BigEndian.Uint64(b.hash("age", slot, index))
		age := time.Duration(chance%30) * time.Second
		if r.late = index%rowsPerPart == 1 && chance>>32%2 == 0 && !b.untimed(slot); r.late {
			age += time.Duration(11+chance>>40%100) * time.Minute
		}
		if !b.untimed(slot) {
			unique := time.Duration(slot*Parts*rowsPerPart+index) * time.Millisecond
			r.at = b.Base.Add(-age - unique)
		}
		rows = append(rows, r)
	}
	if b.Signal == Logs {
		rows = append(rows, rows[0]) // equal lines in one write are all kept
	}
	return rows
}

func (b Book) hash(purpose string, x, y int) []byte {
	sum := sha256.Sum256(fmt.Append(nil, purpose, b.ID, b.Base.Unix(), x, y))
	return sum[:]
}

// shelf starts the names of a book's services, which it shares with some other books.
func (b Book) shelf() string { return fmt.Sprintf("check-%d-", b.ID%cmp.Or(b.Shelves, 16)) }

func (b Book) partService(part int) string { return fmt.Sprint(b.shelf(), part) }

// service returns a row's service. A trace has spans of several.
func (b Book) service(r row) string {
	if b.Signal == Traces {
		return b.partService(r.index % rowsPerPart)
	}
	return b.partService(r.part)
}

func (b Book) value(r row) float64 { return float64(uint64(1) << (digitBits * r.slot)) }

func (b Book) line(r row) string {
	return fmt.Sprintf("book=%d; slot %d row %d", b.ID, r.slot, r.index)
}

func (b Book) traceID(part int) [16]byte { return [16]byte(b.hash("trace", part, 0)) }

func (b Book) spanID(r row) [8]byte { return [8]byte(b.hash("span", r.slot, r.index)) }

// name returns all that an answer must tell of a row.
func (b Book) name(r row) string {
	switch b.Signal {
	case Metrics:
		return sampleName(b.service(r), r.at.UnixMilli(), b.value(r))
	case Logs:
		if r.at.IsZero() {
			return lineName(b.service(r), "", b.line(r))
		}
		return lineName(b.service(r), fmt.Sprint(r.at.UnixNano()), b.line(r))
	}
	return spanName(fmt.Sprintf("%x", b.traceID(r.part)), fmt.Sprintf("%x", b.spanID(r)), b.service(r), b.line(r), r.at.UnixMicro())
}

func sampleName(job string, ms int64, value float64) string {
	return fmt.Sprintf("%s @%d = %.0f", job, ms, value)
}

func lineName(service, ns, line string) string { return fmt.Sprintf("%s @%s %q", service, ns, line) }

func spanName(trace, span, service, operation string, us int64) string {
	return fmt.Sprintf("%032s/%016s %s @%d %q", trace, span, service, us, operation)
}
