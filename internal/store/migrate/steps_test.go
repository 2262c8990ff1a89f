package migrate

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/store/catalog"
)

func TestRowsKeepTheirOldLabelsForAsLongAsAStoredOneMayBeDated(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for name, c := range map[string]struct{ first, last, want time.Duration }{
		"all are past":           {-time.Hour, -time.Minute, 10 * time.Minute},
		"a clock is hours ahead": {-time.Hour, 3 * time.Hour, 3*time.Hour + 10*time.Minute},
		"a stray is beside them": {time.Hour, year, 24*time.Hour + 10*time.Minute},
		"a stray is alone":       {year, year, 10 * time.Minute},
	} {
		withOldStore(t, format4, func(t *testing.T, r *rig) {
			now := time.Now()
			next := catalog.Amend(r.catalog.Current(), 1, rand.Uint64)
			next.AmendBlocks(func(b *catalog.Block) {
				b.MinTime, b.MaxTime = now.Add(c.first).UnixMilli(), now.Add(c.last).UnixMilli()
			}, rand.Uint64)
			noteUpgrade(r.migration(), next)
			require.Equal(t, c.want, time.Unix(0, next.Upgraded).Sub(now), name)
		})
	}
}
