package access

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/wire"
	"pail/internal/store/bucket"
)

func TestAnOldCopyOfThePolicyBringsBackNoRevokedSecret(t *testing.T) {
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

func removeAgent(p *Policy) error {
	p.Remove("agent")
	return nil
}

func honours(g *Guard, secret string) bool {
	time.Sleep(Lease)
	_, err := g.Identify("Bearer " + secret)
	return err == nil
}

func TestAnOldCopyRestoresOnlyTheCredentialsThatStillStood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const other = "the-secret-of-another-one"
		client := newClient(t)
		change(t, client, addAgent)
		change(t, client, func(p *Policy) error { return p.Add("other", "acme", Admin, other) })
		old := stored(t, client)
		change(t, client, removeAgent)
		require.NoError(t, client.Delete(t.Context(), []string{Key}))
		require.NoError(t, Reset(t.Context(), client))
		putBack(t, client, old)

		g := running(t, client)
		assert.True(t, honours(g, other))
		assert.False(t, honours(g, secret))
		p, err := Load(t.Context(), client)
		require.NoError(t, err)
		assert.Len(t, p.Credentials, 1)
		change(t, client, limitAcme)
		assert.False(t, honours(g, secret), "after a change to the old copy")
		change(t, client, addAgent)
		assert.True(t, honours(g, secret), "once it is added again")
		assert.True(t, honours(running(t, client), secret))
	})
}

func TestWhatTurningAuthenticationOffHasRevokedStaysSoUntilItIsAddedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := newClient(t)
		change(t, client, addAgent)
		old := stored(t, client)
		change(t, client, func(p *Policy) error {
			p.Credentials = []Credential{}
			return turnOff(p)
		})
		assert.True(t, isOpen(running(t, client)))
		putBack(t, client, old)
		g := running(t, client)
		assert.False(t, honours(g, secret))
		change(t, client, addAgent)
		assert.True(t, honours(g, secret))
	})
}

func TestARunningNodeKeepsASecretRevokedThroughAWholeRestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := newClient(t)
		change(t, client, addAgent)
		old := stored(t, client)
		oldMark, err := client.Get(t.Context(), markKey, bucket.GetOptions{})
		require.NoError(t, err)
		change(t, client, limitAcme)
		change(t, client, removeAgent)
		g := running(t, client)
		putBack(t, client, old)
		_, err = client.Put(t.Context(), markKey, oldMark.Data, bucket.Condition{})
		require.NoError(t, err)
		require.NoError(t, client.Delete(t.Context(), []string{revokedKey}))

		assert.False(t, honours(g, secret))
		assert.False(t, honours(running(t, client), secret))
		change(t, client, addAgent)
		assert.True(t, honours(g, secret))
	})
}

func TestARevocationLeavesTheMarkAsEarlierBuildsReadIt(t *testing.T) {
	client := newClient(t)
	change(t, client, addAgent)
	change(t, client, removeAgent)
	object, err := client.Get(t.Context(), markKey, bucket.GetOptions{})
	require.NoError(t, err)
	assert.Equal(t, wire.Format{Magic: "PailGuarded", Version: 2}.Seal(func(w *wire.Writer) { w.Uint(2) }), object.Data)
}

func TestARunningNodeKeepsASecretRevokedThroughASlowRestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := newClient(t)
		change(t, client, addAgent)
		old := stored(t, client)
		change(t, client, removeAgent)
		running(t, client)
		putBack(t, client, old)
		time.Sleep(time.Minute + time.Second)
		require.NoError(t, client.Delete(t.Context(), []string{revokedKey}))
		time.Sleep(Lease)
		assert.False(t, honours(running(t, client), secret))
	})
}

func TestAChangeJustAfterARestoreRevivesNoSecretOnARunningNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := newClient(t)
		change(t, client, addAgent)
		old := stored(t, client)
		change(t, client, removeAgent)
		g := running(t, client)
		putBack(t, client, old)
		require.NoError(t, client.Delete(t.Context(), []string{revokedKey}))
		change(t, client, limitAcme)
		assert.False(t, honours(g, secret))
	})
}

func TestANodeThatStartsJustAfterAWholeRestoreLearnsWhatWasRevoked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := newClient(t)
		change(t, client, addAgent)
		old := stored(t, client)
		change(t, client, removeAgent)
		running(t, client)
		time.Sleep(time.Second)
		putBack(t, client, old)
		require.NoError(t, client.Delete(t.Context(), []string{revokedKey}))
		assert.False(t, honours(running(t, client), secret))
	})
}
