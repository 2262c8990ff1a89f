package migrate

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/access"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
)

func (r *rig) policy(client *bucket.Client) (p access.Policy, names []string) {
	p, err := access.Load(r.ctx, client)
	require.NoError(r.t, err)
	for _, c := range p.Credentials {
		names = append(names, c.Name)
	}
	return p, names
}

var ownLimits = map[string]access.Limits{"drawn": {Series: 100000}}

func TestAnUpgradeDropsAndReportsWhatWasSetForTheTenantStar(t *testing.T) {
	withOldStore(t, format4, func(t *testing.T, r *rig) {
		old := r.catalog.Current().Retention
		require.NotEqual(t, old.Default, old.Of("*", signal.Metrics))
		require.NoError(t, r.upgrade(r.ctx))

		p, _ := r.policy(r.client)
		assert.Equal(t, ownLimits, p.Limits)
		for kind := range signal.Kinds {
			assert.Equal(t, old.Default, r.open().Current().Retention.Of("*", kind))
		}
		for _, said := range []string{"series=1 query_size=1024", `of="all signals" retention=1h`, "of=logs retention=2h"} {
			assert.Contains(t, r.log.String(), said)
		}
	})
}

func TestTheLimitsOfStarDoNotComeAliveInAPolicyThatIsPutBack(t *testing.T) {
	withOldStore(t, format4, func(t *testing.T, r *rig) {
		old := r.stored(access.Key)
		require.NoError(t, r.upgrade(r.ctx))
		r.overwrite(access.Key, old)
		p, _ := r.policy(r.client)
		assert.NotContains(t, p.Limits, access.AnyTenant)
	})
}

func TestAnUpgradeKeepsTheCredentialsAndWhatWasRevoked(t *testing.T) {
	withOldStore(t, format4, func(t *testing.T, r *rig) {
		viewer := bucket.NewClient(View{r}, bucket.ClientOptions{NoHedging: true})
		defer viewer.Close()
		before, _ := r.policy(viewer)
		require.NoError(t, r.upgrade(r.ctx))
		after, names := r.policy(r.client)
		assert.Equal(t, []string{"all", "manager"}, names)
		assert.Equal(t, before, after, "a command that only reads shows the same before the upgrade")

		// The policy alone must still know what was revoked: its copy is made again from it.
		copied := r.stored("revoked")
		require.NoError(t, r.client.Delete(r.ctx, []string{"revoked"}))
		_, err := access.Change(r.ctx, r.client, func(*access.Policy) error { return nil })
		require.NoError(t, err)
		assert.Equal(t, copied, r.stored("revoked"))
	})
}

func TestASlowNodeUndoesNothingThatWasSetAfterAQuickOneHadUpgraded(t *testing.T) {
	withOldStore(t, format4, func(t *testing.T, r *rig) {
		common := access.Limits{Series: 7}
		var overtaken atomic.Bool
		r.before = func(_ context.Context, verb, key string) {
			if verb != "put" || key != access.Key || overtaken.Swap(true) {
				return
			}
			require.NoError(t, r.upgrade(r.ctx))
			_, err := access.Change(r.ctx, r.client, func(p *access.Policy) error {
				p.SetLimits(access.AnyTenant, common)
				p.Remove("manager")
				return nil
			})
			require.NoError(t, err)
		}
		require.NoError(t, r.upgrade(r.ctx))
		p, names := r.policy(r.client)
		assert.Equal(t, common, p.Limits[access.AnyTenant])
		assert.Equal(t, []string{"all"}, names)
	})
}

func TestAnUpgradeNotesTheLiftsThatHaveNoNote(t *testing.T) {
	withOldStore(t, earlyFormat4, func(t *testing.T, r *rig) {
		base := r.catalog.Current()
		backup := map[string][]byte{}
		for _, key := range []string{catalog.CheckpointKey, catalog.WitnessKey, catalog.DeletionsKey} {
			backup[key] = r.stored(key)
		}
		next := catalog.Amend(base, base.Leader, rand.Uint64)
		next.Deletions.Lift(base.Deletions.Standing[0].ID)
		_, err := r.catalog.Replace(r.ctx, base, next)
		require.NoError(t, err)
		require.NoError(t, r.upgrade(r.ctx))

		for key, object := range backup {
			r.overwrite(key, object)
		}
		_, err = catalog.Open(r.ctx, r.client)
		assert.ErrorContains(t, err, "has been lifted since")
	})
}
