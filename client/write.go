package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

const (
	jsonType     = "application/json"
	protobufType = "application/x-protobuf"
	pushPath     = "/loki/api/v1/push"
)

// Signal is a kind of row.
type Signal uint8

// The signals.
const (
	Metrics Signal = iota
	Logs
	Traces
	signals
)

func (s Signal) String() string { return [signals]string{"metrics", "logs", "traces"}[s] }

var otlpPaths = [signals]string{"/v1/metrics", "/v1/logs", "/v1/traces"}

// Line is one log line.
type Line struct {
	Time   time.Time         `json:"time"`
	Labels map[string]string `json:"labels"`
	Text   string            `json:"line"`
}

// write gives each call a key of its own, so that two equal calls are two writes and a retry is none.
func (c *Client) write(ctx context.Context, s Signal, path, contentType string, body []byte) ([]byte, error) {
	return c.writeAs(ctx, s, path, contentType, rand.Text(), body)
}

func (c *Client) writeAs(ctx context.Context, s Signal, path, contentType, key string, body []byte) ([]byte, error) {
	h := c.header()
	h.Set("Content-Type", contentType)
	if key != "" {
		h.Set("Idempotency-Key", key)
	}
	return c.do(ctx, request{method: http.MethodPost, path: path, header: h, body: body, timeout: writeTimeout, signal: s, isWrite: true})
}

// WriteOTLP stores an OTLP export request, given as protobuf, and returns once it
// is durable. If some rows are invalid, or pass the series limit, it stores the others and returns an error.
func (c *Client) WriteOTLP(ctx context.Context, s Signal, protobuf []byte) error {
	reply, err := c.write(ctx, s, otlpPaths[s], protobufType, protobuf)
	partial := field(reply, 1)
	if err != nil || len(partial) == 0 {
		return err
	}
	if rejected, _ := protowire.ConsumeVarint(rawField(partial, 1, protowire.VarintType)); rejected > 0 {
		return fmt.Errorf("some rows are refused, and the others are stored: %s", field(partial, 2))
	}
	c.config.Warn(ctx, string(field(partial, 2)))
	return nil
}

// WriteRemote is WriteOTLP for a request of Prometheus's remote write, compressed with snappy.
func (c *Client) WriteRemote(ctx context.Context, compressed []byte) error {
	_, err := c.write(ctx, Metrics, "/api/v1/write", protobufType, compressed)
	return err
}

// WriteLogs is WriteOTLP for plain lines. A line without a time is given the present.
func (c *Client) WriteLogs(ctx context.Context, lines ...Line) error {
	streams, now := make([]stream, len(lines)), time.Now()
	for i, l := range lines {
		if l.Time.IsZero() {
			l.Time = now
		}
		if !time.Unix(0, l.Time.UnixNano()).Equal(l.Time) {
			return fmt.Errorf("no line is stored, since one has a time in the year %d: is it in the wrong unit?", l.Time.Year())
		}
		streams[i] = stream{Labels: l.Labels, Values: [][2]string{{strconv.FormatInt(l.Time.UnixNano(), 10), l.Text}}}
	}
	body, err := json.Marshal(map[string]any{"streams": streams})
	if err == nil {
		_, err = c.write(ctx, Logs, pushPath, jsonType, body)
	}
	return err
}

// field returns a protobuf message's field of bytes, or nil.
func field(message []byte, number protowire.Number) []byte {
	value, _ := protowire.ConsumeBytes(rawField(message, number, protowire.BytesType))
	return value
}

// rawField returns what follows a field's tag, or nil.
func rawField(message []byte, number protowire.Number, wanted protowire.Type) []byte {
	for {
		n, kind, length := protowire.ConsumeField(message)
		if length < 0 {
			return nil
		} else if n == number && kind == wanted {
			return message[protowire.SizeTag(n):]
		}
		message = message[length:]
	}
}

// messageIn finds the explanation in a refusal, whichever protocol it is in.
func messageIn(contentType string, body []byte) string {
	var reply struct {
		Error  string
		Errors []struct{ Msg string }
	}
	if contentType == protobufType {
		return string(field(body, 2))
	} else if json.Unmarshal(body, &reply) == nil && len(reply.Errors) > 0 {
		return reply.Errors[0].Msg
	}
	return cmp.Or(reply.Error, strings.TrimSpace(string(body)))
}
