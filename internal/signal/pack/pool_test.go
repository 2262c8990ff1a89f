package pack

import (
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPoolHasOneThingForAllThreadsAndDropsItWhenIdle(t *testing.T) {
	var pool Pool[[1 << 10]byte]
	require.Nil(t, pool.Get())
	func() {
		thing := new([1 << 10]byte)
		for range 100 {
			var other sync.WaitGroup
			other.Go(func() { pool.Put(thing) })
			other.Wait()
			require.Same(t, thing, pool.Get())
		}
		pool.Put(thing)
	}()
	for range 3 {
		runtime.GC()
	}
	require.Nil(t, pool.Get())
}
