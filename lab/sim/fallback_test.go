package sim

import (
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/compact"
	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
	"pail/lab/check"
)

// usual has the intervals that a node has by default.
func usual(spec Spec) Spec {
	spec.FlushInterval, spec.CompactInterval, spec.Sweep = 100*time.Millisecond, 30*time.Second, compact.DefaultSweepTimes
	return spec
}

// longestBacklog watches the store for a while, and returns the most epochs that were not in blocks.
func (s *stage) longestBacklog(watch time.Duration) (most uint64) {
	for range watch / compact.CheckpointInterval {
		time.Sleep(compact.CheckpointInterval)
		cp := s.checkpoint()
		most = max(most, cp.Epoch-cp.LowWatermark())
	}
	return most
}

// flushed waits until every commit is in blocks, and every segment swept.
func (s *stage) flushed() {
	s.until("all is flushed and swept", func() bool { return s.hasNoBacklog() && len(s.Keys(segment.Folder)) == 0 })
}

func TestNoBacklogFormsWhileEveryQueryNodeIsAway(t *testing.T) {
	play(t, func(s *stage) {
		var writers, readers []*Host
		for i := range 6 {
			writers = append(writers, s.startIn(zoneNames[i%3], usual(ingester)))
			readers = append(readers, s.startIn(zoneNames[i%3], usual(querier)))
		}
		tokens := s.write(writers[0], 0)
		stop := s.flow(writers, time.Second)
		byWriters := s.count(func(hop Hop) bool {
			return among(writers, hop.Caller) && (requests(nil, "get", segment.Folder)(hop) || requests(nil, "put", block.Folder)(hop))
		})
		time.Sleep(2 * time.Minute)
		require.Zero(s.t, byWriters.Load(), "ingesters must do no compaction while the query nodes keep up")
		require.Greater(s.t, len(slices.Concat(s.checkpoint().Shards[:]...)), 2*len(writers))

		for _, h := range readers {
			h.Kill()
		}
		require.Less(s.t, s.longestBacklog(time.Minute), uint64(45))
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
		merged := s.checkpoint()
		require.Less(s.t, s.longestBacklog(9*time.Minute), uint64(30))
		require.NotEmpty(s.t, slices.Collect(s.checkpoint().BlocksGoneSince(merged)), "blocks must be merged too")
		mu.Lock()
		reads := 0
		for _, n := range gets {
			reads += n
		}
		require.Less(s.t, reads, 2*len(gets), "a segment here has one signal's rows, and must not be read for each shard")
		mu.Unlock()

		reader := s.Start(usual(querier))
		began := time.Now()
		s.until("it serves", func() bool { return s.servesAll(reader) })
		require.Less(s.t, time.Since(began), 15*time.Second)
		s.sees(reader, 1, check.Default, tokens...)
		require.Less(s.t, stop(), 2*time.Second)
	})
}

func TestIngestersFlushForAQueryNodeThatCannotFlushOnlyOnceItIsGone(t *testing.T) {
	play(t, func(s *stage) {
		writer, reader := s.start(usual(ingester)), s.start(usual(querier))
		s.Obstruct(Refuse, requests(reader, "put", block.Folder))
		byWriter := s.count(requests(writer, "put", block.Folder))
		stop := s.flow([]*Host{writer}, time.Second)
		var tokens []string
		for slot := range 5 {
			time.Sleep(2 * time.Minute)
			tokens = s.write(writer, slot)
			s.sees(reader, slot+1, check.Default, tokens...)
		}
		require.Zero(s.t, byWriter.Load())

		reader.Kill()
		time.Sleep(time.Minute)
		require.Less(s.t, s.longestBacklog(time.Minute), uint64(30))
		s.sees(s.start(usual(querier)), 5, check.Default, tokens...)
		stop()
	})
}

func TestIngestersFlushALaneThatIsFencedWhileItsCommitIsOnItsWay(t *testing.T) {
	for name, fenced := range map[string]bool{"the commit wins": false, "the fence wins": true} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *stage) {
				survivor, doomed := s.start(flushingIngester), s.start(flushingIngester)
				lanes := s.lanesOf(doomed)
				s.write(doomed, 0)
				late := s.Obstruct(Hold, requests(doomed, "put", commit.CommitsFolder))
				second := s.batch(1, s.books[1])
				unanswered := meanwhile(func() check.Attempt { return s.Client.Send(s.life, doomed.Door(), second[0], check.Encoding{}) })
				time.Sleep(200 * time.Millisecond)
				doomed.Kill()
				require.False(s.t, unanswered().OK())
				if !fenced {
					time.Sleep(8 * time.Second)
					late.Lift()
				}
				s.until("its lanes are retired", func() bool { return s.checkpoint().Retired(lanes[0]) && s.checkpoint().Retired(lanes[1]) })
				if fenced {
					late.Lift()
				}
				s.flushed()
				reader := s.start(querier)
				s.shows(s.ask(reader, s.books[1], check.Whole, check.Strong), map[bool]int{true: 1, false: 2}[fenced])

				reader.Kill()
				s.send(survivor, second)
				s.flushed()
				s.shows(s.ask(s.start(querier), s.books[1], check.Summed, check.Strong), 2)
			})
		})
	}
}

func TestAnIngestersFlushThatLandsLateChangesNothing(t *testing.T) {
	play(t, func(s *stage) {
		writer := s.start(flushingIngester)
		late := s.Obstruct(Hold, requests(writer, "put", block.Folder))
		s.write(writer, 0)
		s.until("it is flushing", func() bool { return late.Met() > 0 })
		reader := s.start(querier)
		s.split()
		tokens := s.write(writer, 1)
		s.flushed()
		late.Lift()
		s.sees(reader, 2, check.Default, tokens...)
		s.rest()
		s.sees(reader, 2, check.Strong)
	})
}

func TestRowsThatIngestersFlushAreStillHiddenAndPurgedByADeletion(t *testing.T) {
	play(t, func(s *stage) {
		writer, reader := s.start(flushingIngester), s.start(querier)
		m := s.newNaiveStore(1)
		rows := m.newRows("default", 300)
		stuck := s.Obstruct(Refuse, requests(nil, "put", block.Folder))
		s.sendRows(writer, "default", rows)
		s.sendRows(writer, "default", rows) // a retry
		for _, d := range ofServiceOne() {
			m.delete(writer, "default", d)
		}
		reader.Kill()
		stuck.Lift()
		s.flushed()
		require.Contains(s.t, string(s.must(writer, "default", http.MethodGet, deletionsPath)), `"gone":false`)

		reader = s.start(querier)
		m.compare(reader, "default", "when a query node is back")
		s.until("the rows are gone", func() bool { return s.deletionsAreGone(reader, "default") })
		require.Equal(s.t, storedRows(m.left("default")), s.rowsInBucket(reader, "default"))
	})
}

func TestAnIngesterThatFlushesThroughARepairLosesAndDoublesNoRow(t *testing.T) {
	for name, waits := range map[string]func(Hop) bool{"it reads": requests(nil, "get", segment.Folder), "it writes": requests(nil, "put", block.Folder)} {
		t.Run(name, func(t *testing.T) {
			playDamaged(t, func(s *stage) {
				s.ExpectDamage()
				writer := s.start(flushingIngester)
				tokens := s.write(writer, 0)
				s.flushed()
				asleep := s.Obstruct(Hold, waits)
				tokens = append(tokens, s.write(writer, 1)...)
				s.until("it is flushing", func() bool { return asleep.Met() > 0 })
				s.erase(catalog.CheckpointKey)
				s.repair()
				asleep.Lift()
				s.flushed()
				s.recovers(s.start(querier), 2, tokens)
				require.NoError(t, s.Fsck())
			})
		})
	}
}

// The ingesters here never compact, like those that have no CPU to spare.
func TestQueryNodesDrainALongBacklogTogetherAndRefuseNoWrite(t *testing.T) {
	play(t, func(s *stage) {
		const nodes = 6
		var writers []*Host
		for _, zone := range zoneNames {
			writers = append(writers, s.start(seldomFlushing(ingester, zone)))
		}
		startReaders := func() (readers []*Host) {
			for i := range nodes {
				spec := usual(querier)
				spec.Zone = zoneNames[i%3]
				readers = append(readers, s.Start(spec))
			}
			return readers
		}
		old := startReaders()
		s.until("the shards are split", func() bool { return len(s.checkpoint().Shards[signal.Logs]) >= nodes })
		for _, h := range old {
			h.Kill()
		}
		tokens := s.write(writers[0], 0)
		stop := s.flow(writers, 20*time.Millisecond)
		time.Sleep(2 * time.Minute)
		stop()
		cp := s.checkpoint()
		backlog := slices.Collect(cp.Frontier(cp.Epoch).Since(cp.Frontier(cp.LowWatermark())))
		require.Greater(s.t, len(backlog), 4096)

		stop = s.flow(writers, time.Second)
		gets := s.count(requests(nil, "get", segment.Folder))
		began := time.Now()
		readers := startReaders()
		served := func(kinds ...signal.Kind) bool {
			return !slices.ContainsFunc(kinds, func(kind signal.Kind) bool {
				return slices.ContainsFunc(s.roster().Shards[kind], func(r catalog.Replicas) bool {
					return !slices.ContainsFunc(readers, func(h *Host) bool { return slices.Contains(r.Serving, h.ID()) })
				})
			})
		}
		s.until("metrics are served", func() bool { return served(signal.Metrics) })
		require.False(s.t, served(signal.Logs, signal.Traces), "metrics come first")
		s.until("all is served", func() bool { return served(signal.Logs, signal.Traces) })
		s.t.Logf("%d commits took %v and %d gets", len(backlog), time.Since(began), gets.Load())
		require.Less(s.t, time.Since(began), time.Minute)
		require.Less(s.t, gets.Load(), int64(nodes*len(backlog)), "a segment here has one section, and must not be read for each shard")
		require.Less(s.t, stop(), 2*time.Second)
		s.sees(readers[0], 1, check.Default, tokens...)
	})
}
