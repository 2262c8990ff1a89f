package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/store/block"
	"pail/internal/store/commit"
)

// loseSettledRecord has an ingester commit a line, tell the query nodes, and die. The record vanishes before a checkpoint has counted it.
func loseSettledRecord(s *stage) {
	s.ExpectDamage()
	writer := s.start(ingester)
	s.lanesOf(writer)
	time.Sleep(10 * time.Second)
	defer s.Obstruct(Refuse, requests(nil, "put", "catalog/")).Lift()
	time.Sleep(500 * time.Millisecond)
	require.Empty(s.t, s.Keys(commit.CommitsFolder))
	require.True(s.t, bucketPush(s, writer, "last"))
	time.Sleep(200 * time.Millisecond)
	writer.Kill()
	s.erase(s.Keys(commit.CommitsFolder)...)
}

func TestADeadWritersLastRecordThatVanishesIsNotMissedIfItsPeersHadHeardOfIt(t *testing.T) {
	for name, first := range map[string]Spec{"a query node leads": querier, "an ingester leads": ingester} {
		t.Run(name, func(t *testing.T) {
			playDamaged(t, func(s *stage) {
				s.start(first)
				reader := s.start(querier)
				loseSettledRecord(s)

				for range 20 {
					if lines, exchange := bucketLines(s, reader); exchange.OK() {
						require.Equal(t, []string{"last"}, lines)
					}
					time.Sleep(5 * time.Second)
				}
				lines, exchange := bucketLines(s, s.start(querier))
				require.Equal(t, []string{"last"}, lines, exchange.Text)
			})
		})
	}
}

// The only node that had the rows is gone before it has flushed them, so they must come from the segment.
func TestAVanishedLastRecordThatWasCountedOnAPeersWordIsRefusedUntilItIsRepaired(t *testing.T) {
	playDamaged(t, func(s *stage) {
		s.start(ingester)
		reader := s.start(querier)
		defer s.Obstruct(Refuse, requests(reader, "put", block.Folder)).Lift()
		loseSettledRecord(s)
		time.Sleep(20 * time.Second)
		reader.Kill()

		reader = s.Start(querier)
		for range 10 {
			time.Sleep(5 * time.Second)
			if lines, exchange := bucketLines(s, reader); exchange.OK() {
				require.Equal(t, []string{"last"}, lines)
			}
		}
		require.Error(t, s.Fsck())
		s.repair()
		time.Sleep(30 * time.Second)
		lines, exchange := bucketLines(s, reader)
		require.Equal(t, []string{"last"}, lines, exchange.Text)
		require.NoError(t, s.Fsck())
	})
}
