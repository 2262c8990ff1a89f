package inspect_test

import (
	"context"
	"encoding/json"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/cluster/calls"
	"pail/internal/compact/compacttest"
	"pail/internal/inspect"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

func row(key uint64) compacttest.Row {
	return compacttest.Row{Tenant: "default", Key: key, Time: time.Now().UnixMilli()}
}

func TestSetRetention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := bucket.NewMemory()
		n, operator := compacttest.Start(t, store, 1), compacttest.Connect(t, store, 2)
		set := func(tenant string, keep time.Duration) error {
			_, err := inspect.SetRetention(t.Context(), operator.Client, tenant, keep, operator.Random)
			return err
		}
		hold := operator.HoldPuts(catalog.CheckpointKey)
		var setting sync.WaitGroup
		setting.Go(func() { assert.NoError(t, set("a", time.Hour)) })
		hold.Reached()
		n.Write(row(1))
		n.Compact()
		hold.Release()
		setting.Wait()

		require.NoError(t, set("b", time.Minute))
		require.NoError(t, set("", 2*time.Hour))
		require.NoError(t, set("b", 0))
		require.Error(t, set("", 0))
		require.Error(t, set("a", -time.Hour))
		r := n.Refresh().Retention
		assert.Equal(t, catalog.Retention{Version: 4, Changed: r.Changed, Default: 2 * time.Hour, Tenants: map[string]time.Duration{"a": time.Hour}}, r)
		assert.Len(t, n.Rows(), 1)
	})
}

func TestStatus(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := bucket.NewMemory()
		n, operator := compacttest.Start(t, store, 1), compacttest.Connect(t, store, 2)
		n.Write(row(1), row(2))
		n.Compact()
		n.Checkpoint()
		n.Enrol(func(next *catalog.Roster) {
			next.Members = []catalog.Member{{Writer: commit.Writer{Node: 7, Addr: "seven:9400"}}}
			next.Shards[signal.Logs] = []catalog.Replicas{{Keys: keys.All, Serving: []commit.NodeID{7}}}
		})
		status := func(meter inspect.Meter) *inspect.State {
			var load sync.WaitGroup
			defer load.Wait()
			load.Go(func() {
				for range 10 {
					began := time.Now()
					time.Sleep(900 * time.Millisecond)
					n.Write(row(3))
					n.Checkpoint()
					time.Sleep(time.Second - time.Since(began))
				}
			})
			s, err := inspect.Status(t.Context(), operator.Client, 10*time.Second, meter)
			require.NoError(t, err)
			return s
		}

		s := status(nil)
		assert.InDelta(t, 3, s.Bill.PutsPerSecond, 0.1, "a segment, a record and a checkpoint")
		assert.Contains(t, s.Bill.Method, "lower bound")
		assert.Equal(t, inspect.Backlog{Epochs: 10, Commits: 10}, s.Backlog)
		assert.EqualValues(t, 2, s.Blocks[signal.Logs].Rows)
		assert.Equal(t, []string{"seven:9400"}, s.Shards[signal.Logs].Owners)

		began := time.Now()
		s = status(func(context.Context, catalog.Member) (*calls.Vitals, error) {
			return &calls.Vitals{Puts: 1600 * int64(time.Since(began).Seconds())}, nil
		})
		assert.InDelta(t, 20736, s.Bill.Dollars, 1)
		var text strings.Builder
		require.NoError(t, s.WriteText(&text))
		t.Log("\n" + text.String())
		assert.Contains(t, text.String(), "$20736.00")
		encoded, err := json.Marshal(s)
		require.NoError(t, err)
		assert.Contains(t, string(encoded), `"default":"30d"`)
	})
}
