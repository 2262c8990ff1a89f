package inspect_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/compact/compacttest"
	"pail/internal/inspect"
	"pail/internal/store/block"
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
	for _, lost := range []string{catalog.CheckpointKey, block.Folder} {
		t.Run(lost, func(t *testing.T) {
			withNode(t, func(t *testing.T, n *compacttest.Node) {
				n.Write(row(1))
				n.Compact()
				n.Sweep()
				undoRepair := backUpCatalog(n)
				erase(t, n, n.Keys(lost)...)
				repair(t, n)
				redoRepair := backUpCatalog(n)

				undoRepair()
				if _, err := catalog.Open(t.Context(), n.Client); err != nil {
					tryRepair(t, n)
				}
				_, err := inspect.SetRetention(t.Context(), n.Client, "", 400*day, n.Random)
				require.NoError(t, err)

				redoRepair()
				if _, err := catalog.Open(t.Context(), n.Client); err != nil {
					tryRepair(t, n)
				}
				rules, err := inspect.Retention(t.Context(), n.Client)
				require.NoError(t, err)
				require.GreaterOrEqual(t, time.Duration(rules.Default), 400*day)
			})
		})
	}
}

func TestACheckpointThatIsLostAfterARepairKeepsItsRetention(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		n.Write(row(1))
		n.Compact()
		n.Sweep()
		for _, lost := range []string{block.Folder, catalog.CheckpointKey, catalog.CheckpointKey} {
			erase(t, n, n.Keys(lost)...)
			repair(t, n)
			require.Equal(t, catalog.DefaultRetention, n.Refresh().Retention.Default)
		}
	})
}
