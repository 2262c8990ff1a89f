package quota

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"pail/internal/store/bucket"
	"pail/lab/known"
)

func TestBugANewLimitIsNotPassedWhileTheShardsAreSlowToList(t *testing.T) {
	if known.Bug(t, "K7") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		j := newJudge(t, bucket.NewMemory())
		answered := time.Now().Add(3 * time.Second)
		j.Stored = func(context.Context, string, time.Time) ([]uint64, error) {
			time.Sleep(time.Until(answered))
			return numbers(0, 100), nil
		}
		assert.Len(t, j.refuses(1000, numbers(5000, 1000)...), 100)
		time.Sleep(time.Until(answered))
	})
}
