package rules

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/round"
	"pail/internal/rules/bundle"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
)

// together is the view of nodes that all stay members.
type together struct {
	alone
	members []catalog.Member
}

func (v together) Roster() *catalog.Roster { return &catalog.Roster{Members: v.members} }

// ranked returns nodes that know of each other, in the order of their claims to the first group.
func (r *rig) ranked(count int) (nodes []*Ruler) {
	shelf, err := r.library.Shelf(r.t.Context(), tenant)
	require.NoError(r.t, err)
	var view together
	for range count {
		node := r.newRuler()
		nodes = append(nodes, node)
		view.members = append(view.members, node.Members.Roster().Members...)
	}
	for _, node := range nodes {
		node.Members = view
	}
	id := shelf.Groups()[0].id
	slices.SortFunc(nodes, func(a, b *Ruler) int { return rank(view.members, id, a.Node) - rank(view.members, id, b.Node) })
	return nodes
}

func groupsOf(nodes []*Ruler) (counts []float64) {
	for _, node := range nodes {
		counts = append(counts, testutil.ToFloat64(node.meters.groups))
	}
	return counts
}

func TestTheFirstNodeThatCanCommitStandsInUntilTheGroupsOwnCan(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(hot, "record: ticks, expr: vector(1)")
		r.write(plus(t0, 110), 9, "heat")
		r.write(plus(t0, 130), 0, "heat")
		nodes := r.ranked(5)
		var cut atomic.Bool
		for _, node := range nodes[:2] {
			node.store = store{committing{r, func(ctx context.Context, writes []signal.Write) error {
				if cut.Load() {
					return errDown
				}
				return r.Commit(ctx, writes...)
			}}}
		}
		for _, node := range nodes {
			r.run(node)
		}
		until(t0, 105)
		assert.Equal(r.t, []float64{1, 0, 0, 0, 0}, groupsOf(nodes))
		cut.Store(true)
		until(t0, 400)
		assert.Equal(r.t, []string{"Hot true", "Hot false"}, slices.Compact(r.story()))
		assert.Equal(r.t, []float64{1, 0, 0}, groupsOf(nodes[2:]))
		cut.Store(false)
		until(t0, 505)
		assert.Equal(r.t, []float64{1, 0, 0, 0, 0}, groupsOf(nodes))
		assert.Equal(r.t, []float64{51}, r.values("count_over_time(ticks[1h])"))
		assert.NotContains(r.t, r.story(), "Hot true")
	})
}

// unreadable is a bucket that answers no read of rule files while it is told so.
type unreadable struct {
	bucket.Bucket
	now *atomic.Bool
}

func (u unreadable) Get(ctx context.Context, key string, options bucket.GetOptions) (bucket.Object, error) {
	if u.now.Load() && !strings.HasPrefix(key, bundle.Folder) {
		return bucket.Object{}, errDown
	}
	return u.Bucket.Get(ctx, key, options)
}

func TestAnEditIsFollowedThoughTheGroupsNodeCannotReadIt(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load("alert: Old, expr: vector(1)")
		nodes, cut := r.ranked(2), new(atomic.Bool)
		client := bucket.NewClient(unreadable{r.bucket, cut}, bucket.ClientOptions{})
		r.t.Cleanup(client.Close)
		nodes[0].Library = NewLibrary(r.t.Context(), client, nil)
		r.run(nodes[0])
		r.run(nodes[1])
		until(t0, 25)
		cut.Store(true)
		until(t0, 200)
		require.Equal(r.t, []float64{1, 0}, groupsOf(nodes), "while nothing has changed")

		r.load("alert: New, expr: vector(1)")
		until(t0, 400)
		assert.Equal(r.t, []float64{0, 1}, groupsOf(nodes))
		assert.Subset(r.t, r.story(), []string{"New true", "Old false"})
		time.Sleep(5 * time.Minute)
		assert.Equal(r.t, []string{"New true"}, slices.Compact(r.story()))

		cut.Store(false)
		time.Sleep(2 * time.Minute)
		assert.Equal(r.t, []float64{1, 0}, groupsOf(nodes))
		assert.Equal(r.t, []string{"New true"}, slices.Compact(r.story()))
	})
}

// The group's node and its first four standbys are in a zone that cannot commit.
func TestAnotherZoneStandsInWithinAMinute(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(hot)
		r.write(plus(t0, 110), 9, "heat")
		nodes := r.ranked(7)
		members := nodes[0].Members.Roster().Members
		var cut atomic.Bool
		for _, node := range nodes[:5] {
			members[slices.IndexFunc(members, func(m catalog.Member) bool { return m.Node == node.Node })].Zone = "a"
			node.store = store{committing{r, func(ctx context.Context, writes []signal.Write) error {
				if cut.Load() {
					return errDown
				}
				return r.Commit(ctx, writes...)
			}}}
		}
		for _, node := range nodes {
			r.run(node)
		}
		until(t0, 105)
		cut.Store(true)
		until(t0, 165)
		assert.Contains(r.t, r.story(), "Hot true")
	})
}

// changing is the view of nodes whose roster may be replaced.
type changing struct {
	alone
	roster  *atomic.Pointer[catalog.Roster]
	changed *round.Broadcast
}

func (v changing) Roster() *catalog.Roster  { return v.roster.Load() }
func (v changing) Changed() <-chan struct{} { return v.changed.Next() }

// runWithBucketDown runs nodes, each of which lacks the bucket while its flag says so.
func (r *rig) runWithBucketDown(nodes []*Ruler, down ...*atomic.Bool) (markSlow func(*Ruler)) {
	view := changing{roster: new(atomic.Pointer[catalog.Roster]), changed: new(round.Broadcast)}
	view.roster.Store(nodes[0].Members.Roster())
	for i, node := range nodes {
		client := bucket.NewClient(flapping{r.bucket, down[i]}, bucket.ClientOptions{})
		r.t.Cleanup(client.Close)
		node.Members, node.Library = view, NewLibrary(r.t.Context(), client, nil)
		r.run(node)
	}
	return func(node *Ruler) {
		members := slices.Clone(view.Roster().Members)
		members[slices.IndexFunc(members, func(m catalog.Member) bool { return m.Node == node.Node })].SlowSince = 1
		view.roster.Store(&catalog.Roster{Members: members})
		view.changed.Notify()
	}
}

// The bucket is down from 21 s to 500 s, and the group's node gets the mark of a slow one just after that has begun.
func TestAGroupThatMovesDuringAnOutageHasItsAlertsRepeated(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonStalled)
		t0 := r.load("alert: Always, expr: vector(1)")
		nodes := r.ranked(2)
		markSlow := r.runWithBucketDown(nodes, &r.noReads, &r.noReads)
		until(t0, 21)
		r.take()
		r.noReads.Store(true)
		markSlow(nodes[0])
		until(t0, 500)
		assert.Contains(r.t, r.story(), "Always true")
		r.noReads.Store(false)
		until(t0, 530)
		assert.Equal(r.t, []float64{0, 1}, groupsOf(nodes))
	})
}
