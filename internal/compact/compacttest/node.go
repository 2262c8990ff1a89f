// Package compacttest lets a test take each step of compaction by hand, on the
// real lanes, catalog and blocks, and hold up any node's requests in between.
// It is meant for testing/synctest.
package compacttest

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/compact"
	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// Kind is the signal that a Node writes.
const Kind = signal.Logs

// Node is one process. Its methods fail the test at any error.
type Node struct {
	*Stage
	Client   *bucket.Client
	Catalog  *catalog.Catalog
	Lanes    *commit.Lanes
	Proposer *compact.Proposer
	Random   func() uint64
	// Ingest is the lane that Write uses, and opens if it is nil.
	Ingest *commit.Lane

	t   *testing.T
	ctx context.Context
}

// Connect returns a node that has only its Stage, Client and Random. Seeds must differ.
func Connect(t *testing.T, b bucket.Bucket, seed uint64) *Node {
	var mu sync.Mutex
	source := rand.NewPCG(seed, 1)
	n := &Node{Stage: &Stage{Bucket: b}, t: t, ctx: t.Context()}
	n.Random = func() uint64 {
		mu.Lock()
		defer mu.Unlock()
		return source.Uint64()
	}
	n.Client = bucket.NewClient(n.Stage, bucket.ClientOptions{NoHedging: true})
	t.Cleanup(n.Client.Close)
	return n
}

// Start returns a node of the store in b, which it creates if need be.
func Start(t *testing.T, b bucket.Bucket, seed uint64) *Node {
	n := Connect(t, b, seed)
	require.NoError(t, n.Join())
	return n
}

// Join creates or opens the store.
func (n *Node) Join() (err error) {
	if err := catalog.Create(n.ctx, n.Client, n.Random); err != nil {
		return err
	}
	if n.Catalog, err = catalog.Open(n.ctx, n.Client); err != nil {
		return err
	}
	n.Lanes = commit.NewLanes(n.ctx, n.Client, commit.Writer{Node: commit.NodeID(n.Random())}, n.Random)
	n.Proposer = compact.NewProposer(n.Lanes, n.Client, n.Catalog, Signals, nil)
	return nil
}

// SliceOf returns a chunk for each row.
func SliceOf(rows ...Row) (slice segment.Slice) {
	for _, row := range rows {
		slice[Kind] = append(slice[Kind], signal.Chunk{Tenant: row.Tenant, Keys: keys.One(row.Key), Data: encodeRows([]Row{row})})
	}
	return slice
}

// Write commits rows in one segment.
func (n *Node) Write(rows ...Row) commit.ID {
	var err error
	if n.Ingest == nil {
		n.Ingest, err = n.Lanes.Open(n.ctx, commit.Ingest, nil)
		require.NoError(n.t, err)
	}
	claim := n.Ingest.Claim()
	object, sections := segment.Build(SliceOf(rows...))
	index := segment.Index{Number: claim.Number(), Sections: sections}
	_, err = n.Client.Put(n.ctx, commit.ObjectKey(segment.Folder, n.Ingest.Lane, index.Number), object, bucket.Condition{})
	require.NoError(n.t, err)
	id, err := claim.Commit(n.ctx, index.Encode(), nil)
	require.NoError(n.t, err)
	return id
}

// Refresh returns the stored checkpoint.
func (n *Node) Refresh() *catalog.Checkpoint {
	cp, err := n.Catalog.Refresh(n.ctx)
	require.NoError(n.t, err)
	return cp
}

// Checkpoint folds every lane into a candidate, lets edits change it, and tries
// to store it. It returns why proposals were rejected.
func (n *Node) Checkpoint(edits ...func(*catalog.Checkpoint)) []error {
	n.Refresh()
	base, sightings, err := (&catalog.Survey{Catalog: n.Catalog}).Run(n.ctx, commit.Ingest, commit.Compaction)
	require.NoError(n.t, err)
	next, rejected := catalog.Next(base, 0, sightings, n.Random)
	for _, edit := range edits {
		edit(next)
	}
	_, err = n.Catalog.Replace(n.ctx, base, next)
	require.NoError(n.t, err)
	return rejected
}

// Propose commits a proposal with one output for each list of rows.
func (n *Node) Propose(p catalog.Proposal, outputs ...[]Row) {
	require.NoError(n.t, n.Proposer.Propose(n.ctx, Kind, func(out signal.BlockSink) (catalog.Proposal, error) {
		for _, rows := range outputs {
			if err := WriteBlock(n.ctx, rows, out); err != nil {
				return p, err
			}
		}
		return p, nil
	}))
}

// Flush proposes to flush every shard that is behind in the node's current checkpoint.
func (n *Node) Flush() {
	cp := n.Catalog.Current()
	for kind := range signal.Kinds {
		for _, shard := range cp.Shards[kind] {
			if shard.Watermark == cp.Epoch {
				continue
			}
			chunks := n.tail(cp, shard.Watermark)[kind]
			require.NoError(n.t, n.Proposer.Propose(n.ctx, kind, func(out signal.BlockSink) (catalog.Proposal, error) {
				return catalog.Proposal{Keys: shard.Keys, From: shard.Watermark, To: cp.Epoch}, Signals[kind].Flush(n.ctx, shard.Keys, chunks, out)
			}))
		}
	}
}

// Compact puts every commit into blocks.
func (n *Node) Compact() {
	require.Empty(n.t, n.Checkpoint())
	n.Flush()
	require.Empty(n.t, n.Checkpoint())
}

// tail returns the chunks of the epochs after a watermark.
func (n *Node) tail(cp *catalog.Checkpoint, watermark uint64) (all segment.Slice) {
	for _, end := range cp.Frontier(cp.Epoch) {
		for seq := cp.Frontier(watermark).At(end.Lane).Next; seq < end.Next && !cp.Retired(end.Lane); seq++ {
			rec, err := commit.ReadSlot(n.ctx, n.Client, commit.ID{Lane: end.Lane, Seq: seq})
			require.NoError(n.t, err)
			slice, err := segment.Read(n.ctx, n.Client, rec, segment.Everything)
			require.NoError(n.t, err)
			all.Append(slice, segment.Everything)
		}
	}
	return all
}

// Rows returns, in order and as often as they are stored, the rows of the stored checkpoint.
func (n *Node) Rows() (all []Row) {
	cp := n.Refresh()
	for _, shard := range cp.Shards[Kind] {
		rows, err := rowsIn(shard.Keys, n.tail(cp, shard.Watermark)[Kind])
		require.NoError(n.t, err)
		all = append(all, rows...)
	}
	for b := range cp.Blocks() {
		rows, err := readBlock(n.ctx, block.OpenUncached(n.Client, b.Meta))
		require.NoError(n.t, err)
		all = append(all, rows...)
	}
	slices.SortFunc(all, Row.Compare)
	return all
}

// Blocks returns the ids of the live blocks.
func (n *Node) Blocks() (ids []block.ID) {
	for b := range n.Refresh().Blocks() {
		ids = append(ids, b.ID)
	}
	return ids
}

// Merge proposes the merges that are due, and returns how many there were.
func (n *Node) Merge() int {
	n.Refresh()
	proposed, err := compact.NewMerger(n.Proposer, Signals, compact.MergerOptions{}).Pass(n.ctx)
	require.NoError(n.t, err)
	return proposed
}

// Sweep deletes all garbage, with no grace.
func (n *Node) Sweep() {
	require.NoError(n.t, compact.NewSweeper(n.Client, n.Catalog, compact.SweeperOptions{}).Pass(n.ctx))
}

// Keys lists the bucket.
func (n *Node) Keys(prefix string) (found []string) {
	entries, err := n.Client.ListAll(n.ctx, prefix, "")
	require.NoError(n.t, err)
	for _, e := range entries {
		found = append(found, e.Key)
	}
	return found
}

// Object returns what the bucket holds under key.
func (n *Node) Object(key string) []byte {
	object, err := n.Client.Get(n.ctx, key, bucket.GetOptions{})
	require.NoError(n.t, err)
	return slices.Clone(object.Data)
}

// Plant puts an object, as a late request or a careless operator would.
func (n *Node) Plant(key string, data []byte) {
	_, err := n.Client.Put(n.ctx, key, data, bucket.Condition{})
	require.NoError(n.t, err)
}

// Enrol stores the next roster, as change makes it.
func (n *Node) Enrol(change func(*catalog.Roster)) {
	stored, err := n.Catalog.ReadRoster(n.t.Context(), catalog.StoredRoster{})
	require.NoError(n.t, err)
	next := *stored.Roster
	next.Term++
	change(&next)
	_, err = n.Catalog.ReplaceRoster(n.t.Context(), stored, &next)
	require.NoError(n.t, err)
	n.Catalog.Adopt(&next)
}
