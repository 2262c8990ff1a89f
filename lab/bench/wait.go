package bench

import (
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"pail/lab/launch"
)

const (
	stepSeries    = "pail_ingest_step_seconds"
	requestSeries = "pail_request_duration_seconds"
)

var (
	// waitSeries matches the nodes' series from which the parts of the wait are computed.
	waitSeries = regexp.MustCompile(`^(` + stepSeries + `_|` + requestSeries + `_(sum|count)\{.*needs="write".*status="2)`)
	upperBound = regexp.MustCompile(`le="([^"]+)"`)
)

// WaitPart is one part of the time from a write until it has been read back. A figure that is not known is NaN.
type WaitPart struct {
	Name string `json:"name"`
	Mean Millis `json:"mean_ms"`
	P50  Millis `json:"p50_ms"`
	P99  Millis `json:"p99_ms"`
}

var unknown = Millis(math.NaN())

// addWait splits the wait, by the nodes' counters and the stand-in's. Two parts are what is left of a mean, and so have no quantiles.
func (out *Report) addWait(t nodeTotals, from, to storeSample) {
	timed := func(name string) WaitPart {
		label := fmt.Sprintf("step=%q", name)
		spread := histogramOf(t.wait, label)
		return WaitPart{name, meanOf(t.wait, stepSeries, label), spread.quantile(0.5), spread.quantile(0.99)}
	}
	whole := timed("whole")
	if math.IsNaN(float64(whole.Mean)) {
		return
	}
	onFlusher := []WaitPart{timed("held"), timed("build"), timed("segment"), timed("record")}
	handOver := whole.Mean
	for _, step := range onFlusher {
		handOver -= step.Mean
	}
	const snapshot = `{reason="snapshot"}`
	read := out.Classes[ruleToken.String()]
	out.Wait = slices.Concat([]WaitPart{
		{"admit_and_decode", meanOf(t.wait, requestSeries, "") - whole.Mean, unknown, unknown},
		{"hand_over", handOver, unknown, unknown},
	}, onFlusher, []WaitPart{
		{"delivery", Millis(1000 * t.strain["pail_wait_seconds_total"+snapshot] / t.strain["pail_waits_total"+snapshot]), unknown, unknown},
		{"query", unknown, read.P50, read.P99},
	})
	for _, name := range slices.Sorted(maps.Keys(to.Times)) {
		spread := spreadBetween(from.Times[name], to.Times[name])
		out.Wait = append(out.Wait, WaitPart{"stand_in_" + name, unknown, spread.quantile(0.5), spread.quantile(0.99)})
	}
}

func meanOf(totals launch.Metrics, name, label string) Millis {
	seconds, _ := totals.Sum(name+"_sum", label)
	count, _ := totals.Sum(name+"_count", label)
	return Millis(1000 * seconds / count)
}

// cumulative has, for some bounds, how many took at most that long.
type cumulative map[Millis]float64

func histogramOf(totals launch.Metrics, label string) cumulative {
	c := cumulative{}
	for series, count := range totals {
		if bound := upperBound.FindStringSubmatch(series); bound != nil && strings.Contains(series, label) {
			seconds, _ := strconv.ParseFloat(bound[1], 64) // the nodes write only numbers there
			c[Millis(1000*seconds)] = count
		}
	}
	return c
}

// spreadBetween takes two readings of counts by whole milliseconds.
func spreadBetween(earlier, now map[int]int64) cumulative {
	c := cumulative{}
	var total float64
	for _, millis := range slices.Sorted(maps.Keys(now)) {
		c[Millis(millis)] = total
		total += float64(now[millis] - earlier[millis])
		c[Millis(millis+1)] = total
	}
	return c
}

// quantile takes the times between two bounds to be evenly spread. Beyond the last that is finite, it returns that.
func (c cumulative) quantile(q float64) Millis {
	bounds := slices.Sorted(maps.Keys(c))
	if len(bounds) == 0 || c[bounds[len(bounds)-1]] == 0 {
		return unknown
	}
	rank := q * c[bounds[len(bounds)-1]]
	var lower Millis
	var below float64
	for _, upper := range bounds {
		if math.IsInf(float64(upper), 1) {
			break
		}
		if c[upper] >= rank {
			return lower + (upper-lower)*Millis((rank-below)/(c[upper]-below))
		}
		lower, below = upper, c[upper]
	}
	return lower
}

func (t *table) wait(steps []WaitPart) {
	if len(steps) > 0 {
		t.line("\n%-22s %9s %9s %9s", "the wait, ms", "mean", "p50", "p99")
	}
	for _, s := range steps {
		t.line("%-22s %9s %9s %9s", s.Name, s.Mean, s.P50, s.P99)
	}
}
