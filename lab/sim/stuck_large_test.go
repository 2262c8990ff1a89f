//go:build large

package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/compact"
	"pail/internal/signal"
	"pail/lab/check"
)

func TestLargeAShardThatCannotFlushHoldsUpOnlyItsOwnKeys(t *testing.T) {
	play(t, func(s *stage) {
		// Blocks do not show their signal, so the stage lets through none while it writes only logs.
		spec := seldomSweeping(both)
		spec.Memory = 512 << 10
		h := s.start(spec)
		stuck := s.Obstruct(Refuse, requests(nil, "put", "blocks/"))
		defer stuck.Lift()
		// A tenant whose rows fill the memory is refused long before the shard is. Another then takes its place.
		var refusal check.Attempt
		for tenant := 0; tenant == 0 || strings.Contains(refusal.Text, "writes faster"); tenant++ {
			require.Less(s.t, tenant, 10)
			w := s.Client.NewWrite(check.Write{Tenant: fmt.Sprint("other", tenant), Book: s.books[1]})
			refusal = s.Client.Send(s.life, h.Door(), w, check.Encoding{})
			for ; refusal.OK(); refusal = s.Client.Send(s.life, h.Door(), w, check.Encoding{}) {
				time.Sleep(compact.CheckpointInterval)
			}
		}
		require.Contains(s.t, refusal.Text, "compaction of logs")
		low, _ := s.checkpoint().Watermarks(signal.Metrics, keys.All)
		require.Greater(s.t, low, uint64(1700))

		h.Kill()
		h = s.start(spec)
		others := slices.Delete(slices.Clone(s.books), 1, 2)
		tokens := s.send(h, s.batch(0, others...))
		for _, book := range others {
			s.shows(s.ask(h, book, check.Summed, check.Default, tokens...), 1)
		}
	})
}
