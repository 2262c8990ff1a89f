package backup_test

import (
	"context"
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
	"pail/internal/compact/compacttest"
	"pail/internal/repair"
	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/catalog"
	"pail/internal/store/segment"
	"pail/internal/store/stamp"
)

func TestNoNodeOpensARestoreThatWasKilledAndItCanBeRunAgain(t *testing.T) {
	for _, salvage := range []bool{false, true} {
		withRig(t, func(t *testing.T, r *rig) {
			want := r.fill()
			r.grant("reader")
			r.backUp(backup.Options{})
			run := func(ctx context.Context, to *compacttest.Node) (err error) {
				if salvage {
					_, err = r.trySalvage(ctx, r.Node, to)
				} else {
					_, err = r.tryRestore(ctx, to, backup.RestoreOptions{})
				}
				return err
			}
			for changes := int64(1); ; changes++ {
				to := r.empty()
				if run(r.killedAfter(changes, to)) == nil {
					break
				}
				require.ErrorIs(t, r.connect(to.Bucket).Join(), catalog.ErrClaimed)
				require.NoError(t, run(t.Context(), to))
				require.Equal(t, want, slices.Compact(r.open(to).Rows()))
				require.True(t, policyOf(t, to).Authentication)
			}
		})
	}
}

func TestARestoreTakesOnlyAnEmptyPrefix(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.fill()
		r.backUp(backup.Options{})
		cluttered, fresh := r.empty(), r.empty()
		cluttered.Plant("notes.txt", []byte("mine"))
		require.NoError(t, fresh.Join())
		for _, to := range []*compacttest.Node{r.Node, r.backups, cluttered, fresh, r.restore(backup.RestoreOptions{})} {
			before := contents(to)
			_, err := r.tryRestore(t.Context(), to, backup.RestoreOptions{})
			require.ErrorContains(t, err, "needs an empty prefix")
			_, err = r.trySalvage(t.Context(), r.Node, to)
			require.ErrorContains(t, err, "needs an empty prefix")
			require.Equal(t, before, contents(to))
		}
	})
}

func TestARestoreAndAFirstNodeNeverShareAPrefix(t *testing.T) {
	for _, restoreIsSlow := range []bool{false, true} {
		withRig(t, func(t *testing.T, r *rig) {
			want := r.fill()
			r.backUp(backup.Options{})
			to := r.empty()
			node := r.connect(to.Bucket)
			slow, quick := node.Join, func() error {
				_, err := r.tryRestore(t.Context(), to, backup.RestoreOptions{})
				return err
			}
			held := node
			if restoreIsSlow {
				slow, quick, held = quick, slow, to
			}
			hold := held.HoldPuts(catalog.WitnessKey)
			var paused round.Group
			paused.Go(slow)
			hold.Reached()
			require.NoError(t, quick())
			hold.Release()
			if err := paused.Wait(); restoreIsSlow {
				require.ErrorContains(t, err, "needs an empty prefix")
				require.Empty(t, node.Keys(block.Folder))
			} else {
				require.NoError(t, err)
				require.Equal(t, want, node.Rows())
			}
		})
	}
}

func TestARestoreThatWakesAfterItsRerunHarmsNothing(t *testing.T) {
	for _, pausedAt := range []string{segment.Folder, block.Folder, access.Key, catalog.CheckpointKey} {
		withRig(t, func(t *testing.T, r *rig) {
			r.fill()
			r.grant("reader")
			r.backUp(backup.Options{})
			to := r.empty()
			slow := r.connect(to.Bucket)
			hold := slow.HoldPuts(pausedAt)
			var paused round.Group
			paused.Go(func() error {
				_, err := r.tryRestore(t.Context(), slow, backup.RestoreOptions{})
				return err
			})
			hold.Reached()
			late := r.write()[len(r.written)-1]
			r.backUp(backup.Options{})
			_, err := r.tryRestore(t.Context(), to, backup.RestoreOptions{At: time.Now()})
			require.ErrorContains(t, err, "unfinished restore")
			_, err = r.tryRestore(t.Context(), to, backup.RestoreOptions{})
			require.NoError(t, err)
			r.open(to).Write(late)
			to.Compact()
			to.Sweep()
			grant(t, to, "new")

			hold.Release()
			require.ErrorContains(t, paused.Wait(), "another restore")
			require.Equal(t, r.written, r.open(to).Rows())
			require.Len(t, policyOf(t, to).Credentials, 1)
		})
	}
}

func TestARestorePassesOverABackupThatLacksAnObjectAndSaysSo(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		earlier := r.fill()
		r.backUp(backup.Options{})
		r.fill()
		r.backUp(backup.Options{})
		erase(t, r.backups, slices.Max(keysWith(r.backups, segment.Folder)))
		to := r.empty()
		result, err := r.tryRestore(t.Context(), to, backup.RestoreOptions{})
		require.NoError(t, err)
		assert.Contains(t, result.Notes[0], "passed over: backup 2")
		assert.Equal(t, earlier, r.open(to).Rows())
	})
}

func TestADamagedBackupMakesNoStoreUntilItIsSalvaged(t *testing.T) {
	for _, folder := range []string{block.Folder, segment.Folder} {
		withRig(t, func(t *testing.T, r *rig) {
			all := r.fill()
			r.grant("reader")
			r.backUp(backup.Options{})
			flip(r.backups, keysWith(r.backups, folder)[0])
			before := contents(r.backups)
			to := r.empty()
			_, err := r.tryRestore(t.Context(), to, backup.RestoreOptions{})
			require.ErrorContains(t, err, "add --salvage")
			require.ErrorIs(t, r.connect(to.Bucket).Join(), catalog.ErrClaimed)

			result, err := r.trySalvage(t.Context(), r.backups, to)
			require.NoError(t, err)
			var text strings.Builder
			require.NoError(t, result.WriteText(&text))
			assert.Contains(t, text.String(), "Losses: 1.")
			assert.Len(t, r.open(to).Rows(), len(all)-1)
			assert.True(t, policyOf(t, to).Authentication)
			assert.Equal(t, before, contents(r.backups))
		})
	}
}

func policyOf(t *testing.T, n *compacttest.Node) access.Policy {
	p, err := access.Load(t.Context(), n.Client)
	require.NoError(t, err)
	return p
}

func grant(t *testing.T, n *compacttest.Node, name string) {
	_, err := access.Change(t.Context(), n.Client, func(p *access.Policy) error {
		p.SetLimits("default", access.Limits{Series: 7})
		return p.Add(name, "default", access.Admin, "a-long-enough-secret-of-"+name)
	})
	require.NoError(t, err)
}

func (r *rig) grant(name string) { grant(r.t, r.Node, name) }

func TestARestoreBringsBackNoRevokedCredential(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		open := r.backUp(backup.Options{}).Backup
		assert.False(t, policyOf(t, r.restore(backup.RestoreOptions{})).Authentication)
		r.grant("leaked")
		r.grant("kept")
		leaky := r.backUp(backup.Options{}).Backup
		_, err := access.Change(t.Context(), r.Client, func(p *access.Policy) error {
			p.Remove("leaked")
			return nil
		})
		require.NoError(t, err)

		shut := r.restore(backup.RestoreOptions{})
		assert.True(t, policyOf(t, shut).Authentication)
		assert.Empty(t, policyOf(t, shut).Credentials)
		assert.EqualValues(t, 7, policyOf(t, shut).Limits["default"].Series)
		erase(t, shut, access.Key)
		_, err = access.Load(t.Context(), shut.Client)
		assert.Error(t, err, "a store that loses its policy is not open")

		r.backUp(backup.Options{})
		for _, point := range []backup.Point{open, leaky} {
			p := policyOf(t, r.restore(backup.RestoreOptions{At: point.Time, KeepCredentials: true}))
			assert.True(t, p.Authentication)
			assert.Equal(t, policyOf(t, r.Node).Credentials, p.Credentials)
		}
	})
}

func TestARetryAfterARestoreGetsTheTimeOfItsFirstCopy(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		fix := func(n *compacttest.Node, proposed int64) (agreed int64) {
			w := signal.Write{Chunks: []signal.Chunk{{}}, Stamp: &signal.Stamp{Time: proposed, Move: func(to int64) { agreed = to }}}
			require.NoError(t, stamp.NewStamper(n.Client, 1).Fix(t.Context(), w))
			return agreed
		}
		fix(r.Node, 1)
		r.backUp(backup.Options{})
		assert.EqualValues(t, 1, fix(r.restore(backup.RestoreOptions{}), 2))
	})
}

func TestARestoredStoreKeepsItsDeletionsAndRetentionThoughItLosesItsCatalog(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.fill()
		r.Checkpoint(func(c *catalog.Checkpoint) {
			c.Deletions.Add(signal.Deletion{Tenant: "default", Kind: signal.WholeTenant, Keys: keys.All})
			c.Retention.Default = 7 * time.Hour
			c.Retention.Matches = []catalog.Match{{Kind: catalog.BothSignals, Selector: `{log_type="audit"}`, Keep: 700 * time.Hour}}
			c.Retention.Version++
		})
		r.backUp(backup.Options{})
		restored := r.restore(backup.RestoreOptions{})
		assert.Equal(t, r.Refresh().Retention, restored.Refresh().Retention)
		assert.Equal(t, r.Refresh().DatedDeletions(), restored.Refresh().Deletions.Standing)

		erase(t, restored, catalog.CheckpointKey, catalog.WitnessKey)
		_, err := repair.Run(t.Context(), restored.Client, repair.Options{Apply: true, Signals: signals, Random: restored.Random})
		require.NoError(t, err)
		assert.Len(t, r.open(restored).Refresh().Deletions.Standing, 1)
	})
}

func TestASalvageSaysThatNodesAreStillAtWorkOnItsSource(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.fill()
		_, err := r.trySalvage(t.Context(), r.overtaking(block.Folder, 1), r.empty())
		require.ErrorContains(t, err, "stop whatever writes to it")

		var written atomic.Bool
		writing := r.connect(watched{r.Bucket, func(_, key string) {
			if strings.HasPrefix(key, block.Folder) && !written.Swap(true) {
				r.write()
			}
		}})
		result, err := r.trySalvage(t.Context(), writing, r.empty())
		require.NoError(t, err)
		assert.Contains(t, result.Notes[0], "still writes to the source")
	})
}

func TestWhatIsRestoredWeeksLaterExpiresNothingUntilTheClockIsAccepted(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.fill()
		r.backUp(backup.Options{})
		stopped := time.Now()
		time.Sleep(21 * 24 * time.Hour)
		stores := map[string]*compacttest.Node{"a restore": r.restore(backup.RestoreOptions{})}
		for name, source := range map[string]*compacttest.Node{"a salvaged backup": r.backups, "a salvaged store": r.Node} {
			to := r.empty()
			_, err := r.trySalvage(t.Context(), source, to)
			require.NoError(t, err)
			stores[name] = r.open(to)
		}
		for name, n := range stores {
			n.Checkpoint()
			assert.WithinDuration(t, stopped, n.Refresh().Passed(), time.Hour, name)
			_, err := n.Catalog.AcceptClock(t.Context(), n.Random)
			require.NoError(t, err)
			assert.WithinDuration(t, time.Now(), n.Refresh().Passed(), time.Hour, name)
		}
	})
}

func TestABackupThatIsDroppedWhileItIsRestoredIsNotCalledDamaged(t *testing.T) {
	for _, salvaged := range []bool{false, true} {
		withRig(t, func(t *testing.T, r *rig) {
			r.fill()
			r.backUp(backup.Options{})
			var dropping sync.Once
			dropped := make(chan struct{})
			from := r.connect(watched{r.backups.Bucket, func(_, key string) {
				if !strings.Contains(key, segment.Folder) {
					return
				}
				dropping.Do(func() {
					go func() {
						defer close(dropped)
						r.churn()
						r.churn()
						r.backUp(backup.Options{KeepLast: 1})
					}()
				})
				<-dropped
			}})
			to := r.empty()
			var err error
			if salvaged {
				_, err = r.trySalvage(t.Context(), from, to)
			} else {
				_, err = backup.Restore(t.Context(), from.Client, to.Client, backup.RestoreOptions{Random: to.Random})
			}
			require.ErrorContains(t, err, "has been dropped meanwhile")
			_, err = r.tryRestore(t.Context(), to, backup.RestoreOptions{})
			require.ErrorContains(t, err, "empty the prefix")
		})
	}
}

func TestARestoreSaysThatItsStoreAsksForNoCredentials(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.backUp(backup.Options{})
		result, err := r.tryRestore(t.Context(), r.empty(), backup.RestoreOptions{})
		require.NoError(t, err)
		assert.Contains(t, strings.Join(result.Notes, " "), "asks for no credentials")
	})
}

// The old prefix was emptied and restored into, while an old node was frozen just before it put a record.
func TestARecordOfAFrozenOldNodeDoesNotDamageARestoredStore(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		rows := r.fill()
		r.backUp(backup.Options{})
		restored := r.restoreUnderFrozenWriter()
		assert.Equal(t, rows, r.open(r.connect(restored.Bucket)).Rows())

		erase(t, restored, catalog.CheckpointKey)
		salvaged := r.empty()
		result, err := r.trySalvage(t.Context(), restored, salvaged)
		require.NoError(t, err)
		assert.Equal(t, rows, r.open(salvaged).Rows())
		for _, step := range result.Salvage {
			assert.Empty(t, step.Losses)
			assert.False(t, step.UnknownLosses)
		}
	})
}

// restoreUnderFrozenWriter returns a restored store in which a later record of the old one has landed.
func (r *rig) restoreUnderFrozenWriter() *compacttest.Node {
	r.write()
	late := r.Write(compacttest.Row{Tenant: "default", Time: time.Now().UnixMilli()})
	restored := r.restore(backup.RestoreOptions{})
	restored.Plant(late.Key(), r.Object(late.Key()))
	return restored
}
