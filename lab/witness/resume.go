package main

import (
	"context"
	"encoding/json"
	"net/url"
	"strings"
	"time"
)

// resumer is a client of live tail that goes on from its cursors, as docs/logs.md says. It is owed every line, however
// late, whatever cuts it off. Its Tail starts with the first cursor, and is guarded by mu.
type resumer struct {
	*Tail
	cursor string
	groups map[json.Number]bool // that came before a cursor
}

func (t *Tail) beganBefore(_ *Book, _ int, w *Copy) bool { return w.Sent > t.Start }

// startResuming returns a function that gives the tail a minute to get what it lacks, and ends it.
func startResuming() (await func()) {
	r := &resumer{Tail: &Tail{Got: map[string]*Came{}}, cursor: "none", groups: map[json.Number]bool{}}
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		for d := newDice(9); r.Closed == "" && sleep(ctx, absence(d)); {
			r.connect(ctx, d)
		}
	}()
	return func() {
		for start := now(); r.lacksLines() && now()-start < 60_000; {
			time.Sleep(500 * time.Millisecond)
		}
		cancel()
		<-ended
		locked(func() { history.Resumed = r.Tail })
	}
}

// absence is sometimes long while the load lasts, so that the tail has much to catch up with.
func absence(d dice) (pause time.Duration) {
	pause = 200 * time.Millisecond
	locked(func() {
		if d.oneIn(12) && history.End == 0 {
			pause = d.between(0, 45*time.Second)
		}
	})
	return pause
}

func (r *resumer) lacksLines() (lacks bool) {
	locked(func() {
		history.eachOwed(r.beganBefore, func(b *Book, i, lines int) {
			lacks = lacks || r.Closed == "" && r.linesOf(b, i) < lines
		})
	})
	return lacks
}

// connect follows one node for up to 40 s. It may hang up after a few messages, and so in the middle of a catch-up.
func (r *resumer) connect(ctx context.Context, d dice) {
	ctx, hangUp := context.WithTimeout(ctx, 40*time.Second)
	defer hangUp()
	n := anyNode(d)
	left := pick(d, 2, 3, 10, 1000, 1000)
	var unconfirmed []tailMessage
	query := url.Values{"query": {`{b=~".+"}`}, "start": {nano(now())}, "cursor": {r.cursor}}
	status, reason := tailMessages(ctx, n, "keep", query, func(m tailMessage) {
		if ctx.Err() != nil {
			return
		}
		unconfirmed = append(unconfirmed, m)
		if m.Cursor != "" {
			if !lying("gap") || !d.oneIn(20) {
				locked(func() { r.keep(unconfirmed) })
			}
			r.cursor = m.Cursor
			unconfirmed = nil
		}
		if left--; left == 0 {
			hangUp()
		}
	})
	if status == 101 {
		count("times that a tail went on from its cursor")
	}
	locked(func() {
		r.Node = n.i
		r.Done = now()
		if status == 400 {
			r.Closed = "status 400"
		} else if strings.Contains(reason, "gap") {
			r.Closed = reason
		}
	})
}

// keep takes the lines before a cursor, but for those whose groups came before an earlier one.
func (r *resumer) keep(messages []tailMessage) {
	if r.Start == 0 {
		r.Start = now()
	}
	var fresh []json.Number
	for _, m := range messages {
		for _, s := range m.Streams {
			for i, v := range s.Values {
				if !r.groups[s.Groups[i]] {
					r.note(v[1].(string))
					fresh = append(fresh, s.Groups[i])
				}
			}
		}
	}
	for _, group := range fresh {
		r.groups[group] = true
	}
}
