package sched

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
)

// scan returns why a scan that needs some CPU was not answered, or nil.
func (b *bench) scan(r Read, route Route, cpu time.Duration) error {
	ctx, task, err := r.Accept(b.ctx, b.Scheduler, route)
	if err != nil {
		return err
	}
	defer task.End()
	return compute(ctx, cpu)
}

// scanFlood is what became of some scans.
type scanFlood struct{ answered, refused, held, mostHeld, slowest atomic.Int64 }

// floodWithScans offers one core three times what it can do, until the test ends.
func (b *bench) floodWithScans(r Read, route Route, cpu time.Duration) *scanFlood {
	f := new(scanFlood)
	b.jobs.Go(func() {
		for ; b.ctx.Err() == nil; time.Sleep(cpu / 3) {
			b.jobs.Go(func() {
				began := time.Now()
				f.mostHeld.Store(max(f.mostHeld.Load(), f.held.Add(1)))
				defer f.held.Add(-1)
				switch err := b.scan(r, route, cpu); err {
				case nil:
					f.answered.Add(1)
					f.slowest.Store(max(f.slowest.Load(), int64(time.Since(began))))
				case ErrFull:
					f.refused.Add(1)
				default:
					assert.ErrorIs(b.t, err, context.Canceled)
				}
			})
		}
	})
	return f
}

func TestAFullNodeHoldsFewScansAndFinishesThem(t *testing.T) {
	for _, c := range []struct {
		read Read
		cpu  time.Duration
		most int64
	}{{Read{Payer: "a"}, 6 * time.Millisecond, 60}, {Read{Payer: "a", Long: true}, 30 * time.Millisecond, 300}} {
		withBench(t, 1, func(b *bench) {
			f := b.floodWithScans(c.read, Route{}, c.cpu)
			time.Sleep(time.Minute)
			assert.Greater(t, time.Duration(f.answered.Load())*c.cpu, 50*time.Second, "the core must not idle")
			assert.Less(t, f.mostHeld.Load(), c.most)
			assert.Less(t, time.Duration(f.slowest.Load()), time.Duration(c.most)*c.cpu)
		})
	}
}

func TestAFullNodeRefusesOnlyTheNewReadsOfThePayerThatFilledIt(t *testing.T) {
	withBench(t, 1, func(b *bench) {
		for range 200 {
			b.jobs.Go(func() { _ = b.scan(Read{Payer: "a"}, Route{}, 10*time.Millisecond) })
			b.jobs.Go(func() { _ = b.scan(Read{Payer: RulesOf("a")}, Route{}, 10*time.Millisecond) })
		}
		time.Sleep(2 * patience)
		began := time.Now()
		require.ErrorIs(t, b.scan(Read{Payer: "a"}, Route{}, time.Millisecond), ErrFull)
		require.Zero(t, time.Since(began))
		for _, r := range []Read{{Payer: "b"}, {Payer: RulesOf("a")}, {Payer: "a", Begun: true}} {
			b.jobs.Go(func() { assert.NoError(t, b.scan(r, Route{}, time.Millisecond), r) })
		}
		time.Sleep(5 * time.Second)
	})
}

func TestLongScansShutOutOnlyLongOnesOfTheirOwnKeys(t *testing.T) {
	withBench(t, 1, func(b *bench) {
		searched := Route{Signal: 1, Keys: keys.Range{Lo: 10, Hi: 20}}
		for range 400 {
			b.jobs.Go(func() { _ = b.scan(Read{Payer: "a", Long: true}, searched, time.Hour) })
		}
		time.Sleep(3 * time.Second)
		const long = 3 * longAfter
		require.NoError(t, b.scan(Read{Payer: "a"}, searched, longAfter/2))
		require.ErrorIs(t, b.scan(Read{Payer: "a"}, searched, long), ErrFull)
		require.ErrorIs(t, b.scan(Read{Payer: "a", OnTrial: true}, searched, long), ErrNotQuick)
		require.NoError(t, b.scan(Read{Payer: "a"}, Route{Signal: 0, Keys: searched.Keys}, long))
		require.NoError(t, b.scan(Read{Payer: "a"}, Route{Signal: 1, Keys: keys.One(21)}, long))
	})
}
