//go:build large

package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/lab/check"
	traffic "pail/lab/fleet"
	"pail/lab/known"
)

// coldStage has half of the whole fleet's query nodes, of which a third have half of the others' cores. The largest service
// is whole. Each row stands for coldWeight of the fleet's, and costs what those do while their series are new.
type coldStage struct {
	*stage
	fleet            *traffic.Fleet
	writers, readers []*Host

	clients sync.WaitGroup
	mu      sync.Mutex
	began   time.Time
	took    map[int][]time.Duration // the reads, by the second at which they were due
}

const (
	coldNodes  = 24
	coldScale  = 0.02
	coldWeight = 25
)

func newColdStage(s *stage, seed uint64) *coldStage {
	c := &coldStage{stage: s, took: map[int][]time.Duration{}}
	for i := range coldNodes {
		c.readers = append(c.readers, c.startReader(i))
		time.Sleep(time.Duration(seed) * 10 * time.Millisecond)
	}
	for i := range 3 {
		spec := ingester
		spec.Zone = fmt.Sprint(i % 3)
		spec.FlushInterval = 100 * time.Millisecond
		c.writers = append(c.writers, s.Start(spec))
	}
	time.Sleep(20 * time.Second)
	c.began = time.Now()
	c.fleet = traffic.New(traffic.Config{Scale: coldScale, Seed: seed, Start: c.began, Largest: 0.2})
	return c
}

func (c *coldStage) startReader(i int) *Host {
	spec := querier
	spec.Zone = fmt.Sprint(i % 3)
	spec.Cores = []int{4, 2, 4}[i/3%3]
	spec.CompactInterval = 30 * time.Second
	spec.Sweep.Every = time.Minute
	spec.Costs = Costs{
		Add: times(4*time.Microsecond, coldWeight), Skip: times(time.Microsecond, coldWeight), Flush: times(2*time.Microsecond, coldWeight),
		ShortScan: 4 * time.Millisecond,
	}
	return c.Start(spec)
}

// do tries the hosts in turn until one answers, or 30 s have passed.
func (c *coldStage) do(hosts []*Host, first int, method string, r check.Request) {
	ctx, giveUp := context.WithTimeout(c.life, 30*time.Second)
	defer giveUp()
	for attempt := first; ctx.Err() == nil; attempt++ {
		if e, _, _ := c.Client.Do(ctx, hosts[attempt%len(hosts)].Door(), method, r); e.OK() {
			return
		}
		time.Sleep(200 * time.Millisecond)
	}
}

// offer sends the fleet's writes for some seconds, and a rule with each.
func (c *coldStage) offer(seconds int, random *rand.Rand) {
	for second := range seconds {
		for host := range c.fleet.Hosts() {
			time.Sleep(time.Second / time.Duration(c.fleet.Hosts()))
			body := c.fleet.Request(traffic.Write{Signal: traffic.Metrics, Host: host, Second: second}).Body
			c.clients.Go(func() {
				c.do(c.writers, host, http.MethodPost, check.Request{Path: traffic.Metrics.Path(), Header: traffic.Metrics.Header(), Body: body})
			})
			rule := c.fleet.Rule(random.Uint64(), time.Now())
			c.clients.Go(func() {
				due := time.Now()
				c.do(c.readers, host, http.MethodGet, check.Request{Path: rule.URL()})
				c.mu.Lock()
				defer c.mu.Unlock()
				c.took[second] = append(c.took[second], time.Since(due))
			})
		}
	}
	c.clients.Wait()
}

// p99 is that of the reads that were due in one second.
func (c *coldStage) p99(second int) time.Duration {
	took := slices.Sorted(slices.Values(c.took[second]))
	return took[len(took)*99/100]
}

func TestLargeANewStoreCarriesAServiceOfFiveNodesWithinFifteenSeconds(t *testing.T) {
	if known.Flaky(t, "cold-1", `after 15 s`) {
		return
	}
	seed := *firstSeed
	onStage(t, func(s *stage) {
		const seconds = 22
		c := newColdStage(s, seed)
		c.offer(seconds, rand.New(rand.NewPCG(seed, 0)))
		var p99s []time.Duration
		for second := range seconds {
			p99s = append(p99s, c.p99(second).Round(100*time.Millisecond))
		}
		s.t.Logf("the rules' p99 in each second: %v", p99s)
		require.Less(s.t, slices.Max(p99s[15:]), time.Second, "after 15 s")
	})
}
