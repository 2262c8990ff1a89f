package sim

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed")
	seedCount = flag.Uint64("seeds", 300, "how many seeds to run")
	replays   = flag.Uint64("replays", 12, "how many of them to run again, each in a process of its own, and compare")
	workers   = flag.Int("workers", min(runtime.NumCPU(), 6), "how many processes run seeds at once")
	failures  = flag.Int("failures", 5, "stop once this many seeds have failed")
	traceFile = flag.String("tracefile", "", "write every hop and log line of a single seed to this file")
	binary    = flag.String("binary", "", "the test binary that runs the seeds; it is built there if it does not exist")
	isWorker  = flag.Bool("worker", false, "run the seeds in this process")
)

const (
	seedsPerProcess = 10
	// A zoned seed costs as much as several others. One is added for every so many of those, and so are one with scarce cores and one with damaged listings.
	seedsPerZonedSeed    = 10
	zonedSeedsPerProcess = 2
	seedsPerReaderSeed   = 25
	// cpuPerProcess is ten times the usual. Unlike the timeout, it does not depend on how busy the machine is.
	cpuPerProcess = 30 * time.Second
	outcomePrefix = "outcome "
)

// TestWorker runs seeds one after another, and prints the outcome of each. The
// collector runs only between them, since it would reorder goroutines.
func TestWorker(t *testing.T) {
	if !*isWorker {
		t.Skip("TestSeeds runs this in other processes")
	}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		var outcome Outcome
		var trace io.Writer
		if *traceFile != "" {
			trace = new(bytes.Buffer)
		}
		cryptotest.SetGlobalRandom(t, seed)
		runtime.GC()
		synctest.Test(t, func(*testing.T) { outcome = Run(seed, trace) })
		if trace != nil {
			require.NoError(t, os.WriteFile(*traceFile, trace.(*bytes.Buffer).Bytes(), 0o600))
		}
		text, err := json.Marshal(outcome)
		require.NoError(t, err)
		fmt.Printf("%s%s\n", outcomePrefix, text)
	}
}

// campaign gathers the outcomes of many seeds.
type campaign struct {
	t      *testing.T
	binary string

	mu       sync.Mutex
	digests  map[uint64]uint64
	evidence map[string]int
	failed   int
	cpu      time.Duration
}

func TestSeeds(t *testing.T) {
	path := workerBinary(t)
	perProcess := uint64(seedsPerProcess)
	if *firstSeed >= FirstZonedSeed {
		perProcess = zonedSeedsPerProcess
	} else if zoned := *seedCount / seedsPerZonedSeed; zoned > 0 {
		t.Run("zoned", func(t *testing.T) {
			runCampaign(t, path, FirstZonedSeed+*firstSeed, zoned, zonedSeedsPerProcess).report()
		})
		t.Run("listings", func(t *testing.T) {
			runCampaign(t, path, FirstListingSeed+*firstSeed, zoned, zonedSeedsPerProcess).report()
		})
		t.Run("scarce", func(t *testing.T) {
			runCampaign(t, path, FirstScarceSeed+*firstSeed, zoned, zonedSeedsPerProcess).report()
		})
	}
	c := runCampaign(t, path, *firstSeed, *seedCount, min(perProcess, *seedCount/uint64(*workers)+1))
	c.report()
	if t.Failed() || *seedCount < *replays {
		return
	}
	again, same := runCampaign(t, path, *firstSeed, *replays, 1), 0
	for seed, digest := range again.digests {
		if digest == c.digests[seed] {
			same++
		} else {
			t.Logf("seed %d took another course when it was run again", seed)
		}
	}
	t.Logf("%d of %d seeds replayed exactly", same, *replays)
	assert.GreaterOrEqual(t, same, int(*replays*3/4), "seeds must replay: something draws on a source of chance that is not seeded")
}

func TestTheReadersSurviveSeededFaults(t *testing.T) {
	runCampaign(t, workerBinary(t), FirstReaderSeed+*firstSeed, *seedCount/seedsPerReaderSeed, 1).report()
}

func runCampaign(t *testing.T, binary string, first, seeds, perProcess uint64) *campaign {
	c := &campaign{t: t, binary: binary, digests: map[uint64]uint64{}, evidence: map[string]int{}}
	var g errgroup.Group
	g.SetLimit(*workers)
	for from, end := first, first+seeds; from < end; from += perProcess {
		g.Go(func() error {
			for next, to := from, min(from+perProcess, end); next < to && !c.givenUp(); {
				next = c.runProcess(next, to)
			}
			return nil
		})
	}
	require.NoError(t, g.Wait())
	return c
}

func (c *campaign) report() {
	c.t.Logf("%d seeds, %d failed, %s of CPU each", len(c.digests), c.failed, c.cpu/time.Duration(max(len(c.digests), 1)))
	for _, what := range slices.Sorted(maps.Keys(c.evidence)) {
		c.t.Logf("%9d %s", c.evidence[what], what)
	}
}

func (c *campaign) givenUp() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.failed >= *failures
}

// runProcess runs seeds until one makes the process crash, and returns the next to run.
func (c *campaign) runProcess(seed, end uint64) uint64 {
	worker := exec.Command(c.binary, "-test.run=^TestWorker$", "-test.timeout=2m", "-worker",
		fmt.Sprint("-seed=", seed), fmt.Sprint("-seeds=", end-seed), "-tracefile="+*traceFile)
	worker.Env = workerEnvironment()
	out, err := worker.CombinedOutput()
	c.mu.Lock()
	defer c.mu.Unlock()
	if state := worker.ProcessState; state != nil {
		cpu := state.UserTime() + state.SystemTime()
		if c.cpu += cpu; cpu > cpuPerProcess && !underRaceDetector() {
			c.fail(seed, fmt.Sprintf("it and the %d after it took %s of CPU, so something spins", end-seed-1, cpu))
		}
	}
	var rest strings.Builder
	for line := range strings.Lines(string(out)) {
		var outcome Outcome
		if text, ok := strings.CutPrefix(line, outcomePrefix); !ok || json.Unmarshal([]byte(text), &outcome) != nil {
			rest.WriteString(line)
			continue
		}
		c.record(seed, outcome)
		seed++
	}
	if err != nil || seed < end {
		c.fail(seed, fmt.Sprintf("%v: %.3000s", err, rest.String()))
		seed++
	}
	return seed
}

func workerEnvironment() []string {
	return append(os.Environ(), "GOMAXPROCS=1", "GOGC=off", "GODEBUG=adaptivestackstart=0", "GOMEMLIMIT=2GiB")
}

func underRaceDetector() bool {
	build, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

func (c *campaign) record(seed uint64, outcome Outcome) {
	c.digests[seed] = outcome.Digest
	for what, n := range outcome.Evidence {
		c.evidence[what] += n
	}
	if n := len(outcome.Violations); n > 0 {
		c.fail(seed, fmt.Sprintf("%s (1 of %d): %s", outcome.Violations[0].Rule, n, outcome.Violations[0].Explanation))
	}
}

func (c *campaign) fail(seed uint64, why string) {
	c.failed++
	c.t.Errorf("seed %d: %s\nreplay: go test ./lab/sim -run TestSeeds -seed %d -seeds 1 -tracefile /tmp/trace", seed, why, seed)
}
