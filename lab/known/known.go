// Package known marks a test as expected to fail, because it shows an open bug or a stated limit:
//
//	func TestAWriteIsKept(t *testing.T) {
//		if known.Bug(t, "WRI-1", `the line is missing`) {
//			return
//		}
//		...
//
// A marked test runs in a process of its own that is bounded in time and memory. The mark names the failure that it
// expects, as a regular expression on the test's output, in which each run of white space is one blank. Any other
// outcome fails the test: another failure, a panic, a timeout, or a pass. Only a test that is marked with [Flaky] may
// pass. The outcome is logged, and is added to the file that PAIL_KNOWN_BUGS_REPORT names.
//
// With PAIL_KNOWN_BUGS=fail the marks are ignored.
package known

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"
)

const (
	// modeVariable, as "fail", lets an open bug fail its test in plain sight. It is off so that CI passes. Set it while fixing
	// one. The gain was not measured, and no journal entry covers it: see CONTRIBUTING.md.
	modeVariable   = "PAIL_KNOWN_BUGS"
	reportVariable = "PAIL_KNOWN_BUGS_REPORT"
)

// bounds is what a marked test may take, with the processes that it starts.
type bounds struct {
	time  time.Duration
	bytes int64
}

var limits = bounds{time: 5 * time.Minute, bytes: 6 << 30}

var (
	errTime   = errors.New("it took too long")
	errMemory = errors.New("it took too much memory")
)

// crash is a report of a crash, of a data race, or of a panic that Pail has caught. It may be of a node that the test has started.
var crash = regexp.MustCompile(`\b(panic: |fatal error: |DATA RACE|a panic failed one request|this met a bug in Pail).*`)

// Bug marks a test that always fails. It must be the first statement of a top-level test, but for t.Parallel. It reports
// whether it has run the test, which must then return. The ids are those of journal/bugs, joined by commas.
func Bug(t *testing.T, ids, failure string) (ran bool) {
	t.Helper()
	return mark{ids: ids, failure: regexp.MustCompile(failure)}.run(t)
}

// Flaky is [Bug] for a test that shows its bug only in some runs, or on some machines.
func Flaky(t *testing.T, ids, failure string) (ran bool) {
	t.Helper()
	return mark{ids: ids, failure: regexp.MustCompile(failure), mayPass: true}.run(t)
}

type mark struct {
	ids     string
	failure *regexp.Regexp
	mayPass bool
}

func (m mark) run(t *testing.T) (ran bool) {
	t.Helper()
	if os.Getenv(modeVariable) == "fail" {
		return false
	}
	output, err := runAlone(t.Context(), t.Name(), limits)
	outcome, expected := m.judge(output, err)
	line := fmt.Sprintf("known bug %s: %s %s", m.ids, t.Name(), outcome)
	t.Logf("%s (%v)\n%s", line, err, output[:min(len(output), 8<<10)])
	if !expected {
		t.Fail()
	}
	if err := report(line); err != nil {
		t.Errorf("report a known bug: %v", err)
	}
	return true
}

// judge says how a run ended, and whether the mark allows that.
func (m mark) judge(output []byte, err error) (outcome string, expected bool) {
	// A run that crashed or was cut short has not reached its end, whatever it printed before. The mark must name that itself.
	failure := bytes.Join(bytes.Fields(output), []byte(" "))
	if line := crash.Find(output); line != nil {
		failure = line
	} else if errors.Is(err, errTime) || errors.Is(err, errMemory) {
		failure = []byte(err.Error())
	}
	switch {
	case err == nil && m.mayPass:
		return "passed this time", true
	case err == nil:
		return "PASSED: if the bug is fixed, take the mark off", false
	case m.failure.Match(failure):
		return "failed, as expected", true
	}
	return fmt.Sprintf("FAILED, but not with %#q", m.failure), false
}

// runAlone runs one test of this binary without its mark. If that is cut short, so is all that it has started.
func runAlone(ctx context.Context, name string, within bounds) (output []byte, err error) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	ctx, cancel := context.WithTimeoutCause(ctx, within.time, errTime)
	defer cancel()

	var printed bytes.Buffer
	cmd := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+name+"$")
	cmd.Env = append(os.Environ(), modeVariable+"=fail")
	cmd.Stdout = &printed
	cmd.Stderr = &printed
	cmd.WaitDelay = time.Second
	cmd.Cancel = func() error { return kill(family(cmd.Process.Pid)) }
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	ended := make(chan error)
	go func() { ended <- cmd.Wait() }()
	for {
		select {
		case err := <-ended:
			if err != nil && ctx.Err() != nil {
				err = context.Cause(ctx)
			}
			return printed.Bytes(), err
		case <-time.After(50 * time.Millisecond):
			if resident(family(cmd.Process.Pid)) > within.bytes {
				stop(errMemory)
			}
		}
	}
}

// family returns a process and, where there is a /proc, its descendants.
func family(pid int) []int {
	pids := []int{pid}
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))
	for _, list := range lists {
		children, _ := os.ReadFile(list)
		for child := range strings.FieldsSeq(string(children)) {
			if id, err := strconv.Atoi(child); err == nil {
				pids = append(pids, family(id)...)
			}
		}
	}
	return pids
}

func kill(pids []int) (err error) {
	for _, pid := range pids {
		if process, findErr := os.FindProcess(pid); findErr == nil {
			err = errors.Join(err, process.Kill())
		}
	}
	return err
}

// resident returns the memory of some processes, or 0 where there is no /proc.
// It leaves out the pages of files, or a program would count once for each process that runs it.
func resident(pids []int) (total int64) {
	for _, pid := range pids {
		var size, pages, ofFiles int64
		statm, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid))
		if _, err := fmt.Sscan(string(statm), &size, &pages, &ofFiles); err == nil {
			total += (pages - ofFiles) * int64(os.Getpagesize())
		}
	}
	return total
}

func report(line string) error {
	path := os.Getenv(reportVariable)
	if path == "" {
		return nil
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(file, line)
	return errors.Join(err, file.Close())
}
