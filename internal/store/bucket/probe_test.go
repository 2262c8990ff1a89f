package bucket_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/store/bucket"
	"pail/lab/faults"
)

func TestProbeAcceptsAGoodStore(t *testing.T) {
	for _, profile := range []faults.Profile{faults.Stalls, faults.Hostile} {
		synctest.Test(t, func(t *testing.T) {
			const probes = 2000
			var times []time.Duration
			var puts int64
			for seed := range uint64(probes) {
				c := newClient(t, faults.Wrap(bucket.NewMemory(), faults.NewModel(profile, seed)), bucket.ClientOptions{Seed: seed})
				times = append(times, timed(func() { require.NoError(t, bucket.Probe(t.Context(), c, "probes/")) }))
				puts += c.Requests().Put
			}
			t.Logf("%s: p50 %v, p99 %v, %.1f puts", profile, quantile(times, 0.5), quantile(times, 0.99), float64(puts)/probes)
			assert.Less(t, quantile(times, 0.5), 500*time.Millisecond)
			assert.Less(t, puts, int64(12*probes))
		})
	}
}

func TestProbeOutlivesASweep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, woken := bucket.NewMemory(), time.Now().Add(2*bucket.ProbeLifetime)
		c := newClient(t, putFunc{memory, func(ctx context.Context, key string, data []byte, cond bucket.Condition) (string, error) {
			if pause := time.Until(woken); pause > 0 && cond.IfMatch != "" {
				time.Sleep(pause)
				assert.NoError(t, memory.Delete(context.Background(), []string{key}))
			}
			return memory.Put(ctx, key, data, cond)
		}}, bucket.ClientOptions{NoHedging: true})
		assert.NoError(t, bucket.Probe(t.Context(), c, "probes/"))
	})
}

func TestProbeRefusesABadStore(t *testing.T) {
	// Each decides, from the ETag that a write expects and the one there, whether it goes ahead.
	flaws := map[string]func(expected, current string) bool{
		"ignores":        func(_, _ string) bool { return true },
		"always refuses": func(_, _ string) bool { return false },
		"checks and then writes": func(expected, current string) bool {
			time.Sleep(time.Millisecond)
			return expected == current
		},
	}
	for name, allows := range flaws {
		for header, onCreate := range map[string]bool{"If-None-Match": true, "If-Match": false} {
			synctest.Test(t, func(t *testing.T) {
				memory := bucket.NewMemory()
				c := newClient(t, putFunc{memory, func(ctx context.Context, key string, data []byte, cond bucket.Condition) (string, error) {
					if cond.IfAbsent != onCreate {
						return memory.Put(ctx, key, data, cond)
					}
					if object, _ := memory.Get(ctx, key, whole); !allows(cond.IfMatch, object.ETag) {
						return "", bucket.ErrConflict
					}
					return memory.Put(ctx, key, data, always)
				}}, bucket.ClientOptions{})
				err := bucket.Probe(t.Context(), c, "probes/")
				assert.ErrorIs(t, err, bucket.ErrUnfit, name)
				assert.ErrorContains(t, err, header, name)
			})
		}
	}
}

// startless lists from the first key, whatever it is told to start after.
type startless struct{ bucket.Bucket }

func (b startless) List(ctx context.Context, prefix, _ string) (bucket.Page, error) {
	return b.Bucket.List(ctx, prefix, "")
}

func TestProbeRefusesAStoreWhoseListingsDoNotStartWhereTheyShould(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		err := bucket.Probe(t.Context(), newClient(t, startless{bucket.NewMemory()}, bucket.ClientOptions{}), "probes/")
		assert.ErrorContains(t, err, "start-after")
	})
}

// cached is a store behind a proxy that keeps the first reply to a read of each whole key: that it is absent, or else its object.
type cached struct {
	bucket.Bucket
	absences bool
	kept     sync.Map
}

func (c *cached) Get(ctx context.Context, key string, opt bucket.GetOptions) (bucket.Object, error) {
	type reply struct {
		object bucket.Object
		err    error
	}
	if first, ok := c.kept.Load(key); ok && opt.Length == 0 {
		return first.(reply).object, first.(reply).err
	}
	object, err := c.Bucket.Get(ctx, key, opt)
	if opt.Length == 0 && (err == nil && !c.absences || errors.Is(err, bucket.ErrNotFound) && c.absences) {
		c.kept.Store(key, reply{object, err})
	}
	return object, err
}

func refusesCaches(t *testing.T, probe func(context.Context, *bucket.Client, string) error) {
	for _, absences := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			err := probe(t.Context(), newClient(t, &cached{Bucket: bucket.NewMemory(), absences: absences}, bucket.ClientOptions{}), "probes/")
			assert.ErrorIs(t, err, bucket.ErrUnfit)
			assert.ErrorContains(t, err, "does not show the last write")
		})
	}
}

func TestProbeRefusesAStoreBehindACache(t *testing.T)   { refusesCaches(t, bucket.Probe) }
func TestExamineRefusesAStoreBehindACache(t *testing.T) { refusesCaches(t, bucket.Examine) }

func TestExamineAcceptsAGoodStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for seed := range uint64(200) {
			c := newClient(t, faults.Wrap(bucket.NewMemory(), faults.NewModel(faults.Hostile, seed)), bucket.ClientOptions{Seed: seed})
			assert.NotErrorIs(t, bucket.Examine(t.Context(), c, "probes/"), bucket.ErrUnfit)
		}
	})
}
