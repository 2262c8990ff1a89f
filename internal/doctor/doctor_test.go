package doctor_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/round"
	"pail/internal/doctor"
	"pail/internal/store/bucket"
	"pail/lab/faults"
)

func examine(t *testing.T, b bucket.Bucket, d time.Duration) (*doctor.Report, string) {
	client := bucket.NewClient(b, bucket.ClientOptions{})
	defer time.Sleep(5 * time.Minute) // for requests that take effect late
	defer client.Close()
	report, err := doctor.Examine(t.Context(), b, client, "probes/doctor/", d)
	require.NoError(t, err)
	var text strings.Builder
	require.NoError(t, report.WriteText(&text))
	return report, text.String()
}

func TestTheReportMatchesEachProfile(t *testing.T) {
	for profile, want := range map[faults.Profile]struct {
		put, get      float64
		atOnce, apart doctor.Verdict
		stalls        bool
		advice        []string
	}{
		faults.None:     {0, 0, doctor.TooShort, doctor.TooShort, false, []string{"--flush-interval 50ms"}},
		faults.S3:       {60, 25, doctor.Independent, doctor.Independent, false, []string{"--flush-interval 100ms"}},
		faults.Stalls:   {60, 25, doctor.Independent, doctor.Independent, true, []string{"--flush-interval 100ms"}},
		faults.Together: {60, 25, doctor.Shared, doctor.Independent, true, []string{"--flush-interval 100ms", "gain nothing"}},
	} {
		t.Run(string(profile), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				// Only the timed requests are delayed, since the probe's keys are random.
				store := bucket.NewMemory()
				client := bucket.NewClient(store, bucket.ClientOptions{})
				defer client.Close()
				r, err := doctor.Examine(t.Context(), faults.Wrap(store, faults.NewModel(profile, 1)), client, "probes/doctor/", time.Minute)
				require.NoError(t, err)
				assert.NoError(t, r.Err())
				assert.InDelta(t, want.put, r.Put.P50, 8)
				assert.InDelta(t, want.get, r.Get.P50, 5)
				assert.Equal(t, want.atOnce, r.AtOnce.Verdict)
				assert.Equal(t, want.apart, r.Apart.Verdict)
				assert.Equal(t, want.stalls, r.Put.Stalled > 0)
				require.Len(t, r.Advice, len(want.advice))
				for i, advice := range want.advice {
					assert.Contains(t, r.Advice[i], advice)
				}
				left, err := store.List(t.Context(), "", "")
				require.NoError(t, err)
				assert.Empty(t, left.Entries)
			})
		})
	}
}

// delayed makes every put wait.
type delayed struct {
	bucket.Bucket
	by func(size int) time.Duration
}

func (d delayed) Put(ctx context.Context, key string, data []byte, cond bucket.Condition) (string, error) {
	if !round.Sleep(ctx, d.by(len(data))) {
		return "", ctx.Err()
	}
	return d.Bucket.Put(ctx, key, data, cond)
}

func TestSlowStoresGetAdviceOrAreRefused(t *testing.T) {
	for want, delay := range map[string]func(int) time.Duration{
		"Use --flush-interval 500ms": func(int) time.Duration { return 300 * time.Millisecond },
		"Uploads are slow":           func(size int) time.Duration { return time.Duration(size) * time.Second / 3e6 },
		"longer --duration":          func(int) time.Duration { return 2 * time.Second },
		"hedges will hide few":       func(int) time.Duration { return time.Duration(1+time.Now().Unix()%4) * 30 * time.Millisecond },
	} {
		synctest.Test(t, func(t *testing.T) {
			r, text := examine(t, delayed{bucket.NewMemory(), delay}, 10*time.Second)
			assert.NoError(t, r.Err())
			assert.Contains(t, text, want)
		})
	}
	synctest.Test(t, func(t *testing.T) {
		r, text := examine(t, delayed{bucket.NewMemory(), func(int) time.Duration { return 8 * time.Second }}, 10*time.Second)
		assert.ErrorIs(t, r.Err(), bucket.ErrUnfit)
		assert.NotContains(t, text, "can run here")
	})
}

// narrow refuses large puts, as a proxy may.
type narrow struct{ bucket.Bucket }

func (n narrow) Put(ctx context.Context, key string, data []byte, cond bucket.Condition) (string, error) {
	if len(data) > 1<<20 {
		return "", errors.New("413 Request Entity Too Large")
	}
	return n.Bucket.Put(ctx, key, data, cond)
}

func TestAStoreThatRefusesLargePutsIsUnfit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := bucket.NewMemory()
		client := bucket.NewClient(store, bucket.ClientOptions{})
		defer client.Close()
		_, err := doctor.Examine(t.Context(), narrow{store}, client, "probes/doctor/", time.Second)
		assert.ErrorIs(t, err, bucket.ErrUnfit)
		assert.ErrorContains(t, err, "413")
	})
}

// cutting ends large replies early, as a proxy may.
type cutting struct{ bucket.Bucket }

func (c cutting) Get(ctx context.Context, key string, opt bucket.GetOptions) (bucket.Object, error) {
	object, err := c.Bucket.Get(ctx, key, opt)
	object.Data = object.Data[:min(len(object.Data), 256<<10)]
	return object, err
}

func TestALinkThatCutsLargeRepliesIsUnfit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := bucket.NewMemory()
		client := bucket.NewClient(store, bucket.ClientOptions{})
		defer client.Close()
		_, err := doctor.Examine(t.Context(), cutting{store}, client, "probes/doctor/", time.Second)
		assert.ErrorIs(t, err, bucket.ErrUnfit)
	})
}
