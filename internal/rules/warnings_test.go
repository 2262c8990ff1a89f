package rules

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/store/catalog"
)

func TestLoadingWarnsOfARuleThatIsNeverReplayed(t *testing.T) {
	withRig(t, func(r *rig) {
		week := &catalog.Checkpoint{Retention: catalog.Retention{Default: 7 * 24 * time.Hour}}
		load := func(name, text string) []string {
			loaded, err := r.library.Load(r.t.Context(), tenant, map[string][]byte{name: []byte(text)}, Reading{})
			require.NoError(r.t, err)
			return loaded.Warnings(week, "")
		}
		assert.Empty(r.t, load("source", ruleFile(groupWith("g", 10, 30, "{record: a, expr: heat offset -1m}, {record: b, expr: heat}"))))
		for expr, reason := range map[string]string{
			"b > 5": "a group with a longer query_offset", "heat offset -1m > 5": "a negative offset", "max_over_time(heat[7d]) > 5": "as far as the retention",
		} {
			warnings := load("f", ruleFile(groupWith("h", 10, 0, "{alert: Warm, expr: heat > 1}, {alert: Hot, expr: '"+expr+"'}")))
			require.Len(r.t, warnings, 1, expr)
			assert.Contains(r.t, warnings[0], `rule "Hot" is never evaluated again`)
			assert.Contains(r.t, warnings[0], reason)
		}
		assert.Empty(r.t, load("other", ruleFile(groupWith("h", 10, 0, "{"+hot+"}"))), "the other files' rules are no news")

		many := slices.Repeat([]byte("{alert: Hot, expr: heat offset -1m},"), maxComplaints+5)
		warnings := load("f", ruleFile(groupWith("h", 10, 0, string(many))))
		require.Len(r.t, warnings, maxComplaints+1)
		assert.Contains(r.t, warnings[maxComplaints], "5 more rules")
	})
}

func TestAlertsAreUndeliveredOnlyIfNoQueryNodeHasAnAlertmanager(t *testing.T) {
	silent, sender, ingester := catalog.Member{Query: true, Silent: true}, catalog.Member{Query: true}, catalog.Member{Ingest: true}
	of := func(members ...catalog.Member) string { return Undelivered(&catalog.Roster{Members: members}) }
	assert.Contains(t, of(silent), "--alertmanager")
	assert.Contains(t, of(ingester, silent), "--alertmanager")
	assert.Empty(t, of(silent, sender))
	assert.Empty(t, of(), "the nodes that will start may have one")
}

func TestTheWatchdogComesEveryMinuteForAsLongAsANodeLives(t *testing.T) {
	text, err := os.ReadFile("../../deploy/monitoring/watchdog.yaml")
	require.NoError(t, err)
	withRig(t, func(r *rig) {
		t0 := loadFile(r, string(text))
		kill := r.start()
		until(t0, 5)
		var got []sent
		for range 10 {
			time.Sleep(2 * time.Minute)
			got = r.take()
			require.NotEmpty(r.t, got)
			require.False(r.t, slices.ContainsFunc(got, func(s sent) bool { return !s.firing() || s.Labels.Get("alertname") != "PailWatchdog" }))
		}
		kill()
		assert.WithinRange(r.t, got[len(got)-1].EndsAt, time.Now(), time.Now().Add(15*time.Minute))
	})
}
