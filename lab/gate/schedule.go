package main

import (
	"context"
	"fmt"
	"iter"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// result is how a job ended.
type result struct {
	job
	on        []int
	output    []byte
	took, cpu time.Duration
	err       error
}

// schedule runs jobs in their order, each on cores that no other has, and yields each result.
// A job that needs more cores than the machine has gets all of them. One whose build has failed fails without being run.
func schedule(ctx context.Context, jobs []job, m machine, execute func(context.Context, job, []int) result) iter.Seq[result] {
	return func(yield func(result) bool) {
		waiting := slices.Clone(jobs)
		free := slices.Clone(m.cores)
		ended := make(chan result, len(jobs))
		outcomes := map[string]error{"": nil}
		for len(outcomes) <= len(jobs) {
			// A job that waits for cores holds up those behind it, or a wide one would never get enough.
			if i := firstReady(waiting, outcomes, m, len(free)); i >= 0 && min(waiting[i].cores, len(m.cores)) <= len(free) {
				j := waiting[i]
				waiting = slices.Delete(waiting, i, i+1)
				if outcomes[j.after] != nil {
					ended <- result{job: j, err: fmt.Errorf("it needs %q, which failed", j.after)}
					continue
				}
				slices.Sort(free)
				on := slices.Clone(free[:min(j.cores, len(free))])
				free = free[len(on):]
				go func() { ended <- execute(ctx, j, on) }()
				continue
			}
			r := <-ended
			outcomes[r.name] = r.err
			free = append(free, r.on...)
			if !yield(r) {
				return
			}
		}
	}
}

// firstReady returns the index of the first job that lacks nothing but cores, or -1.
//
// A virtual machine may get only a third of the cores that it shows. While its host withholds
// time, a timed job waits until the jobs under way have a third of the cores at most.
func firstReady(waiting []job, outcomes map[string]error, m machine, free int) int {
	crowded := len(m.cores)-free > len(m.cores)/3
	starved := sync.OnceValue(m.starved)
	return slices.IndexFunc(waiting, func(j job) bool {
		_, built := outcomes[j.after]
		return built && (!j.timed || !crowded || !starved())
	})
}

// execute runs a job's command, and confines it to its cores where there is a taskset.
func execute(ctx context.Context, j job, on []int) result {
	command := j.command
	if _, err := exec.LookPath("taskset"); err == nil {
		var list []string
		for _, core := range on {
			list = append(list, strconv.Itoa(core))
		}
		command = append([]string{"taskset", "-c", strings.Join(list, ",")}, command...)
	}
	cmd := exec.CommandContext(ctx, command[0], command[1:]...)
	cmd.Dir = j.dir
	// Property tests draw the same cases in every run, unless the caller names another seed. Zero draws new ones.
	cmd.Env = slices.Concat([]string{"RAPID_SEED=1"}, cmd.Environ(), j.env)
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) }
	cmd.WaitDelay = 30 * time.Second
	r := result{job: j, on: on}
	began := time.Now()
	r.output, r.err = cmd.CombinedOutput()
	r.took = time.Since(began)
	if state := cmd.ProcessState; state != nil {
		r.cpu = state.UserTime() + state.SystemTime()
	}
	return r
}
