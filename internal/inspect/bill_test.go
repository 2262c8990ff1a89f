package inspect_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/cluster/calls"
	"pail/internal/compact/compacttest"
	"pail/internal/inspect"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

func TestTheBillAndTheZonesAddUpTheNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := compacttest.Start(t, bucket.NewMemory(), 1)
		n.Checkpoint()
		n.Enrol(func(next *catalog.Roster) {
			next.Members = []catalog.Member{
				{Writer: commit.Writer{Node: 1}, Zone: "b", Ingest: true, Query: true},
				{Writer: commit.Writer{Node: 2}, Zone: "a", Ingest: true},
				{Writer: commit.Writer{Node: 3}, Zone: "a", Ingest: true},
				{Writer: commit.Writer{Node: 4}, Zone: "a", Query: true},
			}
		})
		began := time.Now()
		silent := commit.NodeID(1)
		meter := func(_ context.Context, m catalog.Member) (*calls.Vitals, error) {
			if m.Node == silent {
				return nil, errors.New("down")
			}
			seconds := int64(time.Since(began).Seconds())
			v := &calls.Vitals{Puts: 25 * seconds, CrossZoneBytes: 1e12 + 1e6*seconds}
			if m.Ingest {
				v.Flushes = 100 // long ago
				v.OpenLanes = 2
			}
			if m.Node <= 2 {
				v.Flushes += 10 * seconds
			}
			return v, nil
		}

		s, err := inspect.Status(t.Context(), n.Client, 10*time.Second, meter)
		require.NoError(t, err)
		zoneA := inspect.ZoneState{Zone: "a", Ingesters: 2, Queriers: 1, Flushers: 1, FlushesPerSecond: 10, OpenLanes: 4}
		assert.Equal(t, []inspect.ZoneState{zoneA, {Zone: "b", Ingesters: 1, Queriers: 1, Silent: 1}}, s.Zones)
		assert.Contains(t, s.Bill.Method, "only 3 of 4 nodes")
		var text strings.Builder
		require.NoError(t, s.WriteText(&text))
		assert.Contains(t, text.String(), "costs $1127.52")
		assert.Contains(t, text.String(), "$155.52  for 3.00 MB a second between zones")

		// A node that begins to answer late has a rate all the same.
		monitor := inspect.NewMonitor(t.Context(), n.Catalog, meter)
		var o *inspect.Overview
		for range 3 {
			o, err = monitor.Overview(t.Context())
			require.NoError(t, err)
			silent = 0
			time.Sleep(10 * time.Second)
		}
		assert.Contains(t, o.Bill.Method, "every node's meters")
		assert.InDelta(t, 207.36, o.Bill.CrossZoneDollars, 1)
		assert.InDelta(t, 207.36+1296, o.Bill.Dollars, 5)
		assert.Equal(t, 1, o.Zones[1].Flushers)
	})
}
