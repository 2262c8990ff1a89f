package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/lab/fleet"
)

func TestPartsCountEachLineOfTheBusiestServicesOnceAndInSmallReads(t *testing.T) {
	t.Parallel()
	c := Config{Fleet: fleet.Config{Scale: 0.05, Seed: 1, Start: time.Now().Add(-time.Hour)}, Duration: time.Hour, Parts: 3}
	f := fleet.New(c.Fleet)
	var rows float64
	asked := map[string]bool{}
	for c.Part = range c.Parts {
		plan := newRun(f, c, past{}).planAudit(time.Now().Add(time.Duration(c.Part) * time.Second))
		for _, q := range append(plan.heavy, plan.shared...) {
			require.Less(t, fleet.Rows(q.Query), 1.1*sliceRows)
		}
		for _, q := range plan.shared {
			require.False(t, asked[q.URL()], q.URL())
			asked[q.URL()], rows = true, rows+fleet.Rows(q.Query)
		}
	}
	var want float64
	for service := range auditedServices / 2 {
		want += fleet.Rows(f.Audit(0, service, c.Fleet.Start.Add(c.Duration))[1])
	}
	assert.InEpsilon(t, want, rows, 1e-9)
}

// Part 0 counts for both. Part 1 gave a write up, which the store lacks, and the store may have lost another.
func TestASharedCountShowsAnotherPartsLossBesideAWriteThatWasGivenUp(t *testing.T) {
	t.Parallel()
	givenUp, lost := fleet.Write{Signal: fleet.Logs, Host: 1, Second: 3}, fleet.Write{Signal: fleet.Logs, Host: 1, Second: 9}
	for violations, loses := range []bool{false, true} {
		f := new(fake)
		c := f.config(t)
		c.Fleet.Start, c.Duration, c.Parts = time.Now().Add(-time.Minute), 10*time.Second, 2
		var parts []*Report
		var runs []*run
		for c.Part = range c.Parts {
			r := newRun(fleet.New(c.Fleet), c, past{})
			for second := range 10 {
				w := fleet.Write{Signal: fleet.Logs, Host: c.Part, Second: second}
				if r.ledger.entry(w).sent.Store(int32(1000*second + 1)); w == givenUp {
					continue
				}
				r.ledger.entry(w).acked.Store(int32(1000*second + 1500))
				if body, _ := r.fleet.Append(nil, w); w != lost || !loses {
					f.add(w.Signal, body)
				}
			}
			runs = append(runs, r)
		}
		count := runs[0].draw(question{Class: audit, At: time.Now(), Nth: 1, Shared: true})
		_, ok := runs[0].read(t.Context(), count, demand{strong: true}, request{class: audit, due: time.Now()})
		require.True(t, ok)
		for _, r := range runs {
			parts = append(parts, &Report{Part: r.part(nil), Processes: map[string]Cost{}})
		}
		whole, err := Merge(parts)
		require.NoError(t, err)
		assert.EqualValues(t, violations, whole.Violations)
		assert.EqualValues(t, 1-violations, whole.Cleared)
		assert.Zero(t, whole.Undecided)
	}
}

func TestAWriteThatEndsAfterItShouldHaveSettledVoidsWhatIsRemembered(t *testing.T) {
	t.Parallel()
	c := Config{Fleet: fleet.Config{Scale: 0.00025, Start: time.Now().Add(-time.Hour)}, Duration: 2 * time.Hour}
	l := newRun(fleet.New(c.Fleet), c, past{}).ledger
	before, now := l.memos.Load(), l.stamp(time.Now())
	l.noteAcked(fleet.Write{Second: before.settled(now) + 60})
	require.Same(t, before, l.memos.Load())
	l.noteAcked(fleet.Write{Second: before.settled(now) - 1})
	require.NotSame(t, before, l.memos.Load())
	assert.Negative(t, l.memos.Load().settled(now), "this read is not owed it, and later ones are")
}

func TestStolenTimeIsAShareOfAllCores(t *testing.T) {
	assert.InDelta(t, 0.25, machineTime{all: 140, stolen: 15}.stolenSince(machineTime{all: 100, stolen: 5}), 1e-9)
	assert.Zero(t, machineTime{}.stolenSince(machineTime{}))
}
