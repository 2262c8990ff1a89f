package faults

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
)

// Request describes one request to the store.
type Request struct {
	Op          Op
	Key         string // or prefix
	Size        int64  // of the body sent
	Conditional bool   // a put with a condition
	Sender      string // whose link the body passes under Narrow; empty is not limited
	Weight      int    // for how many requests it counts against its folder's rate limit; 0 is 1
}

// keysRemembered bounds the memory of how often each key was asked for.
const keysRemembered = 1 << 19

// Model is the behaviour of one store. It starts no goroutine, and under
// testing/synctest it runs in virtual time.
type Model struct {
	seed    uint64
	uplinks Uplinks

	mu              sync.Mutex
	profile         Profile
	recovered       chan struct{}     // closed when Down ends
	seen, seenOlder map[uint64]uint64 // requests so far, by the hash of operation and key
	second          int64
	load            map[folderLoad]int // in that second
	held            map[string]time.Time
	contenders      map[string]int   // conditional puts under way
	groups          map[string]group // the latest of each folder, under Together
	uplinkSpeed     float64
	listed          uint64 // pages so far, under Listings
}

// group is the requests to one folder that start within groupWindow of the first.
type group struct {
	chance rand.PCG
	closes time.Time
}

type folderLoad struct {
	folder string
	writes bool
}

// NewModel returns a Model with a first profile.
func NewModel(p Profile, seed uint64) *Model {
	m := &Model{
		seed: seed, seen: map[uint64]uint64{}, load: map[folderLoad]int{},
		held: map[string]time.Time{}, contenders: map[string]int{},
		groups: map[string]group{}, uplinkSpeed: DefaultUplink,
	}
	m.SetProfile(p)
	return m
}

// Profile returns the profile in force.
func (m *Model) Profile() Profile {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.profile
}

// SetProfile switches the profile. Down also stops the requests that are under
// way; when it ends, those that still hang carry on.
func (m *Model) SetProfile(p Profile) {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch {
	case p == Down && m.profile != Down:
		m.recovered = make(chan struct{})
	case p != Down && m.profile == Down:
		close(m.recovered)
	}
	m.profile = p
}

// SetUplink sets the speed of each sender's link under Narrow, in bytes a second.
func (m *Model) SetUplink(speed float64) error {
	if math.IsNaN(speed) || speed < 1 || speed > 1e15 {
		return fmt.Errorf("no link has a speed of %g bytes a second", speed)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.uplinkSpeed = speed
	return nil
}

// Uplink returns the speed of each sender's link, or 0 if the profile in force has no such limit.
func (m *Model) Uplink() float64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.profile != Narrow {
		return 0
	}
	return m.uplinkSpeed
}

// Run takes one request through its delays, and returns when its caller should
// get the store's reply, or the Fault in its place. If ctx ends it returns Dropped.
//
// effect applies the request, and returns the size of the reply's body. It is
// called at most once: before Run returns if the result is NoFault or Cut, and
// otherwise before, or later on another goroutine, or never.
func (m *Model) Run(ctx context.Context, r Request, effect func() int64) Fault {
	start, arrived := m.upload(ctx, r)
	if !arrived {
		return Dropped
	}
	profile, random, overloaded := m.admit(r, start)
	switch profile {
	case None:
		effect()
		return NoFault
	case Down:
		if random.IntN(2) == 0 {
			return []Fault{InternalError, SlowDown, Dropped}[random.IntN(3)]
		}
		if !m.wait(ctx, start) {
			return Dropped
		}
		return m.Run(ctx, r, effect)
	}
	f := draw(profile, r, random)
	if overloaded {
		f = fate{before: f.before - transferTime(r.Size), after: f.after, fault: SlowDown, landing: never}
	}
	return m.play(ctx, r, f, start, effect)
}

// upload takes a request's body through its sender's link, and returns when its delays begin.
func (m *Model) upload(ctx context.Context, r Request) (start time.Time, arrived bool) {
	start = time.Now()
	speed := m.Uplink()
	if speed == 0 || r.Sender == "" || r.Size == 0 {
		return start, true
	}
	arrived = m.uplinks.Send(ctx, r.Sender, r.Size, speed)
	// The store takes the bytes in while the link sends them, so only the slower of the two counts.
	return start.Add(max(0, time.Since(start)-transferTime(r.Size))), arrived
}

// admit counts a request, and returns its source of chance.
func (m *Model) admit(r Request, now time.Time) (p Profile, random *rand.Rand, overloaded bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.profile == None {
		return None, nil, false
	}
	id := xxh3.HashStringSeed(r.Key, m.seed*uint64(Ops)+uint64(r.Op))
	attempt := max(m.seen[id], m.seenOlder[id])
	if len(m.seen) >= keysRemembered {
		m.seen, m.seenOlder = map[uint64]uint64{}, m.seen
	}
	m.seen[id] = attempt + 1

	if second := now.Unix(); second > m.second {
		m.second = second
		clear(m.load)
		maps.DeleteFunc(m.held, func(_ string, until time.Time) bool { return until.Before(now) })
		maps.DeleteFunc(m.groups, func(_ string, g group) bool { return g.closes.Before(now) })
	}
	at, limit := folderLoad{r.Key[:strings.LastIndexByte(r.Key, '/')+1], r.Op.writes()}, readsPerSecond
	if at.writes {
		limit = writesPerSecond
	}
	m.load[at] += max(1, r.Weight)
	const golden = 0x9e3779b97f4a7c15 // spreads consecutive attempts over all bits
	chance := *rand.NewPCG(id, (attempt+1)*golden)
	if m.profile == Together {
		chance = m.joinGroup(at.folder, now)
	}
	return m.profile, rand.New(&chance), m.load[at] > limit
}

// joinGroup returns the source of chance of the folder's open group. If there is none, the request opens one.
// That source does not depend on the request, since which of two copies comes first is up to the scheduler.
func (m *Model) joinGroup(folder string, now time.Time) rand.PCG {
	if !now.Before(m.groups[folder].closes) {
		chance := rand.NewPCG(xxh3.HashStringSeed(folder, m.seed), xxh3.HashStringSeed(folder, uint64(now.UnixNano())))
		m.groups[folder] = group{chance: *chance, closes: now.Add(groupWindow)}
	}
	return m.groups[folder].chance
}

// play acts out a fate. Its times count from start, so that the time which
// the effect really takes is a part of the delay, not an addition.
func (m *Model) play(ctx context.Context, r Request, f fate, start time.Time, effect func() int64) Fault {
	due := m.enter(r, f, start).Add(f.before)
	defer m.leave(r)
	if arrived := m.wait(ctx, due); !arrived || f.landing == late {
		if f.lateness > 0 {
			m.landLate(f.lateness, effect)
		}
		return Dropped
	}
	if f.yields && m.contended(r.Key) {
		f.fault, f.landing = Conflict, never
	}
	if f.landing == onTime {
		due = due.Add(transferTime(effect()))
	}
	if !m.wait(ctx, due.Add(f.after)) {
		return Dropped
	}
	return f.fault
}

func (m *Model) landLate(lateness time.Duration, effect func() int64) {
	time.AfterFunc(lateness, func() {
		if m.Profile() != Down {
			effect()
		}
	})
}

// enter returns when the request's key is free.
func (m *Model) enter(r Request, f fate, now time.Time) time.Time {
	m.mu.Lock()
	defer m.mu.Unlock()
	if r.Conditional {
		m.contenders[r.Key]++
	}
	if until := m.held[r.Key]; until.After(now) {
		now = until
	}
	if f.hold > 0 {
		m.held[r.Key] = now.Add(f.hold)
	}
	return now
}

func (m *Model) leave(r Request) {
	if !r.Conditional {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.contenders[r.Key]--; m.contenders[r.Key] == 0 {
		delete(m.contenders, r.Key)
	}
}

func (m *Model) contended(key string) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.contenders[key] > 1
}

// wait returns true once it is past `until` and the store is not down, or false if ctx ends.
func (m *Model) wait(ctx context.Context, until time.Time) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(time.Until(until)):
	}
	m.mu.Lock()
	down, recovered := m.profile == Down, m.recovered
	m.mu.Unlock()
	if !down {
		return true
	}
	select {
	case <-ctx.Done():
		return false
	case <-recovered:
		return true
	}
}
