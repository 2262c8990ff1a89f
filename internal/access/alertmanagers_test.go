package access

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/round"
	"pail/internal/store/bucket"
)

func TestEachChangeOfATenantsAlertmanagersIsLaterWhateverTheClock(t *testing.T) {
	var p Policy
	set := func(at int64, urls ...string) int64 {
		require.NoError(t, p.SetAlertmanagers("red", urls, time.UnixMilli(at)))
		return p.Alertmanagers["red"].Since
	}
	assert.EqualValues(t, 100, set(100, "http://a", "http://b"))
	assert.EqualValues(t, 100, set(200, "http://b", "http://a", "http://a"), "they are the same")
	assert.EqualValues(t, 101, set(50, "http://a"))
	assert.EqualValues(t, 300, set(300))
	for tenant, url := range map[string]string{"*": "http://a", "a|b": "http://a", "red": "user:hush@a:9093", "blue": "http://user:hush@:9093"} {
		err := p.SetAlertmanagers(tenant, []string{url}, time.Now())
		require.Error(t, err)
		assert.NotContains(t, err.Error(), "hush")
	}
	assert.Equal(t, map[string]Alertmanagers{"red": {Since: 300}}, p.Alertmanagers)
}

func TestARestoreSuspendsTenantsAlertmanagersUntilTheyAreSetAgain(t *testing.T) {
	live, urls := newClient(t), []string{"http://a"}
	_, err := Change(t.Context(), live, func(p *Policy) error {
		require.NoError(t, p.SetAlertmanagers("blue", nil, time.Now()))
		return p.SetAlertmanagers("red", urls, time.Now())
	})
	require.NoError(t, err)
	exported, err := Export(t.Context(), live)
	require.NoError(t, err)
	p, err := Import(t.Context(), newClient(t), exported, true)
	require.NoError(t, err)
	assert.Equal(t, []string{"red"}, p.Suspended())
	require.NoError(t, p.SetAlertmanagers("red", urls, time.Now()))
	assert.Empty(t, p.Suspended())
}

func setForRed(urls ...string) func(*Policy) error {
	return func(p *Policy) error { return p.SetAlertmanagers("red", urls, time.Now()) }
}

// Whatever becomes of the policy, no node takes the tenant for one that never had its own, or goes by an earlier setting.
func TestALostSettingIsSuspendedOnEveryNode(t *testing.T) {
	damage := func(t *testing.T, client *bucket.Client) { putBack(t, client, stored(t, client)[1:]) }
	remove := func(t *testing.T, client *bucket.Client) {
		require.NoError(t, client.Delete(t.Context(), []string{Key}))
	}
	reset := func(t *testing.T, client *bucket.Client) { require.NoError(t, Reset(t.Context(), client)) }
	edit := func(t *testing.T, client *bucket.Client) { change(t, client, addAgent) }
	var unset, earlier []byte
	backToUnset := func(t *testing.T, client *bucket.Client) { putBack(t, client, unset) }
	backToEarlier := func(t *testing.T, client *bucket.Client) { putBack(t, client, earlier) }
	for name, steps := range map[string][]func(*testing.T, *bucket.Client){
		"damaged and repaired": {damage, reset}, "repaired and changed": {damage, reset, edit}, "deleted": {remove}, "deleted and changed": {remove, edit},
		"guarded, deleted and repaired": {edit, remove, reset}, "put back to none": {backToUnset}, "put back to another": {backToEarlier},
		"put back and changed": {backToEarlier, edit},
	} {
		synctest.Test(t, func(t *testing.T) {
			client := newClient(t)
			change(t, client, limitAcme)
			unset = stored(t, client)
			change(t, client, setForRed("http://earlier"))
			earlier = stored(t, client)
			change(t, client, setForRed("http://own"))
			nodes := []*Guard{running(t, client)}
			for _, step := range steps {
				step(t, client)
			}
			nodes = append(nodes, running(t, client))
			for range 2 {
				assert.True(t, nodes[1].Alertmanagers("red").Suspended, name)
				time.Sleep(2 * PollInterval)
				assert.True(t, nodes[0].Alertmanagers("red").Suspended, name)
			}
			change(t, client, setForRed())
			time.Sleep(Lease)
			for _, g := range nodes {
				assert.Equal(t, Alertmanagers{Since: time.Now().Add(-Lease).UnixMilli()}, g.Alertmanagers("red"), name)
				assert.Zero(t, g.Alertmanagers("blue"), name)
			}
		})
	}
}

func TestANodeThatShutsForADamagedPolicyKeepsTheSettings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := newClient(t)
		change(t, client, setForRed("http://own"))
		g := running(t, client)
		change(t, client, addAgent)
		putBack(t, client, stored(t, client)[1:])
		require.False(t, isOpen(g))
		assert.Equal(t, []string{"http://own"}, g.Alertmanagers("red").URLs)
		assert.False(t, g.Current())
	})
}

// slowGets is a bucket whose gets take some time.
type slowGets struct {
	bucket.Bucket
	take atomic.Int64
}

func (s *slowGets) Get(ctx context.Context, key string, opts bucket.GetOptions) (bucket.Object, error) {
	if !round.Sleep(ctx, time.Duration(s.take.Load())) {
		return bucket.Object{}, ctx.Err()
	}
	return s.Bucket.Get(ctx, key, opts)
}

func TestAnOldCopyHoldsAlertsBackOnlyWhereSomeTenantHasItsOwnAlertmanager(t *testing.T) {
	faults := map[string]func(*testing.T, *slowGets, *bucket.Client){
		"slow":    func(_ *testing.T, way *slowGets, _ *bucket.Client) { way.take.Store(int64(6 * time.Second)) },
		"hanging": func(_ *testing.T, way *slowGets, _ *bucket.Client) { way.take.Store(int64(time.Hour)) },
		"damaged": func(t *testing.T, _ *slowGets, client *bucket.Client) { putBack(t, client, []byte("rot")) },
	}
	stores := map[string][]func(*Policy) error{
		"no policy": nil, "credentials": {addAgent}, "removed": {setForRed("http://own"), setForRed()}, "own": {setForRed("http://own")},
	}
	for fault, begin := range faults {
		for store, changes := range stores {
			synctest.Test(t, func(t *testing.T) {
				way := &slowGets{Bucket: bucket.NewMemory()}
				client := bucket.NewClient(way, bucket.ClientOptions{})
				t.Cleanup(client.Close)
				for _, c := range changes {
					change(t, client, c)
				}
				g := running(t, client)
				begin(t, way, client)
				time.Sleep(Lease + time.Second)
				for range 100 {
					if !assert.Equal(t, store != "own", g.Current(), "%s, %s", fault, store) {
						break
					}
					time.Sleep(time.Second)
				}
			})
		}
	}
}
