package bucket_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"pail/internal/store/bucket"
	"pail/lab/faults"
)

// slowPart is a store with stalls, in which the keys that begin with "slow" share a queue. A get that is given up keeps its place.
type slowPart struct {
	bucket.Bucket
	cost time.Duration

	mu   sync.Mutex
	free time.Time
	gets int
}

func newSlowPart(perSecond int) *slowPart {
	return &slowPart{Bucket: faults.Wrap(bucket.NewMemory(), faults.NewModel(faults.Stalls, 1)), cost: time.Second / time.Duration(perSecond)}
}

func newClients(t *testing.T, b bucket.Bucket, count int) (clients []*bucket.Client) {
	for range count {
		clients = append(clients, newClient(t, b, bucket.ClientOptions{}))
	}
	return clients
}

func (p *slowPart) Get(ctx context.Context, key string, opt bucket.GetOptions) (bucket.Object, error) {
	if strings.HasPrefix(key, "slow") {
		p.mu.Lock()
		wait := max(time.Until(p.free), 0) + p.cost
		p.free = time.Now().Add(wait)
		p.gets++
		p.mu.Unlock()
		if err := sleep(ctx, wait); err != nil {
			return bucket.Object{}, err
		}
	}
	return p.Bucket.Get(ctx, key, opt)
}

// readSteadily returns the times of the gets of some nodes, of which every 24th is in the slow part.
func readSteadily(t *testing.T, clients []*bucket.Client, perSecond, seconds int, slowPrefix string) (slow, others []time.Duration) {
	var mu sync.Mutex
	var reading sync.WaitGroup
	ctx := bucket.WithLimit(t.Context(), bucket.JobLimit)
	for i := range perSecond * seconds {
		key, times := fmt.Sprint(i/100, "/", i), &others
		if i/len(clients)%24 == i%len(clients)%24 {
			key, times = slowPrefix+key, &slow
		}
		reading.Go(func() {
			took := timed(func() { _, _ = clients[i%len(clients)].Get(ctx, key, bucket.GetOptions{Load: bucket.Segments}) })
			mu.Lock()
			defer mu.Unlock()
			*times = append(*times, took)
		})
		time.Sleep(time.Second / time.Duration(perSecond))
	}
	reading.Wait()
	return slow, others
}

// The part could serve half as many gets again as it is asked for, but begins 3 s behind.
func TestGetsThatAPartOfTheStoreDelaysDoNotMultiply(t *testing.T) {
	for _, nodes := range []int{1, 12, 48} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const perSecond, seconds = 960, 60
				part := newSlowPart(perSecond / 24 * 3 / 2)
				clients := newClients(t, part, nodes)
				report := func(when string, seconds int, prefix string) (slow, others []time.Duration) {
					slow, others = readSteadily(t, clients, perSecond, seconds, prefix)
					t.Logf("%s: the part's median is %v, and its p99 %v; the others' p99 is %v, and their p99.9 %v",
						when, quantile(slow, 0.5), quantile(slow, 0.99), quantile(others, 0.99), quantile(others, 0.999))
					return slow, others
				}
				report("before", 20, "")

				part.free = time.Now().Add(3 * time.Second)
				slow, _ := report("while it is slow", seconds, "slow")
				t.Logf("%d calls made %d requests to the part", len(slow), part.gets)
				assert.Less(t, part.gets, len(slow)*8/5)
				assert.Less(t, quantile(slow, 0.99), 15*time.Second)

				report("just after", 10, "")
				_, others := report("from 10 s after", 20, "")
				assert.Less(t, quantile(others, 0.999), 350*time.Millisecond, "stalls must be hedged again")
			})
		})
	}
}

// Attempts at keys that hang have used up what may be wasted. Then an outage loses all others, twice.
func TestGetsThatAnOutageLostAreSentAgainThoughMuchWasWasted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var down atomic.Bool
		part := &slowPart{cost: time.Hour, Bucket: serving{serve: func(ctx context.Context) error {
			if down.Load() {
				return sleep(ctx, time.Hour)
			}
			return sleep(ctx, 20*time.Millisecond)
		}}}
		c := newClient(t, part, bucket.ClientOptions{})
		readSteadily(t, []*bucket.Client{c}, 48, 5, "slow")
		for range 2 {
			down.Store(true)
			var lost, later sync.WaitGroup
			for i := range 100 {
				lost.Go(func() { _, _ = c.Get(t.Context(), fmt.Sprint(i), bucket.GetOptions{Load: bucket.Segments}) })
			}
			time.Sleep(45 * time.Second)
			down.Store(false)
			later.Go(func() { readSteadily(t, []*bucket.Client{c}, 10, 3, "") })
			assert.Less(t, timed(lost.Wait), 2*time.Second)
			later.Wait()
		}
	})
}

// The nodes read so little that their prompt answers would take minutes to pay for what a burst has wasted.
func TestQuietNodesHedgeStallsAgainSoonAfterAPartOfTheStoreWasSlow(t *testing.T) {
	for _, c := range []struct{ nodes, served, quiet, rest int }{{12, 100, 50, 15}, {24, 200, 100, 5}} {
		synctest.Test(t, func(t *testing.T) {
			clients := newClients(t, newSlowPart(c.served), c.nodes)
			readSteadily(t, clients, 24000, 1, "slow")
			readSteadily(t, clients, c.quiet, c.rest, "")
			_, others := readSteadily(t, clients, c.quiet, 60, "")
			t.Logf("%d nodes: p99 %v, p99.7 %v", c.nodes, quantile(others, 0.99), quantile(others, 0.997))
			assert.Less(t, quantile(others, 0.997), 350*time.Millisecond)
		})
	}
}

func TestGetsNoticeTheReturnOfKeysThatHungForLong(t *testing.T) {
	for lasts := 5 * time.Second; lasts < 70*time.Second; lasts += 7 * time.Second {
		synctest.Test(t, func(t *testing.T) {
			part := &slowPart{cost: time.Hour, Bucket: distant(20 * time.Millisecond)}
			c := newClient(t, part, bucket.ClientOptions{})
			var hung, others sync.WaitGroup
			for range 8 {
				hung.Go(func() { _, _ = c.Get(t.Context(), "slow", bucket.GetOptions{Load: bucket.Segments}) })
			}
			others.Go(func() { readSteadily(t, []*bucket.Client{c}, 10, int(lasts.Seconds())+5, "") })
			time.Sleep(lasts)
			part.mu.Lock()
			part.cost, part.free = 0, time.Now()
			part.mu.Unlock()
			assert.Less(t, timed(hung.Wait), 5*time.Second, "after %s", lasts)
			others.Wait()
		})
	}
}

// The hedges that the outage has swallowed leave the waste just at its bound, for as long as their calls wait.
func TestGetsThatAnOutageLostAllEndSoonAfterIt(t *testing.T) {
	for _, perSecond := range []int{5, 20, 100} {
		for _, lasts := range []time.Duration{time.Second, 3 * time.Second, 12 * time.Second} {
			synctest.Test(t, func(t *testing.T) {
				from := time.Now().Add(10 * time.Second)
				back, up := from.Add(lasts), distant(20*time.Millisecond)
				c := newClient(t, serving{serve: func(ctx context.Context) error {
					if time.Now().After(from) && time.Now().Before(back) {
						return sleep(ctx, time.Hour)
					}
					return up.serve(ctx)
				}}, bucket.ClientOptions{})
				var gets sync.WaitGroup
				for time.Since(back) < 10*time.Second {
					gets.Go(func() {
						early := time.Now().Before(back)
						_, _ = c.Get(t.Context(), "key", bucket.GetOptions{Load: bucket.Segments})
						if early {
							assert.Less(t, time.Since(back), 1500*time.Millisecond, "%d a second, for %s", perSecond, lasts)
						}
					})
					time.Sleep(time.Second / time.Duration(perSecond))
				}
				gets.Wait()
			})
		}
	}
}

// A node waits for its zone's readers for twice the QueueTime.
func TestAKeyThatHangsForEverIsNotTakenForALongQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClient(t, &slowPart{cost: time.Hour, Bucket: distant(20 * time.Millisecond)}, bucket.ClientOptions{})
		ctx, cancel := context.WithCancel(t.Context())
		var hung sync.WaitGroup
		hung.Go(func() { _, _ = c.Get(ctx, "slow", bucket.GetOptions{Load: bucket.Segments}) })
		for range 60 {
			readSteadily(t, []*bucket.Client{c}, 10, 1, "")
			assert.Less(t, c.QueueTime(), 4*time.Second)
		}
		cancel()
		hung.Wait()
	})
}
