//go:build large

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/lab/launch"
)

// These tests hold real nodes to promise 8. Any answer to a hostile request passes, a refusal too.
// While its bug is there a test takes up to 1.5 GiB, so run few at a time: -parallel 4.

// secNode is a node that is killed, as its container would be, once it is far past its --memory.
type secNode struct {
	*site
	process   *launch.Process
	url       string
	mebibytes int64
	peak      atomic.Int64 // in MiB
}

// secAllowed is what a node may reach, in MiB: half as much again as its --memory.
func (n *secNode) secAllowed() int64 { return n.mebibytes * 3 / 2 }

func secStart(s *site, role launch.Role, mebibytes int64, args ...string) *secNode {
	p, err := s.cluster.Add(s.Context(), role, append(args, "--memory", fmt.Sprint(mebibytes, "MiB"))...)
	require.NoError(s, err)
	n := &secNode{site: s, process: p, url: p.URL, mebibytes: mebibytes}
	var watching sync.WaitGroup
	s.Cleanup(watching.Wait)
	watching.Go(func() {
		for s.Context().Err() == nil {
			if peak, err := p.PeakRSS(); err == nil {
				n.peak.Store(max(n.peak.Load(), peak>>20))
				if peak>>20 > n.secAllowed() {
					p.Kill()
					return
				}
			}
			time.Sleep(5 * time.Millisecond)
		}
	})
	return n
}

// cpuIn returns how much CPU the node uses in the next while.
func (n *secNode) cpuIn(d time.Duration) time.Duration {
	before := launch.UsageOf(n.process).CPU
	time.Sleep(d)
	return launch.UsageOf(n.process).CPU - before
}

// watch waits for a while, or until the node has been killed, and fails the test if it has.
// It waits up to 15 s more while the node computes, since a refusal is no use if the work goes on behind it.
func (n *secNode) watch(d time.Duration) {
	n.Helper()
	for end := time.Now().Add(d); time.Now().Before(end) && n.peak.Load() <= n.secAllowed(); {
		time.Sleep(20 * time.Millisecond)
	}
	for end := time.Now().Add(15 * time.Second); n.cpuIn(500*time.Millisecond) > 100*time.Millisecond && time.Now().Before(end); {
	}
	if peak := n.peak.Load(); peak > n.secAllowed() {
		n.Errorf("a node with --memory %d MiB was killed at %d MiB", n.mebibytes, peak)
	} else {
		n.Logf("the peak was %d MiB of %d", peak, n.mebibytes)
	}
}

// try makes a request that may fail in any way. Headers are names and values in turn.
func (n *secNode) try(timeout time.Duration, method, path, body string, headers ...string) (status int, text string) {
	ctx, cancel := context.WithTimeout(n.Context(), timeout)
	defer cancel()
	return n.tryUntil(ctx, method, path, body, headers...)
}

func (n *secNode) tryUntil(ctx context.Context, method, path, body string, headers ...string) (status int, text string) {
	r, err := http.NewRequestWithContext(ctx, method, n.url+path, strings.NewReader(body))
	if err != nil {
		return 0, err.Error()
	}
	r.Header.Set("X-Read-Consistency", "strong")
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	got, err := http.DefaultClient.Do(r)
	if err != nil {
		return 0, fmt.Sprintf("%.300v", err)
	}
	defer func() { _ = got.Body.Close() }()
	start, _ := io.ReadAll(io.LimitReader(got.Body, 300))
	_, _ = io.Copy(io.Discard, got.Body)
	return got.StatusCode, string(start)
}

const secForm = "application/x-www-form-urlencoded"

func (n *secNode) query(timeout time.Duration, tenant, path, query string, more ...string) (status int, text string) {
	form := url.Values{"query": {query}}
	for i := 0; i < len(more); i += 2 {
		form.Set(more[i], more[i+1])
	}
	return n.try(timeout, http.MethodPost, path, form.Encode(), "Content-Type", secForm, "X-Scope-OrgID", tenant)
}

// push writes lines of the stream {service_name="a"}, which may have more labels, as names and values in turn.
func (n *secNode) push(tenant string, lines []string, labels ...string) (status int, text string) {
	stream, now := map[string]string{"service_name": "a"}, time.Now().UnixNano()
	for i := 0; i < len(labels); i += 2 {
		stream[labels[i]] = labels[i+1]
	}
	values := make([][2]string, len(lines))
	for i, line := range lines {
		values[i] = [2]string{strconv.FormatInt(now-int64(i), 10), line}
	}
	body, _ := json.Marshal(map[string]any{"streams": []any{map[string]any{"stream": stream, "values": values}}})
	return n.try(20*time.Second, http.MethodPost, "/loki/api/v1/push", string(body), "Content-Type", "application/json", "X-Scope-OrgID", tenant)
}

func (n *secNode) mustPush(tenant string, lines []string, labels ...string) {
	n.Helper()
	status, text := n.push(tenant, lines, labels...)
	require.Equal(n, http.StatusNoContent, status, text)
}

func (n *secNode) putRules(name, file string) (status int, text string) {
	return n.try(time.Minute, http.MethodPut, "/api/v1/rules/files/"+name, file)
}

// open sends some text on a new connection, and leaves it open. It returns nil if the node is gone.
func (n *secNode) open(text string) net.Conn {
	conn, err := net.Dial("tcp", strings.TrimPrefix(n.url, "http://"))
	if err != nil {
		return nil
	}
	n.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(10 * time.Second))
	_, _ = conn.Write([]byte(text)) // the node may hang up
	return conn
}

const (
	secPromQL = "/api/v1/query"
	secLogQL  = "/loki/api/v1/query_range"
	secStream = `{service_name="a"}`
)

// secGroups is a regular expression of 60 KB, with 45,000 of the 200,000 instructions that a query may have.
var secGroups = strings.Repeat("(.?)", 15_000)

// secSlowRegexp takes about half a minute for each megabyte of a, for each time that it is repeated.
const secSlowRegexp = "(?:a*){1000}"

func secOthersAreServed(n *secNode, secret, when string) {
	n.Helper()
	status, _ := n.try(10*time.Second, http.MethodPost, "/v1/logs", n.logs("line"), bearer(secret, "Content-Type", "application/json")...)
	assert.Equal(n, http.StatusOK, status, "another tenant's write, %s", when)
	status, _ = n.try(10*time.Second, http.MethodGet, secPromQL+"?query=up", "", bearer(secret)...)
	assert.Equal(n, http.StatusOK, status, "another tenant's read, %s", when)
}

func secList(count int, format string) string {
	items := make([]string, count)
	for i := range items {
		items[i] = strings.ReplaceAll(format, "#", strconv.FormatInt(int64(i), 36))
	}
	return strings.Join(items, ",")
}
