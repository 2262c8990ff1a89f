package backup_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/backup"
	"pail/internal/base/keys"
	"pail/internal/compact/compacttest"
	"pail/internal/repair"
	"pail/internal/signal"
	"pail/internal/store/bucket"
)

func signals(*keys.Hasher) signal.Set { return compacttest.Signals }

// rig is a store with one node, and a destination for its backups.
type rig struct {
	*compacttest.Node
	t       *testing.T
	backups *compacttest.Node
	written []compacttest.Row
	seeds   atomic.Uint64
}

func withRig(t *testing.T, test func(*testing.T, *rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{t: t}
		r.Node = r.connect(bucket.NewMemory())
		require.NoError(t, r.Join())
		r.backups = r.empty()
		test(t, r)
	})
}

func (r *rig) connect(b bucket.Bucket) *compacttest.Node {
	return compacttest.Connect(r.t, b, r.seeds.Add(1))
}

func (r *rig) empty() *compacttest.Node { return r.connect(bucket.NewMemory()) }

// write commits a new row, and returns all that have been written.
func (r *rig) write() []compacttest.Row {
	row := compacttest.Row{Tenant: "default", Key: uint64(len(r.written)), Time: time.Now().UnixMilli()}
	r.Write(row)
	r.written = append(r.written, row)
	return slices.Clone(r.written)
}

// churn leaves none of the store's earlier segments, and often none of its blocks.
func (r *rig) churn() {
	r.write()
	r.Compact()
	r.Merge()
	r.Checkpoint()
	r.Sweep()
}

// fill gives the store blocks, commits that a checkpoint counts, and some that none does.
func (r *rig) fill() []compacttest.Row {
	r.churn()
	r.churn()
	r.write()
	r.Checkpoint()
	r.Ingest = nil
	return r.write()
}

func (r *rig) tryBackUp(ctx context.Context, from, to *compacttest.Node, opt backup.Options) (*backup.Result, error) {
	opt.Random = from.Random
	return backup.Run(ctx, from.Client, to.Client, opt)
}

func (r *rig) backUp(opt backup.Options) *backup.Result {
	time.Sleep(time.Second)
	result, err := r.tryBackUp(r.t.Context(), r.Node, r.backups, opt)
	require.NoError(r.t, err)
	return result
}

func (r *rig) tryRestore(ctx context.Context, to *compacttest.Node, opt backup.RestoreOptions) (*backup.Restored, error) {
	opt.Random = to.Random
	return backup.Restore(ctx, r.backups.Client, to.Client, opt)
}

// restore returns a node of a new store, which it has checked.
func (r *rig) restore(opt backup.RestoreOptions) *compacttest.Node {
	to := r.empty()
	_, err := r.tryRestore(r.t.Context(), to, opt)
	require.NoError(r.t, err)
	return r.open(to)
}

func (r *rig) trySalvage(ctx context.Context, from, to *compacttest.Node) (*backup.Restored, error) {
	return backup.Salvage(ctx, from.Client, to.Client, signals, backup.RestoreOptions{Random: to.Random})
}

// open joins a store that must be sound.
func (r *rig) open(n *compacttest.Node) *compacttest.Node {
	report, err := repair.Fsck(r.t.Context(), n.Client, signals)
	require.NoError(r.t, err)
	require.Empty(r.t, report.Damaged)
	require.NoError(r.t, n.Join())
	return n
}

func contents(n *compacttest.Node) map[string]string {
	all := map[string]string{}
	for _, key := range n.Keys("") {
		all[key] = string(n.Object(key))
	}
	return all
}

func flip(n *compacttest.Node, key string) {
	object := n.Object(key)
	object[len(object)/2] ^= 1
	n.Plant(key, object)
}

func keysWith(n *compacttest.Node, part string) []string {
	return slices.DeleteFunc(n.Keys(""), func(key string) bool { return !strings.Contains(key, part) })
}

func erase(t *testing.T, n *compacttest.Node, keys ...string) {
	require.NoError(t, n.Client.Delete(t.Context(), keys))
}

// mortal is a bucket that kills its user after some number of changes.
type mortal struct {
	bucket.Bucket
	left atomic.Int64
	kill func()
}

// killedAfter returns a way to n's bucket, and a context that ends once that has taken so many puts and deletions.
func (r *rig) killedAfter(changes int64, n *compacttest.Node) (context.Context, *compacttest.Node) {
	ctx, kill := context.WithCancel(r.t.Context())
	m := &mortal{Bucket: n.Bucket, kill: kill}
	m.left.Store(changes)
	return ctx, r.connect(m)
}

func (m *mortal) dead() bool {
	if m.left.Add(-1) >= 0 {
		return false
	}
	m.kill()
	return true
}

func (m *mortal) Put(ctx context.Context, key string, data []byte, cond bucket.Condition) (string, error) {
	if m.dead() {
		return "", context.Canceled
	}
	return m.Bucket.Put(ctx, key, data, cond)
}

func (m *mortal) Delete(ctx context.Context, keys []string) error {
	for _, key := range keys {
		if m.dead() {
			return context.Canceled
		}
		if err := m.Bucket.Delete(ctx, []string{key}); err != nil {
			return err
		}
	}
	return nil
}

// watched is a bucket that calls a function before each get and each deletion.
type watched struct {
	bucket.Bucket
	before func(op, key string)
}

func (w watched) Get(ctx context.Context, key string, opt bucket.GetOptions) (bucket.Object, error) {
	w.before("get", key)
	return w.Bucket.Get(ctx, key, opt)
}

func (w watched) Delete(ctx context.Context, keys []string) error {
	w.before("delete", keys[0])
	return w.Bucket.Delete(context.WithoutCancel(ctx), keys)
}
