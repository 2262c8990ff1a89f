package ingest

import (
	"context"
	"errors"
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

// stick makes the puts of the records of a writer's lanes hang, and those of their fences.
func (g *gated) stick(lanes []*commit.Lane) {
	before := func(ctx context.Context, key string) error {
		for _, lane := range lanes {
			if strings.HasPrefix(key, commit.CommitsFolder+lane.Lane.String()) {
				<-ctx.Done()
			}
		}
		return ctx.Err()
	}
	g.before.Store(&before)
}

func TestALaneWhoseFenceIsStuckDoesNotKeepAnotherFromOpening(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &gated{Bucket: bucket.NewMemory()}
		client := bucket.NewClient(store, bucket.ClientOptions{})
		life, stop := context.WithCancel(t.Context())
		defer func() { stop(); client.Close(); time.Sleep(time.Minute) }()
		zone := new(testZone)
		for range nextInLine + 2 {
			zone.add(life, client, 100*time.Millisecond, 1<<20)
		}
		last := zone.members[nextInLine+1]
		go last.Run(life)
		writeAlone := func(text string) error {
			last.mu.Lock()
			last.sender.goAlone()
			last.mu.Unlock()
			_, err := last.Write(life, sliceOf(text), false)
			return err
		}
		require.NoError(t, writeAlone("first"))
		time.Sleep(time.Second)
		store.stick(last.Lanes.Live())
		time.Sleep(keepOwnLanes + 2*time.Second)
		require.NoError(t, writeAlone("on a new lane"))
	})
}

func TestLanesThatWereFencedWhileInDoubtAcknowledgeNothing(t *testing.T) {
	run(t, func(t *testing.T, r rig) {
		old := r.Lanes.Live()
		release := r.store.hold("")
		_, err := r.Write(t.Context(), sliceOf("late"), false)
		require.Error(t, err)
		for _, lane := range old {
			_, err := commit.Fence(t.Context(), r.direct, commit.ID{Lane: lane.Lane, Seq: lane.Position().Next})
			require.NoError(t, err)
		}
		time.Sleep(time.Minute)
		release()
		id := r.write("in time")
		for _, lane := range old {
			require.NotEqual(t, lane.Lane, id.Lane)
		}
	})
}

func TestADrainOutlastsAnOutageOfAnyKindAndLength(t *testing.T) {
	for _, prefix := range []string{"", segment.Folder, commit.CommitsFolder} {
		for _, fails := range []bool{false, true} {
			for lasts := time.Second; lasts < 40*time.Second; lasts += 3700 * time.Millisecond {
				run(t, func(t *testing.T, r rig) {
					back := time.Now().Add(lasts)
					outage := func(ctx context.Context, key string) error {
						if !strings.HasPrefix(key, prefix) || time.Now().After(back) {
							return nil
						}
						if !fails {
							<-ctx.Done()
						}
						return errors.New("down")
					}
					r.store.before.Store(&outage)
					_, err := r.Write(t.Context(), sliceOf("owed"), true)
					require.NoError(t, err)
					time.Sleep(lasts / 2)
					ctx, cancel := context.WithDeadline(t.Context(), back.Add(5*time.Second))
					defer cancel()
					require.NoError(t, r.Drain(ctx), "%q, fails: %t, for %s", prefix, fails, lasts)
				})
			}
		}
	}
}
