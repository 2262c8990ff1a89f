package rules

import (
	"fmt"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pail/internal/base/keys"
	"pail/internal/signal"
	"pail/internal/store/catalog"
)

// startDeleting starts a node, and returns a function that changes the deletions in its checkpoint.
func (r *rig) startDeleting() func(change func(*catalog.Deletions)) {
	node, checkpoint := r.newRuler(), new(atomic.Pointer[catalog.Checkpoint])
	checkpoint.Store(new(catalog.Checkpoint))
	node.Members = repaired{node.Members, checkpoint}
	r.run(node)
	return func(change func(*catalog.Deletions)) {
		next := &catalog.Checkpoint{Deletions: checkpoint.Load().Deletions, Stored: time.Now()}
		change(&next.Deletions)
		checkpoint.Store(next)
	}
}

func deletionOf(kind signal.Kind, selector string, start, end int64) signal.Deletion {
	return signal.Deletion{Tenant: tenant, Kind: kind, Selectors: []string{selector}, Start: start, End: end, Keys: keys.All}
}

func TestALateRowOutlastsADeletionOfOtherRows(t *testing.T) {
	for name, d := range map[string]signal.Deletion{
		"lines":          deletionOf(signal.Logs, `{service_name="mail"}`, math.MinInt64, math.MaxInt64),
		"other metrics":  deletionOf(signal.Metrics, `{__name__=~"cold.*"}`, math.MinInt64, math.MaxInt64),
		"another series": deletionOf(signal.Metrics, `heat{oven="2"}`, math.MinInt64, math.MaxInt64),
		"another time":   deletionOf(signal.Metrics, "heat", math.MinInt64, 1),
	} {
		for _, lifted := range []bool{false, true} {
			t.Run(fmt.Sprint(name, lifted), func(t *testing.T) {
				withRig(t, func(r *rig) {
					t0 := r.load("alert: Hot, for: 1m, expr: heat > 5")
					change := r.startDeleting()
					until(t0, 301)
					change(func(ds *catalog.Deletions) { ds.Add(d) })
					if until(t0, 308); lifted {
						change(func(ds *catalog.Deletions) { ds.Lift(1) })
					}
					until(t0, 400)
					r.giveCause(plus(t0, 51))
					until(t0, 1500)
					doubt := ""
					if name == "another series" { // which the rule reads too
						doubt = doubtDeleted
					}
					assert.Equal(r.t, []string{doubt}, doubtsOf(r.take()))
				})
			})
		}
	}
}

// The target is up but for a moment at 101 s, which no evaluation sees. Its next 100 s are deleted.
func TestAnAlertThatADeletionFiresForThePastIsMarkedAndEnds(t *testing.T) {
	const chain = "{record: seen, expr: 'sum(count_over_time(up[15s])) or vector(0)'}, {alert: A, expr: 'min_over_time(seen[10m]) == 0'}"
	for name, group := range map[string]string{
		"comparison":  groupWith("g", 10, 0, "{alert: A, expr: up == 0}"),
		"offset":      groupWith("g", 10, 200, "{alert: A, expr: 'absent_over_time(up[15s])'}"),
		"recorded":    groupWith("g", 10, 0, chain),
		"soon lifted": groupWith("g", 10, 0, "{alert: A, expr: 'absent_over_time(up[15s])'}"),
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(r *rig) {
				t0 := loadFile(r, ruleFile(group))
				scrape := func(from, to int) {
					for s := from; s < to; s += 5 {
						r.write(plus(t0, s), 1, "up")
					}
					r.write(plus(t0, 101), 0, "up")
				}
				scrape(-300, 1500)
				change := r.startDeleting()
				until(t0, 211)
				change(func(ds *catalog.Deletions) {
					ds.Add(deletionOf(signal.Metrics, "up", plus(t0, 102).UnixNano(), plus(t0, 202).UnixNano()))
					if name == "soon lifted" {
						ds.Lift(1)
					}
				})
				r.forget(signal.Metrics)
				scrape(-300, 101)
				scrape(205, 1500)
				until(t0, 1490)
				got := r.take()
				assert.Equal(r.t, []string{doubtDeleted}, doubtsOf(got))
				assert.False(r.t, got[len(got)-1].firing())
			})
		})
	}
}

func TestADeletionOfOtherSeriesLosesNoAlertOfAGroupThatIsBehind(t *testing.T) {
	for _, selector := range []string{`{oven=~"test.*"}`, `heat{oven!="1"}`, `{user="nobody"}`} {
		for _, expr := range []string{"heat > 5", "sum(max_over_time(heat[10s])) > 5", "avg(heat) > 5"} {
			t.Run(selector+expr, func(t *testing.T) {
				withRig(t, func(r *rig) {
					t0 := loadFile(r, withOffset(200, "{alert: Hot, expr: '"+expr+"'}"))
					r.heat("1", plus(t0, 15), plus(t0, 35))
					change := r.startDeleting()
					until(t0, 101)
					change(func(ds *catalog.Deletions) {
						ds.Add(deletionOf(signal.Metrics, selector, math.MinInt64, math.MaxInt64))
					})
					until(t0, 400)
					assert.Equal(r.t, []string{doubtDeleted}, doubtsOf(r.take()))
				})
			})
		}
	}
}

func TestADeletionOfOneOperandLosesNoAlertOfAnother(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := loadFile(r, withOffset(200, "{alert: A, expr: heat > 5 or smoke > 0}, {alert: B, expr: heat > 5 unless on(oven) smoke}"))
		r.heat("1", plus(t0, 15), plus(t0, 35))
		change := r.startDeleting()
		until(t0, 101)
		change(func(ds *catalog.Deletions) { ds.Add(deletionOf(signal.Metrics, "smoke", math.MinInt64, math.MaxInt64)) })
		until(t0, 400)
		assert.Equal(r.t, 2, episodesIn(r.take()))
	})
}

// Oven 2 keeps the mean down until it is deleted, at 301 s. The late cause comes after that.
func TestADeletionDropsNoLateAlertOfAnAggregate(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load("alert: Hot, expr: avg(heat) > 5")
		r.heat("1", plus(t0, 5), plus(t0, 25))
		r.write(plus(t0, 5), 0, "heat", "oven", "2")
		change := r.startDeleting()
		until(t0, 301)
		change(func(ds *catalog.Deletions) {
			ds.Add(deletionOf(signal.Metrics, `heat{oven="2"}`, math.MinInt64, math.MaxInt64))
		})
		r.forget(signal.Metrics)
		r.heat("1", plus(t0, 5), plus(t0, 25))
		until(t0, 400)
		r.giveCause(plus(t0, 51))
		until(t0, 4500)
		assert.Equal(r.t, []string{doubtDeleted}, doubtsOf(r.take()))
		assert.Equal(r.t, []float64{1}, r.values(`count_over_time(ALERTS{pail_late="true"}[2h])`))
	})
}

func TestALateRowJustBeforeADeletionFiresAnAggregate(t *testing.T) {
	withRig(t, func(r *rig) {
		playDeletedOven(r, r.load("alert: Hot, expr: avg(heat) > 5"), 301)
		assert.Equal(r.t, []string{doubtDeleted}, doubtsOf(r.take()))
	})
}

// The target is down from 55 s to 70 s, which pages. Without the next 130 s of samples, it seems to have stayed down.
func TestAnAlertThatADeletionMakesLongerNamesTheDeletion(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load("alert: A, expr: up == 0")
		r.write(plus(t0, 55), 0, "up")
		r.write(plus(t0, 70), 1, "up")
		change := r.startDeleting()
		until(t0, 211)
		change(func(ds *catalog.Deletions) {
			ds.Add(deletionOf(signal.Metrics, "up", plus(t0, 60).UnixNano(), plus(t0, 199).UnixNano()))
		})
		r.forget(signal.Metrics)
		r.write(plus(t0, 55), 0, "up")
		r.write(plus(t0, 200), 1, "up")
		until(t0, 1500)
		doubts := doubtsOf(r.take())
		assert.Equal(r.t, []string{"", doubtLonger + ", or " + doubtDeleted}, doubts)
	})
}
