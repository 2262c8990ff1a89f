package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"pail/internal/base/recent"
)

const pingEvery = 10 * time.Second

// stream is lines with the same labels, as Loki's API has them.
type stream struct {
	Labels map[string]string `json:"stream"`
	Values [][2]string       `json:"values"`
	// Groups, in a tail, has a number for each value. A write's retry has the same numbers.
	Groups []uint64 `json:"groups,omitempty"`
}

// linesOf returns the lines of streams, oldest first.
func linesOf(streams []stream) (lines []Line) {
	for _, s := range streams {
		for _, v := range s.Values {
			nanos, _ := strconv.ParseInt(v[0], 10, 64) // a node sends only numbers
			lines = append(lines, Line{time.Unix(0, nanos), s.Labels, v[1]})
		}
	}
	slices.SortStableFunc(lines, func(a, b Line) int { return a.Time.Compare(b.Time) })
	return lines
}

// Logs returns, oldest first, the last limit lines from start until end that match a LogQL query.
func (c *Client) Logs(ctx context.Context, query string, start, end time.Time, limit int) ([]Line, error) {
	params := url.Values{"query": {query}, "start": {stamp(start)}, "end": {stamp(end)}, "limit": {strconv.Itoa(limit)}}
	r, err := getData[result](ctx, c, Logs, "/loki/api/v1/query_range", params)
	if err != nil {
		return nil, err
	} else if r.ResultType != "streams" {
		return nil, errors.New("the query gives samples, not lines")
	}
	var streams []stream
	err = json.Unmarshal(r.Result, &streams)
	return linesOf(streams), err
}

// Follow passes to each the last limit lines since start that match a LogQL query, and then every
// new one as it is committed, until ctx ends or there is an error. If its node fails, it goes on at
// another from the same commit. If it cannot do so without a gap, it returns an error.
func (c *Client) Follow(ctx context.Context, query string, start time.Time, limit int, each func(Line) error) error {
	f := &follower{each: each, cursor: "none"}
	for {
		conn, err := c.dial(ctx, url.Values{"query": {query}, "start": {stamp(start)}, "limit": {strconv.Itoa(limit)}, "cursor": {f.cursor}})
		if err != nil {
			return err
		}
		if err := f.receive(ctx, conn); err != nil {
			return err
		}
		select {
		case <-time.After(minBackoff):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (c *Client) dial(ctx context.Context, params url.Values) (conn *websocket.Conn, err error) {
	options := &websocket.DialOptions{HTTPClient: c.config.HTTP, HTTPHeader: c.readHeader(Logs)}
	err = c.retry(ctx, func(base string) (err error) {
		ctx, cancel := context.WithTimeout(ctx, readTimeout)
		defer cancel()
		var reply *http.Response
		if conn, reply, err = websocket.Dial(ctx, base+"/loki/api/v1/tail?"+params.Encode(), options); err != nil && reply != nil {
			body, _ := io.ReadAll(reply.Body) // Dial has read it into memory
			return refusalOfTail(reply, body)
		}
		return err
	})
	return conn, err
}

// unknownCursor is what a node says of a cursor that it cannot read.
const unknownCursor = "the cursor is not one that a tail has sent"

// refusalOfTail has another node tried if one cannot read the cursor. That came from a node, so this one is of an older build.
func refusalOfTail(reply *http.Response, body []byte) error {
	refused := refusalOf(reply, body)
	if strings.Contains(refused.Message, unknownCursor) {
		return errors.New("the node cannot go on from the cursor of a newer build: upgrade the node")
	}
	return refused
}

// follower is what Follow keeps from one connection to the next.
type follower struct {
	each   func(Line) error
	cursor string
	// passed is the last groups that were passed on. A new node may take their retries for new lines.
	passed recent.Set
}

// receive returns nil when the connection is lost, and an error if another would do no better.
// It passes lines on only once it has the cursor that follows them, so that none comes again.
func (f *follower) receive(ctx context.Context, conn *websocket.Conn) error {
	defer func() { _ = conn.CloseNow() }()
	go closeIfSilent(ctx, conn)
	conn.SetReadLimit(-1)
	var streams []stream
	for {
		var message struct {
			Streams []stream
			Cursor  string
			More    bool
		}
		err := wsjson.Read(ctx, conn, &message)
		if closed, ok := errors.AsType[websocket.CloseError](err); ok && closed.Code == websocket.StatusPolicyViolation {
			return fmt.Errorf("the node ended the tail: %s", closed.Reason)
		} else if err != nil {
			return ctx.Err()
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
	}
}

// pass passes on the lines of groups that are new.
func (f *follower) pass(streams []stream) error {
	fresh := make([]stream, len(streams))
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

// closeIfSilent closes conn once its node stops answering, and ends if conn is closed.
func closeIfSilent(ctx context.Context, conn *websocket.Conn) {
	for err := error(nil); err == nil; {
		interval, cancel := context.WithTimeout(ctx, pingEvery)
		if err = conn.Ping(interval); err == nil {
			<-interval.Done()
		}
		cancel()
	}
	_ = conn.CloseNow()
}
