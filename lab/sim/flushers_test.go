package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/store/commit"
	"pail/internal/store/stamp"
	"pail/lab/check"
)

// Nothing is wrong with any node or with the bucket. This is one step of a rolling restart.
func TestSIGTERMOfAZonesFirstIngesterCommitsItsQueue(t *testing.T) {
	for _, mode := range []string{"buffered", "strict"} {
		t.Run(mode, func(t *testing.T) {
			playDamaged(t, func(s *stage) {
				z := s.zonesAt(100*time.Millisecond, 1, 3, 1)[0]
				first := z.ingesters[0]
				var replies []func() check.Exchange
				for _, line := range []string{"has a turn at once", "waits for the next"} {
					replies = append(replies, meanwhile(func() check.Exchange {
						exchange, _ := writePush(s, first, "shop", line, time.Now(), "X-Write-Mode", mode)
						return exchange
					}))
					time.Sleep(10 * time.Millisecond)
				}
				took := timed(first.Drain)
				for _, reply := range replies {
					exchange := reply()
					require.True(t, exchange.OK(), "after %s: %d %s", exchange.End-exchange.Start, exchange.Status, exchange.Text)
				}
				time.Sleep(20 * time.Second)
				require.Len(t, writeLinesAround(s, z.queriers[0], "shop", time.Now()), 2, "draining took %s", took)
			})
		})
	}
}

// The node that gets SIGTERM reaches the bucket throughout. Only the other ingester of its zone does not.
func TestSIGTERMCommitsBufferedWritesThoughTheOtherIngesterHasLostTheBucket(t *testing.T) {
	for name, before := range map[string]time.Duration{"a moment ago": 0, "a minute ago": time.Minute} {
		t.Run(name, func(t *testing.T) {
			playDamaged(t, func(s *stage) {
				z := s.zonesAt(100*time.Millisecond, 1, 2, 1)[0]
				blind, healthy := z.ingesters[0], z.ingesters[1]
				defer s.Obstruct(Lose, requests(blind, "", "")).Lift()
				if before > 0 {
					exchange, _ := writePush(s, healthy, "other", "strict", time.Now())
					require.True(t, exchange.OK(), "the zone takes writes: %s", exchange.Text)
					time.Sleep(before)
				}

				var want []string
				for i := range 20 {
					time.Sleep(20 * time.Millisecond) // and none after the last, which is still queued at SIGTERM
					want = append(want, fmt.Sprint("line ", i))
					exchange, _ := writePush(s, healthy, "buffered", want[i], time.Now(), "X-Write-Mode", "buffered")
					require.True(t, exchange.OK(), exchange.Text)
				}
				took := timed(healthy.Drain)
				time.Sleep(20 * time.Second)
				got := writeLinesAround(s, z.queriers[0], "buffered", time.Now())
				require.Equal(t, len(want), len(got), "acknowledged lines that are stored; draining took %s", took)
			})
		})
	}
}

// The first ingester answers calls but can make none, to its peers or to the bucket, as when its host is out of ports or its
// egress is blocked. The other five and the bucket are well.
func TestAZoneTakesWritesThoughItsFirstIngesterCanMakeNoCall(t *testing.T) {
	playDamaged(t, func(s *stage) {
		z := s.zonesAt(100*time.Millisecond, 1, 6, 1)[0]
		defer s.Obstruct(Lose, func(hop Hop) bool { return hop.Caller == z.ingesters[0].Name }).Lift()
		exchange, _ := writePush(s, z.ingesters[5], "shop", "line", time.Now())
		require.True(t, exchange.OK(), "after %s: %d %s", exchange.End-exchange.Start, exchange.Status, exchange.Text)
	})
}

func TestSIGTERMCommitsBufferedWritesWhateverTheFlushInterval(t *testing.T) {
	playDamaged(t, func(s *stage) {
		thrifty := ingester
		thrifty.FlushInterval = 30 * time.Second
		writer, reader := s.Start(thrifty), s.start(querier)
		time.Sleep(time.Minute)
		want := []string{"first", "second"}
		for _, line := range want {
			exchange, _ := writePush(s, writer, "buffered", line, time.Now(), "X-Write-Mode", "buffered")
			require.True(t, exchange.OK(), exchange.Text)
			time.Sleep(time.Second)
		}
		took := timed(writer.Drain)
		time.Sleep(20 * time.Second)
		require.Equal(t, want, writeLinesAround(s, reader, "buffered", time.Now()), "draining took %s", took)
	})
}

// "A small cluster that minds should lengthen the interval." (journal/flushers.md)
func TestLongIntervalsDoNotGetWritesRefused(t *testing.T) {
	for name, c := range map[string]struct{ flush, compact, lasts time.Duration }{
		"a flush interval of 10 s":  {10 * time.Second, 30 * time.Second, time.Minute},
		"a compact interval of 2 h": {100 * time.Millisecond, 2 * time.Hour, 65 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			playDamaged(t, func(s *stage) {
				spec := writeCalm()
				spec.FlushInterval, spec.CompactInterval = c.flush, c.compact
				h := s.Start(spec)
				time.Sleep(time.Minute)
				var replies []func() check.Exchange
				for began := time.Now(); time.Since(began) < c.lasts; time.Sleep(1500 * time.Millisecond) {
					replies = append(replies, meanwhile(func() check.Exchange {
						exchange, _ := writePush(s, h, "shop", "line", time.Now())
						return exchange
					}))
				}
				var refusals []string
				for _, reply := range replies {
					if exchange := reply(); !exchange.OK() {
						refusals = append(refusals, fmt.Sprint(exchange.Status, " ", exchange.Text))
					}
				}
				require.Zero(t, len(refusals), "of %d writes to an idle node on a healthy bucket, such as %v", len(replies), refusals[:min(len(refusals), 1)])
			})
		})
	}
}

// The first ingester can call but cannot be called, as with a wrong --advertise. It takes writes well until the bucket pauses once.
func TestAFirstIngesterThatCannotBeCalledRecoversFromAnOutage(t *testing.T) {
	playDamaged(t, func(s *stage) {
		first := s.zonesAt(100*time.Millisecond, 1, 3, 1)[0].ingesters[0]
		defer s.Obstruct(Refuse, func(hop Hop) bool { return hop.Op == "call" && hop.Callee == first.Name }).Lift()
		time.Sleep(time.Minute)
		exchange, _ := writePush(s, first, "shop", "before", time.Now())
		require.True(t, exchange.OK(), exchange.Text)

		outage := s.Obstruct(Lose, requests(nil, "", ""))
		exchange, _ = writePush(s, first, "shop", "during", time.Now(), "X-Write-Mode", "buffered")
		require.True(t, exchange.OK(), exchange.Text)
		time.Sleep(20 * time.Second)
		outage.Lift()

		time.Sleep(5 * time.Minute)
		exchange, _ = writePush(s, first, "shop", "after", time.Now())
		require.True(t, exchange.OK(), "five minutes after the outage: %d %s", exchange.Status, exchange.Text)
	})
}

// One ingester is drained under buffered writes while any one has some fault. Either
// the bucket or a healthy peer is always within its reach, so it must lose nothing.
func TestADrainedIngesterLosesNothingWhicheverIngesterHasAFault(t *testing.T) {
	faults := map[string]func(*Host) func(Hop) bool{
		"no bucket": func(h *Host) func(Hop) bool { return requests(h, "", "") },
		"no peers":  calls,
		"is not called": func(h *Host) func(Hop) bool {
			return func(hop Hop) bool { return hop.Op == "call" && hop.Callee == h.Name }
		},
	}
	for name, fault := range faults {
		for pair := range 9 {
			drained, faulty := pair/3, pair%3
			t.Run(fmt.Sprintf("%d is drained and %d has %s", drained, faulty, name), func(t *testing.T) {
				playDamaged(t, func(s *stage) {
					z := s.zonesAt(100*time.Millisecond, 1, 3, 1)[0]
					obstacle := s.Obstruct(Lose, fault(z.ingesters[faulty]))
					want := pushBuffered(s, z.ingesters[drained], rand.New(rand.NewPCG(uint64(pair), 0)))
					took := timed(z.ingesters[drained].Drain)
					obstacle.Lift()
					time.Sleep(20 * time.Second)
					require.Equal(t, want, writeLinesAround(s, z.queriers[0], "buffered", time.Now()), "draining took %s", took)
				})
			})
		}
	}
}

// Its lanes still seem open, so it flushes the writes itself, and no other flush is due for long.
func TestADrainedFlusherThatHasLostTheBucketHandsItsWritesOn(t *testing.T) {
	for _, interval := range []time.Duration{time.Second, 5 * time.Second} {
		for seed := range 6 {
			t.Run(fmt.Sprint(interval, " seed ", seed), func(t *testing.T) {
				playDamaged(t, func(s *stage) {
					z := s.zonesAt(interval, 1, 2+seed%3, 1)[0]
					obstacle := s.Obstruct(Lose, requests(z.ingesters[0], "", ""))
					want := pushBuffered(s, z.ingesters[0], rand.New(rand.NewPCG(uint64(seed), 0)))
					took := timed(z.ingesters[0].Drain)
					obstacle.Lift()
					time.Sleep(20 * time.Second)
					require.Equal(t, want, writeLinesAround(s, z.queriers[0], "buffered", time.Now()), "draining took %s", took)
				})
			})
		}
	}
}

// pushBuffered sends lines at random moments, the last of them just now, and returns those that were acknowledged.
func pushBuffered(s *stage, h *Host, random *rand.Rand) (acknowledged []string) {
	for i := range 5 + random.IntN(40) {
		time.Sleep(time.Duration(1+random.IntN(60)) * time.Millisecond)
		line := fmt.Sprint("line ", i)
		if exchange, _ := writePush(s, h, "buffered", line, time.Now(), "X-Write-Mode", "buffered"); exchange.OK() {
			acknowledged = append(acknowledged, line)
		}
	}
	require.NotEmpty(s.t, acknowledged)
	return acknowledged
}

// No flusher takes writes in an outage, and more flushers would only be more load for the store when it returns.
func TestAnOutageDoesNotSendEveryIngesterOffAlone(t *testing.T) {
	playDamaged(t, func(s *stage) {
		z := s.zonesAt(100*time.Millisecond, 1, 30, 1)[0]
		var opening []string
		outage := s.Obstruct(Lose, func(hop Hop) bool {
			if requests(nil, "put", commit.LanesFolder)(hop) && !slices.Contains(opening, hop.Caller) {
				opening = append(opening, hop.Caller)
			}
			return requests(nil, "put", "")(hop)
		})
		for range 10 {
			for _, h := range z.ingesters {
				writePush(s, h, "shop", "line", time.Now(), "X-Write-Mode", "buffered")
			}
			time.Sleep(time.Second)
		}
		outage.Lift()
		require.Less(t, len(opening), 25, "of 30; the senders' offers reach 21 in that time")
	})
}

// docs/sending.md says that a client with a timeout of 20 s hears why.
func TestAWriteThatWaitsForItsStampAndThenForItsCommitIsRefusedInTime(t *testing.T) {
	playDamaged(t, func(s *stage) {
		h := s.start(both)
		defer s.Obstruct(Lose, requests(nil, "put", commit.CommitsFolder)).Lift()
		time.AfterFunc(8*time.Second, s.Obstruct(Hold, requests(nil, "put", stamp.Folder)).Lift)
		exchange, _ := writePush(s, h, "untimed", "line", time.Time{}, "Idempotency-Key", "k")
		require.Equal(t, 503, exchange.Status, exchange.Text)
		require.Less(t, exchange.End-exchange.Start, 16*time.Second)
	})
}

// Each waits for all the others that it has tried. On real machines those calls took the CPU that the return of the store needed.
func TestIngestersLeaveEachOtherInPeaceDuringAnOutage(t *testing.T) {
	playDamaged(t, func(s *stage) {
		const ingesters, seconds = 20, 15
		z := s.zonesAt(100*time.Millisecond, 1, ingesters, 1)[0]
		defer s.Obstruct(Lose, requests(nil, "put", "")).Lift()
		for _, h := range z.ingesters {
			writePush(s, h, "shop", "line", time.Now(), "X-Write-Mode", "buffered")
		}
		time.Sleep(15 * time.Second)
		made := s.count(calls(nil))
		time.Sleep(seconds * time.Second)
		require.Less(t, made.Load()/ingesters/seconds, int64(20), "calls a second from each")
	})
}
