package cluster

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/signal"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

const services = 2000

func replicasOn(nodes ...commit.NodeID) (members []catalog.Member) {
	for _, node := range nodes {
		members = append(members, catalog.Member{Writer: commit.Writer{Node: node}})
	}
	return members
}

// firstChoices returns the services whose scans go to one node first.
func firstChoices(b *balancer, node commit.NodeID, replicas []catalog.Member, near func(catalog.Member) bool) (chosen []uint64) {
	for service := range uint64(services) {
		if b.order(shardID{}, replicas, keys.Range{Lo: service << 32, Hi: service<<32 + math.MaxUint32}, near)[0].Node == node {
			chosen = append(chosen, service)
		}
	}
	return chosen
}

func on(node commit.NodeID) func(catalog.Member) bool {
	return func(m catalog.Member) bool { return m.Node == node }
}

func TestBothReplicasTakeReadsAndAllCallersAgreeWhich(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chosen := firstChoices(new(balancer), 1, replicasOn(1, 2), nil)
		require.InEpsilon(t, services/2, len(chosen), 0.1)
		require.Equal(t, chosen, firstChoices(new(balancer), 1, replicasOn(2, 1), nil))
		require.Len(t, firstChoices(new(balancer), 2, replicasOn(1, 2), on(2)), services, "a token's zone has its commit first")
	})
}

func TestBothReplicasShareTheScansOfAPartOfAService(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const scans = 1000
		sent := func(kind signal.Kind) map[commit.NodeID]int {
			b, counts := new(balancer), map[commit.NodeID]int{}
			for range scans {
				counts[b.order(shardID{kind: kind}, replicasOn(1, 2), keys.Range{Hi: math.MaxUint32 / 8}, nil)[0].Node]++
			}
			return counts
		}
		require.InEpsilon(t, scans/2, sent(signal.Metrics)[1], 0.1)
		require.Len(t, sent(signal.Logs), 1, "only one replica should cache the blocks of logs")
	})
}

func TestABusyReplicaIsPassedOverUntilItsReportIsOld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := new(balancer)
		both := replicasOn(1, 2)
		usual := firstChoices(b, 1, both, nil)
		b.begin(1)(2)
		require.Equal(t, usual, firstChoices(b, 1, both, nil), "a few scans are not worth a cold cache")
		b.begin(1)(20)
		require.Empty(t, firstChoices(b, 1, both, on(1)))
		b.begin(2)(12)
		require.Equal(t, usual, firstChoices(b, 1, both, nil))

		b.begin(2)(0)
		time.Sleep(time.Second)
		require.Equal(t, usual, firstChoices(b, 1, both, nil))
		for range 5 {
			defer b.begin(1)(-1)
		}
		require.Empty(t, firstChoices(b, 1, both, nil))
	})
}

func TestANewReplicaGetsReadsGraduallyAndKeepsThem(t *testing.T) {
	for _, near := range []func(catalog.Member) bool{nil, on(2)} {
		synctest.Test(t, func(t *testing.T) {
			b := new(balancer)
			firstChoices(b, 1, replicasOn(1), nil)
			time.Sleep(time.Minute)
			var before []uint64
			for tenth := range 11 {
				chosen := firstChoices(b, 2, replicasOn(1, 2), near)
				require.Subset(t, chosen, before)
				require.LessOrEqual(t, len(chosen), 2*services*tenth/10+2, "its own keys, and as many token reads")
				before = chosen
				time.Sleep(rampUp / 10)
			}
			require.Greater(t, len(before), services*45/100)
		})
	}
}

func TestANewReplicaRelievesABusyOneAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := new(balancer)
		firstChoices(b, 1, replicasOn(1), nil)
		time.Sleep(time.Minute)
		b.begin(1)(20)
		require.Empty(t, firstChoices(b, 1, replicasOn(1, 2), nil))
	})
}

func TestASlowReplicaRelievesOnlyOneThatIsFarBusier(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := new(balancer)
		both := replicasOn(1, 2)
		both[1].SlowSince = 1
		b.begin(1)(5)
		require.Empty(t, firstChoices(b, 2, both, nil))
		b.begin(1)(20)
		require.Empty(t, firstChoices(b, 1, both, nil))
	})
}
