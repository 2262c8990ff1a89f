package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/logs/logql"
	"pail/internal/signal"
)

// A step of a catch-up takes a part of each lane, so a lane that began late has its lines sent before older ones.
// The tail then remembers no group, and each line was written twice, so all rests on the cursor.
func TestATailWhoseNodeIsKilledInAnUnevenCatchUpGoesOnWithEachLineOnce(t *testing.T) {
	for _, away := range []time.Duration{0, 90 * time.Second} { // for long enough that the rest is flushed and swept
		t.Run(fmt.Sprint("away ", away), func(t *testing.T) {
			play(t, func(s *stage) { tailAcrossAKillInACatchUp(s, away) })
		})
	}
}

func tailAcrossAKillInACatchUp(s *stage, away time.Duration) {
	const half = 30
	unhurried := querier
	unhurried.CompactInterval = time.Hour
	early, late, reader := s.start(ingester), s.start(ingester), s.start(unhurried)
	tail := s.openTail(reader)
	at := time.Now()
	var want []string
	for number := range 2 * half {
		want = append(want, fmt.Sprint(number))
		s.sendTailed([]*Host{early, late}[number/half], number, at)
	}
	for number := range 2 * half {
		s.sendTailed([]*Host{late, early}[number/half], number, at)
	}

	tail.follower = logql.Resume(tail.query, tail.follower.Cursor())
	for !slices.Contains(tail.lines, fmt.Sprint(half)) {
		require.NoError(s.t, tail.poll(reader, signal.Strong))
	}
	require.NotContains(s.t, tail.lines, fmt.Sprint(half-1), "the newer line came first")
	reader.Kill()

	reader = s.start(querier)
	time.Sleep(away)
	s.until("the tail has caught up", func() bool {
		tail.follower = logql.Resume(tail.query, tail.follower.Cursor())
		return tail.poll(reader, signal.Strong) == nil && !tail.follower.Behind()
	})
	require.ElementsMatch(s.t, want, tail.lines)
}
