package client

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The first node dies between some lines and their cursor. The second takes a retry for a new line.
func TestFollowPassesEachLineOnceAndReportsAGap(t *testing.T) {
	const (
		a = `{"streams":[{"values":[["1","a"]],"groups":[1]}],"more":true}`
		b = `{"streams":[{"values":[["2","b"]],"groups":[2]}],"more":true}`
	)
	after := map[string][]string{
		"none": {a, `{"cursor":"one"}`, b},
		"one":  {a, b, b, `{"cursor":"two"}`},
	}
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		messages, ok := after[r.FormValue("cursor")]
		if !ok {
			http.Error(w, "a gap", http.StatusBadRequest)
			return
		}
		conn, err := websocket.Accept(w, r, nil)
		if !assert.NoError(t, err) {
			return
		}
		for _, message := range messages {
			assert.NoError(t, conn.Write(r.Context(), websocket.MessageText, []byte(message)))
		}
		_ = conn.Close(websocket.StatusTryAgainLater, "")
	}))
	defer node.Close()
	c, err := New(Config{URLs: []string{node.URL}})
	require.NoError(t, err)
	var seen []string
	err = c.Follow(t.Context(), "{}", time.Now(), 10, func(l Line) error {
		seen = append(seen, l.Text)
		return nil
	})
	assert.ErrorContains(t, err, "a gap")
	assert.Equal(t, []string{"a", "b", "b"}, seen, "equal lines of one write are all kept")
}

// The new node ends the tail after each message, and is away for the second call, which so goes to the old one.
func TestFollowPassesOverANodeThatIsTooOldForItsCursor(t *testing.T) {
	var calls atomic.Int64
	upgraded := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		call := calls.Add(1)
		if call == 2 {
			http.Error(w, "starting", http.StatusServiceUnavailable)
			return
		}
		conn, err := websocket.Accept(w, r, nil)
		if !assert.NoError(t, err) {
			return
		}
		message := fmt.Sprintf(`{"streams":[{"values":[["1","after %s"]]}],"cursor":"%d"}`, r.FormValue("cursor"), call)
		assert.NoError(t, conn.Write(r.Context(), websocket.MessageText, []byte(message)))
		_ = conn.Close(websocket.StatusTryAgainLater, "")
	}))
	defer upgraded.Close()
	old := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "the cursor is not one that a tail has sent", http.StatusBadRequest)
	}))
	defer old.Close()
	c, err := New(Config{URLs: []string{upgraded.URL, old.URL}, RetryFor: time.Hour})
	require.NoError(t, err)
	c.node.Store(0)
	var seen []string
	err = c.Follow(t.Context(), "{}", time.Now(), 10, func(l Line) error {
		if seen = append(seen, l.Text); len(seen) == 2 {
			return io.EOF
		}
		return nil
	})
	assert.ErrorIs(t, err, io.EOF)
	assert.Equal(t, []string{"after none", "after 1"}, seen)
}
