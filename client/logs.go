package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"

	"pail/internal/base/recent"
)

const (
	pingEvery = 10 * time.Second
	noCursor  = "none"
	// leastAttempts is how often Follow tries one step, however long each try lasts. Nodes may die during one or two.
	leastAttempts = 5
)

// stream is lines with the same labels, as a push has them.
type stream struct {
	Labels map[string]string `json:"stream"`
	Values [][2]string       `json:"values"`
}

// foundStream is a stream in an answer.
type foundStream struct {
	Labels map[string]string `json:"stream"`
	Values []foundLine
	// Groups, in a tail, has a number for each value. A write's retry has the same numbers.
	Groups []uint64
}

type foundLine struct {
	nanos, text string
	beside      struct{ StructuredMetadata, Parsed map[string]string }
}

func (l *foundLine) UnmarshalJSON(text []byte) error {
	return json.Unmarshal(text, &[]any{&l.nanos, &l.text, &l.beside})
}

// logsHeader asks for a line's own labels beside it. Else lines of one time whose levels differ would be in different streams, and lose their order.
func (c *Client) logsHeader() http.Header {
	h := c.readHeader(Logs)
	h.Set("X-Loki-Response-Encoding-Flags", "categorize-labels")
	return h
}

// linesOf returns the lines of streams, oldest first. Those of one time keep their order.
func linesOf(streams []foundStream) (lines []Line) {
	for _, s := range streams {
		for _, v := range s.Values {
			nanos, _ := strconv.ParseInt(v.nanos, 10, 64) // a node sends only numbers
			labels := map[string]string{}
			for _, some := range []map[string]string{s.Labels, v.beside.StructuredMetadata, v.beside.Parsed} {
				maps.Copy(labels, some)
			}
			lines = append(lines, Line{time.Unix(0, nanos), labels, v.text})
		}
	}
	slices.SortStableFunc(lines, func(a, b Line) int { return a.Time.Compare(b.Time) })
	return lines
}

// Logs returns, oldest first, the last limit lines from start until end that match a LogQL query.
func (c *Client) Logs(ctx context.Context, query string, start, end time.Time, limit int) ([]Line, error) {
	params := url.Values{"query": {query}, "start": {stamp(start)}, "end": {stamp(end)}, "limit": {strconv.Itoa(limit)}}
	r, err := getDataWith[result](ctx, c, Logs, "/loki/api/v1/query_range", params, c.logsHeader())
	if err != nil {
		return nil, err
	} else if r.ResultType != "streams" {
		return nil, errors.New("the query gives samples, not lines")
	}
	var streams []foundStream
	err = json.Unmarshal(r.Result, &streams)
	for _, s := range streams {
		slices.Reverse(s.Values) // they come newest first
	}
	return linesOf(streams), err
}

// Follow passes to each the last limit lines since start that match a LogQL query, and then every
// new one as it is committed, until ctx ends or there is an error. If its node fails, it goes on at
// another from the same commit, however long it reaches none. If it cannot do so without a gap, it returns an error.
// So it does if one connection after another ends before it has got any further, for RetryFor and at least five times.
func (c *Client) Follow(ctx context.Context, query string, start time.Time, limit int, each func(Line) error) error {
	f := &follower{each: each, cursor: noCursor}
	for {
		conn, err := c.dial(ctx, url.Values{"query": {query}, "start": {stamp(start)}, "limit": {strconv.Itoa(limit)}, "cursor": {f.cursor}})
		if err == nil {
			node := c.node.Load()
			err = f.receive(ctx, conn)
			c.node.CompareAndSwap(node, node+1)
		} else if _, again := retryable(err); again && f.cursor != noCursor {
			c.config.Warn(ctx, "the tail reaches no node, and goes on trying: "+err.Error())
			err = nil // only this call has the cursor, so it outlasts any outage
		}
		if err != nil {
			return err
		}
		if f.failures >= leastAttempts && time.Since(f.firstFailure) > c.config.RetryFor {
			return fmt.Errorf("gave up after %d connections that ended before the tail got any further: %w", f.failures, f.lastFailure)
		}
		select {
		case <-time.After(minBackoff):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (c *Client) dial(ctx context.Context, params url.Values) (conn *websocket.Conn, err error) {
	options := &websocket.DialOptions{HTTPClient: c.config.HTTP, HTTPHeader: c.logsHeader()}
	err = c.retry(ctx, func(base string) (err error) {
		ctx, cancel := context.WithTimeout(ctx, readTimeout)
		defer cancel()
		var reply *http.Response
		if conn, reply, err = websocket.Dial(ctx, base+"/loki/api/v1/tail?"+params.Encode(), options); err != nil && reply != nil {
			body, _ := io.ReadAll(reply.Body) // Dial has read it into memory
			return refusalOf(reply, body)
		}
		return err
	})
	return conn, err
}

// follower is what Follow keeps from one connection to the next.
type follower struct {
	each   func(Line) error
	cursor string
	// passed is the last groups that were passed on. A new node may take their retries for new lines.
	passed recent.Set
	// failures counts the connections in a row that have got no further.
	failures     int
	firstFailure time.Time
	lastFailure  error
}

// receive returns nil when the connection is lost or the node cannot read, and an error if another would do no better.
// It passes lines on only once it has the cursor that follows them, so that none comes again.
func (f *follower) receive(ctx context.Context, conn *websocket.Conn) error {
	defer func() { _ = conn.CloseNow() }()
	var heard atomic.Bool
	var watcher sync.WaitGroup
	defer watcher.Wait()
	watching, stop := context.WithCancel(ctx)
	defer stop()
	watcher.Go(func() { closeIfSilent(watching, conn, &heard) })
	conn.SetReadLimit(-1)
	from := f.cursor
	idle := false // a cursor is the last that has come
	var streams []foundStream
	for {
		message, begun, err := readMessage(ctx, conn, &heard)
		idle = idle && !begun
		if closed, ok := errors.AsType[websocket.CloseError](err); ok && closed.Code == websocket.StatusPolicyViolation {
			return fmt.Errorf("the node ended the tail: %s", closed.Reason)
		} else if err != nil {
			f.noteEnd(err, f.cursor != from || idle && websocket.CloseStatus(err) != websocket.StatusInternalError)
			return ctx.Err()
		}
		if message.Unavailable && f.cursor != noCursor {
			f.failures = 0 // an outage is waited out, however long
			return nil
		}
		streams = append(streams, message.Streams...)
		if message.More {
			continue
		}
		if message.Cursor == "" {
			return errors.New("the node's tail has no cursors, and could miss lines: upgrade the node")
		}
		if err := f.pass(streams); err != nil {
			return err
		}
		f.cursor = message.Cursor
		streams = nil
		idle = true
	}
}

// noteEnd counts a connection that has ended as a failure, unless it got further or had nothing to bring.
func (f *follower) noteEnd(err error, served bool) {
	if served {
		f.failures = 0
		return
	}
	if f.failures == 0 {
		f.firstFailure = time.Now()
	}
	f.failures++
	f.lastFailure = err
}

type tailMessage struct {
	Streams     []foundStream
	Cursor      string
	More        bool
	Unavailable bool
}

// readMessage sets heard as the message arrives, and reports whether any of it has.
func readMessage(ctx context.Context, conn *websocket.Conn, heard *atomic.Bool) (message tailMessage, begun bool, err error) {
	_, r, err := conn.Reader(ctx)
	if err != nil {
		return message, false, err
	}
	text, err := io.ReadAll(progress{r, func() { heard.Store(true) }})
	if err == nil {
		err = json.Unmarshal(text, &message)
	}
	return message, true, err
}

// pass passes on the lines of groups that are new.
func (f *follower) pass(streams []foundStream) error {
	fresh := make([]foundStream, len(streams))
	for i, s := range streams {
		fresh[i].Labels = s.Labels
		for j, value := range s.Values {
			if j >= len(s.Groups) || !f.passed.Has(s.Groups[j]) {
				fresh[i].Values = append(fresh[i].Values, value)
			}
		}
	}
	for _, s := range streams {
		for _, group := range s.Groups {
			f.passed.Add(group)
		}
	}
	for _, l := range linesOf(fresh) {
		if err := f.each(l); err != nil {
			return err
		}
	}
	return nil
}

// closeIfSilent closes conn once its node neither answers nor sends. A pong may be late behind lines.
func closeIfSilent(ctx context.Context, conn *websocket.Conn, heard *atomic.Bool) {
	for alive := true; alive && ctx.Err() == nil; {
		heard.Store(false)
		interval, cancel := context.WithTimeout(ctx, pingEvery)
		alive = conn.Ping(interval) == nil || heard.Load()
		if alive {
			<-interval.Done()
		}
		cancel()
	}
	_ = conn.CloseNow()
}
