package traces

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
	"pail/internal/traces/proto"
	"pail/internal/traces/query"
	"pail/internal/traces/span"
)

// noisyServices is a node with some copies of a trace whose every span has a long service of its own.
// The directories of its blocks are three times as large as the rows.
func noisyServices(t *testing.T, memory int64, copies int) *smallNode {
	const spans = 1000
	n := newSmallNode(t, memory)
	n.write(heavyTenant, repeated(1, spans+1, func(i int) []byte {
		return resourceOf("service.name", noise(i, maxServiceBytes), nest(proto.ListField, numbered(1, i)))
	}))
	for range copies {
		var sink signaltest.Sink
		require.NoError(t, n.Flush(t.Context(), keys.All, n.chunks, &sink))
		n.blocks = append(n.blocks, sink.Blocks...)
	}
	n.Signal = New(signaltest.Hasher) // as on a node, only the scheduler knows the memory
	return n
}

// scanCost is what a scan has kept in the end, and the most that it has borrowed at once.
type scanCost struct {
	mu                           sync.Mutex
	kept, borrowed, mostBorrowed int64
}

func (c *scanCost) add(kept, borrowed int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.kept += kept
	c.borrowed += borrowed
	c.mostBorrowed = max(c.mostBorrowed, c.borrowed)
}

// lookUp scans for the trace as a shard does: in a task, under a request's context that has no scheduler.
func (n *smallNode) lookUp(read sched.Read) (*scanCost, error) {
	s := sched.New(sched.Config{Cores: 8, Memory: n.memory})
	ctx, task := s.Start(context.Background(), sched.ShortRead, heavyTenant)
	defer task.End()
	var blocks []signal.Block
	for _, b := range n.blocks {
		blocks = append(blocks, slowBlock{b, 20 * time.Millisecond})
	}
	cost := new(scanCost)
	charge := read.Charger(task)
	v := signal.View{
		Tenant: heavyTenant, Keys: keys.All,
		Blocks: func(_, _ int64) []signal.Block { return blocks },
		Charge: func(bytes int64) error {
			cost.add(bytes, 0)
			return charge(bytes)
		},
		Borrow: func(bytes int64) error {
			cost.add(0, bytes)
			return task.Borrow(bytes)
		},
	}
	sc := scanning{newStore().Scanner(heavyTenant), func(request []byte) ([][]byte, error) {
		reply, err := n.NewTail(keys.All, nil).Scan(ctx, v, request)
		return [][]byte{reply}, err
	}}
	_, err := query.Find(ctx, sc, keys.All, []span.ID{idOf(1)}, span.AllTime)
	return cost, err
}

func (n *smallNode) emptyCaches() {
	for _, b := range n.blocks {
		b.(*signaltest.Block).Forget()
	}
}

func TestALookupReadsNoMoreBlocksAtOnceThanTheNodesMemoryAllows(t *testing.T) {
	const memory = 768 << 20
	n := noisyServices(t, memory, 8)
	n.emptyCaches()
	cost, err := n.lookUp(sched.Read{})
	require.NoError(t, err)
	require.LessOrEqual(t, cost.mostBorrowed, int64(memory/32))
}

func TestWhetherALookupFitsDoesNotDependOnWhatIsCached(t *testing.T) {
	n := noisyServices(t, 768<<20, 2)
	cost, err := n.lookUp(sched.Read{})
	require.NoError(t, err)
	for _, prepare := range []func(){func() {}, n.emptyCaches} {
		prepare()
		_, err = n.lookUp(sched.Read{MaxBytes: cost.kept})
		require.NoError(t, err)
		prepare()
		_, err = n.lookUp(sched.Read{MaxBytes: cost.kept - 1})
		require.Equal(t, refusal.OverLimit, refusal.Of(err))
	}
}
