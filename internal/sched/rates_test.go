package sched

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestTheTenantThatHasAddedMostIsBlamedAndElseTheLargest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewRates()
		write := func(span time.Duration, rates map[string]int64) []string {
			for range span / time.Second {
				for tenant, bytes := range rates {
					r.Add(tenant, bytes)
				}
				time.Sleep(time.Second)
			}
			return r.Blame(r.Tenants())
		}
		assert.Equal(t, []string{"fleet"}, write(3*time.Minute, map[string]int64{"fleet": 1000, "small": 10}))
		assert.Equal(t, []string{"backfill"}, write(time.Minute, map[string]int64{"fleet": 1000, "small": 10, "backfill": 700}))
		assert.Equal(t, []string{"fleet"}, write(24*time.Hour, map[string]int64{"fleet": 1000, "small": 10}))
		assert.Equal(t, []string{"fleet", "small"}, r.Tenants())
	})
}
