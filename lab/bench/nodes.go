package bench

import (
	"maps"
	"regexp"
	"slices"
	"time"

	"pail/lab/launch"
)

var (
	cpuSeries    = series{name: "process_cpu_seconds_total"}
	memorySeries = series{name: "process_resident_memory_bytes"}
	// strainSeries matches Pail's counters of waits, refusals and hedges, whatever a version calls them.
	strainSeries = regexp.MustCompile(`^pail_\w*(wait|refus|hedge|retr(y|ie))\w*_(total|count|sum)(\{|$)`)
)

// NodeCost is what one query node says that it used.
type NodeCost struct {
	URL      string  `json:"url"`
	Cores    float64 `json:"cores"`
	MemoryGB float64 `json:"memory_gb"`
}

// nodeTotals adds up what the nodes' counters rose by, through their restarts.
type nodeTotals struct {
	span        time.Duration
	cpu, memory map[string]float64 // by URL
	strain      map[string]float64 // by series
	wait        launch.Metrics
}

func newNodeTotals() nodeTotals {
	return nodeTotals{cpu: map[string]float64{}, memory: map[string]float64{}, strain: map[string]float64{}, wait: launch.Metrics{}}
}

func (t *nodeTotals) add(earlier, now reading) {
	const started = "process_start_time_seconds"
	for url, metrics := range now {
		before := earlier[url]
		if before == nil {
			continue // its counts may be of long ago
		}
		if metrics[started] > before[started]+startJitter {
			before = nil
		}
		t.cpu[url] += metrics[cpuSeries.name] - before[cpuSeries.name]
		t.memory[url] = max(t.memory[url], metrics[memorySeries.name])
		for name, value := range metrics {
			if waitSeries.MatchString(name) {
				t.wait[name] += value - before[name]
			}
			if value > before[name] && strainSeries.MatchString(name) {
				t.strain[name] = rounded(t.strain[name] + value - before[name])
			}
		}
	}
}

func (out *Report) addNodes(t nodeTotals, queriers []string) {
	if t.span == 0 {
		return
	}
	for _, url := range queriers {
		out.QueryNodes = append(out.QueryNodes, NodeCost{URL: url, Cores: perSecond(t.cpu[url], t.span), MemoryGB: gigabytes(int64(t.memory[url]))})
	}
	out.Strain = t.strain
}

func (t *table) nodes(out *Report) {
	for _, n := range out.QueryNodes {
		t.line("query node %s: %.2f cores, %.2f GB", n.URL, n.Cores, n.MemoryGB)
	}
	for _, name := range slices.Sorted(maps.Keys(out.Strain)) {
		t.line("%12g %s", out.Strain[name], name)
	}
}
