package sim

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestCoresAreSharedWithoutPriorities(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cores := newCPU(2, new(atomic.Bool))
		began := time.Now()
		var long sync.WaitGroup
		for range 10 {
			long.Go(func() { cores.spend(time.Second) })
		}
		synctest.Wait()
		cores.spend(time.Millisecond)
		assert.Equal(t, 5*timeSlice+time.Millisecond, time.Since(began), "short work waits for one slice of each that is ahead")
		long.Wait()
		assert.InDelta(t, 5*time.Second, time.Since(began), float64(timeSlice))
	})
}

func TestFewerReadsCostWhatAllWould(t *testing.T) {
	meanScan := func(c Costs) float64 { return (1-longShare)*float64(c.ShortScan) + longShare*float64(c.LongScan) }
	for _, weight := range []float64{1, 3, 20} {
		assert.InEpsilon(t, weight*meanScan(realCosts), meanScan(CostsFor(1, 1, weight)), 1e-6)
	}
}
