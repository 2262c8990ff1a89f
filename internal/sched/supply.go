package sched

import "time"

// supplyEvery is how often the CPU that was handed out is compared with what the process got.
const supplyEvery = 10 * lease

// supply is what the kernel makes of the cores that the scheduler hands out. Other processes may want the
// same ones, and a task is not charged for the time that they had. To hand out fewer would only give them more.
type supply struct {
	cpuTime func() time.Duration // or nil
	// worth is the CPU that a goroutine gets, for the time that it holds a core.
	worth float64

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
	p.looked = now
	p.used = used
	p.held = 0
}
