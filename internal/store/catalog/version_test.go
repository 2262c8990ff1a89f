package catalog_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/base/refusal"
	"pail/internal/store/catalog"
)

// migration changes nothing, and ends with its error.
type migration struct{ err error }

func (m migration) Objects(context.Context, *catalog.Catalog, catalog.Format) error { return m.err }

func (migration) Checkpoint(*catalog.Checkpoint) {}

func TestARunningNodeStopsAtANewerFormatAndCallsNothingDamaged(t *testing.T) {
	for name, meet := range map[string]func(*rig) error{
		"before a commit": func(r *rig) error { return r.catalog.Confirm(r.ctx) },
		"in the witness":  func(r *rig) error { return r.catalog.Check(r.ctx) },
		"in the checkpoint": func(r *rig) error {
			_, err := r.catalog.Refresh(r.ctx)
			return err
		},
		"as the leader": func(r *rig) error {
			_, err := r.catalog.Replace(r.ctx, r.current(), catalog.Amend(r.current(), self, rand.Uint64))
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(t *testing.T, r *rig) {
				r.checkpoint()
				catalog.AsLaterBuild(func() { require.NoError(t, r.open().Raise(r.ctx, catalog.Newest(), rand.Uint64, migration{})) })
				err := meet(r)
				require.ErrorIs(t, err, catalog.ErrNewer)
				require.NotEqual(t, refusal.Damaged, refusal.Of(err))
				require.NoError(t, r.catalog.Damage())
				require.ErrorIs(t, context.Cause(r.catalog.Ousted()), catalog.ErrNewer)
			})
		})
	}
}

func TestAFormatCountsOnlyOnceItsMigrationHasEnded(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		was := catalog.Newest()
		failure := errors.New("killed")
		catalog.AsLaterBuild(func() {
			require.NoError(t, r.open().Raise(r.ctx, was, rand.Uint64, migration{}), "a member knows no more")
			require.ErrorIs(t, r.open().Raise(r.ctx, was+1, rand.Uint64, migration{failure}), failure)
			require.Equal(t, was, r.open().Current().Format)
		})
		require.ErrorIs(t, r.catalog.Confirm(r.ctx), catalog.ErrNewer, "an older build writes nothing beside the migration")
		catalog.AsLaterBuild(func() {
			require.NoError(t, r.open().Raise(r.ctx, was+9, rand.Uint64, migration{}))
			require.NoError(t, r.open().Raise(r.ctx, was, rand.Uint64, migration{}))
			require.Equal(t, was+1, r.open().Current().Format)
		})
	})
}

func TestTheCommonFormatIsThatOfTheOldestMemberThoughItIsAbsent(t *testing.T) {
	roster := &catalog.Roster{Members: []catalog.Member{{Format: 5}, {Format: 4}}}
	require.EqualValues(t, 4, roster.CommonFormat())
	roster.Absent = []catalog.Absence{{Member: catalog.Member{Format: 3}}}
	read, err := catalog.DecodeRoster(roster.Encode())
	require.NoError(t, err)
	require.EqualValues(t, 3, read.CommonFormat())
}
