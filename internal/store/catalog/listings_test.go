package catalog_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/lab/faults"
)

// editedListings is a bucket whose listings pass through a function.
type editedListings struct {
	bucket.Bucket
	edit func(prefix, after string, entries []bucket.Entry) []bucket.Entry
}

func (b editedListings) List(ctx context.Context, prefix, after string) (bucket.Page, error) {
	page, err := b.Bucket.List(ctx, prefix, after)
	page.Entries = b.edit(prefix, after, page.Entries)
	return page, err
}

// openWithListings returns the catalog of a node that gets its listings through edit.
func (r *rig) openWithListings(edit func(prefix, after string, entries []bucket.Entry) []bucket.Entry) *catalog.Catalog {
	client := bucket.NewClient(editedListings{r.Memory, edit}, bucket.ClientOptions{NoHedging: true})
	r.t.Cleanup(client.Close)
	c, err := catalog.Open(r.ctx, client)
	require.NoError(r.t, err)
	return c
}

// requireExactSurvey checks that a survey finds each lane's true end, and no other lane.
func requireExactSurvey(t *testing.T, c *catalog.Catalog, lanes []*commit.Lane) {
	t.Helper()
	_, sightings, err := (&catalog.Survey{Catalog: c}).Run(t.Context(), commit.Ingest)
	require.NoError(t, err)
	want, got := map[commit.LaneID]uint64{}, map[commit.LaneID]uint64{}
	for _, lane := range lanes {
		want[lane.Lane] = lane.Position().Next
	}
	for _, s := range sightings {
		got[s.Lane] = s.Position.Next
	}
	require.Equal(t, want, got)
	require.NoError(t, c.Damage())
}

func TestNoDamagedListingMisleadsASurvey(t *testing.T) {
	for seed := range uint64(40) {
		withRig(t, func(t *testing.T, r *rig) {
			r.lanes.Enrol = r.catalog.Enrol
			random, chance := rand.New(rand.NewPCG(seed, 0)), rand.New(rand.NewPCG(seed, 1))
			var mu sync.Mutex
			damaged := map[string]bool{}
			reader := r.openWithListings(func(prefix, after string, entries []bucket.Entry) []bucket.Entry {
				mu.Lock()
				defer mu.Unlock()
				if damaged[prefix+after] = !damaged[prefix+after]; damaged[prefix+after] {
					return faults.DamageListing(prefix, after, entries, chance)
				}
				return entries
			})
			var lanes []*commit.Lane
			for range 20 {
				if len(lanes) == 0 || random.IntN(5) == 0 {
					lanes = append(lanes, r.lane(commit.Ingest))
				}
				for _, lane := range lanes {
					r.write(lane, 1+random.IntN(12))
				}
				switch random.IntN(4) {
				case 0:
					r.checkpoint()
				case 1:
					time.Sleep(time.Minute) // so that the reader holds the checkpoint against the slots
				}
				requireExactSurvey(t, reader, lanes)
			}
		})
	}
}

func TestASurveyNeedsNoListingAtAll(t *testing.T) {
	for name, edit := range map[string]func(first, now []bucket.Entry) []bucket.Entry{
		"empty": func(_, _ []bucket.Entry) []bucket.Entry { return nil },
		"without new keys": func(first, now []bucket.Entry) []bucket.Entry {
			return slices.DeleteFunc(slices.Clone(now), func(e bucket.Entry) bool {
				return !slices.ContainsFunc(first, func(old bucket.Entry) bool { return old.Key == e.Key })
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(t *testing.T, r *rig) {
				r.lanes.Enrol = r.catalog.Enrol
				var first sync.Map
				reader := r.openWithListings(func(prefix, after string, entries []bucket.Entry) []bucket.Entry {
					old, _ := first.LoadOrStore(prefix+after, entries)
					return edit(old.([]bucket.Entry), entries)
				})
				var lanes []*commit.Lane
				for i, commits := range []int{1, 2, 3, 1500, 7, 64} {
					lanes = append(lanes, r.lane(commit.Ingest))
					r.write(lanes[i], commits)
					r.write(lanes[0], 5)
					requireExactSurvey(t, reader, lanes)
					if i%2 == 1 {
						r.checkpoint()
					}
				}
			})
		})
	}
}

func TestASlotThatIsOnlyListedNeitherStopsAFenceNorIsDamage(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		lane := r.lane(commit.Ingest)
		r.write(lane, 3)
		r.checkpoint()
		leader := r.openWithListings(func(prefix, _ string, entries []bucket.Entry) []bucket.Entry {
			if !strings.HasPrefix(prefix, commit.CommitsFolder) {
				return entries
			}
			return append(entries, bucket.Entry{Key: commit.ID{Lane: lane.Lane, Seq: 1 << 32}.Key()})
		})
		_, err := leader.Audit(r.ctx)
		require.NoError(t, err)
		won, err := leader.Fence(r.ctx, commit.ID{Lane: lane.Lane, Seq: 3})
		require.NoError(t, err)
		require.True(t, won)
	})
}

func TestASegmentThatIsOnlyListedMakesNoLane(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		const id commit.LaneID = 77
		require.NoError(t, r.catalog.RegisterOrphans(r.ctx, []bucket.Entry{{Key: commit.ObjectKey("segments/", id, 0)}}, time.Now()))
		_, err := commit.ReadEitherRegistration(r.ctx, r.client, id)
		require.ErrorIs(t, err, bucket.ErrNotFound)
	})
}

func TestAKeyThatIsOnlyListedDoesNotPutAnEmptyBucketInUse(t *testing.T) {
	client := bucket.NewClient(editedListings{bucket.NewMemory(), func(prefix, _ string, _ []bucket.Entry) []bucket.Entry {
		return []bucket.Entry{{Key: commit.ObjectKey(prefix, 1, 0)}}
	}}, bucket.ClientOptions{})
	defer client.Close()
	require.NoError(t, catalog.Create(t.Context(), client, rand.Uint64))
}

func TestAListingThatIsCutShortHidesNoLaneThatMissedTheRoll(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		var cut atomic.Bool
		reader := r.openWithListings(func(prefix, _ string, entries []bucket.Entry) []bucket.Entry {
			if prefix == commit.RegistrationsPrefix && cut.Swap(false) {
				return nil
			}
			return entries
		})
		lane := r.lane(commit.Ingest)
		r.write(lane, 3)
		cut.Store(true)
		requireExactSurvey(t, reader, []*commit.Lane{lane})
	})
}

func TestNoListingGetsAFenceIntoTheSlotOfALostRecord(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		lane := r.lane(commit.Ingest)
		r.write(lane, 3)
		r.checkpoint()
		r.write(lane, 3)
		leader := r.openWithListings(func(_, _ string, _ []bucket.Entry) []bucket.Entry { return nil })
		lost := commit.ID{Lane: lane.Lane, Seq: 3}
		r.remove(lost.Key())
		won, _ := leader.Fence(r.ctx, lost) // which may say that the store is damaged
		require.False(t, won)
		_, err := commit.ReadSlot(r.ctx, r.client, lost)
		require.ErrorIs(t, err, bucket.ErrNotFound)
	})
}
