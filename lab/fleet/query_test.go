package fleet_test

import (
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/lab/fleet"
	"pail/lab/fleet/fleettest"
)

const seconds = 130

var start = time.Unix(1_800_000_000, 0)

// world is a fleet of two hosts, and a store that holds some of its writes.
type world struct {
	*fleet.Fleet
	store fleettest.Store
	held  map[fleet.Write]bool
}

func newWorld(t *testing.T, seconds int, copies func(fleet.Write) int) *world {
	w := &world{Fleet: fleet.New(fleet.Config{Scale: 0.00025, Seed: 7, Start: start}), held: map[fleet.Write]bool{}}
	for i := range seconds * w.Hosts() {
		for _, signal := range fleet.Signals {
			write := fleet.Write{Signal: signal, Host: i % w.Hosts(), Second: i / w.Hosts()}
			body, _ := w.Append(nil, write)
			for range copies(write) {
				require.NoError(t, w.store.Add(signal, body))
				w.held[write] = true
			}
		}
	}
	return w
}

func (w *world) ask(t *testing.T, q fleet.Query) []byte {
	reply := httptest.NewRecorder()
	w.store.ServeHTTP(reply, httptest.NewRequest(http.MethodGet, q.URL(), nil))
	if reply.Code == http.StatusNotFound {
		return nil
	}
	require.Equal(t, http.StatusOK, reply.Code, reply.Body)
	return reply.Body.Bytes()
}

// history says `held` of what the store holds and `missing` of the other writes so far.
func (w *world) history(held, missing fleet.Presence) fleet.History {
	return func(write fleet.Write) fleet.Presence {
		if w.held[write] {
			return held
		} else if write.Second < seconds {
			return missing
		}
		return fleet.Absent
	}
}

func (w *world) kinds() map[string]func(uint64, time.Time) fleet.Query {
	return map[string]func(uint64, time.Time) fleet.Query{
		"rule": w.Rule, "log search": w.LogSearch, "trace": w.TraceLookup, "trace search": w.TraceSearch,
		"panel":        func(draw uint64, at time.Time) fleet.Query { return w.Panel(draw, at, false) },
		"panel of all": func(draw uint64, at time.Time) fleet.Query { return w.Panel(draw, at, true) },
		"sample count": func(draw uint64, at time.Time) fleet.Query { return w.Audit(draw, int(draw)%w.Services(), at)[0] },
		"line count":   func(draw uint64, at time.Time) fleet.Query { return w.Audit(draw, int(draw)%w.Services(), at)[1] },
	}
}

func TestChecksAgreeWithANaiveStore(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 1))
	w := newWorld(t, seconds, func(fleet.Write) int { return min(1, random.IntN(5)) })
	for name, draw := range w.kinds() {
		lost, invented := 0, 0
		for i := range uint64(40) {
			q := draw(i, start.Add(time.Duration(60_000+random.IntN(70_000))*time.Millisecond))
			answer := w.ask(t, q)
			require.NoError(t, q.Check(answer, w.history(fleet.Certain, fleet.Absent)), q.URL())
			require.NoError(t, q.Check(answer, w.history(fleet.Certain, fleet.Possible)), q.URL())
			require.NoError(t, q.Check(answer, w.history(fleet.Possible, fleet.Possible)), q.URL())
			require.Error(t, q.Check([]byte("<html>"), w.history(fleet.Possible, fleet.Possible)))
			if q.Check(answer, w.history(fleet.Certain, fleet.Certain)) != nil {
				lost++
			}
			if q.Check(answer, w.history(fleet.Absent, fleet.Possible)) != nil {
				invented++
			}
		}
		t.Logf("%s: of 40 queries, %d notice lost writes and %d unsent ones", name, lost, invented)
		assert.Greater(t, lost, 8, name)
		assert.Greater(t, invented, 12, name)
	}
}

func TestTheSlicesOfACountHoldEachRowOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(t, seconds, func(fleet.Write) int { return 1 })
	total := func(body []byte) (rows int) {
		for _, match := range regexp.MustCompile(`,"(\d+)"]`).FindAllSubmatch(body, -1) {
			n, _ := strconv.Atoi(string(match[1]))
			rows += n
		}
		return rows
	}
	for _, count := range w.Audit(1, 0, start.Add(seconds*time.Second+321*time.Millisecond)) {
		whole := total(w.ask(t, count))
		require.Positive(t, whole)
		for _, n := range []int{1, 2, 7, seconds} {
			rows := 0
			for i := range n {
				slice := fleet.Slice(count, i, n)
				answer := w.ask(t, slice)
				require.NoError(t, slice.Check(answer, w.history(fleet.Certain, fleet.Absent)), slice.URL())
				rows += total(answer)
			}
			assert.Equal(t, whole, rows, count.URL())
		}
	}
}

// However much else is in doubt, a read-back notices its own write missing or doubled.
func TestReadBackDependsOnItsWrite(t *testing.T) {
	t.Parallel()
	copies := func(w fleet.Write) int { return []int{0, 1, 2}[w.Second%7%3] }
	w := newWorld(t, 14, copies)
	for i := range 14 * len(fleet.Signals) {
		write := fleet.Write{Signal: fleet.Signals[i%3], Second: i / 3}
		history := func(other fleet.Write) fleet.Presence {
			if other == write {
				return fleet.Certain
			}
			return fleet.Possible
		}
		for _, q := range []fleet.Query{w.ReadBack(uint64(i), write), w.Probe(uint64(i), write)} {
			if q != nil && copies(write) != 1 {
				assert.Error(t, q.Check(w.ask(t, q), history), "%+v %s", write, q.URL())
			}
		}
	}
}

// BenchmarkCheck measures the checks of metric answers at scale 0.1, after an hour of load.
func BenchmarkCheck(b *testing.B) {
	w := &world{Fleet: fleet.New(fleet.Config{Scale: 0.1, Seed: 7, Start: start})}
	history := func(write fleet.Write) fleet.Presence {
		if write.Second > 3600 {
			return fleet.Absent
		} else if write.Second > 3590 {
			return fleet.Possible
		}
		return fleet.Certain
	}
	for _, name := range []string{"rule", "panel", "panel of all"} {
		b.Run(name, func(b *testing.B) {
			for i := uint64(0); b.Loop(); i++ {
				_ = w.kinds()[name](i, start.Add(time.Hour)).Check([]byte(`{"status":"success"}`), history)
			}
		})
	}
}
