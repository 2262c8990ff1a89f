package client

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"pail/internal/export"
)

// Selection names rows to export.
type Selection struct {
	Signal Signal
	// Selector is a PromQL selector, a LogQL log query, or TraceQL that judges single spans.
	Selector string
	// The rows are from Start up to but without End. A zero time is no bound.
	Start, End time.Time
	// KeepGoing lets an export that loses its snapshot go on at a newer one. No row is then repeated, and none is left out unless it is
	// deleted meanwhile. It is off because rows that arrive meanwhile may be in the export too, even half of a write.
	// Turn it on for an export that lasts too long to hold one snapshot. See journal/export.md.
	KeepGoing bool
}

// Exported sums up an export.
type Exported struct {
	Rows int64
	// Snapshots is 1 unless the export kept going.
	Snapshots int
}

// Export writes all the rows of a selection, as of one snapshot that has every acknowledged write, as lines of JSON.
// It retries only until it has written something. After an error, what it has written lacks the last line, so no import takes it.
func (c *Client) Export(ctx context.Context, s Selection, to io.Writer) (done Exported, err error) {
	params := url.Values{"signal": {s.Signal.String()}, "query": {s.Selector}, "keep_going": {strconv.FormatBool(s.KeepGoing)}}
	for name, t := range map[string]time.Time{"start": s.Start, "end": s.End} {
		if !t.IsZero() {
			params.Set(name, stamp(t))
		}
	}
	r := request{method: http.MethodGet, path: "/api/v1/export?" + params.Encode(), header: c.readHeader(s.Signal), timeout: exportTimeout, signal: s.Signal}
	r.stream = func(reply io.Reader) error {
		out, begun := bufio.NewWriterSize(to, 64<<10), false
		end, err := export.Read(reply, func(_ export.Header, line []byte, _ bool) error {
			begun = true
			_, _ = out.Write(line) // its error is kept
			return out.WriteByte('\n')
		})
		if err == nil {
			err = out.Flush()
		} else if errors.Is(err, export.ErrCut) {
			_ = out.Flush() // so that what was written says what it is
		}
		if done = (Exported{end.Rows, end.Snapshots}); err != nil && begun {
			return final{err}
		}
		return err
	}
	_, err = c.do(ctx, r)
	return done, err
}

// exportTimeout adds to that of a read the time for which an export may try to keep going.
const exportTimeout = readTimeout + 80*time.Second

// WriteJSON stores a Loki push for Logs, or else an OTLP export request. Unlike the other writes, it takes its Idempotency-Key,
// which may be empty, from its caller. So two equal calls are a write and its retry. If some rows are refused, the Error has the status 400.
func (c *Client) WriteJSON(ctx context.Context, s Signal, key string, body []byte) error {
	if s == Logs {
		_, err := c.writeAs(ctx, s, pushPath, jsonType, key, body)
		return err
	}
	text, err := c.writeAs(ctx, s, otlpPaths[s], jsonType, key, body)
	if err != nil {
		return err
	}
	var reply struct {
		PartialSuccess struct {
			RejectedSpans, RejectedDataPoints json.Number
			ErrorMessage                      string
		}
	}
	if err := json.Unmarshal(text, &reply); err != nil {
		return fmt.Errorf("decode the reply to %s: %w", otlpPaths[s], err)
	}
	switch partial := reply.PartialSuccess; {
	case strings.Trim(string(partial.RejectedSpans+partial.RejectedDataPoints), "0") != "":
		return &Error{Status: http.StatusBadRequest, Message: "some rows are refused, and the others are stored: " + partial.ErrorMessage}
	case partial.ErrorMessage != "":
		c.config.Warn(ctx, partial.ErrorMessage)
	}
	return nil
}
