package protocol

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASketchGivesExactlyItsSetOrSaysThatItCannot(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		width := 1 << random.IntN(9)
		s := NewSketch(512)
		set := map[uint64]bool{}
		for range random.IntN(300) {
			hash := random.Uint64()
			set[hash] = true
			s.Toggle(hash)
		}
		now := maps.Clone(set)
		added := random.IntN(4 * width)
		for range added {
			now[random.Uint64()] = true
		}
		lost := random.IntN(4) == 0
		if lost {
			s.Toggle(random.Uint64())
		}
		if s.WithWidth(width).Sieve(now) {
			require.False(t, lost)
			require.Equal(t, set, now)
		} else {
			require.True(t, lost || added > max(1, width/16), "%d added to a width of %d", added, width)
		}
	}
}
