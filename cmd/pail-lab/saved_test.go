package main

import (
	"strings"
	"testing"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/lab/bench"
	"pail/lab/fleet"
)

func TestASavedStoreDropsNoFlag(t *testing.T) {
	saved := &bench.History{
		Fleet:   fleet.Config{Scale: 0.02, Seed: 7, Largest: 0.4},
		Signals: []fleet.Signal{fleet.Metrics, fleet.Logs}, First: [3]int{0, 600, 600}, Seconds: 601,
	}
	unlike := func(flags string) []string {
		var c benchCommand
		_, err := kong.Must(&c).Parse(strings.Fields(flags))
		require.NoError(t, err)
		return c.unlike(saved)
	}
	assert.Empty(t, unlike(""))
	assert.Empty(t, unlike("--scale 0.02 --seed 7 --largest 0.4 --signals logs,metrics --age-signals metrics --age 10m"))
	for _, flag := range []string{"--scale 0.1", "--seed 8", "--largest 0.5", "--hot-service", "--mixed", "--signals metrics", "--age-signals logs", "--age 70m", "--age 0"} {
		if got := unlike(flag); assert.Len(t, got, 1, flag) {
			assert.Equal(t, strings.Fields(flag)[0], strings.Fields(got[0])[0])
		}
	}
}
