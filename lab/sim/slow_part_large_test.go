//go:build large

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/zeebo/xxh3"

	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
	"pail/lab/check"
	"pail/lab/faults"
)

// inSlowPart matches the gets of a 24th of all segments and records.
func inSlowPart(hop Hop) bool {
	return (requests(nil, "get", segment.Folder)(hop) || requests(nil, "get", commit.CommitsFolder)(hop)) && xxh3.HashString(hop.Key)%24 == 0
}

// One server of the store is slow while all query nodes are replaced, and every tail needs some of its objects.
// If it is quick, loading asks it for about 250.
func TestLargeTailsLoadFromAStoreOfWhichOnePartIsSlow(t *testing.T) {
	for perSecond, within := range map[int]time.Duration{40: 45 * time.Second, 80: 25 * time.Second} {
		t.Run(fmt.Sprint(perSecond, " gets a second"), func(t *testing.T) {
			play(t, func(s *stage) { replaceBesideASlowPart(s, perSecond, within) })
		})
	}
}

func replaceBesideASlowPart(s *stage, perSecond int, within time.Duration) {
	const zones, nodes = 3, 18
	s.Model.SetProfile(faults.Stalls)
	var writers []*Host
	for i := range zones {
		writers = append(writers, s.Start(seldomFlushing(ingester, fmt.Sprint(i))))
	}
	startQueriers := func() (queriers []*Host) {
		for i := range nodes {
			queriers = append(queriers, s.Start(seldomFlushing(querier, fmt.Sprint(i%zones))))
			time.Sleep(10 * time.Millisecond)
		}
		return queriers
	}
	old := startQueriers()
	time.Sleep(10 * time.Second)
	tokens := s.write(writers[0], 0)
	stop := s.flow(writers, 40*time.Millisecond)
	defer stop()
	time.Sleep(30 * time.Second)

	for _, h := range old {
		h.Kill()
	}
	part := s.Ration(perSecond, inSlowPart)
	defer part.Lift()
	began := time.Now()
	queriers := startQueriers()
	unserved := func(r catalog.Replicas) bool {
		return !slices.ContainsFunc(queriers, func(h *Host) bool { return slices.Contains(r.Serving, h.ID()) })
	}
	for slices.ContainsFunc(slices.Concat(s.roster().Shards[:]...), unserved) && time.Since(began) < time.Minute {
		time.Sleep(200 * time.Millisecond)
	}
	s.t.Logf("%d gets a second: waited for %s, in which the part got %d", perSecond, time.Since(began), part.Met())
	if assert.Less(s.t, time.Since(began), within) {
		s.sees(queriers[0], 1, check.Default, tokens...)
	}
}
