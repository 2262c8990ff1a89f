package ruler

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/api"
	"pail/internal/base/refusal"
	"pail/internal/rules"
)

func TestRulesAreShownAsPrometheusShowsThem(t *testing.T) {
	shown := func(r *rules.Rule, result rules.Result) string {
		var text strings.Builder
		w := api.NewJSONWriter(&text)
		view{}.writeRule(w, r, result, timeText(time.UnixMilli(60_000)))
		require.NoError(t, w.Flush())
		return text.String()
	}
	assert.JSONEq(t, `{"type": "recording", "name": "a", "query": "up", "language": "promql", "labels": {}, "health": "unknown",
		"evaluationTime": 0, "lastEvaluation": "0001-01-01T00:00:00Z"}`, shown(&rules.Rule{Name: "a", Expr: "up"}, rules.Result{Micros: -1}))

	down := &rules.Rule{Name: "Down", Expr: "up == 0", Alerting: true, For: time.Minute, Labels: map[string]string{"severity": "page"}}
	assert.JSONEq(t, `{"type": "alerting", "name": "Down", "query": "up == 0", "language": "promql", "labels": {"severity": "page"},
		"health": "ok", "evaluationTime": 0.002, "lastEvaluation": "1970-01-01T00:01:00Z", "state": "firing", "duration": 60,
		"keepFiringFor": 0, "annotations": {}, "alerts": [
			{"labels": {"job": "a"}, "annotations": {}, "state": "firing", "activeAt": "1970-01-01T00:00:01Z", "value": "0e+00"},
			{"labels": {"job": "b"}, "annotations": {}, "state": "pending", "activeAt": "1970-01-01T00:00:02Z", "value": "0e+00"}]}`,
		shown(down, rules.Result{Micros: 2000, Alerts: []rules.Alert{
			{Labels: labels.FromStrings("job", "a"), ActiveAt: 1000, FiredAt: 60_000, Value: "0e+00"},
			{Labels: labels.FromStrings("job", "b"), ActiveAt: 2000, Value: "0e+00"},
		}}))

	var failing struct{ Health, LastError, State string }
	require.NoError(t, json.Unmarshal([]byte(shown(down, rules.Result{Error: "no"})), &failing))
	assert.Equal(t, []string{"err", "no", "unknown"}, []string{failing.Health, failing.LastError, failing.State}, "it must not look quiet")
}

func TestAListingHoldsOneNamespaceAtATime(t *testing.T) {
	var files []rules.File
	for _, name := range []string{"a", "b", "c"} {
		files = append(files, rules.File{Name: rules.Mimir.File(name), Text: []byte("groups: [{name: g, rules: [{alert: A, expr: up}]}]")})
	}
	var held, most int64
	body, err := listOf(files, func(bytes int64) error {
		held += bytes
		most = max(most, held)
		return nil
	})
	require.NoError(t, err)
	const groups = ": [{name: g, rules: [{alert: A, expr: up}]}]\n"
	assert.YAMLEq(t, "a"+groups+"b"+groups+"c"+groups, string(body))
	assert.Less(t, most, 2*files[0].TextsBytes())
}

func TestANodeThatCannotReadAFileListsNoAlerts(t *testing.T) {
	unread := rules.Status{Group: &rules.Group{File: "large"}, Results: []rules.Result{{Error: "no room"}}}
	_, err := listAlerts([]rules.Status{unread})
	require.ErrorContains(t, err, "no room")
	assert.True(t, refusal.Of(err).Retryable())
}
