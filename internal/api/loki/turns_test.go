package loki_test

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/api"
	"pail/internal/signal"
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
