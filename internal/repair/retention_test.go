package repair_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/round"
	"pail/internal/compact/compacttest"
	"pail/internal/inspect"
	"pail/internal/repair"
	"pail/internal/store/block"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
)

// backUpCatalog returns a function that puts the checkpoint and the witness back.
func backUpCatalog(n *compacttest.Node) (putBack func()) {
	checkpoint := n.Object(catalog.CheckpointKey)
	witness := n.Object(catalog.WitnessKey)
	return func() {
		n.Plant(catalog.CheckpointKey, checkpoint)
		n.Plant(catalog.WitnessKey, witness)
	}
}

// A repair raises the version of the retention, so its checkpoint could pass for a later one than a change on another branch.
func TestARepairedCheckpointThatIsPutBackDoesNotShortenTheRetention(t *testing.T) {
	putBackARepair(t, func(t *testing.T, n *compacttest.Node) { mend(t, n) })
}

// putBackARepair undoes a repair, raises the retention, and brings back the repair's catalog.
func putBackARepair(t *testing.T, mend func(*testing.T, *compacttest.Node)) {
	for _, lost := range []string{catalog.CheckpointKey, block.Folder} {
		t.Run(lost, func(t *testing.T) {
			withNode(t, func(t *testing.T, n *compacttest.Node) {
				n.Write(row(1))
				n.Compact()
				n.Sweep()
				undoRepair := backUpCatalog(n)
				erase(t, n, n.Keys(lost)...)
				mend(t, n)
				redoRepair := backUpCatalog(n)

				undoRepair()
				if _, err := catalog.Open(t.Context(), n.Client); err != nil {
					erase(t, n, catalog.CheckpointKey)
					tryRepair(t, n)
				}
				_, err := inspect.SetRetention(t.Context(), n.Client, "", 400*day, n.Random)
				require.NoError(t, err)

				redoRepair()
				if _, err := catalog.Open(t.Context(), n.Client); err != nil {
					salvage(t, n)
				}
				rules, err := inspect.Retention(t.Context(), n.Client)
				require.NoError(t, err)
				require.GreaterOrEqual(t, time.Duration(rules.Default), 400*day)
			})
		})
	}
}

// lastPut is a bucket that ends a context once it has taken a checkpoint that is not halted.
type lastPut struct {
	bucket.Bucket
	kill func()
}

func (b lastPut) Put(ctx context.Context, key string, data []byte, cond bucket.Condition) (string, error) {
	etag, err := b.Bucket.Put(ctx, key, data, cond)
	if key == catalog.CheckpointKey && !bytes.Contains(data, []byte("PailHalted")) {
		b.kill()
	}
	return etag, err
}

// killAtTheCheckpoint lets a command get no further than the checkpoint, so it leaves no mark.
func killAtTheCheckpoint(t *testing.T, n *compacttest.Node, command func(context.Context, *bucket.Client) error) {
	ctx, kill := context.WithCancel(t.Context())
	defer kill()
	client := bucket.NewClient(lastPut{n.Stage, kill}, bucket.ClientOptions{NoHedging: true})
	defer client.Close()
	require.ErrorIs(t, command(ctx, client), context.Canceled)
}

func killedRepair(t *testing.T, n *compacttest.Node) {
	killAtTheCheckpoint(t, n, func(ctx context.Context, client *bucket.Client) error {
		_, err := repair.Run(ctx, client, repair.Options{Apply: true, Signals: signals, Random: n.Random})
		return err
	})
}

func TestTheCheckpointOfAKilledRepairThatIsPutBackDoesNotShortenTheRetention(t *testing.T) {
	putBackARepair(t, killedRepair)
}

// The second command may ask for what the store has again since it was put back.
func TestTheCheckpointOfAKilledChangeThatIsPutBackDoesNotShortenTheRetention(t *testing.T) {
	for _, keep := range []time.Duration{400 * day, catalog.DefaultRetention} {
		t.Run(keep.String(), func(t *testing.T) {
			withNode(t, func(t *testing.T, n *compacttest.Node) {
				undoChange := backUpCatalog(n)
				killAtTheCheckpoint(t, n, func(ctx context.Context, client *bucket.Client) error {
					_, err := inspect.SetRetention(ctx, client, "", day, n.Random)
					return err
				})
				redoChange := backUpCatalog(n)

				undoChange()
				_, err := inspect.SetRetention(t.Context(), n.Client, "", keep, n.Random)
				require.NoError(t, err)

				redoChange()
				if _, err := catalog.Open(t.Context(), n.Client); err != nil {
					salvage(t, n)
				}
				rules, err := inspect.Retention(t.Context(), n.Client)
				require.NoError(t, err)
				require.GreaterOrEqual(t, time.Duration(rules.Default), keep)
			})
		})
	}
}

func TestTheRetentionCanBeChangedByTwoAtOnceWhateverBecameOfItsReservation(t *testing.T) {
	const reservation = "retention-reserved"
	for name, spoil := range map[string]func(*testing.T, *compacttest.Node){
		"intact":  func(*testing.T, *compacttest.Node) {},
		"deleted": func(t *testing.T, n *compacttest.Node) { erase(t, n, reservation) },
		"emptied": func(_ *testing.T, n *compacttest.Node) { n.Plant(reservation, nil) },
		"flipped": func(_ *testing.T, n *compacttest.Node) { flip(n, reservation) },
	} {
		withNode(t, func(t *testing.T, n *compacttest.Node) {
			n.Write(row(1))
			n.Compact()
			erase(t, n, n.Keys(block.Folder)...)
			mend(t, n)
			n.Sweep()
			require.Contains(t, n.Keys(""), reservation)
			spoil(t, n)

			var commands round.Group
			for _, tenant := range []string{"a", "b"} {
				commands.Go(func() error {
					_, err := inspect.SetRetention(t.Context(), n.Client, tenant, day, n.Random)
					return err
				})
			}
			require.NoError(t, commands.Wait(), name)
			require.Equal(t, map[string]time.Duration{"a": day, "b": day}, n.Refresh().Retention.Tenants, name)
			require.Empty(t, damaged(t, n), name)
		})
	}
}

func TestARepairOfASoundStoreWhoseRetentionWasSetPutsNothing(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		_, err := inspect.SetRetention(t.Context(), n.Client, "", 400*day, n.Random)
		require.NoError(t, err)
		n.Write(row(1))
		n.Compact()
		puts := n.Client.Requests().Put
		require.Empty(t, tryRepair(t, n).Steps)
		require.Equal(t, puts, n.Client.Requests().Put)
	})
}

func TestACheckpointThatIsLostAfterARepairKeepsItsRetention(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		n.Write(row(1))
		n.Compact()
		n.Sweep()
		for _, lost := range []string{block.Folder, catalog.CheckpointKey, catalog.CheckpointKey} {
			erase(t, n, n.Keys(lost)...)
			mend(t, n)
			require.Equal(t, catalog.DefaultRetention, n.Refresh().Retention.Default)
		}
	})
}
