package sim

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/signal"
	"pail/internal/store/catalog"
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

func TestAnIngesterThatWakesSendsNoOldBufferedWriteBeforeItHasReadTheCheckpoint(t *testing.T) {
	play(t, func(s *stage) {
		h, holder := s.startIn("a", both), s.startIn("a", ingester)
		write := plainWrite(rowNow(signal.Metrics))
		write.Header.Set("X-Write-Mode", "buffered")
		unread := s.Obstruct(Refuse, requests(holder, "get", catalog.CheckpointKey))
		isolated := s.Obstruct(Refuse, func(hop Hop) bool { return requests(holder, "", "")(hop) || calls(holder)(hop) })
		s.insist(holder, "default", http.MethodPost, write)
		s.must(h, "default", http.MethodPost, deletionsPath, "signal=metrics", "match[]=m0")
		var storedBy int64
		s.until("the deletion is lifted", func() bool { return s.lift(h, 1, &storedBy) })
		isolated.Lift()
		time.Sleep(30 * time.Second)
		unread.Lift()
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

func TestABufferedWriteThatWaitsForTheCheckpointHoldsUpNoOther(t *testing.T) {
	for name, lose := range map[string]func(*stage, *Host) (mend func()){
		"the checkpoint cannot be read": func(s *stage, _ *Host) func() {
			return s.Obstruct(Refuse, requests(nil, "get", catalog.CheckpointKey)).Lift
		},
		"the ingester alone lacks the bucket": func(s *stage, holder *Host) func() {
			return s.Obstruct(Refuse, requests(holder, "", "")).Lift
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *stage) {
				h, holder := s.startIn("a", both), s.startIn("a", ingester)
				time.Sleep(5 * time.Second)
				outage := s.Obstruct(Refuse, requests(nil, "", ""))
				mend := lose(s, holder)
				write := plainWrite(rowNow(signal.Metrics))
				write.Header.Set("X-Write-Mode", "buffered")
				s.insist(holder, "default", http.MethodPost, write)
				time.Sleep(time.Minute)
				outage.Lift()
				time.Sleep(30 * time.Second)
				for i := range 5 {
					require.True(t, bucketPush(s, holder, fmt.Sprint(i)))
				}
				mend()
				time.Sleep(30 * time.Second)
				require.True(t, s.showsSamples(h, time.Now()))
			})
		})
	}
}
