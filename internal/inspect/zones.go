package inspect

import (
	"maps"
	"slices"

	"pail/internal/cluster/calls"
)

// ZoneState describes the members in one zone. Its figures leave out those that are silent.
type ZoneState struct {
	Zone      string `json:"zone"`
	Ingesters int    `json:"ingesters"`
	Queriers  int    `json:"queriers"`
	// Silent members did not answer twice in the window.
	Silent int `json:"silent"`
	// Flushers are the ingesters that flushed in the window.
	Flushers         int     `json:"flushers"`
	FlushesPerSecond float64 `json:"flushes_per_second"`
	OpenLanes        int64   `json:"open_lanes"`
}

func zonesOf(w window) []ZoneState {
	byName := map[string]ZoneState{}
	for _, m := range w.last().roster.Members {
		z := byName[m.Zone]
		z.Zone = m.Zone
		if m.Ingest {
			z.Ingesters++
		}
		if m.Query {
			z.Queriers++
		}
		g := w.growthOf(m)
		if g.over <= 0 {
			z.Silent++
		}
		if flushes := g.rate((*calls.Vitals).GetFlushes); flushes > 0 {
			z.Flushers++
			z.FlushesPerSecond += flushes
		}
		z.OpenLanes += g.now.GetOpenLanes()
		byName[m.Zone] = z
	}
	zones := []ZoneState{}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		zones = append(zones, byName[name])
	}
	return zones
}
