package repair_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/access"
	"pail/internal/compact/compacttest"
	"pail/internal/store/block"
	"pail/internal/store/catalog"
)

func TestTheCopyOfADamagedBlockIsKeptForAWeek(t *testing.T) {
	for name, spoil := range map[string]func(n *compacttest.Node, key string){
		"a flipped bit": flip,
		"too long":      func(n *compacttest.Node, key string) { n.Plant(key, append(n.Object(key), make([]byte, 20<<20)...)) },
		"unlabelled, and the catalog lost": func(n *compacttest.Node, key string) {
			n.Plant(key, n.Object(key)[:20])
			require.NoError(t, n.Client.Delete(context.Background(), []string{catalog.CheckpointKey, catalog.WitnessKey}))
		},
	} {
		withNode(t, func(t *testing.T, n *compacttest.Node) {
			n.Write(row(1))
			n.Compact()
			n.Sweep()
			key := n.Keys(block.Folder)[0]
			spoil(n, key)
			spoilt := n.Object(key)
			plan := mend(t, n)
			for range 7 {
				n.Checkpoint()
				n.Sweep()
				require.Empty(t, n.Keys(block.Folder), name)
				require.Len(t, n.Keys(catalog.DamagedFolder), 1, name)
				time.Sleep(day)
			}
			copied := n.Keys(catalog.DamagedFolder)[0]
			assert.Equal(t, spoilt, n.Object(copied), name)
			assert.Contains(t, textOf(t, plan), copied, name)
			time.Sleep(time.Hour)
			n.Checkpoint()
			n.Sweep()
			assert.Empty(t, n.Keys(catalog.DamagedFolder), name)
		})
	}
}

func TestARepairCallsNoTenantAnOwnerThatItCannotTellFromAnother(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		var tenants []string
		for i := range 100 {
			tenants = append(tenants, fmt.Sprint("team-", i))
		}
		_, err := access.Change(t.Context(), n.Client, func(p *access.Policy) error {
			return p.Add("gateway", strings.Join(tenants, "|"), access.Admin, strings.Repeat("s", 20))
		})
		require.NoError(t, err)
		doubted := 0
		for _, owner := range tenants[:10] {
			n.Write(compacttest.Row{Tenant: owner, Time: time.Now().UnixMilli()})
			n.Compact()
			erase(t, n, n.Blocks()[0].Key())
			loss := mend(t, n).Losses()[0]
			require.Contains(t, loss.Tenants, owner)
			if len(loss.Tenants) == 1 {
				require.True(t, strings.HasSuffix(loss.String(), ", tenants "+owner), loss)
				continue
			}
			doubted++
			require.NotContains(t, loss.String(), "tenants")
			require.Contains(t, loss.String(), "perhaps of "+strings.Join(loss.Tenants, " or "))
		}
		require.Positive(t, doubted)
	})
}
