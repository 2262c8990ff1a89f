package cluster

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/round"
	"pail/internal/cluster/peer"
	"pail/internal/compact"
	"pail/internal/health"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// crowd is nodes that do nothing but lead and follow, and write checkpoints.
type crowd struct {
	t     *testing.T
	store *rosterStore

	mu      sync.Mutex
	members map[commit.NodeID]*member
	// dialled counts, for each node, the peers that it has called.
	dialled map[commit.NodeID]map[commit.NodeID]bool
	silent  bool // calls to the dead hang, instead of being refused
}

type member struct {
	*Cluster
	crowd   *crowd
	id      commit.NodeID
	life    context.Context
	kill    context.CancelFunc
	handler peer.Handler
}

// rosterStore takes a while over each request, and counts the puts of the roster.
type rosterStore struct {
	bucket.Bucket
	puts atomic.Int64
}

func (s *rosterStore) Get(ctx context.Context, key string, opt bucket.GetOptions) (bucket.Object, error) {
	round.Sleep(ctx, 25*time.Millisecond)
	return s.Bucket.Get(ctx, key, opt)
}

func (s *rosterStore) Put(ctx context.Context, key string, data []byte, cond bucket.Condition) (string, error) {
	if key == catalog.RosterKey {
		s.puts.Add(1)
	}
	round.Sleep(ctx, 60*time.Millisecond)
	return s.Bucket.Put(ctx, key, data, cond)
}

func newCrowd(t *testing.T) *crowd {
	c := &crowd{t: t, store: &rosterStore{Bucket: bucket.NewMemory()}, members: map[commit.NodeID]*member{}}
	c.dialled = map[commit.NodeID]map[commit.NodeID]bool{}
	require.NoError(t, catalog.Create(t.Context(), bucket.NewClient(c.store, bucket.ClientOptions{}), rand.Uint64))
	t.Cleanup(func() { time.Sleep(time.Minute) }) // for the timers of the dead
	return c
}

// start starts nodes together.
func (c *crowd) start(count int) []*member {
	started := make([]*member, count)
	var starting sync.WaitGroup
	for i := range started {
		m := &member{crowd: c, id: commit.NodeID(rand.Uint64())}
		m.life, m.kill = context.WithCancel(c.t.Context())
		started[i] = m
		starting.Go(func() { assert.NoError(c.t, m.start(fmt.Sprint(i%3))) })
	}
	starting.Wait()
	return started
}

func (m *member) start(zone string) error {
	client := bucket.NewClient(m.crowd.store, bucket.ClientOptions{NoHedging: true})
	cat, err := catalog.Open(m.life, client)
	if err != nil {
		return err
	}
	self := catalog.Member{Writer: commit.Writer{Node: m.id, Addr: m.id.String()}, Zone: zone, Ingest: true}
	log := slog.New(slog.DiscardHandler)
	m.Cluster, err = New(m.life, Config{
		Self: self, Network: m, Client: client, Catalog: cat, Random: rand.Uint64, Log: log,
		Lanes: commit.NewLanes(m.life, client, self.Writer, rand.Uint64),
	})
	if err != nil {
		return err
	}
	m.Serve(Roles{})
	go m.Run(m.life)
	go m.WriteCheckpoints(m.life, &compact.Checkpointer{Node: m.id, Catalog: cat, Survey: &catalog.Survey{Catalog: cat}, Random: rand.Uint64, Log: log})
	return nil
}

func (m *member) Join(_ context.Context, _ commit.NodeID, _ []byte, h peer.Handler) (peer.Transport, error) {
	m.crowd.mu.Lock()
	defer m.crowd.mu.Unlock()
	m.handler = h
	m.crowd.members[m.id] = m
	m.crowd.dialled[m.id] = map[commit.NodeID]bool{}
	return m, nil
}

func (m *member) Call(ctx context.Context, to commit.Writer, request []byte, each func([]byte) error) error {
	m.crowd.mu.Lock()
	callee := m.crowd.members[to.Node]
	m.crowd.dialled[m.id][to.Node] = true
	m.crowd.mu.Unlock()
	round.Sleep(ctx, time.Millisecond)
	serving, stop := context.WithCancel(ctx)
	defer stop()
	defer context.AfterFunc(callee.life, stop)()
	var err error
	if callee.life.Err() == nil {
		err = callee.handler(serving, request, each)
	}
	if callee.life.Err() == nil {
		return err
	}
	if m.crowd.silent {
		<-ctx.Done()
		return context.Cause(ctx)
	}
	return health.ErrUnreachable
}

// agree returns how long it takes until all of some nodes have a roster of exactly those, led by one of them.
func (c *crowd) agree(nodes []*member) (leader *member, took time.Duration) {
	began := time.Now()
	for ; ; time.Sleep(50 * time.Millisecond) {
		require.Less(c.t, time.Since(began), time.Minute)
		roster := nodes[0].Catalog.Roster()
		i := slices.IndexFunc(nodes, func(m *member) bool { return m.id == roster.Leader })
		differs := func(m *member) bool { return !m.Listed() || m.Catalog.Roster().RosterVersion != roster.RosterVersion }
		if i >= 0 && len(roster.Members) == len(nodes) && !slices.ContainsFunc(nodes, differs) {
			return nodes[i], time.Since(began)
		}
	}
}

func TestManyThatStartTogetherHaveOneLeaderThatCallsNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowd(t)
		nodes := c.start(300)
		leader, took := c.agree(nodes)
		require.Less(t, took, time.Second)
		require.EqualValues(t, 1, leader.Catalog.Roster().Term)

		time.Sleep(time.Second)
		puts := c.store.puts.Load()
		time.Sleep(20 * time.Second)
		require.Equal(t, puts, c.store.puts.Load(), "a roster that does not change is not written")
		c.mu.Lock()
		defer c.mu.Unlock()
		require.Empty(t, c.dialled[leader.id])
	})
}

func TestTheRestGoOnWhenManyDieWithTheLeader(t *testing.T) {
	for name, c := range map[string]struct {
		dead, replaced int
		// The first standbys surely die, and the last surely live. Chance decides for those between.
		firstDie, lastLive int
		silent             bool
		limit              time.Duration
	}{
		"a third":                            {dead: 100, firstDie: 2, lastLive: 1, limit: 2 * time.Second},
		"a third, with all standbys but one": {dead: 100, firstDie: 7, lastLive: 1, limit: 2 * time.Second},
		"a third, with all standbys":         {dead: 100, firstDie: 8, limit: 8 * time.Second},
		"a third, silently":                  {dead: 100, firstDie: 2, silent: true, limit: 4 * health.DeadAfter},
		"two thirds":                         {dead: 200, firstDie: 2, limit: 8 * time.Second},
		"all":                                {dead: 300, replaced: 300, limit: 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				crowd := newCrowd(t)
				crowd.silent = c.silent
				nodes := crowd.start(300)
				old, _ := crowd.agree(nodes)
				time.Sleep(5 * time.Second)
				standbys := old.Catalog.Roster().Standbys
				require.Len(t, standbys, 8)
				turn := map[commit.NodeID]int{old.id: -1}
				for _, w := range standbys[:c.firstDie] {
					turn[w.Node] = -1
				}
				for _, w := range standbys[len(standbys)-c.lastLive:] {
					turn[w.Node] = 1
				}
				slices.SortStableFunc(nodes, func(a, b *member) int { return turn[a.id] - turn[b.id] })
				for _, m := range nodes[:c.dead] {
					m.kill()
				}
				puts := crowd.store.puts.Load()
				nodes = append(nodes[c.dead:], crowd.start(c.replaced)...)
				leader, took := crowd.agree(nodes)
				t.Logf("%s, and %d puts of the roster", took, crowd.store.puts.Load()-puts)
				require.Less(t, took, c.limit)
				require.EqualValues(t, 2, leader.Catalog.Roster().Term)
				require.Less(t, crowd.store.puts.Load()-puts, int64(100))
				time.Sleep(compact.CheckpointInterval)
				require.Equal(t, leader.id, leader.Catalog.Current().Leader)
			})
		})
	}
}

// pause holds up all that a node does as the leader, as SIGSTOP would, and then lets that run first.
func (m *member) pause(d time.Duration) {
	m.followers.mu.Lock()
	defer m.followers.mu.Unlock()
	for _, f := range m.followers.byID {
		f.heard = f.heard.Add(-d)
		f.due = f.due.Add(-d)
	}
	m.followers.looked = m.followers.looked.Add(-d)
}

func TestALeaderThatWasPausedDropsNobody(t *testing.T) {
	for _, size := range []int{1, 5} {
		synctest.Test(t, func(t *testing.T) {
			c := newCrowd(t)
			nodes := c.start(size)
			leader, _ := c.agree(nodes)
			time.Sleep(5 * time.Second)
			leader.pause(2 * mutedFor)
			leader.revise(leader.Catalog.Roster())
			require.Len(t, leader.Catalog.Roster().Members, size)
			c.agree(nodes)
		})
	}
}

func TestARosterWhoseLeaderIsNoMemberGetsAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowd(t)
		orphaned := &catalog.Roster{RosterVersion: catalog.RosterVersion{Term: 3, Leader: 7}}
		_, err := c.store.Put(t.Context(), catalog.RosterKey, orphaned.Encode(), bucket.Condition{})
		require.NoError(t, err)
		_, took := c.agree(c.start(3))
		require.Less(t, took, time.Second)
	})
}

func TestAFollowerPassesOnARosterThatItsLeaderLacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowd(t)
		nodes := c.start(6)
		leader, _ := c.agree(nodes)
		time.Sleep(5 * time.Second)
		// Only one node hears that the lead was handed to another.
		others := slices.DeleteFunc(slices.Clone(nodes), func(m *member) bool { return m == leader })
		others[0].Catalog.Adopt(others[1].succeeding(leader.Catalog.Roster(), 1))
		_, took := c.agree(nodes)
		require.Less(t, took, 3*takeOverAfter)
	})
}
