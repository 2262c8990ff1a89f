package query

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/sched"
	"pail/internal/shard"
	"pail/internal/signal"
	"pail/internal/store/catalog"
)

// endlessScans call a function for each second of the query, and never answer unless that fails.
type endlessScans struct {
	began time.Time
	each  func(second int, req shard.Request) error
}

func (s endlessScans) Scan(ctx context.Context, req shard.Request) ([]byte, error) {
	for round.Sleep(ctx, time.Second) {
		if err := s.each(int(time.Since(s.began).Seconds()), req); err != nil {
			return nil, err
		}
	}
	return nil, ctx.Err()
}

func TestOnlyAQueryThatSpentItsTimeComputingHasPassedTheLimit(t *testing.T) {
	use := func(req shard.Request, cpu time.Duration) error {
		req.Spent(sched.Usage{CPU: cpu})
		return nil
	}
	for name, c := range map[string]struct {
		want refusal.Class
		each func(int, shard.Request) error
	}{
		"it computes":      {refusal.OverLimit, func(_ int, req shard.Request) error { return use(req, time.Second) }},
		"it shares a core": {refusal.OverLimit, func(_ int, req shard.Request) error { return use(req, time.Second/8) }},
		"it is starved":    {refusal.Unavailable, func(_ int, req shard.Request) error { return use(req, time.Second/100) }},
		"it hears nothing": {refusal.Unavailable, func(int, shard.Request) error { return nil }},
		"it waits for 20 s, and then has many cores": {refusal.Unavailable, func(second int, req shard.Request) error {
			if second < 20 {
				return nil
			}
			return use(req, 30*time.Second)
		}},
		"its replica dies": {refusal.Unavailable, func(second int, req shard.Request) error {
			if second == 40 {
				req.Wasted()
			}
			return use(req, time.Second)
		}},
		"compaction overtakes it": {refusal.Unavailable, func(second int, req shard.Request) error {
			if second == 40 {
				return shard.ErrOvertaken
			}
			return use(req, time.Second)
		}},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newReader(t, catalog.Snapshot{}, endlessScans{time.Now(), c.each})
			err := scanAll(t.Context(), r, signal.Query{})
			require.Error(t, err, name)
			require.Equal(t, c.want, refusal.Of(err), "%s: %v", name, err)
		})
	}
}

func TestAQueryThatComputesOnItsFirstNodeHasPassedTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReader(t, catalog.Snapshot{}, nil)
		_, err := r.Read(t.Context(), signal.Query{Keys: keys.All}, func(ctx context.Context, _ signal.Scanner) error {
			<-ctx.Done()
			return ctx.Err()
		})
		require.Equal(t, refusal.OverLimit, refusal.Of(err), err)
	})
}
