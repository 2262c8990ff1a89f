package sources

import (
	"math"

	"github.com/prometheus/prometheus/model/value"

	"pail/internal/metrics/series"
)

// quietReach is more samples than any choice looks back, even through a server that has only every third scrape.
const quietReach = 32

// quietSamples returns how many samples of the first server count as they are, and have no bearing on what becomes of later ones.
//
// That is so while the first server scrapes evenly, the others no faster and without long gaps, and none has a marker.
// No sample of another can then fill a gap. One that comes before the first server's must be within a scrape of that.
func quietSamples(servers []server) int {
	first := servers[0].Floats
	if len(first) <= quietReach {
		return 0
	}
	usual := first[1].T - first[0].T
	least, most := usual-usual/32, usual+usual/32
	if usual < 100 || usual > lookback {
		return 0
	}
	until := int64(math.MaxInt64)
	for i, s := range servers {
		if len(s.Blobs) > 0 || len(s.deltas) > 0 || len(s.Floats) == 0 || s.Floats[0].T <= first[0].T-least {
			return 0
		}
		if i == 0 {
			until = evenUntil(s.Floats, least, most)
		} else {
			until = min(until, evenUntil(s.Floats, least, 3*most))
		}
	}
	quiet := servers[0].Between(math.MinInt64, until)
	return max(quiet.Len()-quietReach, 0)
}

// evenUntil returns the time of the last point before a marker, or before a spacing that is not within bounds.
func evenUntil(floats []series.Float, least, most int64) int64 {
	before := floats[0].T - least
	for _, f := range floats {
		if spacing := f.T - before; spacing < least || spacing > most || value.IsStaleNaN(f.F) {
			break
		}
		before = f.T
	}
	return before
}
