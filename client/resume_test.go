package client

import (
	"net/http"
	"net/http/httptest"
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

// The node that a connection was lost to may be frozen.
func TestFollowGoesToAnotherNodeWhenAConnectionThatServedIsLost(t *testing.T) {
	hosts := make(chan string, 2)
	serve := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if hosts <- r.Host; r.FormValue("cursor") != noCursor {
			http.Error(w, "enough", http.StatusBadRequest)
		} else if conn, err := websocket.Accept(w, r, nil); assert.NoError(t, err) {
			assert.NoError(t, conn.Write(r.Context(), websocket.MessageText, []byte(`{"cursor":"one"}`)))
			_ = conn.Close(websocket.StatusGoingAway, "")
		}
	})
	a, b := httptest.NewServer(serve), httptest.NewServer(serve)
	defer a.Close()
	defer b.Close()
	c, err := New(Config{URLs: []string{a.URL, b.URL}})
	require.NoError(t, err)
	require.ErrorContains(t, c.Follow(t.Context(), "{}", time.Now(), 10, nil), "enough")
	assert.NotEqual(t, <-hosts, <-hosts)
}
