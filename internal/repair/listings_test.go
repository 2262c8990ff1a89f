package repair_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"pail/internal/compact/compacttest"
	"pail/internal/repair"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/lab/faults"
)

// misleading is a bucket that damages every second listing of each page.
type misleading struct {
	bucket.Bucket
	mu      sync.Mutex
	random  *rand.Rand
	damaged map[string]bool
}

func mislead(b bucket.Bucket, seed uint64) *misleading {
	return &misleading{Bucket: b, random: rand.New(rand.NewPCG(seed, 0)), damaged: map[string]bool{}}
}

func (m *misleading) List(ctx context.Context, prefix, after string) (bucket.Page, error) {
	page, err := m.Bucket.List(ctx, prefix, after)
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.damaged[prefix+after] = !m.damaged[prefix+after]; m.damaged[prefix+after] {
		page.Entries = faults.DamageListing(prefix, after, page.Entries, m.random)
	}
	return page, err
}

func TestFsckFindsNoDamageThatOnlyAListingShows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := variedStore(t)
		for seed := range uint64(200) {
			require.Empty(t, damaged(t, compacttest.Connect(t, mislead(n.Bucket, seed), 5)), "seed %d", seed)
		}
	})
}

func TestACatalogThatIsRebuiltByDamagedListingsIsSound(t *testing.T) {
	for seed := range uint64(60) {
		synctest.Test(t, func(t *testing.T) {
			n := variedStore(t)
			n.Checkpoint()
			rows := slices.Compact(n.Rows())
			uncounted := compacttest.Start(t, n.Bucket, 7)
			for key := range uint64(3) {
				rows = append(rows, row(100+key))
				uncounted.Write(rows[len(rows)-1])
			}
			require.NoError(t, n.Client.Delete(t.Context(), []string{catalog.CheckpointKey}))
			operator := compacttest.Connect(t, mislead(n.Bucket, seed), 5)
			plan, err := repair.Run(t.Context(), operator.Client, repair.Options{Signals: signals, Random: operator.Random, Apply: true})
			require.NoError(t, err, "seed %d", seed)
			for _, step := range plan.Steps {
				require.Empty(t, step.Losses, "seed %d", seed)
			}
			after := compacttest.Start(t, n.Bucket, 6)
			require.Empty(t, damaged(t, after), "seed %d", seed)
			after.Compact()
			// A rebuild may flush commits again, and only real signals count such rows once.
			require.ElementsMatch(t, rows, slices.Compact(after.Rows()), "seed %d", seed)
		})
	}
}
