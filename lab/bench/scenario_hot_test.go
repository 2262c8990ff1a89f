package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// hotTrial has one rule a second about each of two services, of which "hot" is on the slow node. That is slowed at second 61.
func hotTrial(took func(service string, second int) time.Duration) *ScenarioReport {
	t := flawless(Hot)
	t.Hot.SlowNode = "query-1"
	t.Hot.Slowed = map[string]bool{"hot": true}
	t.Hot.Shards = make([]int, t.Ran/t.Scenario.window())
	t.Hot.Held = t.Hot.Shards
	for second := range t.Ran {
		for _, service := range []string{"hot", "cool"} {
			t.Hot.Queries = append(t.Hot.Queries, serviceQuery{Second: second, Service: service, Class: rule, Bucket: uint16(bucketOf(took(service, second)))})
		}
	}
	return t.assess(&t.run)
}

func TestHotAllowsOnlyTheSlowNodesShardsToBeSlowAndOnlyFor30Seconds(t *testing.T) {
	slowIn := func(slow string, from, to int) *ScenarioReport {
		return hotTrial(func(service string, second int) time.Duration {
			if service == slow && second >= from && second < to {
				return time.Second
			}
			return 10 * time.Millisecond
		})
	}
	met := slowIn("hot", 61, 91)
	assert.True(t, met.Met, met.Failures)
	assert.Greater(t, met.Hot.Windows[len(met.Hot.Windows)-1].From, 300-61, "the rules' windows have filled")

	tooLong := slowIn("hot", 61, 92)
	require.Len(t, tooLong.Failures, 1)
	assert.Contains(t, tooLong.Failures[0], "slow node's shards")

	spread := slowIn("cool", 61, 62)
	require.Len(t, spread.Failures, 1)
	assert.Contains(t, spread.Failures[0], "other nodes' shards")
}
