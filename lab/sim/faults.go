package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"pail/lab/check"
	"pail/lab/faults"
)

// planFaults draws a few kinds of fault, and then some faults of those kinds,
// which may overlap. A run with few kinds goes deeper than one with all.
func (r *run) planFaults(c *rand.Rand) {
	all := []func(*rand.Rand){
		r.crash, r.crash, r.crashAll, r.drain, r.grow, r.pause, r.pause, r.isolate, r.partition, r.partition,
		r.cutFromBucket, r.slowFolder, r.slowFolder, r.slowFolder, r.storeDown, r.clockJump,
	}
	kinds := make([]func(*rand.Rand), 2+c.IntN(4))
	for i := range kinds {
		kind := c.IntN(len(all))
		kinds[i] = all[kind]
		r.clockMayJump = r.clockMayJump || kind == len(all)-1
	}
	for range 2 + c.IntN(8) {
		r.after(upTo(c, r.storm-5*time.Second), c, oneOf(c, kinds...))
	}
	if r.storm == longStorm && !r.cramped && c.IntN(3) == 0 {
		r.after(0, c, r.stallFlushes)
	}
}

// spell waits for the length of a fault. The long ones outlast a lane's fence, and its retirement.
func (r *run) spell(c *rand.Rand) {
	time.Sleep(min(upTo(c, oneOf(c, time.Second, 8*time.Second, r.storm/2, r.storm)), time.Until(r.ends)))
}

// suffer keeps an obstacle up for a spell, and tries its victim around the end,
// when that knows least. Sometimes the victim's peers are away for a little longer.
func (r *run) suffer(c *rand.Rand, victim *Host, o *Obstacle, fault check.Fault, note string) {
	began := r.Client.Now()
	r.note(victim.Name, "begins", string(fault), string(o.effect), note)
	if c.IntN(3) == 0 {
		alone := r.Obstruct(Refuse, func(hop Hop) bool {
			return hop.Op == "call" && (hop.Caller == victim.Name || hop.Callee == victim.Name)
		})
		defer r.after(2*time.Second, c, func(*rand.Rand) { alone.Lift() })
	}
	r.spell(c)
	q := r.anyQuery(c)
	if w, ok := <-r.spare; ok && c.IntN(2) == 0 {
		r.after(0, c, func(c *rand.Rand) { r.write(c, w, victim) })
	} else if ok {
		r.send(c, r.anyHost(c), r.Client.NewWrite(w))
		q = check.Query{Tenant: w.Tenant, Book: w.Book, Level: check.Strong}
	}
	r.after(time.Microsecond, c, func(c *rand.Rand) { r.read(c, victim, q) })
	time.Sleep(upTo(c, time.Second))
	o.Lift()
	r.after(upTo(c, 200*time.Millisecond), c, func(c *rand.Rand) { r.read(c, victim, r.anyQuery(c)) })
	r.note(victim.Name, "ends", string(fault))
	r.Client.Note(check.Event{Span: check.Span{Start: began, End: r.Client.Now()}, Fault: fault, Nodes: []string{victim.Name}, Note: note})
}

// victim returns any host, with a liking for the one that writes the checkpoint.
func (r *run) victim(c *rand.Rand) *Host {
	if c.IntN(4) == 0 {
		return r.leader(c)
	}
	return r.anyHost(c)
}

// leader returns the host that wrote the checkpoint or, if that is dead, any.
func (r *run) leader(c *rand.Rand) *Host {
	if cp, err := r.Checkpoint(); err == nil {
		for _, h := range r.Hosts() {
			if h.ID() == cp.Leader {
				return h
			}
		}
	}
	return r.anyHost(c)
}

// replace starts a host like one that has ended, and asks it something as soon as it may answer.
func (r *run) replace(c *rand.Rand, old *Host) {
	time.Sleep(upTo(c, oneOf(c, time.Millisecond, 2*time.Second, 10*time.Second)))
	if spec := old.Spec; len(r.Hosts()) < r.maxHosts {
		spec.Addr = oneOf(c, spec.Addr, "")
		h := r.Start(spec)
		r.after(upTo(c, 2*time.Second), c, func(c *rand.Rand) { r.read(c, h, r.anyQuery(c)) })
	}
}

func (r *run) crash(c *rand.Rand) {
	h := r.victim(c)
	if h.Kill(); c.IntN(6) > 0 {
		r.after(0, c, func(c *rand.Rand) { r.replace(c, h) })
	}
	if c.IntN(2) == 0 { // its machine has gone too, so nothing refuses a connection
		o := r.Obstruct(Lose, func(hop Hop) bool { return hop.Callee == h.Name })
		r.spell(c)
		o.Lift()
	}
}

func (r *run) crashAll(c *rand.Rand) {
	for _, h := range r.Hosts() {
		h.Kill()
		r.after(0, c, func(c *rand.Rand) { r.replace(c, h) })
	}
}

func (r *run) drain(c *rand.Rand) {
	h := r.victim(c)
	h.Drain()
	r.replace(c, h)
}

func (r *run) grow(c *rand.Rand) {
	if len(r.Hosts()) < r.maxHosts {
		r.Start(r.spec(c))
	}
}

func (r *run) pause(c *rand.Rand) {
	h := r.victim(c)
	r.suffer(c, h, h.Pause(), "pause", "")
}

// isolate leaves one or two hosts their clients and each other, and nothing else.
func (r *run) isolate(c *rand.Rand) {
	h := r.victim(c)
	side := []string{h.Name, oneOf(c, h, r.leader(c)).Name}
	r.suffer(c, h, r.Obstruct(oneOf(c, Hold, Lose, Refuse), func(hop Hop) bool {
		return hop.Caller != Clients && slices.Contains(side, hop.Caller) != slices.Contains(side, hop.Callee)
	}), "isolate", fmt.Sprint(side))
}

func (r *run) partition(c *rand.Rand) {
	h := r.victim(c)
	side := []string{h.Name, oneOf(c, h, r.anyHost(c)).Name}
	inside := func(name string) bool { return slices.Contains(side, name) }
	cuts := map[string]func(Hop) bool{
		"both ways":      func(hop Hop) bool { return inside(hop.Caller) != inside(hop.Callee) },
		"outward":        func(hop Hop) bool { return inside(hop.From()) && !inside(hop.To()) },
		"its own calls":  func(hop Hop) bool { return inside(hop.Caller) && !inside(hop.Callee) },
		"calls to it":    func(hop Hop) bool { return !inside(hop.Caller) && inside(hop.Callee) },
		"everyone alone": func(Hop) bool { return true },
	}
	way := oneOf(c, "both ways", "outward", "its own calls", "calls to it", "everyone alone")
	cut := cuts[way]
	r.suffer(c, h, r.Obstruct(oneOf(c, Hold, Lose, Refuse), func(hop Hop) bool { return hop.Op == "call" && cut(hop) }), "partition", fmt.Sprint(side, " ", way))
}

func (r *run) cutFromBucket(c *rand.Rand) {
	h, replies := r.victim(c), c.IntN(3) == 0
	r.suffer(c, h, r.Obstruct(oneOf(c, Hold, Lose, Refuse), func(hop Hop) bool {
		return hop.Caller == h.Name && hop.Callee == Bucket && hop.Reply == replies
	}), "cut from the bucket", fmt.Sprint("replies ", replies))
}

// slowFolder holds one kind of a host's requests, which stretches the gap
// between two steps of a protocol while all else goes on. Half the time the host
// has no peers either, so that it depends on those steps.
func (r *run) slowFolder(c *rand.Rand) {
	h, replies, alone := r.victim(c), c.IntN(3) == 0, c.IntN(2) == 0
	kind := oneOf(c, "get commits/", "get commits/", "put commits/", "put commits/", "list commits/", "get catalog/", "get catalog/", "put catalog/",
		"get segments/", "put segments/", "get blocks/", "put blocks/", "list lanes/", "put lanes/", "delete ")
	op, folder, _ := strings.Cut(kind, " ")
	r.suffer(c, h, r.Obstruct(Hold, func(hop Hop) bool {
		if hop.Op == "call" {
			return alone && (hop.Caller == h.Name || hop.Callee == h.Name)
		}
		return hop.Caller == h.Name && hop.Op == op && hop.Reply == replies && strings.HasPrefix(hop.Key, folder)
	}), "slow folder", fmt.Sprint(kind, ", replies ", replies, ", alone ", alone))
}

// stallFlushes builds a backlog of more epochs than the checkpoint holds without pages.
func (r *run) stallFlushes(*rand.Rand) {
	o := r.Obstruct(Lose, func(hop Hop) bool { return hop.Op == "put" && strings.HasPrefix(hop.Key, "blocks/") })
	time.Sleep(r.storm * 5 / 6)
	o.Lift()
}

func (r *run) storeDown(c *rand.Rand) {
	if r.Model.Profile() == faults.Down {
		return
	}
	began := r.Client.Now()
	r.note("the store goes down")
	r.Model.SetProfile(faults.Down)
	r.spell(c)
	r.Model.SetProfile(r.profile)
	r.note("the store is back")
	r.Client.Note(check.Event{Span: check.Span{Start: began, End: r.Client.Now()}, Fault: check.Down})
}

// clockJump moves the bucket's clock, though never so far ahead that rows expire.
func (r *run) clockJump(c *rand.Rand) {
	off := oneOf(c, 0, 2*time.Minute, -2*time.Minute, 5*time.Hour, 25*24*time.Hour, -400*24*time.Hour)
	r.note("the bucket's clock jumps", off.String())
	r.SetBucketClock(off)
}
