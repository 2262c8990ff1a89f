package compact_test

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"pail/internal/base/keys"
	"pail/internal/compact"
	"pail/internal/compact/compacttest"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
)

// erasing is a signal in which a deletion covers the rows of one key. Its blocks have a row for each of their keys.
// A search for the tenant "slow" never ends.
type erasing struct {
	signal.Signal
	price    int64
	compiled atomic.Int64 // the most at one time
}

type erasingTail struct{ signal.Tail }

func (*erasing) NewTail(keys.Range, []signal.Block) signal.Tail { return erasingTail{} }

func (e *erasing) Price(_ signal.Deletion, pay func(int64) error) error { return pay(e.price) }

func (erasingTail) Cover(ctx context.Context, _ signal.View, d signal.Deletion, found func(signal.Covered) error) error {
	if d.Tenant == "slow" {
		<-ctx.Done()
	}
	return found(signal.Covered{})
}

func (e *erasing) Purge(ctx context.Context, b signal.Block, deletions []signal.Deletion, out signal.BlockSink) error {
	e.compiled.Store(max(e.compiled.Load(), e.price*int64(len(deletions))))
	return compacttest.WriteBlock(ctx, slices.DeleteFunc(rowsWith(deletions[0].Tenant, b.Contents().Keys), func(r compacttest.Row) bool {
		return slices.ContainsFunc(deletions, func(d signal.Deletion) bool { return d.Keys.Contains(r.Key) })
	}), out)
}

func rowsWith(tenant string, r keys.Range) (rows []compacttest.Row) {
	for key := r.Lo; key <= r.Hi; key++ {
		rows = append(rows, compacttest.Row{Tenant: tenant, Key: key, Time: time.Now().UnixMilli()})
	}
	return rows
}

// writeAndDelete stores a block, and a deletion for each of its rows but the last.
func writeAndDelete(n *compacttest.Node, tenant string, r keys.Range) {
	n.Write(rowsWith(tenant, r)...)
	n.Compact()
	n.Checkpoint(func(c *catalog.Checkpoint) {
		for key := r.Lo; key < r.Hi; key++ {
			c.Deletions.Add(signal.Deletion{Tenant: tenant, Kind: compacttest.Kind, End: math.MaxInt64, Keys: keys.One(key)})
		}
	})
}

// besideMerger runs a script beside a small node's merger. Its function settle gives that a minute.
func besideMerger(t *testing.T, e *erasing, script func(n *compacttest.Node, settle func())) {
	synctest.Test(t, func(t *testing.T) {
		n := compacttest.Start(t, bucket.NewMemory(), 1)
		e.Signal = compacttest.Signals[compacttest.Kind]
		ctx, stop := context.WithCancel(sched.New(sched.Config{Cores: 1, Memory: 512 << 20}).Context(t.Context()))
		var merging sync.WaitGroup
		defer merging.Wait()
		defer stop()
		merging.Go(func() { compact.NewMerger(n.Proposer, signal.Set{e, e, e}, compact.MergerOptions{}).Run(ctx) })
		script(n, func() {
			for range 30 {
				time.Sleep(compact.CheckpointInterval)
				n.Checkpoint()
			}
		})
	})
}

func TestAPurgeThatNeverEndsHoldsUpNoOtherTenant(t *testing.T) {
	besideMerger(t, new(erasing), func(n *compacttest.Node, settle func()) {
		for key := range uint64(3) {
			writeAndDelete(n, "slow", keys.Range{Lo: 2 * key, Hi: 2*key + 1})
		}
		settle()
		for key := range uint64(8) {
			writeAndDelete(n, "quiet", keys.Range{Lo: 2 * key, Hi: 2*key + 1})
		}
		settle()
		assert.Len(t, n.Rows(), 2*3+8)
		assert.Len(t, n.Blocks(), 3+1)
	})
}

func TestDearDeletionsArePurgedAFewAtATime(t *testing.T) {
	e := &erasing{price: 10 << 20}
	besideMerger(t, e, func(n *compacttest.Node, settle func()) {
		writeAndDelete(n, "rude", keys.Range{Lo: 1, Hi: 12})
		n.Checkpoint(func(c *catalog.Checkpoint) { c.Deletions.Lift(11) })
		settle()
		assert.Len(t, n.Rows(), 2)
		assert.LessOrEqual(t, e.compiled.Load(), int64(32<<20))
	})
}

func TestThePartsOfAnUploadGoOnceItsBlockIsJudged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := compacttest.Start(t, bucket.NewMemory(), 1)
		n.Write(rowsWith("default", keys.One(1))...)
		n.Compact()
		judged := n.Blocks()[0]
		partOf := func(id block.ID) string { return fmt.Sprint(bucket.PartsFolder, id.Key(), "/1-1") }
		underWay := partOf(block.ID{Lane: judged.Lane, N: judged.N + 1})
		n.Plant(partOf(judged), []byte("rows"))
		n.Plant(underWay, []byte("rows"))
		n.Sweep()
		assert.Equal(t, []string{underWay}, n.Keys(bucket.PartsFolder))
	})
}

// copying is an erasing in which every other block has a copy that only the purged one gives away.
type copying struct{ *erasing }

func (c copying) PurgeWithCopies(ctx context.Context, b signal.Block, others []signal.Block, deletions []signal.Deletion, out signal.BlockSink) (rewritten []int, err error) {
	for i := range others {
		rewritten = append(rewritten, i)
	}
	return rewritten, c.Purge(ctx, b, deletions, out)
}

func TestAPurgeReplacesTheBlocksOfCopiesInTheSameStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, c := compacttest.Start(t, bucket.NewMemory(), 1), copying{&erasing{Signal: compacttest.Signals[compacttest.Kind]}}
		rows := rowsWith("default", keys.Range{Lo: 1, Hi: 3})
		for _, ofBlock := range [][]compacttest.Row{rows[:2], rows[1:2], rows[2:]} {
			n.Write(ofBlock...)
			n.Compact()
		}
		n.Checkpoint(func(c *catalog.Checkpoint) {
			c.Deletions.Add(signal.Deletion{Tenant: "default", Kind: compacttest.Kind, End: math.MaxInt64, Keys: keys.One(1)})
		})
		ctx, stop := context.WithTimeout(t.Context(), compact.CheckpointInterval)
		defer stop()
		compact.NewMerger(n.Proposer, signal.Set{c, c, c}, compact.MergerOptions{}).Run(ctx)
		n.Checkpoint()
		assert.Len(t, n.Blocks(), 2)
		assert.Len(t, n.Rows(), 2)
	})
}
