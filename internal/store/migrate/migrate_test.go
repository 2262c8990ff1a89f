package migrate

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/wire"
	"pail/internal/store/block"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// checkpointAsOldLeader stores the checkpoint again with the next generation and another nonce.
func (r *rig) checkpointAsOldLeader() {
	const magic = "PailCat"
	old := r.stored(catalog.CheckpointKey)
	format := wire.Format{Magic: magic, Version: old[len(magic)]}
	body := wire.NewReader(old[len(magic)+1 : len(old)-4])
	r.overwrite(catalog.CheckpointKey, format.Seal(func(w *wire.Writer) {
		if !r.catalog.Current().Unnumbered {
			w.Uint(body.Uint())
		}
		w.Uint(body.Uint() + 1)
		w.Fixed(body.Fixed())
		w.Fixed(body.Fixed() + 1)
		w.B = append(w.B, body.B...)
	}))
}

// requireShutOut looks at the store as the builds of each format do.
func (r *rig) requireShutOut() {
	require.Greater(r.t, r.stored(catalog.CheckpointKey)[len("PailCat")], byte(5), "format 2 reads versions 3 to 5")
	if r.catalog.Upgraded {
		require.NoError(r.t, wire.Format{Magic: "PailStore", Version: 3}.Open(r.stored(catalog.StoreKey), func(identity *wire.Reader) {
			require.NotEqual(r.t, r.catalog.ID, identity.Fixed(), "it exits at another id")
			identity.Bytes()
		}))
		_, err := block.Describe(r.ctx, r.client, block.Stop, int64(len(r.stored(block.Stop.Key()))))
		require.ErrorContains(r.t, err, "has format version", "its repair gives up at these words")
	}

	upgraded := r.open()
	require.Equal(r.t, catalog.FormatServed, upgraded.Format)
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

// outcome is all that the bucket holds, but for the checkpoint's nonces and generation.
type outcome struct {
	Objects   map[string]string
	Blocks    []catalog.Block
	Retention catalog.Retention
	Deletions uint64
}

func (r *rig) outcome() outcome {
	cp := r.open().Current()
	o := outcome{Objects: map[string]string{}, Retention: cp.Retention, Deletions: cp.Deletions.Version}
	for b := range cp.Blocks() {
		o.Blocks = append(o.Blocks, *b)
	}
	entries, err := r.client.ListAll(r.ctx, "", "")
	require.NoError(r.t, err)
	for _, e := range entries {
		if e.Key != catalog.CheckpointKey && e.Key != catalog.WitnessKey && !strings.HasPrefix(e.Key, catalog.PagesFolder) {
			o.Objects[e.Key] = string(r.stored(e.Key))
		}
	}
	return o
}

// plainOutcome is that of an upgrade by one node that nothing disturbs. The tests of cmd/pail read such a store through real nodes.
func plainOutcome(t *testing.T, folder string) (o outcome) {
	withOldStore(t, folder, func(t *testing.T, r *rig) {
		require.NoError(t, r.upgrade(r.ctx))
		o = r.outcome()
	})
	return o
}

func TestNewNodesWriteNothingWhileOldOnesRunAndThenShutThemOut(t *testing.T) {
	forEachOldStore(t, func(t *testing.T, folder string) {
		withOldStore(t, folder, func(t *testing.T, r *rig) {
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
			require.Equal(t, identity, r.stored(catalog.StoreKey))
			nodes.Wait()
			r.requireShutOut()
		})
	})
}

func TestAnUpgradeThatIsKilledAfterAnyPutIsFinishedByTheNextNode(t *testing.T) {
	forEachOldStore(t, func(t *testing.T, folder string) {
		want := plainOutcome(t, folder)
		for puts, killed := int64(1), true; killed; puts++ {
			withOldStore(t, folder, func(t *testing.T, r *rig) {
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
				killed = r.upgrade(life) != nil
				require.True(t, killed || puts > 4)
				require.NoError(t, r.upgrade(r.ctx))
				r.requireShutOut()
				require.Equal(t, want, r.outcome(), "killed after put %d", puts)
			})
		}
	})
}

func TestNewNodesThatRaceLeaveWhatOneWould(t *testing.T) {
	forEachOldStore(t, func(t *testing.T, folder string) {
		want := plainOutcome(t, folder)
		for seed := range uint64(20) {
			withOldStore(t, folder, func(t *testing.T, r *rig) {
				chance := rand.New(rand.NewPCG(seed, 0))
				r.before = func(context.Context, string, string) {
					r.mu.Lock()
					delay := time.Duration(chance.ExpFloat64() * float64(20*time.Millisecond))
					r.mu.Unlock()
					time.Sleep(delay)
				}
				var nodes sync.WaitGroup
				for range 4 {
					nodes.Go(func() { require.NoError(t, r.migration().Upgrade(r.ctx, r.open(), func() error { return nil })) })
				}
				nodes.Wait()
				r.requireShutOut()
				require.Equal(t, want, r.outcome(), fmt.Sprint("seed ", seed))
			})
		}
	})
}

// takeIn stores a checkpoint as a leader would, and returns it with why proposals were rejected.
func (r *rig) takeIn() (*catalog.Checkpoint, []error) {
	leader := r.open()
	base, sightings, err := (&catalog.Survey{Catalog: leader}).Run(r.ctx, commit.Ingest, commit.Compaction)
	require.NoError(r.t, err)
	next, rejected := catalog.Next(base, 1, sightings, rand.Uint64)
	stored, err := leader.Replace(r.ctx, base, next)
	require.NoError(r.t, err)
	return stored, rejected
}

func (r *rig) lane(kind commit.Kind) *commit.Lane {
	lane, err := commit.NewLanes(r.ctx, r.client, commit.Writer{Node: 1}, rand.Uint64).Open(r.ctx, kind, nil)
	require.NoError(r.t, err)
	return lane
}

// An old writer has read the identity just before the upgrade, and its record beats the fence.
func TestAnUpgradeKeepsTheRecordThatBeatsItsFence(t *testing.T) {
	forEachOldStore(t, func(t *testing.T, folder string) {
		withOldStore(t, folder, func(t *testing.T, r *rig) {
			lane := r.lane(commit.Ingest)
			var id commit.ID
			r.afterPut = func(key string) (err error) {
				if key == catalog.StoreKey {
					id, err = lane.Claim().Commit(r.ctx, []byte("rows"), nil)
					require.NoError(t, err)
				}
				return nil
			}
			require.NoError(t, r.upgrade(r.ctx))
			r.requireShutOut()
			_, err := lane.Claim().Commit(r.ctx, []byte("too late"), nil)
			require.ErrorIs(t, err, commit.ErrLaneOver)
			cp, _ := r.takeIn()
			require.True(t, cp.Frontier(cp.Epoch).Holds(id))
		})
	})
}

// An old node may have proposed a purge just before it was stopped, or may do so when it wakes.
func TestNoProposalOfAnOldNodeIsTakenAfterTheUpgrade(t *testing.T) {
	withOldStore(t, format4, func(t *testing.T, r *rig) {
		old := r.catalog.Current()
		blocks := slices.Collect(old.Blocks())
		b := blocks[slices.IndexFunc(blocks, func(b *catalog.Block) bool { return b.Purged < old.Deletions.Version })]
		spare := catalog.Proposal{Kind: b.Kind, Keys: b.Keys, Inputs: []block.ID{b.ID}, Basis: old.Version(), Purged: old.Deletions.Version, Spared: true}
		entry := spare.Encode()
		require.NoError(t, r.upgrade(r.ctx))
		lane := r.lane(commit.Compaction)
		for _, try := range []struct {
			entry []byte
			taken bool
		}{{entry[:len(entry)-2], false}, {entry, true}} { // format 4 lacks the last two fields
			_, err := lane.Claim().Commit(r.ctx, try.entry, nil)
			require.NoError(t, err)
			cp, rejected := r.takeIn()
			require.Equal(t, try.taken, cp.Block(b.ID).Purged == old.Deletions.Version, rejected)
		}
	})
}

// The old leader could store nothing either, and needs a moment once the bucket is back.
func TestAnOutageOfTheBucketDoesNotPassForTheEndOfTheOldNodes(t *testing.T) {
	withOldStore(t, format2, func(t *testing.T, r *rig) {
		back := make(chan struct{})
		var looks atomic.Int64
		r.before = func(_ context.Context, _, key string) {
			if key == catalog.CheckpointKey && looks.Add(1) == 2 {
				time.Sleep(15 * time.Second)
				close(back)
			}
		}
		var leader sync.WaitGroup
		defer leader.Wait()
		leader.Go(func() {
			<-back
			time.Sleep(3 * time.Second)
			r.checkpointAsOldLeader()
		})
		require.ErrorIs(t, r.migration().Upgrade(r.ctx, r.catalog, func() error { return errOldNode }), errOldNode)
		require.Zero(t, r.client.Requests().Put)
	})
}
