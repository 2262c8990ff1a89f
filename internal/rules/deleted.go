package rules

import (
	"context"
	"slices"
	"sync"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
)

// endingPart says that a tenant may add no group while its deleted ones need one part in so many of the node's room for groups.
const endingPart = 8

// keepProgressOfDeleted hands on what a node knows of the groups that were deleted already in a tenant's
// last shelf. They stay on it for a day, and each would otherwise read its state again after every edit.
func keepProgressOfDeleted(before, now []*Group) {
	deleted := map[groupKey]*Group{}
	for _, g := range before {
		if g.deleted {
			deleted[g.key] = g
		}
	}
	for _, g := range now {
		if old := deleted[g.key]; old != nil && g.deleted && old.age == g.age {
			g.local.progress.Store(old.local.progress.Load())
		}
	}
}

// admitGroups refuses a tenant's new groups while too many of its deleted ones have yet to end on this node.
// None of those may be dropped, since it may owe alerts, so only this keeps them from piling up.
func (r *Ruler) admitGroups(tenant string) error {
	loaded := r.shelfOf(tenant)
	if loaded == nil {
		return nil
	}
	members := r.Members.Roster().Members
	var ending int64
	for _, g := range loaded.groups {
		if g.isEnding() && evaluator(members, g.id) == r.Node {
			ending++
		}
	}
	if most := min(roomForRunners(r.Memory)/endingPart/destination{alertmanagers: r.Alertmanagers}.runnerBytes(), maxDeleted/2); ending > most {
		return refusal.Busy.Errorf("%d of the tenant's deleted groups have yet to end on this node, which passes the limit of %d: add groups once they have, or raise --memory", ending, most)
	}
	return nil
}

// isEnding reports whether a group is deleted, and is not known to have made its last evaluation.
func (g *Group) isEnding() bool {
	known := g.local.progress.Load()
	return g.deleted && !g.isOver(known) && known.evaluated <= g.edited
}

// addsGroups reports whether some files have a group that s has not.
func (s *Shelf) addsGroups(files []File) bool {
	present := map[groupKey]bool{}
	for _, g := range s.Groups() {
		present[g.key] = true
	}
	isNew := func(g *Group) bool { return !present[g.key] }
	return slices.ContainsFunc(files, func(f File) bool { return slices.ContainsFunc(f.Groups, isNew) })
}

// namesakesAmong returns the successors of a group that has left no trace on its shelf, as after a restore.
// Nothing says when they came, so any of their alerts may be the group's.
func (g *Group) namesakesAmong(present map[groupKey]*Group) (all []placement) {
	own := map[string]bool{}
	for _, r := range g.Rules {
		own[r.identity()] = r.Alerting
	}
	for _, other := range present {
		for _, r := range other.Rules {
			if other.Tenant == g.Tenant && own[r.identity()] {
				all = append(all, placement{group: other, text: other, rule: r})
			}
		}
	}
	return all
}

// maxAsked bounds the records that are read for one edit.
const maxAsked = 256

// unended returns the deleted groups that an edit would forget for their age, though no node has ended their alerts.
func (l *Library) unended(ctx context.Context, old, next *Shelf) []*Group {
	kept := map[groupKey]bool{}
	for _, g := range slices.Concat(next.deleted, next.Groups()) {
		kept[g.key] = true
	}
	due := slices.DeleteFunc(slices.Clone(old.deleted), func(g *Group) bool { return kept[g.key] })
	due = due[:min(len(due), maxDeleted-len(next.deleted))]
	var ended sync.Map
	_ = round.Each(ctx, due[max(len(due)-maxAsked, 0):], lookupsAtOnce, func(ctx context.Context, g *Group) error {
		if found, err := (records{client: l.client}).contentsOf(ctx, g); err == nil && found.state.empty() {
			ended.Store(g, true)
		}
		return nil // the others wait for the next edit
	})
	return slices.DeleteFunc(due, func(g *Group) bool { _, is := ended.Load(g); return is })
}
