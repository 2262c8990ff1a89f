package sim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/lab/check"
)

// A node claims the checkpoint if most of its nine neighbours answer, and then holds off if most
// of all the members do not. Survivors for which both are so must not just replace each other.
func TestTheCheckpointGoesOnWhenJustOverHalfAreDead(t *testing.T) {
	play(t, func(s *stage) {
		var hosts []*Host
		for range 11 {
			hosts = append(hosts, s.start(both))
		}
		s.until("all are members", func() bool { return len(s.checkpoint().Members) == len(hosts) })
		slices.SortFunc(hosts, func(a, b *Host) int { return cmp.Compare(a.ID(), b.ID()) })
		// Those that follow two dead nodes miss only four of their nine. The last two would miss five or six.
		for _, i := range []int{0, 1, 3, 4, 6, 7} {
			hosts[i].Kill()
		}
		for _, h := range hosts[9:] {
			defer s.Obstruct(Refuse, requests(h, "put", "catalog/")).Lift()
		}
		time.Sleep(25 * time.Second)
		require.Len(s.t, s.checkpoint().Members, 5)
		tokens := s.write(hosts[2], 0)
		s.rest()
		s.sees(hosts[5], 1, check.Default, tokens...)
	})
}
