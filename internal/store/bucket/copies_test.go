package bucket_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/store/bucket"
	"pail/lab/faults"
)

func TestCopiesCutTheTailWhetherOrNotTheStoreDelaysThemTogether(t *testing.T) {
	for _, c := range []struct {
		profile  faults.Profile
		p50, p99 time.Duration
	}{
		{faults.Stalls, 50 * time.Millisecond, 125 * time.Millisecond},
		{faults.Together, 62 * time.Millisecond, 141 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			client := newClient(t, faults.Wrap(bucket.NewMemory(), faults.NewModel(c.profile, 1)), bucket.ClientOptions{})
			var times []time.Duration
			n := 0
			nextKey := func() string {
				n++
				return fmt.Sprint("folder/", n)
			}
			for range 5000 {
				times = append(times, timed(func() {
					_, err := client.PutAny(t.Context(), 2, nextKey, []byte("x"))
					require.NoError(t, err)
				}))
				time.Sleep(50 * time.Millisecond)
			}
			t.Log(quantile(times, 0.5), quantile(times, 0.99))
			require.Less(t, quantile(times, 0.5), c.p50)
			require.Less(t, quantile(times, 0.99), c.p99)
			time.Sleep(time.Minute)
		})
	}
}

func TestCopiesOfAGetCutItsTail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := newClient(t, faults.Wrap(bucket.NewMemory(), faults.NewModel(faults.Stalls, 1)), bucket.ClientOptions{})
		var times []time.Duration
		for range 5000 {
			times = append(times, timed(func() {
				_, err := client.Get(t.Context(), "key", bucket.GetOptions{Copies: 2})
				require.ErrorIs(t, err, bucket.ErrNotFound)
			}))
		}
		require.Less(t, quantile(times, 0.99), 65*time.Millisecond)
		time.Sleep(time.Minute)
	})
}
