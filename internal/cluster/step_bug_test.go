package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/shard"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/lab/known"
)

// That build's step is a snapshot and a frontier.
func TestBugAReplicaReadsTheStepOfAnOlderBuild(t *testing.T) {
	if known.Bug(t, "TAI-11") {
		return
	}
	since := catalog.Snapshot{Epoch: 7, Frontier: commit.Frontier{{Lane: 1, Next: 3}}}
	until := commit.Frontier{{Lane: 1, Next: 5}}
	scan := scanMessage(shard.Request{Snapshot: since})
	scan.Snapshot = append(scan.Snapshot, message(since.Encode)...)
	scan.Snapshot = append(scan.Snapshot, message(until.Encode)...)
	req, err := scanOf(scan)
	require.NoError(t, err)
	require.Equal(t, until, req.Step.Until.Frontier)
}
