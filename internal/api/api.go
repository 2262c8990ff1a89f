// Package api holds what all of Pail's HTTP protocols share: tenants, tokens,
// consistency, request bodies and the meaning of status codes. Each protocol
// is a package below it that registers its routes on a Server.
package api

import (
	"context"
	"errors"
	"net/http"
	"path"

	"github.com/prometheus/client_golang/prometheus"

	"pail/internal/access"
	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/issuer"
	"pail/internal/sched"
	"pail/internal/signal"
)

// The headers of Pail's own.
const (
	HeaderToken = "X-Commit-Token"
	// HeaderConsistency turns on one of two other levels. "strong" also sees the last 10 s for certain, and is off because it
	// waits for the bucket: client.Config.Strong has the figures. Send it to decide from the absence of data, with no token in
	// hand (journal/alert-state.md). "any" answers while the bucket is down, and is off because the answer may be old. Send it
	// during an outage (journal/access.md). Neither gain was measured.
	HeaderConsistency = "X-Read-Consistency"
	// HeaderWriteMode, as "buffered", spares a write the wait for the bucket. The gain was not measured. It is off because such a
	// write has no token, and is lost if its ingester is killed. Send it only for rows that may be lost, from a sender that cannot
	// wait. See journal/bugs/wri-1-sigterm-lost-buffered-writes.md.
	HeaderWriteMode      = "X-Write-Mode"
	HeaderIdempotencyKey = "Idempotency-Key"
	HeaderTenant         = "X-Scope-OrgID"
)

// DefaultTenant owns the requests that name no tenant.
const DefaultTenant = "default"

// Backend is the node behind the API.
type Backend interface {
	Hasher() *keys.Hasher
	// Cuts returns the shard boundaries of a signal, as last seen.
	Cuts(signal.Kind) keys.Cuts
	// Standing returns what the node last saw of the store, for a tenant's writes of a signal.
	Standing(tenant string, kind signal.Kind) signal.Standing
	// Room returns the error that a tenant's write would get now, if that is already known.
	Room(tenant string) error
	// Admit charges w to its tenant's limits, and returns the part of it that may be stored. src has the Standing with which w was decoded.
	Admit(ctx context.Context, src signal.Source, w signal.Write) (signal.Write, error)
	// Write stores w. Unless buffered, it returns w's token once w is durable.
	Write(ctx context.Context, w signal.Write, buffered bool) (token string, err error)
	// Read calls run with a snapshot that satisfies q, and again, from the start,
	// if compaction overtakes that snapshot.
	Read(ctx context.Context, q signal.Query, run func(context.Context, signal.Scanner) error) (warnings []string, err error)
}

// Server routes requests to the protocols.
type Server struct {
	Backend Backend
	// Guard checks credentials. If it is nil, none are asked for.
	Guard *access.Guard
	// People, unless it is nil, is attached to Guard.
	People *issuer.People
	// Local says that, without credentials, the server is only for those on its own machine.
	// It keeps other sites' pages from reading an open node. It is off unless node.Config.Local is set, which says when to do
	// that. The gain was not measured. See journal/security-review.md.
	Local bool
	// BeyondLoopback means that other machines may reach the node.
	BeyondLoopback bool
	// WrapDecoder, unless it is nil, is put around the decoder of each route that is added.
	WrapDecoder func(Decoder) Decoder
	// Delegator, unless it is nil, may have other nodes answer reads.
	Delegator Delegator
	// Wrote, unless it is nil, is told how each write has ended. The tenant is empty if the write had no valid one.
	Wrote func(tenant string, w signal.Write, err error)
	// Auditor, unless it is nil, is told of each query and each change.
	Auditor Auditor
	// Collectors are the metrics that the protocols have added.
	Collectors []prometheus.Collector

	mux       http.ServeMux
	routes    []Route
	durations *prometheus.HistogramVec
	sched     *sched.Scheduler
}

// NewServer returns a Server without any protocol's routes. With a nil Scheduler, nothing bounds its requests.
func NewServer(b Backend, scheduler *sched.Scheduler) *Server {
	s := &Server{Backend: b, sched: scheduler, durations: newDurations()}
	s.Handle("GET /api/v1/whoami", Public, s.whoami)
	s.Handle("POST /api/v1/signin", Public, s.signIn)
	return s
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	takeSocketHeaders(r.Header)
	if r.Method == http.MethodPost && r.URL.RawPath == "" {
		// An endpoint that was set with a slash at its end gives a doubled one, and many senders follow no redirect.
		r.URL.Path = path.Clean(r.URL.Path)
	}
	resolveAlias(r.URL)
	s.mux.ServeHTTP(w, r)
}

// Status returns the status code for err, and sets the headers that go with it.
func Status(w http.ResponseWriter, err error) int {
	if errors.Is(err, errors.ErrUnsupported) {
		return http.StatusUnsupportedMediaType
	}
	class := refusal.Of(err)
	if class.Retryable() {
		w.Header().Set("Retry-After", "1")
	}
	switch class {
	case refusal.Busy, refusal.OverRate:
		return http.StatusTooManyRequests
	case refusal.Unauthenticated:
		// Not Basic: a browser would keep what its user typed, and send it on other sites' behalf.
		w.Header().Set("WWW-Authenticate", `Bearer realm="pail"`)
		return http.StatusUnauthorized
	case refusal.Forbidden:
		return http.StatusForbidden
	case refusal.Invalid:
		return http.StatusBadRequest
	case refusal.TooLarge:
		return http.StatusRequestEntityTooLarge
	case refusal.OverLimit:
		return http.StatusUnprocessableEntity
	case refusal.Damaged, refusal.Bug:
		return http.StatusInternalServerError
	default:
		return http.StatusServiceUnavailable
	}
}

// Fail answers with err as plain text.
func Fail(w http.ResponseWriter, err error) { http.Error(w, err.Error(), Status(w, err)) }
