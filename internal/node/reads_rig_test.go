package node_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"pail/internal/api"
	"pail/internal/api/exporter"
	"pail/internal/cluster/peer"
	"pail/internal/compact"
	"pail/internal/node"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// waitLimit bounds every wait for something that must happen by itself.
const waitLimit = 2 * time.Minute

// wiring connects nodes to each other and to their client.
type wiring interface {
	listen(t *testing.T) (clients net.Listener, peers peer.Network, addr string)
	dial(ctx context.Context, network, addr string) (net.Conn, error)
}

// pipes is wiring in memory, on which a synctest bubble need not wait for real time.
type pipes struct {
	listeners sync.Map // of *pipeListener, by address
	handlers  sync.Map // of peer.Handler, by node
}

type pipeListener struct {
	conns  chan net.Conn
	closed chan struct{}
}

func (l *pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

func (l *pipeListener) Close() error {
	close(l.closed)
	return nil
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (p *pipes) listen(*testing.T) (net.Listener, peer.Network, string) {
	l := &pipeListener{make(chan net.Conn), make(chan struct{})}
	addr := fmt.Sprintf("node-%d:80", rand.Uint64())
	p.listeners.Store(addr, l)
	return l, p, addr
}

func (p *pipes) dial(_ context.Context, _, addr string) (net.Conn, error) {
	l, _ := p.listeners.Load(addr)
	near, far := net.Pipe()
	l.(*pipeListener).conns <- far
	return near, nil
}

func (p *pipes) Join(life context.Context, self commit.NodeID, _ []byte, h peer.Handler) (peer.Transport, error) {
	p.handlers.Store(self, peer.Handler(func(ctx context.Context, request []byte, reply func([]byte) error) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(life, cancel)()
		if life.Err() != nil {
			return peer.ErrUnreachable
		}
		return h(ctx, bytes.Clone(request), func(b []byte) error { return reply(bytes.Clone(b)) })
	}))
	return p, nil
}

func (p *pipes) Call(ctx context.Context, to commit.Writer, request []byte, each func([]byte) error) error {
	h, _ := p.handlers.Load(to.Node)
	return h.(peer.Handler)(ctx, request, each)
}

// rig is a store, the nodes that run on it now, and their client.
type rig struct {
	*testing.T
	wiring  wiring
	queries int // how many query nodes it runs; several have an ingester beside them
	bucket  bucket.Bucket
	client  *http.Client
	catalog *catalog.Catalog

	addrs     []string
	stops     []func()
	servers   []*api.Server
	routes    []api.Route
	asked     int
	tenant    string       // that requests name
	header    http.Header  // that they have besides
	pageBytes atomic.Int64 // of exports, unless it is zero

	mu     sync.Mutex
	served map[string]bool // the patterns of the routes that were asked
}

func newRig(t *testing.T, w wiring, queries int) *rig {
	r := &rig{T: t, wiring: w, queries: queries, bucket: bucket.NewMemory()}
	r.client = &http.Client{Transport: &http.Transport{DialContext: w.dial, DisableKeepAlives: true}}
	return r
}

// restart replaces all nodes with new ones, which have empty caches, and waits until they serve every shard.
func (r *rig) restart(compactEvery time.Duration, tiers compact.Tiers) {
	r.stop()
	for range r.queries {
		r.startNode(node.Config{Ingest: true, Query: true, CompactInterval: compactEvery, Tiers: tiers})
	}
	if r.queries > 1 {
		r.startNode(node.Config{Ingest: true, CompactInterval: compactEvery})
	}
	client := bucket.NewClient(r.bucket, bucket.ClientOptions{})
	r.stops = append(r.stops, client.Close)
	var err error
	r.catalog, err = catalog.Open(r.Context(), client)
	require.NoError(r, err)
	r.awaitCheckpoint("the new nodes serve every shard", func(*catalog.Checkpoint) bool {
		roster, err := r.catalog.RefreshRoster(r.Context())
		require.NoError(r, err)
		unserved := func(s catalog.Replicas) bool {
			return !slices.ContainsFunc(roster.Members, func(m catalog.Member) bool {
				return slices.Contains(r.addrs, m.Addr) && slices.Contains(s.Serving, m.Node)
			})
		}
		return len(roster.Members) == len(r.addrs) && !slices.ContainsFunc(roster.Shards[:], func(shards []catalog.Replicas) bool {
			return len(shards) < r.queries || slices.ContainsFunc(shards, unserved)
		})
	})
}

func (r *rig) startNode(cfg node.Config) {
	registry := prometheus.NewRegistry()
	var listener net.Listener
	listener, cfg.Network, cfg.Addr = r.wiring.listen(r.T)
	cfg.Bucket = r.bucket
	cfg.Memory = 8 << 30
	cfg.Cores = 4
	cfg.FlushInterval = 10 * time.Millisecond
	cfg.Sweep = compact.DefaultSweepTimes
	cfg.Random = rand.Uint64
	cfg.Log = slog.New(slog.NewTextHandler(r.Output(), &slog.HandlerOptions{Level: slog.LevelError}))
	cfg.Registerer = registry
	n, err := node.Start(r.Context(), cfg)
	require.NoError(r, err)
	routes := n.Routes(r.Context(), registry)
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		request = request.WithContext(exporter.WithPageBytes(request.Context(), int(r.pageBytes.Load())))
		routes.ServeHTTP(w, request)
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.served != nil {
			r.served[request.Pattern] = true
		}
	})}
	go func() { _ = server.Serve(listener) }() // it ends with Close
	r.routes = routes.Routes()
	r.servers = append(r.servers, routes)
	r.addrs = append(r.addrs, cfg.Addr)
	r.stops = append(r.stops, func() {
		ctx, cancel := context.WithTimeout(context.Background(), waitLimit)
		defer cancel()
		_ = n.Drain(ctx) // it only spares the next nodes a wait
		_ = server.Close()
		n.Kill()
	})
}

func (r *rig) stop() {
	for _, stop := range r.stops {
		stop()
	}
	r.stops = nil
	r.addrs = nil
	r.servers = nil
}

func (r *rig) await(what string, happened func() bool) {
	r.Helper()
	for began := time.Now(); !happened(); time.Sleep(200 * time.Millisecond) {
		require.Less(r, time.Since(began), waitLimit, "waited in vain until %s", what)
	}
}

func (r *rig) checkpoint() *catalog.Checkpoint {
	cp, err := r.catalog.Refresh(r.Context())
	require.NoError(r, err)
	return cp
}

func (r *rig) awaitCheckpoint(what string, holds func(*catalog.Checkpoint) bool) {
	r.Helper()
	r.await(what, func() bool { return holds(r.checkpoint()) })
}

// awaitFlush waits until all that has been acknowledged is in blocks.
func (r *rig) awaitFlush() {
	began := r.checkpoint().Generation
	r.awaitCheckpoint("a later survey has ended", func(cp *catalog.Checkpoint) bool { return cp.Generation > began+1 })
	epoch := r.checkpoint().Epoch
	r.awaitCheckpoint("every shard has flushed", func(cp *catalog.Checkpoint) bool {
		return !slices.ContainsFunc(slices.Concat(cp.Shards[:]...), func(s catalog.Shard) bool { return s.Watermark < epoch })
	})
}

// nextNode returns the address of each node in turn.
func (r *rig) nextNode() string {
	r.asked++
	return r.addrs[r.asked%len(r.addrs)]
}

// send makes a request, again for as long as it is told to, and returns the last reply.
func (r *rig) send(method, target, contentType string, body []byte) (status int, reply []byte) {
	r.Helper()
	addr := r.nextNode()
	r.await(method+" "+target+" is answered", func() bool {
		request, err := http.NewRequest(method, "http://"+addr+target, bytes.NewReader(body))
		require.NoError(r, err)
		maps.Copy(request.Header, r.header)
		request.Header.Set("Content-Type", contentType)
		request.Header.Set(api.HeaderTenant, r.tenant)
		request.Header.Set(api.HeaderConsistency, "strong")
		response, err := r.client.Do(request)
		require.NoError(r, err)
		reply, err = io.ReadAll(response.Body)
		require.NoError(r, err)
		require.NoError(r, response.Body.Close())
		status = response.StatusCode
		return response.Header.Get("Retry-After") == ""
	})
	return status, reply
}

// must is send for a request that must succeed.
func (r *rig) must(method, target, contentType string, body []byte) []byte {
	r.Helper()
	status, reply := r.send(method, target, contentType, body)
	require.Less(r, status, 300, "%s %.300s: %.500s", method, target, reply)
	return reply
}

// form encodes parameters that are given as name=value.
func form(params ...string) string {
	values := url.Values{}
	for _, p := range params {
		name, value, _ := strings.Cut(p, "=")
		values.Add(name, value)
	}
	return values.Encode()
}

const formType = "application/x-www-form-urlencoded"

// get returns the decoded reply to a GET.
func get[T any](r *rig, path string, params ...string) (reply T) {
	r.Helper()
	require.NoError(r, json.Unmarshal(r.must(http.MethodGet, path+"?"+form(params...), "", nil), &reply))
	return reply
}

// getAndPost is get for a route that takes POST too. The first time, both must give the same reply.
func getAndPost[T any](r *rig, path string, params ...string) T {
	r.Helper()
	reply := get[T](r, path, params...)
	r.mu.Lock()
	posted := r.served["POST "+path]
	r.mu.Unlock()
	if !posted {
		var again T
		require.NoError(r, json.Unmarshal(r.must(http.MethodPost, path, formType, []byte(form(params...))), &again))
		require.Equal(r, reply, again, path)
	}
	return reply
}

// data is the envelope that all the protocols have.
type data[T any] struct{ Data T }

// same compares long lists, and shows only their first difference.
func (r *rig) same(want, got []string, what string) {
	r.Helper()
	require.NotEmpty(r, want, what)
	for i := range min(len(want), len(got)) {
		if want[i] != got[i] {
			require.Equal(r, want[i], got[i], "%s: item %d, where %d are wanted and %d came", what, i, len(want), len(got))
		}
	}
	require.Equal(r, len(want), len(got), what)
}

// sameInAnyOrder is same for lists without an order.
func (r *rig) sameInAnyOrder(want, got []string, what string) {
	r.Helper()
	r.same(slices.Sorted(slices.Values(want)), slices.Sorted(slices.Values(got)), what)
}
