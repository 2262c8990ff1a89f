package loki

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/coder/websocket"

	"pail/internal/api"
	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/logs/logql"
	"pail/internal/sched"
	"pail/internal/signal"
)

const (
	pollEvery      = 500 * time.Millisecond
	pingEvery      = 20 * time.Second
	repeatEvery    = 5 * time.Second  // the cursor, since a browser sees no pings
	tailTimeout    = 30 * time.Second // of a poll, or for the client to read a window
	outageAfter    = 10 * time.Second // of failed polls, so that a stall of the bucket moves no client
	maxDelayFor    = 5                // seconds
	entriesAtOnce  = 100
	maxCloseReason = 123 // bytes, by the protocol
)

// firstCursor is what a client sends for a cursor if it wants them, and has none yet.
const firstCursor = "none"

// tailer sends one client the new lines of its query.
type tailer struct {
	*call
	follower *logql.Follower
	delay    time.Duration
	turns    *turns
	lagging  bool   // so its next poll may be large, and needs a turn
	place    *place // in the queue for that, or nil
	// tooLong is the size of the step that the last poll had no time for, or zero.
	tooLong int
	// failing is when the polls that have failed in a row began, or zero.
	failing time.Time
	// A resumable tail tells its client the cursors, and the group of each line.
	resumable bool
	told      signal.Cursor
	toldAt    time.Time
	waiting   []*polled // oldest first
}

// polled is the entries of one poll that are yet to be sent, and their memory.
type polled struct {
	entries []logql.Entry
	at      time.Time
	unsent  sched.Unsent
}

func newTailer(c *call, turns *turns) *tailer {
	q := c.logQuery(c.get("query"))
	if c.snapshot.Across != nil {
		c.fail(refusal.Invalid.Errorf("a live tail cannot span several tenants: name one in %s", api.HeaderTenant))
	}
	c.narrow(q)
	cursor := c.get("cursor")
	delay := c.count("delay_for", 0)
	if delay > maxDelayFor {
		c.wrong("delay_for", "at most 5")
	}
	if delay > 0 && cursor != "" {
		c.wrong("delay_for", "0 if there is a cursor")
	}
	c.snapshot.Payer = sched.TailsOf(c.snapshot.Tenant)
	t := &tailer{call: c, delay: time.Duration(delay) * time.Second, turns: turns, resumable: cursor != ""}
	if cursor == "" || cursor == firstCursor {
		t.follower = logql.Follow(q, c.time("start", max(c.now-c.duration("since", time.Hour), 0)), c.limit("limit", 100))
	} else {
		t.follower = logql.Resume(q, signal.Cursor(cursor))
		t.lagging = true
	}
	return t
}

// tail polls once before it accepts the websocket, so that most errors get a status.
func tail(s *api.Server, turns *turns, w http.ResponseWriter, r *http.Request) {
	t := newTailer(newCall(s, w, r), turns)
	defer t.leaveQueue()
	defer t.free()
	if t.err == nil {
		t.err = t.poll(r.Context())
	}
	if t.err != nil && t.tooLong == 0 { // a new request would begin with that step again
		api.Fail(w, t.err)
		return
	}
	conn, err := websocket.Accept(w, r, &websocket.AcceptOptions{Subprotocols: []string{api.Subprotocol}})
	if err != nil {
		return // Accept has answered
	}
	err = t.run(conn.CloseRead(r.Context()), conn)
	t.free() // closing may wait for the client
	status, reason := websocket.StatusPolicyViolation, err.Error()
	if refusal.Of(err).Retryable() {
		status = websocket.StatusTryAgainLater
	} else if refusal.Of(err) == refusal.Bug {
		status = websocket.StatusInternalError
	}
	_ = conn.Close(status, strings.ToValidUTF8(reason[:min(len(reason), maxCloseReason)], "")) // the client may be gone
}

func (t *tailer) free() {
	for _, p := range t.waiting {
		p.unsent.Free()
	}
}

func (t *tailer) memoryAwaited() bool {
	return slices.ContainsFunc(t.waiting, func(p *polled) bool { return p.unsent.Awaited() })
}

// authorize fails once the credential has been revoked.
func (t *tailer) authorize() error {
	return t.server.Reauthorize(t.request, t.snapshot)
}

func (t *tailer) awaitTurn(ctx context.Context) error {
	if t.place == nil {
		t.place = t.turns.join(t.snapshot.Tenant)
	}
	return t.place.wait(ctx)
}

func (t *tailer) leaveQueue() {
	if t.place != nil {
		t.turns.leave(t.place)
		t.place = nil
	}
}

func (t *tailer) poll(ctx context.Context) (err error) {
	if t.lagging {
		if err := t.awaitTurn(ctx); err != nil {
			return cmp.Or(t.authorize(), err)
		}
		defer t.leaveQueue()
	}
	if err := t.authorize(); err != nil {
		return err
	}
	p := &polled{at: time.Now()}
	t.waiting = append(t.waiting, p)
	ctx = p.unsent.Context(ctx)
	if t.tooLong != 1 { // a step that cannot be made smaller gets the time of any query, which refuses it if that is not enough
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, tailTimeout)
		defer cancel()
	}
	p.entries, err = t.follower.Poll(ctx, func(ctx context.Context, run func(context.Context, logql.Reader) error) error {
		_, err := t.server.Backend.Read(ctx, t.snapshot, func(ctx context.Context, s signal.Scanner) error {
			return run(ctx, t.reader(s))
		})
		return err
	}, p.at.UnixNano())
	if t.follower.HasBegun() && refusal.Of(err) == refusal.Damaged { // it keeps its place, and learns after the repair if there is a gap
		err = refusal.Unavailable.Errorf("%w", err)
	}
	t.tooLong = 0
	if err != nil && refusal.Of(err).Retryable() && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		t.tooLong = t.follower.FailedStep()
	}
	slow := time.Since(p.at) > pollEvery // quick polls do not crowd each other, or they would not be quick
	t.lagging = slow && (err != nil || t.follower.Behind())
	return err
}

// run goes on through errors that may pass, and returns the first that will not.
func (t *tailer) run(ctx context.Context, conn *websocket.Conn) (err error) {
	defer round.Catch(&err)
	client := &pacer{conn: conn, authorize: t.authorize, awaited: t.memoryAwaited, answered: time.Now()}
	for {
		if err := t.sendDue(ctx, client); err != nil {
			return err
		}
		if time.Since(client.answered) > pingEvery {
			if err := client.ping(ctx); err != nil {
				return err
			}
		}
		pause := pollEvery
		if err == nil && t.follower.Behind() {
			pause = 0
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(pause):
		}
		began := time.Now()
		err = t.poll(ctx)
		if err != nil && !refusal.Of(err).Retryable() {
			return err
		}
		if t.noteOutage(began, err) && t.resumable {
			if err := sendUnavailable(ctx, client); err != nil {
				return err
			}
		}
	}
}

// noteOutage takes the end of each poll, and reports whether the node has been unable to read for another outageAfter.
// It is not so while the tail awaits its turn or has a smaller step to try, which a new request would begin anew.
func (t *tailer) noteOutage(began time.Time, err error) bool {
	if err == nil {
		t.failing = time.Time{}
		return false
	}
	if t.failing.IsZero() {
		t.failing = began
	}
	gettingOn := refusal.Of(err) == refusal.Busy || t.tooLong != 0 || t.follower.FailedStep() > 1
	if gettingOn || time.Since(t.failing) < outageAfter {
		return false
	}
	t.failing = time.Now()
	return true
}

// sendUnavailable tells the client that another node may do better. The tail stays open, for one that would rather wait.
func sendUnavailable(ctx context.Context, client *pacer) error {
	to := client.begin(ctx)
	defer to.end()
	if err := json.NewEncoder(to).Encode(map[string]any{"streams": []any{}, "more": true, "unavailable": true}); err != nil {
		return err
	}
	return to.endMessage()
}

// sendDue sends, oldest first, the entries that have waited for the delay since their own time or since they were found.
func (t *tailer) sendDue(ctx context.Context, client *pacer) error {
	horizon := time.Now().Add(-t.delay)
	var due []logql.Entry
	for _, p := range t.waiting {
		n := len(p.entries)
		if t.delay > 0 && p.at.After(horizon) {
			n = sort.Search(n, func(i int) bool { return p.entries[i].Time > horizon.UnixNano() })
		}
		due = append(due, p.entries[:n]...)
		p.entries = p.entries[n:]
	}
	slices.SortStableFunc(due, func(a, b logql.Entry) int { return cmp.Compare(a.Time, b.Time) })
	err := t.send(ctx, client, due)
	t.waiting = slices.DeleteFunc(t.waiting, func(p *polled) bool {
		if len(p.entries) == 0 {
			p.unsent.Free()
		}
		return len(p.entries) == 0
	})
	return err
}

func (t *tailer) send(ctx context.Context, client *pacer, entries []logql.Entry) error {
	to := client.begin(ctx)
	defer to.end()
	for some := range slices.Chunk(entries, entriesAtOnce) {
		if err := t.sendLines(to, some); err != nil {
			return err
		}
	}
	cursor := t.follower.Cursor()
	if !t.resumable || cursor == "" {
		return nil
	}
	if cursor == t.told && len(entries) == 0 && (time.Since(t.toldAt) < repeatEvery || !t.failing.IsZero()) {
		return nil
	}
	t.told = cursor
	t.toldAt = time.Now()
	if err := json.NewEncoder(to).Encode(map[string]any{"streams": []any{}, "cursor": cursor}); err != nil {
		return err
	}
	return to.endMessage()
}

func (t *tailer) sendLines(to *transfer, entries []logql.Entry) error {
	flags := encodingFlags(t.request)
	w := api.NewJSONWriter(to)
	w.Raw("{")
	writeFlags(w, flags)
	w.Raw(`"streams":`)
	streams{entries: entries, categorize: flags != nil, groups: t.resumable}.write(w)
	if t.resumable {
		w.Raw(`,"more":true`) // until the cursor
	}
	w.Raw("}")
	if err := w.Flush(); err != nil {
		return err
	}
	return to.endMessage()
}
