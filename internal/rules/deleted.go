package rules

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
