package sim

import (
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
)

// leaveAsFormat4 stops all nodes, and stores the checkpoint again as one of format 4, after a change.
func (s *stage) leaveAsFormat4(change func(next *catalog.Checkpoint, client *bucket.Client, random func() uint64)) {
	s.killAll()
	client := bucket.NewClient(s.Store, bucket.ClientOptions{NoHedging: true})
	defer client.Close()
	cat, err := catalog.Open(s.life, client)
	require.NoError(s.t, err)
	random := rand.New(rand.NewPCG(1, 1)).Uint64
	next := catalog.Amend(cat.Current(), cat.Current().Leader, random)
	next.Format = catalog.FormatFourth
	change(next, client, random)
	_, err = cat.Replace(s.life, cat.Current(), next)
	require.NoError(s.t, err)
}

func TestAnUpgradePurgesAgainForADeletionByScope(t *testing.T) {
	play(t, func(s *stage) {
		s.sendRows(s.start(both), "default", rowNow(signal.Metrics))
		time.Sleep(5 * time.Second)
		s.rest()
		s.leaveAsFormat4(func(next *catalog.Checkpoint, _ *bucket.Client, random func() uint64) {
			next.Deletions.Add(signal.Deletion{
				Tenant: "default", Kind: signal.Metrics, Selectors: []string{"m0", `{otel_scope_name="secret"}`}, Start: math.MinInt64, End: math.MaxInt64, Keys: keys.All,
			})
			next.AmendBlocks(func(b *catalog.Block) { b.Purged = next.Deletions.Version }, random)
		})
		h := s.start(both)
		require.False(t, s.showsSamples(h, time.Now()))
		s.until("the bytes have left", func() bool { return s.deletionsAreGone(h, "default") })
		require.Zero(t, s.rowsInBucket(h, "default"))
	})
}

func TestABlockIsSearchedOnceForADeletionByScope(t *testing.T) {
	play(t, func(s *stage) {
		h := s.start(both)
		s.sendRows(h, "default", rowNow(signal.Metrics))
		s.must(h, "default", http.MethodPost, deletionsPath, "signal=metrics", `match[]=m0{otel_scope_name="secret"}`)
		time.Sleep(time.Minute)
		s.until("the bytes have left", func() bool { return s.deletionsAreGone(h, "default") })
		refused := s.Obstruct(Refuse, requests(h, "get", block.Folder))
		defer refused.Lift()
		require.True(t, s.deletionsAreGone(h, "default"))
	})
}

// A build of format 4 merged the block from 108 lines, and a copy of 100 of them from which a deletion had taken 10.
func TestAnUpgradeMergesADoubledBlockOnce(t *testing.T) {
	doubled, err := os.ReadFile("testdata/doubled-block")
	require.NoError(t, err)
	playDamaged(t, func(s *stage) {
		require.True(t, bucketPush(s, s.start(both), "its block is replaced"))
		s.rest()
		s.leaveAsFormat4(func(next *catalog.Checkpoint, client *bucket.Client, _ func() uint64) {
			id := block.ID{Lane: 0x7f08869b89342677, N: 6}
			s.putBack(objects{id.Key(): doubled})
			m, err := block.Describe(s.life, client, id, int64(len(doubled)))
			require.NoError(t, err)
			next.Correct(slices.Collect(next.Blocks())[0].ID, m)
		})
		s.start(both)
		s.rest()
		blocks := slices.Collect(s.checkpoint().Blocks())
		require.Len(t, blocks, 1)
		require.EqualValues(t, 108, blocks[0].Rows)
		require.False(t, blocks[0].Unverified)
	})
}

func TestAnUpgradeReadsASoundBlockOnceAndLeavesItAsItIs(t *testing.T) {
	play(t, func(s *stage) {
		require.True(t, bucketPush(s, s.start(both), "line"))
		s.rest()
		before := s.Keys(block.Folder)
		s.leaveAsFormat4(func(*catalog.Checkpoint, *bucket.Client, func() uint64) {})
		s.start(both)
		s.rest()
		require.Equal(t, before, s.Keys(block.Folder))
		require.False(t, slices.Collect(s.checkpoint().Blocks())[0].Unverified, "or each restart would read it again")
	})
}
