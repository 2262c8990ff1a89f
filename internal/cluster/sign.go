package cluster

import (
	"context"
	"fmt"
	"sync"
	"time"

	"pail/internal/base/wire"
	"pail/internal/store/commit"
)

// sign is an empty reply that comes before the answer to a slow call. It says that the work has begun.
// A ping cannot say that, and without it the caller could not tell long work from a request that is lost or queued.
type sign struct {
	mu    sync.Mutex
	reply func([]byte) error // nil once the sign is sent or cancelled
	timer *time.Timer
}

func newSign(reply func([]byte) error) *sign { return &sign{reply: reply} }

// sendAfter sends the sign unless it is cancelled first. Only the first call counts.
func (s *sign) sendAfter(d time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.timer == nil {
		s.timer = time.AfterFunc(d, s.send)
	}
}

func (s *sign) send() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.reply != nil {
		_ = s.reply([]byte{}) // if the caller has gone, the answer fails too
		s.reply = nil
	}
}

// cancel must be called before the handler replies or returns.
func (s *sign) cancel() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reply = nil
	if s.timer != nil {
		s.timer.Stop()
	}
}

// invokeSigned makes a call that has exactly one answer, and perhaps a sign before it.
func (c *Cluster) invokeSigned(ctx context.Context, to commit.Writer, request []byte, signed func(), read func(*wire.Reader) error) error {
	answers := 0
	err := c.call(ctx, to, request, func(r *wire.Reader) error {
		if len(r.B) == 0 {
			signed()
			return nil
		}
		answers++
		return read(r)
	})
	if err == nil && answers != 1 {
		return fmt.Errorf("%s sent %d answers instead of one", to.Addr, answers)
	}
	return err
}
