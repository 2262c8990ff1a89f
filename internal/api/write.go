package api

import (
	"cmp"
	"context"
	"net/http"
	"strings"
	"time"

	"pail/internal/access"
	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/sched"
	"pail/internal/signal"
)

// storeTimeout bounds all of a decoded write's waits for the bucket together. It is a little over
// the wait for a commit alone, whose refusal says more, and well within the 20 s that clients allow.
const storeTimeout = 15400 * time.Millisecond

// ReplyTimeout is how long a client has to read its reply: a minute more than the longest query.
const ReplyTimeout = 3 * time.Minute

// roomTimeout is how long a write waits for room.
const roomTimeout = time.Second

var errStoreSlow = refusal.Unavailable.Errorf("the bucket did not answer in time, so the write may not be stored: send it again")

// Decoder turns an uncompressed body, which it must not keep, into a write.
// An error that wraps errors.ErrUnsupported means a wrong content type.
type Decoder = func(src signal.Source, h http.Header, body []byte) (signal.Write, error)

// WriteRoute is one way of sending rows.
type WriteRoute struct {
	Kind signal.Kind
	// Snappy reports whether the protocol compresses this request's body as one
	// snappy block, whether or not Content-Encoding says so. It may be nil.
	Snappy func(http.Header) bool
	// Unframe is for a protocol that wraps its body. It returns a request whose
	// Body and Content-Encoding are those of what is inside. It may be nil.
	Unframe func(*http.Request) (*http.Request, error)
	Decode  Decoder
	// Reply answers in the protocol's own way. If err is nil, the write's valid
	// rows are stored and its token is already in the headers.
	Reply func(w http.ResponseWriter, r *http.Request, stored signal.Write, err error)
}

// HandleWrite registers a route that takes rows, and so needs Write.
func (s *Server) HandleWrite(pattern string, route WriteRoute) {
	if s.WrapDecoder != nil {
		route.Decode = s.WrapDecoder(route.Decode)
	}
	s.register(Route{Pattern: pattern, Need: Write}, func(w *recorder, r *http.Request, _ *access.Caller, err error) {
		// A stream that passes its write deadline is reset, which gRPC's senders take for final. A pause of the node must not cause that.
		control := http.NewResponseController(w)
		_ = control.SetWriteDeadline(time.Time{}) // not every transport has deadlines
		var write signal.Write
		var tenant, token string
		if err == nil {
			tenant, err = s.Tenant(r.Header)
		}
		if err == nil {
			write, token, err = s.write(w, r, &route, tenant)
		}
		if s.Wrote != nil {
			write.Kind = route.Kind // also if it was never decoded
			s.Wrote(tenant, write, err)
		}
		if token != "" {
			w.Header().Set(HeaderToken, token)
		}
		if err == nil && write.Rejected == 0 && write.Reason != "" {
			addWarning(w, write.Reason) // Loki's protocol and remote write have no other place for it
		}
		if refusal.Of(err) == refusal.Busy {
			// Prometheus drops a write that gets 429, so that status is kept for a limit that was set for the tenant.
			err = refusal.Unavailable.Errorf("%w", err)
		}
		if err != nil {
			w.status = Status(w, err) // for the meter, since gRPC says 200 whatever happens
		}
		_ = control.SetWriteDeadline(time.Now().Add(ReplyTimeout))
		bug := round.Try(func() error {
			route.Reply(w, r, write, err)
			return nil
		})
		if bug != nil {
			panic(http.ErrAbortHandler) // no status would be true: the write may be stored
		}
	})
}

// write admits, decodes and stores one write as its headers ask.
func (s *Server) write(w http.ResponseWriter, r *http.Request, route *WriteRoute, tenant string) (write signal.Write, token string, err error) {
	defer round.Catch(&err)
	ahead := s.readAhead(w, r, tenant)
	defer ahead.release()
	ctx, task, err := s.admitWrite(r.Context(), tenant)
	defer task.End()
	if err = cmp.Or(err, ahead.end()); err != nil {
		discard(w, r)
		return write, "", err
	}

	mode := strings.ToLower(r.Header.Get(HeaderWriteMode))
	if mode != "" && mode != "strict" && mode != "buffered" {
		return write, "", refusal.Invalid.Errorf("%s is %q: use strict or buffered", HeaderWriteMode, mode)
	}
	// One body of the largest size must fit, both as sent and decompressed.
	memory := &account{sched: s.sched, task: task, limit: max(writeTasks*s.sched.TaskBytes(), 2*MaxBodyBytes+minBuffer)}
	src := signal.Source{
		Arrival: time.Now(),
		Tenant:  tenant, IdempotencyKey: r.Header.Get(HeaderIdempotencyKey),
		Hasher: s.Backend.Hasher(), Memory: memory.yielding(ctx),
		Context: ctx, Standing: s.Backend.Standing(tenant, route.Kind),
	}
	write, err = s.decode(ctx, w, r, route, src, memory)
	ahead.release()
	if err != nil {
		return write, "", err
	}
	memory.release(memory.charged)
	// Cutting a write down to its tenant's limits takes memory, as decoding it did.
	src = signal.Source{Tenant: tenant, Hasher: src.Hasher, Cuts: s.Backend.Cuts(write.Kind), Memory: memory.yielding(ctx), Standing: src.Standing}
	sched.Pause(ctx)
	deadline := time.Now().Add(storeTimeout)
	admitting, cancel := context.WithDeadlineCause(ctx, deadline, errStoreSlow)
	defer cancel()
	write, err = s.Backend.Admit(admitting, src, write)
	if err != nil {
		return write, "", err
	}
	memory.release(memory.charged)
	sched.Pause(ctx)
	storing, cancel := context.WithDeadlineCause(r.Context(), deadline, errStoreSlow)
	defer cancel()
	token, err = s.Backend.Write(storing, write, mode == "buffered")
	return write, token, err
}

// admitWrite refuses a write that would be in vain, before anything is spent on it.
func (s *Server) admitWrite(ctx context.Context, tenant string) (context.Context, *sched.Task, error) {
	err := s.Backend.Room(tenant)
	if err != nil && refusal.Of(err) == refusal.Busy {
		// There may soon be room. If not, the client has at least sent nothing meanwhile.
		round.Sleep(ctx, roomTimeout)
		s.sched.Waited("room", roomTimeout)
		err = s.Backend.Room(tenant)
	}
	if err != nil {
		s.sched.Refused("room")
		return ctx, nil, err
	}
	return s.sched.Admit(ctx, sched.Fresh, tenant, sched.Route{})
}

// decode holds the body only until it returns.
func (s *Server) decode(ctx context.Context, w http.ResponseWriter, r *http.Request, route *WriteRoute, src signal.Source, memory *account) (_ signal.Write, err error) {
	inner := r
	if route.Unframe != nil {
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(bodyTimeout)) // not every transport has deadlines
		inner, err = route.Unframe(r)
		if err != nil {
			return signal.Write{}, err
		}
	}
	body, release, err := readBody(ctx, w, inner, memory, route.Snappy != nil && route.Snappy(inner.Header))
	if err != nil {
		return signal.Write{}, err
	}
	defer release()
	src.Cuts = s.Backend.Cuts(route.Kind)
	return route.Decode(src, r.Header, body)
}
