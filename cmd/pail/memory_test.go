package main

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheHeapGrowsByAQuarterUnlessItIsSmallOrFillingFast(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	synctest.Test(t, func(t *testing.T) {
		go paceCollector(t.Context(), 10<<30)
		// growthAfter returns how many mebibytes may be allocated between two collections.
		growthAfter := func(span time.Duration) uint64 {
			runtime.GC()
			time.Sleep(span)
			synctest.Wait()
			heap := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/live:bytes"}}
			metrics.Read(heap)
			return (heap[0].Value.Uint64() - heap[1].Value.Uint64()) >> 20
		}
		const slack = 0.35 // since small changes are not made

		small := make([]byte, 24<<20)
		require.InEpsilon(t, 48, growthAfter(time.Minute), slack)
		require.EqualValues(t, 9<<30-programBytes, debug.SetMemoryLimit(-1))

		large := make([]byte, 512<<20) // which is never touched
		require.InEpsilon(t, 512, growthAfter(time.Second), slack)
		require.InEpsilon(t, 128, growthAfter(time.Minute), slack)

		for range 4 {
			runtime.KeepAlive(make([]byte, 300<<20))
			runtime.GC()
		}
		require.InEpsilon(t, 512, growthAfter(time.Second), slack, "at most double")
		runtime.KeepAlive(small)
		runtime.KeepAlive(large)
	})
	debug.FreeOSMemory()
}

// allocateBelow allocates at the end of one of very many paths through the stack, as a nested query does.
func allocateBelow(path uint) []byte {
	switch {
	case path == 1:
		return make([]byte, 1<<10)
	case path%2 == 0:
		return allocateBelow(path / 2)
	}
	return allocateBelow(path / 2)[1:]
}

func TestTheHeapsProfileStopsGrowing(t *testing.T) {
	defer func(rate int) { runtime.MemProfileRate = rate }(runtime.MemProfileRate)
	records := func() int64 {
		sample := []metrics.Sample{{Name: "/memory/classes/profiling/buckets:bytes"}}
		metrics.Read(sample)
		return int64(sample[0].Value.Uint64())
	}
	synctest.Test(t, func(t *testing.T) {
		most := records() + 4<<20
		runtime.MemProfileRate = 1
		go boundHeapProfile(t.Context(), most*profilePart)
		for path := uint(1); path < 100_000; path++ {
			allocateBelow(path)
			time.Sleep(time.Millisecond)
		}
		require.Less(t, records(), most+2<<20)
	})
}
