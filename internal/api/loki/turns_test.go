package loki_test

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/access"
	"pail/internal/api"
	"pail/internal/signal"
	"pail/internal/store/bucket"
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

// slowReads takes some time for each read.
type slowReads struct {
	api.Backend
	takes time.Duration
}

func (b slowReads) Read(ctx context.Context, q signal.Query, run func(context.Context, signal.Scanner) error) ([]string, error) {
	time.Sleep(b.takes)
	return b.Backend.Read(ctx, q, run)
}

func TestATailThatIsRevokedWhileItWaitsForATurnReadsNothing(t *testing.T) {
	const secret = "pail_0123456789abcdefghij"
	synctest.Test(t, func(t *testing.T) {
		client := bucket.NewClient(bucket.NewMemory(), bucket.ClientOptions{})
		defer client.Close()
		_, err := access.Change(t.Context(), client, func(p *access.Policy) error {
			return p.Add("viewer", api.DefaultTenant, access.Read, secret)
		})
		require.NoError(t, err)
		f := newReadFixture()
		f.server.Guard, err = access.Open(t.Context(), client, true, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		go f.server.Guard.Run(t.Context())
		f.server.Backend = slowReads{f.server.Backend, 2 * access.PollInterval}
		cursor := f.store.Scanner(api.DefaultTenant).(signal.History).Now()
		resume := func() int {
			status, _ := f.ask(http.MethodGet, "tail", `query={app="a"}`, "cursor="+string(cursor), "Authorization:Bearer "+secret)
			return status
		}

		var tails sync.WaitGroup
		defer tails.Wait()
		for range 4 {
			tails.Go(func() { assert.Equal(t, http.StatusUpgradeRequired, resume()) })
		}
		synctest.Wait()
		tails.Go(func() { assert.Equal(t, http.StatusUnauthorized, resume()) })
		synctest.Wait()
		_, err = access.Change(t.Context(), client, func(p *access.Policy) error {
			p.Remove("viewer")
			return nil
		})
		require.NoError(t, err)
	})
}
