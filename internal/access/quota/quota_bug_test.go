package quota

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"pail/internal/store/bucket"
	"pail/lab/known"
)

func TestBugANewLimitIsNotPassedWhileTheShardsTakeLongerThanAWriteMay(t *testing.T) {
	if known.Bug(t, "K7", `"\[\]" should have 100 item\(s\), but has 0`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		j := newJudge(t, bucket.NewMemory()).listing(numbers(0, 100), 16*time.Second)
		began := time.Now()
		assert.Len(t, j.refuses(1000, numbers(5000, 1000)...), 100)
		assert.Less(t, time.Since(began), 15*time.Second)
		j.kill()
	})
}

// A judge of 872a33df gives a place in memory, and saves it up to 30 s later.
func TestBugASeriesThatAnOldJudgeHasJustTakenIsNotRefused(t *testing.T) {
	if known.Bug(t, "places-5", `Should be empty, but was \[3\]`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		j := newJudge(t, bucket.NewMemory()).listing(nil, 0)
		assert.Equal(t, []uint64{2}, j.refuses(1, 1, 2))
		time.Sleep(time.Second)
		assert.Empty(t, j.listing([]uint64{1, 3}, 0).refuses(1, 1, 3))
	})
}
