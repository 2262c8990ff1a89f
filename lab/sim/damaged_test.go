package sim

import (
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/client"
	"pail/internal/store/block"
	"pail/internal/store/catalog"
)

// giveUpABlock damages the only block, which has a line, and repairs the store. It returns the damaged bytes.
func (s *stage) giveUpABlock() []byte {
	s.ExpectDamage()
	require.True(s.t, bucketPush(s, s.start(both), "secret"))
	s.rest()
	s.killAll()
	s.spoil(s.Keys(block.Folder), func(object []byte) []byte {
		object[len(object)/4] ^= 0xff
		return object
	})
	damaged := slices.Collect(maps.Values(s.backUp(block.Folder)))
	require.Len(s.t, damaged, 1)
	require.Contains(s.t, s.repair().Steps[0].Advice[0], catalog.DamagedFolder)
	return damaged[0]
}

func TestTheBytesOfADamagedBlockOutlastItsRepair(t *testing.T) {
	playDamaged(t, func(s *stage) {
		damaged := s.giveUpABlock()
		s.start(both)
		s.rest()
		require.Empty(t, s.Keys(block.Folder))
		require.Equal(t, [][]byte{damaged}, slices.Collect(maps.Values(s.backUp(catalog.DamagedFolder))))
	})
}

func TestADeletionNamesTheCopyOfADamagedBlockThatMayHaveItsRows(t *testing.T) {
	playDamaged(t, func(s *stage) {
		s.giveUpABlock()
		h := s.start(both)
		removal := func(tenant string) client.Removal {
			var reply struct{ Deletions []client.Removal }
			require.NoError(t, json.Unmarshal(s.must(h, tenant, http.MethodGet, deletionsPath), &reply))
			return reply.Deletions[0]
		}
		for _, tenant := range ledgerTenants {
			s.must(h, tenant, http.MethodPost, deletionsPath, "signal=whole-tenant")
		}
		time.Sleep(2 * time.Minute)
		require.True(t, removal("other").Gone)
		require.False(t, removal("default").Gone)
		require.Equal(t, s.Keys(catalog.DamagedFolder), removal("default").DamagedLeft)
		require.False(t, s.lift(h, removal("default").ID, new(int64)))

		s.erase(s.Keys(catalog.DamagedFolder)...)
		require.True(t, removal("default").Gone)
	})
}
