package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"time"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/cluster/peer"
	"pail/internal/store/commit"
)

// window is how many replies may be on their way before a handler has to wait.
const window = 16

// network is one host's peer.Network and peer.Transport.
type network struct{ *Host }

func (n network) Join(_ context.Context, self commit.NodeID, _ []byte, h peer.Handler) (peer.Transport, error) {
	n.world.mu.Lock()
	defer n.world.mu.Unlock()
	n.id, n.handler, n.world.joined[self] = self, h, n.Host
	return n, nil
}

// delay draws the time that one hop takes: nearly always under a millisecond.
func (h *Host) delay() time.Duration {
	d := 100*time.Microsecond + time.Duration(h.draw(uint64(800*time.Microsecond)))
	if h.Jitter > 0 && h.draw(8) == 0 {
		d += time.Duration(h.draw(uint64(h.Jitter)))
	}
	return d + time.Duration(h.late.Load())
}

// connect returns what each end pays for a connection, which is nothing after the first call.
func (h *Host) connect(callee *Host) time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.called[callee] {
		return 0
	}
	h.called[callee] = true
	return h.Costs.Connection
}

// packet is a reply on its way, or the end of a call.
type packet struct {
	data []byte
	last bool
	err  error
	due  time.Time
}

func (n network) Call(ctx context.Context, to commit.Writer, request []byte, each func([]byte) error) error {
	request = bytes.Clone(request)
	w := n.world
	w.mu.Lock()
	callee := w.joined[to.Node]
	w.mu.Unlock()
	hop := Hop{Caller: n.Name, Callee: callee.Name, Op: "call", Key: strconv.Itoa(int(request[0]))}
	call, cancel := context.WithCancel(ctx)
	defer cancel()
	packets := make(chan packet, window)
	if n.life.Err() != nil {
		return peer.ErrUnreachable
	}
	connecting := n.connect(callee)
	sent := n.cpu.enqueue(connecting + n.Costs.message(request))
	time.AfterFunc(sent+n.delay(), func() {
		if callee.life.Err() == nil {
			callee.cpu.spend(connecting + callee.Costs.message(request))
		}
		callee.serve(call, hop, request, packets)
	})
	back := hop
	back.Reply = true
	replied := false
	for {
		var p packet
		select {
		case p = <-packets:
		case <-ctx.Done():
		}
		round.Sleep(ctx, time.Until(p.due))
		if ctx.Err() == nil {
			if err := w.pass(ctx, back); err != nil {
				p = packet{last: true, err: fmt.Errorf("%w: %s: %v", peer.ErrUnreachable, to.Addr, err)}
			}
		}
		if !p.last || !replied {
			n.cpu.spend(n.Costs.message(p.data)) // the end of a call comes with its last reply
		}
		replied = true
		switch {
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case p.last:
			return p.err
		}
		if err := each(p.data); err != nil {
			return err
		}
	}
}

// serve answers a call. One that was held is still handled after its caller has
// given up, and then finds its context ended.
func (h *Host) serve(call context.Context, hop Hop, request []byte, packets chan<- packet) {
	var due time.Time
	send := func(p packet) error {
		p.due = time.Now().Add(h.delay())
		if !p.last || due.IsZero() {
			p.due = p.due.Add(h.cpu.enqueue(h.Costs.message(p.data)))
		}
		if p.due.Before(due) {
			p.due = due
		}
		select {
		case packets <- p:
			due = p.due
			return nil
		case <-call.Done():
			return call.Err()
		}
	}
	held := h.world.life
	if h.life.Err() != nil {
		held = call // the dead handle nothing, however late it comes
	}
	err := h.world.pass(held, hop)
	if err != nil || h.life.Err() != nil {
		_ = send(packet{last: true, err: fmt.Errorf("%w: %s", peer.ErrUnreachable, h.Name)})
		return
	}
	ctx, cancel := context.WithCancel(call)
	defer cancel()
	defer context.AfterFunc(h.life, cancel)()
	err = h.handler(ctx, request, func(reply []byte) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		return send(packet{data: bytes.Clone(reply)})
	})
	if h.life.Err() != nil {
		err = fmt.Errorf("%w: %s has died", peer.ErrUnreachable, h.Name)
	} else if err != nil {
		err = refusal.Of(err).Errorf("%s", err.Error()) // only the class and the text cross a network
	}
	_ = send(packet{last: true, err: err})
}

// front carries the clients' requests to the hosts that their URLs name.
type front struct{ world *World }

func (f front) RoundTrip(r *http.Request) (*http.Response, error) {
	w := f.world
	h, hop := w.host(r.URL.Host), Hop{Caller: Clients, Callee: r.URL.Host, Op: r.Method, Key: r.URL.Path}
	round.Sleep(r.Context(), h.delay())
	if err := w.pass(r.Context(), hop); err != nil {
		return nil, err
	}
	api := h.serving()
	if api == nil {
		return nil, errors.New("the connection was refused")
	}
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	defer context.AfterFunc(h.life, cancel)()
	served := r.Clone(ctx)
	if served.Body == nil {
		served.Body = io.NopCloser(strings.NewReader(""))
	}
	h.cpu.spend(h.Costs.Request)
	recorder := httptest.NewRecorder()
	if err := serveHTTP(api, recorder, served); err != nil {
		return nil, err
	}
	hop.Reply, hop.Key = true, hop.Key+" "+strconv.Itoa(recorder.Code)
	if err := errors.Join(w.pass(ctx, hop), ctx.Err()); err != nil {
		return nil, err
	}
	return recorder.Result(), nil
}

// serveHTTP takes a handler that cuts its reply off as net/http's server does: the client loses the connection.
func serveHTTP(h http.Handler, w http.ResponseWriter, r *http.Request) (err error) {
	defer func() {
		cause := recover()
		if failure, ok := cause.(error); ok && errors.Is(failure, http.ErrAbortHandler) {
			err = io.ErrUnexpectedEOF
		} else if cause != nil {
			panic(cause)
		}
	}()
	h.ServeHTTP(w, r)
	return nil
}
