package check

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"pail/lab/launch"
)

const watchEvery = 2 * time.Second

// What a watch counts. Merges and restarts are lower bounds, since a node's counters die with it.
const (
	splits     = "shards split"
	lateSplits = "shards split in the second half"
	merges     = "merges of blocks, at least"
	restarts   = "restarts that /metrics showed, at least"
	silences   = "looks at /metrics without an answer"
)

// watch follows what the nodes say of themselves, for evidence of what went on beneath the load.
type watch struct {
	mu       sync.Mutex
	shards   int
	evidence map[string]int
}

// watch reads the nodes' /metrics until ctx ends, and returns what it counted.
func (c *Client) watch(ctx context.Context, nodes []Node, duration time.Duration) map[string]int {
	w := watch{evidence: map[string]int{splits: 0, lateSplits: 0, merges: 0}}
	var watching sync.WaitGroup
	half := c.Now() + duration/2
	for _, node := range nodes {
		watching.Go(func() {
			for last := (reading{}); sleep(ctx, watchEvery); {
				look, cancel := context.WithTimeout(ctx, watchEvery)
				e, _, body := c.Do(look, node, http.MethodGet, Request{Path: "/metrics"})
				cancel()
				last = w.note(last, readMetrics(body), e.End > half)
			}
		})
	}
	watching.Wait()
	return w.evidence
}

// reading is a node's /metrics. It is zero if there was no answer.
type reading struct{ shards, merges, cpu float64 }

func readMetrics(page []byte) reading {
	return reading{
		shards: Metric(page, "pail_shards"),
		merges: Metric(page, "pail_merges_total", `outcome="proposed"`),
		cpu:    Metric(page, "process_cpu_seconds_total"),
	}
}

// Metric adds up the series on a page of /metrics that have a name and some labels, such as `signal="logs"`.
func Metric(page []byte, name string, labels ...string) (sum float64) {
	for line := range strings.Lines(string(page)) {
		series, number, _ := strings.Cut(strings.TrimSpace(line), " ")
		itsName, itsLabels, _ := strings.Cut(series, "{")
		lacks := func(label string) bool { return !strings.Contains(itsLabels, label) }
		if itsName == name && !slices.ContainsFunc(labels, lacks) {
			value, _ := strconv.ParseFloat(number, 64)
			sum += value
		}
	}
	return sum
}

// note counts what happened between two readings of one node, and returns the one to compare the next with.
func (w *watch) note(last, now reading, late bool) reading {
	w.mu.Lock()
	defer w.mu.Unlock()
	if now == (reading{}) {
		w.evidence[silences]++
		return last
	}
	if now.cpu < last.cpu || now.merges < last.merges {
		w.evidence[restarts]++
		last = reading{}
	}
	w.evidence[merges] += int(now.merges - last.merges)
	if more := int(now.shards) - w.shards; more > 0 && w.shards > 0 {
		if w.evidence[splits] += more; late {
			w.evidence[lateSplits] += more
		}
	}
	w.shards = max(w.shards, int(now.shards))
	return now
}

// alarming matches what a node must never log. A handler that panics only closes its connection, as a kill would.
var alarming = regexp.MustCompile(`(?m)^.*(panic|DATA RACE|damaged).*$`)

func (c *Client) readLogs(processes []*launch.Process) {
	for _, p := range processes {
		log, err := os.ReadFile(p.Log)
		c.Incident(err)
		if line := firstAlarm(log); line != nil {
			c.Incident(fmt.Errorf("%s logged: %.1000s", p.Name, line))
		}
	}
}

// firstAlarm returns the first alarming line of a log, or nil. Sound nodes list the folder for damaged objects, and in an outage that fails.
func firstAlarm(log []byte) []byte {
	return alarming.Find(bytes.ReplaceAll(log, []byte("list damaged/ "), []byte("list a folder ")))
}
