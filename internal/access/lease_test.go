package access

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/round"
	"pail/internal/store/bucket"
)

// severable is one node's way to the bucket. Its reads take 100 ms, and hang once it is cut.
type severable struct {
	bucket.Bucket
	cut atomic.Bool
}

func (s *severable) Get(ctx context.Context, key string, opts bucket.GetOptions) (bucket.Object, error) {
	if s.cut.Load() {
		<-ctx.Done()
		return bucket.Object{}, errors.New("no route to the bucket")
	}
	round.Sleep(ctx, 100*time.Millisecond)
	return s.Bucket.Get(ctx, key, opts)
}

func severableGuard(t *testing.T, first func(*Policy) error) (*Guard, *severable, *bucket.Client) {
	way := &severable{Bucket: bucket.NewMemory()}
	operator := bucket.NewClient(way.Bucket, bucket.ClientOptions{})
	t.Cleanup(operator.Close)
	change(t, operator, first)
	own := bucket.NewClient(way, bucket.ClientOptions{})
	t.Cleanup(own.Close)
	g, err := Open(t.Context(), own, false, quiet)
	require.NoError(t, err)
	return g, way, operator
}

func TestAChangeHoldsOnceItHasBeenStoredForALease(t *testing.T) {
	for phase := time.Duration(0); phase < 2*PollInterval; phase += 70 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			g, _, operator := severableGuard(t, limitAcme)
			go g.Run(t.Context())
			time.Sleep(phase)
			change(t, operator, addAgent)
			time.Sleep(Lease)
			_, err := g.Identify("")
			assert.Equal(t, errMissing, err, phase)
			_, err = g.Identify("Bearer " + secret)
			assert.NoError(t, err, phase)
		})
	}
}

func TestANodeThatWakesReadsThePolicyBeforeItServes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, _, operator := severableGuard(t, limitAcme)
		change(t, operator, addAgent)
		time.Sleep(time.Minute)
		go g.Run(t.Context())
		_, err := g.Identify("")
		assert.Equal(t, errMissing, err)
	})
}

func TestANodeWithoutTheBucketKeepsNoRequestWaitingAndRefusesWhatItCannotKnow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, way, _ := severableGuard(t, addAgent)
		go g.Run(t.Context())
		way.cut.Store(true)
		for range 600 {
			time.Sleep(100 * time.Millisecond)
			began := time.Now()
			_, err := g.Identify("Bearer " + secret)
			require.NoError(t, err)
			require.Less(t, time.Since(began), 200*time.Millisecond)
		}
		_, err := g.Identify("Bearer " + NewSecret())
		assert.Equal(t, errBehind, err, "the secret may have been added meanwhile")

		g.PeerAuthenticated(g.Authenticated())
		_, err = g.Identify("Bearer " + secret)
		assert.NoError(t, err, "its peers know of no change")
		g.PeerAuthenticated(g.Authenticated() + 1)
		_, err = g.Identify("Bearer " + secret)
		assert.Equal(t, errBehind, err, "the secret may have been revoked")
	})
}

func TestAFailureFromBeforeAPauseDoesNotExcuseARevokedSecret(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, way, operator := severableGuard(t, addAgent)
		way.cut.Store(true)
		attempt, cancel := context.WithTimeout(t.Context(), PollInterval)
		defer cancel()
		require.Error(t, g.Refresh(attempt))
		way.cut.Store(false)
		change(t, operator, func(p *Policy) error {
			p.Remove("agent")
			return nil
		})
		time.Sleep(Lease)
		go g.Run(t.Context())
		_, err := g.Identify("Bearer " + secret)
		assert.Equal(t, errUnknown, err)
	})
}

func TestAReadThatTimesOutInAPauseIsNoFailureOfTheBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, _, _ := severableGuard(t, addAgent)
		ended := make(chan error, 1)
		time.AfterFunc(PollInterval, func() { ended <- context.DeadlineExceeded })
		require.Error(t, g.await(ended, func(time.Duration) <-chan time.Time { return time.After(PollInterval) }))
		assert.False(t, g.failing())
	})
}

func TestAnOpenNodeBeyondLoopbackStopsOnceItsPolicyIsOld(t *testing.T) {
	for _, insecure := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			g, way, _ := severableGuard(t, limitAcme)
			g.Insecure = insecure
			go g.Run(t.Context())
			way.cut.Store(true)
			time.Sleep(trustFor - time.Second)
			_, err := g.Identify("")
			require.NoError(t, err)
			time.Sleep(3 * PollInterval)
			_, err = g.Identify("")
			require.Equal(t, insecure, err != nil, err)

			way.cut.Store(false)
			time.Sleep(3 * PollInterval)
			_, err = g.Identify("")
			require.NoError(t, err)
		})
	}
}
