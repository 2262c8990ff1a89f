// Package bench runs the benchmark of lab/bench/README.md against nodes that it
// knows only by their HTTP interface. Arrivals are open-loop and timed from
// when they were due, and every answer is checked against the history of writes.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pail/lab/fleet"
	"pail/lab/launch"
	"pail/lab/traffic"
)

// Config describes a run.
// Its switches are off unless a flag of `pail-lab bench` sets them. cmd/pail-lab says beside each flag what it gains, why it
// is off, when to turn it on, and which journal entry covers it.
type Config struct {
	// Fleet.Start is when the load begins, or the past if there is one.
	Fleet fleet.Config
	Age   Ageing
	// History, if not nil, is brought up to date by the run. If it has begun, its fleet, tenant and signals are the run's.
	History *History
	// The load lasts Warmup and then Duration. Only the latter is in the figures.
	Warmup, Duration time.Duration
	// This run sends the hosts whose number is Part modulo Parts, and that share of the queries.
	Part, Parts int
	// AnswerBytes is the room in a part's report for doubted answers, which the merge can then judge.
	AnswerBytes int64
	// Tenant, if not empty, is named in every request.
	Tenant string
	// Signals, if not empty, are the only ones written and read.
	Signals []fleet.Signal
	Peers   []Peer
	// RulesPerMinute is how many rules are stored, for the nodes to evaluate beside the load.
	RulesPerMinute int

	// The nodes' base URLs, and the stand-in's if there is one.
	Ingesters, Queriers []string
	Store               string
	// Zones is how many there are. Ingester i and host i are in zone i modulo Zones.
	Zones int
	// TrafficURLs are the URLs of the traffic meters on the machines of nodes that run elsewhere.
	TrafficURLs []string
	// Cluster, if not nil, is measured, and is needed for the faults.
	Cluster *launch.Cluster

	// HealthChecks makes the clients leave a node that hangs, as behind a load balancer. Pauses imply it.
	HealthChecks bool

	// Uneven, if not nil, makes some nodes slow while the load lasts.
	Uneven *Uneven

	// Aims are taken by turns, by the kills of KillEvery and by the pauses. By default they hit any node.
	Aims                 []Aim
	PauseEvery, PauseFor time.Duration
	KillEvery            time.Duration
	KillQueriersAt       time.Duration
	RollingRestart       bool
	// KillAll kills every node and peer as the load ends, and counts the acknowledged rows that are gone.
	KillAll bool
	// Backups, if it has a To, backs the store up under load, and audits the last backup.
	Backups Backups
	// Settle is how long to wait after the load before counting what is left in the store.
	Settle time.Duration

	Progress io.Writer

	scenario *Scenario
	// These are for a run on a made-up clock. transport, if not nil, carries the load in place of the
	// network. With readBackAll, even a fleet of two hosts has a main job in every second.
	transport   http.RoundTripper
	readBackAll bool
}

// run is the state of one benchmark. Each peer has a run of its own, which Pail's drives.
type run struct {
	Config
	fleet *fleet.Fleet
	past  past
	// The fleet's second 0 is at start. The load begins after the past, is measured from opens and stops at closes.
	start, begins, opens, closes time.Time

	ledger                    *ledger
	client                    *client
	ingesters, readers        *pool
	meters                    meters
	doubts                    doubts
	store                     storeSample   // the last that was read
	crossed                   trafficSample // likewise
	remoteIngest, remoteQuery launch.Remote
	traffic                   func() (traffic.Totals, error) // nil if the bytes between zones cannot be counted
	activity                  []Activity                     // for each point of the timeline
	faultsMu                  sync.Mutex                     // guards faults.Victims
	faults                    Faults
	loss                      *Loss
	rules                     *Rules
	backups                   []period
	backupReport              *BackupReport
	audited                   bool
	stopped                   time.Time // when the load did
	checksAfterLoad           time.Duration
	auditTook                 time.Duration
	nodeTotals                nodeTotals
	recorder                  *recorder                      // nil without a scenario
	slowed                    atomic.Pointer[launch.Process] // by the scenario Hot

	peers []*run     // of Pail's run
	peer  *Peer      // nil in Pail's run
	cost  PeerReport // what monitorPeer saw

	background sync.WaitGroup // every goroutine that the load starts
	// inFlight ends when the operations that were started are given up.
	inFlight context.Context
	// Writes that pile up must not make the generator drop reads, so each have their own slots.
	writeSlots, readSlots slots
}

// lastAnswers is how long the operations in flight may still take when a run is cut short. Then they are given up.
const lastAnswers = 3 * time.Second

// Run runs the benchmark. Wrong answers are in the report; an error means that there are no figures.
// If ctx ends first, the load stops, and the report says what was left out.
func Run(ctx context.Context, c Config) (*Report, error) {
	c.resume()
	if err := c.validate(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	f := fleet.New(c.Fleet)
	if c.Parts > f.Hosts() {
		return nil, fmt.Errorf("%d generators cannot share %d hosts", c.Parts, f.Hosts())
	}
	aged, err := age(ctx, f, c)
	if err != nil {
		return nil, err
	}
	if c.Uneven, err = c.Uneven.prepare(c); err != nil {
		return nil, err
	}
	r := newRun(f, c, aged)
	defer r.client.http.CloseIdleConnections()

	var watchers sync.WaitGroup
	healthChecks := c.HealthChecks || c.PauseEvery > 0
	watchers.Go(func() { r.ingesters.watch(ctx, healthChecks) })
	watchers.Go(func() { r.readers.watch(ctx, healthChecks) })
	if c.Cluster == nil && c.Part == 0 {
		watchers.Go(func() { r.remoteIngest.Watch(ctx, c.Ingesters) })
		watchers.Go(func() {
			r.remoteQuery.Watch(ctx, slices.DeleteFunc(slices.Clone(c.Queriers), func(url string) bool { return slices.Contains(c.Ingesters, url) }))
		})
	}
	r.watchTraffic(ctx, &watchers)
	defer watchers.Wait()
	defer cancel()

	load, halt := context.WithCancel(ctx)
	defer halt()
	inFlight, giveUp := context.WithCancel(context.WithoutCancel(ctx))
	defer giveUp()
	context.AfterFunc(load, func() { time.AfterFunc(lastAnswers, giveUp) })
	r.inFlight = inFlight
	r.background.Go(func() { r.sendWrites(load, inFlight) })
	r.background.Go(func() { r.sendQueries(load, inFlight) })
	for _, p := range r.peers {
		p.inFlight = inFlight
		defer p.client.http.CloseIdleConnections()
		r.background.Go(func() { p.monitorPeer(ctx) })
	}
	if r.RulesPerMinute > 0 && r.Part == 0 {
		r.background.Go(func() { r.followRules(ctx) })
	}
	if r.Part == 0 {
		r.background.Go(func() { r.watchActivity(load) })
	}
	if r.Backups.To != "" {
		r.background.Go(func() { r.backUpRepeatedly(ctx) })
	}
	r.startFaults(ctx)
	r.slowHosts(load)
	if r.scenario != nil {
		r.startScenario(load, inFlight, halt)
	}
	samples := r.monitor(load)
	r.stopped = time.Now()
	r.doubts.grant(cap(r.doubts.cores) - 1)
	r.background.Wait()
	for _, p := range r.peers {
		p.background.Wait()
	}
	r.checksAfterLoad = time.Since(r.stopped)
	if r.History != nil {
		*r.History = r.history()
	}
	settled := r.settle(ctx)
	for _, system := range append(r.peers, r) {
		system.audited = system.audit(ctx)
		if r.KillAll && ctx.Err() == nil {
			system.loss = system.countLoss(ctx, r.closes)
		}
	}
	if r.Backups.To != "" && ctx.Err() == nil {
		if err := r.auditBackup(ctx); err != nil {
			r.violation(audit, err.Error())
		}
	}
	return r.report(ctx, samples, settled), nil
}

func (c Config) hasFaults() bool {
	return c.KillEvery > 0 || c.PauseEvery > 0 || c.KillQueriersAt > 0 || c.RollingRestart || c.KillAll
}

func (c Config) validate() error {
	if len(c.Ingesters) == 0 || len(c.Queriers) == 0 {
		return errors.New("the benchmark needs an ingester and a query node")
	} else if c.Cluster == nil && (c.hasFaults() || c.Uneven != nil || c.Backups.To != "") {
		return errors.New("only nodes that the benchmark started itself can be killed, paused, slowed, restarted or backed up")
	} else if err := c.Uneven.validate(len(c.Queriers)); err != nil {
		return err
	}
	for _, p := range c.Peers {
		if c.Age.Least > 0 || c.History.Begun() {
			return errors.New("peers cannot be aged")
		} else if c.Fleet.Mixed {
			return errors.New("peers take only the standard fleet")
		} else if c.Parts > 1 {
			return errors.New("peers need the whole load from one generator")
		} else if c.KillAll && p.Process == nil {
			return fmt.Errorf("%s can be killed only if the benchmark starts it: give its command", p.Name)
		} else if len(c.Signals) > 0 && !slices.Contains(c.Signals, p.Signal) {
			return fmt.Errorf("%s takes %s, which are not in the load", p.Name, p.Signal)
		}
	}
	return nil
}

func newRun(f *fleet.Fleet, c Config, aged past) *run {
	r := newRunOn(f, c, aged)
	for _, p := range c.Peers {
		r.peers = append(r.peers, r.forPeer(p))
	}
	return r
}

func newRunOn(f *fleet.Fleet, c Config, aged past) *run {
	c.Parts = max(1, c.Parts)
	r := &run{Config: c, fleet: f, past: aged, ingesters: newPool(c.Ingesters), readers: newPool(c.Queriers)}
	// Adding to the present gives start a monotonic reading, so steps of the wall clock do no harm.
	now := time.Now()
	r.start = now.Add(c.Fleet.Start.Truncate(time.Second).Sub(now))
	r.begins = r.start.Add(time.Duration(aged.seconds) * time.Second)
	r.opens = r.begins.Add(c.Warmup)
	r.closes = r.opens.Add(c.Duration)
	r.ledger = newLedger(r)
	r.doubts.cores = make(chan struct{}, runtime.GOMAXPROCS(0))
	r.doubts.grant(1)
	r.client = c.loadClient(&r.meters)
	r.recorder = newRecorder(c.scenario, r.opens)
	backlog := max(4096, backlogSeconds*len(fleet.Signals)*r.fleet.Hosts()/c.Parts)
	r.writeSlots = make(slots, backlog)
	r.readSlots = make(slots, backlog)
	return r
}

// due is fleet.Due on the monotonic clock.
func (r *run) due(w fleet.Write) time.Time { return r.start.Add(r.fleet.Due(w).Sub(r.start)) }

// sleepUntil reports whether the time came before the context ended.
func sleepUntil(ctx context.Context, t time.Time) bool {
	if wait := time.Until(t); wait > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(wait):
		}
	}
	return ctx.Err() == nil
}
