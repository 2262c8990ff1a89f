package sched

import (
	"sync"
	"sync/atomic"
	"time"
)

// A task may stand still for want of a core or of memory for patience, and for slowdown times the CPU that it has used.
// Its strain is the time that it has stood still, as a part of that. Waits for the bucket or for a peer are no strain.
const (
	patience = 100 * time.Millisecond
	slowdown = 8
)

// stall measures the time for which some of a task's goroutines wait and none runs.
type stall struct {
	waiting, running int
	changed          time.Duration
	total            time.Duration
}

// note counts goroutines that begin or end a wait, or a piece of work.
func (s *stall) note(waiting, running int, now time.Duration) {
	if s.waiting > 0 && s.running == 0 {
		s.total += now - s.changed
	}
	s.waiting += waiting
	s.running += running
	s.changed = now
}

// strain returns the greater of the task's own and that of the tasks which it includes.
func (t *Task) strain() float64 {
	t.stall.note(0, 0, t.s.now())
	if t.s.urgent > 0 && t.group != nil && t.group.priority == LongRead { // it waits for what will make reads short, and fewer would not help
		t.stall.total = 0
	}
	forRoom := float64(t.refusedFor) / float64(patience+slowdown*t.usage.CPU)
	return max(t.usage.Strain, forRoom, float64(t.stall.total)/float64(patience+slowdown*t.own))
}

// A process is starved while its threads wait for the kernel starvedAt times as long as they run. Its peers, or the work
// for which it asks no core, may then be what a request waits for. So all of a request's time counts, beyond starvedPatience.
const (
	starvedAt       = 4
	starvedPatience = 600 * time.Millisecond
	// Waits of one part in fewWaits of the time say nothing. That must be little: an ingester
	// that runs for a fiftieth of the time has few waits even on full cores, and its doors are the only ones.
	fewWaits = 16
	// Threads also wait when work comes in bursts, as it does through a door whose places are all freed by one commit. That
	// would keep the door shut for ever. So a process is not starved while its cores are idle for one part in spareAt of the time.
	spareAt = 10
)

func (t *Task) starvedStrain() float64 {
	return float64(t.s.now()-t.began) / float64(starvedPatience+slowdown*t.usage.CPU)
}

// starvation follows the kernel's account of the process.
type starvation struct {
	threadTimes func() (ran, waited time.Duration) // or nil
	coreTimes   func() (idle, all time.Duration)   // or nil
	stopped     func() bool                        // by a quota, which leaves cores idle that it cannot have
	until       atomic.Int64

	looking     sync.Mutex
	looked      time.Duration
	ran, waited time.Duration
	idle, all   time.Duration // as of the last look, or zero if that had no need of them
}

func (p *starvation) look(now time.Duration) {
	if p.threadTimes == nil || !p.looking.TryLock() {
		return
	}
	defer p.looking.Unlock()
	if now-p.looked < time.Second {
		return
	}
	ran, waited := p.threadTimes()
	crowded := waited-p.waited > (now-p.looked)/fewWaits+starvedAt*max(ran-p.ran, 0)
	switch {
	case !crowded && !p.lasts(now):
		p.idle, p.all = 0, 0
	case p.coresToSpare():
		p.until.Store(0)
	case crowded:
		p.until.Store(int64(now + holdFor))
	}
	p.looked, p.ran, p.waited = now, ran, waited
}

// coresToSpare reports whether the process could have had more CPU since the last look. It does not know that at the first of a spell.
func (p *starvation) coresToSpare() bool {
	if p.coreTimes == nil {
		return false
	}
	idleBefore, allBefore := p.idle, p.all
	p.idle, p.all = p.coreTimes()
	return allBefore > 0 && p.all > allBefore && (p.idle-idleBefore)*spareAt > p.all-allBefore && !p.stopped()
}

func (p *starvation) lasts(now time.Duration) bool { return int64(now) < p.until.Load() }

// Starved reports whether the process has lately waited too long for the kernel to run it, and no core was to spare.
// Every call looks late then, and a second attempt would only take more of the CPU that it lacks.
func (s *Scheduler) Starved() bool {
	if s == nil {
		return false
	}
	s.starvation.look(s.now())
	return s.starvation.lasts(s.now()) || s.Lateness() > patience
}
