package signaltest

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/sched"
	"pail/internal/signal"
)

// yielding is a signal whose scans only ask for a core.
type yielding struct {
	signal.Signal
	signal.Tail
	scanning chan struct{}
}

func (y yielding) NewTail(keys.Range, []signal.Block) signal.Tail { return y }

func (y yielding) Scan(ctx context.Context, _ signal.View, _ []byte) ([]byte, error) {
	y.scanning <- struct{}{}
	return nil, sched.Yield(ctx)
}

// One scan waits for the only core, a writer waits for that scan, and whoever has the core begins another scan.
// A test's own clock stands still while anybody waits for a lock, so the scheduler never takes that core back.
func TestAScanDoesNotKeepItsCoreWhileItWaitsForTheStore(t *testing.T) {
	synctest.Test(t, scanBehindAWriter)
}

func scanBehindAWriter(t *testing.T) {
	defer time.Sleep(time.Second) // until the scheduler's timers have run
	ctx := sched.New(sched.Config{Cores: 1, Memory: 1 << 30}).Context(t.Context())
	y := yielding{scanning: make(chan struct{}, 2)}
	s := New(y, nil)
	holding, task := sched.Start(ctx, sched.ShortRead, "a")
	require.NoError(t, sched.Yield(holding))
	var others sync.WaitGroup
	defer others.Wait()
	defer task.End()
	others.Go(func() {
		ctx, task := sched.Start(ctx, sched.ShortRead, "b")
		defer task.End()
		_, err := s.Scanner("b").Scan(ctx, keys.All, nil)
		assert.NoError(t, err)
	})
	<-y.scanning
	others.Go(func() { s.Hide(0) })
	for s.mu.TryRLock() { // until the writer waits
		s.mu.RUnlock()
		runtime.Gosched()
	}
	_, err := s.Scanner("a").Scan(holding, keys.All, nil)
	assert.NoError(t, err)
}
