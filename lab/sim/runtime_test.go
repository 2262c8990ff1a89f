package sim

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// edits take the chance out of Go itself, inside a synctest bubble on one
// processor: the order of a select's cases, of timers that are due together, of
// maps and of a context's children, and the moment of preemption. What was random
// becomes a function of the virtual time, so seeds still differ in it.
//
// No edit moves a line, so few packages have to be built again.
var edits = []struct{ file, old, new string }{
	{"runtime/select.go", "cheaprandn(uint32(norder + 1))", "bubbleRand() % uint32(norder+1)"},
	{"runtime/time.go", "t.rand = cheaprand()", "t.rand = bubbleRand()"},
	{"runtime/proc.go", "const forcePreemptNS = 10 * 1000 * 1000", "const forcePreemptNS = 1 << 60"},
	{"runtime/proc.go", "if pp.schedtick%61 == 0 &&", "if false &&"},
	{"runtime/rand.go", "globalRand.state.Init(*seed)", "globalRand.state.Init([32]byte{})"},
	{"runtime/rand.go", "c := &mp.chacha8\n", "c := &mp.chacha8; if b := getg().bubble; b != nil { return bubbleMix(uint64(b.now)) }\n"},
	{"context/context.go", "children map[canceler]struct{}", "children map[canceler]uint64"},
	{"context/context.go", "make(map[canceler]struct{})", "make(map[canceler]uint64)"},
	{"context/context.go", "p.children[child] = struct{}{}", "p.children[child] = births.Add(1)"},
	{"context/context.go", "for child := range c.children {", "for _, child := range c.eldestFirst() {"},
	// Time must pass while a goroutine waits for a mutex whose holder waits for the bucket, or for a core.
	{"runtime/runtime2.go", "isIdleInSynctest = [len(waitReasonStrings)]bool{", "isIdleInSynctest = [len(waitReasonStrings)]bool{waitReasonSyncMutexLock: true, waitReasonSyncRWMutexLock: true, waitReasonSyncRWMutexRLock: true,"},
	// Growing the stacks of short goroutines would take a seventh of the time.
	{"runtime/stack.go", "var startingStackSize uint32 = fixedStack", "var startingStackSize uint32 = 16 << 10"},
}

var additions = map[string]string{"runtime/rand.go": addedToRand, "context/context.go": addedToContext}

const addedToContext = `
var births atomic.Uint64

func (c *cancelCtx) eldestFirst() (all []canceler) {
	for child, born := range c.children {
		i := len(all)
		for all = append(all, child); i > 0 && c.children[all[i-1]] > born; i-- {
			all[i], all[i-1] = all[i-1], child
		}
	}
	return all
}
`

const addedToRand = `
var bubbleDraws struct{ bubble, count uint64 }

func bubbleRand() uint32 {
	b := getg().bubble
	if b == nil {
		return cheaprand()
	}
	if bubbleDraws.bubble != b.id {
		bubbleDraws.bubble, bubbleDraws.count = b.id, 0
	}
	bubbleDraws.count++
	return uint32(bubbleMix(uint64(b.now) + bubbleDraws.count<<40))
}

//go:nosplit
func bubbleMix(x uint64) uint64 {
	hi, lo := math.Mul64(x^0x9e3779b97f4a7c15, x^0xd6e8feb86659fd93)
	return hi ^ lo
}
`

var (
	workerDir string
	building  sync.Mutex
)

func TestMain(m *testing.M) {
	m.Run()
	if workerDir != "" {
		_ = os.RemoveAll(workerDir)
	}
}

// workerBinary returns the path of the tests' second build, which is made only once.
func workerBinary(t *testing.T) string {
	building.Lock()
	defer building.Unlock()
	if *binary == "" {
		var err error
		workerDir, err = os.MkdirTemp("", "sim")
		require.NoError(t, err)
		*binary = filepath.Join(workerDir, "worker")
	}
	if _, err := os.Stat(*binary); err != nil {
		buildWorker(t, *binary)
	}
	return *binary
}

// buildWorker builds these tests again, with the edits. The installed Go is not changed.
func buildWorker(t *testing.T, path string) {
	root, err := exec.Command("go", "env", "GOROOT").Output()
	require.NoError(t, err)
	dir, copies := t.TempDir(), map[string]string{}
	for _, edit := range edits {
		original, edited := filepath.Join(strings.TrimSpace(string(root)), "src", edit.file), filepath.Join(dir, filepath.Base(edit.file))
		source, err := os.ReadFile(edited)
		if copies[original] == "" {
			source, err = os.ReadFile(original)
			source = append(source, additions[edit.file]...)
		}
		require.NoError(t, err)
		require.Equal(t, 1, strings.Count(string(source), edit.old), "this version of Go needs another edit of %s", edit.file)
		require.NoError(t, os.WriteFile(edited, []byte(strings.Replace(string(source), edit.old, edit.new, 1)), 0o600))
		copies[original] = edited
	}
	overlay, err := json.Marshal(map[string]any{"Replace": copies})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "overlay.json"), overlay, 0o600))
	out, err := exec.Command("go", "test", "-c", "-vet=off", "-overlay", filepath.Join(dir, "overlay.json"), "-o", path, ".").CombinedOutput()
	require.NoError(t, err, "%s", out)
}
