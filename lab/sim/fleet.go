package sim

import (
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"pail/internal/base/round"
	"pail/internal/compact"
	"pail/internal/node"
	"pail/lab/check"
)

// The benchmark's fleet at scale 1.
const (
	fullQueriers    = 60
	fullWrites      = 24_000 // a second
	fullReads       = 2000
	coresPerQuerier = 2
	// backlog is how many seconds of arrivals may be in flight. Past that, new ones are given up at once.
	backlog             = 10
	mostNodesAtFullRate = 333
)

var zoneNames = []string{"a", "b", "c"}

// fleet is a cluster in three zones under an open-loop load like the benchmark's.
// It sends far fewer requests, and each costs as much as those that it stands for.
type fleet struct {
	*World
	writers, readers balancer
	score            score
	shelves          int
	// The standard load, a second. A third of the writes are read back, beside these reads.
	writeRate, readRate float64

	inFlight atomic.Int64

	// These belong to the goroutine that calls offer.
	random  *rand.Rand
	open    [3]check.Write // the next slot of each signal
	books   [3][]int
	written int
}

type fleetSize struct {
	nodes, ingesterCores int
	// rate is how many writes a second stand for the standard load, and how many reads without a token.
	rate float64
}

// startFleet starts a cluster in which 3 of 13 nodes are query nodes, and waits until all are ready.
func startFleet(w *World, size fleetSize, table io.Writer) (*fleet, error) {
	nodes := size.nodes
	queriers := max(1, int(math.Round(float64(nodes)/13))) * len(zoneNames)
	scale := float64(queriers) / fullQueriers
	f := &fleet{World: w, random: w.chance("fleet"), shelves: 20*queriers + 1, writeRate: size.rate, readRate: size.rate}
	f.writers.random = w.chance("writers")
	f.readers.random = w.chance("readers")
	f.score.watch(w, table)
	costs := CostsFor(scale, scale*fullWrites/f.writeRate, scale*fullReads/(f.readRate+f.writeRate/3))
	// Every commit is a few calls to every query node, which is most of what a large cluster costs
	// to simulate. So it makes fewer commits, and each message costs that much more.
	fewer := max(1, float64(nodes)/mostNodesAtFullRate)
	costs.Message = times(costs.Message, fewer)
	for i := range nodes {
		spec := Spec{Costs: costs, Config: node.Config{
			Zone: zoneNames[i%len(zoneNames)], Query: i < queriers, Ingest: i >= queriers, Memory: 8 << 30, Cores: coresPerQuerier,
			FlushInterval: times(100*time.Millisecond, fewer), CompactInterval: 30 * time.Second, Sweep: compact.DefaultSweepTimes,
		}}
		if spec.Ingest {
			spec.Cores = size.ingesterCores
		}
		f.start(spec)
	}
	go f.writers.watch(w.life)
	go f.readers.watch(w.life)
	return f, Await(2*time.Minute, time.Second, func() error {
		for _, h := range w.Hosts() {
			if !h.Ready() {
				return fmt.Errorf("%s is not ready", h.Name)
			}
		}
		return nil
	})
}

func (f *fleet) start(spec Spec) {
	h := f.Start(spec)
	if h.Ingest {
		f.writers.add(h)
	} else {
		f.readers.add(h)
	}
}

// kill ends some hosts, and starts empty ones at their addresses after a while.
// Until then a silent host's machine is gone too, so nothing refuses a connection.
func (f *fleet) kill(victims []*Host, silent bool, backAfter time.Duration) {
	dead := map[string]bool{}
	for _, h := range victims {
		dead[h.Name] = silent
		h.Kill()
	}
	silence := f.Obstruct(Lose, func(hop Hop) bool { return dead[hop.Callee] })
	noticed := readyInterval
	if silent {
		noticed = hungAfter
	}
	time.AfterFunc(noticed, f.writers.dropDead)
	time.AfterFunc(noticed, f.readers.dropDead)
	time.AfterFunc(backAfter, func() {
		silence.Lift()
		for _, h := range victims {
			f.start(h.Spec)
		}
	})
}

// offer sends a multiple of the standard load for some windows. What it has started goes on until ctx ends.
func (f *fleet) offer(ctx context.Context, load float64, windows int) {
	rate := load * (f.writeRate + f.readRate)
	for range windows {
		win := f.score.begin(load)
		for end := time.Now().Add(scoreWindow); ; {
			time.Sleep(min(time.Duration(f.random.ExpFloat64()/rate*float64(time.Second)), time.Until(end)))
			if !time.Now().Before(end) {
				break
			}
			f.arrive(ctx, win, f.inFlight.Load() < int64(rate*backlog))
		}
		f.score.end(f.World)
	}
}

// arrive starts one operation, which is given up at once unless there is room for it.
func (f *fleet) arrive(ctx context.Context, win *Window, room bool) {
	if !room {
		var cancel context.CancelFunc
		ctx, cancel = context.WithCancel(ctx)
		cancel()
	}
	var operation func()
	if f.written < len(check.Signals) || f.random.Float64()*(f.writeRate+f.readRate) < f.writeRate {
		operation = f.drawWrite(ctx, win)
	} else {
		operation = f.drawRead(ctx, win)
	}
	f.inFlight.Add(1)
	win.operations.Go(func() {
		defer f.inFlight.Add(-1)
		operation()
	})
}

// drawWrite returns a write. One of metrics is the main job, and is read back by its token.
func (f *fleet) drawWrite(ctx context.Context, win *Window) func() {
	kind := f.written % len(check.Signals)
	f.written++
	next := &f.open[kind]
	if next.Slot == 0 {
		book := f.Client.NewBook(check.Book{Signal: check.Signals[kind], Shelves: f.shelves})
		*next = check.Write{Tenant: "default", Book: book.ID, Native: book.Signal == check.Metrics}
		f.books[kind] = append(f.books[kind], book.ID)
	}
	w := f.Client.NewWrite(*next)
	next.Slot = (next.Slot + 1) % check.Slots
	zone := oneOf(f.random, zoneNames...)
	q := check.Query{Tenant: w.Tenant, Book: w.Book, View: check.OnePart, Part: f.random.IntN(check.Parts)}
	return func() {
		due := time.Now()
		var held time.Duration
		ok := f.writers.do(ctx, zone, func(ctx context.Context, door check.Node) check.Exchange {
			attempt := f.Client.Send(ctx, door, w, check.Encoding{})
			q.Tokens = []string{attempt.Token}
			f.score.attempted(attempt.Exchange, true)
			held += heldByTheDead(ctx, attempt.Exchange)
			return attempt.Exchange
		})
		if check.Signals[kind] == check.Metrics {
			ok = ok && f.read(ctx, q, &held)
			f.score.observe(win, &win.mainJob, due, ok)
			f.score.observeLive(win, time.Since(due), held)
		} else {
			f.score.observe(win, nil, due, ok)
		}
	}
}

// drawRead returns a read without a token, of one service or one trace.
func (f *fleet) drawRead(ctx context.Context, win *Window) func() {
	const (
		withoutToken = 0.75
		traceShare   = 0.03
		strongShare  = 0.03
	)
	kind := check.Metrics
	timed := &win.rules
	switch u := f.random.Float64() * withoutToken; {
	case u < longShare:
		kind = check.Logs
		timed = nil
	case u < longShare+traceShare:
		kind = check.Traces
		timed = nil
	}
	books := f.books[slices.Index(check.Signals, kind)]
	q := check.Query{Tenant: "default", Book: oneOf(f.random, books...), View: check.OnePart, Part: f.random.IntN(check.Parts)}
	if kind == check.Metrics && f.random.Float64() < strongShare {
		q.Level = check.Strong
		timed = nil
	}
	return func() {
		due := time.Now()
		f.score.observe(win, timed, due, f.read(ctx, q, new(time.Duration)))
	}
}

// read adds to held the time that its attempts were left with dead hosts.
func (f *fleet) read(ctx context.Context, q check.Query, held *time.Duration) bool {
	return f.readers.do(ctx, "", func(ctx context.Context, door check.Node) check.Exchange {
		exchange := f.Client.Ask(ctx, door, q).Exchange
		f.score.attempted(exchange, false)
		*held += heldByTheDead(ctx, exchange)
		return exchange
	})
}

// audit kills every host, and has a new one, whose work is free, show a part of every book.
func (f *fleet) audit() error {
	const atOnce = 32
	hosts := f.Hosts()
	for _, h := range hosts {
		h.Kill()
	}
	spec := Spec{Config: hosts[0].Config}
	spec.Query = true
	spec.Addr = ""
	auditor := f.Start(spec)
	return round.Each(f.life, slices.Concat(f.books[:]...), atOnce, func(ctx context.Context, book int) error {
		q := check.Query{Tenant: "default", Book: book, View: check.OnePart, Part: book % check.Parts, Audit: true}
		return Await(restWithin, time.Second, func() error {
			if read := f.Client.Ask(ctx, auditor.Door(), q); !read.OK() {
				return fmt.Errorf("the auditor does not answer: %d %s", read.Status, read.Text)
			}
			return nil
		})
	})
}
