package loki_test

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/access"
	"pail/internal/api"
	"pail/internal/base/refusal"
	"pail/internal/signal"
	"pail/internal/store/bucket"
)

// oneCore shares a core evenly among its reads, each of which needs it for a second.
type oneCore struct {
	api.Backend
	core chan struct{}
}

func (b *oneCore) Read(ctx context.Context, q signal.Query, run func(context.Context, signal.Scanner) error) ([]string, error) {
	for range 10 {
		select {
		case b.core <- struct{}{}:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		time.Sleep(time.Second / 10)
		<-b.core
	}
	return b.Backend.Read(ctx, q, run)
}

func TestTailsThatAllResumeAtOnceGetOnAsFastAsTheNodeCanServeThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newReadFixture()
		cursor := f.store.Scanner(api.DefaultTenant).(signal.History).Now()
		node := &oneCore{Backend: f.server.Backend, core: make(chan struct{}, 1)}
		f.server.Backend = node
		began := time.Now()
		var tails sync.WaitGroup
		var served atomic.Int64
		for range 100 {
			tails.Go(func() {
				for time.Since(began) < 2*time.Minute {
					// The poll comes before the websocket, which this request does not ask for.
					if status, _ := f.ask(http.MethodGet, "tail", `query={app="a"}`, "cursor="+string(cursor)); status == http.StatusUpgradeRequired {
						served.Add(1)
						return
					}
					time.Sleep(time.Second)
				}
			})
		}
		tails.Wait()
		require.EqualValues(t, 100, served.Load())
	})
}

// slowReads takes some time for each read.
type slowReads struct {
	api.Backend
	takes time.Duration
}

func (b slowReads) Read(ctx context.Context, q signal.Query, run func(context.Context, signal.Scanner) error) ([]string, error) {
	time.Sleep(b.takes)
	return b.Backend.Read(ctx, q, run)
}

func TestATailThatIsRevokedWhileItWaitsForATurnReadsNothing(t *testing.T) {
	const secret = "pail_0123456789abcdefghij"
	synctest.Test(t, func(t *testing.T) {
		client := bucket.NewClient(bucket.NewMemory(), bucket.ClientOptions{})
		defer client.Close()
		_, err := access.Change(t.Context(), client, func(p *access.Policy) error {
			return p.Add("viewer", api.DefaultTenant, access.Read, secret)
		})
		require.NoError(t, err)
		f := newReadFixture()
		f.server.Guard, err = access.Open(t.Context(), client, true, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		go f.server.Guard.Run(t.Context())
		f.server.Backend = slowReads{f.server.Backend, 2 * access.PollInterval}
		cursor := f.store.Scanner(api.DefaultTenant).(signal.History).Now()
		resume := func() int {
			status, _ := f.ask(http.MethodGet, "tail", `query={app="a"}`, "cursor="+string(cursor), "Authorization:Bearer "+secret)
			return status
		}

		var tails sync.WaitGroup
		defer tails.Wait()
		for range 4 {
			tails.Go(func() { assert.Equal(t, http.StatusUpgradeRequired, resume()) })
		}
		synctest.Wait()
		tails.Go(func() { assert.Equal(t, http.StatusUnauthorized, resume()) })
		synctest.Wait()
		_, err = access.Change(t.Context(), client, func(p *access.Policy) error {
			p.Remove("viewer")
			return nil
		})
		require.NoError(t, err)
	})
}

// pipes is a listener whose connections are in memory.
type pipes struct {
	net.Listener
	accepted chan net.Conn
}

func (p pipes) Accept() (net.Conn, error) {
	if conn, open := <-p.accepted; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (p pipes) Close() error {
	close(p.accepted)
	return nil
}

func (p pipes) dial(context.Context, string, string) (net.Conn, error) {
	near, far := net.Pipe()
	p.accepted <- far
	return near, nil
}

func (l *liveTail) serveInMemory() pipes {
	listener := pipes{accepted: make(chan net.Conn)}
	server := &http.Server{Handler: l.server, ReadHeaderTimeout: time.Minute}
	go func() { _ = server.Serve(listener) }()
	l.t.Cleanup(func() { _ = server.Close() })
	return listener
}

func (l *liveTail) openInMemory() {
	client := &http.Client{Transport: &http.Transport{DialContext: l.serveInMemory().dial}}
	var err error
	l.conn, _, err = websocket.Dial(l.t.Context(), "http://node/loki/api/v1/tail?query="+url.QueryEscape(`{app="a"}`), &websocket.DialOptions{HTTPClient: client})
	require.NoError(l.t, err)
	l.t.Cleanup(func() { _ = l.conn.CloseNow() })
}

// stuckReads never answers a strong read. Another fails if a time is sent to it, after that time.
type stuckReads struct {
	api.Backend
	failAfter chan time.Duration
}

func (b stuckReads) Read(ctx context.Context, q signal.Query, run func(context.Context, signal.Scanner) error) ([]string, error) {
	if q.Consistency == signal.Strong {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	select {
	case wait := <-b.failAfter:
		time.Sleep(wait)
		return nil, refusal.Unavailable.Errorf("try again")
	default:
		return b.Backend.Read(ctx, q, run)
	}
}

// startStuckTails starts a tail a second. Each resumes again and again, and all its polls run out of time.
func (l *liveTail) startStuckTails(count int) {
	cursor := l.store.Scanner(api.DefaultTenant).(signal.History).Now()
	var tails sync.WaitGroup
	l.t.Cleanup(tails.Wait)
	for range count {
		tails.Go(func() {
			for l.t.Context().Err() == nil {
				l.ask(http.MethodGet, "tail", `query={app="a"}`, "cursor="+string(cursor), "X-Read-Consistency:strong")
				time.Sleep(pollPause)
			}
		})
		time.Sleep(time.Second)
	}
}

const pollPause = 500 * time.Millisecond

func TestATailThatHasFailedOnceGoesOnBesideTailsThatAreStuck(t *testing.T) {
	for failAfter, within := range map[time.Duration]time.Duration{0: time.Second, 5 * time.Second: time.Minute} {
		t.Run(failAfter.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { tailBesideStuckOnes(t, failAfter, within) })
		})
	}
}

func tailBesideStuckOnes(t *testing.T, failAfter, within time.Duration) {
	l := liveTail{readFixture: newReadFixture(), t: t}
	node := stuckReads{l.server.Backend, make(chan time.Duration, 1)}
	l.server.Backend = node
	l.startStuckTails(25)
	l.write("one", 0, "first")
	l.openInMemory()
	l.until("first")

	node.failAfter <- failAfter
	time.Sleep(pollPause + failAfter + time.Millisecond)
	l.write("one", 0, "second")
	written := time.Now()
	l.until("second")
	require.LessOrEqual(t, time.Since(written), within)
}
