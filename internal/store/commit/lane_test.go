package commit_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/refusal"
	"pail/internal/store/bucket"
	"pail/internal/store/commit"
	"pail/lab/faults"
)

// rig is one writer, on a bucket whose puts of slots a test can get in the way of.
type rig struct {
	*bucket.Memory
	t      *testing.T
	client *bucket.Client
	lanes  *commit.Lanes
	// aroundPut, unless it is nil, runs in place of each put of a slot.
	aroundPut func(put func() error) error
}

var writer = commit.Writer{Node: 7, Addr: "ingester:9400"}

func withRig(t *testing.T, test func(*testing.T, *rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{Memory: bucket.NewMemory(), t: t}
		r.client = bucket.NewClient(r, bucket.ClientOptions{NoHedging: true})
		defer r.client.Close()
		r.lanes = commit.NewLanes(t.Context(), r.client, writer, rand.Uint64)
		test(t, r)
	})
}

func (r *rig) Put(ctx context.Context, key string, data []byte, cond bucket.Condition) (etag string, err error) {
	put := func() error {
		etag, err = r.Memory.Put(ctx, key, data, cond)
		return err
	}
	if r.aroundPut == nil || !strings.HasPrefix(key, commit.CommitsFolder) {
		err = put()
	} else {
		err = r.aroundPut(put)
	}
	return etag, err
}

func (r *rig) slowPuts(d time.Duration) {
	r.aroundPut = func(put func() error) error {
		time.Sleep(d)
		return put()
	}
}

func (r *rig) open(kind commit.Kind, observer commit.Observer) *commit.Lane {
	lane, err := r.lanes.Open(r.t.Context(), kind, observer)
	require.NoError(r.t, err)
	return lane
}

func (r *rig) commit(lane *commit.Lane, entry string) (commit.ID, error) {
	return lane.Claim().Commit(r.t.Context(), []byte(entry), entry)
}

func (r *rig) slot(lane *commit.Lane, seq uint64) commit.Record {
	rec, err := commit.ReadSlot(r.t.Context(), r.client, commit.ID{Lane: lane.Lane, Seq: seq})
	require.NoError(r.t, err)
	return rec
}

func (r *rig) store(key string, data []byte) {
	_, err := r.Memory.Put(r.t.Context(), key, data, bucket.Condition{})
	require.NoError(r.t, err)
}

func entries(rec commit.Record) (texts []string) {
	for _, e := range rec.Entries {
		texts = append(texts, string(e))
	}
	return texts
}

// diary is an Observer.
type diary struct {
	mu    sync.Mutex
	lines []string
}

func (d *diary) note(format string, args ...any) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.lines = append(d.lines, fmt.Sprintf(format, args...))
}

func (d *diary) Putting(id commit.ID, notes []any) { d.note("putting %d %v", id.Seq, notes) }
func (d *diary) Committed(after commit.Position)   { d.note("at %d", after.Next) }

func TestEntriesThatWaitShareTheNextRecord(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.slowPuts(100 * time.Millisecond)
		var seen diary
		lane := r.open(commit.Ingest, &seen)
		var commits sync.WaitGroup
		for i, entry := range []string{"a", "b", "c"} {
			commits.Go(func() {
				id, err := r.commit(lane, entry)
				assert.NoError(t, err)
				assert.EqualValues(t, min(i, 1), id.Seq)
				assert.Greater(t, lane.Position().Next, id.Seq, "the position holds whatever a caller was told of")
			})
			time.Sleep(10 * time.Millisecond)
		}
		claims, putting := lane.Backlog()
		assert.Equal(t, 2, claims)
		assert.Equal(t, 30*time.Millisecond, putting)
		commits.Wait()
		synctest.Wait()

		assert.Equal(t, []string{"b", "c"}, entries(r.slot(lane, 1)))
		assert.Equal(t, []string{"putting 0 [a]", "at 1", "putting 1 [b c]", "at 2"}, seen.lines)
		claims, putting = lane.Backlog()
		assert.Zero(t, claims)
		assert.Zero(t, putting)
	})
}

func TestARecordIsNotDoneWithTheNumbersOfAnOpenClaim(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		lane := r.open(commit.Ingest, nil)
		require.Zero(t, lane.Claim().Number())
		first, err := r.commit(lane, "while 0 is claimed")
		require.NoError(t, err)
		assert.Zero(t, r.slot(lane, first.Seq).Done)

		lane = r.open(commit.Ingest, nil)
		abandoned := lane.Claim()
		abandoned.Number()
		abandoned.Number()
		slow := lane.Claim()
		require.EqualValues(t, 2, slow.Number())
		abandoned.Abandon()
		_, err = r.commit(lane, "while 2 is claimed")
		require.NoError(t, err)
		assert.EqualValues(t, 2, lane.Position().Done)

		_, err = slow.Commit(t.Context(), []byte("2"), nil)
		require.NoError(t, err)
		assert.EqualValues(t, 3, lane.Position().Done)
	})
}

func TestAPutWhoseReplyIsLostCommitsOnce(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.aroundPut = func(put func() error) error {
			if err := put(); err != nil {
				return err
			}
			return errors.New("the connection was reset")
		}
		lane := r.open(commit.Ingest, nil)
		for seq := range uint64(3) {
			id, err := r.commit(lane, fmt.Sprint(seq))
			require.NoError(t, err)
			assert.Equal(t, seq, id.Seq)
			assert.Equal(t, []string{fmt.Sprint(seq)}, entries(r.slot(lane, seq)))
		}
	})
}

func TestAConflictOverAnEmptySlotIsNoAnswer(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		conflicts := 3
		r.aroundPut = func(put func() error) error {
			if conflicts == 0 {
				return put()
			}
			conflicts--
			return bucket.ErrConflict
		}
		lane := r.open(commit.Ingest, nil)
		_, err := r.commit(lane, "a")
		require.NoError(t, err)
		assert.Equal(t, []string{"a"}, entries(r.slot(lane, 0)))
	})
}

func TestALaneEndsAtASlotThatItDoesNotWin(t *testing.T) {
	for why, held := range map[string]func(commit.ID) []byte{
		"it was fenced":             func(id commit.ID) []byte { return commit.Record{ID: id, Fence: true}.Encode() },
		"a repair gave up the slot": func(id commit.ID) []byte { return commit.Record{ID: id}.Encode() },
		"is damaged":                func(commit.ID) []byte { return []byte("noise") },
		"a repair filled the slot": func(id commit.ID) []byte {
			return commit.Record{ID: id, Entries: [][]byte{[]byte("another upload")}}.Encode()
		},
	} {
		withRig(t, func(t *testing.T, r *rig) {
			var seen diary
			lane := r.open(commit.Ingest, &seen)
			slot := commit.ID{Lane: lane.Lane}
			r.store(slot.Key(), held(slot))
			r.slowPuts(time.Second)
			var commits sync.WaitGroup
			for _, entry := range []string{"in flight", "queued"} {
				commits.Go(func() {
					_, err := r.commit(lane, entry)
					assert.ErrorIs(t, err, commit.ErrLaneOver)
					assert.ErrorContains(t, err, why)
				})
				synctest.Wait()
			}
			commits.Wait()
			_, err := r.commit(lane, "later")
			assert.ErrorIs(t, err, commit.ErrLaneOver)
			assert.Equal(t, []string{"putting 0 [in flight]"}, seen.lines)
			assert.Zero(t, lane.Position().Next)
			assert.Empty(t, r.lanes.Live())
		})
	}
}

func TestACallerThatGivesUpLeavesNoSlotInDoubt(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.slowPuts(time.Second)
		lane := r.open(commit.Ingest, nil)
		for _, entry := range []string{"in flight", "only queued"} {
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			_, err := lane.Claim().Commit(ctx, []byte(entry), nil)
			cancel()
			require.ErrorIs(t, err, context.DeadlineExceeded)
		}
		id, err := r.commit(lane, "next")
		require.NoError(t, err)
		assert.Equal(t, []string{"in flight"}, entries(r.slot(lane, 0)))
		assert.Equal(t, []string{"next"}, entries(r.slot(lane, id.Seq)))
	})
}

func TestClosingFencesEveryLaneAtItsEnd(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		ingest := r.open(commit.Ingest, nil)
		compaction := r.open(commit.Compaction, nil)
		id, err := r.commit(ingest, "a")
		require.NoError(t, err)
		assert.Equal(t, commit.Frontier{{Lane: ingest.Lane, Next: 1}}, r.lanes.Positions(commit.Ingest))
		assert.Len(t, r.lanes.Positions(commit.Ingest, commit.Compaction), 2)

		fenced, err := commit.Fence(t.Context(), r.client, id)
		require.NoError(t, err)
		assert.False(t, fenced, "the record was there first")

		require.NoError(t, r.lanes.Close(t.Context()))
		assert.True(t, r.slot(ingest, 1).Fence)
		assert.True(t, r.slot(compaction, 0).Fence)
		assert.Empty(t, r.lanes.Positions(commit.Ingest, commit.Compaction))
	})
}

func TestARegistrationNamesItsWriterAndItsOwnLane(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		lane := r.open(commit.Compaction, nil)
		reg, err := commit.ReadRegistration(t.Context(), r.client, lane.Lane)
		require.NoError(t, err)
		assert.Equal(t, commit.Registration{Lane: lane.Lane, Kind: commit.Compaction, Writer: writer}, reg)
		parsed, _, ok := commit.ParseKey(commit.LanesFolder, lane.Lane.Key())
		assert.True(t, ok)
		assert.Equal(t, lane.Lane, parsed)

		other := lane.Lane + 1
		_, err = commit.ReadRegistration(t.Context(), r.client, other)
		assert.ErrorIs(t, err, bucket.ErrNotFound)
		_, err = commit.ReadSlot(t.Context(), r.client, commit.ID{Lane: other})
		assert.ErrorIs(t, err, bucket.ErrNotFound)

		object, err := r.Get(t.Context(), lane.Lane.Key(), bucket.GetOptions{})
		require.NoError(t, err)
		r.store(other.Key(), object.Data)
		_, err = commit.ReadRegistration(t.Context(), r.client, other)
		assert.Equal(t, refusal.Damaged, refusal.Of(err))
		flaw, ok := errors.AsType[commit.Flaw](err)
		require.True(t, ok)
		assert.Equal(t, other.Key(), flaw.Key)
	})
}

// Puts are lost, stall, collide and land late, while a rival tries to fence the lane.
func TestEveryAcknowledgedEntryIsBeforeTheFenceExactlyOnce(t *testing.T) {
	for seed := range uint64(40) {
		withRig(t, func(t *testing.T, r *rig) {
			client := bucket.NewClient(faults.Wrap(r.Memory, faults.NewModel(faults.Hostile, seed)), bucket.ClientOptions{Seed: seed})
			defer client.Close()
			lane, err := commit.NewLanes(t.Context(), client, writer, rand.Uint64).Open(t.Context(), commit.Ingest, nil)
			require.NoError(t, err)
			var acknowledged sync.Map
			var writers sync.WaitGroup
			for w := range 4 {
				writers.Go(func() {
					for i := 0; !lane.Over(); i++ {
						claim := lane.Claim()
						claim.Copies = 1 + w%2
						entry := fmt.Sprint(w, "/", i)
						if id, err := claim.Commit(t.Context(), []byte(entry), nil); err == nil {
							acknowledged.Store(entry, id.Seq)
						}
					}
				})
			}
			time.Sleep(10 * time.Second)
			for fenced := false; !fenced; {
				fenced, err = commit.Fence(t.Context(), client, commit.ID{Lane: lane.Lane, Seq: lane.Position().Next})
				require.NoError(t, err)
			}
			writers.Wait()
			time.Sleep(5 * time.Minute) // for the late puts

			end := lane.Position().Next
			require.NotZero(t, end)
			require.True(t, r.slot(lane, end).Fence)
			for seq := range end {
				for _, entry := range entries(r.slot(lane, seq)) {
					told, _ := acknowledged.LoadAndDelete(entry)
					require.Equal(t, seq, told, entry)
				}
			}
			for entry := range acknowledged.Range {
				t.Errorf("%s was acknowledged, and is in no record", entry)
			}
			beyond, err := r.List(t.Context(), commit.CommitsFolder, commit.ID{Lane: lane.Lane, Seq: end}.Key())
			require.NoError(t, err)
			require.Empty(t, beyond.Entries)
		})
	}
}
