package sim

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/signal"
)

func TestALiftShowsNoBufferedWriteOfAnIngesterThatIsTakenForDead(t *testing.T) {
	play(t, func(s *stage) {
		h, holder := s.start(both), s.start(unaware(ingester))
		write := plainWrite(rowNow(signal.Metrics))
		write.Header.Set("X-Write-Mode", "buffered")
		s.must(h, "default", http.MethodPost, deletionsPath, "signal=metrics", "match[]=m0")
		reply, _, body := s.insist(holder, "default", http.MethodPost, write)
		require.True(t, reply.OK(), "%s", body)
		paused := holder.Pause()
		var storedBy int64
		s.until("the deletion is lifted", func() bool { return s.lift(h, 1, &storedBy) })
		paused.Lift()
		time.Sleep(30 * time.Second)
		require.False(t, s.showsSamples(h, time.Now()))
	})
}

func TestAnIngesterThatIsTakenForDeadKeepsTheBufferedWritesThatNoLiftConcerns(t *testing.T) {
	play(t, func(s *stage) {
		h, holder := s.start(both), s.start(ingester)
		write := plainWrite(rowNow(signal.Metrics))
		write.Header.Set("X-Write-Mode", "buffered")
		s.must(h, "default", http.MethodPost, deletionsPath, "signal=logs", `match[]={service_name="other"}`)
		s.insist(holder, "default", http.MethodPost, write)
		paused := holder.Pause()
		var storedBy int64
		s.until("the deletion is lifted", func() bool { return s.lift(h, 1, &storedBy) })
		paused.Lift()
		time.Sleep(30 * time.Second)
		require.True(t, s.showsSamples(h, time.Now()))
	})
}
