package sched

import (
	"math"
	"time"
)

const (
	// supplyEvery is how often the CPU that was handed out is compared with what the process got.
	supplyEvery = 10 * lease
	// A node that is given less to do cannot tell whether it would now get more. So its capacity doubles in doubtAfter, until it is full again.
	doubtAfter = 10 * time.Minute
)

// supply is what the kernel makes of the cores that the scheduler hands out. Other processes may want the
// same ones, and a task is not charged for the time that they had. To hand out fewer would only give them more.
type supply struct {
	cpuTime func() time.Duration // or nil
	stopped func() float64       // or nil
	// worth is the CPU that a goroutine gets, for the time that it holds a core.
	worth float64
	cores float64
	// capacity is the cores that the process really gets when it wants them all.
	capacity float64

	looked time.Duration // when
	used   time.Duration // cpuTime then
	held   time.Duration // the time for which cores have been held since
}

// note takes a piece of work, and returns the CPU that it is likely to have had.
func (p *supply) note(piece, now time.Duration) time.Duration {
	if p.cpuTime == nil {
		return piece
	}
	p.held += piece
	if now-p.looked >= supplyEvery {
		p.look(now)
	}
	return time.Duration(float64(piece) * p.worth)
}

// look errs toward plenty, since the process also uses CPU for which no core is handed out.
func (p *supply) look(now time.Duration) {
	used := p.cpuTime()
	p.worth = 1
	if p.held > (now-p.looked)/4 { // less says little
		p.worth = min(float64(used-p.used)/float64(p.held), 1)
	}
	p.learnCapacity(used-p.used, now-p.looked)
	p.looked = now
	p.used = used
	p.held = 0
}

// learnCapacity lowers the capacity only while the process wants more: nearly all cores are handed out, or it is stopped
// for most of the time. One look counts for little, however long, since the process may have been paused.
func (p *supply) learnCapacity(used, span time.Duration) {
	const nearlyAll = 0.9
	const timersExaggerate = 3 // times what a quota leaves, since they miss the ends of its stops
	got := float64(used) / float64(span)
	approach := func(seen float64) { p.capacity += (seen - p.capacity) * float64(supplyEvery) / float64(halfLife) }
	switch {
	case float64(p.held) >= nearlyAll*p.cores*float64(span):
		approach(got)
	case got > p.capacity:
		approach(got)
	case p.mostlyStopped() && got*timersExaggerate >= p.cores*(1-p.stopped()): // it runs whenever it can
		approach(got)
	case p.mostlyStopped():
		approach(min(p.capacity, p.cores*(1-p.stopped())))
	default:
		p.capacity *= math.Exp2(float64(span) / float64(doubtAfter))
	}
	p.capacity = min(p.capacity, p.cores)
}

func (p *supply) mostlyStopped() bool { return p.stopped != nil && p.stopped() > 0.5 }

// Capacity returns how many cores the process has really got when it wanted them all: fewer
// than it sees, if it has a quota or busy neighbours. It is all of them until it has been full.
func (s *Scheduler) Capacity() float64 {
	if s == nil {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.supply.capacity
}
