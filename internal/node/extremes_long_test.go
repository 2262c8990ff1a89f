//go:build long

package node_test

import (
	"cmp"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/lab/launch"
	"pail/lab/launch/launchtest"
)

func TestMain(m *testing.M) { launchtest.Main(m) }

// timeCap is of CPU, for one request.
const timeCap = 20 * time.Second

// Each family has a real node of its own, which gets one request at a time. It may refuse them, but must not
// end, panic, answer 500, or pass a cap.
func TestLongEveryRouteBearsItsLargestWidestAndDeepestInput(t *testing.T) {
	patterns := patternsByFamily(t)
	for i, f := range routeFamilies {
		require.NotEmpty(t, patterns[i], f.routes)
		slices.Sort(patterns[i])
		t.Run(strings.ReplaceAll(patterns[i][0], "/", " "), func(t *testing.T) {
			t.Parallel()
			n := startCapped(t)
			for _, pattern := range patterns[i] {
				f.inputs(t, pattern, func(in input) { n.try(pattern, in) })
			}
			n.try("GET /ready", input{name: "afterwards", plain: true})
			peak, _ := n.PeakRSS() // try has read it
			t.Logf("%d routes, %d requests, at most %d MiB; the dearest took %s: %s", len(patterns[i]), n.requests, peak>>20, n.most, n.dearest)
		})
	}
}

// capped is a node whose use of memory and time is checked after each request.
type capped struct {
	*launch.Process
	t        *testing.T
	client   http.Client
	requests int
	most     time.Duration
	dearest  string
}

func startCapped(t *testing.T) *capped {
	cluster := launchtest.Start(t, launch.Config{Combined: 1, Memory: memoryCap, NodeArgs: []string{"--flush-interval", "10ms"}, NodeEnv: []string{"GOMAXPROCS=2"}})
	n := &capped{Process: cluster.Nodes()[0], t: t, client: http.Client{Timeout: 5 * timeCap, Transport: new(http.Transport)}}
	for name, signal := range otlpSignals {
		n.try("POST /v1/"+name, input{name: "a first row", plain: true, header: typed(asProtobuf), body: signal.protobuf(1, "")})
	}
	return n
}

// try sends a request. A plain one is sent again with extremes of what every route reads.
func (n *capped) try(pattern string, in input) {
	n.send(pattern, in)
	if !in.plain {
		return
	}
	for _, name := range []string{"X-Commit-Token", "X-Scope-OrgID", "Authorization", "Content-Encoding", "Accept", "Idempotency-Key"} {
		header := http.Header{name: {times("a,b|", 15_000)}, "Content-Type": in.header["Content-Type"]}
		n.send(pattern, input{name: "a long " + name, query: in.query, body: in.body, header: header})
	}
	if wildcard.MatchString(pattern) {
		n.send(pattern, input{name: "a long path", wildcard: times("a", 30_000), query: in.query, body: in.body, header: in.header})
	}
}

func (n *capped) send(pattern string, in input) {
	what := pattern + " with " + in.name
	before := launch.UsageOf(n.Process).CPU
	status, text, err := n.exchange(pattern, in)
	took := launch.UsageOf(n.Process).CPU - before
	n.requests++
	if took > n.most {
		n.most, n.dearest = took, what
	}
	peak, ended := n.PeakRSS()
	require.NoError(n.t, ended, what)
	require.LessOrEqual(n.t, peak, int64(memoryCap), what)
	require.Less(n.t, took, timeCap, what)
	if err != nil { // the node may hang up on a request that it refuses before its end
		require.False(n.t, in.plain || strings.Contains(err.Error(), "Client.Timeout"), "%s: %.200s", what, err)
		return
	}
	assert.NotEqual(n.t, http.StatusInternalServerError, status, "%s: %s", what, text)
	if in.plain {
		assert.True(n.t, status/100 == 2 || status == http.StatusNotFound, "%s: %d %s", what, status, text)
	}
}

func (n *capped) exchange(pattern string, in input) (status int, text []byte, err error) {
	method, path, _ := strings.Cut(pattern, " ")
	path = strings.TrimSuffix(wildcard.ReplaceAllLiteralString(path, cmp.Or(in.wildcard, someTrace)), "{$}")
	r, err := http.NewRequestWithContext(n.t.Context(), method, n.URL+path+"?"+in.query, strings.NewReader(in.body))
	require.NoError(n.t, err)
	r.Header = in.header
	reply, err := n.client.Do(r)
	if err != nil {
		return 0, nil, err
	}
	defer func() { _ = reply.Body.Close() }()
	if reply.StatusCode == http.StatusSwitchingProtocols {
		return http.StatusOK, nil, nil
	}
	if text, err = io.ReadAll(io.LimitReader(reply.Body, 200)); err == nil {
		_, err = io.Copy(io.Discard, reply.Body)
	}
	return reply.StatusCode, text, err
}
