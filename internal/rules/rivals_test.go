package rules

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/round"
	"pail/internal/signal"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// committing is a Backend whose commits go through a function.
type committing struct {
	Backend
	commit func(context.Context, []signal.Write) error
}

func (c committing) Commit(ctx context.Context, writes ...signal.Write) error {
	return c.commit(ctx, writes)
}

// story returns what Alertmanager has been told since the last call.
func (r *rig) story() (told []string) {
	for _, s := range r.take() {
		told = append(told, fmt.Sprint(s.Labels.Get("alertname"), " ", s.firing()))
	}
	return told
}

// storyOf is story for what one node has told. The others may only have said that alerts fire.
func (r *rig) storyOf(node *Ruler) (told []string) {
	for _, s := range r.take() {
		if s.from == node.Node.String() {
			told = append(told, fmt.Sprint(s.Labels.Get("alertname"), " ", s.firing()))
		} else {
			assert.True(r.t, s.firing())
		}
	}
	return told
}

// hotOnce is a rule that has no followers, so that only a rival can tell of a sample that came late.
const hotOnce = "alert: Hot, expr: 'heat > 5 unless none offset -1s'"

// Two nodes evaluate t0+10. The second is quicker, and sees a sample that a later one hides
// from every other evaluation. Its commit lands after a while, and it never hears so.
func TestAnAlertThatOnlyADeadRivalSawIsSent(t *testing.T) {
	for _, rule := range []string{hot, hotOnce} {
		for _, lands := range []int{11, 25, 305, 1025} {
			for _, survivor := range []string{"goes on", "is replaced before", "is replaced after"} {
				t.Run(fmt.Sprint(lands, " ", survivor), func(t *testing.T) {
					withRig(t, func(r *rig) {
						r.allowBlind(reasonStalled)
						t0 := r.load(rule)
						r.write(plus(t0, 8), 9, "heat")
						node, rival := r.newRuler(), r.newRuler()
						node.store = store{frozen{r, plus(t0, 5), plus(t0, 11)}}
						rival.store = store{r.lateCommits(plus(t0, 5), plus(t0, lands))}
						kill := r.run(node)
						r.run(rival)
						until(t0, 10)
						r.write(plus(t0, 9), 0, "heat")
						if survivor != "goes on" {
							kill()
						}
						if survivor == "is replaced after" {
							until(t0, 3000)
						}
						if survivor != "goes on" {
							kill = r.start()
						}
						until(t0, lands)
						time.Sleep(100 * time.Second)
						assert.Equal(r.t, []float64{1}, r.values(`count_over_time(ALERTS{alertstate="firing"}[1h])`))
						assert.Equal(r.t, []string{"Hot true", "Hot false"}, r.story())
						assert.Empty(r.t, r.values("ALERTS"))
						kill()
						r.start()
						time.Sleep(20 * time.Minute)
						assert.Empty(r.t, r.story(), "it is sent once")
					})
				})
			}
		}
	}
}

func TestAnAlertInACommitThatSeemedToFailIsSent(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(hot)
		r.write(plus(t0, 8), 9, "heat")
		node := r.newRuler()
		node.store = store{committing{r, func(_ context.Context, writes []signal.Write) error {
			if r.accept(writes...); time.Now().Equal(plus(t0, 10)) {
				r.write(plus(t0, 9), 0, "heat")
				return errDown
			}
			return nil
		}}}
		r.run(node)
		until(t0, 100)
		assert.Equal(r.t, []string{"Hot true", "Hot false"}, r.story())
	})
}

// movable is the view of a node that may lose its groups.
type movable struct {
	evaluator atomic.Uint64
	changed   round.Broadcast
}

func (m *movable) Changed() <-chan struct{}     { return m.changed.Next() }
func (m *movable) Current() *catalog.Checkpoint { return new(catalog.Checkpoint) }
func (m *movable) Roster() *catalog.Roster {
	return alone(commit.NodeID(m.evaluator.Load())).Roster()
}

// A node is cut off from the store while an alert fires, and another resolves the alert.
func TestANodeThatWasCutOffDoesNotLeaveAnAlertFiring(t *testing.T) {
	for _, back := range []int{200, 500} {
		for _, moved := range []bool{false, true} {
			t.Run(fmt.Sprint(back, " ", moved), func(t *testing.T) {
				withRig(t, func(r *rig) {
					r.allowBlind(reasonStalled)
					t0 := r.load(hot)
					r.write(t0, 9, "heat")
					r.write(plus(t0, 30), 0, "heat")
					node, view := r.newRuler(), &movable{}
					view.evaluator.Store(uint64(node.Node))
					node.Members, node.store = view, store{frozen{r, plus(t0, 5), plus(t0, back)}}
					r.hideRecords(node, plus(t0, 5), plus(t0, back))
					r.run(node)
					until(t0, 15)
					r.start()
					until(t0, 50)
					require.Equal(r.t, []string{"Hot true", "Hot true", "Hot false"}, r.story())
					until(t0, back-1)
					if repeats := r.story(); back == 200 {
						assert.Empty(r.t, repeats, "a short cut revives nothing")
					} else {
						assert.NotEmpty(r.t, repeats, "for all that it knows, nobody else keeps the alert alive")
					}
					if moved {
						view.evaluator.Add(1)
						view.changed.Notify()
					}
					until(t0, back+100)
					assert.Contains(r.t, r.endsFrom(node, t0), back, "it must not leave the end to its successor")
					if told := r.story(); back == 200 {
						assert.Empty(r.t, told, "nothing was revived, so that end was a repeat")
					} else {
						assert.Equal(r.t, []string{"Hot false"}, told)
					}
				})
			})
		}
	}
}

func TestAnAlertThatFiresAgainAfterItsEndWasSentIsSentAgain(t *testing.T) {
	o, now := newOutbox(1), time.Now()
	firing := Alert{FiredAt: 1000}
	ended := Alert{FiredAt: 1000, ResolvedAt: 2000}
	o.accepted(0, []Alert{ended}, now)
	o.alerts = []Alert{firing} // as after a join with a rival that saw no end
	due, _ := o.due(0, now)
	assert.Equal(t, []Alert{firing}, due)
}

func TestAnEndIsRepeatedEachMinuteForFiveMinutes(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(hot)
		r.write(t0, 9, "heat")
		r.write(plus(t0, 5), 0, "heat")
		node := r.newRuler()
		r.run(node)
		until(t0, 1000)
		assert.Equal(r.t, []int{10, 70, 130, 190, 250, 310}, r.endsFrom(node, t0))
	})
}

func TestAnAlertThatARivalRevivedBeforeItDiedIsEndedAgain(t *testing.T) {
	for _, replaced := range []bool{false, true} {
		withRig(t, func(r *rig) {
			t0 := r.load(hot)
			r.write(t0, 9, "heat")
			r.write(plus(t0, 5), 0, "heat")
			kill := r.start()
			until(t0, 45)
			got := r.take()
			require.Len(r.t, got, 2)
			stale := Alert{Labels: got[0].Labels, FiredAt: got[0].StartsAt.UnixMilli()}
			require.NoError(r.t, notify(r.t.Context(), r.newRuler().Alertmanagers[0], tenant, []Alert{stale}))
			if replaced {
				kill()
				r.start()
			}
			until(t0, 105)
			assert.Equal(r.t, []string{"Hot true", "Hot false"}, r.story())
		})
	}
}

// cutOff is a Backend that refuses all reads from some time on.
type cutOff struct {
	Backend
	from time.Time
}

func (c cutOff) Read(ctx context.Context, q signal.Query, run func(context.Context, signal.Scanner) error) ([]string, error) {
	if time.Now().After(c.from) {
		return nil, errDown
	}
	return c.Backend.Read(ctx, q, run)
}

// Both nodes owe evaluations, and commit for the same time. Only the rival has seen the series.
func TestASeriesThatOnlyARivalRecordedIsMarkedStale(t *testing.T) {
	withRig(t, func(r *rig) {
		t0, refused := r.load("record: hot, expr: heat > 5"), new(atomic.Bool)
		r.write(plus(t0, 35), 9, "heat")
		r.write(plus(t0, 45), 0, "heat")
		node := r.newRuler()
		node.store = store{faulty{Backend: r, noMetrics: refused}}
		r.run(node)
		until(t0, 5)
		refused.Store(true)
		until(t0, 61)

		r.oweAsARival(node.allGroups()[0], plus(t0, 50), labels.FromStrings("__name__", "hot"))
		r.write(plus(t0, 40), 9, "hot")
		refused.Store(false)

		until(t0, 100)
		require.Empty(r.t, r.results()[0].Error)
		assert.Empty(r.t, r.values("hot"))
	})
}

// The first node sends the end at 20 s, and loses the group. Its requests take 9 s, and its successor has announced the next episode by 28 s.
func TestANodeAnnouncesThePageThatItsOldEndHasCut(t *testing.T) {
	for name, ends := range map[string]int{"it ends before its first repeat": 70, "it goes on": 200} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(r *rig) {
				t0 := loadFile(r, ruleFile(groupWith("g", 2, 0, "{"+hotOnce+"}")))
				r.heat("1", plus(t0, 5), plus(t0, 19))
				r.heat("1", plus(t0, 25), plus(t0, ends))
				first, second, view := r.newRuler(), r.newRuler(), &movable{}
				view.evaluator.Store(uint64(first.Node))
				first.Members = view
				first.Alertmanagers[0].Through(lingering{r, plus(t0, 19)})
				second.Alertmanagers[0].Through(lingering{r, plus(t0, 1000)})
				r.run(first)
				until(t0, 21)
				view.evaluator.Add(1)
				view.changed.Notify()
				r.run(second)
				until(t0, 28)
				require.Equal(r.t, []string{"Hot true", "Hot false", "Hot true"}, slices.Compact(r.story()))
				until(t0, 40)
				assert.Equal(r.t, []string{"Hot false", "Hot true"}, r.storyOf(first))
				until(t0, ends-1)
				assert.NotContains(r.t, r.story(), "Hot false")
				until(t0, ends+60)
				assert.Equal(r.t, []string{"Hot false"}, slices.Compact(r.story()))
			})
		})
	}
}

// The first node sends the end at 20 s, and dies. That arrives at 29 s, just after its successor has announced the next episode.
func TestAPageThatADeadNodesEndHasCutIsAnnouncedAgain(t *testing.T) {
	for _, ends := range []int{45, 70} {
		withRig(t, func(r *rig) {
			t0 := loadFile(r, ruleFile(groupWith("g", 2, 0, "{"+hotOnce+"}")))
			r.heat("1", plus(t0, 5), plus(t0, 19))
			r.heat("1", plus(t0, 25), plus(t0, ends))
			first, second := r.newRuler(), r.newRuler()
			first.Alertmanagers[0].Through(lingering{r, plus(t0, 19)})
			second.Alertmanagers[0].Through(lingering{r, plus(t0, 1000)})
			kill := r.run(first)
			until(t0, 21)
			kill()
			r.run(second)
			until(t0, 28)
			require.Equal(r.t, []string{"Hot true", "Hot false", "Hot true"}, slices.Compact(r.story()))
			until(t0, ends-1)
			assert.Equal(r.t, []string{"Hot false", "Hot true"}, slices.Compact(r.story()))
			until(t0, ends+60)
			assert.Equal(r.t, []string{"Hot false"}, slices.Compact(r.story()))
		})
	}
}

func TestAnAlertIsRepeatedEveryTenSecondsInItsFirstMinute(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(hot)
		r.write(t0, 9, "heat")
		r.start()
		until(t0, 200)
		var seconds []int
		for _, s := range r.firing[r.take()[0].sender()] {
			seconds = append(seconds, int(s.at.Sub(t0)/time.Second))
		}
		assert.Equal(r.t, []int{0, 10, 20, 30, 40, 50, 60, 120, 180}, seconds)
	})
}

// Alertmanager restarts 2 s after it took an alert of 50 s, and its status does not show that.
func TestAnAlertThatAlertmanagerForgotUnseenIsBackWithinTenSeconds(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(hot)
		r.heatFor(t0, 50)
		m := &pager{down: plus(t0, 12), up: plus(t0, 15), cutOff: true}
		r.startFor(m)
		until(t0, 600)
		longest, has := m.had()
		assert.GreaterOrEqual(r.t, longest, 40*time.Second)
		assert.False(r.t, has)
	})
}
