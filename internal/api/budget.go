package api

import (
	"context"
	"io"
	"net/http"
	"time"

	"github.com/dustin/go-humanize"

	"pail/internal/base/refusal"
	"pail/internal/sched"
	"pail/internal/signal"
)

const (
	// A write may take writeTasks times the memory of a query: for its body, and twice for what is made of that.
	writeTasks = 3
	// formCost is about how much memory a byte of parameters or of rules takes once parsed.
	formCost = 16
)

// account is what one request has taken of its tenant's memory. It is for one goroutine.
type account struct {
	sched   *sched.Scheduler
	task    *sched.Task
	limit   int64
	charged int64
}

// charge accounts for memory that the request is about to take, or gives some back. It must stop at an error.
func (a *account) charge(bytes int64) error {
	if a.charged+bytes > a.limit {
		return refusal.TooLarge.Errorf("the request passes this node's limit of %s of memory for decoding: send less at once, or raise --memory", humanize.IBytes(uint64(a.limit)))
	}
	if err := a.task.Charge(bytes); err != nil {
		a.sched.Refused("memory") // a request cannot be read again, so it cannot wait
		return err
	}
	a.charged += bytes
	return nil
}

func (a *account) release(bytes int64) { _ = a.charge(-bytes) } // giving back cannot fail

// yielding returns charge for a decoder, which calls it often enough to give way there.
func (a *account) yielding(ctx context.Context) func(bytes int64) error {
	return func(bytes int64) error {
		if err := sched.Yield(ctx); err != nil {
			return err
		}
		return a.charge(bytes)
	}
}

// form is the body of a request that is not a write, charged as it arrives.
type form struct {
	io.ReadCloser
	reply http.ResponseWriter
	account
	asked *signal.Asked // once the request is known to be a query
}

func (f *form) Read(p []byte) (int, error) {
	n, err := f.ReadCloser.Read(p)
	refused := f.charge(formCost * int64(n))
	if refused == nil {
		return n, err
	}
	// Without a deadline, net/http would wait for more of the body before it sends the refusal. But once
	// the body has ended, it takes one for the client's leaving, and cancels all later requests on the connection.
	if err == nil {
		_ = http.NewResponseController(f.reply).SetReadDeadline(time.Now()) // not every transport has deadlines
	}
	return 0, refused
}

// Payer returns a function that charges for what is made of a request's
// parameters, until the request has been answered.
func Payer(r *http.Request) func(bytes int64) error {
	if f, ok := r.Body.(*form); ok {
		return f.charge
	}
	return nil
}
