// Package alerttest stages, on real processes, the crashes that could lose an
// alert. What stands between Pail and the person on call is up to its caller.
package alerttest

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/lab/launch"
	"pail/lab/launch/launchtest"
)

const waitTimeout = 90 * time.Second

// Page is one alert as it reaches the person on call.
type Page struct {
	Status      string // "firing" or "resolved"
	Labels      map[string]string
	Annotations map[string]string
	StartsAt    time.Time
	EndsAt      time.Time
}

// Receiver starts something that takes alerts as Alertmanager does, and calls
// page for each that it passes on. It returns its base URL.
type Receiver func(t *testing.T, page func(Page)) string

// Direct is a Receiver that passes on whatever it is sent.
func Direct(t *testing.T, page func(Page)) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var pages []Page
		if r.URL.Path != "/api/v2/alerts" || json.NewDecoder(r.Body).Decode(&pages) != nil {
			w.WriteHeader(http.StatusBadRequest)
		}
		for _, p := range pages {
			if p.Status = "firing"; !p.EndsAt.After(time.Now()) {
				p.Status = "resolved"
			}
			page(p)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

const ruleFile = `
groups:
  - name: kitchen
    interval: 1s
    rules:
      - alert: TooHot
        expr: oven_celsius > 250
        labels: {severity: page}
        annotations: {summary: "{{ $labels.job }} is at {{ $value }}"}
`

// stage is a cluster whose alerts pass a gate on their way to the receiver.
type stage struct {
	*launch.Cluster
	t *testing.T
	// While shut is set, the gate tells of each notification and never passes it on.
	shut    atomic.Bool
	stopped chan struct{}

	mu    sync.Mutex
	pages []Page
}

// Run stages each crash on a cluster of its own.
func Run(t *testing.T, receiver Receiver) {
	t.Run("killed right after the acknowledgement", func(t *testing.T) {
		t.Parallel()
		s := newStage(t, receiver)
		s.shut.Store(true) // so that only the new nodes can have sent what arrives
		s.write(300, time.Now())
		s.replaceAll()
		page := s.awaitPage("firing")
		assert.Equal(t, map[string]string{"alertname": "TooHot", "job": "bakery", "severity": "page", "pail_tenant": "default"}, page.Labels)
		assert.Equal(t, map[string]string{"summary": "bakery is at 300"}, page.Annotations)
	})
	t.Run("killed between commit and notification", func(t *testing.T) {
		t.Parallel()
		s := newStage(t, receiver)
		s.shut.Store(true)
		s.write(300, time.Now())
		s.awaitStopped()
		activeAt := s.committedAlert()
		// By the time anyone can be told, the alert is over: evaluating afresh would not find it.
		s.write(100, time.Now().Add(time.Second))
		s.replaceAll()
		assert.WithinDuration(t, activeAt, s.awaitPage("firing").StartsAt, 0)
		s.awaitPage("resolved")
	})
	t.Run("killed between the commit of a resolution and its notification", func(t *testing.T) {
		t.Parallel()
		s := newStage(t, receiver)
		s.write(300, time.Now())
		s.awaitPage("firing")
		s.shut.Store(true)
		s.write(100, time.Now())
		s.awaitStopped()
		assert.JSONEq(t, `{"status":"success","data":{"alerts":[]}}`, s.call(launch.Ingest, "GET", "/api/v1/alerts", ""))
		s.replaceAll()
		s.awaitPage("resolved")
	})
}

func newStage(t *testing.T, receiver Receiver) *stage {
	s := &stage{t: t, stopped: make(chan struct{}, 1)}
	target, err := url.Parse(receiver(t, func(p Page) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.pages = append(s.pages, p)
	}))
	require.NoError(t, err)
	gate := httptest.NewServer(s.gate(httputil.NewSingleHostReverseProxy(target)))
	t.Cleanup(gate.Close)
	s.Cluster = launchtest.Start(t, launch.Config{Ingesters: 1, Queriers: 2, Profile: "s3", NodeArgs: []string{"--alertmanager", gate.URL}})

	path := filepath.Join(t.TempDir(), "kitchen.yaml")
	require.NoError(t, os.WriteFile(path, []byte(ruleFile), 0o600))
	require.NoError(t, s.RunPail(t.Context(), "rules", "load", "--bucket", s.BucketURL(), path))
	require.Equal(t, ruleFile, s.call(launch.Query, "GET", "/api/v1/rules/files/kitchen.yaml", ""))
	s.await("the rule was evaluated", func() bool {
		return strings.Contains(s.call(launch.Ingest, "GET", "/api/v1/rules", ""), `"health":"ok"`)
	})
	return s
}

func (s *stage) gate(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if !s.shut.Load() {
			next.ServeHTTP(w, r)
			return
		}
		_, _ = io.Copy(io.Discard, r.Body) // only then does the sender's death end the context
		select {
		case s.stopped <- struct{}{}:
		default:
		}
		<-r.Context().Done()
	}
}

func (s *stage) await(what string, happened func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !happened(); time.Sleep(100 * time.Millisecond) {
		require.True(s.t, time.Now().Before(deadline), "waited in vain until %s", what)
	}
}

func (s *stage) awaitStopped() {
	s.await("a notification was on its way", func() bool { return len(s.stopped) > 0 })
}

func (s *stage) awaitPage(status string) (page Page) {
	s.t.Helper()
	s.await("the alert arrived as "+status, func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		i := slices.IndexFunc(s.pages, func(p Page) bool { return p.Status == status })
		if i >= 0 {
			page, s.pages = s.pages[i], s.pages[i+1:]
		}
		return i >= 0
	})
	return page
}

// call makes a request that must succeed.
func (s *stage) call(role launch.Role, method, path, body string) string {
	s.t.Helper()
	request, err := http.NewRequestWithContext(s.t.Context(), method, s.Nodes(role)[0].URL+path, strings.NewReader(body))
	require.NoError(s.t, err)
	request.Header = http.Header{"Content-Type": {"application/json"}, "X-Read-Consistency": {"strong"}}
	response, err := http.DefaultClient.Do(request)
	require.NoError(s.t, err)
	defer func() { _ = response.Body.Close() }()
	reply, err := io.ReadAll(response.Body)
	require.NoError(s.t, err)
	require.Equal(s.t, http.StatusOK, response.StatusCode, "%s", reply)
	return string(reply)
}

func (s *stage) write(celsius float64, at time.Time) { s.writeOven("bakery", celsius, at) }

func (s *stage) writeOven(job string, celsius float64, at time.Time) {
	s.call(launch.Ingest, "POST", "/v1/metrics", fmt.Sprintf(`{"resourceMetrics": [{
		"resource": {"attributes": [{"key": "service.name", "value": {"stringValue": %q}}]},
		"scopeMetrics": [{"metrics": [{"name": "oven_celsius", "gauge": {"dataPoints": [{"timeUnixNano": "%d", "asDouble": %g}]}}]}]}]}`, job, at.UnixNano(), celsius))
}

// committedAlert requires that a node which evaluates no rules shows the alert, and returns since when.
func (s *stage) committedAlert() time.Time {
	var reply struct {
		Data struct {
			Alerts []struct {
				State    string
				ActiveAt time.Time
			}
		}
	}
	require.NoError(s.t, json.Unmarshal([]byte(s.call(launch.Ingest, "GET", "/api/v1/alerts", "")), &reply))
	require.Len(s.t, reply.Data.Alerts, 1)
	require.Equal(s.t, "firing", reply.Data.Alerts[0].State)
	require.Contains(s.t, s.call(launch.Ingest, "GET", "/api/v1/query?query=ALERTS", ""), `"alertstate":"firing"`)
	return reply.Data.Alerts[0].ActiveAt
}

// replaceAll sends every node SIGKILL, opens the gate, and starts new nodes in empty directories.
func (s *stage) replaceAll() {
	var each sync.WaitGroup
	for _, p := range s.Nodes() {
		each.Go(p.Kill)
	}
	each.Wait()
	s.shut.Store(false)
	for _, p := range s.Nodes() {
		each.Go(func() { assert.NoError(s.t, p.Restart(s.t.Context())) })
	}
	each.Wait()
}
