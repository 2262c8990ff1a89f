package hedge

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLateFollowsTheTailButNotStalls(t *testing.T) {
	l := NewLatency(time.Second)
	require.Equal(t, time.Second, l.Late())
	for i := range 1000 {
		l.Observe(time.Duration(50+i%50) * time.Millisecond)
	}
	require.InDelta(t, 96*time.Millisecond, l.Late(), float64(2*time.Millisecond))

	for range recentSamples / 3 {
		l.Observe(5 * time.Second)
	}
	require.Less(t, l.Late(), 400*time.Millisecond)

	for range recentSamples {
		l.Observe(time.Microsecond)
	}
	require.Equal(t, Soonest, l.Late())
}

func spendAll(b *Budget) (spent int) {
	for b.Spend(1) {
		spent++
	}
	return spent
}

func TestABudgetIsRepaidByCallsAndByTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b Budget
		require.Equal(t, Burst, spendAll(&b))
		for range 51 {
			b.Earn()
		}
		require.Equal(t, 10, spendAll(&b))
		time.Sleep(3 * time.Second)
		require.Equal(t, 3, spendAll(&b))
		time.Sleep(time.Hour)
		require.True(t, b.Spend(10*Burst), "no attempt is too dear for ever")
		require.Zero(t, spendAll(&b))
	})
}
