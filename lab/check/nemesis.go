package check

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pail/lab/launch"
)

// Fault is a kind of Event.
type Fault string

// The faults.
const (
	Kill      Fault = "kill"       // SIGKILL a node, and start it on its old directory or an empty one
	KillAll   Fault = "kill-all"   // the same for all nodes at once
	Term      Fault = "term"       // SIGTERM a node, and start it again
	Pause     Fault = "pause"      // SIGSTOP a node, at times for long enough to be fenced
	Down      Fault = "down"       // switch the store to `down`
	Listings  Fault = "listings"   // switch the store to `listings`, which damages them
	CutBucket Fault = "cut-bucket" // cut a node off from the store
	CutPeers  Fault = "cut-peers"  // cut the links that lead to one node, to some or to all
	Partition Fault = "partition"  // split the nodes in two, so that one side cannot call the other, or neither can
	Isolate   Fault = "isolate"    // cut both the link to a node and its link to the store
	Join      Fault = "join"       // start more query nodes, so that shards split and move, and kill them later

	// Clock is in no deck: a node's wall clock jumped.
	Clock Fault = "clock"
	// Started is not a fault of its own: a node that serves queries began a new life.
	Started Fault = "started"
)

// Faults is the usual deck. What a seed deals depends on its length and order, so a new fault goes to ExtraFaults.
var Faults = []Fault{Kill, KillAll, Term, Pause, Down, CutBucket, CutPeers, Partition, Isolate, Join}

// ExtraFaults are dealt only in runs that name them.
var ExtraFaults = []Fault{Listings}

// victim is a node and its links.
type victim struct {
	*launch.Process
	toBucket  string // the address of a link in the store's process
	fromPeers *Link
	clock     *launch.Clock
	// held is locked by the fault that the node suffers.
	held sync.Mutex
}

// nemesis injects faults and records them.
type nemesis struct {
	client  *Client
	cluster *launch.Cluster
	profile string
	victims []*victim
	// longest bounds a fault's duration.
	longest time.Duration
	// outage is locked while the store is down, and read-locked while a node needs it to start or to end.
	outage sync.RWMutex
	killed atomic.Int64
}

// run deals faults from two decks at once, so that they overlap. It goes on for
// the duration and until it has dealt every fault and kill, and leaves everything mended.
func (n *nemesis) run(ctx context.Context, config Config) {
	duration, seed, faults := config.Duration, config.Seed, config.Faults
	var second, sprees sync.WaitGroup
	defer second.Wait()
	failing, stop := context.WithCancel(ctx)
	defer stop()
	minor := slices.DeleteFunc(slices.Clone(faults), func(f Fault) bool { return slices.Contains([]Fault{KillAll, Down, Listings, Join, Partition}, f) })
	second.Go(func() {
		for random := rand.New(rand.NewPCG(seed, 11)); len(minor) > 0 && failing.Err() == nil; {
			n.deal(failing, minor, random)
		}
	})

	if config.WrongClocks {
		second.Go(func() { n.skewClocks(failing, rand.New(rand.NewPCG(seed, 12))) })
	}
	defer sprees.Wait()
	sprees.Go(func() { n.killInSprees(ctx, config.Kills, duration, rand.New(rand.NewPCG(seed, 13))) })

	timed, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	random := rand.New(rand.NewPCG(seed, 10))
	for n.deal(ctx, faults, random); len(faults) > 0 && timed.Err() == nil; {
		n.deal(timed, faults, random)
	}
	<-timed.Done()
}

// deal injects each fault of a deck once, in random order, unless ctx ends.
func (n *nemesis) deal(ctx context.Context, deck []Fault, random *rand.Rand) {
	for _, i := range random.Perm(len(deck)) {
		if sleep(ctx, between(random, n.longest/20, n.longest/5)) {
			n.inject(ctx, deck[i], random)
		}
	}
}

func (n *nemesis) inject(ctx context.Context, fault Fault, random *rand.Rand) {
	lasts := between(random, 0, n.longest/5)
	if random.IntN(2) == 0 {
		lasts = between(random, n.longest/2, n.longest)
	}
	victims := n.choose(fault, random)
	event := Event{Fault: fault}
	for _, v := range victims {
		event.Nodes = append(event.Nodes, v.Name)
		v.held.Lock()
		defer v.held.Unlock()
	}
	if ctx.Err() != nil {
		return
	}
	cut := pick(random, Reset, Silent, Mute)
	switch fault {
	case Kill, Term:
		n.replace(ctx, event, victims, pick(random, 0, lasts), random.IntN(2) == 0)
	case KillAll:
		n.replace(ctx, event, victims, 0, random.IntN(2) == 0)
	case Join:
		n.join(ctx, 1+random.IntN(3)+min(int(n.client.Now()/(6*time.Minute)), 10), lasts) // ever more, or splitting would end
	case Partition:
		n.partition(ctx, random, cut, lasts)
	case Pause:
		n.during(ctx, event, lasts, victims[0].Pause, victims[0].Resume)
	case Down:
		n.takeStoreDown(ctx, lasts*2/3)
	case Listings:
		n.switchStore(ctx, Listings, lasts)
	default:
		event.Note, event.OneWay = string(cut), cut == Mute
		n.during(ctx, event, lasts, func() { n.setLinks(ctx, fault, victims, cut) }, func() { n.setLinks(ctx, fault, victims, Mended) })
	}
}

func (n *nemesis) takeStoreDown(ctx context.Context, lasts time.Duration) {
	n.outage.Lock()
	defer n.outage.Unlock()
	n.switchStore(ctx, Down, lasts)
}

// switchStore gives the store the profile that is named like a fault. It records the fault only if the store said that it had begun.
// A switch that fails is an incident.
func (n *nemesis) switchStore(ctx context.Context, fault Fault, lasts time.Duration) {
	set := func(profile string) bool {
		err := n.cluster.Store.SetProfile(context.WithoutCancel(ctx), profile)
		n.client.Incident(err)
		return err == nil
	}
	defer set(n.profile) // also after a failure, of which only the reply may have been lost
	if set(string(fault)) {
		n.during(ctx, Event{Fault: fault}, lasts, func() {}, func() {})
	}
}

// choose returns a fault's victims, in the order in which they are to be locked.
func (n *nemesis) choose(fault Fault, random *rand.Rand) []*victim {
	switch {
	case fault == Down, fault == Listings, fault == Join, fault == Partition:
		return nil
	case fault == KillAll, fault == CutPeers && random.IntN(3) == 0:
		return n.victims
	case fault == CutPeers:
		return slices.DeleteFunc(slices.Clone(n.victims), func(*victim) bool { return random.IntN(2) == 0 })
	}
	return []*victim{pick(random, n.victims...)}
}

func (n *nemesis) partition(ctx context.Context, random *rand.Rand, cut Cut, lasts time.Duration) {
	all := slices.Clone(n.victims)
	random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	at, bothWays := 1+random.IntN(max(1, len(all)-1)), random.IntN(3) > 0
	event := Event{Fault: Partition, OneWay: !bothWays || cut == Mute, Note: fmt.Sprintf("cannot call the others (%s); nor be called: %t", cut, bothWays)}
	for _, v := range all[:at] {
		event.Nodes = append(event.Nodes, v.Name)
	}
	set := func(cut Cut) {
		for _, v := range all[:at] {
			for _, other := range all[at:] {
				if other.fromPeers.SetFor(v.Name, cut); bothWays {
					v.fromPeers.SetFor(other.Name, cut)
				}
			}
		}
	}
	n.during(ctx, event, lasts, func() { set(cut) }, func() { set(Mended) })
}

func (n *nemesis) setLinks(ctx context.Context, fault Fault, victims []*victim, cut Cut) {
	for _, v := range victims {
		if fault != CutPeers {
			n.client.Incident(n.cluster.Store.SetLink(context.WithoutCancel(ctx), v.toBucket, string(cut)))
		}
		if fault != CutBucket {
			v.fromPeers.Set(cut)
		}
	}
}

func (n *nemesis) during(ctx context.Context, event Event, lasts time.Duration, do, undo func()) {
	do()
	event.Start = n.client.Now()
	sleep(ctx, lasts)
	event.End = n.client.Now()
	undo()
	n.client.Note(event)
}

// replace ends nodes and starts them again after a while, in empty directories or on what they left.
func (n *nemesis) replace(ctx context.Context, event Event, victims []*victim, dead time.Duration, empty bool) {
	event.Start, event.Note = n.client.Now(), fmt.Sprint("empty directory: ", empty)
	each(victims, func(v *victim) {
		if event.Fault == Term {
			n.terminate(ctx, v)
		} else {
			n.killed.Add(1)
		}
		v.Kill()
	})
	sleep(ctx, dead)
	n.outage.RLock()
	defer n.outage.RUnlock()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*time.Minute)
	defer cancel()
	each(victims, func(v *victim) {
		if now := n.client.Now(); v.Role != launch.Ingest {
			n.client.Note(Event{Fault: Started, Nodes: []string{v.Name}, Span: Span{now, now}})
		}
		if empty {
			n.client.Incident(v.Restart(ctx))
			return
		}
		n.client.Incident(v.Start())
		n.client.Incident(v.WaitReady(ctx))
	})
	event.End = n.client.Now()
	n.client.Note(event)
}

func (n *nemesis) terminate(ctx context.Context, v *victim) {
	const promised, slack = 25 * time.Second, 2 * time.Second
	n.outage.RLock()
	defer n.outage.RUnlock()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), promised+slack)
	defer cancel()
	n.client.Incident(v.Terminate(ctx))
}

// join runs more query nodes for a while after they are ready. No client knows them, but they own shards.
func (n *nemesis) join(ctx context.Context, count int, lasts time.Duration) {
	var guests sync.WaitGroup
	defer guests.Wait()
	for range count {
		guests.Go(func() {
			p, err := n.cluster.Add(ctx, launch.Query)
			if ctx.Err() == nil {
				n.client.Incident(err)
			}
			if p != nil {
				n.during(ctx, Event{Fault: Join, Nodes: []string{p.Name}}, lasts, func() {}, p.Kill)
			}
		})
	}
}

func each(victims []*victim, do func(*victim)) {
	var all sync.WaitGroup
	for _, v := range victims {
		all.Go(func() { do(v) })
	}
	all.Wait()
}
