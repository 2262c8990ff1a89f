package launch

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"pail/internal/base/round"
)

const readyTimeout = 5 * time.Minute

// Process is a node, the stand-in or a peer. It keeps its name, address and log through restarts.
type Process struct {
	Name string
	Role Role
	Zone string
	URL  string
	// Log is the file that takes its output.
	Log string

	command, env []string
	dir          string
	reservation  io.Closer

	mu      sync.Mutex
	life    *life         // nil while it does not run
	pastCPU time.Duration // of the lives that ended
	crashes []error
	// firstEnv is added to env until the cluster is renewed.
	firstEnv []string
	// cores, if not empty, are those of each life that starts from now on.
	cores []int
}

// life is one run of a Process.
type life struct {
	process *os.Process
	began   time.Time
	ended   chan struct{}
	told    bool // to end
	paused  bool
	cpu     time.Duration
	exit    error
}

func (c *Cluster) newProcess(name string, role Role, binary string, args, env []string) (*Process, error) {
	binary, err := filepath.Abs(binary)
	if err != nil {
		return nil, err
	}
	reserve := reserveOwnAddress
	if c.config.Localhost {
		reserve = ReserveAddress
	}
	address, reservation, err := reserve()
	if err != nil {
		return nil, err
	}
	dir := filepath.Join(c.dir, name)
	return &Process{
		Name: name, Role: role, URL: "http://" + address, Log: filepath.Join(c.config.Logs, name+".log"),
		command: slices.Concat([]string{binary}, args, []string{"--listen", address}),
		env:     slices.Concat(os.Environ(), []string{"TMPDIR=" + dir, "XDG_CACHE_HOME=" + dir}, env),
		dir:     dir, reservation: reservation,
	}, nil
}

// Restart kills the process if it runs, starts it in an empty directory and waits until it is ready.
func (p *Process) Restart(ctx context.Context) error {
	p.Kill()
	if err := os.RemoveAll(p.dir); err != nil {
		return err
	}
	if err := p.Start(); err != nil {
		return err
	}
	return p.WaitReady(ctx)
}

// Start starts the process on whatever its directory holds, and does not wait.
func (p *Process) Start() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life != nil {
		return fmt.Errorf("start %s: it is already running", p.Name)
	}
	if err := os.MkdirAll(p.dir, 0o755); err != nil {
		return err
	}
	log, err := os.OpenFile(p.Log, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	cmd := exec.Command(p.command[0], p.command[1:]...)
	cmd.Dir, cmd.Env, cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = p.dir, slices.Concat(p.env, p.firstEnv), log, log, childAttributes()
	l, started := &life{began: time.Now(), ended: make(chan struct{})}, make(chan error)
	go p.live(cmd, p.cores, l, started)
	if err := <-started; err != nil {
		return errors.Join(fmt.Errorf("start %s (`make build` builds the binaries): %w", p.Name, err), log.Close())
	}
	l.process, p.life = cmd.Process, l
	return log.Close()
}

// Advertise has the node's later lives tell their peers to call another address than its own.
func (p *Process) Advertise(address string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.command = append(p.command, "--advertise", address)
}

// Confine gives the process's later lives some cores, and reports whether those are other than it had.
func (p *Process) Confine(cores []int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	changed := !slices.Equal(p.cores, cores)
	p.cores = cores
	return changed
}

// startOn starts a command from the calling thread, which must be locked. The child inherits that thread's cores.
func startOn(cmd *exec.Cmd, cores []int) error {
	if len(cores) == 0 {
		return cmd.Start()
	}
	own, err := OwnCores()
	if err != nil {
		return err
	}
	if err := pinThread(0, cores); err != nil {
		return err
	}
	defer func() { _ = pinThread(0, own) }() // it had them a moment ago
	return cmd.Start()
}

func (p *Process) live(cmd *exec.Cmd, cores []int, l *life, started chan<- error) {
	// The kernel kills the child when the thread that started it ends, so this one must last.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	err := startOn(cmd, cores)
	if started <- err; err != nil {
		return
	}
	l.exit = cmd.Wait()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.life = nil
	p.pastCPU += cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	if !l.told {
		p.crashes = append(p.crashes, fmt.Errorf("%s ended by itself (%s); its log ends:\n%s", p.Name, cmd.ProcessState, p.LogTail()))
	}
	close(l.ended)
}

// WaitReady waits until the process says that it is ready. It fails if the process ends.
func (p *Process) WaitReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	url := p.URL + "/ready"
	switch p.Role {
	case store:
		url = p.URL + statsPath
	case peer:
		url = p.URL + "/-/ready"
	}
	for {
		if p.PID() == 0 {
			return fmt.Errorf("%s ended before it was ready; its log ends:\n%s", p.Name, p.LogTail())
		}
		_, err := call(ctx, http.MethodGet, url, "")
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready: %w; its log ends:\n%s", p.Name, errors.Join(ctx.Err(), err), p.LogTail())
		case <-time.After(20 * time.Millisecond):
		}
	}
}

// PID returns the process id, or 0 if it does not run.
func (p *Process) PID() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life == nil {
		return 0
	}
	return p.life.process.Pid
}

// Started returns when the process last started, or the zero time if it does not run.
func (p *Process) Started() time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life == nil {
		return time.Time{}
	}
	return p.life.began
}

// signal signals the process, if it runs, and returns that life.
func (p *Process) signal(s syscall.Signal) *life {
	p.mu.Lock()
	defer p.mu.Unlock()
	if l := p.life; l != nil {
		l.told = l.told || s == syscall.SIGKILL || s == syscall.SIGTERM
		l.paused = s == syscall.SIGSTOP || l.paused && s != syscall.SIGCONT
		_ = l.process.Signal(s) // it fails only if the process has just ended
	}
	return p.life
}

// Kill sends SIGKILL and waits for the end.
func (p *Process) Kill() {
	if l := p.signal(syscall.SIGKILL); l != nil {
		<-l.ended
	}
}

// Terminate sends SIGTERM and waits for the end. It fails unless the exit status is 0.
func (p *Process) Terminate(ctx context.Context) error {
	l := p.signal(syscall.SIGTERM)
	if l == nil {
		return nil
	}
	select {
	case <-l.ended:
		if l.exit != nil {
			return fmt.Errorf("%s after SIGTERM: %w", p.Name, l.exit)
		}
		return nil
	case <-ctx.Done():
		return fmt.Errorf("%s still runs after SIGTERM: %w", p.Name, ctx.Err())
	}
}

// Pause sends SIGSTOP.
func (p *Process) Pause() { p.signal(syscall.SIGSTOP) }

// Resume sends SIGCONT.
func (p *Process) Resume() { p.signal(syscall.SIGCONT) }

// Paused reports whether the process is between Pause and Resume.
func (p *Process) Paused() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.life != nil && p.life.paused
}

// firstPanic returns the first panic that the process caught and logged, or nil.
func (p *Process) firstPanic() error {
	log, _ := os.ReadFile(p.Log) // one that never started has none
	for line := range strings.Lines(string(log)) {
		if strings.Contains(line, round.PanicMessage) {
			return fmt.Errorf("%s panicked: %s", p.Name, line)
		}
	}
	return nil
}

// LogTail returns the end of the process's log.
func (p *Process) LogTail() string {
	log, err := os.ReadFile(p.Log)
	if err != nil {
		return err.Error()
	}
	return string(log[max(0, len(log)-4000):])
}
