package rules

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/refusal"
)

func change(r *rig, l *Library, file, text string) error {
	if text == "" {
		return l.Change(r.t.Context(), tenant, map[string][]byte{file: nil})
	}
	return l.Change(r.t.Context(), tenant, map[string][]byte{file: []byte(text)})
}

func TestAnEditDoesNotRunGroupsThatHaveEndedAgain(t *testing.T) {
	withRig(t, func(r *rig) {
		const rare = "groups: [{name: other, interval: 1d, rules: []}]"
		loadFile(r, manyGroups(50, "a"))
		r.start()
		time.Sleep(30 * time.Second)
		require.NoError(r.t, change(r, r.library, "f", ""))
		time.Sleep(2 * time.Minute)

		before := r.strongReads.Load()
		require.NoError(r.t, change(r, r.library, "other", rare))
		time.Sleep(time.Minute)
		assert.Less(r.t, r.strongReads.Load()-before, int64(10))
	})
}

func TestAGroupThatComesAndGoesBetweenTwoPollsLosesNoAlert(t *testing.T) {
	withRig(t, func(r *rig) {
		const text = "groups: [{name: g, interval: 1s, rules: [{alert: Hot, expr: heat > 5}]}]"
		loadFile(r, text)
		started := time.Now()
		r.start()
		until(started, 12)
		require.NoError(r.t, change(r, r.library, "f", ""))
		until(started, 120)
		time.Sleep(500 * time.Millisecond)

		r.write(time.Now(), 9, "heat")
		loadFile(r, text)
		time.Sleep(2 * time.Second)
		require.NoError(r.t, change(r, r.library, "f", ""))
		until(started, 240)
		assert.Equal(r.t, []string{"Hot true", "Hot false"}, slices.Compact(r.story()))
	})
}

func TestNewGroupsAreRefusedWhileDeletedOnesPileUp(t *testing.T) {
	withRig(t, func(r *rig) {
		const kept = "groups: [{name: kept, rules: [{record: k, expr: up}]}]"
		const added = "groups: [{name: added, rules: [{record: k, expr: up}]}]"
		r.write(time.Now(), 9, "heat")
		loadFile(r, manyGroups(250, "a")+"- {name: hot, interval: 10s, rules: [{alert: Hot, expr: heat > 5}]}")
		require.NoError(r.t, change(r, r.library, "kept", kept))
		require.NoError(r.t, change(r, r.library, "spare", kept))
		config := r.newRuler().Config
		config.Memory = 8 << 20 // room for about 200 to be ending
		backend := gated{r, make(chan struct{})}
		config.Backend = backend
		node := NewRuler(config)
		r.run(node)
		time.Sleep(12 * time.Second)
		require.NoError(r.t, change(r, node.Library, "f", ""))
		time.Sleep(2 * pollEvery)

		err := change(r, node.Library, "added", added)
		assert.Equal(r.t, refusal.Busy, refusal.Of(err))
		assert.ErrorContains(r.t, err, "251 of the tenant's deleted groups have yet to end")
		assert.NoError(r.t, change(r, node.Library, "kept", kept+" # edited"))
		assert.NoError(r.t, change(r, node.Library, "spare", ""))
		assert.NoError(r.t, node.Library.Change(r.t.Context(), "quiet", map[string][]byte{"f": []byte(added)}))

		close(backend.open)
		time.Sleep(30 * time.Second)
		assert.NoError(r.t, change(r, node.Library, "added", added))
		assert.Equal(r.t, []string{"Hot true", "Hot false"}, slices.Compact(r.story()))
	})
}
