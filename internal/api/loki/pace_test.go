package loki_test

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"pail/client"
	"pail/internal/access"
	"pail/internal/api"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/store/bucket"
)

const (
	linkRate   = 20_000 // bytes a second
	burstLines = 4000   // of 500 bytes, so they take the link 100 s
)

// slowLink returns a client that receives at linkRate, through a proxy that queues so many pieces of 4 KiB.
func (l *liveTail) slowLink(queued int) (_ *http.Client, dials *atomic.Int64) {
	node := l.serveInMemory()
	dials = new(atomic.Int64)
	var proxy sync.WaitGroup
	l.t.Cleanup(proxy.Wait)
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		dials.Add(1)
		far, err := node.dial(ctx, network, address)
		near, mine := net.Pipe()
		queue := make(chan []byte, queued)
		proxy.Go(func() {
			_, _ = io.Copy(far, mine)
			_ = far.Close()
		})
		proxy.Go(func() {
			defer close(queue)
			for {
				piece := make([]byte, 4<<10)
				n, err := far.Read(piece)
				if err != nil {
					return
				}
				queue <- piece[:n]
			}
		})
		proxy.Go(func() {
			for piece := range queue {
				if _, err := mine.Write(piece); err == nil {
					time.Sleep(time.Duration(len(piece)) * time.Second / linkRate)
				}
			}
			_ = mine.Close()
		})
		return near, err
	}
	return &http.Client{Transport: &http.Transport{DialContext: dial}}, dials
}

func (l *liveTail) openThrough(link *http.Client, params string, header http.Header) {
	var err error
	l.conn, _, err = websocket.Dial(l.t.Context(), "http://node/loki/api/v1/tail?query="+url.QueryEscape(`{app="a"}`)+params, &websocket.DialOptions{HTTPClient: link, HTTPHeader: header})
	require.NoError(l.t, err)
	l.conn.SetReadLimit(-1)
	l.t.Cleanup(func() { _ = l.conn.CloseNow() })
}

// openWithBurst opens a tail on a slow link, whose first poll has a whole burst.
func (l *liveTail) openWithBurst(header http.Header) {
	l.writeBurst(burstLines)
	link, _ := l.slowLink(1000)
	l.openThrough(link, fmt.Sprint("&limit=", burstLines), header)
}

// writeBurst commits 2 MB in so many lines.
func (l *liveTail) writeBurst(lines int) {
	values := make([]string, lines)
	for i := range values {
		values[i] = fmt.Sprintf(`["%d", "%s"]`, time.Now().UnixNano()+int64(i), strings.Repeat("x", burstLines*500/lines))
	}
	l.load(l.t, `{"streams": [{"stream": {"app": "a"}, "values": [`+strings.Join(values, ",")+`]}]}`)
}

// end reads until the tail ends, and returns why.
func (l *liveTail) end() error {
	ctx, cancel := context.WithTimeout(l.t.Context(), 5*time.Minute)
	defer cancel()
	for {
		if _, _, err := l.conn.Read(ctx); err != nil {
			return err
		}
	}
}

func TestFollowGetsALargeStepThroughASlowLink(t *testing.T) {
	for name, c := range map[string]struct{ queued, lines int }{
		"a short queue":          {1, burstLines},
		"a queue that holds all": {1000, burstLines},
		"one message has it all": {1, 20},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { followThroughSlowLink(t, c.queued, c.lines) })
		})
	}
}

func followThroughSlowLink(t *testing.T, queued, lines int) {
	l := liveTail{readFixture: newReadFixture(), t: t}
	link, dials := l.slowLink(queued)
	c, err := client.New(client.Config{URLs: []string{"http://node"}, HTTP: link})
	require.NoError(t, err)
	l.write("one", 0, "first")
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	seen := 0
	err = c.Follow(ctx, `{app="a"}`, time.Now().Add(-time.Hour), 100, func(line client.Line) error {
		seen++
		switch {
		case line.Text == "first":
			l.writeBurst(lines)
		case line.Text == "last":
			return io.EOF
		case seen == 1+lines:
			l.write("one", 0, "last")
		}
		return nil
	})
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, lines+2, seen)
	require.EqualValues(t, 1, dials.Load())
}

// heavyReads has each read keep a twelfth of the memory for its answer.
type heavyReads struct {
	api.Backend
	scheduler *sched.Scheduler
}

func (b heavyReads) Read(ctx context.Context, q signal.Query, run func(context.Context, signal.Scanner) error) ([]string, error) {
	_, task := b.scheduler.Start(ctx, sched.LongRead, cmp.Or(q.Payer, q.Tenant))
	defer task.Finish(ctx)
	if err := task.Retry(ctx, func() error { return task.Charge(b.scheduler.TaskBytes() / 2) }); err != nil {
		return nil, err
	}
	return b.Backend.Read(ctx, q, run)
}

// openOnFullNode returns a function that waits, for a tenant, for the memory that the tail's first poll holds.
func (l *liveTail) openOnFullNode() (await func(tenant string) time.Duration) {
	const memory = 256 << 20
	scheduler := sched.New(sched.Config{Cores: 1, Memory: memory})
	l.server.Backend = heavyReads{l.server.Backend, scheduler}
	l.openWithBurst(nil)
	scheduler.Account("tails").Add(memory/4*3/8*7 - scheduler.TaskBytes()/4*3)
	return func(tenant string) time.Duration {
		began := time.Now()
		ctx, task := scheduler.Start(l.t.Context(), sched.ShortRead, tenant)
		defer task.End()
		require.NoError(l.t, task.Reserve(ctx, scheduler.TaskBytes()/3))
		return time.Since(began)
	}
}

func TestATailWhoseClientHasStoppedReadingFreesItsMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := liveTail{readFixture: newReadFixture(), t: t}
		await := l.openOnFullNode()
		require.Equal(t, 30*time.Second, await("other"))
	})
}

func TestAQueryDoesNotQueueBehindTheSlowTailsOfItsTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := liveTail{readFixture: newReadFixture(), t: t}
		scheduler := sched.New(sched.Config{Cores: 1, Memory: 256 << 20})
		l.server.Backend = heavyReads{l.server.Backend, scheduler}
		l.writeBurst(burstLines)
		for range 6 { // five have room, and one may run without
			link, _ := l.slowLink(1000)
			slow := liveTail{readFixture: l.readFixture, t: t}
			slow.openThrough(link, fmt.Sprint("&limit=", burstLines), nil)
		}
		var further sync.WaitGroup
		defer further.Wait()
		further.Go(func() { l.ask(http.MethodGet, "tail", `query={app="a"}`) })
		synctest.Wait()
		require.True(t, scheduler.MemoryAwaited())

		began := time.Now()
		status, _ := l.ask(http.MethodGet, "query_range", `query={app="a"}`)
		require.Equal(t, http.StatusOK, status)
		require.Zero(t, time.Since(began))
	})
}

func TestASlowTailGivesWayToAllThatWaitForMemoryButItsTenantsTails(t *testing.T) {
	for tenant, givesWay := range map[string]bool{"other": true, api.DefaultTenant: true, sched.TailsOf(api.DefaultTenant): false} {
		t.Run(tenant, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l := liveTail{readFixture: newReadFixture(), t: t}
				await := l.openOnFullNode()
				ended := make(chan error, 1)
				go func() { ended <- l.end() }()
				waited := await(tenant)
				if !givesWay {
					require.Greater(t, waited, time.Minute)
					require.ErrorIs(t, <-ended, context.DeadlineExceeded)
					return
				}
				require.Less(t, waited, time.Minute)
				require.ErrorContains(t, <-ended, "other tenants are waiting")
			})
		})
	}
}

func TestASlowTailEndsWithinAPollWhenItsCredentialIsRevoked(t *testing.T) {
	const secret = "pail_0123456789abcdefghij"
	synctest.Test(t, func(t *testing.T) {
		store := bucket.NewClient(bucket.NewMemory(), bucket.ClientOptions{})
		defer store.Close()
		change := func(f func(*access.Policy) error) {
			_, err := access.Change(t.Context(), store, f)
			require.NoError(t, err)
		}
		change(func(p *access.Policy) error { return p.Add("viewer", api.DefaultTenant, access.Read, secret) })
		l := liveTail{readFixture: newReadFixture(), t: t}
		var err error
		l.server.Guard, err = access.Open(t.Context(), store, true, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		go l.server.Guard.Run(t.Context())
		l.openWithBurst(http.Header{"Authorization": {"Bearer " + secret}})

		change(func(p *access.Policy) error {
			p.Remove("viewer")
			return nil
		})
		revoked := time.Now()
		require.Equal(t, websocket.StatusPolicyViolation, websocket.CloseStatus(l.end()))
		require.Less(t, time.Since(revoked), 30*time.Second)
	})
}

// dearCommits takes 40 s for each commit of a step.
type dearCommits struct{ api.Backend }

func (b dearCommits) Read(ctx context.Context, q signal.Query, run func(context.Context, signal.Scanner) error) ([]string, error) {
	return b.Backend.Read(ctx, q, func(ctx context.Context, s signal.Scanner) error {
		history := &noticedStep{Scanner: s, History: s.(signal.History)}
		if err := run(ctx, history); err != nil {
			return err
		}
		select {
		case <-time.After(time.Duration(history.step.Size) * 40 * time.Second):
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	})
}

type noticedStep struct {
	signal.Scanner
	signal.History
	step signal.Step
}

func (n *noticedStep) Advance(from signal.Cursor, size int) (_ signal.Step, err error) {
	n.step, err = n.History.Advance(from, size)
	return n.step, err
}

func TestFollowGetsPastCommitsThatTakeLongerThanAPollToRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := liveTail{readFixture: newReadFixture(), t: t}
		l.server.Backend = dearCommits{l.server.Backend}
		link, _ := l.slowLink(1)
		c, err := client.New(client.Config{URLs: []string{"http://node"}, HTTP: link})
		require.NoError(t, err)
		l.write("one", 0, "first")
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		err = c.Follow(ctx, `{app="a"}`, time.Now().Add(-time.Hour), 100, func(line client.Line) error {
			if line.Text == "last" {
				return io.EOF
			}
			l.write("one", 0, "last")
			return nil
		})
		require.ErrorIs(t, err, io.EOF)
	})
}

func TestAResumedTailGoesOnThoughItsFirstStepTakesTooLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := liveTail{readFixture: newReadFixture(), t: t}
		l.server.Backend = dearCommits{l.server.Backend}
		cursor := l.store.Scanner(api.DefaultTenant).(signal.History).Now()
		l.write("one", 0, "first")
		l.write("one", 0, "second")
		link, _ := l.slowLink(1)
		l.openThrough(link, "&cursor="+string(cursor), nil)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		for found := false; !found; {
			_, message, err := l.conn.Read(ctx)
			require.NoError(t, err)
			found = strings.Contains(string(message), "second")
		}
	})
}
