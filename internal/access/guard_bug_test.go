package access

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/lab/known"
)

func TestBugAnOpenNodeWithoutTheBucketServesNoStrangerOnceACredentialIsAdded(t *testing.T) {
	if known.Bug(t, "RES-3", `An error is expected but got nil\.`) {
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

func TestBugAStoreThatLosesItsPolicyAndItsMarkWhileNoNodeRunsStaysShut(t *testing.T) {
	if known.Bug(t, "BUC-23", `An error is expected but got nil\.`) {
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

func TestBugAValidCredentialIsHonouredThroughALongOutage(t *testing.T) {
	if known.Bug(t, "K51", `no longer trusts its copy`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		g, way, _ := severableGuard(t, addAgent)
		go g.Run(t.Context())
		way.cut.Store(true)
		time.Sleep(2 * trustFor)
		_, err := g.Identify("Bearer " + secret)
		assert.NoError(t, err)
	})
}
