//go:build large

package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/round"
	"pail/lab/extreme"
	"pail/lab/known"
	"pail/lab/launch"
)

var (
	hostileFor  = flag.Duration("hostile-for", time.Minute, "how long random hostile requests are sent")
	hostileSeed = flag.Uint64("hostile-seed", 1, "the seed of those requests")
)

const (
	hostileClients = 4
	rudeClients    = 2
)

// Promise 8, against requests that nobody has thought of. Any answer to them will do but that of a bug.
func TestLargeRandomHostileRequestsHarmNeitherTheNodeNorAQuietTenant(t *testing.T) {
	if known.Flaky(t, "SEC-20", `the peak, in MiB|the node is idle|the quiet tenant's`) {
		return
	}
	n := secStart(newSite(t), launch.Both, 512)
	n.writeTargets()
	ctx, cancel := context.WithTimeout(t.Context(), *hostileFor)
	defer cancel()
	var clients sync.WaitGroup
	for i := range uint64(hostileClients) {
		clients.Go(func() {
			h := extreme.Hostile{Rand: rand.New(rand.NewPCG(*hostileSeed, i))}
			replies := map[string]int{}
			for ctx.Err() == nil && !t.Failed() {
				replies[n.attack(ctx, h)]++
			}
			t.Log(replies)
		})
	}
	for i := range uint64(rudeClients) {
		clients.Go(func() {
			c := newRudeClient(n, extreme.Hostile{Rand: rand.New(rand.NewPCG(*hostileSeed, hostileClients+i))})
			defer c.leave()
			replies := map[string]int{}
			for ctx.Err() == nil && !t.Failed() {
				replies[c.attack(ctx)]++
			}
			t.Log(replies)
		})
	}
	clients.Go(func() { n.profilePeak(ctx) })
	for round := 0; ctx.Err() == nil && !t.Failed(); round++ {
		n.requireQuietTenantIsServed(round)
		time.Sleep(200 * time.Millisecond)
	}
	cancel()
	clients.Wait()

	for i := range hostileClients {
		n.try(time.Minute, http.MethodDelete, fmt.Sprint("/api/v1/rules/files/f", i), "", "X-Scope-OrgID", "greedy")
	}
	// Merges of what was written take the longest.
	assert.Eventually(t, func() bool { return n.cpuIn(time.Second) < 200*time.Millisecond }, time.Minute, time.Millisecond, "the node is idle")
	assert.LessOrEqual(t, n.peak.Load(), n.mebibytes, "the peak, in MiB")
	t.Logf("the peak was %d MiB", n.peak.Load())
}

// profilePeak fails the test as soon as the node has passed its memory, and then leaves a profile of the heap.
func (n *secNode) profilePeak(ctx context.Context) {
	for n.peak.Load() <= n.mebibytes {
		if !round.Sleep(ctx, 10*time.Millisecond) {
			return
		}
	}
	defer n.Errorf("the node has passed its memory")
	reply, err := http.Get(n.url + "/debug/pprof/heap")
	if !assert.NoError(n, err) {
		return
	}
	defer func() { _ = reply.Body.Close() }()
	file, err := os.CreateTemp("", "pail-heap-")
	if !assert.NoError(n, err) {
		return
	}
	_, err = file.ReadFrom(reply.Body)
	assert.NoError(n, errors.Join(err, file.Close()))
	n.Logf("a profile of the heap is in %s", file.Name())
}

// writeTargets gives the hostile queries something to work on.
func (n *secNode) writeTargets() {
	long := strings.Repeat("a", 100_000)
	n.mustPush("greedy", []string{long, `{"k":[[["` + long + `"]]],"n":1}`, "n=1 pad=" + long}, "pad", long[:1000])
	lines := make([]string, 2000)
	points := make([]string, len(lines))
	for i := range lines {
		lines[i] = fmt.Sprintf("n=%d pad=%s", i, long[:i%300])
		points[i] = fmt.Sprintf(`{"timeUnixNano": "%d", "asInt": "%d", "attributes": [{"key": "pad", "value": {"stringValue": "%s%[2]d"}}]}`,
			time.Now().UnixNano(), i, long[:i%300])
	}
	n.mustPush("greedy", lines)
	body := `{"resourceMetrics": [{"scopeMetrics": [{"metrics": [{"name": "m", "gauge": {"dataPoints": [` + strings.Join(points, ",") + `]}}]}]}]}`
	status, text := n.try(time.Minute, http.MethodPost, "/v1/metrics", body, "Content-Type", "application/json", "X-Scope-OrgID", "greedy")
	require.Equal(n, http.StatusOK, status, text)
}

// attack sends one request, and may give up on it early. It returns the path and the status.
func (n *secNode) attack(ctx context.Context, h extreme.Hostile) string {
	now := time.Now()
	steps := h.Size(11_000)
	step := h.Size(600)
	form := url.Values{
		"start": {fmt.Sprint(now.Unix() - int64(steps*step))}, "end": {fmt.Sprint(now.Unix())}, "step": {fmt.Sprint(step)},
		"limit": {fmt.Sprint(h.Size(100_000))},
	}
	method, path, body := http.MethodPost, secLogQL, ""
	headers := []string{"X-Scope-OrgID", "greedy", "Content-Type", secForm}
	switch draw := h.IntN(100); {
	case draw < 40:
		path = h.Pick(secPromQL, secPromQL+"_range")
		form.Set("query", h.PromQL())
	case draw < 65:
		form.Set("query", h.Lines())
	case draw < 90:
		form.Set("query", h.LogMetric())
	case draw < 94:
		method, path, body = http.MethodPut, fmt.Sprint("/api/v1/rules/files/f", h.IntN(hostileClients)), h.RuleFile()
		headers = headers[:2]
	default:
		write := extreme.Write{Shape: extreme.AnyTimed(h.Rand).Name, Bytes: 4096 * h.Size(2000), Serial: h.IntN(1e6), Base: now}
		request, err := write.Request()
		if !assert.NoError(n, err) {
			return "none"
		}
		if request.Snappy {
			request.Body = snappy.Encode(nil, request.Body)
		}
		path, body = request.Path, string(request.Body)
		headers[3] = request.ContentType
	}
	ctx, cancel := context.WithTimeout(ctx, time.Duration(100*h.Size(50))*time.Millisecond)
	defer cancel()
	status, text := n.tryUntil(ctx, method, path, cmp.Or(body, form.Encode()), headers...)
	assert.NotEqual(n, http.StatusInternalServerError, status, "%s %.2000s: %s", path, form.Get("query"), text)
	return fmt.Sprint(path, " ", status)
}

func (n *secNode) requireQuietTenantIsServed(round int) {
	line := fmt.Sprint("round ", round, ".")
	status, text := n.push("quiet", []string{line})
	assert.Equal(n, http.StatusNoContent, status, "the quiet tenant's write: %s", text)
	status, text = n.query(20*time.Second, "quiet", secLogQL, secStream+` |= "`+line+`"`)
	assert.Contains(n, text, line, "the quiet tenant's search got %d", status)
	status, text = n.query(20*time.Second, "quiet", secPromQL, "sum(up)")
	assert.Equal(n, http.StatusOK, status, "the quiet tenant's query: %s", text)
}
