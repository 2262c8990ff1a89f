package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// withoutLanes returns an ingester that is too far down its zone's ranking to keep a lane.
func (s *stage) withoutLanes() (idle *Host) {
	var zone []*Host
	for range 5 {
		zone = append(zone, s.startIn("crowded", ingester))
	}
	time.Sleep(5 * time.Second)
	s.until("an ingester has no lane", func() bool {
		lanes := s.checkpoint().Lanes
		for _, idle = range zone {
			if !slices.ContainsFunc(lanes, func(l catalog.Lane) bool { return l.Writer == idle.ID() && !l.Closed }) {
				return true
			}
		}
		return false
	})
	return idle
}

// stallPuts holds a host's puts to each folder of a commit, or their replies, for a random time.
func (s *stage) stallPuts(h *Host, r *rand.Rand) {
	for _, folder := range []string{commit.LanesFolder, commit.SecondLanesFolder, segment.Folder, commit.CommitsFolder} {
		reply := r.IntN(3) == 0
		held := s.Obstruct(Hold, func(hop Hop) bool {
			return hop.Caller == h.Name && hop.Op == "put" && hop.Reply == reply && strings.HasPrefix(hop.Key, folder)
		})
		time.AfterFunc(oneOf[time.Duration](r, 0, 0, 2, 2, 2, 7, 7, 18, 40)*time.Second, held.Lift)
	}
}

// Such a node commits on a lane that is in use before it is registered, and on an ordinary one beside it.
func TestWhatANodeWithoutALaneDrainsIsFoundAndCountsOnce(t *testing.T) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			play(t, func(s *stage) {
				r := rand.New(rand.NewPCG(seed, 20))
				reader := s.start(both)
				h := s.withoutLanes()
				s.Obstruct(Refuse, calls(h))
				s.stallPuts(h, r)
				exchange, _ := writePush(s, h, "shop", "untimed", time.Time{}, "X-Write-Mode", "buffered")
				require.True(s.t, exchange.OK(), exchange.Text)

				ctx, cancel := context.WithTimeout(h.life, 25*time.Second)
				defer cancel()
				defer time.AfterFunc(oneOf[time.Duration](r, 1500, 2050, 8000, 60_000, 60_000, 60_000)*time.Millisecond, h.Kill).Stop()
				drained := h.Node().Drain(ctx) == nil && h.life.Err() == nil
				h.Kill()
				look := func() {
					lines := writeLinesAround(s, reader, "shop", time.Now())
					require.LessOrEqual(s.t, len(lines), 1)
					require.True(s.t, len(lines) == 1 || !drained)
					require.NoError(s.t, s.Fsck())
				}
				look()
				time.Sleep(45 * time.Second)
				s.rest()
				look()
				require.Empty(s.t, s.repair().Steps)
			})
		})
	}
}
