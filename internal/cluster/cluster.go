// Package cluster makes the nodes of a store faster together than alone. It
// owns membership, the placement of shards, and the meaning of calls between
// nodes.
//
// Nothing here is needed for a right answer. Every call is a shortcut past the
// bucket, and when it fails, the caller takes the long way.
package cluster

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"pail/internal/access/quota"
	"pail/internal/base/round"
	"pail/internal/base/wire"
	"pail/internal/cluster/calls"
	"pail/internal/cluster/peer"
	"pail/internal/health"
	"pail/internal/ingest"
	"pail/internal/query"
	"pail/internal/shard"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// Config is what a Cluster needs.
type Config struct {
	Self       catalog.Member
	Network    peer.Network
	Client     *bucket.Client
	Catalog    *catalog.Catalog
	Lanes      *commit.Lanes
	Ledger     *quota.Ledger
	Random     func() uint64
	Log        *slog.Logger
	Registerer prometheus.Registerer // may be nil
	// SegmentBytes bounds the commits that this node keeps for others.
	SegmentBytes int64
	// FlushAlone makes an ingester take no part in its zone's turns.
	FlushAlone bool
}

// Roles are the parts of this node that peers may call.
type Roles struct {
	Writer *ingest.Writer // nil without the ingest role
	Shards *shard.Server  // nil without the query role
	Proofs *query.Proofs
	// Vitals says how this node is doing, for a person to see.
	Vitals func() (*calls.Vitals, error)
}

// Cluster is one node's view of the others.
type Cluster struct {
	Config
	Roles
	// Health says which peers are alive.
	Health *health.Detector

	life      context.Context
	transport peer.Transport
	serving   chan struct{} // closed once Roles is set
	started   time.Time
	found     uint64 // the checkpoint's generation then
	draining  atomic.Bool
	wasListed atomic.Bool // by some checkpoint

	directory directory
	census    census
	announced announcements
	lag       lag
	segments  *segments
	shortcuts allowance
	kinds     kinds
	balancer  balancer
	cutOff    atomic.Bool
}

// method is the first byte of a request.
type method byte

const (
	methodPing method = iota
	methodHello
	methodStatus
	methodAnnounce
	methodSettle
	methodScan
	methodProof
	methodWrite
	methodClaim
	methodVitals
	methodAsk
	methodTurn
	methodFetch
	methodCue
	methods
)

// handler answers a request. r has been read past the method.
type handler func(c *Cluster, ctx context.Context, r *wire.Reader, reply func([]byte) error) error

// New joins the network. Calls to this node wait until Serve.
func New(life context.Context, cfg Config) (c *Cluster, err error) {
	c = &Cluster{Config: cfg, life: life, serving: make(chan struct{}), started: time.Now(), found: cfg.Catalog.Current().Generation}
	c.Health = health.NewDetector(cfg.Self.Node, c.ping, cfg.Registerer)
	c.kinds = newKinds(c.Health)
	c.directory.peers = map[commit.NodeID]*contact{}
	c.announced.last = map[commit.LaneID]chan struct{}{}
	c.segments = newSegments(life, cfg.Client, cfg.SegmentBytes)
	c.census.reports = map[commit.NodeID]*attendance{}
	c.transport, err = cfg.Network.Join(life, cfg.Self.Node, cfg.Catalog.Secret, c.handle)
	go c.Health.Run(life) // calls are made before Run and after it
	return c, err
}

// Serve lets peers call this node's roles. It must be called once, before any other use.
func (c *Cluster) Serve(roles Roles) {
	c.Roles = roles
	close(c.serving)
}

// Run keeps this node a member until ctx ends.
func (c *Cluster) Run(ctx context.Context) {
	var wg sync.WaitGroup
	wg.Go(func() { c.introduce(ctx) })
	wg.Go(func() { c.segments.run(ctx) })
	wg.Go(func() { c.watchReach(ctx) })
	wg.Wait()
}

// Leave tells the others, when they next ask, to stop counting on this node.
func (c *Cluster) Leave() { c.draining.Store(true) }

// Owns reports whether this node should hold a shard. One that it has handed on
// counts until the new owners are ready.
func (c *Cluster) Owns(kind signal.Kind, s catalog.Shard) bool { return c.Rank(kind, s) >= 0 }

// Rank returns this node's place among those that hold a shard, or -1. The first flushes and merges it.
func (c *Cluster) Rank(kind signal.Kind, s catalog.Shard) int {
	return c.Catalog.Roster().Replicas(kind, s.Keys).Rank(c.Self.Node)
}

func (c *Cluster) handle(ctx context.Context, request []byte, reply func([]byte) error) (err error) {
	defer round.Catch(&err)
	select {
	case <-c.serving:
	case <-ctx.Done():
		return ctx.Err()
	}
	handlers := [methods]handler{
		methodPing:     func(*Cluster, context.Context, *wire.Reader, func([]byte) error) error { return nil },
		methodHello:    (*Cluster).serveHello,
		methodStatus:   (*Cluster).serveStatus,
		methodAnnounce: (*Cluster).serveAnnounce,
		methodSettle:   (*Cluster).serveSettle,
		methodAsk:      (*Cluster).serveAsk,
		methodTurn:     (*Cluster).serveTurn,
		methodCue:      (*Cluster).serveCue,
		methodScan:     (*Cluster).serveScan,
		methodProof:    (*Cluster).serveProof,
		methodVitals:   (*Cluster).serveVitals,
		methodFetch:    (*Cluster).serveFetch,
		methodWrite:    (*Cluster).serveWrite,
		methodClaim:    (*Cluster).serveClaim,
	}
	r := wire.NewReader(request)
	m := method(r.Byte())
	if m >= methods {
		return fmt.Errorf("this node does not know call %d: finish the upgrade", m)
	}
	return handlers[m](c, ctx, r, reply)
}

// message returns what write appends.
func message(write func(*wire.Writer)) []byte {
	var w wire.Writer
	write(&w)
	return w.B
}

func request(m method, write func(*wire.Writer)) []byte {
	return message(func(w *wire.Writer) { w.Byte(byte(m)); write(w) })
}

// call makes a call, to this node too, and has read consume each reply.
func (c *Cluster) call(ctx context.Context, to commit.Writer, request []byte, read func(*wire.Reader) error) (err error) {
	defer round.Catch(&err)
	each := func(reply []byte) error {
		r := wire.NewReader(reply)
		if err := read(r); err != nil {
			return err
		}
		return r.Done()
	}
	if to.Node == c.Self.Node {
		return c.handle(ctx, request, each)
	}
	return c.Health.Call(ctx, to, func(ctx context.Context) error { return c.transport.Call(ctx, to, request, each) })
}

// callOnce is call for exactly one reply.
func callOnce[T any](ctx context.Context, c *Cluster, to commit.Writer, request []byte, decode func(*wire.Reader) T) (reply T, err error) {
	replies := 0
	err = c.call(ctx, to, request, func(r *wire.Reader) error {
		reply, replies = decode(r), replies+1
		return nil
	})
	if err == nil && replies != 1 {
		err = fmt.Errorf("%s sent %d replies instead of one", to.Addr, replies)
	}
	return reply, err
}

// introduce makes this node known to the author, for as long as the checkpoint does not list it.
func (c *Cluster) introduce(ctx context.Context) {
	for pause := time.Duration(0); ctx.Err() == nil; {
		changed, cp := c.Catalog.Changed(), c.Catalog.Current()
		if _, listed := cp.Member(c.Self.Node); listed || c.draining.Load() {
			pause = 0
			c.wasListed.Store(true)
			round.Wait(ctx, changed, time.Minute)
			continue
		}
		if author, ok := cp.Member(cp.Leader); ok {
			c.hello(author.Writer, false)
		}
		if pause = min(pause+200*time.Millisecond, 2*time.Second); round.Wait(ctx, changed, pause) && c.Catalog.Current() == cp {
			_, _ = c.Catalog.Refresh(ctx) // a failure shows wherever the catalog is needed
		}
	}
}

// hello tells a peer of this node and, if news, that the checkpoint has changed
// in a way that concerns it.
func (c *Cluster) hello(to commit.Writer, news bool) {
	ctx, cancel := context.WithTimeout(c.life, silence)
	defer cancel()
	_ = c.call(ctx, to, request(methodHello, func(w *wire.Writer) { c.Self.Encode(w); w.Bool(news) }), nil)
}

func (c *Cluster) serveHello(ctx context.Context, r *wire.Reader, _ func([]byte) error) error {
	m, news := catalog.DecodeMember(r), r.Bool()
	if err := r.Done(); err != nil {
		return err
	}
	c.meet(m)
	if news {
		_, err := c.Catalog.Refresh(ctx)
		return err
	}
	return nil
}
