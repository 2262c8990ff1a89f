package sched

import (
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
)

// trials are the ways in which long work may give way. With PAIL_TRIAL set, a node changes between them every five seconds.
//
//   - "slots": it waits for the cores that short work leaves.
//   - "none": it never waits, and the kernel shares the cores between threads.
//   - "spare": it also leaves one core idle.
//   - "nice": it has as many slots as there are cores, on threads of the lowest priority.
//   - "few": as "slots", with no more threads than cores.
var trials = []string{"slots", "none", "spare", "nice", "few"}

var current atomic.Int64

func trial() string { return trials[current.Load()] }

func init() {
	if os.Getenv("PAIL_TRIAL") == "" {
		return
	}
	go func() {
		for {
			time.Sleep(time.Until(time.Now().Truncate(5 * time.Second).Add(5 * time.Second)))
			current.Store(time.Now().Unix() / 5 % int64(len(trials)))
			threads := 8
			if trial() == "few" {
				threads = runtime.NumCPU()
			}
			runtime.GOMAXPROCS(threads)
		}
	}()
}

// lower moves the calling goroutine to a thread of the lowest priority.
func (w *worker) lower() {
	if trial() != "nice" {
		w.raise()
		return
	}
	if w.task.Priority().short() || w.thread.Load() != 0 {
		return
	}
	runtime.LockOSThread()
	w.thread.Store(int64(syscall.Gettid()))
	_ = syscall.Setpriority(syscall.PRIO_PROCESS, syscall.Gettid(), 19)
}

// raise undoes lower, which takes a privilege.
func (w *worker) raise() {
	if w.thread.Load() == 0 || w.thread.Load() != int64(syscall.Gettid()) {
		return
	}
	w.thread.Store(0)
	_ = syscall.Setpriority(syscall.PRIO_PROCESS, syscall.Gettid(), 0)
	runtime.UnlockOSThread()
}
