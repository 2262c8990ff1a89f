package shard

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/signal"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// watchedTail notes what it is told of its first commit.
type watchedTail struct {
	signal.Tail
	fate signal.Fate
}

func (t *watchedTail) Bytes() int64                                              { return 0 }
func (t *watchedTail) Trim(_ context.Context, fate func(signal.Ref) signal.Fate) { t.fate = fate(0) }

// writtenAndFlushed returns a checkpoint with one commit, and one in which that is compacted.
func writtenAndFlushed(t *testing.T) (written, flushed *catalog.Checkpoint) {
	written, _ = catalog.Next(catalog.First(1), 1, []catalog.Sighting{{
		Registration: commit.Registration{Lane: 1}, Position: commit.Position{Lane: 1, Next: 1},
	}}, rand.Uint64)
	flushed, rejected := catalog.Next(written, 1, []catalog.Sighting{{
		Registration: commit.Registration{Lane: 2, Kind: commit.Compaction},
		Records:      []commit.Record{{ID: commit.ID{Lane: 2}, Entries: [][]byte{catalog.Proposal{Keys: keys.All, To: 1}.Encode()}}},
	}}, rand.Uint64)
	require.Empty(t, rejected)
	return written, flushed
}

func TestAReplicaThatIsJustBehindCompactionIsKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		written, flushed := writtenAndFlushed(t)
		h := &replica{keys: keys.All, tail: new(watchedTail), lanes: map[commit.LaneID]*heldLane{}}
		h.begin(newVersion(written, h.kind, h.keys))
		require.True(t, h.adopt(flushed, time.Minute))
		_, _, missing, err := h.pin(flushed.Snapshot())
		require.NoError(t, err)
		require.Equal(t, []commit.ID{{Lane: 1}}, missing, "its blocks do not have the commit, so its tail must")

		time.Sleep(time.Minute)
		require.False(t, h.adopt(flushed, time.Minute))
		require.NoError(t, h.add(commit.ID{Lane: 1}, nil, new(atomic.Int64)))
		require.True(t, h.adopt(flushed, time.Minute))
		require.Same(t, flushed, h.current().cp)
	})
}

func TestHazard16APinnedTailIsNotTrimmed(t *testing.T) {
	written, flushed := writtenAndFlushed(t)
	tail := new(watchedTail)
	h := &replica{keys: keys.All, tail: tail, lanes: map[commit.LaneID]*heldLane{}}
	h.begin(newVersion(written, h.kind, h.keys))
	require.NoError(t, h.add(commit.ID{Lane: 1}, nil, new(atomic.Int64)))

	// The scan's blocks are from before the flush, so it needs the commit in the tail.
	v, _, _, err := h.pin(written.Snapshot())
	require.NoError(t, err)
	require.True(t, h.adopt(flushed, 0))
	h.trim()
	require.Equal(t, signal.Live, tail.fate)

	h.unpin(v)
	h.trim()
	require.Equal(t, signal.Compacted, tail.fate)
}

func TestASnapshotsRetiredLanesMustBeInBlocks(t *testing.T) {
	h := &replica{keys: keys.All, lanes: map[commit.LaneID]*heldLane{}}
	h.begin(newVersion(catalog.First(1), h.kind, h.keys))

	// The frontier leaves out a lane that has retired, of which this replica has never heard.
	v, _, missing, err := h.pin(catalog.Snapshot{Epoch: 1, Floor: 1})
	require.NoError(t, err)
	require.Empty(t, missing)
	require.Nil(t, v, "the scan must wait for a newer checkpoint")
}
