package shard

import (
	"context"
	"sync"
	"time"

	"pail/internal/base/refusal"
	"pail/internal/sched"
)

const (
	// coldScans may read blocks at once in place of a cache that is not warm yet, and starvedColdScans if the CPU is short.
	coldScans        = 16
	starvedColdScans = 2
	// A scan that has its turn for longer than coldTurn is stuck or heavy, and must not keep the others out.
	coldTurn = 2 * time.Second
)

var errCold = refusal.Unavailable.Errorf("this node is still loading recent rows into memory, and is busy: try again")

// coldTurns puts the warming of caches before the scans that cannot wait for it. Each of those costs
// many times what it will afterwards, and one goroutine warms. Among hundreds of them it would never finish.
type coldTurns struct {
	some, few chan struct{}
	short     func() bool
}

func newColdTurns(short func() bool) coldTurns {
	return coldTurns{make(chan struct{}, coldScans), make(chan struct{}, starvedColdScans), short}
}

// enter waits until a scan may read blocks. A rule's is late rather than refused.
func (c coldTurns) enter(ctx context.Context, req Request) (done func(), err error) {
	waiting, cancel := context.WithTimeout(ctx, req.Timeout/2)
	defer cancel()
	var held []chan struct{}
	take := func(turns chan struct{}) bool {
		select {
		case turns <- struct{}{}:
			held = append(held, turns)
			return true
		case <-waiting.Done():
			return false
		}
	}
	admitted := take(c.some) && (!c.short() || take(c.few))
	leave := sync.OnceFunc(func() {
		for _, turns := range held {
			<-turns
		}
	})
	if !admitted && req.Class != sched.Rule {
		leave()
		return nil, errCold
	}
	lapse := time.AfterFunc(coldTurn, leave)
	return func() { lapse.Stop(); leave() }, nil
}
