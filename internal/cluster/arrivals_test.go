package cluster

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAQueryNodeIsBehindOnlyIfMostSourcesCommitsAreLate(t *testing.T) {
	const commits, between = 360, 11 * time.Millisecond
	const inTheLastLag = int(maxLag/between) + 1
	for _, c := range []struct{ sources, slow, least, most int }{
		{sources: 9, slow: 0},
		{sources: 9, slow: 1},
		{sources: 9, slow: 3},
		{sources: 9, slow: 6, least: (commits - 2*inTheLastLag) * 6 / 9, most: commits},
		{sources: 1, slow: 1, least: commits - 2*inTheLastLag, most: commits},
	} {
		synctest.Test(t, func(t *testing.T) {
			var a arrivals
			var behind atomic.Int64
			var calls sync.WaitGroup
			for i := range commits {
				takes, done := 60*time.Millisecond, make(chan struct{})
				if i%c.sources < c.slow && i < commits-inTheLastLag {
					takes = 2 * time.Second
				}
				time.AfterFunc(takes, func() { close(done) })
				calls.Go(func() {
					if a.await(t.Context(), done) {
						behind.Add(1)
					}
				})
				time.Sleep(between)
			}
			calls.Wait()
			require.GreaterOrEqual(t, int(behind.Load()), c.least, "%+v", c)
			require.LessOrEqual(t, int(behind.Load()), c.most, "%+v", c)
		})
	}
}
