package launch

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"time"
)

// Usage is the operating system's account of some processes.
type Usage struct {
	// CPU is user and system time, including that of earlier lives.
	CPU time.Duration
	// RSS is the resident memory now, in bytes.
	RSS int64
}

// UsageOf adds up the usage of processes. Without /proc it knows only of lives that have ended.
func UsageOf(processes ...*Process) (total Usage) {
	for _, p := range processes {
		p.mu.Lock()
		total.CPU += p.pastCPU
		if l := p.life; l != nil {
			now := readUsage(l.process.Pid)
			l.cpu = max(l.cpu, now.CPU) // a process that has just ended reads as zero
			total.CPU, total.RSS = total.CPU+l.cpu, total.RSS+now.RSS
		}
		p.mu.Unlock()
	}
	return total
}

// PeakRSS returns the most resident memory that a running process has had, in bytes.
func (p *Process) PeakRSS() (int64, error) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.PID()))
	if err != nil {
		return 0, fmt.Errorf("read the peak memory of %s: %w", p.Name, err)
	}
	_, peak, _ := bytes.Cut(status, []byte("VmHWM:"))
	var kibibytes int64
	_, err = fmt.Sscan(string(peak), &kibibytes)
	return kibibytes << 10, err
}

// Descriptors returns how many files and connections a running process has open, or 0 where there is no /proc.
func (p *Process) Descriptors() int {
	open, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", p.PID()))
	return len(open)
}

// OwnUsage returns the usage of the calling process.
func OwnUsage() Usage { return readUsage(os.Getpid()) }

func readUsage(pid int) Usage {
	// The fields' numbers in proc(5), and the unit of its times.
	const (
		state, userTime, systemTime, residentPages = 3, 14, 15, 24
		tick                                       = 10 * time.Millisecond
	)
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
	if len(fields) <= residentPages-state {
		return Usage{}
	}
	field := func(number int) int64 {
		n, _ := strconv.ParseInt(string(fields[number-state]), 10, 64)
		return n
	}
	return Usage{CPU: time.Duration(field(userTime)+field(systemTime)) * tick, RSS: field(residentPages) * int64(os.Getpagesize())}
}
