package sim

import (
	"context"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"pail/internal/base/round"
	"pail/internal/compact"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/lab/check"
)

// fill sends a new write of logs at intervals, until it is stopped.
func (s *stage) fill(h *Host, every time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(s.life)
	done := meanwhile(func() any {
		for ctx.Err() == nil {
			book := s.Client.NewBook(check.Book{Signal: check.Logs}).ID
			for slot := 0; slot < check.Slots && round.Sleep(ctx, every); slot++ {
				s.send(h, s.batch(slot, book))
			}
		}
		return nil
	})
	return func() {
		cancel()
		done()
	}
}

// seldomSweeping spares a long test the listing of a long backlog.
func seldomSweeping(spec Spec) Spec {
	spec.Sweep.Every = time.Minute
	return spec
}

func TestHazard25NoCheckpointForAnHour(t *testing.T) {
	play(t, func(s *stage) {
		const memory = 512 << 10
		registry := prometheus.NewRegistry()
		spec := seldomSweeping(querier)
		spec.Memory = memory
		spec.Registerer = registry
		writer := s.start(seldomSweeping(ingester))
		reader := s.start(spec)
		defer s.churn(writer)()
		stop := s.fill(writer, 10*time.Second)
		time.Sleep(time.Minute)

		frozen := s.Obstruct(Refuse, requests(nil, "put", catalog.CheckpointKey))
		time.Sleep(time.Minute)
		before := s.checkpoint()
		blocks := s.count(requests(nil, "put", "blocks/"))
		for range 60 {
			time.Sleep(time.Minute)
			require.Less(s.t, gauge(s.t, registry, "pail_tail_bytes"), float64(memory*9/16), "the tails may have half, and what one commit adds")
		}
		require.Zero(s.t, blocks.Load(), "a flush that has no verdict must not be made again")
		require.Greater(s.t, time.Since(s.checkpoint().Surveyed()), time.Hour)

		// Whoever knew where the lanes end, or had read their records, is gone.
		stop()
		reader.Kill()
		frozen.Lift()
		spec.Registerer = nil
		s.Start(spec)
		s.until("a checkpoint is written", func() bool { return s.checkpoint().Epoch > before.Epoch })
		backlog := s.checkpoint().Epoch
		require.Greater(s.t, backlog, before.Epoch+50, "the hour must not be one epoch")
		time.Sleep(5 * time.Minute)
		require.GreaterOrEqual(s.t, s.checkpoint().LowWatermark(), backlog, "an hour must be worked off in minutes")
		s.write(writer, 0)
	})
}

func TestOnlyASurveyMakesACheckpointLookFresh(t *testing.T) {
	play(t, func(s *stage) {
		s.start(both)
		s.start(both).Kill()
		blind := s.Obstruct(Refuse, requests(nil, "list", commit.LanesFolder))
		defer blind.Lift()
		for range 6 {
			s.Start(both)
			time.Sleep(20 * time.Second)
		}
		operator, err := catalog.Open(s.life, bucket.NewClient(s.Store, bucket.ClientOptions{}))
		require.NoError(s.t, err)
		base := operator.Current()
		_, err = operator.Replace(s.life, base, catalog.Amend(base, base.Leader, func() uint64 { return 1 }))
		require.NoError(s.t, err)
		cp := s.checkpoint()
		require.Less(s.t, time.Since(cp.Stored), 30*time.Second)
		require.Greater(s.t, time.Since(cp.Surveyed()), 115*time.Second)
	})
}

func TestACrowdBacksOffFromAStoreThatRefusesTheCheckpoint(t *testing.T) {
	play(t, func(s *stage) {
		c := s.crowd()
		time.Sleep(10 * time.Second)
		frozen := s.Obstruct(Refuse, requests(nil, "put", catalog.CheckpointKey))
		time.Sleep(20 * time.Second)
		first := frozen.Met()
		time.Sleep(time.Minute)
		require.Less(s.t, first, 5**crowdSize, "in the first 20 s")
		require.Less(s.t, frozen.Met()-first, 10**crowdSize, "in the next minute")

		c.leader().Kill()
		frozen.Lift()
		time.Sleep(4 * compact.CheckpointInterval)
		require.Less(s.t, time.Since(s.checkpoint().Surveyed()), 2*compact.CheckpointInterval)
	})
}
