package sim

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/store/block"
	"pail/lab/check"
)

// A reader keeps old commits for a minute. So a node that starts after a repair may be given rows that the repair gave up.
func TestRepairWhileAReaderHoldsOldCommits(t *testing.T) {
	for name, d := range damages() {
		t.Run(name, func(t *testing.T) {
			playDamaged(t, func(s *stage) {
				r := newRuin(s)
				unflushed := s.Obstruct(Refuse, func(hop Hop) bool {
					return requests(nil, "put", block.Folder)(hop) || requests(nil, "put", "catalog/")(hop) || requests(nil, "delete", "")(hop)
				})
				spec := seldomFlushing(querier, "a")
				r.survives(s.Start(spec), nil)
				d.do(r)
				if d.putBack {
					s.discardOldCheckpoint()
				}
				s.repair()
				unflushed.Lift()
				r.keepsAllBut(s.startIn("a", querier), d.lost)
				s.killAll()
				last := s.start(querier)
				s.rest()
				r.keepsAllBut(last, d.lost)
				require.NoError(t, s.Fsck())
			})
		})
	}
}

// keepsAllBut is survives, but the lost slots may still be shown, whole and once.
func (r *ruin) keepsAllBut(h *Host, lost []int) {
	for i, book := range r.books {
		var read check.Read
		r.until("the read is answered", func() bool {
			read = r.ask(h, book, check.Whole, check.Default, r.tokens...)
			return read.OK()
		})
		for slot, seen := range read.Seen {
			if i != logsBook || !slices.Contains(lost, slot) || seen != (check.Copies{}) {
				require.Equal(r.t, check.Copies{Least: 1, Most: 1}, seen, "slot %d of %s", slot, read.Path)
			}
		}
	}
}
