package shard

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/signal"
)

func TestAFewLargeWritesAreNoLoadButAStreamOfThemIs(t *testing.T) {
	commitsOf := func(n int, key uint64, bytes int) [][]signal.Chunk {
		return slices.Repeat([][]signal.Chunk{{{Keys: keys.One(key), Data: make([]byte, bytes)}}}, n)
	}
	measure := func(commits ...[][]signal.Chunk) (int64, []uint64) {
		size := func(c signal.Chunk) int { return len(c.Data) }
		var weights []float64
		for _, chunks := range slices.Concat(commits...) {
			weights = append(weights, weigh(chunks, keys.All, size))
		}
		return distribution(slices.Concat(commits...), weights, keys.All, size)
	}
	const small, large = 2 * fewBytes, 4 << 20

	load, _ := measure(commitsOf(fewCommits, 2, large))
	require.EqualValues(t, fewCommits*fewBytes, load)

	load, cuts := measure(commitsOf(quantiles-fewCommits, 1, small), commitsOf(fewCommits, 2, large))
	require.EqualValues(t, quantiles*small, load)
	require.Equal(t, quantiles-fewCommits, slices.Index(cuts, 2))

	load, _ = measure(commitsOf(10, 1, small), commitsOf(loadEpochs, 2, large))
	require.EqualValues(t, 10*small+loadEpochs*large, load)
}
