package fleet_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pail/lab/fleet"
)

func TestTheSeriesThatQueriesSelectGrowFasterThanTheScale(t *testing.T) {
	perRule := func(scale float64) (mean float64) {
		f := fleet.New(fleet.Config{Scale: scale, Seed: 1, Start: start})
		for draw := range uint64(2000) {
			service, series, ok := fleet.Selection(f.Rule(draw, start.Add(time.Hour)))
			assert.True(t, ok && service != "" && series > 0)
			mean += float64(series) / 2000
		}
		service, all, _ := fleet.Selection(f.Panel(1, start, true))
		assert.Empty(t, service)
		assert.GreaterOrEqual(t, all, f.Services())
		_, _, ok := fleet.Selection(f.LogSearch(1, start))
		assert.False(t, ok)
		return mean
	}
	assert.Greater(t, perRule(0.1), 2*perRule(0.01))
}
