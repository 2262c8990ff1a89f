package rules

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	// A deleted group stays on its shelf for this long, and until some node has ended its alerts.
	keepDeletedFor  = 24 * time.Hour
	maxDeleted      = 10_000
	deletedInterval = 10 * time.Second
	// maxLogsDelay is how long an evaluation in LogQL waits for lines that are on their way.
	maxLogsDelay = 15 * time.Second
)

// age says for which times a group is evaluated. They are in Unix milliseconds.
type age struct {
	// created is when a group with this tenant, file and name was first loaded.
	created int64
	// Up to the time changed, the group had the interval before, or was not evaluated if that is 0.
	changed int64
	before  time.Duration
	// edited is the time up to which the group had another text, or 0.
	edited int64
}

// remains returns what is left of a group that is deleted at some time.
func (g *Group) remains(now int64) *Group {
	left := namedGroup(g.Tenant, g.File, g.Name)
	left.Interval = deletedInterval
	left.QueryOffset = g.QueryOffset
	left.age = age{created: g.created, changed: now, before: g.Interval, edited: now}
	left.deleted = true
	return left
}

// inherit gives a group that is loaded the age of the one that it replaces, which may be nil.
func (g *Group) inherit(old *Group, now int64) {
	if old == nil {
		g.age = age{created: now}
		g.setNumbers(g.numbersInOrder())
		return
	}
	g.age = old.age
	g.setNumbers(g.numbersAfter(old))
	if !g.sameText(old) {
		g.edited = max(now, old.edited)
	}
	if old.deleted {
		g.changed = now
		g.before = 0
	} else if old.Interval != g.Interval {
		g.changed = now
		g.before = old.Interval
	}
}

// date gives ages to the groups and rules of files that are loaded into s.
func (s *Shelf) date(files []File, now int64) {
	groups := map[groupKey]*Group{}
	since := map[string]int64{}
	for _, g := range slices.Concat(s.deleted, s.Groups()) {
		groups[g.key] = g
		for _, r := range g.Rules {
			if other, there := since[r.Name]; !there || r.since < other {
				since[r.Name] = r.since
			}
		}
	}
	for _, f := range files {
		for _, g := range f.Groups {
			g.inherit(groups[g.key], now)
			for _, r := range g.Rules {
				var known bool
				if r.since, known = since[r.Name]; !known {
					r.since = now
				}
			}
		}
	}
}

// deletedSince returns what is left of the groups that an earlier shelf had lately, and s has not.
func (s *Shelf) deletedSince(earlier *Shelf, now int64) []*Group {
	gone := map[groupKey]*Group{}
	for _, g := range earlier.deleted {
		if now-g.changed < keepDeletedFor.Milliseconds() {
			gone[g.key] = g
		}
	}
	for _, g := range earlier.Groups() {
		gone[g.key] = g.remains(max(now, g.edited))
	}
	for _, g := range s.Groups() {
		delete(gone, g.key)
	}
	newest := slices.SortedFunc(maps.Values(gone), func(a, b *Group) int {
		return cmp.Or(cmp.Compare(b.changed, a.changed), cmp.Compare(a.File, b.File), cmp.Compare(a.Name, b.Name))
	})
	return newest[:min(len(newest), maxDeleted)]
}

// storedAt pulls back the times that came from a clock which was ahead of the bucket's. The
// groups that s shares with an earlier shelf have been pulled back further, and are not touched.
func (s *Shelf) storedAt(stored time.Time) {
	if stored.IsZero() {
		return
	}
	limit := stored.Add(time.Second).UnixMilli() // a bucket may cut it to the second
	pull := func(t *int64) {
		if *t > limit {
			*t = limit
		}
	}
	for _, g := range s.Groups() {
		if s.undated && g.edited == 0 {
			g.edited = limit // for all that is known
		}
	}
	for _, g := range slices.Concat(s.deleted, s.Groups()) {
		pull(&g.created)
		pull(&g.changed)
		pull(&g.edited)
		for _, r := range g.Rules {
			pull(&r.since)
		}
	}
	for i, t := range s.past {
		pull(&s.past[i].until)
		if t.group != nil {
			pull(&t.group.until)
		}
	}
}
