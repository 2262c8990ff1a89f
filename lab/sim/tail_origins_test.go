package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/compact/compacttest"
	"pail/internal/logs/logql"
	"pail/internal/node"
	"pail/internal/signal"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// resume makes the tail forget all but its cursor.
func (l *liveTail) resume() { l.follower = logql.Resume(l.query, l.follower.Cursor()) }

// sendUntilMerged sends lines from some number on until every log block that was there is merged away.
func (s *stage) sendUntilMerged(h *Host, number int, at time.Time) {
	before := s.checkpoint().BlocksIn(signal.Logs, keys.All)
	s.until("the blocks are merged", func() bool {
		s.sendTailed(h, number, at)
		number++
		time.Sleep(time.Second)
		cp := s.checkpoint()
		return !slices.ContainsFunc(before, func(b *catalog.Block) bool { return cp.Block(b.ID) != nil })
	})
}

// flushWithoutOrigins flushes the logs as an older build does, while no node runs.
func (s *stage) flushWithoutOrigins() {
	n := compacttest.Start(s.t, s.Store, 1)
	n.Checkpoint()
	cp := n.Refresh()
	low, _ := cp.Watermarks(signal.Logs, keys.All)
	var chunks []signal.Chunk
	for id := range cp.Frontier(cp.Epoch).Since(cp.Frontier(low)) {
		rec, err := commit.ReadSlot(s.life, n.Client, id)
		require.NoError(s.t, err)
		rows, err := segment.Read(s.life, n.Client, rec, segment.Everything)
		require.NoError(s.t, err)
		chunks = append(chunks, rows[signal.Logs]...)
	}
	require.NotEmpty(s.t, chunks)
	logs := node.Signals(keys.NewHasher(n.Catalog.Secret))[signal.Logs]
	require.NoError(s.t, n.Proposer.Propose(s.life, signal.Logs, func(out signal.BlockSink) (catalog.Proposal, error) {
		return catalog.Proposal{Keys: keys.All, From: low, To: cp.Epoch}, logs.Flush(s.life, keys.All, chunks, out)
	}))
	require.Empty(s.t, n.Checkpoint())
}

func TestALiveTailSkipsNoLineOfAnOlderBuildInSilenceOnceItIsMerged(t *testing.T) {
	play(t, func(s *stage) {
		at := time.Now()
		writer, reader := s.start(ingester), s.start(querier)
		away := s.openTail(reader)
		reader.Kill()
		s.sendTailed(writer, 0, at)
		s.killAll()
		s.flushWithoutOrigins()

		h := s.start(both)
		time.Sleep(5 * time.Second)
		s.sendTailed(h, 1, at)
		s.rest()
		later := s.openTail(h)
		s.sendUntilMerged(h, 2, at)
		s.rest()

		later.catchUp(h)
		require.Subset(t, later.lines, []string{"0", "1", "2"})
		require.ErrorContains(t, away.poll(h, signal.Strong), "without a gap")
	})
}

func TestALiveTailGoesOnAcrossAHoleThatIsMended(t *testing.T) {
	for name, merged := range map[string]bool{"as it is": false, "merged": true} {
		t.Run(name, func(t *testing.T) { play(t, func(s *stage) { tailAcrossAHole(s, merged) }) })
	}
}

// One tail has sent the line before its segment is damaged, and the other has not.
func tailAcrossAHole(s *stage, merged bool) {
	at := time.Now()
	writer, reader := s.start(ingester), s.start(querier)
	early, late := s.openTail(reader), s.openTail(reader)
	unflushed := s.Obstruct(Refuse, requests(nil, "put", "blocks/"))
	s.sendTailed(writer, 0, at)
	damaged := s.Keys(segment.Folder)
	late.catchUp(reader)
	require.Equal(s.t, []string{"0"}, late.lines)
	reader.Kill()
	restore := s.spoil(damaged, nil)
	unflushed.Lift()

	reader = s.start(querier)
	writer.Kill()
	writer = s.start(ingester)
	for number := 1; number < 4; number++ {
		s.sendTailed(writer, number, at)
		time.Sleep(5 * time.Second)
	}
	s.until("the hole's lane is retired", func() bool {
		cp := s.checkpoint()
		return len(cp.Holes) == 1 && cp.Retired(cp.Holes[0].Commit.Lane)
	})
	require.ErrorContains(s.t, early.poll(reader, signal.Strong), segment.Folder)

	restore()
	s.until("the hole is mended", func() bool { return len(s.checkpoint().Holes) == 0 })
	if merged {
		s.sendUntilMerged(writer, 4, at)
	}
	s.rest()
	for _, tail := range []*liveTail{early, late} {
		tail.resume()
		tail.catchUp(reader)
		slices.Sort(tail.lines)
		require.Subset(s.t, tail.lines, []string{"0", "1", "2", "3"})
	}
	require.Equal(s.t, early.lines, late.lines)
	require.Equal(s.t, early.lines, slices.Compact(late.lines))
}

func TestALiveTailThatResumesAtANodeWithOnlyTheRetrySendsTheLineOnce(t *testing.T) {
	play(t, func(s *stage) {
		at := time.Now()
		readers := []*Host{s.start(querier), s.start(querier)}
		writers := []*Host{s.start(ingester), s.start(ingester)}
		s.sendTailed(writers[0], 0, at)
		s.sendTailed(writers[1], 1, at)
		s.rest()
		tail := s.openTail(readers[0])

		// The second reader hears nothing of the first writer, but from the bucket.
		defer s.Obstruct(Refuse, requests(nil, "put", "catalog/")).Lift()
		defer s.Obstruct(Refuse, func(hop Hop) bool {
			return calls(readers[1])(hop) && !calls(writers[1])(hop)
		}).Lift()
		s.sendTailed(writers[0], 2, at)
		s.until("the line is sent", func() bool { return tail.poll(readers[0], signal.Bounded) == nil && len(tail.lines) == 3 })
		s.sendTailed(writers[1], 2, at)
		time.Sleep(time.Second)

		tail.resume()
		s.until("the tail goes on", func() bool { return tail.poll(readers[1], signal.Bounded) == nil })
		require.ElementsMatch(t, []string{"0", "1", "2"}, tail.lines)
	})
}
