package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// play runs jobs of a second each in fake time, and returns the most cores that were in use at once.
func play(t *testing.T, jobs []job, cores int, starved bool) (most int) {
	synctest.Test(t, func(t *testing.T) {
		m := machine{starved: func() bool { return starved }}
		for core := range cores {
			m.cores = append(m.cores, core)
		}
		var mu sync.Mutex
		used := map[int]bool{}
		mark := func(on []int, inUse bool) {
			mu.Lock()
			defer mu.Unlock()
			for _, core := range on {
				assert.NotEqual(t, inUse, used[core], "core %d is shared", core)
				delete(used, core)
				if inUse {
					used[core] = true
				}
			}
			most = max(most, len(used))
		}
		ran := map[string]bool{}
		for r := range schedule(t.Context(), jobs, m, func(_ context.Context, j job, on []int) result {
			mark(on, true)
			time.Sleep(time.Second)
			mark(on, false)
			return result{job: j, on: on}
		}) {
			assert.Len(t, r.on, min(r.cores, cores))
			ran[r.name] = true
		}
		assert.Len(t, ran, len(jobs))
	})
	return most
}

func TestEveryJobRunsOnCoresOfItsOwn(t *testing.T) {
	var mixed, timed []job
	for i := range 40 {
		mixed = append(mixed, job{name: fmt.Sprint(i), cores: []int{4, 12, 1, 4}[i%4]})
		timed = append(timed, job{name: fmt.Sprint(i), cores: 4, timed: true})
	}
	assert.Equal(t, 2, play(t, mixed, 2, false))
	assert.Greater(t, play(t, mixed, 32, true), 24)
	assert.Equal(t, 32, play(t, timed, 32, false))
	assert.Equal(t, 12, play(t, timed, 32, true))
}

func TestAJobStartsOnceItIsBuiltAndFailsIfItCannotBe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		jobs := []job{
			{name: "short", after: "quick build", cores: 1},
			{name: "quick build", cores: 1, builds: true},
			{name: "broken build", cores: 1, builds: true},
			{name: "unbuilt", after: "broken build", cores: 1},
			{name: "slow build", cores: 1, builds: true},
			{name: "long", after: "slow build", cores: 1},
		}
		durations{"long": 100}.sort(jobs)
		assert.Equal(t, "slow build", jobs[0].name)

		m := machine{cores: []int{0, 1, 2}, starved: func() bool { return false }}
		began := time.Now()
		ended := map[string]string{}
		for r := range schedule(t.Context(), jobs, m, func(_ context.Context, j job, on []int) result {
			time.Sleep(time.Second)
			r := result{job: j, on: on}
			switch j.name {
			case "slow build":
				time.Sleep(9 * time.Second)
			case "broken build":
				r.err = assert.AnError
			}
			return r
		}) {
			ended[r.name] = fmt.Sprint(time.Since(began), " ", r.err == nil)
		}
		assert.Equal(t, map[string]string{
			"quick build": "1s true", "short": "2s true",
			"slow build": "10s true", "long": "11s true",
			"broken build": "1s false", "unbuilt": "1s false",
		}, ended)
	})
}

func TestLongJobsWithLimitsInRealTimeAreGuardedAgainstStarvation(t *testing.T) {
	t.Chdir("../..")
	jobs, err := suites["large"].jobs("large", "e2e", "binary")
	require.NoError(t, err)
	require.NotEmpty(t, jobs)
	for _, j := range jobs {
		assert.True(t, j.timed, j.name)
	}
}

func TestAJobFailsWithItsCommand(t *testing.T) {
	on := thisMachine().cores[:1]
	assert.NoError(t, execute(t.Context(), job{command: []string{"true"}}, on).err)
	r := execute(t.Context(), job{command: []string{"sh", "-c", "echo $WHY; exit 1"}, env: []string{"WHY=broken"}}, on)
	assert.Error(t, r.err)
	assert.Equal(t, "broken\n", string(r.output))
}

func TestEachTestOfATaggedFileIsAJob(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "a_large_test.go"), []byte("func TestOne(t)\nfunc helper()\nfunc TestTwo(t)\n"), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "b_test.go"), []byte("func TestQuick(t)\n"), 0o600))
	jobs, err := suites["large"].jobs("large", dir, "binary")
	require.NoError(t, err)
	require.Len(t, jobs, 2)
	assert.Contains(t, jobs[1].command, "-test.run=^TestTwo$")
}
