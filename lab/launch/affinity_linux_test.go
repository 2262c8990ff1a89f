package launch_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/lab/launch"
	"pail/lab/launch/launchtest"
)

func TestASuccessorHasItsPredecessorsCores(t *testing.T) {
	own, err := launch.OwnCores()
	require.NoError(t, err)
	c := launchtest.Start(t, launch.Config{Ingesters: 1, Queriers: 1})
	confined := c.Nodes(launch.Query)[0]
	free := c.Nodes(launch.Ingest)[0]
	last := own[len(own)-1:]
	assert.True(t, confined.Confine(last))
	assert.False(t, confined.Confine(last))
	for _, p := range []*launch.Process{confined, confined, free} {
		require.NoError(t, p.Restart(t.Context()))
	}
	cores, err := launch.CoresOf(confined.PID())
	require.NoError(t, err)
	assert.Equal(t, last, cores)
	cores, err = launch.CoresOf(free.PID())
	require.NoError(t, err)
	assert.Equal(t, own, cores)
}
