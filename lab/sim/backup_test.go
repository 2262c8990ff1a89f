package sim

import (
	"context"
	"math/rand/v2"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/backup"
	"pail/internal/node"
	"pail/internal/repair"
	"pail/internal/store/bucket"
	"pail/lab/faults"
)

// command is one run of pail backup or pail restore.
type command struct {
	*stage
	ctx    context.Context
	kill   func()
	random func() uint64
	// mishap, which may be nil, happens before the request with the number mishapAt, and holds up all requests meanwhile.
	mishap   func()
	mishapAt int64
	requests atomic.Int64
	over     chan struct{}
	clients  []*bucket.Client
	// oldNodesEnded is the flag of pail restore.
	oldNodesEnded bool
}

func (s *stage) newCommand(seed uint64) *command {
	var mu sync.Mutex
	source := rand.NewPCG(seed, 2)
	c := &command{stage: s, over: make(chan struct{})}
	c.ctx, c.kill = context.WithCancel(s.life)
	c.random = func() uint64 {
		mu.Lock()
		defer mu.Unlock()
		return source.Uint64()
	}
	return c
}

func (c *command) connect(b bucket.Bucket) *bucket.Client {
	client := bucket.NewClient(commandLink{faults.Wrap(b, c.Model), c}, bucket.ClientOptions{})
	c.clients = append(c.clients, client)
	return client
}

func (c *command) end() {
	c.kill()
	for _, client := range c.clients {
		client.Close()
	}
}

func (c *command) beforeRequest() {
	switch n := c.requests.Add(1); {
	case c.mishap == nil || n < c.mishapAt:
	case n == c.mishapAt:
		c.mishap()
		close(c.over)
	default:
		<-c.over
	}
}

type commandLink struct {
	bucket.Bucket
	*command
}

func (l commandLink) Get(ctx context.Context, key string, opt bucket.GetOptions) (bucket.Object, error) {
	l.beforeRequest()
	return l.Bucket.Get(ctx, key, opt)
}

func (l commandLink) Put(ctx context.Context, key string, data []byte, cond bucket.Condition) (string, error) {
	l.beforeRequest()
	return l.Bucket.Put(ctx, key, data, cond)
}

func (c *command) backUp(from, to bucket.Bucket, opt backup.Options) (*backup.Result, error) {
	defer c.end()
	opt.Random = c.random
	return backup.Run(c.ctx, c.connect(from), c.connect(to), opt)
}

func (c *command) restore(from, to bucket.Bucket, at time.Time) (*backup.Restored, error) {
	defer c.end()
	return backup.Restore(c.ctx, c.connect(from), c.connect(to), backup.RestoreOptions{At: at, KeepCredentials: true, OldNodesEnded: c.oldNodesEnded, Random: c.random})
}

func (c *command) salvage(from, to bucket.Bucket) (*backup.Restored, error) {
	defer c.end()
	return backup.Salvage(c.ctx, c.connect(from), c.connect(to), node.Signals, backup.RestoreOptions{KeepCredentials: true, Random: c.random})
}

func TestNoRunningNodeTouchesWhatARestoreCopies(t *testing.T) {
	playDamaged(t, func(s *stage) {
		h := s.start(both)
		require.True(t, bucketPush(s, h, "kept"))
		s.rest()
		backups := bucket.NewMemory()
		_, err := s.newCommand(1).backUp(s.Store, backups, backup.Options{})
		require.NoError(t, err)
		require.True(t, bucketPush(s, h, "later"))
		time.Sleep(10 * time.Minute)
		_, err = s.newCommand(2).restore(backups, s.Store, time.Time{})
		require.ErrorContains(t, err, "it holds a store")

		onTarget := both
		onTarget.Store = bucket.NewMemory()
		slow := s.newCommand(3)
		slow.mishapAt = 14 // just after its claim
		slow.mishap = func() {
			early := s.Start(onTarget)
			time.Sleep(15 * time.Minute)
			assert.False(t, early.Ready())
			early.Kill()
		}
		_, err = slow.restore(backups, onTarget.Store, time.Time{})
		require.NoError(t, err)
		require.Greater(t, slow.requests.Load(), slow.mishapAt)
		lines, exchange := bucketLines(s, s.start(onTarget))
		require.Equal(t, []string{"kept"}, lines, exchange.Text)
	})
}

// salvage stops the nodes, salvages the bucket, and makes the new store the world's. It returns what the salvage had to mend.
func (s *stage) salvage() *repair.Plan {
	s.killAll()
	time.Sleep(10 * time.Second) // for the requests that have stalled
	source, target := s.backUp(""), bucket.NewMemory()
	result, err := s.newCommand(uint64(s.Client.Now())).salvage(s.Store, target)
	require.NoError(s.t, err)
	require.Equal(s.t, source, s.backUp(""), "the source is left alone")
	var text strings.Builder
	require.NoError(s.t, result.WriteText(&text))
	s.t.Log(&text)
	s.Store = target
	require.NoError(s.t, s.Fsck())
	return &repair.Plan{Steps: result.Salvage}
}

func TestRulesGoOnFromWhereABackupLeftThem(t *testing.T) {
	playDamaged(t, func(s *stage) {
		h := s.start(both)
		const file = "groups: [{name: g, interval: 10s, rules: [{record: ticks, expr: time()}, {alert: Always, expr: vector(1), for: 1m}]}]"
		status, reply := askHost(s, h, http.MethodPut, "/api/v1/rules/files/f", file)
		require.Equal(t, http.StatusOK, status, reply)
		firingSince := func(h *Host) string {
			alerts := string(s.must(h, "default", http.MethodGet, "/api/v1/alerts"))
			require.Contains(t, alerts, `"firing"`)
			return regexp.MustCompile(`"activeAt":"[^"]+"`).FindString(alerts)
		}
		time.Sleep(5 * time.Minute)
		since := firingSince(h)

		backups, target := bucket.NewMemory(), bucket.NewMemory()
		slow := s.newCommand(1)
		slow.mishap, slow.mishapAt = func() { time.Sleep(15 * time.Second) }, 22
		_, err := slow.backUp(s.Store, backups, backup.Options{})
		require.NoError(t, err)
		time.Sleep(3 * time.Minute)
		s.killAll()
		_, err = s.newCommand(2).restore(backups, target, time.Time{})
		require.NoError(t, err)
		s.Store = target
		h = s.start(both)
		time.Sleep(2 * time.Minute)

		require.NotEmpty(t, since)
		require.Equal(t, since, firingSince(h))
		ticks := s.must(h, "default", http.MethodGet, "/api/v1/query", "query=count_over_time(ticks[8m] offset 1m)")
		require.Contains(t, string(ticks), `,"48"]`, "each evaluation is there once")
	})
}
