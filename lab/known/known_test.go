package known

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/round"
)

const actVariable = "KNOWN_TEST_ACT"

// TestAct does nothing by itself. The other tests run it as a marked test, and tell it how to behave.
func TestAct(t *testing.T) {
	act := os.Getenv(actVariable)
	if act == "" || Bug(t, "an id", `the bug`) {
		return
	}
	var held [][]byte
	switch act {
	case "fail":
		t.Fatal("the bug")
	case "fail otherwise":
		t.Fatal("a program is missing")
	case "panic":
		t.Error("the bug")
		panic("a nil map")
	case "hang":
		time.Sleep(time.Hour)
	case "start and grow":
		child := exec.CommandContext(t.Context(), "sleep", "600")
		require.NoError(t, child.Start())
		fmt.Println(child.Process.Pid)
		fallthrough
	case "grow":
		for range 100 {
			held = append(held, []byte(string(make([]byte, 10<<20))))
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(time.Hour)
	}
	runtime.KeepAlive(held)
}

func TestAMarkedTestIsRunAndBounded(t *testing.T) {
	for act, want := range map[string]string{"fail": "exit status 1", "panic": "exit status 2", "hang": "too long", "grow": "too much memory"} {
		within := bounds{time: time.Minute, bytes: 200 << 20}
		if act == "hang" {
			within.time = time.Second
		} else if act == "grow" && runtime.GOOS != "linux" {
			continue
		}
		t.Setenv(actVariable, act)
		_, err := runAlone(t.Context(), "TestAct", within)
		require.ErrorContains(t, err, want)
	}
}

func TestWhatAMarkedTestHasStartedEndsWhenItIsCutShort(t *testing.T) {
	if runtime.GOOS != "linux" {
		return
	}
	t.Setenv(actVariable, "start and grow")
	output, err := runAlone(t.Context(), "TestAct", bounds{time: time.Minute, bytes: 200 << 20})
	require.ErrorContains(t, err, "too much memory")
	var child int
	_, err = fmt.Sscan(string(output), &child)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return resident([]int{child}) == 0 }, time.Minute, 10*time.Millisecond)
}

func TestAMarkedTestPassesOnlyWithTheFailureThatItNames(t *testing.T) {
	for act, want := range map[string]string{
		"fail":           "failed, as expected",
		"pass":           "PASSED",
		"fail otherwise": "FAILED, but not with `the bug`",
		"panic":          "FAILED, but not with `the bug`",
	} {
		report := filepath.Join(t.TempDir(), "report")
		cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestAct$")
		cmd.Env = append(os.Environ(), actVariable+"="+act, reportVariable+"="+report, modeVariable+"=")
		require.Equal(t, act == "fail", cmd.Run() == nil, act)
		reported, err := os.ReadFile(report)
		require.NoError(t, err)
		require.Contains(t, string(reported), "known bug an id: TestAct "+want)
	}
}

func TestAFlakyTestMayPassButNotFailOtherwise(t *testing.T) {
	exit := errors.New("exit status 1")
	for _, c := range []struct {
		failure, output string
		err             error
		expected        bool
	}{
		{"the bug", "PASS", nil, true},
		{"the bug", "the bug", exit, true},
		{"the bug", "another", exit, false},
		{"the bug", "the bug", errTime, false},
		{"the bug", "the bug", errMemory, false},
		{"the bug", "the bug\n2000/01/01 00:00:00 ERROR " + round.PanicMessage, exit, false},
		{"the bug", "the bug\n\tMessages: " + round.Try(func() error { panic("in a test") }).Error(), exit, false},
		{"the bug", "the bug\n\tat 3.2s: querier-1 logged: panic: a nil map", exit, false},
		{"the bug", "WARNING: DATA RACE\nthe bug", exit, false},
		{"took too long", "", errTime, true},
		{"out of memory", "fatal error: out of memory", exit, true},
	} {
		m := mark{failure: regexp.MustCompile(c.failure), mayPass: true}
		_, expected := m.judge([]byte(c.output), c.err)
		require.Equal(t, c.expected, expected, "%+v", c)
	}
}
