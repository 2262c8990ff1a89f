//go:build large

package main

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"pail/lab/known"
	"pail/lab/launch"
)

// SEC-4. The store asks for credentials, and the client has none.
func TestBugSecurityStrangersStayWithinTheMemory(t *testing.T) {
	if known.Bug(t, "SEC-4") {
		return
	}
	// Under 16 KiB of headers, each with a name of its own, and no end.
	headers := "GET /ready HTTP/1.1\r\nHost: a\r\n"
	for i := int64(0); len(headers) < 16_000; i++ {
		headers += strconv.FormatInt(i, 36) + ":\n"
	}
	// A peer's first byte, and a ClientHello of 64 KiB without its end.
	handshake := "\xfa"
	for record := range slices.Chunk(append([]byte{1, 0, 0xff, 0xff}, make([]byte, 65_000)...), 16<<10) {
		handshake += "\x16\x03\x01" + string([]byte{byte(len(record) >> 8), byte(len(record))}) + string(record)
	}
	for name, text := range map[string]string{"short headers": headers, "a peer's handshake": handshake} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.credential("a", "a", "admin")
			n := secStart(s, launch.Both, 256)
			for range 2700 {
				n.open(text)
			}
			n.watch(4 * time.Second)
			assert.LessOrEqual(t, n.peak.Load(), n.mebibytes, "MiB that the node held for as long as the connections were open")
		})
	}
}

// SEC-5.
func TestBugSecurityOneTenantsTailsLeaveOthersRoom(t *testing.T) {
	if known.Bug(t, "SEC-5") {
		return
	}
	s := newSite(t)
	greedy, other := s.credential("g", "greedy", "read"), s.credential("o", "other", "read,write")
	n := secStart(s, launch.Both, 256)
	tail := "GET /loki/api/v1/tail?query=" + url.QueryEscape(secStream) + " HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer " + greedy +
		"\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n"
	// The headers only save connections: about 1,180 plain tails do the same.
	tails := 0
	for headers := 200_000; headers > 0 && tails < 2000; {
		conn := n.open(tail + strings.Repeat("a:\n", headers-1) + "\r\n")
		require.NotNil(t, conn, "the node is gone")
		line, _ := bufio.NewReader(conn).ReadString('\n')
		if strings.Contains(line, "101") {
			tails++
		} else {
			headers /= 2
		}
	}
	secOthersAreServed(n, other, fmt.Sprint("while one tenant has ", tails, " live tails"))
}

// SEC-5. The store asks for credentials, and the client has none.
func TestBugSecurityAFewStrangersRequestsLeaveOthersRoom(t *testing.T) {
	if known.Bug(t, "SEC-5") {
		return
	}
	s := newSite(t)
	other := s.credential("o", "other", "read,write")
	n := secStart(s, launch.Both, 512)
	// The reply, a redirect, repeats the parameters. It is too long to be held back, so it first waits 30 s for the body.
	request := "GET //ready?" + strings.Repeat("a", 5000) + " HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\n"
	requests := 0
	for headers := 256_000; headers > 0; headers /= 4 {
		for range 5 {
			n.open(request + strings.Repeat("a:\n", headers) + "\r\n")
			requests++
			time.Sleep(100 * time.Millisecond)
		}
	}
	secOthersAreServed(n, other, fmt.Sprint("after ", requests, " requests without a credential"))
}

// SEC-4. The store asks for credentials, and the client has none. Each request is refused, but its body never comes.
func TestBugSecurityRefusedRequestsStayWithinTheMemory(t *testing.T) {
	if known.Bug(t, "SEC-4") {
		return
	}
	s := newSite(t)
	s.credential("a", "a", "admin")
	n := secStart(s, launch.Both, 1024)
	request := []byte("POST /v1/logs HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\n")
	for i := int64(0); len(request) < 1_000_000; i++ {
		request = append(strconv.AppendInt(request, i, 36), ":\n"...)
	}
	sent := 0
	for ; sent < 200 && n.open(string(request)+"\r\n") != nil; sent++ {
		time.Sleep(50 * time.Millisecond)
	}
	t.Log(sent, "requests were sent")
	n.watch(time.Second)
}

// SEC-4. The client has no credential, and never reads its socket.
func TestBugSecurityUnreadHTTP2RefusalsStayWithinTheMemory(t *testing.T) {
	if known.Bug(t, "SEC-4") {
		return
	}
	s := newSite(t)
	s.credential("a", "a", "admin")
	n := secStart(s, launch.Both, 512)
	var sent, block bytes.Buffer
	sent.WriteString(http2.ClientPreface)
	frames, fields, stream := http2.NewFramer(&sent, nil), hpack.NewEncoder(&block), uint32(1)
	_ = frames.WriteSettings() // a buffer does not fail
	request := func(method, path, padding string) {
		for _, f := range [][2]string{{":method", method}, {":scheme", "http"}, {":authority", "a"}, {":path", path}, {"content-type", "application/grpc"}, {"a", padding}} {
			_ = fields.WriteField(hpack.HeaderField{Name: f[0], Value: f[1]})
		}
		part := block.Next(16 << 10)
		_ = frames.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, BlockFragment: part, EndStream: true, EndHeaders: block.Len() == 0})
		for block.Len() > 0 {
			part = block.Next(16 << 10)
			_ = frames.WriteContinuation(stream, block.Len() == 0, part)
		}
		stream += 2
	}
	for range 80 { // their replies are redirects that repeat the parameters, and so fill the socket
		request("HEAD", "//ready?"+strings.Repeat("{", 60_000), "")
	}
	for range 170 {
		request("POST", "/opentelemetry.proto.collector.logs.v1.LogsService/Export", strings.Repeat("a", 60_000))
	}
	conns := 0
	for text := sent.String(); conns < 100 && n.open(text) != nil; conns++ {
	}
	t.Log(conns, "connections were opened")
	n.watch(time.Second)
}

// SEC-18. Every request is within its limits. The bound is that of boundedNode.
func TestBugSecurityOrdinaryRequestsTogetherStayWithinTheMemory(t *testing.T) {
	if known.Bug(t, "SEC-18") {
		return
	}
	n := secStart(newSite(t), launch.Both, 256, "--compact-interval", "2s")
	for range 2048 {
		n.open("GET /ready HTTP/1.1\r\nHost: localhost\r\n\r\n")
	}
	end := time.Now().Add(40 * time.Second)
	var asking sync.WaitGroup
	for i := range 6 {
		tenant, lines, noise := fmt.Sprint("t", i), make([]string, 4096), make([]byte, 750)
		for i := range lines {
			_, _ = rand.Read(noise) // it never fails
			lines[i] = base64.StdEncoding.EncodeToString(noise)
		}
		asking.Go(func() {
			for ; time.Now().Before(end); time.Sleep(time.Second) {
				n.push(tenant, lines)
			}
		})
		asking.Go(func() {
			for time.Now().Before(end) {
				if status, _ := n.query(20*time.Second, tenant, secLogQL, secStream, "limit", "2000"); status != http.StatusOK {
					time.Sleep(500 * time.Millisecond)
				}
			}
		})
	}
	asking.Wait()
	assert.LessOrEqual(t, n.peak.Load(), n.mebibytes, "MiB at the peak")
}
