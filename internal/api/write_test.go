package api_test

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"pail/internal/api"
	"pail/internal/api/apitest"
	"pail/internal/base/refusal"
	"pail/internal/sched"
	"pail/internal/signal"
)

// crowdedBackend has no room until some time.
type crowdedBackend struct {
	api.Backend
	until time.Time
}

func (b crowdedBackend) Room(string) error {
	if time.Now().Before(b.until) {
		return refusal.Busy.Errorf("no room")
	}
	return nil
}

func (crowdedBackend) Write(context.Context, signal.Write, bool) (string, error) { return "", nil }

// serverWith returns one whose only route decodes a write after it has waited for room.
func serverWith(memory int64, decode func(body []byte)) *api.Server {
	s := api.NewServer(crowdedBackend{apitest.NewServer(nil).Backend, time.Now().Add(time.Second / 2)}, sched.New(sched.Config{Cores: 1, Memory: memory}))
	s.HandleWrite("POST /write", api.WriteRoute{
		Decode: func(_ signal.Source, _ http.Header, body []byte) (signal.Write, error) {
			decode(body)
			return signal.Write{}, nil
		},
		Reply: func(w http.ResponseWriter, _ *http.Request, _ signal.Write, err error) {
			if err != nil {
				api.Fail(w, err)
			}
		},
	})
	return s
}

type countingReader struct {
	*bytes.Reader
	read atomic.Int64
}

func (c *countingReader) Read(p []byte) (int, error) {
	n, err := c.Reader.Read(p)
	c.read.Add(int64(n))
	return n, err
}

func TestAWriteThatWaitsLeavesNoBodyInTheWindowOfItsConnection(t *testing.T) {
	sent := bytes.Repeat([]byte("0123456789"), 2<<20)
	for memory, status := range map[int64]int{1 << 30: http.StatusOK, 32 << 20: http.StatusServiceUnavailable} {
		synctest.Test(t, func(t *testing.T) {
			s := serverWith(memory, func(body []byte) { assert.True(t, bytes.Equal(sent, body)) })
			body := &countingReader{Reader: bytes.NewReader(sent)}
			r, w := httptest.NewRequest(http.MethodPost, "/write", body), httptest.NewRecorder()
			r.ProtoMajor = 2
			time.AfterFunc(100*time.Millisecond, func() { assert.EqualValues(t, len(sent), body.read.Load()) })
			s.ServeHTTP(w, r)
			assert.Equal(t, status, w.Code, w.Body)
		})
	}
}

func TestTheBodiesOfWaitingWritesLeaveRoomForTheParametersOfReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := sched.New(sched.Config{Cores: 1, Memory: 64 << 20})
		s := api.NewServer(crowdedBackend{apitest.NewServer(nil).Backend, time.Now().Add(time.Hour)}, scheduler)
		s.HandleWrite("POST /write", api.WriteRoute{Reply: func(http.ResponseWriter, *http.Request, signal.Write, error) {}})
		for range 200 {
			r := httptest.NewRequest(http.MethodPost, "/write", bytes.NewReader(make([]byte, 100<<10)))
			r.ProtoMajor = 2
			go s.ServeHTTP(httptest.NewRecorder(), r)
			time.Sleep(time.Millisecond)
		}
		time.Sleep(100 * time.Millisecond)
		read := scheduler.Parameters(t.Context(), api.DefaultTenant)
		assert.NoError(t, read.Charge(256<<10))
		read.End()
		time.Sleep(time.Second)
	})
}

// timedWriter has the write deadline of an HTTP/2 stream, which is reset when that passes.
type timedWriter struct {
	http.ResponseWriter
	reset *time.Timer
}

func (w timedWriter) SetWriteDeadline(deadline time.Time) error {
	w.reset.Stop()
	if !deadline.IsZero() {
		w.reset.Reset(time.Until(deadline))
	}
	return nil
}

func TestALongPauseAmidAWriteDoesNotResetItsStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := timedWriter{httptest.NewRecorder(), time.AfterFunc(api.ReplyTimeout, func() { t.Error("the stream was reset") })}
		serverWith(1<<30, func([]byte) { time.Sleep(time.Hour) }).ServeHTTP(w, httptest.NewRequest(http.MethodPost, "/write", nil))
		assert.True(t, w.reset.Stop(), "the reply has no deadline")
	})
}
