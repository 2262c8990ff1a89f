package rules

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pail/internal/signal"
	"pail/internal/store/catalog"
)

// A replay finds the rival's sample, and its alert has come and gone when the rival's commit lands.
func TestARivalsLateCommitDoesNotPageForWhatAReplayHasFired(t *testing.T) {
	for _, lands := range []int{305, 700, 1025, 4000} {
		t.Run(fmt.Sprint(lands), func(t *testing.T) {
			withRig(t, func(r *rig) {
				r.allowBlind(reasonStalled)
				t0 := r.load(hot)
				r.start()
				startLateRival(r, t0, lands)
				until(t0, lands+400)
				assert.Equal(r.t, []string{"Hot true", "Hot false"}, r.story())
			})
		})
	}
}

// The repair gives up a block of metrics with the ALERTS, and the line that was their cause is still there.
func TestAnAlertWhoseSeriesARepairGaveUpDoesNotPageAgain(t *testing.T) {
	for _, window := range []string{"1m", "14m"} {
		for _, late := range []int{0, 200} {
			t.Run(fmt.Sprint(window, late), func(t *testing.T) {
				withRig(t, func(r *rig) {
					t0 := loadFile(r, `groups: [{name: g, interval: 1m, rules: [{alert: A, expr: 'count_over_time({service_name="shop"} |= "" [`+window+`]) > 0'}]}]`)
					node := r.newRuler()
					checkpoint := new(atomic.Pointer[catalog.Checkpoint])
					checkpoint.Store(new(catalog.Checkpoint))
					node.Members = repaired{node.Members, checkpoint}
					r.run(node)
					until(t0, 100+late)
					r.log(plus(t0, 101), "oops")
					until(t0, 1400)
					r.forget(signal.Metrics)
					checkpoint.Store(&catalog.Checkpoint{Retention: catalog.Retention{Version: 1}})
					until(t0, 5400)
					assert.Equal(r.t, 1, episodesIn(r.take()))
				})
			})
		}
	}
}

// startLateRival starts a node that alone sees the heat at 10 s, and whose commit of that lands late.
func startLateRival(r *rig, t0 time.Time, lands int) {
	rival := r.newRuler()
	rival.store = store{committing{frozen{r, plus(t0, 5), plus(t0, 11)}, func(ctx context.Context, writes []signal.Write) error {
		if time.Now().Before(plus(t0, 5)) {
			return r.Commit(ctx, writes...)
		}
		time.Sleep(time.Until(plus(t0, lands)))
		r.accept(writes...)
		<-ctx.Done()
		return ctx.Err()
	}}}
	r.run(rival)
	until(t0, 10)
	r.write(plus(t0, 9), 9, "heat")
	r.write(plus(t0, 12), 0, "heat")
}

// The heat lasts for an hour, and each sample comes 7 minutes late, so no evaluation sees any.
func TestAnAlertWhoseRowsKeepComingLatePagesOnce(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := loadFile(r, "groups: [{name: g, interval: 1m, rules: [{alert: A, expr: heat > 5}]}]")
		r.start()
		for s := 101; s < 3700; s += 60 {
			until(t0, s+420)
			r.write(plus(t0, s), 9, "heat")
		}
		until(t0, 8000)
		assert.Equal(r.t, 1, episodesIn(r.take()))
	})
}

// Other groups of the tenant hold all the room for ends.
func TestALateEpisodeWithoutRoomWaitsAndIsThenSent(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(hot)
		node := r.newRuler()
		node.ends.Force(tenant, 1<<40)
		r.run(node)
		until(t0, 100)
		r.heat("1", plus(t0, 10), plus(t0, 40))
		before := r.strongReads.Load()
		until(t0, 300)
		assert.Empty(r.t, r.story())
		assert.Less(r.t, r.strongReads.Load()-before, int64(60), "no more than two passes for each evaluation")
		node.ends.Force(tenant, -1<<40)
		until(t0, 500)
		assert.Equal(r.t, []string{"Hot true", "Hot false"}, r.story())
	})
}

// The first sample lands between an evaluation and the look that follows it, when it is already older than the rule's for.
func TestALateAlertIsNotEndedWhileItsCauseHolds(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := loadFile(r, "groups: [{name: g, interval: 1s, rules: [{alert: Hot, expr: heat > 5, for: 2s}]}]")
		var landed atomic.Bool
		node := r.newRuler()
		node.store = store{lookingAt{r, func() {
			if time.Since(t0) > 40*time.Second && !landed.Swap(true) {
				r.heat("1", plus(time.Now(), -2), plus(t0, 200))
				r.reveal()
			}
		}}}
		r.run(node)
		until(t0, 400)
		assert.Equal(r.t, []string{"Hot true", "Hot false"}, slices.Compact(r.story()))
	})
}

// lookingAt is a Backend that calls a function before each read of a follower's, which alone have a deadline.
type lookingAt struct {
	Backend
	first func()
}

func (b lookingAt) Read(ctx context.Context, q signal.Query, run func(context.Context, signal.Scanner) error) ([]string, error) {
	if _, limited := ctx.Deadline(); limited {
		b.first()
	}
	return b.Backend.Read(ctx, q, run)
}
