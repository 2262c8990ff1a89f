package rules

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/rules/alertmanager"
)

// Alertmanager looks at the alerts of a group once in its group_interval, here 10 minutes.
func TestALateAlertOutlastsALongGroupInterval(t *testing.T) {
	withRig(t, func(r *rig) {
		r.route.Store(new("{group_interval: 10m}"))
		t0 := r.load("alert: Hot, expr: 'last_over_time(heat[1h]) > 5'")
		r.write(plus(t0, 60), 9, "heat")
		r.write(plus(t0, 960), 0, "heat")
		until(t0, 1000)
		r.start()
		until(t0, 1000+600)
		assert.Equal(r.t, []string{"Hot true"}, slices.Compact(r.story()), "it fired for 15 minutes")
	})
}

// The alert fires for 50 minutes while no node runs. The node that announces it is replaced 8 minutes later.
func TestALateAlertIsHeldForAsLongAsTheSlowestRouteNeeds(t *testing.T) {
	for route, want := range map[string]time.Duration{
		"{receiver: pager}":     6 * time.Minute,
		"{group_interval: 1s}":  6 * time.Minute,
		"{group_wait: 20m}":     21 * time.Minute,
		"{group_interval: 1d}":  50 * time.Minute,
		"{group_interval: bad}": 50 * time.Minute,
		"":                      50 * time.Minute,
		"{routes: [{group_interval: 1m}, {routes: [{group_interval: 30m}]}]}": 31 * time.Minute,
	} {
		t.Run(route, func(t *testing.T) {
			withRig(t, func(r *rig) {
				r.allowBlind(reasonHidden)
				r.route.Store(&route)
				t0 := loadFile(r, `groups: [{name: g, interval: 1m, rules: [{alert: Hot, expr: 'last_over_time(heat[1h]) > 5'}]}]`)
				r.write(t0, 9, "heat")
				r.write(plus(t0, 3000), 0, "heat")
				until(t0, 3100)
				kill := r.start()
				until(t0, 3100+480)
				kill()
				r.start()
				until(t0, 7000)
				got := r.take()
				end := slices.IndexFunc(got, func(s sent) bool { return !s.firing() })
				require.Positive(r.t, end)
				assert.InDelta(r.t, want.Seconds(), got[end].at.Sub(got[0].at).Seconds(), 1)
			})
		})
	}
}

func TestTheEndOfAPunctualAlertIsNotHeldBack(t *testing.T) {
	withRig(t, func(r *rig) {
		r.route.Store(new("{group_interval: 1h}"))
		t0 := r.load("alert: Hot, expr: 'last_over_time(heat[1h]) > 5'")
		r.write(t0, 9, "heat")
		r.write(plus(t0, 900), 0, "heat")
		r.start()
		until(t0, 901)
		assert.Equal(r.t, []string{"Hot true", "Hot false"}, slices.Compact(r.story()))
	})
}

// slowStatus is an Alertmanager that takes a moment to give its status, and notes if it is asked meanwhile.
type slowStatus struct {
	*rig
	busy, crowded atomic.Bool
}

func (s *slowStatus) RoundTrip(*http.Request) (*http.Response, error) {
	if s.busy.Swap(true) {
		s.crowded.Store(true)
	}
	defer s.busy.Store(false)
	time.Sleep(30 * time.Millisecond)
	return s.alertmanagerStatus(), nil
}

func TestTenantsTakeTurnsToReadTheRoutesAndNoneWaitsLong(t *testing.T) {
	withRig(t, func(r *rig) {
		m, err := alertmanager.New("http://pager")
		require.NoError(r.t, err)
		status := &slowStatus{rig: r}
		m.Through(status)
		for range 2 {
			began := time.Now()
			var all sync.WaitGroup
			for i := range 60 {
				all.Go(func() {
					assert.GreaterOrEqual(r.t, m.LongestHold(r.t.Context(), fmt.Sprint(i)), alertmanager.DefaultHold)
				})
			}
			all.Wait()
			assert.Less(r.t, time.Since(began), 2*time.Second)
		}
		assert.False(r.t, status.crowded.Load())
		for i := range 60 {
			assert.Equal(r.t, alertmanager.DefaultHold, m.LongestHold(r.t.Context(), fmt.Sprint(i)))
		}
	})
}
