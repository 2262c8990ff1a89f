package bench

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"time"

	"pail/lab/fleet"
)

const (
	// epochLasts is the time between two checkpoints, in which the nodes count their backlog.
	epochLasts = 2 * time.Second
	// restTimeout bounds the wait for merges.
	restTimeout = 20 * time.Minute
	// A store that has settled before needs only resettleFor after a gap in its load, and gets at most resettleTimeout.
	resettleFor     = 20 * time.Second
	resettleTimeout = 3 * time.Minute
)

// flushWatch keeps the rush close to the flushes.
type flushWatch struct {
	// backlog returns for how long the shard that is furthest behind has not been flushed.
	backlog func(context.Context) time.Duration
	offers  []offer
}

// offer says when the seconds from one on began to be sent.
type offer struct {
	second int
	at     time.Time
}

// await waits until fewer than limit of the seconds before next are unflushed.
func (w *flushWatch) await(ctx context.Context, next, limit int) {
	for next-w.flushed(ctx) >= limit && sleepUntil(ctx, time.Now().Add(250*time.Millisecond)) {
	}
	w.offers = append(w.offers, offer{next, time.Now()})
}

// flushed returns about the first second that is not yet in blocks.
func (w *flushWatch) flushed(ctx context.Context) int {
	if len(w.offers) == 0 {
		return math.MaxInt
	}
	since := time.Now().Add(-w.backlog(ctx) - epochLasts)
	first := sort.Search(len(w.offers)-1, func(i int) bool { return w.offers[i].at.After(since) })
	return w.offers[first].second
}

// backlog is zero if no node says. Then only the ingesters' refusals slow the rush.
func (a *ager) backlog(ctx context.Context) time.Duration {
	epochs := a.gauge(ctx, a.Queriers[a.readers.pick("")], "pail_compaction_backlog_epochs")
	return time.Duration(epochs) * epochLasts
}

// rest returns once Settle has passed and each query node has been without merges to do. Meanwhile it rehearses.
func (a *ager) rest(ctx context.Context) {
	timeout := restTimeout
	if a.History.Begun() && a.History.Settled {
		timeout = resettleTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	var rehearsing sync.WaitGroup
	defer rehearsing.Wait()
	defer cancel()
	for node := a.Part; node < len(a.Queriers); node += a.Parts {
		rehearsing.Go(func() { a.rehearse(ctx, node) })
	}
	sleepUntil(ctx, time.Now().Add(a.Age.Settle))
	for busy := slices.Clone(a.Queriers); len(busy) > 0; {
		busy = slices.DeleteFunc(busy, func(node string) bool { return a.gauge(ctx, node, "pail_merges_due") == 0 })
		if len(busy) > 0 && !sleepUntil(ctx, time.Now().Add(time.Second)) {
			a.say("ageing: %d nodes are still merging, so the store is not at rest", len(busy))
			return
		}
	}
}

// rehearse asks a node, unchecked, the queries of the mix that read blocks, as a store of this age would have
// been asked all along. It asks one at a time: more would spill to the replicas, which the load seldom does.
func (a *ager) rehearse(ctx context.Context, node int) {
	const leastGap = 10 * time.Millisecond
	for sleepUntil(ctx, time.Now().Add(leastGap)) {
		for _, kind := range mix {
			q := kind.draw(a.fleet, rand.Uint64(), time.Now())
			signal := fleet.SignalOf(q)
			if signal != fleet.Metrics && slices.Contains(a.signals, signal) && rand.Float64() < kind.share/logSearchShare {
				a.client.do(ctx, a.readers, demand{}.request(q, request{class: kind.class, due: time.Now(), first: &node}))
			}
		}
	}
}
