package launch

import (
	"context"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"pail/internal/base/round"
)

const (
	// rationEvery is how often a rationed process is looked at.
	rationEvery = 5 * time.Millisecond
	// rationPeriod is for how long it can save up its ration. It is the period of a container's limit.
	rationPeriod = 100 * time.Millisecond
)

// Ration gives a process so many cores at most until ctx ends, as a container's limit does: it is stopped while it has used more.
// cores is asked again and again, so the ration may change.
func Ration(ctx context.Context, p *Process, cores func() float64) {
	defer p.signalUnlessPaused(syscall.SIGCONT)
	var credit time.Duration
	stopped := false
	looked := time.Now()
	used := cpuTimeOf(p.PID())
	for round.Sleep(ctx, rationEvery) {
		now := time.Now()
		nowUsed := cpuTimeOf(p.PID())
		credit += time.Duration(cores()*float64(now.Sub(looked))) - max(nowUsed-used, 0)
		credit = min(credit, time.Duration(cores()*float64(rationPeriod)))
		looked, used = now, nowUsed
		switch {
		case credit < 0 && !stopped:
			p.signalUnlessPaused(syscall.SIGSTOP)
		case credit >= 0 && stopped:
			p.signalUnlessPaused(syscall.SIGCONT)
		}
		stopped = credit < 0
	}
}

// cpuTimeOf is finer than the ticks of /proc. It returns zero for a process that has ended.
func cpuTimeOf(pid int) time.Duration {
	const schedulersClock = 2
	var t unix.Timespec
	if err := unix.ClockGettime(int32(^pid<<3|schedulersClock), &t); err != nil { // as clock_getcpuclockid(3) names it
		return 0
	}
	return time.Duration(t.Nano())
}
