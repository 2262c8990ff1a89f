package cluster

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/cluster/placement"
	"pail/internal/signal"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

func TestANewQueryNodeWaitsUntilAllIsServedAndThenTakesOneSecondReplicaAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const self, other, dead commit.NodeID = 1, 2, 3
		shards := make([]catalog.Replicas, 40)
		roster := new(catalog.Roster)
		roster.Shards[signal.Logs] = shards
		hold := func(from, to int, serving, loading []commit.NodeID) {
			for i := from; i < to; i++ {
				shards[i] = catalog.Replicas{Keys: keys.One(uint64(i)), Serving: serving, Loading: loading}
			}
		}
		r := &recovery{began: time.Now()}
		now := situation{roster: roster, self: self, late: func(signal.Kind, keys.Range) bool { return false }}
		free := func() (places []int) {
			for i, s := range shards {
				if !r.lasts() || !r.putsOff(now, signal.Logs, s.Keys) {
					places = append(places, i)
				}
			}
			return places
		}

		hold(0, 40, []commit.NodeID{dead}, nil)
		require.Len(t, free(), 40)
		hold(0, 39, []commit.NodeID{self}, []commit.NodeID{other})
		hold(39, 40, nil, []commit.NodeID{other})
		require.Empty(t, free(), "a roster of replicas that were gone must not have ended the first step")

		hold(0, 2, []commit.NodeID{self}, []commit.NodeID{other})
		hold(2, 40, []commit.NodeID{other}, []commit.NodeID{self})
		require.Equal(t, []int{0, 1, 2}, free())
		hold(2, 4, []commit.NodeID{other, self}, nil)
		require.Equal(t, []int{0, 1, 2, 3, 4}, free())
		for _, busy := range []*bool{&now.starved, &now.readsWait} {
			*busy = true
			require.Equal(t, []int{0, 1, 2, 3}, free())
			*busy = false
		}
		for late, want := range map[uint64][]int{4: {0, 1, 2, 3, 5}, 0: nil} {
			now.late = func(_ signal.Kind, span keys.Range) bool { return span.Lo == late }
			require.Equal(t, want, free(), "nothing begins beside a flush that is late")
		}
		now.late = func(signal.Kind, keys.Range) bool { return false }

		hold(39, 40, nil, []commit.NodeID{other, self})
		require.Equal(t, []int{0, 1, 2, 3, 4, 39}, free(), "a shard that falls behind stops no other")

		r = &recovery{began: time.Now()}
		require.Empty(t, free())
		time.Sleep(placement.AbsentFor + time.Second)
		require.Len(t, free(), 40, "nor does one that never serves, for long")
	})
}

func TestANodeThatHasSeenEveryShardWholePutsNothingOff(t *testing.T) {
	const self, other commit.NodeID = 1, 2
	roster := new(catalog.Roster)
	for i := range uint64(40) {
		roster.Shards[signal.Logs] = append(roster.Shards[signal.Logs], catalog.Replicas{Keys: keys.One(i), Serving: []commit.NodeID{self}})
	}
	r := &recovery{began: time.Now()}
	r.observe(roster, self)
	for i := range roster.Shards[signal.Logs] {
		roster.Shards[signal.Logs][i].Serving = []commit.NodeID{other}
		roster.Shards[signal.Logs][i].Loading = []commit.NodeID{self}
	}
	require.False(t, r.lasts(), "it may be a part of a hot shard")
}

func TestANewQueryNodeFlushesOnceItsOwnShardsAreServed(t *testing.T) {
	const self, other commit.NodeID = 1, 2
	roster := new(catalog.Roster)
	roster.Shards[signal.Logs] = []catalog.Replicas{{Keys: keys.One(0), Loading: []commit.NodeID{self}}, {Keys: keys.One(1), Loading: []commit.NodeID{other}}}
	r := &recovery{began: time.Now()}
	now := situation{roster: roster, self: self}
	require.True(t, r.putsOffFlushes(now))

	roster.Shards[signal.Logs][0] = catalog.Replicas{Keys: keys.One(0), Serving: []commit.NodeID{self}}
	require.False(t, r.putsOffFlushes(now), "one slow node must not stop the flushes of all")
	now.starved = true
	require.True(t, r.putsOffFlushes(now), "the other may need the same cores")
}

func TestAFullShardGetsItsSecondReplicaThoughItsFlushesAreLate(t *testing.T) {
	const self, other commit.NodeID = 1, 2
	hot, cold, unserved := keys.One(0), keys.One(1), keys.One(2)
	roster := new(catalog.Roster)
	roster.Shards[signal.Metrics] = []catalog.Replicas{
		{Keys: hot, Serving: []commit.NodeID{other}, Loading: []commit.NodeID{self}},
		{Keys: cold, Serving: []commit.NodeID{other}, Loading: []commit.NodeID{self}},
		{Keys: unserved, Loading: []commit.NodeID{other}},
	}
	r := &recovery{began: time.Now()}
	now := situation{roster: roster, self: self, late: func(signal.Kind, keys.Range) bool { return true }}
	require.True(t, r.putsOff(now, signal.Metrics, hot))

	r.noteFull(signal.Metrics, hot)
	require.False(t, r.putsOff(now, signal.Metrics, hot))
	require.True(t, r.putsOff(now, signal.Metrics, cold))

	now.readsWait = true
	require.True(t, r.putsOff(now, signal.Metrics, hot), "a node that is full itself is no help")
	now.readsWait = false
	roster.Shards[signal.Metrics][2].Loading[0] = self
	require.True(t, r.putsOff(now, signal.Metrics, hot), "reads have no replica at all of its own first shards")
}

func TestANodeThatReturnsAloneTakesAllItsSecondReplicasAtOnce(t *testing.T) {
	const self, other, third commit.NodeID = 1, 2, 3
	roster := new(catalog.Roster)
	for i := range uint64(3) {
		roster.Shards[signal.Logs] = append(roster.Shards[signal.Logs], catalog.Replicas{Keys: keys.One(i), Serving: []commit.NodeID{other}, Loading: []commit.NodeID{self}})
	}
	r := &recovery{began: time.Now()}
	now := situation{roster: roster, self: self, late: func(signal.Kind, keys.Range) bool { return false }}
	require.False(t, r.putsOff(now, signal.Logs, keys.One(2)))

	roster.Shards[signal.Traces] = []catalog.Replicas{{Keys: keys.All, Serving: []commit.NodeID{other}, Loading: []commit.NodeID{third}}}
	require.True(t, r.putsOff(now, signal.Logs, keys.One(2)))
}
