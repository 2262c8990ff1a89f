package sim

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/inspect"
	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/lab/check"
)

// The nodes' own clocks are right throughout.
func TestABriefJumpOfTheBucketsClockDeletesNothing(t *testing.T) {
	playDamaged(t, func(s *stage) {
		h := s.start(both)
		exchange, token := writePush(s, h, "kept", "written today", time.Now())
		require.True(t, exchange.OK(), exchange.Text)
		s.rest()

		s.SetBucketClock(365 * 24 * time.Hour)
		time.Sleep(10 * time.Second)
		s.SetBucketClock(0)
		time.Sleep(2 * time.Minute)
		require.Equal(t, []string{"written today"}, writeLinesAround(s, h, "kept", time.Now(), token))
	})
}

// The block holds no row of the tenant, but passes its filter. That should cost one rewrite.
func TestARetentionThatWasSetByAFastClockRewritesABlockOnce(t *testing.T) {
	tenant := "t"
	for signal.TenantOf(tenant)&signal.TenantOf("default") == 0 {
		tenant += "t"
	}
	for _, ahead := range []time.Duration{0, 24 * time.Hour} { // 0 passes
		t.Run(ahead.String(), func(t *testing.T) {
			playDamaged(t, func(s *stage) {
				h := s.start(both)
				require.True(t, bucketPush(s, h, "stays"))
				s.rest()
				operator := bucket.NewClient(newLink(h), bucket.ClientOptions{NoHedging: true})
				defer operator.Close()
				early := s.Obstruct(Refuse, requests(nil, "put", block.Folder)) // so that no rewrite ends while the clock is ahead
				s.SetBucketClock(ahead)
				time.Sleep(5 * time.Second)
				_, err := inspect.SetRetention(s.life, operator, tenant, time.Minute, rand.Uint64)
				require.NoError(t, err)
				s.SetBucketClock(0)
				time.Sleep(5 * time.Second)
				early.Lift()
				time.Sleep(5 * time.Minute)

				puts := s.count(requests(nil, "put", block.Folder))
				time.Sleep(10 * time.Minute)
				require.Zero(t, puts.Load(), "puts of blocks in ten idle minutes")
			})
		})
	}
}

func TestABucketsClockThatStaysAheadDeletesNothing(t *testing.T) {
	playDamaged(t, func(s *stage) {
		h := s.start(writeCalm())
		at := time.Now()
		exchange, token := writePush(s, h, "kept", "written today", at)
		require.True(t, exchange.OK(), exchange.Text)
		s.rest()
		h.Kill()

		s.SetBucketClock(365 * writeDay)
		h = s.start(writeCalm())
		time.Sleep(65 * time.Minute)
		require.Equal(t, []string{"written today"}, writeLinesAround(s, h, "kept", at, token))
	})
}

// An operator shortens the retention by mistake, puts it back, and sends the same batch again.
func TestLinesThatAreSentAgainAfterTheRetentionWasAppliedAreKept(t *testing.T) {
	playDamaged(t, func(s *stage) {
		h := s.start(both)
		operator := bucket.NewClient(s.Store, bucket.ClientOptions{NoHedging: true})
		defer operator.Close()
		keep := func(d time.Duration) {
			_, err := inspect.SetRetention(s.life, operator, "", d, rand.Uint64)
			require.NoError(t, err)
		}
		at := time.Now().Add(time.Minute)
		push := func() (token string) {
			body := fmt.Appendf(nil, `{"streams":[{"stream":{"service_name":"shop"},"values":[["%d","older"],["%d","newer"]]}]}`,
				at.UnixNano(), at.Add(29*time.Second).UnixNano())
			exchange, reply, _ := s.Client.Do(s.life, h.Door(), http.MethodPost, check.Request{
				Path: "/loki/api/v1/push", Header: http.Header{"Content-Type": {"application/json"}}, Body: body,
			})
			require.True(t, exchange.OK(), exchange.Text)
			return reply.Get(check.TokenHeader)
		}
		push()
		s.rest()
		keep(20 * time.Second)
		s.until("the retention has been applied, between the two lines' times", func() bool {
			return slices.ContainsFunc(slices.Collect(s.checkpoint().Blocks()), func(b *catalog.Block) bool { return b.Expired != 0 })
		})
		keep(30 * writeDay)

		token := push()
		atOnce := writeLinesAround(s, h, "shop", at, token)
		time.Sleep(5 * time.Minute)
		both := []string{"older", "newer"}
		require.Equal(t, [][]string{both, both}, [][]string{atOnce, writeLinesAround(s, h, "shop", at, token)}, "at once, and after a merge")
	})
}

// No block holds the samples any more, so a node that started later would not show them.
func TestSamplesThatTheRetentionRemovedDoNotComeBack(t *testing.T) {
	playDamaged(t, func(s *stage) {
		h := s.start(both)
		operator := bucket.NewClient(s.Store, bucket.ClientOptions{NoHedging: true})
		defer operator.Close()
		keep := func(d time.Duration) {
			_, err := inspect.SetRetention(s.life, operator, "", d, rand.Uint64)
			require.NoError(t, err)
			time.Sleep(time.Minute)
		}
		count := func(h *Host) string {
			query := url.Values{"query": {"count(count_over_time(check_rows[3h]))"}, "time": {"946688400"}}
			exchange, _, body := s.Client.Do(s.life, h.Door(), http.MethodGet, check.Request{Path: "/api/v1/query?" + query.Encode()})
			require.True(t, exchange.OK(), exchange.Text)
			return string(body)
		}
		nothing := count(h)
		s.send(h, s.batch(0, s.books[0]))
		s.rest()
		require.NotEqual(t, nothing, count(h))

		keep(time.Second)
		require.Empty(t, slices.Collect(s.checkpoint().Blocks()))
		require.Equal(t, nothing, count(h))
		keep(30 * writeDay)
		require.Equal(t, nothing, count(h))
	})
}

// The store must refuse the old checkpoint, or else keep the rows that the lost one kept.
func TestARollbackWithTheWitnessDoesNotShortenTheRetention(t *testing.T) {
	playDamaged(t, func(s *stage) {
		h := s.start(writeCalm())
		at := time.Now().Add(-29 * writeDay)
		exchange, _ := writePush(s, h, "kept", "29 days old", at)
		require.True(t, exchange.OK(), exchange.Text)
		s.rest()
		s.killAll()

		old := s.backUp("catalog/", catalog.WitnessKey)
		operator := bucket.NewClient(s.Store, bucket.ClientOptions{NoHedging: true})
		defer operator.Close()
		_, err := inspect.SetRetention(s.life, operator, "", 365*writeDay, rand.Uint64)
		require.NoError(t, err)
		s.putBack(old)
		require.Error(t, s.Fsck())
		s.salvage()

		time.Sleep(2 * writeDay)
		h = s.start(writeCalm())
		time.Sleep(time.Minute)
		require.Equal(t, []string{"29 days old"}, writeLinesAround(s, h, "kept", at))
		require.GreaterOrEqual(t, s.checkpoint().Retention.Default, 365*writeDay, "or the line would go once the two days are believed")
	})
}

// A write may be refused, or its rows reported as rejected. One that gets a token must be seen with it.
func TestRowsThatArriveExpiredAreRefusedOrKept(t *testing.T) {
	playDamaged(t, func(s *stage) {
		h := s.start(writeCalm())
		at := time.Now().Add(-40 * writeDay)
		exchange, token := writePush(s, h, "backfill", "forty days old", at)
		if exchange.Status == http.StatusBadRequest {
			return
		}
		require.True(t, exchange.OK(), exchange.Text)
		require.Len(t, writeLinesAround(s, h, "backfill", at, token), 1)
		time.Sleep(65 * time.Minute)
		require.Equal(t, []string{"forty days old"}, writeLinesAround(s, h, "backfill", at, token))
	})
}

// A backlog is sent just after an outage, while the time in which no node ran is still doubted.
func TestLateRowsAreKeptFromTheirArrivalWhateverTheClockDid(t *testing.T) {
	for name, upset := range map[string]func(s *stage) *Host{
		"no node ran for longer than the retention": func(s *stage) *Host {
			s.killAll()
			time.Sleep(35 * writeDay)
			return s.start(writeCalm())
		},
		"the bucket's clock is behind": func(s *stage) *Host {
			s.SetBucketClock(-35 * writeDay)
			return s.Hosts()[0]
		},
	} {
		t.Run(name, func(t *testing.T) {
			playDamaged(t, func(s *stage) {
				s.start(writeCalm())
				time.Sleep(time.Minute)
				h := upset(s)
				at := time.Now().Add(-33 * writeDay)
				exchange, token := writePush(s, h, "backlog", "33 days old", at)
				require.True(t, exchange.OK(), exchange.Text)
				s.rest()
				s.SetBucketClock(0)
				s.runAndAcceptClock(h, 75*time.Minute)
				require.Equal(t, []string{"33 days old"}, writeLinesAround(s, h, "backlog", at, token))
			})
		})
	}
}

// Nodes that never run for an hour at a time must still come to believe that the time has passed.
func TestExpiredRowsGoThoughNodesRunOnlyNowAndThen(t *testing.T) {
	playDamaged(t, func(s *stage) {
		require.True(t, bucketPush(s, s.start(writeCalm()), "expires"))
		s.rest()
		_, err := inspect.SetRetention(s.life, bucket.NewClient(s.Store, bucket.ClientOptions{}), "", 20*time.Hour, rand.Uint64)
		require.NoError(t, err)
		s.killAll()
		time.Sleep(12 * time.Hour)
		for range 5 {
			s.start(writeCalm())
			time.Sleep(20 * time.Minute)
			s.killAll()
			time.Sleep(3 * time.Hour)
		}
		require.Empty(t, s.Keys(block.Folder))
	})
}

// acceptClock is an operator's pail retention --accept-clock.
func (s *stage) acceptClock(h *Host) {
	operator := bucket.NewClient(newLink(h), bucket.ClientOptions{NoHedging: true})
	defer operator.Close()
	_, err := inspect.AcceptClock(s.life, operator, rand.Uint64)
	require.NoError(s.t, err)
}

// runAndAcceptClock lets time pass. An operator accepts the clocks after an hour, which is when a jump of up to a day is believed.
func (s *stage) runAndAcceptClock(h *Host, d time.Duration) {
	time.Sleep(time.Hour)
	s.acceptClock(h)
	time.Sleep(d - time.Hour)
}

func TestAMonthWithoutNodesExpiresNothingUntilItIsAccepted(t *testing.T) {
	playDamaged(t, func(s *stage) {
		require.True(t, bucketPush(s, s.start(writeCalm()), "expires"))
		s.rest()
		old := s.Keys(block.Folder)
		s.killAll()
		time.Sleep(31 * writeDay)
		s.start(writeCalm())
		time.Sleep(70 * time.Minute)
		s.killAll()
		h := s.start(writeCalm())
		s.start(querier)
		time.Sleep(5 * time.Minute)
		require.Equal(t, old, s.Keys(block.Folder))

		s.acceptClock(h)
		time.Sleep(3 * time.Minute)
		require.Empty(t, s.Keys(block.Folder))
	})
}

func TestARepairAcceptsNoJumpOfTheClocks(t *testing.T) {
	playDamaged(t, func(s *stage) {
		s.ExpectDamage()
		require.True(t, bucketPush(s, s.start(writeCalm()), "expires"))
		s.rest()
		old := s.Keys(block.Folder)
		s.killAll()
		time.Sleep(31 * writeDay)
		s.start(writeCalm())
		time.Sleep(5 * time.Minute)
		s.killAll()
		s.erase(catalog.CheckpointKey)
		s.repair()
		h := s.start(writeCalm())
		time.Sleep(5 * time.Minute)
		require.Equal(t, old, s.Keys(block.Folder))

		s.acceptClock(h)
		time.Sleep(3 * time.Minute)
		require.Empty(t, s.Keys(block.Folder))
	})
}

func TestAJumpIsAcceptedForALeaderThatSleptThroughThat(t *testing.T) {
	playDamaged(t, func(s *stage) {
		require.True(t, bucketPush(s, s.start(writeCalm()), "expires"))
		s.rest()
		s.killAll()
		time.Sleep(31 * writeDay)
		leader := s.start(writeCalm())
		time.Sleep(time.Minute)
		successor := s.start(writeCalm())
		paused := leader.Pause()
		time.Sleep(4 * time.Second)
		s.acceptClock(successor)
		successor.Kill()
		paused.Lift()
		time.Sleep(5 * time.Minute)
		require.Empty(t, s.Keys(block.Folder))
	})
}

func TestLateRowsAreKeptByANodeThatStartsWhileTheBucketsClockIsBehind(t *testing.T) {
	playDamaged(t, func(s *stage) {
		h := s.start(writeCalm())
		time.Sleep(time.Minute)
		s.SetBucketClock(-35 * writeDay)
		require.True(t, bucketPush(s, h, "timely"))
		s.rest()
		s.killAll()

		h = s.start(writeCalm())
		at := time.Now().Add(-33 * writeDay)
		exchange, token := writePush(s, h, "backlog", "33 days old", at)
		require.True(t, exchange.OK(), exchange.Text)
		s.rest()
		s.SetBucketClock(0)
		s.runAndAcceptClock(h, 75*time.Minute)
		require.Equal(t, []string{"33 days old"}, writeLinesAround(s, h, "backlog", at, token))
	})
}

// No node ran while the bucket's clock stood still. The late lines are merged, and the clock is put right in steps or while no node runs.
func TestLateRowsAreKeptHoweverTheBucketsClockCatchesUp(t *testing.T) {
	for name, c := range map[string]struct {
		steps   []time.Duration
		restart bool
	}{
		"at once":            {steps: []time.Duration{0}},
		"in steps":           {steps: []time.Duration{-3 * writeDay, -time.Hour, 0}},
		"while no node runs": {steps: []time.Duration{0}, restart: true},
	} {
		t.Run(name, func(t *testing.T) {
			playDamaged(t, func(s *stage) {
				h := s.start(writeCalm())
				require.True(t, bucketPush(s, h, "timely"))
				s.rest()
				s.killAll()
				time.Sleep(35 * writeDay)
				s.SetBucketClock(-35 * writeDay)

				h = s.start(writeCalm())
				at := time.Now().Add(-70 * writeDay)
				for _, line := range []string{"one", "two"} {
					exchange, _ := writePush(s, h, "backlog", line, at)
					require.True(t, exchange.OK(), exchange.Text)
					s.rest()
				}
				for _, behind := range c.steps {
					if c.restart {
						s.killAll()
					}
					s.SetBucketClock(behind)
					if c.restart {
						h = s.start(writeCalm())
					}
					s.runAndAcceptClock(h, 75*time.Minute)
					require.ElementsMatch(t, []string{"one", "two"}, writeLinesAround(s, h, "backlog", at))
				}

				s.killAll()
				time.Sleep(31 * writeDay)
				h = s.start(writeCalm())
				s.runAndAcceptClock(h, 75*time.Minute)
				require.Len(t, writeLinesAround(s, h, "backlog", at), 2, "for all that shows, the clocks were behind")

				// Leaders have run for over two hours since the last step.
				_, err := inspect.SetRetention(s.life, bucket.NewClient(s.Store, bucket.ClientOptions{}), "", 2*time.Hour, rand.Uint64)
				require.NoError(t, err)
				time.Sleep(5 * time.Minute)
				require.Empty(t, writeLinesAround(s, h, "backlog", at), "they expire in the end")
			})
		})
	}
}

func TestALiveTailDoesNotSkipExpiredLinesInSilence(t *testing.T) {
	play(t, func(s *stage) {
		h := s.start(both)
		_, err := inspect.SetRetention(s.life, bucket.NewClient(newLink(h), bucket.ClientOptions{NoHedging: true}), "", time.Minute, rand.Uint64)
		require.NoError(t, err)
		away, present := s.openTail(h), s.openTail(h)
		s.sendTailed(h, 0, time.Now())
		for range 20 {
			present.catchUp(h)
			time.Sleep(10 * time.Second)
		}
		s.sendTailed(h, 1, time.Now())
		present.catchUp(h)
		require.Equal(t, []string{"0", "1"}, present.lines)
		require.ErrorContains(t, away.poll(h, signal.Strong), "older than the retention")
	})
}

func TestALiveTailGoesOnAcrossARaiseOfARetentionThatTookNoneOfItsLines(t *testing.T) {
	play(t, func(s *stage) {
		h := s.start(both)
		set := func(tenant string, keep time.Duration) {
			_, err := inspect.SetRetention(s.life, bucket.NewClient(newLink(h), bucket.ClientOptions{NoHedging: true}), tenant, keep, rand.Uint64)
			require.NoError(t, err)
		}
		set("", time.Hour)
		set("another", time.Minute)
		away := s.openTail(h)
		s.sendTailed(h, 0, time.Now())
		time.Sleep(200 * time.Second)
		set("another", writeDay)
		set("", writeDay)
		time.Sleep(10 * time.Second)
		away.catchUp(h)
		require.Equal(t, []string{"0"}, away.lines)
	})
}

func TestALiveTailDoesNotSkipLinesThatExpiredUnderAnEarlierRetention(t *testing.T) {
	play(t, func(s *stage) {
		h := s.start(both)
		away := s.openTail(h)
		s.sendTailed(h, 0, time.Now())
		for _, keep := range []time.Duration{time.Minute, writeDay} {
			_, err := inspect.SetRetention(s.life, bucket.NewClient(newLink(h), bucket.ClientOptions{NoHedging: true}), "", keep, rand.Uint64)
			require.NoError(t, err)
			time.Sleep(200 * time.Second)
		}
		require.ErrorContains(t, away.poll(h, signal.Strong), "without a gap")
	})
}
