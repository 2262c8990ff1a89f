package delivery

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/health"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// listener is a query node that takes some time over each commit, and notes when it is told that one has settled.
type listener struct {
	Peers
	takes time.Duration

	mu       sync.Mutex
	had      map[commit.ID]time.Time
	settled  map[commit.ID][]time.Time
	ownCalls int
}

func (l *listener) Announce(_ context.Context, _ commit.Writer, a Announcement) []string {
	l.mu.Lock()
	for _, id := range a.Settled {
		l.settled[id] = append(l.settled[id], time.Now())
	}
	l.had[a.Outline.ID] = time.Now().Add(l.takes)
	l.mu.Unlock()
	time.Sleep(l.takes)
	return nil
}

func (l *listener) Settle(_ context.Context, _ commit.Writer, id commit.ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.settled[id] = append(l.settled[id], time.Now())
	l.ownCalls++
}

func TestOnlyABusyFlusherSettlesWithItsNextAnnouncement(t *testing.T) {
	const commits, recordTakes = 20, 30 * time.Millisecond
	for _, c := range []struct {
		gap, takes, longestWait time.Duration
		ownCalls                int
	}{
		{100 * time.Millisecond, time.Millisecond, rideWithin, 2}, // the first and the last
		{100 * time.Millisecond, 130 * time.Millisecond, rideWithin, 2},
		{rideWithin + time.Millisecond, time.Millisecond, 0, commits},
	} {
		synctest.Test(t, func(t *testing.T) {
			node := &listener{takes: c.takes, had: map[commit.ID]time.Time{}, settled: map[commit.ID][]time.Time{}}
			roster := &catalog.Roster{Members: []catalog.Member{{Writer: commit.Writer{Node: 2}, Query: true}}}
			flusher := New(t.Context(), Config{
				Self: catalog.Member{Writer: commit.Writer{Node: 1}}, Roster: func() *catalog.Roster { return roster },
				Peers: node, Health: health.NewDetector(1, nil, nil),
			})
			for seq := range uint64(commits) {
				flusher.Offer(commit.Record{ID: commit.ID{Lane: 1, Seq: seq}}, segment.Slice{})
				time.Sleep(recordTakes)
				flusher.Committed(commit.Position{Lane: 1, Next: seq + 1})
				time.Sleep(c.gap - recordTakes)
			}
			time.Sleep(time.Second)
			synctest.Wait()
			require.Len(t, node.had, commits)
			for id, had := range node.had {
				require.Len(t, node.settled[id], 1)
				due := had.Add(max(recordTakes-c.takes, 0))
				require.WithinRange(t, node.settled[id][0], due, due.Add(c.longestWait))
			}
			require.Equal(t, c.ownCalls, node.ownCalls)
		})
	}
}
