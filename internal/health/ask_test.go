package health

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/hedge"
	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/store/commit"
)

const soonest = 20 * time.Millisecond

// server is how a destination treats a call.
type server struct {
	takes   time.Duration
	working bool // it says so at once
	fails   error
	calls   atomic.Int64
}

// ask asks some servers, whose ids begin with 2, and returns the id of the one that answered.
func (n *network) ask(kind *Kind, servers ...*server) (int, error) {
	var destinations []commit.Writer
	for i := range servers {
		destinations = append(destinations, node(i+2))
	}
	return Ask(n.ctx, kind, destinations, func(ctx context.Context, to commit.Writer) (int, error) {
		s := servers[to.Node-2]
		s.calls.Add(1)
		if s.working {
			Working(ctx)
		}
		if err := n.call(ctx, to, s.takes); err != nil {
			return 0, err
		}
		return int(to.Node), s.fails
	})
}

// askMany asks a hundred times a second.
func (n *network) askMany(times int, kind *Kind, servers ...*server) (failed int64) {
	var failures atomic.Int64
	var asks sync.WaitGroup
	for range times {
		asks.Go(func() {
			if _, err := n.ask(kind, servers...); err != nil {
				failures.Add(1)
			}
		})
		time.Sleep(10 * time.Millisecond)
	}
	asks.Wait()
	return failures.Load()
}

func TestAskGoesOnForEachReason(t *testing.T) {
	for name, c := range map[string]struct {
		first     *server
		roundTrip time.Duration
		answerer  int
		within    time.Duration
		counted   []Reason
	}{
		"not if it answers":       {&server{}, 0, 2, time.Millisecond, nil},
		"not if it is working":    {&server{takes: time.Minute, working: true}, 0, 2, time.Minute, nil},
		"if it is late":           {&server{takes: time.Minute}, 0, 3, soonest + time.Millisecond, []Reason{Late}},
		"if it fails":             {&server{fails: errors.New("behind")}, 0, 3, time.Millisecond, []Reason{Failed}},
		"if it hangs as it works": {&server{working: true}, silent, 3, 450 * time.Millisecond, []Reason{Suspected}},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(t *testing.T, n *network) {
				n.set(2, c.roundTrip)
				kind := n.Kind("test", soonest)
				began := time.Now()
				answerer, err := n.ask(kind, c.first, &server{}, &server{})
				require.NoError(t, err)
				require.Equal(t, c.answerer, answerer)
				require.LessOrEqual(t, time.Since(began), c.within)
				var counted []Reason
				for why := range reasons {
					if testutil.ToFloat64(kind.counts[why]) > 0 {
						counted = append(counted, why)
					}
				}
				require.Equal(t, c.counted, counted)
			})
		})
	}
}

func TestAskPrefersTheAliveAndSkipsTheDead(t *testing.T) {
	play(t, func(t *testing.T, n *network) {
		n.set(2, refuses)
		n.set(3, time.Second)
		n.Check(node(2))
		n.Check(node(3))
		n.until(3, Suspect)
		dead, suspect, alive := &server{}, &server{}, &server{}
		answerer, _ := n.ask(n.Kind("test", soonest), dead, suspect, alive)
		require.Equal(t, 4, answerer)
		require.Zero(t, suspect.calls.Load())

		answerer, _ = n.ask(n.Kind("test", soonest), dead, suspect)
		require.Equal(t, 3, answerer)
		_, err := n.ask(n.Kind("test", soonest).OnlyAlive(), dead, suspect)
		require.ErrorIs(t, err, ErrUnreachable)
		require.Zero(t, dead.calls.Load())
	})
}

func TestAskWaitsForASuspectUnlessTheCallerHasAnotherWay(t *testing.T) {
	for _, onlyAlive := range []bool{false, true} {
		play(t, func(t *testing.T, n *network) {
			n.set(2, silent)
			kind := n.Kind("test", soonest)
			if onlyAlive {
				kind.OnlyAlive()
			}
			began := time.Now()
			_, err := n.ask(kind, &server{})
			require.ErrorIs(t, err, ErrUnreachable)
			require.Equal(t, onlyAlive, time.Since(began) < 300*time.Millisecond)
		})
	}
}

func TestAskReturnsTheErrorThatSaysMost(t *testing.T) {
	play(t, func(t *testing.T, n *network) {
		kind := n.Kind("test", soonest)
		invalid := refusal.Invalid.Errorf("wrong")
		second := &server{}
		_, err := n.ask(kind, &server{fails: invalid}, second)
		require.Equal(t, invalid, err)
		require.Zero(t, second.calls.Load())

		behind := errors.New("behind")
		n.set(3, refuses)
		_, err = n.ask(kind, &server{fails: behind}, second)
		require.Equal(t, behind, err)
		synctest.Wait()
	})
}

func TestOneBadDestinationIsBypassedWithoutLimit(t *testing.T) {
	for _, bad := range []*server{{takes: time.Minute}, {fails: errors.New("behind")}} {
		play(t, func(t *testing.T, n *network) {
			kind := n.Kind("test", soonest)
			good := &server{}
			require.Zero(t, n.askMany(200, kind, bad, good))
			require.EqualValues(t, 200, good.calls.Load())
			require.Zero(t, testutil.ToFloat64(kind.counts[Denied]))
		})
	}
}

func TestWhenAllAreBadTheyGetAboutAFifthMoreCalls(t *testing.T) {
	const asks = 1000
	for _, bad := range []func() *server{
		func() *server { return &server{takes: 20 * time.Second} }, // none ends in time to teach that this is usual
		func() *server { return &server{fails: errors.New("behind")} },
	} {
		play(t, func(t *testing.T, n *network) {
			second := bad()
			n.askMany(asks, n.Kind("test", soonest), bad(), second)
			assert.InDelta(t, asks/5+hedge.Burst, second.calls.Load(), 30)
		})
	}
}

func TestTheWaitForBadDestinationsDoesNotBecomeUsual(t *testing.T) {
	play(t, func(t *testing.T, n *network) {
		kind := n.Kind("test", soonest)
		for range 20 {
			began := time.Now()
			answerer, _ := n.ask(kind, &server{takes: time.Minute}, &server{takes: time.Minute}, &server{})
			require.Equal(t, 4, answerer)
			require.LessOrEqual(t, time.Since(began), 2*soonest+time.Millisecond)
		}
	})
}

func TestAStarvedNodeNeitherHedgesNorPingsForCallsThatAreMerelySlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t.Context())
		n.Starved = func() bool { return true }
		go n.Run(t.Context())
		kind := n.Kind("test", soonest)
		first, second := &server{takes: 800 * time.Millisecond}, &server{takes: time.Millisecond}
		assert.Zero(t, n.askMany(300, kind, first, second))
		assert.Zero(t, second.calls.Load())
		assert.Zero(t, n.pings.Load())

		n.set(2, silent)
		began := time.Now()
		answered, err := n.ask(kind, first, second)
		require.NoError(t, err)
		assert.Equal(t, 3, answered)
		assert.Less(t, time.Since(began), 2*longestPingGap, "a peer that hangs is still bypassed")
	})
}

func TestAHedgeIsCalledOffIfTheLateAttemptIsTheFirstToBeWorking(t *testing.T) {
	const signs, takes = 10 * time.Millisecond, 100 * time.Millisecond
	sleep := func(ctx context.Context, d time.Duration) error {
		if !round.Sleep(ctx, d) {
			time.Sleep(time.Millisecond)
		}
		return context.Cause(ctx)
	}
	for name, c := range map[string]struct {
		firstSigns time.Duration
		then       func(context.Context) error
		answerer   commit.NodeID
		hedges     int64
		calledOff  int64
	}{
		"and answers":       {soonest + signs/2, func(ctx context.Context) error { return sleep(ctx, 2*takes) }, 2, 1, 1},
		"but not otherwise": {soonest + 2*signs, func(ctx context.Context) error { return sleep(ctx, 2*takes) }, 3, 1, 0},
		"and fails at once": {soonest + signs/2, func(context.Context) error { return errors.New("behind") }, 3, 2, 1},
		"and fails later": {soonest + signs/2, func(ctx context.Context) error {
			return errors.Join(sleep(ctx, takes), errors.New("behind"))
		}, 3, 2, 1},
		"and gets stuck": {soonest + signs/2, func(ctx context.Context) error {
			Stuck(ctx)
			return sleep(ctx, time.Minute)
		}, 3, 2, 1},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(t *testing.T, n *network) {
				var hedges, calledOff atomic.Int64
				try := func(ctx context.Context, to commit.Writer) (commit.NodeID, error) {
					if to.Node == 2 {
						time.Sleep(c.firstSigns)
						Working(ctx)
						return to.Node, c.then(ctx)
					}
					hedges.Add(1)
					if err := sleep(ctx, signs); err != nil {
						calledOff.Add(1)
						return 0, err
					}
					Working(ctx)
					return to.Node, sleep(ctx, takes)
				}
				answerer, err := Ask(n.ctx, n.Kind("test", soonest).Sparing(), []commit.Writer{node(2), node(3)}, try)
				require.NoError(t, err)
				require.Equal(t, c.answerer, answerer)
				require.Equal(t, c.hedges, hedges.Load())
				require.Equal(t, c.calledOff, calledOff.Load())
				time.Sleep(time.Second)
			})
		})
	}
}
