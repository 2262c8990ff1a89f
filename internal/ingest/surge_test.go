package ingest

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"pail/internal/store/bucket"
	"pail/lab/faults"
)

// costly is a store whose puts take a member's core, as its hand-overs do.
type costly struct {
	bucket.Bucket
	of *member
}

func (b *costly) Put(ctx context.Context, key string, data []byte, cond bucket.Condition) (string, error) {
	b.of.work(len(data) / 2)
	defer b.of.work(0)
	return b.Bucket.Put(ctx, key, data, cond)
}

// surge starts a full load at once on a zone of the fleet's size. It returns how often each byte went to a flusher, and the writes' waits in order.
// If lose, the load has lasted for a while, and the first three of the zone's ingesters then fall silent.
func surge(t *testing.T, coreSpeed float64, lose bool) (handed float64, waits []time.Duration) {
	const ingesters, writes, size = 66, 6000, 14_500 // 87 MB a second
	synctest.Test(t, func(t *testing.T) {
		life, stop := context.WithCancel(t.Context())
		defer time.Sleep(time.Minute)
		defer stop()
		store := bucket.NewMemory()
		zone := &testZone{coreSpeed: coreSpeed}
		for range ingesters {
			b := &costly{Bucket: uplink{store, network{speed: 400e6, perPut: 50e6}, new(faults.Uplinks), nil, new(atomic.Int64)}}
			client := bucket.NewClient(b, bucket.ClientOptions{})
			defer client.Close()
			b.of = zone.add(life, client, DefaultInterval, 256<<20)
		}
		for _, m := range zone.members {
			go m.Run(life)
		}
		time.Sleep(time.Second)
		go zone.lead(life)
		rows := rowsOf("fleet", size)
		var mu sync.Mutex
		var failure error
		var writing sync.WaitGroup
		offer := func(seconds int, members []*member) {
			for i := range seconds * writes {
				time.Sleep(time.Second / writes)
				writing.Go(func() {
					began := time.Now()
					_, err := members[i%len(members)].Write(life, rows, false)
					mu.Lock()
					defer mu.Unlock()
					failure = cmp.Or(failure, err)
					waits = append(waits, time.Since(began))
				})
			}
		}
		if lose {
			offer(5, zone.members[3:])
			for _, m := range zone.members[:3] {
				m.paused.Store(true)
			}
			zone.handedBytes.Store(0)
		}
		offer(5, zone.members[3:])
		writing.Wait()
		assert.NoError(t, failure)
		handed = float64(zone.handedBytes.Load()) / (5 * writes * size)
	})
	slices.Sort(waits)
	t.Logf("each byte handed over %.2f times, median %s, p99 %s", handed, waits[len(waits)/2], waits[len(waits)*99/100])
	return handed, waits
}

// Each of the two flushers needs about two thirds of its core. Those that take over have not measured their links, and so accept little at first.
func TestABacklogIsNotSentOverAndOverToFlushersThatAreShortOfCPU(t *testing.T) {
	handed, waits := surge(t, 160e6, true)
	assert.Less(t, handed, 3.0)
	assert.Less(t, waits[len(waits)*99/100], 3500*time.Millisecond)
}

func TestAFullLoadThatStartsAtOnceIsHandedOverHardlyMoreThanOnce(t *testing.T) {
	handed, waits := surge(t, 250e6, false)
	assert.Less(t, handed, 1.08)
	assert.Less(t, waits[len(waits)*99/100], time.Second)
}

// Sixty senders offer just what six links can carry. A flusher then has room again some time before an upload ends.
func TestSendersThatWaitTheirTurnsKeepNarrowLinksFull(t *testing.T) {
	o := offer(t, 60, 120e6, network{speed: 20e6, hosts: 6}, calm)
	assert.Greater(t, float64(o.acknowledged), 0.9*loadSeconds*loadWrites)
}
