package api

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
)

// A slow node has another answer its clients' reads. To parse a query, ask its shards and join their replies would take most of its CPU.
//
// Both nodes check the request's credential. The reply is held whole, so if the other node fails, this one can still answer.
// It also answers by itself if the request or the reply is too large to hold.
const (
	maxDelegatedRequest = 64 << 10
	maxDelegatedReply   = 1 << 20
)

var errLongReply = errors.New("the reply is too long to pass through another node")

// Delegator has other nodes answer reads.
type Delegator interface {
	// Delegates reports whether this node should.
	Delegates() bool
	// Delegate returns what AnswerDelegated does on another node, or nil.
	Delegate(ctx context.Context, request []byte) (reply []byte)
}

type delegatedKey struct{}

func isDelegated(r *http.Request) bool { return r.Context().Value(delegatedKey{}) != nil }

// delegate reports whether another node has answered a read. If not, the request can still be read from its start.
func (s *Server) delegate(w *recorder, r *http.Request, f *form) bool {
	small := r.ContentLength >= 0 && r.ContentLength+int64(len(r.URL.RawQuery)) <= maxDelegatedRequest
	if s.Delegator == nil || !small || r.Header.Get("Upgrade") != "" || isDelegated(r) || !s.Delegator.Delegates() {
		return false
	}
	var body, request bytes.Buffer
	copied := *r
	copied.Host = "localhost" // this node has judged the name that it was called by
	copied.Body = nil
	if r.ContentLength > 0 {
		copied.Body = io.NopCloser(io.TeeReader(f, &body))
		defer func(rest io.ReadCloser) { f.ReadCloser = rewound{io.MultiReader(&body, rest), rest} }(f.ReadCloser)
	}
	if copied.Write(&request) != nil {
		return false
	}
	encoded := s.Delegator.Delegate(r.Context(), request.Bytes())
	if encoded == nil || f.charge(int64(len(encoded))) != nil {
		return false
	}
	reply, err := http.ReadResponse(bufio.NewReader(bytes.NewReader(encoded)), nil)
	if err != nil {
		return false
	}
	defer func() { _ = reply.Body.Close() }()
	maps.Copy(w.Header(), reply.Header)
	w.WriteHeader(reply.StatusCode)
	_, _ = io.Copy(w, reply.Body) // it fails only if the client has gone
	return true
}

type rewound struct {
	io.Reader
	io.Closer
}

// AnswerDelegated returns the reply to a request that another node has delegated, or nil if that node must answer by itself.
func (s *Server) AnswerDelegated(ctx context.Context, request []byte) []byte {
	r, err := http.ReadRequest(bufio.NewReader(bytes.NewReader(request)))
	if err != nil {
		return nil
	}
	held := &heldReply{header: http.Header{}, status: http.StatusOK}
	s.ServeHTTP(held, r.WithContext(context.WithValue(ctx, delegatedKey{}, true)))
	if held.failed {
		return nil
	}
	reply := http.Response{
		StatusCode: held.status, ProtoMajor: 1, ProtoMinor: 1, Header: held.header,
		ContentLength: int64(held.body.Len()), Body: io.NopCloser(&held.body),
	}
	var encoded bytes.Buffer
	_ = reply.Write(&encoded) // writes to memory cannot fail
	return encoded.Bytes()
}

// heldReply is the http.ResponseWriter of a delegated request.
type heldReply struct {
	header http.Header
	status int
	body   bytes.Buffer
	failed bool
}

func (h *heldReply) Header() http.Header    { return h.header }
func (h *heldReply) WriteHeader(status int) { h.status = status }

func (h *heldReply) Write(p []byte) (int, error) {
	if h.failed = h.failed || h.body.Len()+len(p) > maxDelegatedReply; h.failed {
		return 0, errLongReply
	}
	return h.body.Write(p)
}

// abort cuts off a reply that has begun, so that a part is not taken for the whole.
func abort(w *recorder) {
	if held, ok := w.ResponseWriter.(*heldReply); ok {
		held.failed = true
		return
	}
	panic(http.ErrAbortHandler)
}
