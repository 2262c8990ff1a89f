package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/compact"
	"pail/internal/logs/logql"
	"pail/internal/logs/logql/syntax"
	"pail/internal/signal"
	"pail/internal/store/catalog"
	"pail/lab/check"
)

// liveTail follows all the logs of the default tenant.
type liveTail struct {
	*stage
	query    *syntax.LogQuery
	follower *logql.Follower
	lines    []string
}

func (s *stage) openTail(h *Host) *liveTail {
	query, err := syntax.ParseLogQuery(`{kind="tailed"}`)
	require.NoError(s.t, err)
	l := &liveTail{stage: s, query: query, follower: logql.Follow(query, 0, 100)}
	require.NoError(s.t, l.poll(h, signal.Strong))
	return l
}

func (l *liveTail) poll(h *Host, level signal.Consistency) error {
	q := signal.Query{Tenant: "default", Kind: signal.Logs, Keys: keys.All, Consistency: level}
	entries, err := l.follower.Poll(l.life, func(ctx context.Context, run func(context.Context, logql.Reader) error) error {
		_, err := h.Node().Read(ctx, q, func(ctx context.Context, scanner signal.Scanner) error {
			return run(ctx, logql.Reader{Scanner: scanner, Hasher: h.Node().Hasher(), Tenant: q.Tenant})
		})
		return err
	}, time.Now().UnixNano())
	for _, e := range entries {
		l.lines = append(l.lines, e.Line)
	}
	return err
}

func (l *liveTail) catchUp(h *Host) {
	l.until("the tail has caught up", func() bool {
		err := l.poll(h, signal.Strong)
		require.True(l.t, refusal.Of(err).Retryable(), "%v", err)
		return err == nil && !l.follower.Behind()
	})
}

// catchUpWithoutAnError allows one step by epochs, and one by commits.
func (l *liveTail) catchUpWithoutAnError(h *Host) {
	for range 2 {
		require.NoError(l.t, l.poll(h, signal.Strong))
	}
	require.False(l.t, l.follower.Behind())
}

// sendTailed sends the line with some number, which is the same write each time.
func (s *stage) sendTailed(h *Host, number int, at time.Time) {
	body := fmt.Sprintf(`{"streams":[{"stream":{"kind":"tailed","service_name":"s%d"},"values":[["%d","%d"]]}]}`, number%7, at.UnixNano(), number)
	s.until("a line is written", func() bool {
		exchange, _, _ := s.Client.Do(s.life, h.Door(), http.MethodPost, check.Request{
			Path: "/loki/api/v1/push", Header: http.Header{"Content-Type": {"application/json"}}, Body: []byte(body),
		})
		return exchange.OK()
	})
}

// withGrace keeps commits for as long as a real node does, though it flushes them at once.
func withGrace(spec Spec) Spec {
	spec.Sweep.Grace = 20 * time.Second
	return spec
}

func TestALiveTailSendsEachLineOnceThroughRetriesFlushesAndNewOwners(t *testing.T) {
	play(t, func(s *stage) {
		writers := []*Host{s.start(withGrace(ingester)), s.start(withGrace(ingester))}
		readers := []*Host{s.start(withGrace(querier)), s.start(withGrace(querier)), s.start(withGrace(querier))}
		tail := s.openTail(readers[0])
		chance := rand.New(rand.NewPCG(1, 2))
		var times []time.Time
		var want []string
		for i := range 900 {
			times = append(times, time.Now().Add(-time.Duration(chance.Int64N(int64(2*time.Hour)))))
			want = append(want, fmt.Sprint(i))
			s.sendTailed(writers[i%2], i, times[i])
			if again := chance.IntN(3 * len(times)); again < len(times) {
				s.sendTailed(writers[chance.IntN(2)], again, times[again])
			}
			if i%200 == 50 {
				readers[0].Kill()
				readers = append(readers[1:], s.start(withGrace(querier)))
			}
			if i == 100 {
				writers[0].Kill()
				writers[0] = s.start(withGrace(ingester))
			}
			away := i%300 > 220 // for long enough that its commits are flushed
			if i%3 == 0 && !away {
				err := tail.poll(readers[chance.IntN(len(readers))], signal.Bounded)
				require.True(t, refusal.Of(err).Retryable(), "%v", err)
			}
		}
		tail.catchUp(readers[0])
		require.ElementsMatch(t, want, tail.lines)
	})
}

func TestALiveTailCatchesUpInSteps(t *testing.T) {
	play(t, func(s *stage) {
		slow := both
		slow.Sweep.Grace = 2 * time.Minute
		hosts := []*Host{s.start(slow), s.start(slow)}
		tail := s.openTail(hosts[0])
		var want []string
		for i := range 600 {
			want = append(want, fmt.Sprint(i))
			s.sendTailed(hosts[i%3%2], i, time.Now())
		}
		tail.follower = logql.Resume(tail.query, tail.follower.Cursor())
		require.NoError(t, tail.poll(hosts[1], signal.Bounded))
		require.True(t, tail.follower.Behind())
		tail.catchUp(hosts[1])
		require.ElementsMatch(t, want, tail.lines)
		time.Sleep(slow.Sweep.Grace)
	})
}

func TestALiveTailWhoseCommitsAreSweptCatchesUp(t *testing.T) {
	for _, retired := range []bool{false, true} {
		t.Run(fmt.Sprint("retired=", retired), func(t *testing.T) {
			play(t, func(s *stage) {
				writer, reader := s.start(ingester), s.start(querier)
				tail := s.openTail(reader)
				s.sendTailed(writer, 0, time.Now())
				s.sendTailed(writer, 1, time.Now())
				if retired {
					writer.Kill()
					s.until("its lane is retired", func() bool { return s.checkpoint().Floor > 0 })
				}
				s.rest()
				time.Sleep(15 * time.Second)
				resumed := logql.Resume(tail.query, tail.follower.Cursor())
				tail.catchUpWithoutAnError(reader)
				require.Equal(t, []string{"0", "1"}, tail.lines)

				tail.follower = resumed // which does not know what was sent before
				tail.lines = nil
				tail.catchUpWithoutAnError(reader)
				require.Equal(t, []string{"0", "1"}, tail.lines)
			})
		})
	}
}

// tailedCluster is nodes that flush and sweep as real ones do, and a tail that polls the first reader.
// The tail was resumed, so like any of a busy service it has not seen the earlier lines.
type tailedCluster struct {
	*stage
	chance           *rand.Rand
	writers, readers [2]*Host
	door             atomic.Pointer[Host]
	times            []time.Time // of the lines, by number
}

func (c *tailedCluster) startReal(spec Spec) *Host {
	spec.Sweep = compact.DefaultSweepTimes
	spec.CompactInterval = 10 * time.Second
	return c.start(spec)
}

func (c *tailedCluster) startPair(i int) {
	c.writers[i] = c.startReal(ingester)
	c.readers[i] = c.startReal(querier)
	c.door.Store(c.readers[0])
}

// writeFor sends lines that are up to an hour late, and retries of earlier ones.
func (c *tailedCluster) writeFor(span time.Duration) {
	for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(time.Second) {
		c.times = append(c.times, time.Now().Add(-time.Duration(c.chance.Int64N(int64(time.Hour)))))
		for _, number := range []int{len(c.times) - 1, c.chance.IntN(len(c.times))} {
			c.sendTailed(c.writers[c.chance.IntN(2)], number, c.times[number])
		}
	}
}

// tailThrough returns the error that ended a tail during a fault. If there was none, it requires each line once.
func tailThrough(s *stage, fault func(*tailedCluster)) error {
	c := &tailedCluster{stage: s, chance: rand.New(rand.NewPCG(1, 7))}
	c.startPair(0)
	c.startPair(1)
	tail := s.openTail(c.readers[0])
	tail.follower = logql.Resume(tail.query, tail.follower.Cursor())
	ctx, stop := context.WithCancel(s.life)
	defer stop()
	ended := meanwhile(func() error {
		for round.Sleep(ctx, 500*time.Millisecond) {
			door := c.door.Load()
			if door.life.Err() != nil {
				continue
			}
			if err := tail.poll(door, signal.Bounded); !refusal.Of(err).Retryable() {
				return err
			}
		}
		return nil
	})
	c.writeFor(25 * time.Second)
	fault(c)
	c.writeFor(25 * time.Second)
	time.Sleep(10 * time.Second)
	stop()
	if err := ended(); err != nil {
		return err
	}
	require.ElementsMatch(s.t, c.allLines(), tail.lines)
	return nil
}

func (c *tailedCluster) allLines() (lines []string) {
	for number := range c.times {
		lines = append(lines, fmt.Sprint(number))
	}
	return lines
}

const tailOutage = 90 * time.Second

func TestALiveTailWaitsOutOutages(t *testing.T) {
	for name, fault := range map[string]func(*tailedCluster){
		"the bucket stalls": func(c *tailedCluster) {
			defer c.Obstruct(Hold, requests(nil, "", "")).Lift()
			time.Sleep(tailOutage)
		},
		"its node has no bucket": func(c *tailedCluster) {
			defer c.Obstruct(Refuse, requests(c.readers[0], "", "")).Lift()
			c.writeFor(tailOutage)
		},
		"its node has no peers": func(c *tailedCluster) {
			defer c.Obstruct(Hold, calls(c.readers[0])).Lift()
			c.writeFor(tailOutage)
		},
		"another node is paused": func(c *tailedCluster) {
			defer c.readers[1].Pause().Lift()
			c.writeFor(tailOutage)
		},
		"every node is killed": func(c *tailedCluster) {
			c.killAll()
			time.Sleep(tailOutage)
			c.startPair(0)
			c.startPair(1)
		},
		"nodes are replaced in turn": func(c *tailedCluster) {
			for i := range 6 {
				c.writers[i%2].Kill()
				c.readers[i%2].Kill()
				c.startPair(i % 2)
				c.writeFor(10 * time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			playDamaged(t, func(s *stage) { require.NoError(s.t, tailThrough(s, fault)) })
		})
	}
}

func TestALiveTailGoesOnAcrossARepair(t *testing.T) {
	playDamaged(t, func(s *stage) {
		err := tailThrough(s, func(c *tailedCluster) {
			c.killAll()
			c.erase(catalog.CheckpointKey)
			c.repair()
			c.startPair(0)
			c.startPair(1)
		})
		require.NoError(s.t, err)
	})
}

// The others flush and sweep meanwhile, so the commits that the tail has missed are gone.
func TestALiveTailWaitsOutAPauseOfItsOwnNode(t *testing.T) {
	playDamaged(t, func(s *stage) {
		require.NoError(s.t, tailThrough(s, func(c *tailedCluster) {
			defer c.readers[0].Pause().Lift()
			c.writeFor(tailOutage)
		}))
	})
}

// resumedTail is resumed before each poll, so it remembers no group, and all rests on its cursor.
type resumedTail struct {
	*liveTail
	away int // for so many turns more
}

func (r *resumedTail) takeTurn(c *tailedCluster) {
	if r.away > 0 {
		r.away--
		return
	}
	r.away = c.chance.IntN(2) * c.chance.IntN(40)
	for range c.chance.IntN(4) {
		r.follower = logql.Resume(r.query, r.follower.Cursor())
		err := r.poll(c.readers[c.chance.IntN(2)], signal.Strong)
		require.True(c.t, refusal.Of(err).Retryable(), "%v", err)
	}
}

// mishap does nothing, most of the time.
func (c *tailedCluster) mishap() {
	i := c.chance.IntN(2)
	switch c.chance.IntN(25) {
	case 0:
		c.writers[i].Kill()
		c.writers[i] = c.startReal(ingester)
	case 1:
		c.readers[i].Kill()
		c.readers[i] = c.startReal(querier)
	case 2:
		defer c.readers[i].Pause().Lift()
		c.writeFor(time.Duration(c.chance.IntN(60)) * time.Second)
	case 3:
		c.killAll()
		c.startPair(0)
		c.startPair(1)
	}
}

func TestLiveTailsGoOnFromAnyCursorThroughRandomMishaps(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			playDamaged(t, func(s *stage) { tailThroughMishaps(s, seed) })
		})
	}
}

func tailThroughMishaps(s *stage, seed uint64) {
	c := &tailedCluster{stage: s, chance: rand.New(rand.NewPCG(seed, 11))}
	c.startPair(0)
	c.startPair(1)
	var tails []*resumedTail
	for i := range 6 {
		tails = append(tails, &resumedTail{s.openTail(c.readers[0]), 20 * i})
	}
	for range 80 {
		c.writeFor(2 * time.Second)
		c.mishap()
		for _, tail := range tails {
			tail.takeTurn(c)
		}
	}
	merged := func(b *catalog.Block) bool { return b.Level > 0 }
	require.True(s.t, slices.ContainsFunc(s.checkpoint().BlocksIn(signal.Logs, keys.All), merged))
	for _, tail := range tails {
		tail.catchUp(c.readers[0])
		require.ElementsMatch(s.t, c.allLines(), tail.lines)
	}
}
