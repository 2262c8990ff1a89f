package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/commit"
)

func TestNoNodeShowsTheSamplesOfABlockThatARepairHasDropped(t *testing.T) {
	playDamaged(t, func(s *stage) {
		s.ExpectDamage()
		h := s.start(both)
		s.sendRows(h, "default", rowNow(signal.Metrics))
		time.Sleep(5 * time.Second)
		s.rest()
		s.erase(s.Keys(block.Folder)...)
		require.True(t, s.showsSamples(h, time.Now()), "from its cache")
		require.NotEmpty(t, s.repair().Losses())
		time.Sleep(10 * time.Second)
		require.False(t, s.showsSamples(h, time.Now()))
	})
}

// One node still holds the sample, and the other starts after the repair. Whichever flushes decides for both.
func TestAllNodesAgreeOnASampleThatARepairHasGivenUpOnceItsCommitIsFlushed(t *testing.T) {
	for name, saved := range map[string]bool{"the holder flushes": true, "the other flushes": false} {
		t.Run(name, func(t *testing.T) {
			playDamaged(t, func(s *stage) {
				s.ExpectDamage()
				holder := s.start(both)
				noFlush := s.Obstruct(Refuse, requests(holder, "put", block.Folder))
				s.sendRows(holder, "default", rowNow(signal.Metrics))
				time.Sleep(5 * time.Second)
				s.erase(s.Keys(commit.SegmentsFolder)...)
				require.NotEmpty(t, s.repair().Losses())
				other := s.start(querier)
				if saved {
					s.Obstruct(Refuse, requests(other, "put", commit.CommitsFolder))
					noFlush.Lift()
				}
				time.Sleep(2 * time.Minute)
				s.Obstruct(Refuse, calls(nil))
				time.Sleep(20 * time.Second)
				require.Equal(t, saved, s.showsSamples(holder, time.Now()))
				require.Equal(t, saved, s.showsSamples(other, time.Now()))
			})
		})
	}
}
