package sim

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/logs/logql"
	"pail/internal/logs/logql/syntax"
	"pail/internal/signal"
	"pail/internal/store/commit"
	"pail/internal/store/stamp"
	"pail/lab/check"
)

func (s *stage) sendUntimed(h *Host) check.Exchange {
	ctx, cancel := context.WithTimeout(s.life, 2*time.Second)
	defer cancel()
	exchange, _, _ := s.Client.Do(ctx, h.Door(), http.MethodPost, check.Request{
		Path:   "/loki/api/v1/push",
		Header: http.Header{"Content-Type": {"application/json"}, "Idempotency-Key": {"k"}},
		Body:   []byte(`{"streams":[{"stream":{"service_name":"untimed"},"values":[["0","once"]]}]}`),
	})
	return exchange
}

// follow returns a function that polls a new live tail of what sendUntimed writes.
func (s *stage) follow(h *Host) func() []logql.Entry {
	query, err := syntax.ParseLogQuery(`{service_name="untimed"}`)
	require.NoError(s.t, err)
	follower := logql.Follow(query, 0, 100)
	hasher := h.Node().Hasher()
	snapshot := signal.Query{Tenant: "default", Kind: signal.Logs, Keys: hasher.Service("default", "untimed"), Consistency: signal.Strong}
	read := func(ctx context.Context, run func(context.Context, logql.Reader) error) error {
		_, err := h.Node().Read(ctx, snapshot, func(ctx context.Context, scanner signal.Scanner) error {
			return run(ctx, logql.Reader{Scanner: scanner, Hasher: hasher, Tenant: snapshot.Tenant})
		})
		return err
	}
	return func() []logql.Entry {
		entries, err := follower.Poll(s.life, read, time.Now().UnixNano())
		require.NoError(s.t, err)
		return entries
	}
}

func TestHazard27TheOriginalCommitsAfterItsRetry(t *testing.T) {
	// The original is held once its time is fixed, or before.
	for _, folder := range []string{commit.CommitsFolder, stamp.Folder} {
		t.Run(folder, func(t *testing.T) {
			play(t, func(s *stage) {
				first, second := s.start(ingester), s.start(both)
				s.write(first, 0)
				require.Empty(s.t, s.Keys(stamp.Folder), "writes with timestamps need no stamp")
				tail := s.follow(second)
				require.Empty(s.t, tail())

				held := s.Obstruct(Hold, requests(first, "put", folder))
				require.False(s.t, s.sendUntimed(first).OK())
				require.True(s.t, s.sendUntimed(second).OK())
				sent := tail()
				require.Len(s.t, sent, 1)

				held.Lift()
				time.Sleep(3 * time.Second)
				require.Empty(s.t, tail())
				require.Equal(s.t, sent, s.follow(second)())
				s.rest()
				require.True(s.t, s.sendUntimed(first).OK())
				require.Empty(s.t, tail())
				require.Equal(s.t, sent, s.follow(second)())

				require.NotEmpty(s.t, s.Keys(stamp.Folder))
			})
		})
	}
}

func TestAKeyedRetryWithoutTimestampsCountsOnce(t *testing.T) {
	for name, between := range map[string]func(*stage){
		"62 minutes later":                    func(*stage) { time.Sleep(62 * time.Minute) },
		"at once, across a jump of the clock": func(s *stage) { s.SetBucketClock(62 * time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			playDamaged(t, func(s *stage) {
				first := s.start(writeCalm())
				exchange, _ := writePush(s, first, "untimed", "once", time.Time{}, "Idempotency-Key", "k")
				require.True(t, exchange.OK(), exchange.Text)
				first.Kill()
				between(s)
				second := s.start(writeCalm())
				exchange, token := writePush(s, second, "untimed", "once", time.Time{}, "Idempotency-Key", "k")
				require.True(t, exchange.OK(), exchange.Text)
				require.Equal(t, []string{"once"}, writeLinesAround(s, second, "untimed", time.Now(), token))
			})
		})
	}
}

func TestAStampIsSweptOnceItsRowsHaveExpired(t *testing.T) {
	playDamaged(t, func(s *stage) {
		require.True(t, s.sendUntimed(s.start(writeCalm())).OK())
		s.start(querier)
		s.rest() // or its rows would be flushed on the 29th day, and kept from then
		stampsAfter := func(d time.Duration) []string {
			s.killAll()
			time.Sleep(d)
			s.runAndAcceptClock(s.start(writeCalm()), 90*time.Minute) // an idle sweeper rests
			return s.Keys(stamp.Folder)
		}
		require.Len(t, stampsAfter(29*writeDay), 1)
		require.Empty(t, stampsAfter(writeDay))
		require.Empty(t, s.checkpoint().BlocksIn(signal.Logs, keys.All))
	})
}
