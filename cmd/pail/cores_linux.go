package main

import (
	"context"
	"fmt"
	"math"
	"os"
	"runtime"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"pail/internal/base/round"
)

const (
	fewestCores = 1
	// headroom is how many cores a process is given for each that it has lately kept busy.
	headroom = 3
	fitEvery = 200 * time.Millisecond
)

// fitCores gives the scheduler only as many cores as the process has use for,
// until ctx ends. An ingester needs a fraction of one, and with even a
// second spends much of its time waking threads that find nothing to do.
func fitCores(ctx context.Context) { fitCoresTo(ctx, cpuTime) }

func fitCoresTo(ctx context.Context, cpuTime func() time.Duration) {
	most := runtime.GOMAXPROCS(0)
	if most <= fewestCores {
		return
	}
	var busy float64 // the recent peak, which fades
	for cores, before, then := most, cpuTime(), time.Now(); ; {
		late, live := round.Nap(ctx, fitEvery)
		if !live {
			return
		}
		used := cpuTime()
		elapsed := time.Since(then)
		// A process that is kept from running uses little however much it needs, so its lateness counts as use.
		busy = max(busy*math.Pow(0.98, float64(elapsed)/float64(fitEvery)), float64(used-before+late)/float64(elapsed))
		before, then = used, time.Now()
		// A change stops the world, so it goes up at once, but down only by half.
		if want := min(max(int(math.Ceil(headroom*busy)), fewestCores), most); want > cores || 2*want <= cores {
			runtime.GOMAXPROCS(want)
			cores = want
		}
	}
}

func cpuClock() func() time.Duration { return cpuTime }

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// threadTimes returns for how long the process's threads have run in all, and for how long they have waited to.
// A thread whose account cannot be read, as in some sandboxes, counts for nothing.
func threadTimes() (ran, waited time.Duration) {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		var r, w time.Duration
		account, _ := os.ReadFile("/proc/self/task/" + thread.Name() + "/schedstat")
		if _, err := fmt.Sscan(string(account), &r, &w); err == nil {
			ran += r
			waited += w
		}
	}
	return ran, waited
}

// coreTimes returns for how long the cores that the process may use have been idle, and have existed. Where the kernel does not say, both are zero.
func coreTimes() (idle, all time.Duration) {
	var own unix.CPUSet
	fs, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &own) != nil {
		return 0, 0
	}
	stat, _ := fs.Stat()
	for core, t := range stat.CPU {
		if own.IsSet(int(core)) {
			idle += time.Duration((t.Idle + t.Iowait) * float64(time.Second))
			all += time.Duration((t.User + t.Nice + t.System + t.IRQ + t.SoftIRQ + t.Steal) * float64(time.Second))
		}
	}
	return idle, idle + all
}
