package fleet_test

import (
	"math/rand/v2"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/lab/fleet"
)

const mixedSeconds = 450

// newMixedWorld has one host for each kind of sender, and a store with the writes of metrics that it keeps.
func newMixedWorld(t *testing.T, keeps func(fleet.Write) bool) *world {
	w := &world{Fleet: fleet.New(fleet.Config{Scale: 0.000625, Seed: 7, Start: start, Mixed: true}), held: map[fleet.Write]bool{}}
	w.Shrink(mixedSeconds)
	for i := range mixedSeconds * w.Hosts() {
		write := fleet.Write{Host: i % w.Hosts(), Second: i / w.Hosts()}
		if w.held[write] = keeps(write); !w.held[write] {
			continue
		}
		body, _ := w.Append(nil, write)
		if path, _ := w.Route(fleet.Metrics, write.Host); path == fleet.OTLPMetricsPath {
			require.NoError(t, w.store.AddOTLPMetrics(body))
		} else {
			require.NoError(t, w.store.Add(fleet.Metrics, body))
		}
	}
	return w
}

func (w *world) drawMetricQuery(random *rand.Rand) fleet.Query {
	at := start.Add(time.Duration(random.IntN(1000*(mixedSeconds-120))+100_000) * time.Millisecond)
	switch kind := random.IntN(8); kind {
	case 0, 1:
		return w.Panel(random.Uint64(), at, kind == 0)
	case 2:
		return w.Audit(random.Uint64(), random.IntN(w.Services()), at)[0]
	}
	return w.Rule(random.Uint64(), at)
}

func TestAMixedFleetsAnswersAreKnownExactlyAndAreThoseOfPrometheus(t *testing.T) {
	t.Parallel()
	w, random := newMixedWorld(t, func(fleet.Write) bool { return true }), rand.New(rand.NewPCG(1, 1))
	history := func(write fleet.Write) fleet.Presence {
		if write.Second >= mixedSeconds {
			return fleet.Absent
		}
		return fleet.Certain
	}
	var resets, all int
	for range 1500 {
		q := w.drawMetricQuery(random)
		answer := w.ask(t, q)
		require.NoError(t, q.Check(answer, history), q.URL())
		points, exact, unbounded := fleet.Exactness(q, history)
		require.Zero(t, unbounded, q.URL())
		// Only a selector without a function sees markers, of which one server's alone may end a series later.
		if strings.Contains(q.URL(), url.QueryEscape("[")) {
			require.Equal(t, points, exact, q.URL())
		}
		if all += points; strings.Contains(q.URL(), "resets") && strings.Contains(string(answer), `"1"]`) {
			resets++
		}
	}
	assert.Greater(t, all, 10_000)
	assert.Positive(t, resets)
}

func TestAMixedFleetsBoundsHoldWhicheverWritesArrived(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(2, 2))
	w := newMixedWorld(t, func(fleet.Write) bool { return random.IntN(20) > 0 })
	doubtful := func(write fleet.Write) fleet.Presence {
		if write.Second >= mixedSeconds {
			return fleet.Absent
		} else if w.held[write] && (write.Second+write.Host)%7 > 0 {
			return fleet.Certain
		}
		return fleet.Possible
	}
	lost := 0
	for range 1500 {
		q := w.drawMetricQuery(random)
		answer := w.ask(t, q)
		require.NoError(t, q.Check(answer, w.history(fleet.Certain, fleet.Absent)), q.URL())
		require.NoError(t, q.Check(answer, doubtful), q.URL())
		if q.Check(answer, func(write fleet.Write) fleet.Presence { return min(doubtful(write), fleet.Possible) * fleet.Certain }) != nil {
			lost++
		}
	}
	assert.Greater(t, lost, 400, "queries that notice the lost writes")
}

func TestAMixedFleetsQueriesRepeatOnlyIfAsked(t *testing.T) {
	t.Parallel()
	for repeated, want := range map[float64]float64{0: 1, 1: 0.01} {
		f := fleet.New(fleet.Config{Scale: 0.001, Seed: 7, Start: start, Mixed: true, Repeated: repeated})
		random, seen := rand.New(rand.NewPCG(3, 3)), map[string]bool{}
		for range 10_000 {
			seen[f.Rule(random.Uint64(), start).URL()] = true
			seen[f.Panel(random.Uint64(), start, false).URL()] = true
		}
		assert.InDelta(t, want, float64(len(seen))/20_000, 0.05)
	}
}

func TestWritesInFlightLeaveNoPointOfAMixedFleetUnbounded(t *testing.T) {
	t.Parallel()
	f, random := fleet.New(fleet.Config{Scale: 0.01, Seed: 7, Start: start, Mixed: true}), rand.New(rand.NewPCG(4, 4))
	for range 2000 {
		now := start.Add(time.Duration(random.IntN(600_000)) * time.Millisecond)
		q := f.Rule(random.Uint64(), now)
		_, _, unbounded := fleet.Exactness(q, func(w fleet.Write) fleet.Presence {
			if ago := now.Sub(f.Due(w)); ago < 0 {
				return fleet.Absent
			} else if ago < 11*time.Second {
				return fleet.Possible
			}
			return fleet.Certain
		})
		require.Zero(t, unbounded, q.URL())
	}
}
