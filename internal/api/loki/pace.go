package loki

import (
	"context"
	"io"
	"time"

	"github.com/coder/websocket"

	"pail/internal/base/refusal"
)

const (
	// windowBytes is how far a tail may be ahead of what its client has read.
	windowBytes = 256 << 10
	// frameBytes is small, since a pong waits for the frame before it, and the library gives it only 5 s.
	frameBytes = 16 << 10
)

var errInTheWay = refusal.Busy.Errorf("the client reads too slowly, and queries or other tenants are waiting for the memory of its lines")

// pacer sends at the client's pace. After each window it waits for a pong, which shows that the client has read so far.
//
// So a client is judged by its progress, however much there is to send. And no ping, pong or
// reason for closing is ever late because megabytes are queued before it, in the socket or in a proxy.
type pacer struct {
	conn *websocket.Conn
	// authorize is asked after each window, since one poll may take very long to send.
	authorize func() error
	// awaited reports whether others are waiting for the memory of what is being sent.
	awaited func() bool

	unread   int       // bytes since the last pong
	answered time.Time // when that came
}

// ping waits until the client has read all that was sent.
func (p *pacer) ping(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, tailTimeout)
	defer cancel()
	if err := p.conn.Ping(ctx); err != nil {
		return err
	}
	p.unread = 0
	p.answered = time.Now()
	return nil
}

// transfer is the messages of one poll. It fails if a window takes tailTimeout, or once it has kept others waiting for as long.
type transfer struct {
	*pacer
	ctx      context.Context
	cancel   context.CancelFunc
	stalled  *time.Timer
	began    time.Time // the present window
	inTheWay time.Duration
	message  io.WriteCloser
}

// begin returns a transfer, which must be ended.
func (p *pacer) begin(ctx context.Context) *transfer {
	ctx, cancel := context.WithCancel(ctx)
	return &transfer{pacer: p, ctx: ctx, cancel: cancel, stalled: time.AfterFunc(tailTimeout, cancel), began: time.Now()}
}

func (t *transfer) end() {
	t.stalled.Stop()
	t.cancel()
}

// Write adds to the present message, or begins one.
func (t *transfer) Write(text []byte) (written int, err error) {
	if t.message == nil {
		t.message, err = t.conn.Writer(t.ctx, websocket.MessageText)
	}
	for err == nil && written < len(text) {
		if t.unread >= windowBytes {
			err = t.nextWindow()
			continue
		}
		var n int
		n, err = t.message.Write(text[written:min(written+frameBytes, len(text))])
		written += n
		t.unread += n
	}
	return written, err
}

func (t *transfer) endMessage() error {
	message := t.message
	t.message = nil
	return message.Close()
}

func (t *transfer) nextWindow() error {
	if err := t.ping(t.ctx); err != nil {
		return err
	}
	if err := t.authorize(); err != nil && !refusal.Of(err).Retryable() {
		return err
	}
	if t.awaited() {
		t.inTheWay += time.Since(t.began)
	}
	if t.inTheWay >= tailTimeout {
		return errInTheWay
	}
	t.began = time.Now()
	t.stalled.Reset(tailTimeout)
	return nil
}
