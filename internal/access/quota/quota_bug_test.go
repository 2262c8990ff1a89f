package quota

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/store/bucket"
	"pail/lab/known"
)

func TestBugSeriesThatBeganJustBeforeACrashKeepTheirPlacesWithoutAQueryNode(t *testing.T) {
	if known.Bug(t, "K7") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		b := bucket.NewMemory()
		first := newJudge(t, b)
		require.Empty(t, first.refuses(1000, numbers(0, 990)...))
		synctest.Wait()
		require.Empty(t, first.refuses(1000, numbers(990, 10)...))
		first.kill()
		next := newJudge(t, b)
		next.Stored = func(context.Context, string, time.Time) ([]uint64, error) { return nil, assert.AnError }
		next.refuses(1000, numbers(5000, 10)...)
		assert.Empty(t, next.refuses(1000, numbers(990, 10)...))
	})
}
