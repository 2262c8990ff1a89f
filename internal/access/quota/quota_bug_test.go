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

func TestBugANewLimitIsNotPassedByAFloodThatComesFirst(t *testing.T) {
	if known.Bug(t, "K7") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		j := newJudge(t, bucket.NewMemory())
		j.Stored = func(context.Context, string, time.Time) ([]uint64, error) { return numbers(0, 100), nil }
		assert.Len(t, j.refuses(1000, numbers(5000, 1000)...), 100)
		assert.Empty(t, j.refuses(1000, numbers(0, 100)...))
	})
}
