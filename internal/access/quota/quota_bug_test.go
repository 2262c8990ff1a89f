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
