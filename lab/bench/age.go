package bench

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"pail/lab/fleet"
	"pail/lab/launch"
)

// Ageing says how the fleet's past is loaded before a run. That past is all the time since Fleet.Start.
//
// It is sent through the public API, in the order of time, as fast as compaction takes it. A store
// that has just done that is not like one that has run for so long, so ageing has three stages:
//
//  1. Rush. The writes catch up with the clock, but keep close to the flushes, so that
//     blocks are about as narrow as ordinary ones and merge in the same tiers.
//  2. Renew. Launched nodes are restarted with their ordinary settings, which drops the memory of the rush.
//  3. Settle. The writes go on in real time, so that no shard looks idle and merges early.
//     Merges finish, the metrics cache loads, and rehearsed queries fill the block cache.
//
// A run that carries on a History fills the gap since then in the same way, but restarts no node.
type Ageing struct {
	// Least is how much past the store must hold when the load begins. Zero means no ageing.
	Least time.Duration
	// Exact makes the load begin at just that age, and makes the rush keep an even
	// pace by the clock. So several generators stay in step.
	Exact bool
	// Settle is the least time that the third stage takes.
	Settle time.Duration
	// Signals, if not empty, are the only ones that have a past.
	Signals []fleet.Signal
	// Profile, if not empty, is what the stand-in changes to after the rush.
	Profile string
}

// RushEnv is what launched nodes should have in their environment until they are renewed.
// Time passes about ten times as fast in the rush, so they flush that much more often.
var RushEnv = []string{"PAIL_COMPACT_INTERVAL=3s"}

// SettleFor is enough for Ageing.Settle: a run of blocks merges once none has joined it for 75 s.
const SettleFor = 90 * time.Second

const (
	// stretchSeconds of a host go into one request. That is each of its series once.
	stretchSeconds = 15
	// stretchesAtOnce bounds the requests in flight, of about a megabyte each.
	stretchesAtOnce = 768
	// stretchTries is how often a request is tried for giveUpAfter.
	stretchTries = 6
)

// Aged says what was loaded before the run.
type Aged struct {
	Signals       []string `json:"signals"`
	Rows          int64    `json:"rows"`
	RushSeconds   float64  `json:"rush_seconds"`
	SettleSeconds float64  `json:"settle_seconds"`
}

// past is what a run needs to know of the ageing before it.
type past struct {
	Aged
	seconds int
	// first is the first second of each signal.
	first [len(fleet.Signals)]int
	// acked holds, for each second, a time by which all of its writes had been acknowledged.
	acked []time.Time
}

// ager loads a past.
type ager struct {
	Config
	past
	fleet   *fleet.Fleet
	signals []fleet.Signal
	// rushOnly leaves the other stages to a later run.
	rushOnly  bool
	start     time.Time
	meters    meters
	client    *client
	ingesters *pool
	readers   *pool
	bodies    sync.Pool
	rows      atomic.Int64
	// next is the first second that has not been sent.
	next int
}

// age loads the past, and returns shortly before the first second that it has left to the run.
func age(ctx context.Context, f *fleet.Fleet, c Config) (past, error) {
	if c.Age.Least == 0 && !c.History.Begun() {
		return past{}, nil
	}
	return newAger(f, c).load(ctx)
}

// Rush does only the first stage of ageing, and notes that in the History. It is for nodes that
// something else restarts. They should have RushEnv until then.
func Rush(ctx context.Context, c Config) error {
	c.resume()
	a := newAger(fleet.New(c.Fleet), c)
	a.rushOnly = true
	loaded, err := a.load(ctx)
	if err == nil {
		*c.History = loaded.history(c)
	}
	return err
}

func newAger(f *fleet.Fleet, c Config) *ager {
	c.Parts = max(1, c.Parts)
	a := &ager{Config: c, fleet: f, start: c.Fleet.Start.Truncate(time.Second), ingesters: newPool(c.Ingesters), readers: newPool(c.Queriers)}
	a.client = c.loadClient(&a.meters)
	a.bodies.New = func() any { return new([]byte) }
	for _, signal := range fleet.Signals {
		if c.takes(signal) && (len(c.Age.Signals) == 0 || slices.Contains(c.Age.Signals, signal)) {
			a.signals = append(a.signals, signal)
			a.Aged.Signals = append(a.Aged.Signals, signal.String())
		}
	}
	if c.History.Begun() {
		a.next = c.History.Seconds
		a.first = c.History.First
	}
	return a
}

func (a *ager) load(ctx context.Context) (past, error) {
	defer a.client.http.CloseIdleConnections()
	ctx, cancel := context.WithCancel(ctx)
	var watchers sync.WaitGroup
	defer watchers.Wait()
	defer cancel()
	watchers.Go(func() { a.ingesters.watch(ctx, false) })
	watchers.Go(func() { a.readers.watch(ctx, false) })
	if err := a.run(ctx); err != nil {
		return past{}, fmt.Errorf("age the store, at second %d: %w", a.next, err)
	}
	a.seconds = a.next
	for _, signal := range fleet.Signals {
		if !slices.Contains(a.signals, signal) {
			a.first[signal] = a.seconds
		}
	}
	return a.past, nil
}

func (a *ager) run(ctx context.Context) error {
	began := time.Now()
	a.say("ageing: loading %s of %v", time.Since(a.timeOf(a.next)).Round(time.Second), a.signals)
	if err := a.setProfile(ctx, "none"); err != nil {
		return err
	}
	if err := a.rush(ctx); err != nil {
		return err
	}
	a.RushSeconds = rounded(time.Since(began).Seconds())
	if a.rushOnly {
		a.say("ageing: %d s are loaded, after %.0f s", a.next, a.RushSeconds)
		return nil
	}
	if err := a.renew(ctx); err != nil {
		return err
	}
	if err := a.settle(ctx); err != nil {
		return err
	}
	if err := a.handOver(ctx); err != nil {
		return err
	}
	a.Rows = a.rows.Load()
	a.SettleSeconds = rounded(time.Since(began).Seconds() - a.RushSeconds)
	a.say("ageing: the store is %s old, after %.0f s of loading and %.0f s of settling", time.Duration(a.next)*time.Second, a.RushSeconds, a.SettleSeconds)
	return nil
}

// secondAt returns the number of whole seconds between the fleet's start and a time.
func (a *ager) secondAt(t time.Time) int { return int(t.Sub(a.start) / time.Second) }

func (a *ager) timeOf(second int) time.Time { return a.start.Add(time.Duration(second) * time.Second) }

// rush sends whole stretches until less than one is due.
func (a *ager) rush(ctx context.Context) error {
	began := time.Now()
	return a.sending(ctx, func(ctx context.Context, group *errgroup.Group) {
		a.offerMissing(ctx, group)
		flushes := flushWatch{backlog: a.backlog}
		var said time.Time
		for a.next+stretchSeconds <= a.secondAt(time.Now()) && sleepUntil(ctx, a.scheduled(began)) {
			flushes.await(ctx, a.next, a.maxUnflushed())
			a.offer(ctx, group, a.next+stretchSeconds)
			if time.Since(said) >= timelineSeconds*time.Second {
				said = time.Now()
				a.say("ageing: %d of %d s sent after %.0f s", a.next, a.secondAt(said), said.Sub(began).Seconds())
			}
		}
	})
}

// scheduled returns the earliest time for the next stretch of a rush.
func (a *ager) scheduled(began time.Time) time.Time {
	if !a.Age.Exact || a.History.Begun() {
		return began
	}
	ends := a.start.Add(a.Age.Least - a.Age.Settle)
	share := float64(a.next) / float64(max(1, a.secondAt(ends)))
	return began.Add(time.Duration(min(1, share) * float64(ends.Sub(began))))
}

// maxUnflushed returns how many seconds of the fleet may wait for a flush. A flush takes about half of them.
func (a *ager) maxUnflushed() int {
	// The newest blocks will still be unmerged when the run begins, so their width matters most.
	const unmergedSeconds = 16 * 60
	switch {
	case a.History.Begun(), a.Cluster == nil && !a.rushOnly:
		return 420 // such nodes may flush only every 30 s, and a block over 8 minutes wide is of the next tier
	case a.secondAt(time.Now())-a.next < unmergedSeconds:
		return 90
	}
	return 240
}

func (a *ager) renew(ctx context.Context) error {
	if a.Cluster != nil && !a.History.Begun() {
		a.say("ageing: restarting the nodes")
		if err := a.Cluster.Renew(ctx); err != nil {
			return err
		}
	}
	return a.setProfile(ctx, a.Age.Profile)
}

// setProfile does nothing unless the Ageing has a profile to end with.
func (a *ager) setProfile(ctx context.Context, profile string) error {
	if a.Age.Profile == "" || a.Store == "" {
		return nil
	}
	return launch.Store{URL: a.Store}.SetProfile(ctx, profile)
}

// settle sends in real time until the store has come to rest and is old enough.
func (a *ager) settle(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var resting sync.WaitGroup
	defer resting.Wait()
	defer cancel()
	var rested atomic.Bool
	resting.Go(func() {
		a.rest(ctx)
		rested.Store(true)
	})
	for {
		now := a.secondAt(time.Now())
		oldEnough := !a.timeOf(now + handOverSeconds).Before(a.start.Add(a.Age.Least))
		if oldEnough && (rested.Load() || a.Age.Exact) {
			return nil
		}
		if err := a.sendUpTo(ctx, now); err != nil {
			return err
		}
		sleepUntil(ctx, a.timeOf(now+1))
	}
}

// handOverSeconds is how far ahead of the clock the last writes are, so that the run can begin on time.
const handOverSeconds = 3

func (a *ager) handOver(ctx context.Context) error {
	for ahead := handOverSeconds; ; ahead++ {
		end := a.secondAt(time.Now()) + ahead
		if a.Age.Exact {
			end = int(a.Age.Least / time.Second)
		}
		if err := a.sendUpTo(ctx, end); err != nil {
			return err
		}
		late := time.Since(a.timeOf(end))
		if late < 0 {
			return nil
		}
		if a.Age.Exact {
			return fmt.Errorf("the past was loaded %s after the load should have begun: choose a later start", late.Round(time.Second))
		}
	}
}

// sendUpTo sends the seconds before end, and waits until they are acknowledged.
func (a *ager) sendUpTo(ctx context.Context, end int) error {
	return a.sending(ctx, func(ctx context.Context, group *errgroup.Group) {
		for a.next < end && ctx.Err() == nil {
			a.offer(ctx, group, min(end, a.next+stretchSeconds))
		}
	})
}

// sending waits for all that offers has put in a group, and notes when that was.
func (a *ager) sending(ctx context.Context, offers func(context.Context, *errgroup.Group)) error {
	group, offering := errgroup.WithContext(ctx)
	group.SetLimit(min(stretchesAtOnce, len(fleet.Signals)*a.fleet.Hosts()+32))
	offers(offering, group)
	if err := group.Wait(); err != nil {
		return err
	}
	a.acked = append(a.acked, slices.Repeat([]time.Time{time.Now()}, a.next-len(a.acked))...)
	return ctx.Err()
}

// offer starts the requests of this part's hosts for the seconds before end.
func (a *ager) offer(ctx context.Context, group *errgroup.Group, end int) {
	for host := a.Part; host < a.fleet.Hosts() && ctx.Err() == nil; host += a.Parts {
		for _, signal := range a.signals {
			width := end - a.next
			if signal == fleet.Logs && a.History.Begun() {
				width = 1 // an earlier run may have sent these lines, and they count once only in an equal write
			}
			for first := a.next; first < end; first += width {
				stretch := fleet.Stretch{Signal: signal, Host: host, First: first, End: first + width}
				group.Go(func() error { return a.send(ctx, stretch) })
			}
		}
	}
	a.next = end
}

// offerMissing starts the writes of this part's hosts that an earlier run gave up.
func (a *ager) offerMissing(ctx context.Context, group *errgroup.Group) {
	if !a.History.Begun() {
		return
	}
	for _, w := range a.History.Missing {
		if w.Host%a.Parts == a.Part && ctx.Err() == nil {
			stretch := fleet.Stretch{Signal: w.Signal, Host: w.Host, First: w.Second, End: w.Second + 1}
			group.Go(func() error { return a.send(ctx, stretch) })
		}
	}
}

func (a *ager) send(ctx context.Context, s fleet.Stretch) error {
	buffer := a.bodies.Get().(*[]byte)
	path, header := a.fleet.StretchRoute(s)
	appendStretch := a.fleet.AppendStretch
	if a.Cluster == nil {
		header.Set("Content-Encoding", "snappy")
		appendStretch = a.fleet.AppendSnappyStretch
	}
	body, rows := appendStretch((*buffer)[:0], s)
	if rows == 0 {
		return nil
	}
	for try := 1; ; try++ {
		sent := time.Now()
		answer, ok := a.client.do(ctx, a.ingesters, request{class: ack, path: path, header: header, body: body, due: sent})
		if ok {
			a.rows.Add(int64(rows))
			// An attempt that was refused unread may still hold the body, but nobody will store what it sends.
			*buffer = body
			a.bodies.Put(buffer)
			return nil
		}
		if try == stretchTries || time.Since(sent) < giveUpAfter {
			return fmt.Errorf("no ingester took %+v; the last answer was %d %.300s", s, answer.status, answer.body)
		}
	}
}

// gauge reads one of a node's own metrics. It is zero if the node does not say.
func (a *ager) gauge(ctx context.Context, node, name string) float64 {
	answer, _ := a.client.attempt(ctx, node, request{path: "/metrics", header: http.Header{}})
	return sumOf(answer.body, name)
}

// enter records the past as written. What was acknowledged long ago counts as prompt, as it would have been.
func (l *ledger) enter(p past) {
	begins := l.start.Add(time.Duration(p.seconds) * time.Second)
	l.first = p.first
	for _, signal := range fleet.Signals {
		for second := p.first[signal]; second < len(p.acked); second++ {
			at := p.acked[second]
			acked := l.stamp(at)
			if at.Before(begins.Add(-visibleWithin)) {
				acked = min(acked, int32(second+1)*1000)
			}
			for host := range l.hosts {
				e := l.entry(fleet.Write{Signal: signal, Host: host * l.parts, Second: second})
				e.sent.Store(1)
				e.acked.Store(acked)
			}
		}
	}
}
