package inspect_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/cluster/calls"
	"pail/internal/compact/compacttest"
	"pail/internal/inspect"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

func TestMonitor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := bucket.NewMemory()
		n, watcher := compacttest.Start(t, store, 1), compacttest.Connect(t, store, 2)
		n.Checkpoint()
		n.Enrol(func(next *catalog.Roster) {
			next.Members = []catalog.Member{{Writer: commit.Writer{Node: 7}}, {Writer: commit.Writer{Node: 8}}}
		})
		cat, err := catalog.Open(t.Context(), watcher.Client)
		require.NoError(t, err)
		registry := prometheus.NewRegistry()
		requests := promauto.With(registry).NewHistogramVec(
			prometheus.HistogramOpts{Name: "pail_request_duration_seconds", Buckets: []float64{0.1, 0.2, 1}}, []string{"needs", "status"})
		observe := func(times int, needs, status string, seconds float64) {
			for range times {
				requests.WithLabelValues(needs, status).Observe(seconds)
			}
		}
		monitor := inspect.NewMonitor(t.Context(), cat, func(_ context.Context, m catalog.Member) (*calls.Vitals, error) {
			if m.Node == 8 {
				return &calls.Vitals{}, errors.New("down")
			}
			return inspect.ReadVitals(registry)
		})
		look := func() *inspect.Overview {
			o, err := monitor.Overview(t.Context())
			require.NoError(t, err)
			return o
		}

		observe(1000, "write", "200", 30)
		assert.Nil(t, look().Acknowledgement, "what came before the first look is not recent")

		observe(90, "write", "204", 0.15)
		observe(10, "write", "200", 0.5)
		observe(500, "write", "503", 0.01)
		observe(500, "read", "200", 0.01)
		time.Sleep(9 * time.Second)
		o := look()
		assert.InDelta(t, 10, o.Acknowledgement.PerSecond, 0.2)
		assert.InDelta(t, 0.1+0.1*50/90, o.Acknowledgement.P50, 1e-6)
		assert.InDelta(t, 0.92, o.Acknowledgement.P99, 1e-6)
		assert.Equal(t, o.Acknowledgement, o.Health[commit.NodeID(7).String()].Acknowledgement)
		assert.Len(t, o.Health, 1, "one node is down")
		assert.Len(t, o.Members, 2)
		assert.Contains(t, o.Bill.Method, "lower bound")

		time.Sleep(2 * time.Minute)
		assert.Nil(t, look().Acknowledgement, "the window has moved on")

		before := watcher.Client.Requests()
		var viewers sync.WaitGroup
		for range 100 {
			viewers.Go(func() { look() })
		}
		viewers.Wait()
		after := watcher.Client.Requests()
		assert.LessOrEqual(t, after.Get-before.Get, int64(2), "viewers share a look, and those too late for it share the next")
		assert.Equal(t, before.Put+before.List, after.Put+after.List)
	})
}

func TestASilentMemberMakesNoOtherLookSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := compacttest.Start(t, bucket.NewMemory(), 1)
		n.Checkpoint()
		n.Enrol(func(next *catalog.Roster) {
			next.Members = []catalog.Member{{Writer: commit.Writer{Node: 7}}, {Writer: commit.Writer{Node: 8}}}
		})
		monitor := inspect.NewMonitor(t.Context(), n.Catalog, func(ctx context.Context, m catalog.Member) (*calls.Vitals, error) {
			if m.Node == 8 {
				<-ctx.Done()
			}
			return &calls.Vitals{}, ctx.Err()
		})
		var viewers sync.WaitGroup
		for range 60 {
			viewers.Go(func() {
				if o, err := monitor.Overview(t.Context()); assert.NoError(t, err) {
					assert.Len(t, o.Health, 1)
				}
			})
			time.Sleep(700 * time.Millisecond)
		}
		viewers.Wait()
	})
}
