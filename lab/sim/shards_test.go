package sim

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/base/round"
	"pail/internal/compact"
	promquery "pail/internal/metrics/query"
	"pail/internal/signal"
	"pail/internal/store/commit"
	"pail/internal/store/stamp"
	"pail/internal/traces/query"
	"pail/internal/traces/span"
	"pail/lab/check"
)

func TestHazard15OldAndNewMapsGiveOneAnswer(t *testing.T) {
	play(t, func(s *stage) {
		first, oldMap := s.start(both), s.start(ingester)
		s.write(first, 0)
		s.rest() // into blocks that span all keys
		s.sees(oldMap, 1, check.Strong)
		s.Obstruct(Refuse, requests(oldMap, "", "catalog/"))
		newMap := s.split()
		s.write(oldMap, 1)
		s.rest()
		time.Sleep(15 * time.Second) // nobody holds the whole range any more

		s.Obstruct(Refuse, requests(nil, "put", "blocks/"))
		tokens := s.write(oldMap, 2) // its chunks cross the new boundaries
		require.Empty(s.t, oldMap.Node().Cuts(signal.Logs))
		s.sees(newMap, 3, check.Default, tokens...)
		s.sees(oldMap, 3, check.Default, tokens...)
	})
}

// split adds query nodes to the one there is, and returns one of them once it knows of the new shards.
func (s *stage) split() *Host {
	s.start(querier)
	h := s.start(querier)
	s.until("the shards are split", func() bool { return len(h.Node().Cuts(signal.Logs)) > 1 })
	return h
}

// churn writes to another tenant until the stage ends, so that every watermark keeps moving.
func (s *stage) churn(h *Host) (stop func()) {
	ctx, cancel := context.WithCancel(s.life)
	w := s.Client.NewWrite(check.Write{Tenant: "other", Book: s.books[1]})
	done := meanwhile(func() any {
		for round.Sleep(ctx, time.Second) {
			s.Client.Send(ctx, h.Door(), w, check.Encoding{})
		}
		return nil
	})
	return func() { cancel(); done() }
}

func TestHazard16AScanKeepsWhatItPinned(t *testing.T) {
	play(t, func(s *stage) {
		writer, first := s.start(ingester), s.start(querier)
		s.write(writer, 0)
		s.rest()
		first.Kill()
		s.Obstruct(Refuse, requests(nil, "delete", "blocks/"))
		old := map[string]bool{}
		for _, key := range s.Keys("blocks/") {
			old[key] = true
		}
		slow := s.Obstruct(Hold, func(hop Hop) bool { return hop.Op == "get" && old[hop.Key] })
		owner := s.start(querier)
		tokens := s.write(writer, 1)
		var reads []func() check.Read
		for _, book := range s.books {
			reads = append(reads, meanwhile(func() check.Read { return s.ask(owner, book, check.Whole, check.Default, tokens...) }))
		}
		time.Sleep(time.Second)

		// A query that started again would see this too.
		s.write(writer, 2)
		s.rest()
		time.Sleep(3 * time.Second)
		slow.Lift()
		for _, read := range reads {
			s.shows(read(), 2)
		}
	})
}

// slowScanner's scans each take longer than compaction needs to pass their snapshot.
type slowScanner struct{ signal.Scanner }

func (s slowScanner) Scan(ctx context.Context, r keys.Range, request []byte) ([][]byte, error) {
	replies, err := s.Scanner.Scan(ctx, r, request)
	if err == nil {
		time.Sleep(12 * time.Second)
	}
	return replies, err
}

// slowly runs a query with long scans, on several shards that never stop compacting.
func slowly(s *stage, kind signal.Kind, run func(context.Context, *Host, signal.Scanner) error) {
	writer := s.start(both)
	h := s.split()
	tokens := s.write(writer, 0)
	defer s.churn(writer)()
	_, err := h.Node().Read(s.life, signal.Query{Tenant: "default", Kind: kind, Keys: keys.All, Tokens: tokens},
		func(ctx context.Context, sc signal.Scanner) error { return run(ctx, h, slowScanner{sc}) })
	require.NoError(s.t, err)
}

func TestHazard16ASearchOfSeveralRoundsIsNotStarved(t *testing.T) {
	play(t, func(s *stage) {
		var found []span.Trace
		slowly(s, signal.Traces, func(ctx context.Context, _ *Host, sc signal.Scanner) (err error) {
			found, err = query.Search(ctx, sc, span.Filter{Window: span.AllTime, Service: "check-2-0"}, 4)
			return err
		})
		require.Len(s.t, found, 4)
	})
}

func TestHazard16AQueryThatMustBeEvaluatedInFullIsNotStarved(t *testing.T) {
	play(t, func(s *stage) {
		now := time.Now().UnixMilli()
		// The shards' sums overflow, and the average does not.
		statement, err := promquery.Parse(promquery.Query{Text: "avg(last_over_time(check_rows[3h]) * 1e308)", Start: now, End: now})
		require.NoError(s.t, err)
		var result promquery.Result
		slowly(s, signal.Metrics, func(ctx context.Context, h *Host, sc signal.Scanner) (err error) {
			result, err = promquery.Client{Scanner: sc, Hasher: h.Node().Hasher(), Tenant: "default"}.Evaluate(ctx, statement)
			return err
		})
		require.Contains(s.t, result.Value.String(), "=> 1000")
	})
}

func TestHazard17ABacklogLargerThanMemoryIsWorkedOff(t *testing.T) {
	play(t, func(s *stage) {
		const memory, epochs = 256 << 10, 160
		writer, logs := s.start(ingester), s.books[1]
		for range epochs / check.Slots {
			for slot := range check.Slots {
				s.send(writer, s.batch(slot, logs))
				time.Sleep(2 * time.Second)
			}
			logs = s.Client.NewBook(check.Book{Signal: check.Logs}).ID
		}
		backlog := s.checkpoint().Epoch
		defer s.churn(writer)()

		// The oldest commit comes last, so later ones could take all the memory.
		oldest := s.Obstruct(Hold, func(hop Hop) bool {
			_, seq, isSlot := commit.ParseKey(commit.CommitsFolder, hop.Key)
			return hop.Op == "get" && isSlot && seq == 0
		})
		time.AfterFunc(8*time.Second, oldest.Lift)
		for low, lives := uint64(0), 0; low < backlog; lives++ {
			require.Less(s.t, lives, 4, "the backlog must shrink much faster than it grew")
			spec, registry := querier, prometheus.NewRegistry()
			spec.Memory, spec.Registerer = memory, registry
			h := s.Start(spec)
			for range 150 {
				time.Sleep(200 * time.Millisecond)
				require.Less(s.t, gauge(s.t, registry, "pail_tail_bytes"), float64(memory*3/4), "the tails may have half, and the oldest epoch")
			}
			h.Kill()
			require.Greater(s.t, s.checkpoint().LowWatermark(), low, "a whole life has gone by without progress")
			low = s.checkpoint().LowWatermark()
		}
	})
}

func TestHazard17AnEpochLargerThanMemoryIsFlushed(t *testing.T) {
	play(t, func(s *stage) {
		writer := s.start(ingester)
		frozen := s.Obstruct(Refuse, requests(nil, "put", "catalog/"))
		for slot := range check.Slots {
			s.write(writer, slot)
		}
		frozen.Lift()
		cramped := querier
		cramped.Memory = 8 << 10
		s.Start(cramped)
		s.rest()
	})
}

func TestHazard17ManySuchEpochsTakeACheckpointEach(t *testing.T) {
	const sweptWithin, mergedWithin = 3 * time.Second, 40 * time.Second
	play(t, func(s *stage) {
		writer := s.start(ingester)
		for slot := range check.Slots {
			s.write(writer, slot)
			time.Sleep(2 * compact.CheckpointInterval)
		}
		cramped, epochs, began := querier, s.checkpoint().Epoch, time.Now()
		cramped.Memory = 8 << 10
		s.Start(cramped)
		longestUnswept := meanwhile(func() time.Duration { return s.longestUnswept(mergedWithin) })
		s.until("the epochs are flushed", func() bool {
			cp := s.checkpoint()
			return cp.LowWatermark() == cp.Epoch
		})
		flushed := time.Now()
		s.until("their records and segments are swept", s.hasNoBacklog)
		assert.Less(s.t, time.Since(flushed), sweptWithin)
		assert.Less(s.t, time.Since(began), time.Duration(epochs+4)*compact.CheckpointInterval, "each checkpoint should take one epoch")
		assert.Less(s.t, longestUnswept(), sweptWithin)
		assert.NoError(s.t, s.AtRest())
	})
}

// longestUnswept watches the store for a while, and returns the longest time for which it kept a key that was garbage.
func (s *stage) longestUnswept(watch time.Duration) (longest time.Duration) {
	const step = 200 * time.Millisecond
	kept := map[string]time.Duration{}
	for range watch / step {
		time.Sleep(step)
		cp := s.checkpoint()
		for _, key := range s.Keys("") {
			if !strings.HasPrefix(key, stamp.Folder) && compact.Garbage(cp, key) {
				kept[key] += step
				longest = max(longest, kept[key])
			}
		}
	}
	return longest
}

// hasNoBacklog reports whether every epoch is in blocks, and what the ingesters wrote is swept. Unlike AtRest
// it leaves out blocks and proposals, since merges go on making garbage of those, and may begin at any moment.
func (s *stage) hasNoBacklog() bool {
	cp := s.checkpoint()
	return cp.LowWatermark() == cp.Epoch && !slices.ContainsFunc(s.Keys(""), func(key string) bool {
		id, _, isSlot := commit.ParseKey(commit.CommitsFolder, key)
		lane, listed := cp.Lane(id)
		isProposal := isSlot && listed && lane.Kind == commit.Compaction
		if isProposal || strings.HasPrefix(key, "blocks/") || strings.HasPrefix(key, stamp.Folder) {
			return false
		}
		return compact.Garbage(cp, key) || s.isLeftOver(cp, key)
	})
}

func gauge(t *testing.T, registry *prometheus.Registry, name string) float64 {
	families, err := registry.Gather()
	require.NoError(t, err)
	for _, family := range families {
		if family.GetName() == name {
			return family.GetMetric()[0].GetGauge().GetValue()
		}
	}
	return 0 // the node has not opened the store yet
}
