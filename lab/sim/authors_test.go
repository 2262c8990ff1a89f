package sim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/lab/check"
)

// narrowly starts eleven nodes, and divides them six to five. A node claims the checkpoint if
// most of its nine neighbours answer, and then holds off if most of all the members do not.
// Without the six, both are so for the first three of the five.
func (s *stage) narrowly() (six, five []*Host) {
	var hosts []*Host
	for range 11 {
		hosts = append(hosts, s.start(both))
	}
	s.until("all are members", func() bool { return len(s.roster().Members) == len(hosts) })
	slices.SortFunc(hosts, func(a, b *Host) int { return cmp.Compare(a.ID(), b.ID()) })
	for i, h := range hosts {
		if i < 9 && i%3 < 2 {
			six = append(six, h)
		} else {
			five = append(five, h)
		}
	}
	return six, five
}

// barred keeps some hosts from writing the checkpoint.
func (s *stage) barred(hosts ...*Host) *Obstacle {
	return s.Obstruct(Refuse, func(hop Hop) bool {
		return slices.ContainsFunc(hosts, func(h *Host) bool { return requests(h, "put", "catalog/")(hop) })
	})
}

func TestTheCheckpointGoesOnWhenJustOverHalfAreDead(t *testing.T) {
	play(t, func(s *stage) {
		six, five := s.narrowly()
		for _, h := range six {
			h.Kill()
		}
		defer s.barred(five[3:]...).Lift()
		time.Sleep(25 * time.Second)
		require.Len(s.t, s.roster().Members, 5)
		tokens := s.write(five[0], 0)
		s.rest()
		s.sees(five[1], 1, check.Default, tokens...)
	})
}

func TestTheFirstOfAMinorityToClaimLeavesTheCheckpointToTheRest(t *testing.T) {
	play(t, func(s *stage) {
		six, five := s.narrowly()
		leader := s.checkpoint().Leader
		claimant := five[slices.IndexFunc(five, func(h *Host) bool { return h.ID() != leader })]
		inMinority := func(name string) bool {
			return slices.ContainsFunc(five, func(h *Host) bool { return h.Name == name })
		}
		time.Sleep(10 * time.Second)
		defer s.barred(slices.DeleteFunc(slices.Clone(five), func(h *Host) bool { return h == claimant })...).Lift()
		slower := s.barred(six...)
		defer s.Obstruct(Refuse, func(hop Hop) bool { return hop.Op == "call" && inMinority(hop.Caller) != inMinority(hop.Callee) }).Lift()
		s.until("it has claimed", func() bool { return s.checkpoint().Leader == claimant.ID() })
		slower.Lift()
		time.Sleep(25 * time.Second)
		for _, h := range six {
			_, member := s.roster().Member(h.ID())
			require.True(s.t, member)
		}
	})
}
