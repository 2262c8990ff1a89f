package rules

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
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
