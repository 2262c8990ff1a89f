package ingest

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/store/bucket"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

func (r rig) registered() int {
	lanes, err := r.direct.ListAll(r.t.Context(), commit.LanesFolder, "")
	require.NoError(r.t, err)
	return len(lanes)
}

func TestCommitsThatTimeOutLeaveNoLanesBehind(t *testing.T) {
	run(t, func(t *testing.T, r rig) {
		release := r.store.hold(segment.Folder)
		for range 5 {
			_, err := r.Write(t.Context(), sliceOf("late"), false)
			require.Error(t, err)
			time.Sleep(2 * time.Second)
		}
		release()
		r.write("in time")
		require.Equal(t, 2, r.registered())
	})
}

func TestLanesWhoseRecordsAreBothStuckAreReplaced(t *testing.T) {
	run(t, func(t *testing.T, r rig) {
		lanes, _ := r.lanes.get()
		stuck := func(ctx context.Context, key string) error {
			for _, lane := range lanes {
				if strings.HasPrefix(key, commit.CommitsFolder+lane.Lane.String()) {
					<-ctx.Done()
				}
			}
			return ctx.Err()
		}
		r.store.before.Store(&stuck)
		_, err := r.Write(t.Context(), sliceOf("stuck"), false)
		require.Error(t, err)
		time.Sleep(2 * resumeWithin)
		r.write("on a new lane")
	})
}

func TestAnIngesterThatFlushedAloneSoonClosesItsLanes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := bucket.NewClient(bucket.NewMemory(), bucket.ClientOptions{})
		life, stop := context.WithCancel(t.Context())
		defer func() { stop(); client.Close(); time.Sleep(time.Minute) }()
		zone := new(testZone)
		for range nextInLine + 2 {
			zone.add(life, client, 100*time.Millisecond, 1<<20)
		}
		last := zone.members[nextInLine+1]
		go last.Run(life)
		last.mu.Lock()
		last.sender.goAlone()
		last.mu.Unlock()

		_, err := last.Write(life, sliceOf("alone"), false)
		require.NoError(t, err)
		require.NotEmpty(t, last.Lanes.Live())
		time.Sleep(keepOwnLanes + 2*time.Second)
		require.Empty(t, last.Lanes.Live())
	})
}
