// Package spare keeps large buffers for another use, which spares their clearing and the collector's work.
//
// A buffer has one owner, which may put it back once nothing reads it any more. One that is not put back is collected as usual.
// In tests a buffer is spoilt as it is put back, so that whatever still reads it fails.
package spare

import (
	"context"
	"math/bits"
	"sync"
	"testing"
)

// Buffers between these sizes are kept, in four classes for each doubling.
const (
	least = 4 << 10
	// Most is also the size beyond which Put does nothing.
	Most = 8 << 20
)

var pools [4 * bits.UintSize]sync.Pool

// classOf returns the smallest class that holds so many bytes, and its size.
func classOf(bytes int) (class, size int) {
	shift := bits.Len(uint(bytes-1)) - 3
	steps := (bytes-1)>>shift + 1 // from 5 to 8
	return 4*shift + steps - 5, steps << shift
}

// Get returns so many bytes, which may hold anything.
func Get(bytes int) []byte {
	if bytes < least || bytes > Most {
		return make([]byte, bytes)
	}
	class, size := classOf(bytes)
	if b, ok := pools[class].Get().(*[]byte); ok {
		return (*b)[:bytes]
	}
	return make([]byte, bytes, size)
}

// Put takes back a buffer with all of its capacity.
func Put(b []byte) {
	b = b[:cap(b)]
	if len(b) > Most {
		return
	}
	if testing.Testing() {
		spoil(b)
	}
	if len(b) < least {
		return
	}
	if class, size := classOf(len(b)); size == len(b) {
		pools[class].Put(new(b))
	}
}

func spoil(b []byte) {
	for done := copy(b, "spoilt"); done < len(b); {
		done += copy(b[done:], b[:done])
	}
}

// A Loan owns the buffers that some rows came in, for one that only has the rows. The zero value is ready.
type Loan struct {
	mu       sync.Mutex
	buffers  [][]byte
	returned bool
}

type loanKey struct{}

// Context returns a context in which the rows that are fetched are only lent, until l is returned.
func (l *Loan) Context(ctx context.Context) context.Context {
	return context.WithValue(ctx, loanKey{}, l)
}

// LoanIn returns a context's Loan, or nil.
func LoanIn(ctx context.Context) *Loan {
	l, _ := ctx.Value(loanKey{}).(*Loan)
	return l
}

// Get is the package's, unless l is nil. A buffer that will not come back is then no larger than it must be.
func (l *Loan) Get(bytes int) []byte {
	if l == nil {
		return make([]byte, bytes)
	}
	return Get(bytes)
}

// Own gives l a buffer that the caller will not touch again. It is left to the collector if l is nil, or has been returned.
func (l *Loan) Own(b []byte) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.returned {
		l.buffers = append(l.buffers, b)
	}
}

// Return puts the buffers back.
func (l *Loan) Return() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, b := range l.buffers {
		Put(b)
	}
	l.buffers = nil
	l.returned = true
}
