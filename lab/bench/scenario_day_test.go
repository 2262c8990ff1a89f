package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEachEpisodeOfADayHasOnlyItsOwnTrouble(t *testing.T) {
	s := &Scenario{Event: Day, Minute: 60, Seconds: 400, Episodes: []Episode{{100, "third"}, {200, "zone+incident"}, {300, "pause"}}}
	require.NoError(t, s.validateDay())
	day := &trial{record: &newRecorder(s, time.Time{}).record, run: Report{AgeSeconds: standardAge}}
	day.Ran = 400
	day.jobsTake(0, 400, 300*time.Millisecond)
	day.jobsTake(100, 112, 5*time.Second)
	day.jobsTake(390, 400, 2*time.Second)
	day.Deaths = []Death{{Died: 99.8, Leader: true}, {Died: 100.4}, {Died: 200}}

	out := day.assess(&day.run)
	require.Len(t, out.Episodes, 4)
	steady, third, zone, pause := out.Episodes[0], out.Episodes[1], out.Episodes[2], out.Episodes[3]
	assert.InEpsilon(t, 300, float64(steady.WorstP99), 0.01)
	assert.Zero(t, steady.Deaths)
	assert.Equal(t, new(12.0), third.Recovery)
	assert.Equal(t, 2, third.Deaths)
	assert.True(t, third.LeaderDied)
	assert.InEpsilon(t, 300, float64(zone.WorstP99), 0.01)
	assert.False(t, zone.LeaderDied)
	assert.Nil(t, pause.Recovery)
	assert.Equal(t, []string{"it had not recovered when the run ended", "no question was answered"}, out.Failures)
	assert.Equal(t, []int{200}, s.incidents())
}
