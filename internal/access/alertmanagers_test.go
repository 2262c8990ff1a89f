package access

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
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
