package alerttest

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// All have one name, so that Alertmanager puts them in a group that it has already announced.
const outageRules = `
groups:
  - name: recording
    interval: 5s
    rules:
      - {record: warmth, expr: oven_celsius}
  - name: alerting
    interval: 5s
    rules:
      - {alert: Warm, expr: 'oven_celsius > 100', labels: {rule: plain}}
      - {alert: Warm, expr: 'oven_celsius > 100', for: 15s, labels: {rule: for}}
      - {alert: Warm, expr: 'warmth > 100', labels: {rule: recorded}}
  - name: edited
    interval: 5s
    rules:
      - {alert: Warm, expr: 'oven_celsius %s', labels: {rule: edited}}
`

// RunOutage takes about 16 minutes, and is for an Alertmanager with its default timings. Every node is dead for over
// 5 minutes. Ovens get warm and cold meanwhile, a rule is edited, and one oven's samples come only after the nodes are back.
func RunOutage(t *testing.T, receiver Receiver) {
	s := newStage(t, receiver)
	s.load(fmt.Sprintf(outageRules, "> 100"))
	began := time.Now()
	at := func(second int) time.Time { return began.Add(time.Duration(second) * time.Second) }
	warm := func(oven string, celsius float64, from, to int) {
		for second := from; second < to; second += 60 {
			s.writeOven(oven, celsius, at(second))
		}
		s.writeOven(oven, 50, at(to))
	}
	warm("always", 200, 0, 700)
	warm("during", 200, 50, 385)
	warm("cold", 10, 50, 385)
	time.Sleep(time.Until(at(45)))
	for _, p := range s.Nodes() {
		p.Kill()
	}
	time.Sleep(time.Until(at(395)))
	s.load(fmt.Sprintf(outageRules, "< 20"))
	s.replaceAll()
	time.Sleep(time.Until(at(440)))
	warm("late", 200, 50, 385)

	var want []string
	for _, rule := range []string{"plain", "for", "recorded", "edited"} {
		for _, oven := range []string{"always", "during", "late"} {
			if rule != "edited" || oven != "late" { // the past is not asked again of a rule that has been changed
				want = append(want, rule+" "+oven+" firing", rule+" "+oven+" resolved")
			}
		}
	}
	for len(s.heard()) < len(want) && time.Now().Before(at(1000)) {
		time.Sleep(time.Second)
	}
	t.Log("after", time.Since(began).Round(time.Second), "the receiver has heard", s.heard())
	assert.ElementsMatch(t, want, s.heard())
}

func (s *stage) load(text string) {
	path := filepath.Join(s.t.TempDir(), "outage.yaml")
	require.NoError(s.t, os.WriteFile(path, []byte(text), 0o600))
	require.NoError(s.t, s.RunPail(s.t.Context(), "rules", "load", "--bucket", s.BucketURL(), path))
}

// heard returns each page that has come, once.
func (s *stage) heard() (pages []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.pages {
		pages = append(pages, p.Labels["rule"]+" "+p.Labels["job"]+" "+p.Status)
	}
	slices.Sort(pages)
	return slices.Compact(pages)
}
