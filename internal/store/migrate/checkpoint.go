package migrate

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"pail/internal/access"
	"pail/internal/signal"
	"pail/internal/store/catalog"
)

// dropStarRetention takes out the retentions of the tenant "*", which format 4 took for a name like any other.
// The retention keeps its version, since nothing that was planned before the upgrade is carried out.
func dropStarRetention(m Migration, next *catalog.Checkpoint) {
	drop := func(rules *map[string]time.Duration, of string) {
		keep, found := (*rules)[access.AnyTenant]
		if !found {
			return
		}
		m.Log.Warn("the upgrade drops the retention of the tenant *, which never held for other tenants: to set the default, run pail retention without --tenant",
			"of", of, "retention", keep)
		*rules = maps.Clone(*rules) // other checkpoints share it
		delete(*rules, access.AnyTenant)
	}
	drop(&next.Retention.Tenants, "all signals")
	for kind := range signal.Kinds {
		drop(&next.Retention.Signals[kind], kind.String())
	}
}

// doubtBlocks has the nodes read again, in the background, the blocks that a build of format 4 may have got wrong.
// Its merges could write a group of log lines twice. Its purges could miss the samples that a deletion names by their scope.
func doubtBlocks(m Migration, next *catalog.Checkpoint) {
	byScope := slices.DeleteFunc(slices.Clone(next.Deletions.Standing), func(d catalog.Deletion) bool {
		return d.Kind != signal.Metrics || !slices.ContainsFunc(d.Selectors, namesScope)
	})
	next.AmendBlocks(func(b *catalog.Block) {
		b.Unverified = b.Kind == signal.Logs
		for _, d := range byScope {
			if d.MayCover(b.Kind, &b.Contents) {
				b.Purged = min(b.Purged, d.ID-1)
			}
		}
	}, m.Random)
}

func namesScope(selector string) bool { return strings.Contains(selector, "otel_scope_name") }

// noteEarlierLifts puts one note for all the lifts before a checkpoint, since the first builds of format 4 put none.
// Its number is the version of the last of them, which is no deletion's ID.
func (m Migration) noteEarlierLifts(ctx context.Context, cp *catalog.Checkpoint) error {
	last := cp.Deletions.LastLift()
	if last == 0 || cp.Format >= catalog.FormatFifth {
		return nil
	}
	return catalog.Lift{Deletion: catalog.Deletion{ID: last}, By: cp}.Note(ctx, m.Client)
}
