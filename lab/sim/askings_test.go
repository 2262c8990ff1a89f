package sim

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/commit"
)

func TestAReplicaThatWasNeverAskedHasTheHourOfWhatTheOtherWas(t *testing.T) {
	play(t, func(s *stage) {
		writer, first := s.start(ingester), s.start(querier)
		var rows []plainRow
		for i := range 80 {
			rows = append(rows, plainRow{kind: signal.Metrics, choice: i % 2, number: 2 * i, at: time.Now().Add(-time.Duration(i) * 15 * time.Second)})
		}
		s.sendRows(writer, "default", rows)
		s.rest()
		graph := func(h *Host, name string) {
			reply := s.must(h, "default", http.MethodGet, "/api/v1/query", fmt.Sprintf("query=sum(count_over_time(%s[1h]))", name))
			require.Contains(s.t, string(reply), `"40"]`)
		}
		readsBlocks := func(h *Host, name string) bool {
			reads := s.count(requests(h, "get", block.Folder))
			graph(h, name)
			return reads.Load() > 0
		}
		serves := func(h *Host) func() bool {
			return func() bool {
				return slices.Equal(s.roster().Shards[signal.Metrics][0].Serving, []commit.NodeID{h.ID()})
			}
		}
		graph(first, "m0")

		second := s.start(querier)
		s.until("the second serves", func() bool { return s.servesAll(second) })
		first.Kill()
		s.until("it alone does", serves(second))
		require.False(s.t, readsBlocks(second, "m0"), "a new replica loads that before it serves")

		third := s.start(querier)
		s.until("the third serves", func() bool { return s.servesAll(third) })
		cut := s.Obstruct(Lose, calls(third))
		time.Sleep(time.Second)
		graph(second, "m1")
		cut.Lift()
		s.until("the third serves again", func() bool { return s.servesAll(third) })
		s.sendRows(writer, "default", []plainRow{{kind: signal.Metrics, choice: 2, at: time.Now()}})
		s.rest()
		time.Sleep(17 * time.Minute) // until the cache of blocks has forgotten what was read for m0
		s.Obstruct(Lose, requests(third, "get", block.Folder))
		second.Kill()
		s.until("it alone does", serves(third))
		graph(third, "m1")
	})
}
