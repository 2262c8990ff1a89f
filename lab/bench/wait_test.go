package bench

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pail/lab/launch"
)

func TestTheWaitIsSplitByWhatTheCountersRoseBy(t *testing.T) {
	node := func(writes float64) launch.Metrics {
		m := launch.Metrics{
			requestSeries + `_sum{needs="write",route="a",status="204"}`: writes * 0.2, requestSeries + `_count{needs="write",route="a",status="204"}`: writes,
			requestSeries + `_sum{needs="write",route="a",status="503"}`: writes * 3, requestSeries + `_count{needs="write",route="a",status="503"}`: writes,
			`pail_wait_seconds_total{reason="snapshot"}`: writes * 0.006, `pail_waits_total{reason="snapshot"}`: writes,
			stepSeries + `_bucket{step="segment",le="0.05"}`: 0, stepSeries + `_bucket{step="segment",le="0.1"}`: writes * 0.8,
			stepSeries + `_bucket{step="segment",le="+Inf"}`: writes,
		}
		for step, seconds := range map[string]float64{"whole": 0.19, "held": 0.03, "build": 0.01, "segment": 0.09, "record": 0.05} {
			m[stepSeries+`_sum{step="`+step+`"}`], m[stepSeries+`_count{step="`+step+`"}`] = writes*seconds, writes
		}
		return m
	}
	totals := newNodeTotals()
	totals.add(reading{"a": node(50), "b": node(0)}, reading{"a": node(100), "b": node(10)})
	var from, to storeSample
	from.Times, to.Times = map[string]map[int]int64{"record": {5: 1000}}, map[string]map[int]int64{"record": {5: 1000, 60: 90, 200: 10}}
	out := &Report{Classes: map[string]Latency{ruleToken.String(): {P50: 2, P99: 20}}}
	out.addWait(totals, from, to)
	var text table
	text.wait(out.Wait)
	require.Equal(t, `
the wait, ms                mean       p50       p99
admit_and_decode            10.0         -         -
hand_over                   10.0         -         -
held                        30.0         -         -
build                       10.0         -         -
segment                     90.0      81.2     100.0
record                      50.0         -         -
delivery                     6.0         -         -
query                          -       2.0      20.0
stand_in_record                -      60.6     200.9
`, string(text.text))
}
