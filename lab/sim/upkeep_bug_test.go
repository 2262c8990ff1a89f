package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/wire"
	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/lab/known"
)

func TestBugNodesThatHaveComeAndGoneLeaveNoObjects(t *testing.T) {
	if known.Bug(t, "K56", `is not less than "10"`) {
		return
	}
	play(t, func(s *stage) {
		s.start(querier)
		const writers = 10
		for range writers {
			h := s.start(ingester)
			require.True(t, bucketPush(s, h, "line"))
			h.Kill()
		}
		time.Sleep(15 * time.Minute)
		require.Less(t, len(s.Keys(commit.CommitsFolder)), writers)
	})
}

func TestBugANodeThatIsCutOffThroughAnUpgradeLosesNoBufferedWrite(t *testing.T) {
	if known.Bug(t, "K6", `\[\]string\(nil\) does not contain "buffered"`) {
		return
	}
	playDamaged(t, func(s *stage) {
		h := s.start(ingester)
		cut := s.Obstruct(Refuse, requests(h, "", ""))
		pushed, _ := writePush(s, h, "shop", "buffered", time.Now(), "X-Write-Mode", "buffered")
		identity := s.backUp(catalog.StoreKey)
		later := wire.Format{Magic: "PailStore", Version: 4}.Seal(func(w *wire.Writer) { w.Uint(uint64(catalog.Newest() + 1)) })
		s.putBack(objects{catalog.StoreKey: later})
		cut.Lift()
		s.until("the node stops", func() bool { return h.Node().Ousted() != nil })
		s.killAll()
		s.putBack(identity) // so that this build can look
		if pushed.OK() {
			s.hasLines("buffered")
		}
	})
}

func TestBugASampleThatARepairHasGivenUpShowsOnAllNodesOrOnNone(t *testing.T) {
	if known.Flaky(t, "copies-9", `expected: true actual : false`) {
		return
	}
	playDamaged(t, func(s *stage) {
		s.ExpectDamage()
		holder := s.start(both)
		s.Obstruct(Refuse, requests(holder, "put", block.Folder))
		s.sendRows(holder, "default", rowNow(signal.Metrics))
		time.Sleep(5 * time.Second)
		s.erase(s.Keys(commit.SegmentsFolder)...)
		require.NotEmpty(t, s.repair().Losses())
		time.Sleep(time.Minute)
		remembered := s.showsSamples(holder, time.Now())
		s.killAll()
		require.Equal(t, remembered, s.showsSamples(s.start(both), time.Now()))
	})
}
