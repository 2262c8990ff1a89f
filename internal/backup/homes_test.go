package backup_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/backup"
	"pail/internal/compact/compacttest"
	"pail/internal/store/bucket"
	"pail/internal/store/segment"
)

// emptied returns a new way to n's bucket, which then holds nothing.
func (r *rig) emptied(n *compacttest.Node) *compacttest.Node {
	erase(r.t, n, n.Keys("")...)
	return r.connect(n.Bucket)
}

// refusesHome requires that the backups are neither restored nor salvaged to an empty prefix, and that nothing is put there.
func (r *rig) refusesHome(to *compacttest.Node) {
	_, err := r.tryRestore(r.t.Context(), to, backup.RestoreOptions{})
	require.ErrorIs(r.t, err, backup.ErrOldHome)
	require.ErrorContains(r.t, err, "--old-nodes-ended")
	_, err = r.trySalvage(r.t.Context(), r.backups, to)
	require.ErrorIs(r.t, err, backup.ErrOldHome)
	require.Zero(r.t, to.Client.Requests().Put)
}

// An old node was frozen just before it put a record, in a lane that it had opened since the backup.
func TestARecordOfALaneThatTheBackupLacksDoesNotDamageARestoredStore(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		rows := r.fill()
		r.backUp(backup.Options{})
		r.Ingest = nil
		r.write()
		late := r.Write(compacttest.Row{Tenant: "default", Time: time.Now().UnixMilli()})
		record := r.Object(late.Key())
		old := r.emptied(r.Node)
		r.refusesHome(old)
		restored := r.restore(backup.RestoreOptions{})
		old.Plant(late.Key(), record)
		assert.Equal(t, rows, r.open(r.connect(restored.Bucket)).Rows())
	})
}

// An old node was frozen just before it swept what had become garbage since the backup.
func TestASweepOfAFrozenOldNodeTakesNothingFromARestoredStore(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		rows := r.fill()
		r.backUp(backup.Options{})
		segments := r.Keys(segment.Folder)
		r.churn()
		swept := slices.DeleteFunc(segments, func(key string) bool { return len(r.Keys(key)) > 0 })
		old := r.emptied(r.Node)
		r.refusesHome(old)
		restored := r.restore(backup.RestoreOptions{})
		require.Contains(t, restored.Keys(segment.Folder), swept[len(swept)-1], "the sweep would have taken rows")
		erase(t, old, swept...)
		assert.Equal(t, rows, r.open(r.connect(restored.Bucket)).Rows())
	})
}

func TestAnOperatorWhoHasEndedTheOldNodesRestoresInPlace(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		rows := r.fill()
		r.backUp(backup.Options{})
		_, err := r.tryRestore(t.Context(), r.Node, backup.RestoreOptions{})
		require.ErrorIs(t, err, backup.ErrOldHome, "it is said before the prefix is emptied")

		ended := backup.RestoreOptions{OldNodesEnded: true, Random: r.Random}
		_, err = r.tryRestore(t.Context(), r.Node, ended)
		require.ErrorContains(t, err, "needs an empty prefix")
		to := r.emptied(r.Node)
		_, err = r.tryRestore(t.Context(), to, ended)
		require.NoError(t, err)
		assert.Equal(t, rows, r.open(to).Rows())

		to = r.emptied(to)
		_, err = backup.Salvage(t.Context(), r.backups.Client, to.Client, signals, ended)
		require.NoError(t, err)
		assert.Equal(t, rows, r.open(to).Rows())
	})
}

func TestARestoreRefusesTheHomeOfEveryAncestor(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.fill()
		r.backUp(backup.Options{})
		first, restored, salvaged := r.Node, r.restore(backup.RestoreOptions{}), r.empty()
		_, err := r.trySalvage(t.Context(), restored, salvaged)
		require.NoError(t, err)
		copied := r.copyOf(salvaged)
		r.Node, r.backups = r.open(salvaged), r.empty()
		r.backUp(backup.Options{})

		for _, home := range []*compacttest.Node{first, restored, salvaged} {
			to := r.emptied(home)
			r.refusesHome(to)
			_, err = r.trySalvage(t.Context(), copied, to)
			require.ErrorIs(t, err, backup.ErrOldHome)
			require.Empty(t, to.Keys(""))
		}
	})
}

func (r *rig) copyOf(n *compacttest.Node) *compacttest.Node {
	copied := r.connect(bucket.NewMemory())
	for key, object := range contents(n) {
		copied.Plant(key, []byte(object))
	}
	return copied
}

func TestABackupKnowsTheHomesOfThoseThatWereDroppedAndOfLaterOnes(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.fill()
		first, earliest := r.Node, r.backUp(backup.Options{}).Backup
		r.Node = r.copyOf(first)
		r.backUp(backup.Options{})
		moved := r.copyOf(r.Node)
		_, err := r.tryRestore(t.Context(), r.emptied(r.Node), backup.RestoreOptions{At: earliest.Time})
		require.ErrorIs(t, err, backup.ErrOldHome)

		r.Node = moved
		r.backUp(backup.Options{KeepLast: 1})
		r.refusesHome(r.emptied(first))
	})
}

func TestADamagedListOfHomesStopsNoBackupAndNoSalvage(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.fill()
		r.backUp(backup.Options{})
		r.Node, r.backups = r.restore(backup.RestoreOptions{}), r.empty()
		flip(r.Node, "homes")
		assert.Contains(t, strings.Join(r.backUp(backup.Options{}).Notes, " "), "homes is damaged")
		result, err := r.trySalvage(t.Context(), r.Node, r.empty())
		require.NoError(t, err)
		assert.Contains(t, strings.Join(result.Notes, " "), "homes is damaged")
		r.refusesHome(r.emptied(r.Node))
	})
}
