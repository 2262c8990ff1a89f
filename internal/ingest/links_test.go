package ingest

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/segment"
	"pail/lab/faults"
)

func rowsOf(tenant string, bytes int) segment.Slice {
	return segment.Slice{signal.Logs: {{Tenant: tenant, Keys: keys.One(7), Data: make([]byte, bytes)}}}
}

// onLinks runs a zone whose ingesters each have a link of this speed to the store, and gives the last of them to a script.
func onLinks(t *testing.T, ingesters int, speed float64, script func(*testing.T, context.Context, *member)) {
	synctest.Test(t, func(t *testing.T) {
		life, stop := context.WithCancel(t.Context())
		defer time.Sleep(time.Minute)
		defer stop()
		store := bucket.NewMemory()
		zone := new(testZone)
		var uploaded atomic.Int64
		for range ingesters {
			client := bucket.NewClient(uplink{store, network{speed: speed}, new(faults.Uplinks), nil, &uploaded}, bucket.ClientOptions{})
			defer client.Close()
			zone.add(life, client, 100*time.Millisecond, 1<<30)
		}
		for _, m := range zone.members {
			go m.Run(life)
		}
		for range 60 {
			time.Sleep(time.Second)
			_, err := zone.members[0].Write(life, rowsOf("small", 100<<10), false)
			require.NoError(t, err)
		}
		script(t, life, zone.members[ingesters-1])
	})
}

// largeBytes is what a valid body of 27 MB becomes if it compresses by a quarter.
const largeBytes = 20e6

// One link carries the write in 6 s, and does when its ingester is alone in the zone.
func TestALargeWriteIsCommittedOnTheFleetsLinks(t *testing.T) {
	for _, ingesters := range []int{1, 2, 6} {
		t.Run(fmt.Sprint(ingesters, " ingesters"), func(t *testing.T) {
			onLinks(t, ingesters, faults.DefaultUplink, func(t *testing.T, life context.Context, m *member) {
				var err error
				for range 5 {
					if _, err = m.Write(life, rowsOf("large", largeBytes), false); err == nil {
						break
					}
					time.Sleep(20 * time.Second)
				}
				require.NoError(t, err, "after five attempts in an idle zone")
			})
		})
	}
}

// The large write may be refused or stored. It must not shut the others out for good.
func TestOneLargeBufferedWriteDoesNotWedgeItsZone(t *testing.T) {
	for name, zone := range map[string]struct {
		ingesters int
		speed     float64
	}{
		"two ingesters on the fleet's links": {2, faults.DefaultUplink},
		"one ingester at 1 MB a second":      {1, 1e6},
	} {
		t.Run(name, func(t *testing.T) {
			onLinks(t, zone.ingesters, zone.speed, func(t *testing.T, life context.Context, m *member) {
				_, _ = m.Write(life, rowsOf("large", largeBytes), true)
				time.Sleep(5 * time.Minute)
				for i, door := range m.zone.members {
					_, err := door.Write(life, rowsOf("small", 100), false)
					assert.NoError(t, err, "another tenant's write of 100 bytes to ingester %d, five minutes later", i)
				}
			})
		})
	}
}

// The sender retries a second after each refusal, as docs/sending.md asks.
func TestRetriesOfOneLargeWriteDoNotShutOutOtherTenants(t *testing.T) {
	onLinks(t, 2, faults.DefaultUplink, func(t *testing.T, life context.Context, m *member) {
		go func() {
			for life.Err() == nil {
				if _, err := m.Write(life, rowsOf("large", largeBytes), false); err == nil {
					return
				}
				time.Sleep(time.Second)
			}
		}()
		time.Sleep(2 * time.Minute)
		var refused atomic.Int64
		for range 60 {
			go func() {
				if _, err := m.zone.members[0].Write(life, rowsOf("small", 100), false); err != nil {
					refused.Add(1)
				}
			}()
			time.Sleep(time.Second)
		}
		time.Sleep(Timeout)
		require.Zero(t, refused.Load(), "of another tenant's 60 small writes to the other ingester")
	})
}

// Together they ask for more than the links carry. Some must be acknowledged all the same, and nobody else refused.
func TestManyLargeWritesGoOneAtATimeAndHoldUpNoSmallOne(t *testing.T) {
	for _, ingesters := range []int{1, 3} {
		t.Run(fmt.Sprint(ingesters, " ingesters"), func(t *testing.T) {
			onLinks(t, ingesters, faults.DefaultUplink, func(t *testing.T, life context.Context, m *member) {
				var stored atomic.Int64
				large := rowsOf("large", largeBytes)
				for range 8 {
					go func() {
						for life.Err() == nil {
							if _, err := m.Write(life, large, false); err == nil {
								stored.Add(1)
								return
							}
							time.Sleep(time.Second)
						}
					}()
				}
				for range 300 {
					time.Sleep(time.Second)
					began := time.Now()
					_, err := m.Write(life, rowsOf("small", 100), false)
					require.NoError(t, err)
					require.Less(t, time.Since(began), 2*time.Second)
				}
				require.EqualValues(t, 8, stored.Load())
			})
		})
	}
}

// An ingester that has never flushed has not measured its link, and takes these writes for large.
func TestASenderPassesOnWritesOfSomeMegabytesAsFastAsTheyCome(t *testing.T) {
	for _, perSecond := range []time.Duration{8, 20} {
		onLinks(t, 6, 500e6, func(t *testing.T, life context.Context, m *member) {
			var writing sync.WaitGroup
			requests := []segment.Slice{rowsOf("collector", 2500e3), rowsOf("small", 100)}
			for range 10 * perSecond {
				for _, rows := range requests {
					time.Sleep(time.Second / perSecond / 2)
					writing.Go(func() {
						began := time.Now()
						_, err := m.Write(life, rows, false)
						assert.NoError(t, err)
						assert.Less(t, time.Since(began), 2*time.Second)
					})
				}
			}
			writing.Wait()
		})
	}
}

// A node has 25 s to shut down, so it must not answer from memory for more than its link takes in that time.
func TestBufferedWritesAreAcknowledgedOnlyAsFastAsTheyCouldBeDrained(t *testing.T) {
	for _, bytes := range []int{1e6, 30e6} {
		onLinks(t, 1, 1e6, func(t *testing.T, life context.Context, m *member) {
			rows := rowsOf("burst", bytes)
			for range 60e6 / bytes {
				go func() { _, _ = m.Write(life, rows, true) }()
			}
			synctest.Wait()
			ctx, cancel := context.WithTimeout(life, 24*time.Second)
			defer cancel()
			require.NoError(t, m.Drain(ctx), "writes of %d bytes", bytes)
		})
	}
}
