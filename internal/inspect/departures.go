package inspect

import (
	"context"
	"slices"
	"sync"
	"time"

	"pail/internal/base/round"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

const (
	// rollCallEvery is well within the minutes for which the roster lists an absence.
	rollCallEvery  = 30 * time.Second
	departureLasts = time.Hour
)

// Departures remembers the nodes that the roster has stopped waiting for, until others join in their place.
// A cluster would otherwise look whole again by the time that someone has been paged. The zero value is ready.
type Departures struct {
	mu     sync.Mutex
	listed []catalog.Absence // the members and the absent, at the last roll call
	gone   []catalog.Absence // the latest first
}

// Follow watches the roster until ctx ends.
func (d *Departures) Follow(ctx context.Context, roster func() *catalog.Roster) {
	for going := true; going; going = round.Rest(ctx, rollCallEvery) {
		d.From(roster())
	}
}

// From returns the nodes that have left lately, and that the present roster no longer lists.
func (d *Departures) From(roster *catalog.Roster) (states []AbsentState) {
	listed := slices.Clone(roster.Absent)
	for _, m := range roster.Members {
		listed = append(listed, catalog.Absence{Member: m, Since: time.Now().Unix()})
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.gone = append(notAmong(d.listed, listed), d.gone...)
	for _, newcomer := range notAmong(listed, d.listed) {
		alike := func(a catalog.Absence) bool { return a.Ingest == newcomer.Ingest && a.Query == newcomer.Query }
		if i := slices.IndexFunc(d.gone, alike); i >= 0 {
			d.gone = slices.Delete(d.gone, i, i+1)
		}
	}
	d.listed = listed
	d.gone = slices.DeleteFunc(d.gone, func(a catalog.Absence) bool { return time.Since(time.Unix(a.Since, 0)) > departureLasts })
	for _, a := range d.gone {
		states = append(states, absentState(a))
	}
	return states
}

func notAmong(nodes, others []catalog.Absence) []catalog.Absence {
	among := map[commit.NodeID]bool{}
	for _, o := range others {
		among[o.Node] = true
	}
	return slices.DeleteFunc(slices.Clone(nodes), func(a catalog.Absence) bool { return among[a.Node] })
}
