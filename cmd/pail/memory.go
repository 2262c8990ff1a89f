package main

import (
	"context"
	"fmt"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/dustin/go-humanize"

	"pail/internal/base/round"
)

const (
	// programBytes is what the process holds outside the Go runtime: mostly its own code.
	programBytes = 64 << 20
	minMemory    = 192 << 20
	// memoryPerCore leaves room for the buffers that work keeps on each core, and for its garbage.
	memoryPerCore = 128 << 20
	// The heap may grow by a part of its live size between collections, and always by minGrowth.
	growthPercent = 25
	minGrowth     = 48 << 20
	// While it is filling fast it may grow by what the last burstPaces took, up to double.
	paceEvery  = 500 * time.Millisecond
	burstPaces = 8
	// The heap's profile samples one allocation in profileEvery bytes, until its records take one part in profilePart of the memory.
	profileEvery = 4 << 20
	profilePart  = 64
)

// memoryLimit returns the size that the flag gives, or else the cgroup's limit or the machine's memory.
func memoryLimit(flag string) (int64, error) {
	limit := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)
	if flag != "" {
		limit = func() (uint64, error) { return humanize.ParseBytes(flag) }
	}
	bytes, err := limit()
	if err != nil {
		return 0, fmt.Errorf("find the memory limit: %w; give --memory a size such as 8GiB", err)
	} else if bytes < minMemory {
		return 0, fmt.Errorf("a node needs at least %s of memory, and has %s", humanize.IBytes(minMemory), humanize.IBytes(bytes))
	}
	return int64(min(bytes, 1<<50)), nil
}

// coresWithin returns how many of some cores the scheduler may use. A small node on a
// large machine would otherwise make garbage faster than a crowded collector can take it.
func coresWithin(memory int64, cores int) int {
	return int(min(int64(cores), max(memory/memoryPerCore, 2)))
}

// paceCollector keeps the process under its limit, and steers the garbage
// collector until ctx ends. Go's default lets the heap double, which wastes
// gigabytes on a query node, whose heap is large but has few pointers to follow,
// and collects many times a second on an ingester, whose heap is tiny.
func paceCollector(ctx context.Context, limit int64) {
	debug.SetMemoryLimit(limit/10*9 - programBytes)
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	var before, lately uint64
	for was := 0; round.Rest(ctx, paceEvery); {
		metrics.Read(heap)
		live := heap[0].Value.Uint64()
		allocated := heap[1].Value.Uint64()
		lately += allocated - before - lately/burstPaces
		before = allocated
		growth := max(live*growthPercent/100, minGrowth, min(lately, live))
		percent := int(100 * growth / max(live, minGrowth/2))
		// A change stops the world, so small ones are not worth it, but for the last after a burst.
		settled := percent <= growthPercent && was > growthPercent
		if settled || percent > was+was/4 || percent < was-was/4 {
			debug.SetGCPercent(percent)
			was = percent
		}
	}
}

// boundHeapProfile stops the sampling of allocations once its records pass their part of the memory. Go keeps one for
// ever for each stack and size that it has seen, and a client chooses both. It returns then, or when ctx ends.
func boundHeapProfile(ctx context.Context, limit int64) {
	records := []metrics.Sample{{Name: "/memory/classes/profiling/buckets:bytes"}}
	for round.Rest(ctx, time.Second) {
		metrics.Read(records)
		if records[0].Value.Uint64() > uint64(limit/profilePart) {
			runtime.MemProfileRate = 0
			return
		}
	}
}
