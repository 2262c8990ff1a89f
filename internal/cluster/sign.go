package cluster

import (
	"context"
	"fmt"
	"sync"
	"time"

	"pail/internal/base/wire"
	"pail/internal/store/commit"
)

// reportEvery is how often a scan that lasts says how it is getting on.
const reportEvery = time.Second

// sign is an empty reply that comes before the answer to a slow call. It says that the work has begun.
// A ping cannot say that, and without it the caller could not tell long work from a request that is lost or queued.
// Reports may follow it, by which the caller can tell long work from work that is stuck.
type sign struct {
	mu     sync.Mutex
	reply  func([]byte) error // nil once it is cancelled
	report func() []byte      // may be nil
	timer  *time.Timer
}

func newSign(reply func([]byte) error) *sign { return &sign{reply: reply} }

// sendAfter sends the sign unless it is cancelled first. Only the first call counts.
func (s *sign) sendAfter(d time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.timer == nil {
		s.timer = time.AfterFunc(d, func() { s.send(func() []byte { return []byte{} }) })
	}
}

// followWith has reports follow the sign. Only the first call counts, which must come before sendAfter.
func (s *sign) followWith(report func() []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.timer == nil {
		s.report = report
	}
}

func (s *sign) send(message func() []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.reply == nil {
		return
	}
	_ = s.reply(message()) // if the caller has gone, the answer fails too
	if s.report != nil {
		s.timer = time.AfterFunc(reportEvery, func() { s.send(s.report) })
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
