//go:build large

package node_test

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/compact"
)

func TestLargeAFloodThatIsNotCompactedIsRefusedAfterAnHourInBoundedMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFlooded(t)
		began := time.Now()
		reply := f.floods[0].push(10_000)
		for ; reply.Code == http.StatusNoContent; reply = f.floods[0].push(10_000) {
			f.lines++
			require.Less(t, time.Since(began), 80*time.Minute)
			if f.lines%100 == 0 {
				f.requireContained(t)
			}
			time.Sleep(compact.CheckpointInterval)
		}
		require.Greater(t, time.Since(began), 55*time.Minute)
		require.Equal(t, http.StatusServiceUnavailable, reply.Code)
		require.Regexp(t, "compaction of logs .* is [0-9]+ epochs behind", reply.Body.String())
		f.requireContained(t)
		f.requireRecovery(t)
	})
}
