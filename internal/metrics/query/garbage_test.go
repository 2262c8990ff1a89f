package query

import (
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/assert"

	"pail/internal/metrics/series"
)

func TestAListOfManySeriesLeavesLittleGarbage(t *testing.T) {
	for name, c := range map[string]struct{ labelBytes, points int }{
		"long labels": {labelBytes: 1000},
		"many points": {points: 500},
	} {
		var points series.Points
		for i := range c.points {
			points.Floats = append(points.Floats, promql.FPoint{T: int64(i * i), F: 1 / float64(i+1)})
		}
		var list seriesWriter
		allocated := 0
		for i := range 3000 {
			before := cap(list.B)
			list.add(labels.FromStrings("a", strings.Repeat("a", c.labelBytes), "i", fmt.Sprint(i)), points)
			if cap(list.B) != before {
				allocated += before
			}
		}
		assert.Less(t, allocated, cap(list.B)*11/10, name)
		assert.LessOrEqual(t, cap(list.B), 2*len(list.B), "%s: a scan pays for twice the length", name)
	}
}
