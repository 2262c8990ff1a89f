//go:build large

package sim

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/round"
	"pail/internal/compact"
	"pail/lab/check"
	"pail/lab/known"
)

// The store serves three times as many requests as these nodes make while all is well.
func TestLargeACrowdServesAgainAfterAnOutageOfAStoreWithLittleToSpare(t *testing.T) {
	if known.Flaky(t, "FLE-1", `of 20, a minute after the outage`) {
		return
	}
	playDamaged(t, func(s *stage) { outageOfARationedStore(s, 150) })
}

func outageOfARationedStore(s *stage, perSecond int) {
	for i := range 39 {
		spec := ingester
		if i%13 < 3 {
			spec = querier
		}
		spec.Zone = fmt.Sprint(i % 3)
		spec.FlushInterval = 100 * time.Millisecond
		spec.CompactInterval = 30 * time.Second
		spec.Sweep = compact.DefaultSweepTimes
		s.Start(spec)
	}
	s.until("all are ready", func() bool { return !slices.ContainsFunc(s.Hosts(), func(h *Host) bool { return !h.Ready() }) })
	served, stop := s.writeAndReadEverywhere(time.Second / 2)
	defer stop()
	time.Sleep(5 * time.Second)
	asked := s.count(requests(nil, "", ""))
	time.Sleep(10 * time.Second)
	s.t.Logf("%d requests a second while all is well", asked.Load()/10)
	require.Positive(s.t, served.Load())

	down := s.Obstruct(Lose, requests(nil, "", ""))
	time.Sleep(30 * time.Second)
	down.Lift()
	defer s.Ration(perSecond, requests(nil, "", "")).Lift()
	time.Sleep(time.Minute)
	served.Store(0)
	time.Sleep(10 * time.Second)
	assert.GreaterOrEqual(s.t, served.Load(), int64(15), "of 20, a minute after the outage")
}

// writeAndReadEverywhere has one host after another take a write and answer a strong read. It counts those that did both.
func (s *stage) writeAndReadEverywhere(every time.Duration) (served *atomic.Int64, stop func()) {
	served = new(atomic.Int64)
	ctx, cancel := context.WithCancel(s.life)
	hosts := s.Hosts()
	var clients sync.WaitGroup
	clients.Go(func() {
		for i := 0; round.Sleep(ctx, every); i++ {
			h := hosts[i*7%len(hosts)]
			book := s.Client.NewBook(check.Book{Signal: check.Signals[i%len(check.Signals)]}).ID
			clients.Go(func() {
				sent := s.Client.Send(ctx, h.Door(), s.batch(0, book)[0], check.Encoding{})
				if sent.OK() && s.ask(h, book, check.Summed, check.Strong).OK() {
					served.Add(1)
				}
			})
		}
	})
	return served, func() {
		cancel()
		clients.Wait()
	}
}
