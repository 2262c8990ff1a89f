package sched

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pail/lab/known"
)

func TestBugABurstOfShortReadsThatLastsTwoSecondsIsLetInWhole(t *testing.T) {
	if known.Bug(t, "E6", `Should be zero, but was \d+`) {
		return
	}
	withPools(t, 2, func(t *testing.T, b *pool) {
		assert.Zero(t, b.scans(2000, time.Millisecond, func(uint64) error { return b.scan("a", 5*quantum, 0) }))
	})
}

func TestBugALullInAnOverloadOfLongReadsStartsNoBurst(t *testing.T) {
	if known.Bug(t, "E6", `right after the queue has run dry`) {
		return
	}
	withPools(t, 2, func(t *testing.T, b *pool) {
		flood := func(count int) int64 {
			return b.scans(count, 10*time.Millisecond, func(uint64) error { return b.scan("a", 2*longAfter, 0) })
		}
		assert.Positive(t, flood(2000))
		assert.Positive(t, flood(250), "right after the queue has run dry")
		time.Sleep(3 * time.Second)
		assert.Zero(t, flood(250))
	})
}

func TestBugAFewQuickReadsGoOnBesideTheirTenantsFloodOfLongOnes(t *testing.T) {
	if known.Bug(t, "OVE-8", `Should be zero, but was \d+`) {
		return
	}
	withPools(t, 2, func(t *testing.T, b *pool) {
		assert.Zero(t, b.scans(1500, 20*time.Millisecond, func(i uint64) error {
			if i%20 == 0 {
				return b.scan("a", quantum, 0)
			}
			_ = b.scan("a", 200*time.Millisecond, 0)
			return nil
		}))
	})
}

func TestBugAStarvedProcessRefusesNoTenantThatSendsAThirtiethOfAFlood(t *testing.T) {
	if known.Bug(t, "K44", `Should be zero, but was \d+`) {
		return
	}
	withBench(t, 2, func(b *bench) {
		b.waitingFor(20)
		var light *outcomes
		var both sync.WaitGroup
		both.Go(func() { light = b.offer("light", 20, time.Minute, 1*time.Second) })
		b.offer("heavy", 600, time.Minute, 1*time.Second)
		both.Wait()
		assert.Zero(t, light.refused)
	})
}
