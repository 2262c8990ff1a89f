package access

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/store/bucket"
	"pail/lab/known"
)

func TestBugAnOpenNodeWithoutTheBucketServesNoStrangerOnceACredentialIsAdded(t *testing.T) {
	if known.Bug(t, "RES-3") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		g, way, operator := severableGuard(t, limitAcme)
		go g.Run(t.Context())
		way.cut.Store(true)
		change(t, operator, addAgent)
		time.Sleep(2 * Lease)
		_, err := g.Identify("")
		assert.Error(t, err)
	})
}

func TestBugAnOldCopyOfThePolicyBringsBackNoRevokedSecret(t *testing.T) {
	if known.Bug(t, "BUC-8") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		g, _, operator := severableGuard(t, addAgent)
		go g.Run(t.Context())
		old := stored(t, operator)
		change(t, operator, func(p *Policy) error {
			p.Remove("agent")
			return nil
		})
		time.Sleep(Lease)
		_, err := operator.Put(t.Context(), Key, old, bucket.Condition{})
		require.NoError(t, err)
		time.Sleep(Lease)
		_, err = g.Identify("Bearer " + secret)
		assert.Error(t, err)
	})
}

func TestBugAStoreThatLosesItsPolicyAndItsMarkWhileNoNodeRunsStaysShut(t *testing.T) {
	if known.Bug(t, "BUC-23") {
		return
	}
	client := newClient(t)
	change(t, client, addAgent)
	require.NoError(t, client.Delete(t.Context(), []string{Key, markKey}))
	g, err := Open(t.Context(), client, false, quiet)
	if err == nil {
		_, err = g.Identify("")
	}
	assert.Error(t, err)
}
