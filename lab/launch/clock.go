package launch

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

// clockVariable names a file of eight bytes: the nanoseconds by which the wall clock is ahead.
const clockVariable = "LAB_CLOCK_FILE"

// The edit of Go's time.Now. The monotonic clock is left alone, as when a machine's date is set.
const (
	readsTheClock = "\tsec, nsec, mono := runtimeNow()\n"
	shiftsIt      = "\tsec, nsec = shifted(sec, nsec)\n"
	shiftSource   = `package time

import (
	"sync/atomic"
	"syscall"
	"unsafe"
)

var shift = func() *int64 {
	path, set := syscall.Getenv("` + clockVariable + `")
	if !set {
		return nil
	}
	fd, err := syscall.Open(path, syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	if err != nil {
		panic(err)
	}
	shared, err := syscall.Mmap(fd, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		panic(err)
	}
	return (*int64)(unsafe.Pointer(&shared[0]))
}()

func shifted(sec int64, nsec int32) (int64, int32) {
	if shift == nil {
		return sec, nsec
	}
	now := sec*1e9 + int64(nsec) + atomic.LoadInt64(shift)
	return now / 1e9, int32(now % 1e9)
}
`
)

// BuildWithClock builds a package of the module in the working directory, so that its
// wall clock follows a Clock. Neither the program's source nor the installed Go is changed.
func BuildWithClock(ctx context.Context, pkg, binary string) error {
	return BuildWithClockIn(ctx, ".", pkg, binary)
}

// BuildWithClockIn is BuildWithClock for the module in a directory.
func BuildWithClockIn(ctx context.Context, module, pkg, binary string) (err error) {
	root, err := exec.CommandContext(ctx, "go", "env", "GOROOT").Output()
	if err != nil {
		return fmt.Errorf("a build with a clock that can be set needs Go: %w", err)
	}
	timeDir := filepath.Join(strings.TrimSpace(string(root)), "src", "time")
	source, err := os.ReadFile(filepath.Join(timeDir, "time.go"))
	if err != nil {
		return err
	} else if bytes.Count(source, []byte(readsTheClock)) != 1 {
		return errors.New("this version of Go needs another edit of time.Now")
	}
	dir, err := os.MkdirTemp("", "pail-overlay-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	copies := map[string]string{}
	for name, text := range map[string]string{"time.go": strings.Replace(string(source), readsTheClock, readsTheClock+shiftsIt, 1), "shift.go": shiftSource} {
		copies[filepath.Join(timeDir, name)] = filepath.Join(dir, name)
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": copies}) // strings always encode
	if err = errors.Join(err, os.WriteFile(filepath.Join(dir, "overlay.json"), overlay, 0o600)); err != nil {
		return err
	}
	build := exec.CommandContext(ctx, "go", "build", "-overlay", filepath.Join(dir, "overlay.json"), "-o", binary, pkg)
	build.Dir = module
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if out, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("build %s, which needs its source in the working directory: %w\n%s", pkg, err, out)
	}
	return nil
}

// Clock is the wall clock of one process that was built by BuildWithClock, through all its lives.
type Clock struct{ shared []byte }

// NewClock gives a process that has not started a Clock, which is right until it is set.
func (p *Process) NewClock() (*Clock, error) {
	path := p.dir + ".clock"
	p.env = append(p.env, clockVariable+"="+path)
	return openClock(path)
}

// RunWithClock runs a program that was built by BuildWithClock to its end. It and all that it starts
// share one Clock, which is kept in a new file at path.
func RunWithClock(cmd *exec.Cmd, path string) error {
	if _, err := openClock(path); err != nil {
		return err
	}
	// The child dies with the thread that starts it.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	cmd.Env = append(os.Environ(), clockVariable+"="+path)
	cmd.SysProcAttr = childAttributes()
	return cmd.Run()
}

// OwnClock returns the Clock of a program that RunWithClock runs, and otherwise nil.
func OwnClock() (*Clock, error) {
	path, set := os.LookupEnv(clockVariable)
	if !set {
		return nil, nil
	}
	return openClock(path)
}

func openClock(path string) (*Clock, error) {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_RDWR, 0o644)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }() // the mapping outlives it
	if err := file.Truncate(8); err != nil {
		return nil, err
	}
	shared, err := syscall.Mmap(int(file.Fd()), 0, 8, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	return &Clock{shared}, err
}

// Set makes the clock jump, so that it is ahead of the machine's by so much.
func (c *Clock) Set(ahead time.Duration) {
	atomic.StoreInt64((*int64)(unsafe.Pointer(&c.shared[0])), int64(ahead))
}
