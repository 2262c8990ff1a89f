package compact_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/compact"
	"pail/internal/compact/compacttest"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

func TestHazard26AFlushOfAnotherBranchIsRejected(t *testing.T) {
	twoNodes(t, func(t *testing.T, a, _ *node) {
		old := a.Object(catalog.CheckpointKey)
		a.Write(aged(1, 0))
		a.Checkpoint() // epoch 1 has one row
		a.Write(aged(2, 0))
		a.Plant(catalog.CheckpointKey, old)
		b := compacttest.Start(t, a.Bucket, 3)
		b.Checkpoint() // and now two
		a.Flush()
		assert.NotEmpty(t, b.Checkpoint())
		assert.Len(t, b.Rows(), 2)

		_, err := a.Catalog.Refresh(t.Context())
		assert.ErrorIs(t, err, catalog.ErrStale, "though the generation is higher than the one it knows")
	})
}

func TestHazard26NothingIsDeletedBeforeTheWitnessIsStored(t *testing.T) {
	twoNodes(t, func(t *testing.T, a, b *node) {
		a.Write(aged(1, 0))
		a.Compact()
		before := b.Keys("")
		resume := paused(a.HoldPuts(catalog.WitnessKey), a.Sweep)
		assert.Equal(t, before, b.Keys(""))
		resume()
	})
}

func TestHazard26AnOldCatalogIsSeenAmongManyFences(t *testing.T) {
	twoNodes(t, func(t *testing.T, a, b *node) {
		for i := range 20 * bucket.PageSize { // these sort before every lane
			_, err := a.Bucket.Put(t.Context(), fmt.Sprintf("%s%016x/%016x", commit.CommitsFolder, i, 0), nil, bucket.Condition{})
			require.NoError(t, err)
		}
		old := a.Object(catalog.CheckpointKey)
		sweeper := compact.NewSweeper(a.Client, a.Catalog, compact.SweeperOptions{})
		require.NoError(t, sweeper.Pass(t.Context()))
		a.Write(aged(1, 0))
		a.Compact()
		require.NoError(t, sweeper.Pass(t.Context()))
		a.Plant(catalog.CheckpointKey, old)
		require.NoError(t, a.Client.Delete(t.Context(), []string{catalog.WitnessKey}))

		late := compacttest.Connect(t, a.Bucket, 3)
		assert.ErrorIs(t, late.Join(), catalog.ErrStale)
		assert.Less(t, late.Client.Requests().List, int64(10))

		time.Sleep(time.Minute) // b has known only the old one
		_, _, err := (&catalog.Survey{Catalog: b.Catalog}).Run(t.Context(), commit.Ingest)
		assert.ErrorIs(t, err, catalog.ErrStale)
	})
}

// With one record in each lane since the old checkpoint, no slot has been swept, but a segment has.
func TestHazard26AProposalShowsAnOldCatalog(t *testing.T) {
	twoNodes(t, func(t *testing.T, a, b *node) {
		old := a.Object(catalog.CheckpointKey)
		a.Write(aged(1, 0))
		a.Checkpoint()
		flush := func(n *node, kind signal.Kind) {
			require.NoError(t, n.Proposer.Propose(t.Context(), kind, func(signal.BlockSink) (catalog.Proposal, error) {
				return catalog.Proposal{Keys: keys.All, To: 1}, nil
			}))
		}
		a.Propose(catalog.Proposal{Keys: keys.All, To: 1}, []row{aged(1, 0)})
		flush(compacttest.Start(t, a.Bucket, 3), signal.Metrics)
		flush(compacttest.Start(t, a.Bucket, 4), signal.Traces)
		require.Empty(t, b.Checkpoint())
		b.Sweep()
		require.Empty(t, b.Keys(segment.Folder))
		a.Plant(catalog.CheckpointKey, old)
		require.NoError(t, a.Client.Delete(t.Context(), []string{catalog.WitnessKey}))

		assert.ErrorIs(t, compacttest.Connect(t, a.Bucket, 5).Join(), catalog.ErrStale)
	})
}

// This is TestHazard26AFlushOfAnotherBranchIsRejected, with two authors who take turns before the flush is judged.
func TestAFlushOfAnotherBranchIsRejectedAfterManyTerms(t *testing.T) {
	for _, terms := range []int{30, 40} {
		t.Run(fmt.Sprint(terms, " terms"), func(t *testing.T) {
			twoNodes(t, func(t *testing.T, a, _ *node) {
				old := a.Object(catalog.CheckpointKey)
				a.Write(aged(1, 0))
				a.Checkpoint() // epoch 1 has one row
				a.Write(aged(2, 0))
				a.Plant(catalog.CheckpointKey, old)
				authors := []*node{compacttest.Start(t, a.Bucket, 3), compacttest.Start(t, a.Bucket, 4)}
				for term := range terms {
					authors[term%2].Checkpoint() // and now two
				}
				a.Flush()
				authors[0].Checkpoint()
				require.Len(t, authors[0].Rows(), 2)
			})
		})
	}
}
