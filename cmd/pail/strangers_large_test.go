//go:build large

package main

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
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

	"pail/lab/launch"
)

// The store asks for credentials, and the client has none.
func TestStrangersStayWithinTheMemory(t *testing.T) {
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

func TestOneTenantsTailsLeaveOthersRoom(t *testing.T) {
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

// The store asks for credentials, and the client has none.
func TestAFewStrangersRequestsLeaveOthersRoom(t *testing.T) {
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

// The store asks for credentials, and the client has none. Each request is refused, but its body never comes.
func TestRefusedRequestsStayWithinTheMemory(t *testing.T) {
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

// The client has no credential, and never reads its socket.
func TestUnreadHTTP2RefusalsStayWithinTheMemory(t *testing.T) {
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

// rawHTTP2 returns what a client sends that opens so many streams, all alike, and lets no body of a reply through.
func rawHTTP2(first []string, streams int, path string, headers ...string) string {
	var sent, block bytes.Buffer
	sent.WriteString(http2.ClientPreface)
	frames := http2.NewFramer(&sent, nil)
	fields := hpack.NewEncoder(&block)
	_ = frames.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}) // a buffer does not fail
	for n := range streams {
		all := append([]string{":method", "GET", ":scheme", "http", ":authority", "localhost", ":path", path}, headers...)
		if n == 0 {
			all = append(all[:8], first...)
		}
		for field := range slices.Chunk(all, 2) {
			_ = fields.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
		}
		_ = frames.WriteHeaders(http2.HeadersFrameParam{StreamID: uint32(2*n + 1), BlockFragment: block.Next(block.Len()), EndStream: true, EndHeaders: true})
	}
	return sent.String()
}

// The HTTP/2 server refuses a request with the header Upgrade by itself, so no handler sees it. Each has 60 KB of cookies, in a few bytes.
func TestHTTP2StreamsThatNobodyReadsStayWithinTheMemory(t *testing.T) {
	unhandled := append(slices.Repeat([]string{"cookie", strings.Repeat("c", 3000)}, 20), "upgrade", "x")
	for name, text := range map[string]func(secret string) string{
		"a stranger's, without a handler": func(string) string { return rawHTTP2(nil, 250, "/ready", unhandled...) },
		"a tenant's, without a handler": func(secret string) string {
			return rawHTTP2([]string{"authorization", "Bearer " + secret}, 250, "/ready", unhandled...)
		},
		"the page, compressed": func(string) string { return rawHTTP2(nil, 250, "/", "accept-encoding", "gzip") },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			greedy := s.credential("g", "greedy", "read")
			other := s.credential("o", "other", "read,write")
			n := secStart(s, launch.Both, 256)
			for range 100 {
				n.open(text(greedy))
			}
			n.watch(4 * time.Second)
			assert.LessOrEqual(t, n.peak.Load(), n.mebibytes)
			secOthersAreServed(n, other, "beside them")
		})
	}
}

// Each of the client's writes comes on a new connection, and waits a little before its headers, as over a network.
func TestClientsAndPeersGetInDuringAFloodOfStrangers(t *testing.T) {
	const get = "GET /ready HTTP/1.1\r\nHost: a\r\n"
	for name, text := range map[string]string{
		"silent":          "",
		"posing as peers": "\xfa",
		"short headers":   get + strings.Repeat("a:\n", 1500),
		"long headers":    get + strings.Repeat("a:\n", 100_000),
		"no body":         get + "Content-Length: 1\r\n\r\n",
		"streams":         http2Streams(20, "x"),
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			secret := s.credential("o", "other", "read,write")
			n := secStart(s, launch.Both, 256)
			floods.Lock() // this process's files are limited too
			defer floods.Unlock()
			ctx, stop := context.WithCancel(t.Context())
			var flooding sync.WaitGroup
			defer flooding.Wait()
			defer stop()
			flooding.Go(func() { floodUntil(ctx, n.url, text) })
			time.Sleep(time.Second)
			for range 5 {
				conn := n.open("")
				require.NotNil(t, conn)
				time.Sleep(20 * time.Millisecond)
				body := s.logs("line")
				_, _ = fmt.Fprintf(conn, "POST /v1/logs HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", secret, len(body), body)
				line, err := bufio.NewReader(conn).ReadString('\n')
				require.NoError(t, err)
				assert.Contains(t, line, "200")
			}
			assert.Contains(t, s.pail("status", "--window", "100ms"), "from every node's meter", "a new peer gets in")
			assert.LessOrEqual(t, n.peak.Load(), n.mebibytes)
		})
	}
}

// floodUntil opens connections as fast as it can, and keeps the last 3,000.
func floodUntil(ctx context.Context, node, text string) {
	var conns []net.Conn
	for ctx.Err() == nil {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", strings.TrimPrefix(node, "http://"))
		if err != nil {
			continue
		}
		_ = conn.SetDeadline(time.Now().Add(time.Second))
		_, _ = conn.Write([]byte(text)) // the node may hang up
		conns = append(conns, conn)
		if len(conns) > 3000 {
			_ = conns[0].Close()
			conns = conns[1:]
			time.Sleep(time.Second / 2000) // or it would fill the kernel's queue, of which no program knows
		}
	}
	for _, conn := range conns {
		_ = conn.Close()
	}
}

func TestHundredsOfClientsThatComeAtOnceAreAllServed(t *testing.T) {
	for name, c := range map[string]struct {
		clients   int
		mebibytes int64
		http2     bool
	}{"HTTP/1": {900, 512, false}, "HTTP/2": {300, 1024, true}} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			n := secStart(s, launch.Both, c.mebibytes)
			floods.Lock() // this process's files are limited too
			defer floods.Unlock()
			var clients sync.WaitGroup
			for i := range c.clients {
				transport := &http.Transport{Protocols: new(http.Protocols)}
				transport.Protocols.SetHTTP1(!c.http2)
				transport.Protocols.SetUnencryptedHTTP2(c.http2)
				defer transport.CloseIdleConnections()
				clients.Go(func() {
					for round := range 3 {
						reply, err := (&http.Client{Transport: transport}).Post(n.url+"/v1/logs", "application/json", strings.NewReader(s.logs(fmt.Sprint(i, " ", round))))
						if assert.NoError(t, err) {
							said, _ := io.ReadAll(reply.Body)
							assert.NoError(t, reply.Body.Close())
							if reply.StatusCode != http.StatusOK { // the cores may be short
								assert.Equal(t, http.StatusServiceUnavailable, reply.StatusCode, "%s", said)
								assert.Regexp(t, "CPU|memory|writes faster|not keeping up", string(said), "only a want of room may refuse it")
							}
						}
					}
				})
			}
			clients.Wait()
		})
	}
}
