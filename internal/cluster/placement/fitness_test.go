package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// zoneOfIngesters returns the facts of a new cluster that has no query node.
func zoneOfIngesters(n int) *Facts {
	f := &Facts{Roster: new(catalog.Roster), Checkpoint: new(catalog.Checkpoint), Now: time.Unix(1e9, 0)}
	for kind := range f.Checkpoint.Shards {
		f.Checkpoint.Shards[kind] = []catalog.Shard{{Keys: keys.All}}
	}
	for i := range n {
		f.Nodes = append(f.Nodes, Node{Member: catalog.Member{Writer: commit.Writer{Node: commit.NodeID(i + 1)}, Ingest: true}})
	}
	return f
}

// after revises the roster, and returns the members that pass a test.
func (f *Facts) after(d time.Duration, test func(catalog.Member) bool) (ids []int) {
	f.Now = f.Now.Add(d)
	f.Roster = Next(*f)
	for _, m := range f.Roster.Members {
		if test(m) {
			ids = append(ids, int(m.Node))
		}
	}
	return ids
}

func TestANodeIsSlowAtOnceAndFitAgainOnlyAfterAWhile(t *testing.T) {
	f := zoneOfIngesters(4)
	f.Nodes[3].Lateness = tolerable
	require.Empty(t, f.after(time.Second, catalog.Member.Slow))
	require.EqualValues(t, 4, f.Roster.Standbys[0].Node)
	f.Nodes[3].Lateness = 2 * tolerable
	require.Equal(t, []int{4}, f.after(time.Second, catalog.Member.Slow))
	require.EqualValues(t, 4, f.Roster.Standbys[3].Node)
	f.Nodes[3].Lateness = 0
	require.Equal(t, []int{4}, f.after(SlowFor/2, catalog.Member.Slow), "too soon")
	f.Nodes[3].Lateness = tolerable
	require.Equal(t, []int{4}, f.after(time.Hour, catalog.Member.Slow), "too near the bar")
	f.Nodes[3].Lateness, f.Nodes[3].State = 0, Late
	require.Equal(t, []int{4}, f.after(time.Second, catalog.Member.Slow), "it has not said so")
	f.Nodes[3].State = Present
	require.Empty(t, f.after(time.Second, catalog.Member.Slow))
}

func TestWhenAllAreLateOnlyOneThatIsFarLaterIsSlow(t *testing.T) {
	f := zoneOfIngesters(5)
	for i, ms := range []time.Duration{30, 90, 40, 400, 50} {
		f.Nodes[i].Lateness = ms * time.Millisecond
	}
	require.Equal(t, []int{4}, f.after(time.Second, catalog.Member.Slow))
}

// onSharedCores returns 34 ingesters and 6 query nodes. load sets how late the leader and the flushers are, and the query nodes.
func onSharedCores() (f *Facts, load func(duty, query time.Duration)) {
	f = zoneOfIngesters(40)
	f.Roster.Leader = 20
	for i := 34; i < 40; i++ {
		f.Nodes[i].Ingest, f.Nodes[i].Query = false, true
	}
	f.Roster = Next(*f)
	return f, func(duty, query time.Duration) {
		for i, m := range f.Roster.Members {
			switch {
			case m.Query:
				f.Nodes[i].Lateness = query
			case m.Flusher || m.Node == f.Roster.Leader:
				f.Nodes[i].Lateness = duty
			default:
				f.Nodes[i].Lateness = 2 * time.Millisecond
			}
		}
	}
}

func TestANodeThatIsLateOnlyAsAllBusyOnesAreKeepsItsDuty(t *testing.T) {
	f, load := onSharedCores()
	for range 20 {
		load(12*time.Millisecond, 6*time.Millisecond)
		require.Empty(t, f.after(time.Second, catalog.Member.Slow))
	}
	load(12*time.Millisecond, 2*time.Millisecond)
	require.Equal(t, []int{1, 20}, f.after(time.Second, catalog.Member.Slow), "the flusher and the leader, once other busy nodes are on time")
}

func TestANodeThatFillsFirstIsNotSlowWhileTheOthersAreLateToo(t *testing.T) {
	for lateness, want := range map[time.Duration]bool{time.Millisecond: true, 20 * time.Millisecond: false} {
		w := newWorld(6, 3)
		w.settle(t)
		for i := range w.nodes {
			w.nodes[i].Lateness = lateness
		}
		w.nodes[0].Capacity = 0.5
		w.round()
		require.Equal(t, want, w.roster.Members[0].Slow())
	}
}
