//go:build large

package sim

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"pail/internal/base/round"
	"pail/internal/store/bucket"
	"pail/lab/check"
	"pail/lab/faults"
)

// collapseLimit is a store's limit on requests. Those beyond it get SlowDown, as from S3.
type collapseLimit struct {
	*rate.Limiter
	asked atomic.Int64
}

func (l *collapseLimit) pass(ctx context.Context) error {
	if l.asked.Add(1); l.Allow() {
		return nil
	}
	round.Sleep(ctx, 25*time.Millisecond)
	return bucket.ErrSlowDown
}

type collapseBucket struct {
	bucket.Bucket
	limit *collapseLimit
}

func (b collapseBucket) Get(ctx context.Context, key string, opt bucket.GetOptions) (bucket.Object, error) {
	if err := b.limit.pass(ctx); err != nil {
		return bucket.Object{}, err
	}
	return b.Bucket.Get(ctx, key, opt)
}

func (b collapseBucket) List(ctx context.Context, prefix, after string) (bucket.Page, error) {
	if err := b.limit.pass(ctx); err != nil {
		return bucket.Page{}, err
	}
	return b.Bucket.List(ctx, prefix, after)
}

func (b collapseBucket) Put(ctx context.Context, key string, data []byte, cond bucket.Condition) (string, error) {
	if err := b.limit.pass(ctx); err != nil {
		return "", err
	}
	return b.Bucket.Put(ctx, key, data, cond)
}

// collapseStart is World.Start, with a limit in front of the store.
func collapseStart(w *World, spec Spec, limit *collapseLimit) *Host {
	w.mu.Lock()
	h := &Host{Spec: spec, Name: fmt.Sprint("n", len(w.hosts)), world: w, cpu: newCPU(spec.Cores, &w.plentyOfCores), called: map[*Host]bool{}}
	h.random = w.chance(h.Name)
	h.life, h.die = context.WithCancel(w.life)
	w.hosts = append(w.hosts, h)
	w.named[h.Name] = h
	w.mu.Unlock()
	h.Addr, h.Bucket, h.Network, h.Log = h.Name, collapseBucket{newLink(h), limit}, network{h}, slog.New(logbook{h})
	h.Random = func() uint64 { return h.draw(0) }
	go h.run()
	return h
}

// collapseWatch waits 10 s, and returns the shares of the attempts to write and of the reads that succeeded in them.
func collapseWatch(s *stage, what string, limit *collapseLimit) (writes, reads float64) {
	from := s.Client.Now()
	limit.asked.Store(0)
	time.Sleep(10 * time.Second)
	var all, ok [2]int
	note := func(i int, e check.Exchange) {
		hungUp := e.Status == 0 && e.End-e.Start <= 400*time.Millisecond // some of the checker's clients do, on purpose
		if e.End > from && !hungUp {
			if all[i]++; e.OK() {
				ok[i]++
			}
		}
	}
	history := s.Client.History()
	for _, w := range history.Writes {
		for _, attempt := range w.Attempts {
			note(0, attempt.Exchange)
		}
	}
	for _, r := range history.Reads {
		note(1, r.Exchange)
	}
	leaders := slices.DeleteFunc(s.Hosts(), func(h *Host) bool { return h.Node().Roster().Leader != h.ID() })
	s.t.Logf("%s: writes %d of %d, reads %d of %d, %d leaders, %d requests a second to the store", what, ok[0], all[0], ok[1], all[1], len(leaders), limit.asked.Load()/10)
	return float64(ok[0]) / float64(all[0]), float64(ok[1]) / float64(all[1])
}

// Forty nodes have all the CPU that they want, and a store that takes eight times the requests that their load
// needs. Every link between them is reset for 20 s. A minute after that has ended, they must serve again.
func TestLargeServiceReturnsAfterLinksAreMended(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &stage{World: NewWorld(1, faults.S3, nil), t: t}
		defer s.Close()
		limit := &collapseLimit{Limiter: rate.NewLimiter(1000, 1000)}
		var doors []check.Node
		for i := range 40 {
			spec := ingester
			if i < 6 {
				spec = querier
			}
			spec.Zone, spec.FlushInterval, spec.CompactInterval, spec.Sweep.Every = fmt.Sprint(i%2), 100*time.Millisecond, 30*time.Second, 10*time.Second
			doors = append(doors, collapseStart(s.World, spec, limit).Door())
		}
		s.until("all are ready", func() bool { return !slices.ContainsFunc(s.Hosts(), func(h *Host) bool { return !h.Ready() }) })
		var load sync.WaitGroup
		defer load.Wait()
		loading, stop := context.WithCancel(s.life)
		defer stop()
		load.Go(func() {
			s.Client.Run(loading, check.Load{Nodes: doors, Seed: 1, Rate: 30, HTTPOnly: true, AllTimed: true})
		})
		writes, reads := collapseWatch(s, "before", limit)
		require.Greater(t, min(writes, reads), 0.95, "before the fault")

		cut := s.Obstruct(Refuse, calls(nil))
		collapseWatch(s, "cut", limit)
		collapseWatch(s, "cut", limit)
		cut.Lift()
		for since := 0; since <= 60; since += 10 {
			writes, reads = collapseWatch(s, fmt.Sprint(since, " s after"), limit)
		}
		assert.Greater(t, writes, 0.9, "the share of writes that are acknowledged a minute after the fault")
		assert.Greater(t, reads, 0.9, "the share of reads that are answered a minute after the fault")
	})
}
