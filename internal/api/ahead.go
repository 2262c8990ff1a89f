package api

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"time"

	"pail/internal/base/round"
)

// readAheadAfter is how long a write may wait to be admitted before its body is read meanwhile.
const readAheadAfter = 5 * time.Millisecond

type sharedKey struct{}

// WithSharing returns the context of an HTTP/2 connection. shared returns a channel that is closed once several tenants have requests on it.
func WithSharing(ctx context.Context, shared func() <-chan struct{}) context.Context {
	return context.WithValue(ctx, sharedKey{}, shared)
}

// aheadReader takes in the body of a write that waits. Over HTTP/2 a body that is not read fills the window of its
// connection, and so holds up the other tenants' writes on it. If its tenant has no memory for it, the write is refused.
// While it can hold up no other tenant it is left unread: a refusal would waste the reading, and the memory.
type aheadReader struct {
	request  *http.Request
	admitted chan struct{} // nil once it cannot be reading
	done     chan error
	body     *buffer // or nil
}

func (s *Server) readAhead(w http.ResponseWriter, r *http.Request, tenant string) *aheadReader {
	a := &aheadReader{request: r}
	if r.ProtoMajor < 2 {
		return a
	}
	a.admitted, a.done = make(chan struct{}), make(chan error, 1)
	round.Go(func() error {
		select {
		case <-a.admitted:
			return nil
		case <-time.After(readAheadAfter):
		}
		if shared, known := r.Context().Value(sharedKey{}).(func() <-chan struct{}); known {
			select {
			case <-a.admitted:
				return nil
			case <-shared():
			}
		}
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(bodyTimeout))
		// The account is not that of its tenant's reads, whose parameters would find no room.
		a.body = newBuffer(&account{sched: s.sched, task: s.sched.Parameters(r.Context(), tenant+"/bodies"), limit: 2 * MaxBodyBytes})
		// What is left of the largest body is a few bytes of its framing.
		err := a.body.readFrom(io.LimitReader(r.Body, MaxBodyBytes), r.ContentLength)
		if err != nil {
			a.free()
			discard(w, r)
		}
		return err
	}, func(err error) { a.done <- err })
	return a
}

// end returns once the request's Body may be read from its start, or with why it cannot.
func (a *aheadReader) end() (err error) {
	if a.admitted != nil {
		close(a.admitted)
		if err = <-a.done; err == nil && a.body != nil {
			a.request.Body = io.NopCloser(io.MultiReader(bytes.NewReader(*a.body.data), a.request.Body))
		}
	}
	a.admitted = nil
	return err
}

// release gives back the memory, once the request's Body is of no more use.
func (a *aheadReader) release() {
	if a.end() == nil && a.body != nil {
		a.request.Body = http.NoBody
		a.free()
	}
}

func (a *aheadReader) free() {
	a.body.release()
	a.body.account.task.End()
	a.body = nil
}
