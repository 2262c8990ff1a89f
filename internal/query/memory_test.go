package query

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/base/round"
	"pail/internal/sched"
	"pail/internal/shard"
	"pail/internal/signal"
	"pail/internal/store/catalog"
)

const mib = 1 << 20

// localShards share the Reader's scheduler, as shard.Server does. A scan holds as many MiB as its first byte says.
type localShards struct{ sched *sched.Scheduler }

func (s *localShards) Scan(ctx context.Context, req shard.Request) ([]byte, error) {
	ctx, task, err := req.Sched.Accept(ctx, s.sched, sched.Route{})
	if err != nil {
		return nil, err
	}
	defer task.End()
	return nil, task.Retry(ctx, func() error {
		err := req.Sched.Charger(task)(int64(req.Body[0]) * mib)
		time.Sleep(10 * time.Millisecond)
		return err
	})
}

// readHolding makes a read that holds some MiB itself, and then needs a scan that holds some more.
func readHolding(ctx context.Context, r *Reader, q signal.Query, own int64, scan byte) error {
	q.Keys = keys.All
	_, err := r.Read(ctx, q, func(ctx context.Context, s signal.Scanner) error {
		if err := s.Charge(own * mib); err != nil {
			return err
		}
		time.Sleep(10 * time.Millisecond)
		_, err := s.Scan(ctx, keys.All, []byte{scan})
		return err
	})
	return err
}

func TestQueriesDoNotHoldTheMemoryThatTheirOwnScansWaitFor(t *testing.T) {
	for tenants, tails := range map[int]int64{3: 384 * mib, 10: 0} {
		synctest.Test(t, func(t *testing.T) {
			shards := new(localShards)
			r := newReader(t, catalog.Snapshot{}, shards)
			shards.sched = r.Sched
			r.Sched.Account("tails").Add(tails)
			began := time.Now()
			var reads sync.WaitGroup
			for i := range tenants {
				reads.Go(func() { assert.NoError(t, readHolding(t.Context(), r, signal.Query{Tenant: fmt.Sprint(i)}, 60, 60)) })
			}
			reads.Wait()
			assert.Less(t, time.Since(began), time.Second, "%d tenants", tenants)
		})
	}
}

func TestClientsCannotStarveRules(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shards := new(localShards)
		r := newReader(t, catalog.Snapshot{}, shards)
		shards.sched = r.Sched
		ctx, leave := context.WithCancel(t.Context())
		var searches sync.WaitGroup
		defer searches.Wait()
		defer leave()
		for range 50 {
			searches.Go(func() {
				_, _ = r.Read(ctx, signal.Query{Tenant: "a", Keys: keys.All}, func(ctx context.Context, s signal.Scanner) error {
					if err := s.Charge(30 * mib); err != nil {
						return err
					}
					<-ctx.Done()
					return nil
				})
			})
		}
		synctest.Wait()

		began := time.Now()
		require.NoError(t, readHolding(t.Context(), r, signal.Query{Tenant: "a", RulesOf: "a"}, 30, 30))
		require.Less(t, time.Since(began), time.Second)
	})
}

// hastyShards have passed every snapshot that is older than a second. An epoch is a second.
type hastyShards struct{}

func thisSecond(context.Context) catalog.Snapshot {
	return catalog.Snapshot{Epoch: uint64(time.Now().Unix())}
}

func (hastyShards) Scan(ctx context.Context, req shard.Request) ([]byte, error) {
	if req.Snapshot.Epoch+1 < thisSecond(ctx).Epoch {
		return nil, shard.ErrOvertaken
	}
	return nil, nil
}

// Two of the tenant's other queries always hold its memory or wait for it, each for 5 s.
func TestAQueryThatHasWaitedForMemoryIsNotOvertakenForThat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReader(t, catalog.Snapshot{}, hastyShards{})
		r.Recent = thisSecond
		r.Sched.Account("tails").Add(500 * mib)
		ctx, leave := context.WithCancel(t.Context())
		var others sync.WaitGroup
		defer others.Wait()
		defer leave()
		for range 2 {
			others.Go(func() {
				for ctx.Err() == nil {
					_, _ = r.Read(ctx, signal.Query{Tenant: "a", Keys: keys.All, Consistency: signal.Any}, func(ctx context.Context, s signal.Scanner) error {
						err := s.Charge(60 * mib)
						if err == nil {
							round.Sleep(ctx, 5*time.Second)
						}
						return err
					})
				}
			})
		}
		synctest.Wait()
		require.NoError(t, readHolding(t.Context(), r, signal.Query{Tenant: "a"}, 60, 0))
	})
}
