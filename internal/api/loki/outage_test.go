package loki_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pail/client"
	"pail/internal/api"
	"pail/internal/base/refusal"
	"pail/internal/signal"
)

// cutOff fails its reads, each after some time, while lost is set.
type cutOff struct {
	api.Backend
	takes time.Duration
	lost  atomic.Bool
	class refusal.Class
}

func (b *cutOff) Read(ctx context.Context, q signal.Query, run func(context.Context, signal.Scanner) error) ([]string, error) {
	if !b.lost.Load() {
		return b.Backend.Read(ctx, q, run)
	}
	select {
	case <-time.After(b.takes):
		return nil, b.class.Errorf("cannot prove that this node has seen the latest writes")
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// twoNodes returns two nodes of l's store, and a client that begins at the first.
func (l *liveTail) twoNodes(takes time.Duration) (first, second *cutOff, c *client.Client) {
	other := liveTail{readFixture: newReadFixture(), t: l.t}
	first = &cutOff{Backend: l.server.Backend, takes: takes}
	second = &cutOff{Backend: l.server.Backend, takes: takes}
	l.server.Backend = first
	other.server.Backend = second
	unused := []pipes{l.serveInMemory(), other.serveInMemory()}
	nodes := map[string]pipes{}
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		if _, known := nodes[address]; !known {
			nodes[address] = unused[len(nodes)]
		}
		return nodes[address].dial(ctx, network, address)
	}
	link := &http.Client{Transport: &http.Transport{DialContext: dial}}
	c, err := client.New(client.Config{URLs: []string{"http://one", "http://two"}, HTTP: link})
	require.NoError(l.t, err)
	return first, second, c
}

// followThrough calls mishap once Follow has begun, and requires it to pass on each line once, in time.
func (l *liveTail) followThrough(c *client.Client, within time.Duration, mishap func()) {
	l.write("one", 0, "before")
	ctx, cancel := context.WithTimeout(l.t.Context(), within)
	defer cancel()
	var seen []string
	err := c.Follow(ctx, `{app="a"}`, time.Now().Add(-time.Hour), 100, func(line client.Line) error {
		seen = append(seen, line.Text)
		switch line.Text {
		case "before":
			mishap()
			l.write("one", 0, "during")
		case "during":
			l.write("one", 0, "after")
		default:
			return io.EOF
		}
		return nil
	})
	require.ErrorIs(l.t, err, io.EOF)
	require.Equal(l.t, []string{"before", "during", "after"}, seen)
}

func forEachKindOfFailure(t *testing.T, test func(l *liveTail, takes time.Duration)) {
	for name, takes := range map[string]time.Duration{"at once": 0, "slowly": 5 * time.Second, "never answers": 24 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { test(&liveTail{readFixture: newReadFixture(), t: t}, takes) })
		})
	}
}

func TestFollowLeavesANodeThatCannotRead(t *testing.T) {
	forEachKindOfFailure(t, func(l *liveTail, takes time.Duration) {
		first, _, c := l.twoNodes(takes)
		l.followThrough(c, 35*time.Second, func() { first.lost.Store(true) })
	})
}

func TestFollowWaitsWhileNoNodeCanRead(t *testing.T) {
	forEachKindOfFailure(t, func(l *liveTail, takes time.Duration) {
		first, second, c := l.twoNodes(takes)
		l.followThrough(c, 22*time.Minute, func() {
			first.lost.Store(true)
			second.lost.Store(true)
			time.AfterFunc(20*time.Minute, func() { first.lost.Store(false) })
		})
	})
}

func TestFollowWaitsForADamagedStoreToBeRepaired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &liveTail{readFixture: newReadFixture(), t: t}
		first, second, c := l.twoNodes(0)
		first.class = refusal.Damaged
		second.class = refusal.Damaged
		l.followThrough(c, 7*time.Minute, func() {
			first.lost.Store(true)
			second.lost.Store(true)
			time.AfterFunc(5*time.Minute, func() { first.lost.Store(false) })
		})
	})
}

func TestATailStaysOpenWhileItsNodeCannotRead(t *testing.T) {
	for name, params := range map[string]string{"plain": "", "with cursors": "&cursor=none"} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l := liveTail{readFixture: newReadFixture(), t: t}
				node := &cutOff{Backend: l.server.Backend}
				l.server.Backend = node
				l.openThrough(&http.Client{Transport: &http.Transport{DialContext: l.serveInMemory().dial}}, params, nil)
				node.lost.Store(true)
				l.write("one", 0, "during")
				time.AfterFunc(5*time.Minute, func() { node.lost.Store(false) })
				told := false
				for found := false; !found; {
					_, message, err := l.conn.Read(t.Context())
					require.NoError(t, err)
					told = told || strings.Contains(string(message), `"unavailable":true`)
					found = strings.Contains(string(message), "during")
				}
				require.Equal(t, params != "", told)
			})
		})
	}
}
