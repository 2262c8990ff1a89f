package api

import (
	"net/http"
	"strings"
	"time"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/signal"
)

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
	s.register(Route{pattern, Write}, func(w *recorder, r *http.Request, err error) {
		var write signal.Write
		var token string
		if err == nil {
			write, token, err = s.write(w, r, &route)
		}
		if token != "" {
			w.Header().Set(HeaderToken, token)
		}
		if err != nil {
			w.status = Status(w, err) // for the meter, since gRPC says 200 whatever happens
		}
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
func (s *Server) write(w http.ResponseWriter, r *http.Request, route *WriteRoute) (write signal.Write, token string, err error) {
	defer round.Catch(&err)
	// A write that would be in vain is refused before anything is spent on it.
	var entered time.Time
	if err = s.Backend.Room(); err == nil {
		entered, err = s.writes.Enter(r.Context())
	}
	if err != nil {
		discard(w, r)
		return write, "", err
	}
	defer s.writes.Leave(entered)

	mode := strings.ToLower(r.Header.Get(HeaderWriteMode))
	if mode != "" && mode != "strict" && mode != "buffered" {
		return write, "", refusal.Invalid.Errorf("%s is %q: use strict or buffered", HeaderWriteMode, mode)
	}
	if write, err = s.decode(w, r, route); err != nil {
		return write, "", err
	}
	if write, err = s.admit(r, write); err != nil {
		return write, "", err
	}
	token, err = s.Backend.Write(r.Context(), write, mode == "buffered")
	return write, token, err
}

// decode holds the body, and the memory for decoding it, only until it returns.
func (s *Server) decode(w http.ResponseWriter, r *http.Request, route *WriteRoute) (signal.Write, error) {
	tenant, err := s.Tenant(r.Header)
	if err != nil {
		return signal.Write{}, err
	}
	slot := slotOf(tenant)
	body, release, err := s.bodyOf(w, r, slot, route)
	if err != nil {
		return signal.Write{}, err
	}
	defer release()
	decoded := &account{budget: &s.decoded, slot: slot}
	defer decoded.release()
	return route.Decode(signal.Source{
		Tenant: tenant, IdempotencyKey: r.Header.Get(HeaderIdempotencyKey),
		Hasher: s.Backend.Hasher(), Cuts: s.Backend.Cuts(route.Kind), Memory: decoded.charge,
	}, r.Header, body)
}

// admit applies the tenant's limits. Cutting a write down takes memory, as decoding it did.
func (s *Server) admit(r *http.Request, write signal.Write) (signal.Write, error) {
	tenant, err := s.Tenant(r.Header)
	if err != nil {
		return write, err
	}
	memory := &account{budget: &s.decoded, slot: slotOf(tenant)}
	defer memory.release()
	src := signal.Source{Tenant: tenant, Hasher: s.Backend.Hasher(), Cuts: s.Backend.Cuts(write.Kind), Memory: memory.charge}
	return s.Backend.Admit(r.Context(), src, write)
}

func (s *Server) bodyOf(w http.ResponseWriter, r *http.Request, slot int, route *WriteRoute) (body []byte, release func(), err error) {
	if route.Unframe != nil {
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(bodyTimeout)) // not every transport has deadlines
		if r, err = route.Unframe(r); err != nil {
			return nil, nil, err
		}
	}
	return s.bodies.read(w, r, slot, route.Snappy != nil && route.Snappy(r.Header))
}
