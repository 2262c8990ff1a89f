package rules

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/round"
	"pail/internal/rules/alertmanager"
	"pail/internal/rules/bundle"
	"pail/internal/store/bucket"
)

// recordsThrough is a bucket whose gets of records end with a function.
type recordsThrough struct {
	bucket.Bucket
	after func(context.Context) error
}

func (b recordsThrough) Get(ctx context.Context, key string, opt bucket.GetOptions) (bucket.Object, error) {
	object, err := b.Bucket.Get(ctx, key, opt)
	if strings.HasPrefix(key, bundle.Folder) {
		if err := b.after(ctx); err != nil {
			return bucket.Object{}, err
		}
	}
	return object, err
}

func (r *rig) readRecordsThrough(node *Ruler, after func(context.Context) error) {
	client := bucket.NewClient(recordsThrough{r.bucket, after}, bucket.ClientOptions{})
	context.AfterFunc(r.t.Context(), client.Close)
	node.Library = NewLibrary(r.t.Context(), client, func() uint64 { return 1 })
}

func (r *rig) hideRecords(node *Ruler, from, until time.Time) {
	r.readRecordsThrough(node, func(context.Context) error {
		if now := time.Now(); now.After(from) && now.Before(until) {
			return errDown
		}
		return nil
	})
}

func TestANodeThatCannotCatchUpRevivesNoAlertThatTheRecordHasEnded(t *testing.T) {
	for _, ends := range []int{30, 400} { // so that its first repeat comes after the end, or before it
		withRig(t, func(r *rig) {
			r.allowBlind(reasonStalled)
			t0 := r.load(hot)
			r.heat("1", t0, plus(t0, ends))
			node := r.newRuler()
			node.store = store{cutOff{r, plus(t0, 5)}}
			r.run(node)
			until(t0, 15)
			r.start()
			until(t0, 3600)
			assert.Equal(r.t, []string{"Hot true", "Hot false"}, slices.Compact(r.story()))
		})
	}
}

func TestANodeThatCannotReadTheBucketKeepsItsAlertsAliveAndMarksThem(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonStalled)
		t0 := r.load(hot)
		r.write(t0, 9, "heat")
		node := r.newRuler()
		node.store = store{cutOff{r, plus(t0, 5)}}
		r.hideRecords(node, plus(t0, 5), plus(t0, 9000))
		r.run(node)
		until(t0, 3600)
		got := r.take()
		require.Greater(r.t, len(got), 10)
		for i, s := range got[1:] {
			assert.True(r.t, s.firing() && s.at.Before(got[i].EndsAt))
			assert.Equal(r.t, doubtCutOff, s.Annotations[alertmanager.DoubtAnnotation])
		}
	})
}

// The first node holds a late episode of 100 s from 150 s on. Another node then finds that the alert fires again.
func TestANodeThatCannotReadTheBucketEndsNoLaterEpisode(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonStalled)
		t0 := r.load(hot)
		r.heat("1", t0, plus(t0, 100))
		r.heat("1", plus(t0, 170), plus(t0, 600))
		until(t0, 150)
		node := r.newRuler()
		node.store = store{cutOff{r, plus(t0, 165)}}
		r.hideRecords(node, plus(t0, 165), plus(t0, 400))
		r.run(node)
		until(t0, 166)
		r.start()
		until(t0, 590)
		assert.Empty(r.t, r.endsFrom(node, t0))
	})
}

func TestAnAlertEndsThoughEveryReadOfItsRecordIsSlow(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(hot)
		r.heat("1", t0, plus(t0, 60))
		node := r.newRuler()
		r.readRecordsThrough(node, func(ctx context.Context) error {
			round.Sleep(ctx, 2*time.Second)
			return ctx.Err()
		})
		r.run(node)
		until(t0, 100)
		assert.Equal(r.t, []string{"Hot true", "Hot false"}, slices.Compact(r.story()))
	})
}

// The first node has not read the edit when it catches up, and finds a record without its alert.
func TestANodeWithOldRulesDoesNotEndAnAlertThatHasMoved(t *testing.T) {
	firing := Alert{Labels: labels.FromStrings("alertname", "Hot"), FiredAt: 1000}
	found := contents{state: &state{Stamp: 2000}, estates: []estate{{move: move{rule: "k"}, at: 1000, alerts: []Alert{firing}}}}
	_, ends := lineage{{&Group{}, found}}.sort([]Alert{firing})
	assert.Empty(t, ends)
	found.estates = nil
	_, ends = lineage{{&Group{}, found}}.sort([]Alert{firing})
	assert.Len(t, ends, 1)
}

// The first node announces a late episode of 30 s, and can then commit nothing more.
func TestASuccessorDoesNotAnnounceALateAlertAgainAfterItsEnd(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonStalled)
		t0 := r.load(hot)
		r.heat("1", t0, plus(t0, 30))
		until(t0, 101)
		r.noAlertmanager.Store(true)
		node := r.newRuler()
		node.store = store{cutOff{r, plus(t0, 103)}}
		r.run(node)
		until(t0, 105)
		r.noAlertmanager.Store(false)
		until(t0, 200)
		r.start()
		until(t0, 900)
		assert.Equal(r.t, []string{"Hot true", "Hot false"}, slices.Compact(r.story()))
	})
}

// Alertmanager does not say when it started. A late episode of 100 s is held from 150 s on, by a node that then stops.
func TestAHiddenStatusPagesAgainOnlyIfTheSenderIsGone(t *testing.T) {
	for _, gone := range []bool{false, true} {
		withRig(t, func(r *rig) {
			r.noUptime.Store(true)
			r.allowBlind(reasonHidden)
			t0 := r.load(hot)
			r.heat("1", t0, plus(t0, 100))
			nodes := r.ranked(2)
			nodes[1].Members = alone(nodes[1].Node)
			if gone {
				nodes[0].Members = alone(nodes[0].Node)
			}
			until(t0, 150)
			stop := r.run(nodes[1])
			until(t0, 235)
			stop()
			r.run(nodes[0])
			until(t0, 900)
			assert.Equal(r.t, gone, slices.ContainsFunc(r.take(), func(s sent) bool { return s.Annotations[alertmanager.DoubtAnnotation] == doubtForgotten }))
		})
	}
}
