package main

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"pail/internal/inspect"
	"pail/lab/launch"
)

// boundedNode starts a node, and fails the test if it ever holds more than its --memory.
func (s *site) boundedNode(mebibytes int, args ...string) string {
	p, err := s.cluster.Add(s.Context(), launch.Both, append(args, "--memory", fmt.Sprint(mebibytes, "MiB"))...)
	require.NoError(s, err)
	s.Cleanup(func() {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.PID()))
		if found := regexp.MustCompile(`VmHWM:\s*(\d+) kB`).FindSubmatch(status); found != nil { // only Linux says
			peak, _ := strconv.Atoi(string(found[1]))
			s.Logf("the node's peak was %d MiB", peak>>10)
			assert.Less(s, peak>>10, mebibytes)
		}
	})
	return p.URL
}

// store sends a write until it is not told to try again.
func (s *site) store(url, body string, headers ...string) reply {
	for {
		if got := s.send(url, body, headers...); got.status != http.StatusTooManyRequests && got.status != http.StatusServiceUnavailable {
			return got
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// mergedInto waits until a signal's rows are all in at most so many blocks.
func (s *site) mergedInto(signal string, rows int64, most int) {
	require.EventuallyWithT(s, func(t *assert.CollectT) {
		var files inspect.FileList
		require.NoError(t, json.Unmarshal([]byte(s.pail("files", "--json")), &files))
		found, blocks := int64(0), 0
		for _, f := range files {
			if f.Signal == signal {
				found, blocks = found+f.Rows, blocks+1
			}
		}
		assert.Equal(t, rows, found)
		assert.LessOrEqual(t, blocks, most)
	}, 3*time.Minute, time.Second)
}

func TestLargeRowsAreFlushedAndMergedWithinTheMemory(t *testing.T) {
	s := newSite(t)
	node := s.boundedNode(512, "--compact-interval", "1s")
	noise := make([]byte, 100_000) // so that blocks are too large to merge as they come
	sendSpan := func(n, size int) reply {
		id := fmt.Sprintf("%016d", n)
		_, _ = rand.Read(noise) // it never fails
		start := "\x39" + string(binaryTime(s.epoch))
		span := nest(id, 1) + nest(id[8:], 2) + start + nest(nest("a", 1)+nest(string(noise)+strings.Repeat("x", size), 2, 7), 9)
		return s.store(node+"/v1/traces", nest(span, 1, 2, 2), "Content-Type", "application/x-protobuf")
	}
	assert.Contains(t, sendSpan(0, 30_000_000).body, "a span passes the limit of 4 MiB")
	const spans, lines = 300, 200
	for n := range spans {
		require.Equal(t, http.StatusOK, sendSpan(n+1, 4_000_000).status)
	}
	for n := range lines {
		line := "\x09" + string(binaryTime(s.epoch)) + nest(fmt.Sprint(n, strings.Repeat("x", 1_000_000)), 5, 1)
		require.Equal(t, http.StatusOK, s.store(node+"/v1/logs", nest(line, 1, 2, 2), "Content-Type", "application/x-protobuf").status)
	}
	s.mergedInto("traces", spans, 2)
	s.mergedInto("logs", lines, 2) // a large block is not rewritten for a small one, but one has 100 MB of lines
	s.pail("fsck")
}

func binaryTime(t time.Time) []byte {
	return binary.LittleEndian.AppendUint64(nil, uint64(t.UnixNano()))
}

func TestExpiredSamplesAreNotServedFromTheCache(t *testing.T) {
	s := newSite(t)
	node := s.serve("--compact-interval", "1s")
	count := func(tenant string) string {
		return s.ask(node+"/api/v1/", "sum(count_over_time(queue_depth[1h]))", 1, "X-Scope-OrgID", tenant).body
	}
	for _, tenant := range []string{"brief", "lasting"} {
		body := s.metrics(point{"a", -30 * time.Minute, 1}, point{"a", 0, 2})
		require.Equal(t, "{}", s.send(node+"/v1/metrics", body, "X-Scope-OrgID", tenant).body)
	}
	s.rowsInBlocks(map[string]int64{"metrics": 6}) // with a row of metadata each
	require.Contains(t, count("brief"), `"2"`)
	s.pail("retention", "--tenant", "brief", "1s", "--apply")
	s.rowsInBlocks(map[string]int64{"metrics": 3})
	assert.EventuallyWithT(t, func(t *assert.CollectT) { assert.Contains(t, count("brief"), `"result":[]`) }, 15*time.Second, 200*time.Millisecond)
	assert.Contains(t, count("lasting"), `"2"`)
}

// http2Streams returns what a client sends to open so many writes, whose bodies never come.
func http2Streams(count int, padding string) string {
	var sent, block bytes.Buffer
	sent.WriteString(http2.ClientPreface)
	frames, fields := http2.NewFramer(&sent, nil), hpack.NewEncoder(&block)
	_ = frames.WriteSettings() // a buffer does not fail
	for n := range count {
		block.Reset()
		for _, f := range [][2]string{{":method", "POST"}, {":scheme", "http"}, {":authority", "localhost"}, {":path", "/api/v1/query"}, {"content-type", "application/x-www-form-urlencoded"}, {"a", padding}} {
			_ = fields.WriteField(hpack.HeaderField{Name: f[0], Value: f[1]})
		}
		_ = frames.WriteHeaders(http2.HeadersFrameParam{StreamID: uint32(2*n + 1), BlockFragment: block.Bytes(), EndHeaders: true})
	}
	return sent.String()
}

func TestFloodsOfConnectionsLeaveRoomForPeers(t *testing.T) {
	for name, c := range map[string]struct {
		conns int
		text  string
		idle  bool
	}{
		"silent":          {3500, "", true},
		"kept alive":      {3500, "GET /ready HTTP/1.1\r\nHost: localhost\r\n\r\n", true},
		"posing as peers": {3500, "\xfa", true},
		"HTTP/2":          {1000, http2Streams(0, ""), true},
		"requests":        {3500, "POST /api/v1/query HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/x-www-form-urlencoded\r\nContent-Length: 9\r\n\r\n", false},
		"streams":         {200, http2Streams(250, strings.Repeat("x", 5000)), false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			node := s.boundedNode(256)
			require.Equal(t, "{}", s.send(node+"/v1/logs", s.logs("line")).body)
			floods.Lock() // this process's files are limited too
			defer floods.Unlock()
			conns := s.begin(node, c.conns, c.text)
			assert.Contains(t, s.pail("status", "--window", "100ms"), "from every node's meter", "a new peer gets in")
			if c.idle {
				require.NoError(t, conns[0].SetReadDeadline(time.Now().Add(5*time.Second)))
				_, err := io.Copy(io.Discard, conns[0])
				assert.NotErrorIs(t, err, os.ErrDeadlineExceeded, "the oldest has been closed")
				s.http.CloseIdleConnections()
				assert.Equal(t, "{}", s.send(node+"/v1/logs", s.logs("during")).body)
			}
			for _, conn := range conns {
				_ = conn.Close()
			}
			s.http.CloseIdleConnections()
			assert.Equal(t, "{}", s.store(node+"/v1/logs", s.logs("after")).body)
		})
	}
}

var floods sync.Mutex
