package sim

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/round"
	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
	"pail/lab/check"
)

// seldomFlushing is a host whose tails grow long, and whose segments stay.
func seldomFlushing(spec Spec, zone string) Spec {
	spec.Zone, spec.CompactInterval, spec.Sweep.Every = zone, time.Hour, time.Hour
	return spec
}

// flow writes a new book at intervals, to some hosts by turns, until stop, which returns how long the slowest write took.
func (s *stage) flow(hosts []*Host, every time.Duration) (stop func() time.Duration) {
	ctx, cancel := context.WithCancel(s.life)
	var sending sync.WaitGroup
	var mu sync.Mutex
	var slowest time.Duration
	sending.Go(func() {
		for i := 0; round.Sleep(ctx, every); i++ {
			w := s.batch(0, s.Client.NewBook(check.Book{Signal: check.Signals[i%len(check.Signals)]}).ID)[0]
			sending.Go(func() {
				began := time.Now()
				sent := s.Client.Send(s.life, hosts[i/len(check.Signals)%len(hosts)].Door(), w, check.Encoding{})
				assert.True(s.t, sent.OK(), "%d %s", sent.Status, sent.Text)
				mu.Lock()
				defer mu.Unlock()
				slowest = max(slowest, time.Since(began))
			})
		}
	})
	return func() time.Duration {
		cancel()
		sending.Wait()
		return slowest
	}
}

func (s *stage) servesAll(h *Host) bool {
	roster := s.roster()
	return !slices.ContainsFunc(slices.Concat(roster.Shards[:]...), func(r catalog.Replicas) bool { return !slices.Contains(r.Serving, h.ID()) })
}

// longTails returns a new query node that has tails of some hundred commits, and the tokens of one slot of the stage's books.
func (s *stage) longTails() (server *Host, tokens []string) {
	writer, server := s.start(seldomFlushing(ingester, "")), s.start(seldomFlushing(querier, ""))
	tokens = s.write(writer, 0)
	stop := s.flow([]*Host{writer}, 50*time.Millisecond)
	time.Sleep(20 * time.Second)
	stop()
	time.Sleep(5 * time.Second)
	return server, tokens
}

func TestANewReplicaReadsNoSegmentWhileOthersServe(t *testing.T) {
	play(t, func(s *stage) {
		s.start(seldomFlushing(querier, ""))
		_, tokens := s.longTails()
		read := s.count(requests(nil, "get", segment.Folder))
		began := time.Now()
		third := s.start(seldomFlushing(querier, ""))
		s.until("the third serves all that it owns", func() bool {
			roster := s.roster()
			shards := slices.Concat(roster.Shards[:]...)
			return slices.ContainsFunc(shards, func(r catalog.Replicas) bool { return slices.Contains(r.Serving, third.ID()) }) &&
				!slices.ContainsFunc(shards, func(r catalog.Replicas) bool { return len(r.Loading) > 0 })
		})
		require.Less(s.t, time.Since(began), 15*time.Second)
		s.sees(third, 1, check.Default, tokens...)
		require.Zero(s.t, read.Load())
	})
}

func TestHazard42TheReplicaThatServesDoesNotFlush(t *testing.T) {
	for name, c := range map[string]struct {
		fault  func(*Host)
		within time.Duration
	}{
		"it dies":   {(*Host).Kill, 10 * time.Second},
		"it hangs":  {func(h *Host) { h.Pause() }, 15 * time.Second},
		"it leaves": {func(h *Host) { h.Drain() }, 10 * time.Second},
		"it cannot": {func(*Host) {}, 30 * time.Second},
	} {
		for _, reading := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", reading ", reading), func(t *testing.T) {
				play(t, func(s *stage) {
					server, tokens := s.longTails()
					s.Obstruct(Lose, requests(server, "put", block.Folder))
					second := s.Start(seldomFlushing(querier, "b"))
					s.until("the second is told to load", func() bool { return s.roster().Shards[0][0].Rank(second.ID()) > 0 })
					time.Sleep(8 * time.Second) // in which it could have loaded all
					require.Equal(s.t, []commit.NodeID{second.ID()}, s.roster().Shards[signal.Logs][0].Loading)
					require.Equal(s.t, []commit.NodeID{second.ID()}, s.roster().Shards[signal.Metrics][0].Loading)

					began := time.Now()
					c.fault(server)
					for i := 0; !s.servesAll(second); i++ {
						require.Less(s.t, time.Since(began), c.within)
						if reading {
							s.shows(s.ask(second, s.books[i%len(s.books)], check.Whole, check.Default, tokens...), 1)
						}
						time.Sleep(200 * time.Millisecond)
					}
					s.sees(second, 1, check.Default, tokens...)
				})
			})
		}
	}
}

// The segments here have one section, so each get reads a whole one.
func TestHazard43EveryQueryNodeStartsEmptyUnderLoad(t *testing.T) {
	const zones = 3
	for _, perZone := range []int{2, 6} {
		t.Run(fmt.Sprint(zones*perZone, " query nodes"), func(t *testing.T) {
			play(t, func(s *stage) {
				var writers []*Host
				for i := range zones {
					writers = append(writers, s.Start(seldomFlushing(ingester, fmt.Sprint(i))))
				}
				startQueriers := func(apart time.Duration) (queriers []*Host) {
					for i := range zones * perZone {
						queriers = append(queriers, s.Start(seldomFlushing(querier, fmt.Sprint(i%zones))))
						time.Sleep(apart)
					}
					return queriers
				}
				old := startQueriers(0)
				time.Sleep(20 * time.Second)
				tokens := s.write(writers[0], 0)
				stop := s.flow(writers, 40*time.Millisecond)
				time.Sleep(45 * time.Second)

				for _, h := range old {
					h.Kill()
				}
				tails := s.Keys(segment.Folder)
				byIngesters := s.count(func(hop Hop) bool { return requests(nil, "get", segment.Folder)(hop) && among(writers, hop.Caller) })
				var mu sync.Mutex
				gets := map[string]int{}
				s.count(func(hop Hop) bool {
					mu.Lock()
					defer mu.Unlock()
					if requests(nil, "get", segment.Folder)(hop) {
						gets[hop.Key]++
					}
					return false
				})
				records := s.count(requests(nil, "get", commit.CommitsFolder))
				queriers := startQueriers(300 * time.Millisecond)
				s.until("every shard has two replicas", func() bool {
					roster := s.roster()
					return !slices.ContainsFunc(slices.Concat(roster.Shards[:]...), func(r catalog.Replicas) bool {
						return len(r.Serving) < 2 || slices.ContainsFunc(old, func(h *Host) bool { return slices.Contains(r.Serving, h.ID()) })
					})
				})
				assert.Less(s.t, stop(), time.Second, "writes must go on")
				s.sees(queriers[0], 1, check.Default, tokens...)

				mu.Lock()
				defer mu.Unlock()
				var stored, read int
				for _, key := range tails {
					stored += min(gets[key], 1)
					read += gets[key]
				}
				s.t.Logf("%d of %d segments were read %d times, with %d gets of records", stored, len(tails), read, records.Load())
				require.Greater(s.t, stored, 1000)
				assert.Less(s.t, read, (zones+4)*stored, "once for each zone, and four times by the owners")
				assert.Less(s.t, records.Load(), int64(3*zones*stored), "a commit's reader changes a few times as nodes join")
				assert.Zero(s.t, byIngesters.Load())
			})
		})
	}
}
