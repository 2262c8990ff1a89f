package bench

import (
	"maps"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/lab/fleet"
)

// narrow is a node that takes every write of the fleet, and so many of its copies in each second. It rejects the rest.
type narrow struct {
	fake
	room int

	mu      sync.Mutex
	surplus map[int64]int // how many came in each second
}

func (n *narrow) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	if r.Method == http.MethodGet {
		n.ServeHTTP(w, r)
		return w.Result(), nil
	}
	body, err := decompress(r)
	if err != nil {
		return nil, err
	}
	if !strings.Contains(string(body), "copy") {
		n.add(fleet.Metrics, body)
	} else if n.countSurplus() > n.room {
		w.WriteHeader(http.StatusBadRequest)
	}
	w.Header().Set(headerToken, "token")
	return w.Result(), nil
}

func (n *narrow) countSurplus() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	second := time.Now().Unix()
	n.surplus[second]++
	return n.surplus[second]
}

func TestAnOverloadFindsTheCapacityAndOffersTwiceThat(t *testing.T) {
	// With two hosts, the steps add 0, 0, 1, 1, 2, 2 and 3 writes a second.
	for room, step := range map[int]int{0: 1, 2: 5} {
		synctest.Test(t, func(t *testing.T) {
			n := &narrow{fake: fake{seen: map[string]bool{}}, room: room, surplus: map[int64]int{}}
			const nowhere = "nowhere://node"
			c := Config{
				Fleet:   fleet.Config{Scale: 0.00025, Seed: 5, Start: time.Now().Add(time.Second)},
				Signals: []fleet.Signal{fleet.Metrics}, Ingesters: []string{nowhere}, Queriers: []string{nowhere},
				transport: n, readBackAll: true,
			}
			report, err := RunScenario(t.Context(), c, Scenario{Event: Overload, Minute: 6})
			require.NoError(t, err)
			require.Zero(t, report.Violations, report.Table())
			overload := report.Scenario.Overload
			require.Equal(t, stepLoad(step), overload.Capacity, report.Table())
			assert.Len(t, overload.Steps, step+1+failedSteps)
			_, passed := highestBorne(overload.Steps)
			assert.True(t, passed, overload.Steps)
			for _, failure := range report.Scenario.Failures {
				assert.Regexp(t, "went on at", failure, report.Table())
			}

			surplus := int(math.Round(2 * (2*overload.Capacity - 1)))
			assert.Equal(t, surplus, slices.Max(slices.Collect(maps.Values(n.surplus))))
			assert.EqualValues(t, 6*(surplus-room), overload.Abandoned)
		})
	}
}

func TestAnOverloadMultipliesTheQueriesToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Scenario{Event: Overload, Minute: 60, Capacity: 1.5}
		nowhere := []string{"nowhere://node"}
		c := Config{
			Fleet:   fleet.Config{Scale: 0.012, Seed: 5, Start: time.Now()},
			Signals: []fleet.Signal{fleet.Traces}, Ingesters: nowhere, Queriers: nowhere,
			Duration: s.duration(), scenario: s,
		}
		r := newRun(fleet.New(c.Fleet), c, past{})
		r.sendQueries(t.Context(), t.Context())
		r.background.Wait()

		steady := 60 * c.Fleet.Scale * queriesPerSecond * (1 - tokenRuleShare)
		assert.InEpsilon(t, steady, r.recorder.sum(0, 60).Started, 0.2)
		assert.InEpsilon(t, 3*steady, r.recorder.sum(s.eventAt(), s.eventAt()+60).Started, 0.12)
	})
}
