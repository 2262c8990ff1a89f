package signal

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"pail/internal/base/keys"
	"pail/internal/base/wire"
)

// WholeTenant is the Kind of a Deletion that covers every row of its tenant, in all signals.
const WholeTenant = Kinds

// Deletion names some rows of one tenant by their content alone, so it covers their retries too.
type Deletion struct {
	Tenant string
	Kind   Kind
	// Selectors are in the signal's own language. A row is covered if any of them matches it.
	Selectors []string
	// Start and End bound the rows' times, in Unix nanoseconds, both included. The least and the greatest value bound nothing.
	Start, End int64
	// Keys spans the keys that the rows can have.
	Keys keys.Range
}

// Concerns reports whether d may cover some rows of a signal.
func (d *Deletion) Concerns(kind Kind, r keys.Range) bool {
	return (d.Kind == kind || d.Kind == WholeTenant) && d.Keys.Overlaps(r)
}

const nanosPerMilli = int64(time.Millisecond)

// Millis returns the first and the last whole millisecond that d covers.
func (d *Deletion) Millis() (minTime, maxTime int64) {
	minTime, maxTime = math.MinInt64, math.MaxInt64
	if d.Start != math.MinInt64 {
		minTime = time.Unix(0, d.Start-1).UnixMilli() + 1
	}
	if d.End != math.MaxInt64 {
		maxTime = time.Unix(0, d.End).UnixMilli()
	}
	return minTime, maxTime
}

// MayCover reports whether d could cover any row of a block.
func (d *Deletion) MayCover(kind Kind, c *Contents) bool {
	minTime, maxTime := d.Millis()
	minTime = min(minTime, d.Start/nanosPerMilli) // a block's times are rounded down
	return d.Concerns(kind, c.Keys) && c.MayHold(TenantOf(d.Tenant), d.Keys, minTime, maxTime)
}

// Encode appends d.
func (d Deletion) Encode(w *wire.Writer) {
	w.Text(d.Tenant)
	w.Byte(byte(d.Kind))
	w.Texts(d.Selectors)
	w.Int(d.Start)
	w.Int(d.End)
	d.Keys.Encode(w)
}

// DecodeDeletion reads what Deletion.Encode wrote.
func DecodeDeletion(r *wire.Reader) Deletion {
	d := Deletion{r.Text(), Kind(r.Byte()), r.Texts(), r.Int(), r.Int(), keys.DecodeRange(r)}
	if d.Kind > WholeTenant {
		r.Fail()
	}
	return d
}

// CopyPurger is a Signal in which a deletion may cover one copy of a row and not another.
type CopyPurger interface {
	// PurgeWithCopies is Purge. It also writes those of some other blocks that may have such a copy, without
	// it, and returns their indexes. What it writes of them may still have rows that the deletions cover.
	PurgeWithCopies(ctx context.Context, b Block, others []Block, deletions []Deletion, out BlockSink) (rewritten []int, err error)
}

// Pricer is a Signal whose selectors can take far more memory than their text.
type Pricer interface {
	// Price has pay charged for the selectors of a deletion, before it compiles any.
	Price(d Deletion, pay func(bytes int64) error) error
}

// Price is that of the deletion's signal. It charges nothing unless that is a Pricer.
func (s Set) Price(d Deletion, pay func(bytes int64) error) error {
	if d.Kind == WholeTenant {
		return nil
	}
	if p, ok := s[d.Kind].(Pricer); ok {
		return p.Price(d, pay)
	}
	return nil
}

// Enriched is a Signal whose rows have labels that they lack if they were stored before format 5.
type Enriched interface {
	// NewLabel returns such a label by which a deletion selects, or nothing. It comes after Reach.
	NewLabel(d Deletion) (string, error)
}

// Loan adds up what a scan borrows for its compiled deletions. It is safe for concurrent use.
type Loan struct {
	From  *View
	bytes atomic.Int64
}

// Borrow is that of the view.
func (l *Loan) Borrow(bytes int64) error {
	if bytes == 0 {
		return nil
	}
	err := l.From.Borrow(bytes)
	if err == nil {
		l.bytes.Add(bytes)
	}
	return err
}

// Repay gives all back.
func (l *Loan) Repay() {
	_ = l.Borrow(-l.bytes.Load()) // which cannot fail
}

// Hidden is a Deletion whose rows a scan must leave out. They may be in the tail.
type Hidden struct {
	Deletion
	// InBlocks means that they may be in the view's blocks too, or in older ones that a Learner may yet be given.
	InBlocks bool
}

// Covered is some rows that a Deletion covers, all of one series, stream or trace.
type Covered struct {
	Name             string
	Rows             int64
	MinTime, MaxTime int64 // Unix milliseconds
}

var errCovered = errors.New("a row is covered")

// Covers reports whether any of some deletions covers a row of b. It reads only what the block's indexes do not rule out.
func Covers(ctx context.Context, s Signal, b Block, deletions []Deletion) (bool, error) {
	blocks := []Block{b}
	tail := s.NewTail(b.Contents().Keys, blocks)
	free := func(int64) error { return nil } // the search keeps no row
	view := View{
		Keys: b.Contents().Keys, Charge: free, Borrow: free,
		Visible: func(Ref) bool { return false },
		Blocks:  func(int64, int64) []Block { return []Block{b} },
	}
	for _, d := range deletions {
		view.Tenant = d.Tenant
		err := tail.Cover(ctx, view, d, func(Covered) error { return errCovered })
		if errors.Is(err, errCovered) {
			return true, nil
		} else if err != nil {
			return false, err
		}
	}
	return false, nil
}
