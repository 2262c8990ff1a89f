package backup_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/backup"
	"pail/internal/compact/compacttest"
	"pail/internal/rules"
)

func addRuleFile(t *testing.T, n *compacttest.Node, tenant, name string) {
	file := map[string][]byte{name: []byte("groups: [{name: g, rules: [{record: " + name + ", expr: up}]}]")}
	assert.NoError(t, rules.NewLibrary(t.Context(), n.Client, n.Random).Change(t.Context(), tenant, file))
}

func ruleFiles(t *testing.T, n *compacttest.Node, tenant string) int {
	shelf, err := rules.NewLibrary(t.Context(), n.Client, n.Random).Shelf(t.Context(), tenant)
	require.NoError(t, err)
	return len(shelf.Files)
}

func TestABackupHasEveryTenantsRulesThoughTheyAreEditedMeanwhile(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		addRuleFile(t, r.Node, "still", "first")
		other := r.Keys("rules/shelves/")[0]
		addRuleFile(t, r.Node, "busy", "first")
		const edits = 10
		var reads atomic.Int64
		overtaken := r.connect(watched{r.Bucket, func(_, key string) {
			if strings.HasPrefix(key, "rules/shelves/") && key != other && len(r.Keys(key)) > 0 && reads.Add(1) <= edits {
				addRuleFile(t, r.Node, "busy", fmt.Sprint("edit", reads.Load()))
			}
		}})
		_, err := r.tryBackUp(t.Context(), overtaken, r.backups, backup.Options{})
		require.NoError(t, err)
		restored := r.restore(backup.RestoreOptions{})
		assert.Equal(t, 1, ruleFiles(t, restored, "still"))
		assert.Equal(t, 1+edits, ruleFiles(t, restored, "busy"))
	})
}

func TestNoBackupIsMadeWithoutTheRules(t *testing.T) {
	for _, prefix := range []string{rules.IndexKey, "rules/shelves/"} {
		for _, missing := range []bool{false, true} {
			withRig(t, func(t *testing.T, r *rig) {
				addRuleFile(t, r.Node, "default", "first")
				key := r.Keys(prefix)[0]
				if flip(r.Node, key); missing {
					erase(t, r.Node, key)
				}
				_, err := r.tryBackUp(t.Context(), r.Node, r.backups, backup.Options{})
				assert.ErrorContains(t, err, key)
			})
		}
	}
}
