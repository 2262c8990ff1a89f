package rules

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/sched"
)

// Each of a tenant's 450 rules reads what all the others write.
func TestTheLinksBetweenRulesArePaidFor(t *testing.T) {
	withRig(t, func(r *rig) {
		const memory = 16 << 20
		text := "groups: [{name: g, interval: 1h, rules: [" + strings.Repeat("{record: m, expr: m},", 450) + "]}]"
		for i := range 20 {
			require.NoError(r.t, r.library.Change(r.t.Context(), fmt.Sprint("t", i), map[string][]byte{"f": []byte(text)}))
		}
		live := func() int64 {
			runtime.GC()
			var stats runtime.MemStats
			runtime.ReadMemStats(&stats)
			return int64(stats.HeapAlloc)
		}
		before := live()
		config := r.newRuler().Config
		config.Memory = memory
		config.Account = sched.New(sched.Config{Memory: 8 * memory}).Account("rules")
		node := NewRuler(config)
		require.NoError(r.t, node.poll(r.t.Context()))
		assert.Less(r.t, live()-before, int64(2*memory))
		assert.Less(r.t, live()-before, 2*config.Account.Held())
		runtime.KeepAlive(node)
	})
}

func TestOnlyTheFileWhoseLinksHaveNoRoomFails(t *testing.T) {
	var files []File
	for name, rules := range map[string]string{"few": "{record: a, expr: up}, {alert: A, expr: a}", "many": strings.Repeat("{record: m, expr: m},", 300)} {
		f, err := parseFile(tenant, name, []byte("groups: [{name: g, rules: ["+rules+"]}]"))
		require.NoError(t, err)
		files = append(files, f)
	}
	stored, _ := new(Shelf).with(files, time.Now())
	shelf, err := decodeWithin(tenant, "key", stored.encode(tenant), new(Shelf), 1<<20, 1<<30)
	require.NoError(t, err)
	assert.NoError(t, shelf.Groups()[0].Rules[0].broken)
	assert.ErrorContains(t, shelf.Groups()[1].Rules[0].broken, "raise --memory")
	assert.Equal(t, stored.encode(tenant), shelf.encode(tenant))
}
