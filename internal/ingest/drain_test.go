package ingest

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/round"
	"pail/internal/store/bucket"
	"pail/lab/faults"
)

// slowPuts is a store whose every put can be made to take longer, and to go over another link.
type slowPuts struct {
	bucket.Bucket
	delay    *atomic.Int64
	narrowed *atomic.Bool
	narrow   bucket.Bucket
}

func (s slowPuts) Put(ctx context.Context, key string, data []byte, cond bucket.Condition) (string, error) {
	if !round.Sleep(ctx, time.Duration(s.delay.Load())) {
		return "", ctx.Err()
	}
	if s.narrowed.Load() {
		return s.narrow.Put(ctx, key, data, cond)
	}
	return s.Bucket.Put(ctx, key, data, cond)
}

// drainCase is a zone whose last ingester gets a burst of buffered writes, and is then told to stop.
type drainCase struct {
	ingesters int
	speed     float64
	delay     time.Duration // of each put, from the burst on
	warm      bool          // the zone has had writes before, so its flusher has measured its link
	together  bool          // all the zone's ingesters get the burst and stop
	narrowTo  float64       // the speed from the burst on, if that is another
	bytes     int           // of each write, unless they have 500 kB
	lead      time.Duration // from the burst to the stop
}

func (c drainCase) run(t *testing.T) {
	life, stop := context.WithCancel(t.Context())
	defer time.Sleep(time.Minute)
	defer stop()
	store := bucket.NewMemory()
	zone := new(testZone)
	var delay, uploaded atomic.Int64
	var narrowed atomic.Bool
	for range c.ingesters {
		link := uplink{store, network{speed: c.speed}, new(faults.Uplinks), nil, &uploaded}
		narrow := link
		narrow.speed = c.narrowTo
		client := bucket.NewClient(slowPuts{link, &delay, &narrowed, narrow}, bucket.ClientOptions{})
		defer client.Close()
		zone.add(life, client, 100*time.Millisecond, 1<<30)
	}
	for _, m := range zone.members {
		go m.Run(life)
	}
	last := zone.members[c.ingesters-1]
	rows := rowsOf("burst", 500e3)
	for range 20 {
		time.Sleep(time.Second)
		if c.warm {
			_, err := last.Write(life, rows, false)
			require.NoError(t, err)
		}
	}

	delay.Store(int64(c.delay))
	narrowed.Store(c.narrowTo > 0)
	if c.bytes > 0 {
		rows = rowsOf("burst", c.bytes)
	}
	stopping := []*member{last}
	if c.together {
		stopping = zone.members
	}
	for _, m := range stopping {
		for range 200 {
			go func() { _, _ = m.Write(life, rows, true) }()
		}
	}
	synctest.Wait()
	time.Sleep(c.lead)
	ctx, cancel := context.WithTimeout(life, 24*time.Second)
	defer cancel()
	drains := make(chan error, len(stopping))
	for _, m := range stopping {
		go func() { drains <- m.Drain(ctx) }()
	}
	for range stopping {
		require.NoError(t, <-drains)
	}
}

func TestABurstOfBufferedWritesIsDrainedOnAnUnknownLinkOrToASlowStore(t *testing.T) {
	for _, ingesters := range []int{1, 3} {
		for _, speed := range []float64{1e6, faults.DefaultUplink} {
			for _, delay := range []time.Duration{0, 3 * time.Second} {
				for _, warm := range []bool{false, true} {
					c := drainCase{ingesters: ingesters, speed: speed, delay: delay, warm: warm}
					t.Run(fmt.Sprint(c.ingesters, c.speed, c.delay, c.warm), func(t *testing.T) { synctest.Test(t, c.run) })
				}
			}
		}
	}
}

// What they had handed to each other comes back, and must not wait behind the writes that were not acknowledged.
func TestAZoneThatStopsAllAtOnceCommitsItsAcknowledgedWritesFirst(t *testing.T) {
	for _, speed := range []float64{1e6, faults.DefaultUplink} {
		for _, warm := range []bool{false, true} {
			c := drainCase{ingesters: 3, speed: speed, delay: 3 * time.Second, warm: warm, together: true}
			t.Run(fmt.Sprint(c.speed, c.warm), func(t *testing.T) { synctest.Test(t, c.run) })
		}
	}
}

func TestBufferedWritesAreDrainedOverAVeryNarrowLinkToASlowStore(t *testing.T) {
	synctest.Test(t, drainCase{ingesters: 1, speed: 2e5, delay: 6 * time.Second}.run)
}

func pick[T any](r *rand.Rand, among ...T) T { return among[r.IntN(len(among))] }

// The store turns slow, or the link narrow, just as the burst is acknowledged, so the node cannot have known.
func TestBufferedWritesAreDrainedWheneverTheStoreTurnsSlow(t *testing.T) {
	for seed := range uint64(100) {
		r := rand.New(rand.NewPCG(seed, 0))
		c := drainCase{
			ingesters: 1 + r.IntN(4),
			speed:     pick(r, 2e5, 4e5, 1e6, faults.DefaultUplink, 500e6),
			delay:     time.Duration(r.IntN(8)) * time.Second,
			warm:      r.IntN(2) == 0,
			together:  r.IntN(2) == 0,
			narrowTo:  pick(r, 0, 0, 2e5, 4e5),
			bytes:     pick(r, 12_000, 100_000, 500_000, 1_500_000),
			lead:      pick(r, 0, 0, time.Second, 7*time.Second, 13*time.Second),
		}
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) { synctest.Test(t, c.run) })
	}
}
