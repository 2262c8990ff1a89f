package shard

import (
	"bytes"
	"context"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

func TestAReplicaThatFallsBehindStopsSayingThatItServes(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		g.start()
		records := g.reader.HoldGets(commit.CommitsFolder)
		g.write()
		g.Proven(g.snapshot())
		time.Sleep(behindAfter / 2)
		require.Equal(t, []State{Serving}, g.states())
		time.Sleep(behindAfter)
		require.Equal(t, []State{Loading}, g.states())
		records.Release()
		synctest.Wait()
		require.Equal(t, []State{Serving}, g.states())
	})
}

func TestOneScanAtATimeChasesABacklogAndAllAreAnswered(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		g.start()
		records := g.reader.HoldGets(commit.CommitsFolder)
		for range 2 * mostAwaited {
			g.write()
		}
		began := time.Now()
		var scans []func() ([]int64, error)
		for range 20 {
			scans = append(scans, g.meanwhile(g.snapshot()))
		}
		require.Equal(t, len(scans)-1, waitingIn("awaitTurn"))
		records.Release()
		for _, scan := range scans {
			times, err := scan()
			require.NoError(t, err)
			require.Equal(t, upTo(2*mostAwaited), times)
			require.Zero(t, time.Since(began))
		}
	})
}

// waitingIn counts the goroutines that are inside a method of Server.
func waitingIn(method string) int {
	stacks := make([]byte, 16<<20)
	return bytes.Count(stacks[:runtime.Stack(stacks, true)], []byte("(*Server)."+method+"("))
}

func TestOnlyTheGapsOfALoadedReplicaAreUrgent(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		var urgency []bool
		g.config.Fetch = func(ctx context.Context, id commit.ID, want segment.Ranges, urgent bool) (segment.Slice, error) {
			urgency = append(urgency, urgent)
			return g.read(ctx, id, want)
		}
		g.write()
		g.start()
		g.write()
		g.sees(1, 2)
		require.Equal(t, []bool{false, true}, urgency)
	})
}

func TestAScanDoesNotWaitBehindOneWhoseCommitIsStuck(t *testing.T) {
	play(t, func(t *testing.T, g *rig) {
		g.start()
		records := g.reader.HoldGets(commit.CommitsFolder)
		for range mostAwaited {
			g.write()
		}
		g.reader.Refresh()
		earlier := g.snapshot()
		g.writer.Ingest = nil // another lane
		last := g.write()
		stuck := g.reader.HoldGets(last.Key())
		for range mostAwaited {
			g.write()
		}
		onlyTheOther := g.snapshot()
		onlyTheOther.Frontier = commit.NewFrontier(commit.Position{Lane: last.Lane, Next: last.Seq + mostAwaited})
		first, second := g.meanwhile(onlyTheOther), g.meanwhile(earlier)
		began := time.Now()
		records.Release()
		times, err := second()
		require.NoError(t, err)
		require.Equal(t, upTo(mostAwaited), times)
		require.LessOrEqual(t, time.Since(began), turnFor)
		stuck.Release()
		_, err = first()
		require.NoError(t, err)
	})
}
