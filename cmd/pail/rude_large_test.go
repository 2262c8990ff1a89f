//go:build large

package main

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/coder/websocket"
	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"

	"pail/lab/extreme"
)

// rudeClient sends what attack does not: the other reads, tails, and writes in every protocol, over
// both versions of HTTP. It may stop halfway through a request, or not read the reply, and go on to the next.
type rudeClient struct {
	*secNode
	h            extreme.Hostile
	http1, http2 *http.Client
	lingering    sync.WaitGroup
}

func newRudeClient(n *secNode, h extreme.Hostile) *rudeClient {
	var onlyHTTP2 http.Protocols
	onlyHTTP2.SetUnencryptedHTTP2(true)
	return &rudeClient{
		secNode: n,
		h:       h,
		http1:   &http.Client{Transport: &http.Transport{}},
		http2:   &http.Client{Transport: &http.Transport{Protocols: &onlyHTTP2, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 64 << 10}}},
	}
}

type rudeRequest struct {
	method, path string
	query        url.Values
	header       http.Header
	body         []byte
}

var idInPath = regexp.MustCompile(`eeeeeeee\w+|\w+/values`)

// attack sends one request. It returns the kind of request and the status.
func (c *rudeClient) attack(ctx context.Context) string {
	now := time.Now()
	r := rudeRequest{method: http.MethodGet, header: http.Header{"X-Scope-Orgid": {"greedy"}}}
	r.header.Set("X-Read-Consistency", c.h.Pick("strong", "bounded", "any"))
	switch draw := c.h.IntN(100); {
	case draw < 10:
		return fmt.Sprint("tail ", c.tail(ctx, r.header, c.h.Tail(now)))
	case draw < 30:
		r.path, r.query = c.h.Traces(now)
	case draw < 55:
		r.path, r.query = c.h.Listing(now)
	case draw < 65:
		r.path = secLogQL
		r.query = url.Values{"query": {c.h.Lines()}, "limit": {fmt.Sprint(c.h.Size(5000))}}
	case draw < 75:
		r.path = secPromQL + "_range"
		r.query = url.Values{"query": {c.h.PromQL()}, "start": {fmt.Sprint(now.Unix() - int64(c.h.Size(11_000)))}, "end": {fmt.Sprint(now.Unix())}, "step": {"1"}}
	default:
		c.makeWrite(&r, now)
	}
	if form := r.query.Encode(); len(form) > 4096 && strings.Contains(r.path, "/v1/") {
		r.method = http.MethodPost
		r.header.Set("Content-Type", secForm)
		r.body = []byte(form)
		r.query = nil
	}
	return fmt.Sprint(idInPath.ReplaceAllString(r.path, "*"), " ", r.header.Get("Content-Type") == "application/json", " ", c.send(ctx, r))
}

var grpcMethods = map[string]string{
	"/v1/metrics": "/opentelemetry.proto.collector.metrics.v1.MetricsService/Export",
	"/v1/logs":    "/opentelemetry.proto.collector.logs.v1.LogsService/Export",
	"/v1/traces":  "/opentelemetry.proto.collector.trace.v1.TraceService/Export",
}

func (c *rudeClient) makeWrite(r *rudeRequest, now time.Time) {
	write, err := c.h.AnyWrite(now)
	assert.NoError(c, err)
	r.method = http.MethodPost
	r.path = write.Path
	r.header.Set("Content-Type", write.ContentType)
	r.header.Set("X-Write-Mode", c.h.Pick("strict", "buffered"))
	if c.h.IntN(4) == 0 {
		r.header.Set("Idempotency-Key", fmt.Sprint(c.h.Uint64()))
	}
	if write.Snappy {
		r.body = snappy.Encode(nil, write.Body)
		return
	}
	encoding := c.h.Pick("", "gzip", "zstd")
	r.body = compressed(encoding, write.Body)
	method := grpcMethods[r.path]
	if method == "" || write.ContentType == "application/json" || c.h.IntN(2) == 0 {
		r.header.Set("Content-Encoding", encoding)
		return
	}
	r.path = method
	r.header.Set("Content-Type", "application/grpc")
	r.header.Set("Grpc-Encoding", encoding)
	isCompressed := byte(min(len(encoding), 1))
	r.body = append(binary.BigEndian.AppendUint32([]byte{isCompressed}, uint32(len(r.body))), r.body...)
}

func compressed(encoding string, body []byte) []byte {
	switch encoding {
	case "zstd":
		return zstd.EncodeTo(nil, body)
	case "gzip":
		var out bytes.Buffer
		w, _ := gzip.NewWriterLevel(&out, gzip.BestSpeed) // the level is valid, and a buffer takes all
		_, _ = w.Write(body)
		_ = w.Close()
		return out.Bytes()
	}
	return body
}

// stalled is the rest of a body that never comes.
type stalled struct{ ctx context.Context }

func (s stalled) Read([]byte) (int, error) {
	<-s.ctx.Done()
	return 0, s.ctx.Err()
}

func (c *rudeClient) send(ctx context.Context, r rudeRequest) (status int) {
	client := c.http1
	if c.h.IntN(2) == 0 || r.header.Get("Content-Type") == "application/grpc" {
		client = c.http2
	}
	ctx, leave := context.WithCancel(ctx)
	request, err := http.NewRequestWithContext(ctx, r.method, c.url+r.path+"?"+r.query.Encode(), bytes.NewReader(r.body))
	assert.NoError(c, err)
	request.Header = r.header
	if len(r.body) > 0 && c.h.IntN(8) == 0 {
		part := bytes.NewReader(r.body[:len(r.body)-c.h.Size(len(r.body))])
		request.Body = io.NopCloser(io.MultiReader(part, stalled{ctx}))
		c.linger(leave, func() {
			if reply, err := client.Do(request); err == nil {
				_ = reply.Body.Close()
			}
		})
		return 0
	}
	timeout := time.AfterFunc(time.Duration(100*c.h.Size(50))*time.Millisecond, leave)
	defer timeout.Stop()
	reply, err := client.Do(request)
	if err != nil {
		leave()
		return 0
	}
	start, _ := io.ReadAll(io.LimitReader(reply.Body, 300))
	assert.NotEqual(c, http.StatusInternalServerError, reply.StatusCode, "%s %.2000s: %s", r.path, r.query.Encode(), start)
	assert.NotEqual(c, "13", reply.Header.Get("Grpc-Status"), "%s: %s", r.path, reply.Header.Get("Grpc-Message"))
	if c.h.IntN(3) == 0 {
		c.linger(leave, func() {
			<-ctx.Done()
			_ = reply.Body.Close()
		})
		return reply.StatusCode
	}
	_, _ = io.Copy(io.Discard, reply.Body)
	_ = reply.Body.Close()
	leave()
	return reply.StatusCode
}

// linger runs a request in the background, and leaves it after up to 45 s, which is longer than the node waits for a client.
func (c *rudeClient) linger(leave func(), run func()) {
	timeout := time.AfterFunc(time.Duration(c.h.Size(45))*time.Second, leave)
	c.lingering.Go(func() {
		defer leave()
		defer timeout.Stop()
		run()
	})
}

// tail opens a live tail, and reads all of it or nothing.
func (c *rudeClient) tail(ctx context.Context, header http.Header, form url.Values) (status int) {
	ctx, leave := context.WithCancel(ctx)
	timeout := time.AfterFunc(5*time.Second, leave)
	defer timeout.Stop()
	conn, reply, err := websocket.Dial(ctx, c.url+"/loki/api/v1/tail?"+form.Encode(), &websocket.DialOptions{HTTPClient: c.http1, HTTPHeader: header}) //nolint:bodyclose // Dial does
	if reply != nil {
		status = reply.StatusCode
	}
	assert.NotEqual(c, http.StatusInternalServerError, status, "a tail of %.2000s", form.Get("query"))
	if err != nil {
		leave()
		return status
	}
	conn.SetReadLimit(-1)
	reads := c.h.IntN(2) == 0
	c.linger(leave, func() {
		defer func() { _ = conn.CloseNow() }()
		for reads {
			_, message, err := conn.Reader(ctx)
			if err != nil {
				assert.NotEqual(c, websocket.StatusInternalError, websocket.CloseStatus(err), "a tail of %.2000s: %v", form.Get("query"), err)
				return
			}
			_, _ = io.Copy(io.Discard, message)
		}
		<-ctx.Done()
	})
	return status
}

// leave waits for the requests that linger, whose context must have ended.
func (c *rudeClient) leave() {
	c.lingering.Wait()
	c.http1.CloseIdleConnections()
	c.http2.CloseIdleConnections()
}
