package catalog_test

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/refusal"
	"pail/internal/base/wire"
	"pail/internal/store/block"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/migrate"
)

// migration changes nothing, and ends with its error.
type migration struct{ err error }

func (m migration) Objects(context.Context, *catalog.Catalog, catalog.Format) error { return m.err }

func (migration) Checkpoint(*catalog.Checkpoint) {}

func TestARunningNodeStopsAtANewerFormatAndCallsNothingDamaged(t *testing.T) {
	for name, meet := range map[string]func(*rig) error{
		"before a commit": func(r *rig) error { return r.catalog.Confirm(r.ctx) },
		"in the witness":  func(r *rig) error { return r.catalog.Check(r.ctx) },
		"in the checkpoint": func(r *rig) error {
			_, err := r.catalog.Refresh(r.ctx)
			return err
		},
		"as the leader": func(r *rig) error {
			_, err := r.catalog.Replace(r.ctx, r.current(), catalog.Amend(r.current(), self, rand.Uint64))
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(t *testing.T, r *rig) {
				r.checkpoint()
				catalog.AsLaterBuild(func() { require.NoError(t, r.open().Raise(r.ctx, catalog.Newest(), rand.Uint64, migration{})) })
				err := meet(r)
				require.ErrorIs(t, err, catalog.ErrNewer)
				require.NotEqual(t, refusal.Damaged, refusal.Of(err))
				require.NoError(t, r.catalog.Damage())
				require.ErrorIs(t, context.Cause(r.catalog.Ousted()), catalog.ErrNewer)
			})
		})
	}
}

func TestAFormatCountsOnlyOnceItsMigrationHasEnded(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		was := catalog.Newest()
		failure := errors.New("killed")
		catalog.AsLaterBuild(func() {
			require.NoError(t, r.open().Raise(r.ctx, was, rand.Uint64, migration{}), "a member knows no more")
			require.ErrorIs(t, r.open().Raise(r.ctx, was+1, rand.Uint64, migration{failure}), failure)
			require.Equal(t, was, r.open().Current().Format)
		})
		require.ErrorIs(t, r.catalog.Confirm(r.ctx), catalog.ErrNewer, "an older build writes nothing beside the migration")
		catalog.AsLaterBuild(func() {
			require.NoError(t, r.open().Raise(r.ctx, was+9, rand.Uint64, migration{}))
			require.NoError(t, r.open().Raise(r.ctx, was, rand.Uint64, migration{}))
			require.Equal(t, was+1, r.open().Current().Format)
		})
	})
}

func TestTheCommonFormatIsThatOfTheOldestMemberThoughItIsAbsent(t *testing.T) {
	roster := &catalog.Roster{Members: []catalog.Member{{Format: 5}, {Format: 4}}}
	require.EqualValues(t, 4, roster.CommonFormat())
	roster.Absent = []catalog.Absence{{Member: catalog.Member{Format: 3}}}
	read, err := catalog.DecodeRoster(roster.Encode())
	require.NoError(t, err)
	require.EqualValues(t, 3, read.CommonFormat())
}

// withOldStore has a store that b2bf69e was killed on.
func withOldStore(t *testing.T, test func(*testing.T, *rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{Memory: bucket.NewMemory(), t: t, ctx: t.Context()}
		r.client = bucket.NewClient(r, bucket.ClientOptions{NoHedging: true})
		defer r.client.Close()
		files := os.DirFS("../../../cmd/pail/testdata/old-stores/b2bf69e/bucket")
		require.NoError(t, fs.WalkDir(files, ".", func(key string, d fs.DirEntry, err error) error {
			if err != nil || d.IsDir() {
				return err
			}
			data, err := fs.ReadFile(files, key)
			r.overwrite(key, data)
			return err
		}))
		r.catalog = r.open()
		test(t, r)
	})
}

func (r *rig) stored(key string) []byte {
	object, err := r.Memory.Get(r.ctx, key, bucket.GetOptions{})
	require.NoError(r.t, err)
	return object.Data
}

// checkpointAsOldLeader stores the checkpoint again with another nonce.
func (r *rig) checkpointAsOldLeader() {
	old := r.stored(catalog.CheckpointKey)
	format := wire.Format{Magic: "PailCat", Version: old[len("PailCat")]}
	body := wire.NewReader(old[len("PailCat")+1 : len(old)-4])
	r.overwrite(catalog.CheckpointKey, format.Seal(func(w *wire.Writer) {
		w.Uint(body.Uint() + 1)
		w.Fixed(body.Fixed())
		w.Fixed(body.Fixed() + 1)
		w.B = append(w.B, body.B...)
	}))
}

// requireShutOut looks at the store as b2bf69e does.
func (r *rig) requireShutOut() {
	require.Greater(r.t, r.stored(catalog.CheckpointKey)[len("PailCat")], byte(5), "it reads versions 3 to 5")
	require.NoError(r.t, wire.Format{Magic: "PailStore", Version: 3}.Open(r.stored(catalog.StoreKey), func(identity *wire.Reader) {
		require.NotEqual(r.t, r.catalog.ID, identity.Fixed(), "it exits at another id")
		identity.Bytes()
	}))
	_, err := block.Describe(r.ctx, r.client, block.Stop, int64(len(r.stored(block.Stop.Key()))))
	require.ErrorContains(r.t, err, "has format version", "its repair gives up at these words")

	upgraded := r.open()
	require.Equal(r.t, catalog.FormatServed, upgraded.Current().Format)
	require.Equal(r.t, r.catalog.ID, upgraded.ID)
	require.Equal(r.t, r.catalog.Secret, upgraded.Secret)
	_, lanes, err := (&catalog.Survey{Catalog: upgraded}).Run(r.ctx, commit.Ingest)
	require.NoError(r.t, err)
	require.NotEmpty(r.t, lanes)
	for _, lane := range lanes {
		require.True(r.t, lane.Fenced, lane.Lane)
	}
}

func (r *rig) migration() migrate.Migration {
	return migrate.Migration{Client: r.client, Random: rand.Uint64, Log: slog.New(slog.DiscardHandler)}
}

func noOldNodes() error { return errors.New("an old node was seen") }

func TestNewNodesWriteNothingWhileOldOnesRunAndThenShutThemOut(t *testing.T) {
	withOldStore(t, func(t *testing.T, r *rig) {
		identity := r.stored(catalog.StoreKey)
		var said atomic.Int64
		var nodes sync.WaitGroup
		for range 3 {
			node := r.open()
			nodes.Go(func() {
				require.NoError(t, r.migration().Upgrade(r.ctx, node, func() error { said.Add(1); return nil }))
			})
		}
		for range 20 {
			time.Sleep(7 * time.Second) // as when a standby has to take over
			r.checkpointAsOldLeader()
		}
		require.Zero(t, r.client.Requests().Put)
		require.Positive(t, said.Load())
		require.True(t, bytes.Equal(identity, r.stored(catalog.StoreKey)))
		nodes.Wait()
		r.requireShutOut()
	})
}

func TestAnUpgradeThatIsKilledAfterAnyPutIsFinishedByTheNextNode(t *testing.T) {
	for puts, killed := int64(1), true; killed; puts++ {
		withOldStore(t, func(t *testing.T, r *rig) {
			life, kill := context.WithCancel(r.ctx)
			defer kill()
			var made atomic.Int64
			r.afterPut = func(string) error {
				if made.Add(1) == puts {
					kill()
					return life.Err()
				}
				return nil
			}
			killed = r.migration().Upgrade(life, r.open(), noOldNodes) != nil
			require.True(t, killed || puts > 5)
			require.NoError(t, r.migration().Upgrade(r.ctx, r.open(), noOldNodes))
			r.requireShutOut()
		})
	}
}

// An old writer has read the identity just before the upgrade, and its record beats the fence.
func TestAnUpgradeKeepsTheRecordThatBeatsItsFence(t *testing.T) {
	withOldStore(t, func(t *testing.T, r *rig) {
		r.lanes = commit.NewLanes(r.ctx, r.client, commit.Writer{Node: self}, rand.Uint64)
		lane := r.lane(commit.Ingest)
		var id commit.ID
		r.afterPut = func(key string) error {
			if key == catalog.StoreKey {
				id = r.write(lane, 1)
			}
			return nil
		}
		require.NoError(t, r.migration().Upgrade(r.ctx, r.catalog, noOldNodes))
		r.requireShutOut()
		_, err := lane.Claim().Commit(r.ctx, []byte("too late"), nil)
		require.ErrorIs(t, err, commit.ErrLaneOver)
		r.checkpoint()
		require.True(t, r.current().Frontier(r.current().Epoch).Holds(id))
	})
}

// The old leader could store nothing either, and needs a moment once the bucket is back.
func TestAnOutageOfTheBucketDoesNotPassForTheEndOfTheOldNodes(t *testing.T) {
	withOldStore(t, func(t *testing.T, r *rig) {
		back := make(chan struct{})
		r.beforeGet = map[string]func(){catalog.CheckpointKey: func() {
			r.beforeGet[catalog.CheckpointKey] = func() {
				time.Sleep(15 * time.Second)
				close(back)
			}
		}}
		var leader sync.WaitGroup
		defer leader.Wait()
		leader.Go(func() {
			<-back
			time.Sleep(3 * time.Second)
			r.checkpointAsOldLeader()
		})
		require.EqualError(t, r.migration().Upgrade(r.ctx, r.catalog, noOldNodes), noOldNodes().Error())
		require.Zero(t, r.client.Requests().Put)
	})
}
