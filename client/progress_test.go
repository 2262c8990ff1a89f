package client

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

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

func clientInMemory(t *testing.T, node http.HandlerFunc) *Client {
	listener := pipes{accepted: make(chan net.Conn)}
	server := &http.Server{Handler: node, ReadHeaderTimeout: time.Minute}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() {
		_ = server.Close()
		time.Sleep(time.Hour) // for the handlers to end
	})
	dial := func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		listener.accepted <- far
		return near, nil
	}
	c, err := New(Config{URLs: []string{"http://node"}, HTTP: &http.Client{Transport: &http.Transport{DialContext: dial}}})
	require.NoError(t, err)
	return c
}

// followFake returns how Follow ends, and after how many connections, at a node that serves each of them so.
func followFake(t *testing.T, serve func(send func(string), conn *websocket.Conn, call int64)) (calls int64, err error) {
	var count atomic.Int64
	c := clientInMemory(t, func(w http.ResponseWriter, r *http.Request) {
		call := count.Add(1)
		conn, err := websocket.Accept(w, r, nil)
		if !assert.NoError(t, err) {
			return
		}
		defer func() { _ = conn.CloseNow() }()
		serve(func(message string) { _ = conn.Write(t.Context(), websocket.MessageText, []byte(message)) }, conn, call)
	})
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	err = c.Follow(ctx, "{}", time.Now(), 10, func(Line) error { return io.EOF })
	return count.Load(), err
}

const (
	someLines  = `{"streams":[{"values":[["1","a"]]}],"more":true}`
	sameCursor = `{"cursor":"one"}`
)

func TestFollowSaysSoIfNoConnectionGetsAnyFurther(t *testing.T) {
	for name, serve := range map[string]func(func(string), *websocket.Conn){
		"cut before the cursor": func(send func(string), _ *websocket.Conn) { send(someLines) },
		"a panic":               func(_ func(string), conn *websocket.Conn) { _ = conn.Close(websocket.StatusInternalError, "a bug") },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				_, err := followFake(t, func(send func(string), conn *websocket.Conn, _ int64) {
					conn.CloseRead(t.Context())
					send(sameCursor)
					time.Sleep(5 * time.Second)
					serve(send, conn)
				})
				require.ErrorContains(t, err, "before the tail got any further")
			})
		})
	}
}

func TestFollowThatHasACursorOutlastsAnyOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		var begun atomic.Bool
		c := clientInMemory(t, func(w http.ResponseWriter, r *http.Request) {
			message := sameCursor
			switch {
			case time.Since(began) > time.Hour && r.FormValue("cursor") != noCursor:
				message = `{"streams":[{"values":[["1","after ` + r.FormValue("cursor") + `"]]}],"cursor":"two"}`
			case begun.Swap(true):
				http.Error(w, "starting", http.StatusServiceUnavailable)
				return
			}
			if conn, err := websocket.Accept(w, r, nil); assert.NoError(t, err) {
				conn.CloseRead(t.Context())
				_ = conn.Write(t.Context(), websocket.MessageText, []byte(message))
				time.Sleep(time.Second)
				_ = conn.CloseNow()
			}
		})
		var warned string
		c.config.Warn = func(_ context.Context, warning string) { warned = warning }
		follow := func() error {
			return c.Follow(t.Context(), "{}", time.Now(), 10, func(l Line) error { return errors.New(l.Text) })
		}
		require.EqualError(t, follow(), "after one")
		require.Contains(t, warned, "reaches no node")
		require.ErrorContains(t, follow(), "gave up", "one that has not begun has nothing to lose")
	})
}

func TestFollowOutlastsLostConnectionsThatHadNothingToBring(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		calls, err := followFake(t, func(send func(string), conn *websocket.Conn, call int64) {
			conn.CloseRead(t.Context())
			send(sameCursor)
			time.Sleep(15 * time.Second)
			if call >= 10 {
				send(someLines)
			}
			if call == 13 {
				send(`{"cursor":"two"}`)
			}
		})
		require.ErrorIs(t, err, io.EOF)
		require.EqualValues(t, 13, calls)
	})
}

func TestFollowLeavesANodeThatIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		_, err := followFake(t, func(send func(string), conn *websocket.Conn, call int64) {
			if call == 1 {
				send(someLines)
				time.Sleep(5 * time.Minute)
				return
			}
			conn.CloseRead(t.Context())
			send(someLines)
			send(sameCursor)
		})
		require.ErrorIs(t, err, io.EOF)
		require.Less(t, time.Since(began), 21*time.Second)
	})
}

func TestAnAttemptLastsAsLongAsItsBytesMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const piece = 4 << 10
		c := clientInMemory(t, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("X-Commit-Token", "token")
			for err := error(nil); err == nil; time.Sleep(time.Second / 10) {
				_, err = io.CopyN(io.Discard, r.Body, piece)
			}
			for i := 0; r.Method == http.MethodGet && i < 170; i++ {
				_, _ = w.Write(make([]byte, piece))
				time.Sleep(time.Second)
			}
		})
		assert.NoError(t, c.WriteLogs(t.Context(), Line{Text: strings.Repeat("x", 250*piece)}), "25 s up")
		_, err := c.Get(t.Context(), Logs, "/", nil)
		assert.NoError(t, err, "170 s down")
	})
}

func TestAnAttemptEndsIfItsNodeHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := clientInMemory(t, func(http.ResponseWriter, *http.Request) { time.Sleep(5 * time.Minute) })
		began := time.Now()
		require.ErrorIs(t, c.WriteLogs(t.Context(), Line{Text: "a"}), context.DeadlineExceeded)
		require.Less(t, time.Since(began), 2*time.Minute)
	})
}
