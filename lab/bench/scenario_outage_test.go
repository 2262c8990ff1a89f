package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestAnOutageIsMetIfTheRulesAreQuickAMinuteAfterItAndNoWriteIsGivenUp(t *testing.T) {
	const back = 61 + 600
	for failure, change := range map[string]func(*trial){
		"":                    func(t *trial) { t.rulesTake(back, back+60, time.Minute) },
		"61.0 s to recover":   func(t *trial) { t.rulesTake(back, back+61, time.Minute) },
		"had not recovered":   func(t *trial) { t.rulesTake(back, t.Ran, time.Second) },
		"1 writes were given": func(t *trial) { t.run.Classes = map[string]Latency{ack.String(): {GivenUp: 1}} },
		"not the query nodes": func(t *trial) { t.Deaths = t.Deaths[1:] },
		"came back too soon":  func(t *trial) { t.eachDeath(func(d *Death) { d.Replaced = new(back - 40.0) }) },
	} {
		trial := flawless(Outage)
		trial.jobsTake(61, back, time.Minute)
		trial.rulesTake(61, back, time.Minute)
		change(trial)
		got := trial.assess(&trial.run)
		assert.Equal(t, failure == "", got.Met, "%q: %v", failure, got.Failures)
		if failure != "" && assert.Len(t, got.Failures, 1, failure) {
			assert.Contains(t, got.Failures[0], failure)
		}
	}
}
