package sim

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/lab/check"
	"pail/lab/faults"
)

// readStrongly makes 40 strong reads a second, of some hosts by turns, and returns how long each took.
func (s *stage) readStrongly(hosts []*Host, lasts time.Duration) []time.Duration {
	const gap = 25 * time.Millisecond
	took := make([]time.Duration, lasts/gap)
	var reads sync.WaitGroup
	for i := range took {
		reads.Go(func() {
			took[i] = timed(func() { assert.True(s.t, s.ask(hosts[i%len(hosts)], s.books[1], check.Summed, check.Strong).OK()) })
		})
		time.Sleep(gap)
	}
	reads.Wait()
	return took
}

func TestStrongReadsFollowTheStoresDelays(t *testing.T) {
	for profile, want := range map[faults.Profile]time.Duration{faults.Stalls: 180 * time.Millisecond, faults.Quick: 70 * time.Millisecond} {
		t.Run(string(profile), func(t *testing.T) {
			play(t, func(s *stage) {
				s.Model.SetProfile(profile)
				z := s.zones(1, 2, 3)[0]
				s.write(z.ingesters[0], 0)
				s.readStrongly(z.queriers, 10*time.Second)
				lists, gets := s.count(requests(nil, "list", commit.LanesFolder)), s.count(requests(nil, "get", ""))
				took := s.readStrongly(z.queriers, time.Minute)
				s.t.Logf("a p50 of %s and a p99 of %s, for %d listings and %d gets a second", slices.Sorted(slices.Values(took))[len(took)/2], p99(took), lists.Load()/60, gets.Load()/60)
				assert.Less(s.t, p99(took), want)
				assert.Less(s.t, lists.Load(), int64(50*60))
			})
		})
	}
}

func TestStrongReadsAskLittleOfAStoreThatHasBecomeSlow(t *testing.T) {
	play(t, func(s *stage) {
		z := s.zones(1, 2, 3)[0]
		s.write(z.ingesters[0], 0)
		s.readStrongly(z.queriers, 10*time.Second)
		lists, gets := s.count(requests(nil, "list", commit.LanesFolder)), s.count(requests(nil, "get", catalog.CheckpointKey))
		defer s.Obstruct(Crawl, requests(nil, "", "")).Lift()
		s.readStrongly(z.queriers, 20*time.Second)
		s.t.Logf("%d listings and %d gets of the checkpoint", lists.Load(), gets.Load())
		assert.Positive(s.t, lists.Load())
		assert.Less(s.t, lists.Load(), int64(15*20))
		assert.Less(s.t, gets.Load(), int64(25*20))
	})
}

func TestAQuickStoreGetsEachPutOnce(t *testing.T) {
	parallel(t)
	onStage(t, func(s *stage) {
		s.Model.SetProfile(faults.Quick)
		z := s.zonesAt(20*time.Millisecond, 1, 20, 1)[0]
		s.stream(z.ingesters, 2*time.Second)
		puts := s.count(requests(nil, "put", ""))
		assert.Less(s.t, p99(s.stream(z.ingesters, 10*time.Second).waits), 55*time.Millisecond)
		assert.Less(s.t, puts.Load(), int64(115*10), "two for each of 50 flushes a second, and some hedges")
	})
}
