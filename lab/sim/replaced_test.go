package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/compact"
	"pail/internal/store/catalog"
)

// Someone empties the bucket to start afresh, and one node of the old store is still running.
// It may refuse writes. Those that it acknowledges must be kept.
func TestANodeOfAReplacedStoreLosesNoWrite(t *testing.T) {
	playDamaged(t, func(s *stage) {
		s.ExpectDamage()
		usual := both
		usual.Sweep = compact.DefaultSweepTimes
		old := s.start(usual)
		require.True(t, bucketPush(s, old, "emptied"))
		time.Sleep(time.Minute)
		s.erase(s.Keys("")...)
		fresh := s.Start(usual)
		time.Sleep(time.Minute)

		var acknowledged []string
		push := func(line string) {
			if bucketPush(s, old, line) {
				acknowledged = append(acknowledged, line)
			}
		}
		push("before the repair")
		if fresh.Ready() {
			_, exchange := bucketLines(s, fresh)
			assert.True(t, exchange.OK(), "a read of the new store: %d %s", exchange.Status, exchange.Text)
		}
		s.repair() // as that error says. It also requires that fsck then finds no damage
		time.Sleep(30 * time.Minute)
		push("half an hour after it")
		time.Sleep(time.Minute)

		s.killAll()
		lines, exchange := bucketLines(s, s.start(querier))
		require.True(t, exchange.OK(), "%d %s", exchange.Status, exchange.Text)
		require.NoError(t, s.Fsck())
		require.Equal(t, acknowledged, lines)
	})
}

// The old node is written to without a pause, and the new one starts at various times after the emptying.
func TestEveryWriteThatIsAcknowledgedAfterAnEmptyingIsKept(t *testing.T) {
	for _, delay := range []time.Duration{0, 300 * time.Millisecond, 3 * time.Second, 30 * time.Second} {
		for name, spec := range map[string]Spec{"both": both, "ingester": ingester} {
			t.Run(fmt.Sprint(name, " ", delay), func(t *testing.T) {
				playDamaged(t, func(s *stage) {
					s.ExpectDamage()
					spec.Sweep = compact.DefaultSweepTimes
					old := s.start(spec)
					require.True(t, bucketPush(s, old, "emptied"))
					time.Sleep(time.Minute)
					s.erase(s.Keys("")...)
					time.AfterFunc(delay, func() { s.Start(both) })

					var pushes []func() bool
					for i := range 200 {
						pushes = append(pushes, meanwhile(func() bool { return bucketPush(s, old, fmt.Sprint(i)) }))
						time.Sleep(200 * time.Millisecond)
					}
					var acknowledged []string
					for i, push := range pushes {
						if push() {
							acknowledged = append(acknowledged, fmt.Sprint(i))
						}
					}
					s.repair()
					time.Sleep(time.Minute)
					s.killAll()
					lines, exchange := bucketLines(s, s.start(querier))
					require.True(t, exchange.OK(), "%d %s", exchange.Status, exchange.Text)
					require.Subset(t, lines, acknowledged)
				})
			})
		}
	}
}

func TestRepairLeavesTheWitnessOfAnotherStoreAlone(t *testing.T) {
	playDamaged(t, func(s *stage) {
		s.ExpectDamage()
		newStore := func() {
			s.erase(s.Keys("")...)
			require.True(t, bucketPush(s, s.start(both), "kept"))
			s.rest()
			s.killAll()
		}
		newStore()
		foreign := s.backUp(catalog.StoreKey)
		newStore()
		witness := s.backUp(catalog.WitnessKey)
		s.putBack(foreign)

		plan, err := s.repairThrough(s.Store, true, 1)
		require.NoError(t, err)
		require.Len(t, plan.Unmendable, 1)
		require.Equal(t, witness, s.backUp(catalog.WitnessKey))

		s.erase(catalog.StoreKey) // as the plan advises
		s.repair()
		lines, exchange := bucketLines(s, s.start(querier))
		require.Equal(t, []string{"kept"}, lines, exchange.Text)
	})
}
