package node

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"pail/internal/api"
	"pail/internal/api/admin"
	"pail/internal/api/exporter"
	"pail/internal/api/httpd"
	"pail/internal/api/jaeger"
	"pail/internal/api/loki"
	"pail/internal/api/otlp"
	"pail/internal/api/prom"
	"pail/internal/api/ruler"
	"pail/internal/api/tempo"
	"pail/internal/base/refusal"
	"pail/internal/cluster/peer"
	"pail/internal/deletion"
	"pail/internal/inspect"
	"pail/internal/logs"
	"pail/internal/metrics"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/traces"
	"pail/web"
)

const (
	// drainTimeout fits within the 30 s that Kubernetes allows by default.
	// It leaves a moment to exit within the 25 s that are promised.
	drainTimeout = 24500 * time.Millisecond
	// lastReplies is how long before that the requests that are left are refused.
	lastReplies = time.Second
)

var errShuttingDown = refusal.Unavailable.Errorf("this node is shutting down: try another")

// Serve runs a node on a listener. When ctx ends it finishes what is in flight and returns.
func Serve(ctx context.Context, cfg Config, listener net.Listener) error {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	cfg.Registerer = registry
	scheduler := newScheduler(cfg)
	network := peer.NewTCP(httpd.Listener(scheduler, listener))
	defer func() { _ = listener.Close() }()
	cfg.Network = network
	cfg.Watch = new(bucket.Watch)
	watching, stopWatching := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer stopWatching()
	watcher.Go(func() { logTrouble(watching, cfg.Watch, cfg.Log) })
	enforcing, stopEnforcing := context.WithCancel(context.WithoutCancel(ctx)) // a drain needs it too
	defer stopEnforcing()
	watcher.Go(func() { scheduler.EnforceMemoryLimit(enforcing) })
	door := &door{watch: cfg.Watch}
	cfg.starting = func(state string) { door.state.Store(&state) }
	cfg.starting("this node has not opened the store yet")
	requests, refuseRequests := context.WithCancelCause(context.Background())
	defer refuseRequests(nil)
	server := &http.Server{
		Handler:           door,
		BaseContext:       func(net.Listener) context.Context { return requests },
		TLSConfig:         cfg.TLS,
		ReadHeaderTimeout: 10 * time.Second,
		ReadTimeout:       httpd.RequestTimeout,
		WriteTimeout:      api.ReplyTimeout,
		IdleTimeout:       5 * time.Minute,
		Protocols:         new(http.Protocols),
		ErrorLog:          slog.NewLogLogger(cfg.Log.Handler(), slog.LevelWarn),
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	if err := httpd.Configure(server, door.caller); err != nil {
		return err
	}
	failed := make(chan error, 1)
	go func() {
		if cfg.TLS != nil {
			failed <- server.ServeTLS(network.Clients, "", "")
		} else {
			failed <- server.Serve(network.Clients)
		}
	}()
	defer func() { _ = server.Close() }()

	n, err := start(ctx, cfg, scheduler)
	if ctx.Err() != nil && err != nil {
		return nil
	} else if err != nil {
		return err
	}
	defer n.Kill()
	network.Meter(peer.NewTraffic(registry, cfg.Zone, n.zoneOf))
	watcher.Go(func() { n.departed.Follow(watching, n.catalog.Roster) })
	door.open.Store(n.Routes(ctx, registry))
	cfg.Log.Info("serving", "addr", cfg.Addr, "node", n.id, "store", fmt.Sprintf("%016x", n.catalog.ID))
	select {
	case err := <-failed:
		return fmt.Errorf("serve HTTP: %w", err)
	case <-n.catalog.Ousted().Done():
		return n.Ousted()
	case <-ctx.Done():
	}
	draining, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTimeout)
	defer cancel()
	defer time.AfterFunc(drainTimeout-lastReplies, func() { refuseRequests(errShuttingDown) }).Stop()
	lost := n.Drain(draining)
	if server.Shutdown(draining) != nil {
		cfg.Log.Warn("closing the connections of clients that have not finished their requests")
	}
	n.storeActivity(draining) // with the requests that have ended since Drain
	return lost
}

// API returns the node's protocols.
func (n *Node) API() *api.Server {
	s := api.NewServer(n, n.sched)
	s.WrapDecoder = n.cfg.WrapDecoder
	s.Guard = n.guard
	s.Wrote = n.wrote
	s.Delegator = n.cluster
	s.Auditor = n.book
	s.People = n.people
	s.Local = n.cfg.Local
	s.BeyondLoopback = n.cfg.BeyondLoopback
	otlp.Register(s, [signal.Kinds]func(signal.Source, []byte) (signal.Write, error){
		signal.Metrics: metrics.DecodeOTLP, signal.Logs: logs.DecodeOTLP, signal.Traces: traces.DecodeOTLP,
	})
	prom.Register(s)
	loki.Register(s)
	jaeger.Register(s)
	tempo.Register(s)
	exporter.Register(s)
	ruler.Register(s, n.ruler)
	deleter := &deletion.Deleter{Catalog: n.catalog, Client: n.client, Signals: Signals(n.hasher), Hasher: n.hasher, Sched: n.sched, Random: n.cfg.Random, Read: n.Read, Buffered: n.oldestBuffered}
	admin.Register(s, deleter.Start(n.life))
	n.api.Store(s)
	return s
}

// answerDelegated answers a read for a slow node, once this one is ready.
func (n *Node) answerDelegated(ctx context.Context, request []byte) []byte {
	if s := n.api.Load(); s != nil && n.Ready() {
		return s.AnswerDelegated(ctx, request)
	}
	return nil
}

// Routes returns the node's protocols and its operator's endpoints. The node is
// no longer ready once stopping ends.
func (n *Node) Routes(stopping context.Context, registry *prometheus.Registry) *api.Server {
	s := n.API()
	registry.MustRegister(s.Collector(), inspect.Gauges{Checkpoint: n.catalog.Current, Roster: n.catalog.Roster})
	registry.MustRegister(s.Collectors...)
	s.Handle("GET /metrics", api.Monitor, promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP)
	s.Handle("GET /api/v1/cluster", api.Monitor, n.overview())
	n.handleActivity(s)
	web.Register(s)
	s.Handle("GET /debug/pprof/", api.Admin, pprof.Index)
	s.Handle("GET /debug/pprof/profile", api.Admin, pprof.Profile)
	s.Handle("GET /debug/pprof/trace", api.Admin, pprof.Trace)
	s.Handle("GET /ready", api.Public, func(w http.ResponseWriter, _ *http.Request) {
		if _, err := n.guard.Identify(""); err != nil && refusal.Of(err).Retryable() {
			api.Fail(w, err)
		} else if stopping.Err() != nil {
			api.Fail(w, errShuttingDown)
		} else if !n.Ready() {
			api.Fail(w, notReady(n.cfg.Watch, "this node is catching up with the bucket"))
		} else if err := n.Stranded(); err != nil {
			api.Fail(w, err)
		} else {
			_, _ = fmt.Fprintln(w, "ready")
		}
	})
	return s
}

// door answers from the moment the port is open. Until the store is too, it
// cannot know who may see what, and shows nothing.
type door struct {
	open  atomic.Pointer[api.Server]
	state atomic.Pointer[string] // until then
	watch *bucket.Watch
}

func (d *door) caller(r *http.Request) (tenant string, known bool) {
	if s := d.open.Load(); s != nil {
		return s.Caller(r)
	}
	return "", false
}

func (d *door) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == "/-/healthy" { // whatever the bucket does, since a restart would not mend that
		_, _ = fmt.Fprintln(w, "healthy")
	} else if s := d.open.Load(); s != nil {
		s.ServeHTTP(w, r)
	} else {
		otlp.Refuse(w, r, notReady(d.watch, *d.state.Load()))
	}
}
