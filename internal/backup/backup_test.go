package backup_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/access"
	"pail/internal/backup"
	"pail/internal/base/keys"
	"pail/internal/base/round"
	"pail/internal/base/wire"
	"pail/internal/compact/compacttest"
	"pail/internal/store/block"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
	"pail/internal/store/stamp"
	"pail/lab/faults"
)

func TestABackupHasEveryAcknowledgedWriteAndLeavesTheStoreAlone(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.fill()
		for range 60 { // enough epochs for a page
			r.write()
			r.Checkpoint()
		}
		r.Flush() // which no checkpoint has judged
		want := r.write()
		before := contents(r.Node)
		require.NotEmpty(t, r.Keys(catalog.PagesFolder))
		r.backUp(backup.Options{})
		assert.Equal(t, before, contents(r.Node))
		r.write()

		restored := r.restore(backup.RestoreOptions{})
		assert.Equal(t, want, restored.Rows())
		assert.NotEqual(t, r.Catalog.ID, restored.Catalog.ID)
		assert.Equal(t, r.Catalog.Secret, restored.Catalog.Secret)

		restored.Write(r.written[len(want)])
		restored.Compact()
		restored.Sweep()
		assert.Equal(t, r.written, r.open(restored).Rows())
		assert.Empty(t, restored.Keys(segment.Folder))
	})
}

func TestABackupCopiesOnlyWhatTheLastOneLacks(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.fill()
		first := r.backUp(backup.Options{})
		assert.Equal(t, first.Size, first.Copied)
		assert.Zero(t, r.backUp(backup.Options{}).Copied)
		r.write()
		assert.Equal(t, 2, r.backUp(backup.Options{}).Copied.Objects, "a segment and its record")
	})
}

// overtaking returns a way to the store on which compaction sweeps the next few objects of a folder just before they are read.
func (r *rig) overtaking(folder string, times int64) *compacttest.Node {
	var left atomic.Int64
	left.Store(times)
	turn := make(chan struct{}, 1)
	return r.connect(watched{r.Bucket, func(op, key string) {
		turn <- struct{}{}
		defer func() { <-turn }()
		if strings.HasPrefix(key, folder) && len(r.Keys(key)) > 0 && left.Add(-1) >= 0 {
			r.Compact()
			r.Propose(catalog.Proposal{Kind: compacttest.Kind, Keys: keys.All, Inputs: r.Blocks()}, r.written)
			require.Empty(r.t, r.Checkpoint())
			r.Sweep()
			r.write()
		}
	}})
}

func TestABackupGoesOnWhenCompactionSweepsWhatItIsAboutToCopy(t *testing.T) {
	for _, folder := range []string{segment.Folder, block.Folder} {
		withRig(t, func(t *testing.T, r *rig) {
			r.fill()
			rounds := 0
			_, err := r.tryBackUp(t.Context(), r.overtaking(folder, 3), r.backups, backup.Options{Progress: func(p backup.Progress) { rounds = p.Round }})
			require.NoError(t, err)
			assert.Equal(t, 4, rounds)
			assert.Equal(t, r.written, r.restore(backup.RestoreOptions{}).Rows())
		})
	}
}

func TestABackupThatCannotKeepUpSaysSo(t *testing.T) {
	for _, folder := range []string{segment.Folder, block.Folder} {
		withRig(t, func(t *testing.T, r *rig) {
			r.fill()
			var said string
			tell := func(p backup.Progress) { said += p.String() + "\n" }
			_, err := r.tryBackUp(t.Context(), r.overtaking(folder, 1000), r.backups, backup.Options{Progress: tell})
			require.ErrorIs(t, err, backup.ErrOutrun)
			assert.Contains(t, said, "It is not keeping up with compaction, and gives up after 4 more rounds")
			_, err = r.tryRestore(t.Context(), r.empty(), backup.RestoreOptions{})
			assert.ErrorIs(t, err, backup.ErrNoBackup)
		})
	}
}

// Far from the bucket, each read of the checkpoint shows that compaction has passed what the survey has just found.
func TestABackupWhoseSurveyIsOutrunSaysSo(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.fill()
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		turn := make(chan struct{}, 1)
		far := r.connect(watched{r.Bucket, func(_, key string) {
			turn <- struct{}{}
			defer func() { <-turn }()
			if key == catalog.CheckpointKey && ctx.Err() == nil {
				r.churn()
			}
		}})
		_, err := r.tryBackUp(ctx, far, r.backups, backup.Options{})
		cancel()
		time.Sleep(time.Minute) // for the reads that lost their races
		require.ErrorIs(t, err, backup.ErrOutrun)
	})
}

func TestABackupThatNeverReadsTheCatalogInTimeSaysSo(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.fill()
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		var begun atomic.Bool
		far := r.connect(watched{r.Bucket, func(_, key string) {
			if key == catalog.CheckpointKey && begun.Load() {
				time.Sleep(time.Minute)
			}
		}})
		_, err := r.tryBackUp(ctx, far, r.backups, backup.Options{Progress: func(backup.Progress) { begun.Store(true) }})
		time.Sleep(2 * time.Minute)
		require.ErrorIs(t, err, backup.ErrOutrun)
	})
}

func TestNoBackupIsMadeOfADamagedObject(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.fill()
		r.Checkpoint()
		last := commit.ID{Lane: r.Ingest.Lane}.Key()
		for _, key := range append(append(r.Keys(block.Folder), r.Keys(segment.Folder)...), last) {
			sound := r.Object(key)
			spoil := []func(){func() { erase(t, r.Node, key) }, func() { r.Plant(key, sound[:len(sound)-1]) }}
			for _, at := range []int{0, len(sound) / 2, len(sound) - 1} {
				spoil = append(spoil, func() {
					flipped := slices.Clone(sound)
					flipped[at] ^= 1
					r.Plant(key, flipped)
				})
			}
			for _, damage := range spoil {
				damage()
				to := r.empty()
				_, err := r.tryBackUp(t.Context(), r.Node, to, backup.Options{})
				require.ErrorContains(t, err, key)
				require.ErrorContains(t, err, "pail repair")
				require.Empty(t, to.Keys("manifests/"))
			}
			r.Plant(key, sound)
		}
	})
}

func TestABackupThatIsKilledAnywhereSpoilsNoEarlierOneAndGoesOn(t *testing.T) {
	for changes, finished := int64(0), false; !finished; changes++ {
		withRig(t, func(t *testing.T, r *rig) {
			earlier := r.fill()
			r.backUp(backup.Options{})
			later := r.fill()
			ctx, to := r.killedAfter(changes, r.backups)
			_, _ = r.tryBackUp(ctx, r.Node, to, backup.Options{KeepLast: 1})
			finished = ctx.Err() == nil
			require.Contains(t, [][]compacttest.Row{earlier, later}, r.restore(backup.RestoreOptions{}).Rows())

			left := len(r.backups.Keys("objects/0000000000000002/"))
			again := r.backUp(backup.Options{KeepLast: 1})
			require.Equal(t, later, r.restore(backup.RestoreOptions{}).Rows())
			require.LessOrEqual(t, again.Copied.Objects, again.Size.Objects-left)
			require.Len(t, r.backups.Keys("objects/"), again.Size.Objects)
			require.Len(t, r.backups.Keys("manifests/"), 1)
		})
	}
}

func TestEachKeptBackupRestoresAndTheOthersAreDropped(t *testing.T) {
	for kept, opt := range map[int]backup.Options{
		8: {}, 3: {KeepLast: 3}, 2: {KeepFor: 90 * time.Minute}, 4: {KeepLast: 2, KeepFor: 200 * time.Minute}, 5: {KeepLast: 5, KeepFor: time.Minute},
	} {
		withRig(t, func(t *testing.T, r *rig) {
			var points []backup.Point
			var rows [][]compacttest.Row
			for range 8 {
				time.Sleep(time.Hour)
				rows = append(rows, r.fill())
				points = append(points, r.backUp(opt).Backup)
			}
			for i, point := range points {
				if i < len(points)-kept {
					_, err := r.tryRestore(t.Context(), r.empty(), backup.RestoreOptions{At: point.Time})
					require.ErrorIs(t, err, backup.ErrNoBackup)
					continue
				}
				for _, at := range []time.Time{point.Time, point.Time.Add(time.Hour)} {
					require.Equal(t, rows[i], r.restore(backup.RestoreOptions{At: at}).Rows())
				}
			}
			require.Len(t, r.backups.Keys("manifests/"), kept)
			require.Len(t, keysWith(r.backups, segment.Folder), 2*kept)
		})
	}
}

func TestABackupThatWasPausedBeforeItsManifestDoesNotRelyOnWhatRivalsHaveDropped(t *testing.T) {
	for rivals := 1; rivals <= 3; rivals++ {
		withRig(t, func(t *testing.T, r *rig) {
			r.fill()
			r.backUp(backup.Options{})
			r.write()
			slow := r.connect(r.backups.Bucket)
			hold := slow.HoldPuts("manifests/")
			var paused round.Group
			var result *backup.Result
			paused.Go(func() (err error) {
				result, err = r.tryBackUp(t.Context(), r.connect(r.Bucket), slow, backup.Options{KeepLast: 1})
				return err
			})
			hold.Reached()
			for range rivals {
				r.fill()
				r.backUp(backup.Options{KeepLast: 1})
			}
			hold.Release()
			require.NoError(t, paused.Wait())
			assert.Equal(t, r.written, r.restore(backup.RestoreOptions{At: result.Backup.Time}).Rows())
			assert.Len(t, r.backups.Keys("objects/"), result.Size.Objects)
		})
	}
}

func TestDeletionsThatLandLateTakeNothingFromLaterBackups(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.fill()
		r.backUp(backup.Options{})
		r.fill()
		reached, released := make(chan struct{}), make(chan struct{})
		slow := r.connect(watched{r.backups.Bucket, func(op, _ string) {
			if op == "delete" {
				close(reached)
				<-released
			}
		}})
		var paused round.Group
		paused.Go(func() error {
			_, err := r.tryBackUp(t.Context(), r.connect(r.Bucket), slow, backup.Options{KeepLast: 1})
			return err
		})
		<-reached
		r.fill()
		r.backUp(backup.Options{})
		close(released)
		require.NoError(t, paused.Wait())
		assert.Equal(t, r.written, r.restore(backup.RestoreOptions{}).Rows())
	})
}

func TestTheNextBackupIsWholeThoughTheLastHasBeenDamaged(t *testing.T) {
	for _, part := range []string{block.Folder, segment.Folder, commit.CommitsFolder, "manifests/"} {
		for _, verify := range []bool{false, true} {
			withRig(t, func(t *testing.T, r *rig) {
				want := r.fill()
				r.backUp(backup.Options{})
				r.backUp(backup.Options{})
				victim := slices.Max(keysWith(r.backups, part))
				if verify || part == "manifests/" {
					flip(r.backups, victim)
				} else {
					erase(t, r.backups, victim)
				}
				result := r.backUp(backup.Options{Verify: verify, KeepLast: 2})
				assert.NotEmpty(t, result.Notes)
				assert.Less(t, result.Copied.Objects, 3)
				assert.Equal(t, want, r.restore(backup.RestoreOptions{}).Rows())
				assert.Empty(t, r.backUp(backup.Options{Verify: true}).Notes)
			})
		}
	}
}

func TestADestinationTakesOnlyOneStoresBackups(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.fill()
		r.backUp(backup.Options{})
		cluttered := r.empty()
		cluttered.Plant("notes.txt", []byte("mine"))
		restored := r.restore(backup.RestoreOptions{})
		for why, pair := range map[string][2]*compacttest.Node{
			"it holds a store":    {r.Node, restored},
			"it holds notes.txt":  {r.Node, cluttered},
			"a prefix of its own": {restored, r.backups},
		} {
			before := contents(pair[1])
			_, err := r.tryBackUp(t.Context(), pair[0], pair[1], backup.Options{})
			require.ErrorContains(t, err, why)
			require.Equal(t, before, contents(pair[1]))
		}
		require.ErrorIs(t, r.backups.Join(), catalog.ErrClaimed)
	})
}

func TestABlockOfSeveralPartsIsCopiedWholeOrNotAtAll(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		for key := range uint64(200) {
			r.written = append(r.written, compacttest.Row{Tenant: strings.Repeat("t", 100<<10), Key: key})
		}
		r.Write(r.written...)
		r.Compact()
		key := r.Blocks()[0].Key()
		sound := r.Object(key)
		require.Greater(t, len(sound), 16<<20)

		flip(r.Node, key)
		_, err := r.tryBackUp(t.Context(), r.Node, r.backups, backup.Options{})
		require.ErrorContains(t, err, key)
		require.Empty(t, keysWith(r.backups, block.Folder))
		r.Plant(key, sound)
		r.backUp(backup.Options{})
		require.Empty(t, r.backUp(backup.Options{Verify: true}).Notes)
		require.True(t, bytes.Equal(sound, r.restore(backup.RestoreOptions{}).Object(key)))
	})
}

// misListing is a bucket that damages one of its listings.
type misListing struct {
	bucket.Bucket
	left *atomic.Int64
	seed uint64
}

func (m misListing) List(ctx context.Context, prefix, after string) (bucket.Page, error) {
	page, err := m.Bucket.List(ctx, prefix, after)
	if m.left.Add(-1) == 0 {
		page.Entries = faults.DamageListing(prefix, after, page.Entries, rand.New(rand.NewPCG(m.seed, 1)))
	}
	return page, err
}

func TestOneDamagedListingSpoilsNoBackupOrRestore(t *testing.T) {
	for seed := range uint64(6) {
		for nth, met := int64(1), true; met; nth++ {
			withRig(t, func(t *testing.T, r *rig) {
				var left atomic.Int64
				left.Store(nth)
				r.fill()
				r.backUp(backup.Options{})
				want := r.fill()
				r.backups = r.connect(misListing{r.backups.Bucket, &left, seed})
				result, err := r.tryBackUp(t.Context(), r.connect(misListing{r.Bucket, &left, seed}), r.backups, backup.Options{KeepLast: 1})
				require.NoError(t, err, "seed %d, listing %d", seed, nth)
				require.Empty(t, result.Notes)
				to := r.empty()
				_, err = r.tryRestore(t.Context(), r.connect(misListing{to.Bucket, &left, seed}), backup.RestoreOptions{})
				require.NoError(t, err, "seed %d, listing %d", seed, nth)
				met = left.Load() <= 0
				require.Equal(t, want, r.open(to).Rows())
			})
		}
	}
}

func TestAStoreThatWasRolledBackDropsNoBackupOfWhatItHasLost(t *testing.T) {
	for _, checkpointsSince := range []int{0, 20} {
		withRig(t, func(t *testing.T, r *rig) {
			r.fill()
			rolledBack := r.empty()
			for key, object := range contents(r.Node) {
				rolledBack.Plant(key, []byte(object))
			}
			rows := r.fill()
			r.backUp(backup.Options{})
			require.NoError(t, rolledBack.Join())
			for range checkpointsSince {
				rolledBack.Write(rows[0])
				rolledBack.Checkpoint()
			}

			_, err := r.tryBackUp(t.Context(), rolledBack, r.backups, backup.Options{KeepLast: 1})
			require.ErrorContains(t, err, "rolled back")
			require.Equal(t, rows, r.restore(backup.RestoreOptions{}).Rows())
		})
	}
}

// Each rig's clock begins at the same time, so the second is one whose clock has been put right.
func TestABackupByAClockFarAheadDropsNoOtherAndMisdatesNoLaterOne(t *testing.T) {
	week := backup.Options{KeepFor: 7 * 24 * time.Hour}
	var store, backups bucket.Bucket
	withRig(t, func(t *testing.T, r *rig) {
		store, backups = r.Bucket, r.backups.Bucket
		r.fill()
		r.backUp(week)
		time.Sleep(365 * 24 * time.Hour)
		require.Len(t, r.backUp(week).Kept, 2)
	})
	withRig(t, func(t *testing.T, r *rig) {
		r.seeds.Add(100)
		r.Node, r.backups = r.connect(store), r.connect(backups)
		time.Sleep(time.Hour)
		require.NoError(t, r.Join())
		r.backUp(week)
		restored, err := r.tryRestore(t.Context(), r.empty(), backup.RestoreOptions{At: time.Now()})
		require.NoError(t, err)
		require.EqualValues(t, 3, restored.Backup.Number)

		time.Sleep(8 * 24 * time.Hour)
		r.fill()
		require.Len(t, r.backUp(week).Kept, 1)
	})
}

func TestABackupThatWasOvertakenCallsNoDroppedManifestDamaged(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		two := backup.Options{KeepLast: 2}
		r.fill()
		r.backUp(two)
		var overtaken atomic.Bool
		slow := r.connect(watched{r.Bucket, func(_, key string) {
			if key == access.Key && !overtaken.Swap(true) {
				r.backUp(two)
				r.backUp(two)
			}
		}})
		result, err := r.tryBackUp(t.Context(), slow, r.backups, two)
		require.NoError(t, err)
		require.EqualValues(t, 4, result.Backup.Number)
		require.Empty(t, result.Notes)
	})
}

// slowLink is a bucket whose puts take turns on a link of some bytes a second.
type slowLink struct {
	bucket.Bucket
	speed float64
	mu    sync.Mutex
	free  time.Time
	// longest is the most that a put has taken.
	longest time.Duration
}

func (l *slowLink) Put(ctx context.Context, key string, data []byte, cond bucket.Condition) (string, error) {
	l.mu.Lock()
	took := max(time.Until(l.free), 0) + time.Duration(float64(len(data))/l.speed*float64(time.Second))
	l.free, l.longest = time.Now().Add(took), max(l.longest, took)
	l.mu.Unlock()
	if !round.Sleep(ctx, took+100*time.Millisecond) {
		return "", ctx.Err()
	}
	return l.Bucket.Put(ctx, key, data, cond)
}

func TestABackupFillsItsLinkAndSendsNoMoreAtOnceThanThatCanTake(t *testing.T) {
	const objects, size = 32, 4 << 20
	object := wire.Format{Magic: "Large", Version: 1}.Seal(func(w *wire.Writer) { w.Bytes(make([]byte, size)) })
	for _, speed := range []float64{500e3, 1e9} {
		withRig(t, func(t *testing.T, r *rig) {
			for i := range objects {
				r.Plant(fmt.Sprintf("%s%032x", stamp.Folder, i), object)
			}
			link := &slowLink{Bucket: r.backups.Bucket, speed: speed}
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second+time.Duration(1.5*objects*size/speed*float64(time.Second)))
			defer cancel()
			_, err := r.tryBackUp(ctx, r.Node, r.connect(link), backup.Options{})
			require.NoError(t, err)
			require.Less(t, link.longest, time.Minute, "a command gives up on such a put")
		})
	}
}
