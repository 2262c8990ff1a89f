package rules

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/rules/alertmanager"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// ingesting is the view of a node that is the only one to take writes.
type ingesting struct{ Members }

func (m ingesting) Roster() *catalog.Roster {
	roster := m.Members.Roster()
	roster.Members[0].Ingest = true
	return roster
}

func (r *rig) startWaitingForSenders(b faulty) (kill func()) {
	node := r.newRuler()
	b.Backend = r
	node.Members, node.RetryWait, node.store = ingesting{node.Members}, SendersRetry, store{b}
	return r.run(node)
}

// The store takes no writes from 101 s to 191 s, and the sender retries at 221 s. Nothing but the outage is wrong with the shop.
func TestRowsThatAnOutageHeldUpNeitherStartNorEndAnAlert(t *testing.T) {
	for _, fault := range []string{"stopped", "no commits", "no reads"} {
		t.Run(fault, func(t *testing.T) {
			withRig(t, func(r *rig) {
				t0 := r.load("alert: Gone, for: 30s, expr: 'absent_over_time(orders[20s])'", "alert: Busy, expr: 'rate(orders[20s]) > 0'",
					"record: seen, expr: 'count_over_time(orders[20s])'", "alert: Panic, expr: '"+oopses+" > 0'")
				send := func(from, to int) {
					for s := from; s < to; s += 2 {
						r.write(plus(t0, s), float64(s), "orders")
					}
				}
				send(-30, 101)
				kill := r.startWaitingForSenders(faulty{})
				until(t0, 101)
				r.log(plus(t0, 101), "oops")
				r.noCommits.Store(fault == "no commits")
				r.noReads.Store(fault == "no reads")
				if fault == "stopped" {
					kill()
					until(t0, 191)
					r.startWaitingForSenders(faulty{})
				}
				until(t0, 191)
				r.noCommits.Store(false)
				r.noReads.Store(false)
				until(t0, 197)
				story := r.story()
				assert.Contains(r.t, story, "Panic true", "it rests on a line that was stored")
				until(t0, 221)
				send(102, 500)
				until(t0, 400)
				story = slices.DeleteFunc(append(story, r.story()...), func(s string) bool { return s[0] == 'P' })
				assert.Equal(r.t, []string{"Busy true"}, slices.Compact(story))
				assert.Equal(r.t, []float64{40}, r.values("count_over_time(seen[1h])"), "up to 390 s")
			})
		})
	}
}

func TestAStoreThatStaysSlowHoldsNoAlertUpForGood(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load("alert: Gone, expr: absent(orders)")
		r.write(t0, 1, "orders")
		r.startWaitingForSenders(faulty{commitTakes: 8 * time.Second})
		until(t0, 400)
		assert.Contains(r.t, r.story(), "Gone true")
	})
}

// The store is down from 101 s to 191 s, and restarts again at 201 s. One sender has retried by then, and the other does at 221 s.
func TestTheWaitForSendersOutlastsARestartAndKeepsTheirTimers(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load("alert: Busy, for: 1h, expr: 'rate(orders[20s]) > 0'", `alert: Gone, expr: 'absent_over_time(orders{by="slow"}[20s])'`)
		send := func(by string, from, to int) {
			for s := from; s < to; s += 2 {
				r.write(plus(t0, s), float64(s), "orders", "by", by)
			}
		}
		send("quick", -30, 400)
		send("slow", -30, 101)
		kill := r.startWaitingForSenders(faulty{})
		until(t0, 101)
		kill()
		until(t0, 191)
		kill = r.startWaitingForSenders(faulty{})
		until(t0, 201)
		kill()
		r.startWaitingForSenders(faulty{})
		until(t0, 221)
		send("slow", 102, 400)
		until(t0, 300)
		assert.Empty(r.t, r.story())
		assert.Equal(r.t, []float64{float64(t0.Unix()), float64(t0.Unix())}, r.values("ALERTS_FOR_STATE"))
	})
}

// playQuickSender has the store down from 101 s to 191 s. Only one sender has retried by 215 s.
func playQuickSender(r *rig, rule string) []sent {
	t0 := r.load(rule)
	for s := -30; s < 101; s += 5 {
		r.write(plus(t0, s), 9, "heat", "by", "slow")
	}
	kill := r.startWaitingForSenders(faulty{})
	until(t0, 101)
	kill()
	until(t0, 191)
	r.startWaitingForSenders(faulty{})
	for s := 175; s < 215; s += 5 {
		until(t0, max(s, 195))
		r.write(plus(t0, s), 9, "heat", "by", "quick")
	}
	until(t0, 215)
	return r.take()
}

func isOfQuick(s sent) bool { return s.Labels.Get("by") == "quick" }

func TestAnAlertWhoseRowsAreHeldUpHoldsUpNoOtherOfItsRule(t *testing.T) {
	withRig(t, func(r *rig) {
		got := playQuickSender(r, "alert: Hot, expr: 'max_over_time(heat[20s]) > 5'")
		assert.True(r.t, slices.ContainsFunc(got, isOfQuick))
		assert.Empty(r.t, slices.DeleteFunc(got, sent.firing))
	})
}

// No row is late. Oven 2 is cool for just the evaluation at which oven 1 fires.
func TestACatchUpKeepsNoTimerThroughAFalseEvaluation(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load("alert: Hot, for: 40s, expr: 'max_over_time(heat[5s]) > 5'")
		for s := 20; s < 200; s += 10 {
			r.write(plus(t0, s), 9, "heat", "oven", "1")
			if s > 20 && s != 60 && s < 100 {
				r.write(plus(t0, s), 9, "heat", "oven", "2")
			}
		}
		kill := r.startWaitingForSenders(faulty{})
		until(t0, 11)
		kill()
		until(t0, 111)
		r.startWaitingForSenders(faulty{})
		until(t0, 115)
		assert.Equal(r.t, 1, episodesIn(r.take()))
		until(t0, 300)
		assert.False(r.t, slices.ContainsFunc(r.take(), func(s sent) bool { return s.Labels.Get("oven") == "2" }))
	})
}

// The slow sender's cause ends at 100 s, which cannot be told until senders have had their time.
func TestAnAlertThatFiresAfterAnOutageMakesNoOtherLonger(t *testing.T) {
	withRig(t, func(r *rig) {
		playQuickSender(r, "alert: Hot, expr: 'max_over_time(heat[20s]) > 5'")
		time.Sleep(2 * time.Minute)
		got := slices.DeleteFunc(r.take(), func(s sent) bool { return s.firing() || isOfQuick(s) })
		require.NotEmpty(r.t, got)
		assert.Equal(r.t, 120*time.Second, got[0].EndsAt.Sub(got[0].StartsAt))
	})
}

// playHeldUpSender stops checkpoints from 12 s to 57 s, and if asked all commits too. The sender retries at 65 s. The node has nothing to put meanwhile.
func playHeldUpSender(r *rig, noCommits bool) (t0 time.Time) {
	t0 = loadFile(r, ruleFile(groupWith("g", 60, 0, "{alert: Gone, expr: 'absent_over_time(orders[30s])'}")))
	node, checkpoint := r.newRuler(), new(atomic.Pointer[catalog.Checkpoint])
	checkpoint.Store(new(catalog.Checkpoint))
	node.Members, node.RetryWait = ingesting{repaired{node.Members, checkpoint}}, SendersRetry
	r.write(plus(t0, -1), 1, "orders")
	r.run(node)
	for s := 1; s < 200; s += 2 {
		until(t0, s)
		down := s >= 12 && s < 57
		r.noCommits.Store(down && noCommits)
		if !down {
			checkpoint.Store(&catalog.Checkpoint{Stored: time.Now()})
		}
		if s == 65 {
			r.write(plus(t0, 55), 1, "orders")
		}
		if s < 12 || s >= 65 {
			r.write(plus(t0, s), 1, "orders")
		}
	}
	return t0
}

func TestAnOutageOfPutsBetweenTwoEvaluationsStartsNoAlert(t *testing.T) {
	withRig(t, func(r *rig) {
		playHeldUpSender(r, true)
		assert.Empty(r.t, r.story())
	})
}

// No group was due between 11 s and 56 s, while both nodes were stopped. The sender retries at 65 s.
func TestNodesThatStartTogetherWaitThoughNoGroupIsOverdue(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := loadFile(r, ruleFile(groupWith("g", 60, 0, "{alert: Gone, expr: 'absent_over_time(orders[30s])'}")))
		start := func() (kill func()) {
			node := r.newRuler()
			node.Members, node.RetryWait = besideIngester{node.Members, node.Node + 1}, SendersRetry
			return r.run(node)
		}
		r.write(plus(t0, -1), 1, "orders")
		kill := start()
		until(t0, 11)
		kill()
		until(t0, 56)
		start()
		until(t0, 65)
		r.write(plus(t0, 55), 1, "orders")
		until(t0, 115)
		assert.Empty(r.t, r.story())
	})
}

type besideIngester struct {
	Members
	ingester commit.NodeID
}

func (m besideIngester) Roster() *catalog.Roster {
	return &catalog.Roster{Members: append(m.Members.Roster().Members, catalog.Member{Writer: commit.Writer{Node: m.ingester}, Ingest: true})}
}

// The store is down for 30 s and up for 20 s, again and again.
func TestAStoreThatFlapsHoldsNoRuleUpForGood(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load("alert: Gone, expr: absent(orders)")
		r.write(plus(t0, -290), 1, "orders")
		r.startWaitingForSenders(faulty{})
		for s := 1; s < 200; s += 50 {
			until(t0, s)
			r.noCommits.Store(true)
			until(t0, s+30)
			r.noCommits.Store(false)
		}
		assert.Contains(r.t, r.story(), "Gone true")
	})
}

// playShutNode has the node refuse all clients from 5 s to 300 s. The sender retries at 320 s.
func playShutNode(r *rig, alone bool) []string {
	t0 := r.load("alert: Gone, expr: 'absent_over_time(orders[30s])'")
	node := r.newRuler()
	node.Members, node.RetryWait = ingesting{node.Members}, SendersRetry
	if !alone {
		node.Members = besideIngester{node.Members, node.Node + 1}
	}
	node.Shut = func() bool { return time.Now().After(plus(t0, 5)) && time.Now().Before(plus(t0, 300)) }
	node.PeerIsShut = func(context.Context, catalog.Member) bool { return node.Shut() }
	r.write(t0, 1, "orders")
	r.run(node)
	until(t0, 320)
	for s := 10; s < 400; s += 10 {
		r.write(plus(t0, s), 1, "orders")
	}
	until(t0, 400)
	assert.Empty(r.t, r.results()[0].Error)
	return r.story()
}

func TestANodeThatRefusesAllWritesStartsNoAlertForThem(t *testing.T) {
	withRig(t, func(r *rig) { assert.Empty(r.t, playShutNode(r, true)) })
}

// The other ingester refuses all clients too.
func TestNodesThatAllRefuseWritesStartNoAlertForThem(t *testing.T) {
	withRig(t, func(r *rig) { assert.Empty(r.t, playShutNode(r, false)) })
}

func TestANodeThatAloneRefusesClientsHoldsNoAlertUp(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load("alert: Gone, expr: absent(orders)")
		node := r.newRuler()
		node.Members, node.RetryWait, node.Shut = besideIngester{node.Members, node.Node + 1}, SendersRetry, func() bool { return true }
		node.PeerIsShut = func(context.Context, catalog.Member) bool { return false }
		until(t0, 1)
		r.write(plus(t0, -200), 1, "orders")
		r.run(node)
		until(t0, 200)
		assert.Contains(r.t, r.story(), "Gone true")
	})
}

// The store is down from 11 s to 71 s. The sender's newest sample comes at once, and those that it had held come 20 s later.
func TestASampleAfterAnOutageProvesNothingOfEarlierOnes(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load("alert: Hot, for: 20s, expr: heat > 5", "alert: Few, expr: 'count_over_time(heat[30s]) < 2'")
		for s := -30; s <= 10; s += 5 {
			r.write(plus(t0, s), float64(s), "heat")
		}
		kill := r.startWaitingForSenders(faulty{})
		until(t0, 11)
		kill()
		until(t0, 71)
		r.write(plus(t0, 70), 0, "heat")
		r.startWaitingForSenders(faulty{})
		until(t0, 91)
		for s := 15; s < 200; s += 5 {
			r.write(plus(t0, s), 0, "heat")
		}
		until(t0, 200)
		assert.Empty(r.t, r.story())
	})
}

// The rule has too many alerts throughout. One of them ends as the store is back, and a short one comes while the rule waits.
func TestARuleWithTooManyAlertsOwesWhatItWaitsFor(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load("alert: Hot, expr: heat > 5, annotations: {says: " + strings.Repeat("x", 15_000) + "}")
		for oven := range 300 {
			r.write(t0, 9, "heat", "oven", fmt.Sprint(oven))
		}
		r.write(plus(t0, 15), 0, "heat", "oven", "0")
		r.write(plus(t0, 25), 9, "heat", "by", "quick")
		r.write(plus(t0, 35), 0, "heat", "by", "quick")
		kill := r.startWaitingForSenders(faulty{})
		until(t0, 11)
		kill()
		until(t0, 41)
		r.startWaitingForSenders(faulty{})
		until(t0, 100)
		assert.True(r.t, slices.ContainsFunc(r.take(), isOfQuick))
	})
}

// unlucky refuses the puts of one object, or else the commits of samples that one group records.
type unlucky struct {
	bucket.Bucket
	Backend
	key string
}

func (u unlucky) Put(ctx context.Context, key string, data []byte, cond bucket.Condition) (string, error) {
	if key == u.key {
		return "", bucket.ErrDenied
	}
	return u.Bucket.Put(ctx, key, data, cond)
}

func (u unlucky) Commit(ctx context.Context, writes ...signal.Write) error {
	if u.key == "" && len(writes) > 1 {
		return errDown
	}
	return u.Backend.Commit(ctx, writes...)
}

// playUnluckyGroup returns how the rule of another group stands, once the store has taken writes for 10 minutes.
func playUnluckyGroup(r *rig, puts bool) Result {
	t0 := loadFile(r, ruleFile(groupWith("g", 30, 0, "{record: seen, expr: heat}"), groupWith("h", 30, 0, bystander)))
	u, node := unlucky{Bucket: r.bucket, Backend: r}, r.newRuler()
	if puts {
		u.key = bundleKey(r.group("h"))
	}
	client := bucket.NewClient(u, bucket.ClientOptions{})
	r.t.Cleanup(client.Close)
	node.Library = NewLibrary(r.t.Context(), client, nil)
	node.Members, node.RetryWait, node.store = ingesting{node.Members}, SendersRetry, store{u}
	r.run(node)
	until(t0, 610)
	return r.statuses()[0].Results[0]
}

func TestOneRecordThatCannotBePutIsNoOutage(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonStalled)
		assert.Empty(r.t, playUnluckyGroup(r, true).Error)
	})
}

func TestOneGroupThatCannotCommitIsNoOutage(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonStalled)
		assert.Empty(r.t, playUnluckyGroup(r, false).Error)
	})
}

// flap has the store fail for some seconds and work for some, from one second after t0 until another.
func (r *rig) flap(t0 time.Time, from, to, down, up int) {
	for s := from; s < to; s += down + up {
		until(t0, s)
		time.Sleep(time.Second / 3) // so that no call falls on the change
		r.noReads.Store(true)
		time.Sleep(time.Duration(down) * time.Second)
		r.noReads.Store(false)
	}
	until(t0, to)
}

// flapping is a bucket that fails while the rig's reads do.
type flapping struct {
	bucket.Bucket
	down *atomic.Bool
}

func (b flapping) Get(ctx context.Context, key string, how bucket.GetOptions) (bucket.Object, error) {
	if b.down.Load() {
		return bucket.Object{}, errDown
	}
	return b.Bucket.Get(ctx, key, how)
}

// The cause begins at 61 s, and the evaluation at 120 s finds it.
func TestAStoreThatFlapsQuicklyHoldsASlowGroupUpOnlyBriefly(t *testing.T) {
	for phase := 0; phase < 20; phase += 3 {
		withRig(t, func(r *rig) {
			t0 := loadFile(r, ruleFile(groupWith("g", 60, 0, "{alert: Hot, expr: avg(heat) > 5}")))
			r.write(plus(t0, 61), 9, "heat")
			client := bucket.NewClient(flapping{r.bucket, &r.noReads}, bucket.ClientOptions{})
			r.t.Cleanup(client.Close)
			node := r.newRuler()
			node.Library = NewLibrary(r.t.Context(), client, nil)
			node.Members, node.RetryWait = ingesting{node.Members}, SendersRetry
			r.run(node)
			r.flap(t0, 1+phase, 181+phase, 12, 8)
			assert.Contains(r.t, r.story(), "Hot true", phase)
		})
	}
}

// The node refuses all clients for good, so the wait for senders is never over. Its group may begin again from its record every 45 s.
func TestNoSignsOfOutagesHoldAnAlertUpForOverTheLongestWait(t *testing.T) {
	for _, interval := range []int{10, 60, 600} {
		for _, life := range []int{45, 2000} {
			t.Run(fmt.Sprint(interval, " ", life), func(t *testing.T) {
				withRig(t, func(r *rig) {
					r.allowBlind(reasonOverdue)
					t0 := loadFile(r, ruleFile(groupWith("g", interval, 0, "{alert: Gone, expr: absent(orders)}")))
					r.write(plus(t0, -1), 1, "orders")
					r.write(plus(t0, 1), math.Float64frombits(value.StaleNaN), "orders")
					node := r.newRuler()
					node.Members, node.RetryWait = ingesting{node.Members}, SendersRetry
					node.Shut = func() bool { return time.Now().After(plus(t0, 1)) }
					for s := 0; s < interval+380; s += life {
						kill := r.run(node)
						until(t0, min(s+life, interval+380))
						kill()
					}
					got := r.take()
					require.NotEmpty(r.t, got)
					assert.Equal(r.t, doubtOutage, got[0].Annotations[alertmanager.DoubtAnnotation])
				})
			})
		}
	}
}

// The store is down from 11 s to 71 s, and again from 81 s for 20 minutes. The sender retries 30 s later.
func TestOneLongOutageDoesNotUseUpTheLongestWait(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonOverdue)
		t0 := r.load("alert: Gone, expr: 'absent_over_time(orders[30s])'")
		r.write(plus(t0, -1), 1, "orders")
		for _, life := range [][2]int{{-10, 11}, {71, 81}} {
			until(t0, life[0])
			kill := r.startWaitingForSenders(faulty{})
			until(t0, life[1])
			kill()
		}
		until(t0, 1281)
		r.startWaitingForSenders(faulty{})
		until(t0, 1311)
		for s := 5; s < 1400; s += 20 {
			r.write(plus(t0, s), 1, "orders")
		}
		until(t0, 1400)
		assert.Empty(r.t, r.story())
	})
}

// The store is up for 5 s in every 125. The evaluation at 120 s finds the cause.
func TestAStoreThatIsSeldomUpHoldsNoAlertUpForOverTheLongestWait(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonOverdue)
		t0 := loadFile(r, ruleFile(groupWith("g", 60, 0, "{alert: Hot, expr: 'avg(last_over_time(heat[1h])) > 5'}")))
		r.write(plus(t0, 61), 9, "heat")
		r.startWaitingForSenders(faulty{})
		r.flap(t0, 1, 1+5*125, 120, 5)
		assert.Contains(r.t, r.story(), "Hot true")
	})
}

// The store is down for 22 s and up for 14 s, for 20 minutes. The sender retries after 7 s.
func TestFlapsWhoseWaitsAreServedStartAndEndNoAlert(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load("record: gone, expr: 'absent_over_time(orders[10s])'", "alert: Gone, expr: gone > 0", "alert: Busy, expr: 'rate(orders[10s]) > 0'")
		r.write(plus(t0, -2), 0, "orders")
		r.write(plus(t0, -1), 1, "orders")
		r.startWaitingForSenders(faulty{})
		for s, sent := 7, 0; s < 1200; s++ {
			until(t0, s)
			time.Sleep(time.Second / 3)
			r.noReads.Store(s%36 >= 14)
			for ; s%36 >= 7 && s%36 < 14 && sent <= s; sent++ {
				r.write(plus(t0, sent), float64(2+sent), "orders")
			}
		}
		assert.Equal(r.t, []string{"Busy true"}, slices.Compact(r.story()))
	})
}

func TestCommitsThatTakeSecondsAreNoOutage(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := loadFile(r, ruleFile(groupWith("g", 15, 0, "{record: seen, expr: heat}")))
		r.startWaitingForSenders(faulty{commitTakes: 3500 * time.Millisecond})
		for s := 30; s < 300; s += 3 {
			until(t0, s)
			require.Empty(r.t, r.results()[0].Error, s)
		}
	})
}

// playStalls has commits hang for 9 s from each of some seconds, while the node probes. A probe is the first to be answered, and the sender retries 5 s later.
func playStalls(r *rig, stalls ...int) []string {
	t0 := r.load("alert: Gone, expr: 'absent_over_time(orders[6s])'")
	node := r.newRuler()
	node.Members, node.RetryWait = ingesting{node.Members}, SendersRetry
	node.store = store{committing{r, func(ctx context.Context, writes []signal.Write) error {
		for _, from := range stalls {
			if late := time.Since(plus(t0, from)); late >= 0 && late < 9*time.Second {
				time.Sleep(9*time.Second - late + late/100)
			}
		}
		return r.Commit(ctx, writes...)
	}}}
	sent := -10
	send := func(to int) {
		for ; sent < to; sent++ {
			r.write(plus(t0, sent), 1, "orders")
		}
	}
	send(stalls[0])
	r.run(node)
	until(t0, stalls[0]-5)
	node.noteTrouble(time.Now(), false)
	for i, from := range stalls {
		until(t0, from+14)
		send(append(stalls, 200)[i+1])
	}
	until(t0, 190)
	return r.story()
}

func TestAStallThatAProbeSitsOutIsAnOutage(t *testing.T) {
	withRig(t, func(r *rig) { assert.Empty(r.t, playStalls(r, 29)) })
}

// The node does not wait for senders.
func TestAStoreThatIsUpForSecondsAtATimeStopsNoRule(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := loadFile(r, ruleFile(groupWith("g", 60, 0, "{"+hot+"}")))
		r.write(plus(t0, 61), 9, "heat")
		client := bucket.NewClient(flapping{r.bucket, &r.noReads}, bucket.ClientOptions{})
		r.t.Cleanup(client.Close)
		node := r.newRuler()
		node.Library = NewLibrary(r.t.Context(), client, nil)
		r.run(node)
		r.flap(t0, 1, 1+20*44, 40, 4)
		assert.Contains(r.t, r.story(), "Hot true")
	})
}

// The slow sender has not retried, and has no part in the quick one's mean. Nothing shows that, so the page waits for it: 50 s from 191 s.
func TestAnOutageHoldsUpAnAggregateWhoseRowsHaveComeOnlyForTheSendersWait(t *testing.T) {
	withRig(t, func(r *rig) {
		got := playQuickSender(r, "alert: Hot, expr: avg by (by) (heat) > 5")
		time.Sleep((191+50-215)*time.Second + lastRetry)
		got = append(got, r.take()...)
		assert.Equal(r.t, []string{""}, doubtsOf(slices.DeleteFunc(got, func(s sent) bool { return !isOfQuick(s) })))
	})
}

// The node's own writes work, so this is no outage to it. The rule pages as it would in Prometheus: once, until its next evaluation.
func TestASenderThatIsHeldUpWhileTheStoreTakesWritesPagesOnceAtMost(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := playHeldUpSender(r, false)
		got := r.take()
		require.Equal(r.t, 1, episodesIn(got))
		end := got[len(got)-1]
		assert.Equal(r.t, []time.Time{plus(t0, 60), plus(t0, 120)}, []time.Time{end.StartsAt, end.EndsAt})
	})
}
