package metrics

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/metrics/series"
	"pail/internal/signal"
)

// Garbage is paid for by nobody, and dozens of scans pin a tail at once.
func TestPinningATailAllocatesLittleMoreThanItBorrows(t *testing.T) {
	const records, recordBytes = 200_000, 24
	for _, metrics := range []int{1, 20, 100, 500} {
		recent := newAt(new(int64)).NewTail(keys.All, nil).(*shard)
		var rows []row
		for i := range records {
			rows = append(rows, row{labels: labels.FromStrings("__name__", fmt.Sprint("m", i%metrics)), t: epoch - int64(i/metrics)})
		}
		require.NoError(t, recent.Add(0, writeOf(t, tenant, nil, rows...).Chunks))
		var borrowed int64
		view := signal.View{Tenant: tenant, Keys: keys.All, Visible: func(signal.Ref) bool { return true }}
		view.Borrow = func(bytes int64) error {
			borrowed += max(bytes, 0)
			return nil
		}
		var all series.Filter
		all.MaxTime = epoch
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		pinned, err := recent.Pin(t.Context(), view, &all)
		runtime.ReadMemStats(&after)
		require.NoError(t, err)
		pinned.Release()
		require.InEpsilon(t, records*recordBytes, borrowed, 0.3, "%d metrics", metrics)
		require.Less(t, int64(after.TotalAlloc-before.TotalAlloc), borrowed*3/2, "%d metrics", metrics)
	}
}
