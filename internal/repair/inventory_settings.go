package repair

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"pail/internal/compact"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// forEver is the retention of a store whose own was lost.
const forEver = 100 * 365 * 24 * time.Hour

// noteReturn notes an object that the witness calls garbage, once a checkpoint has been put back.
func (v *inventory) noteReturn(e bucket.Entry) {
	stored, witness := v.remains.Stored, v.remains.Witness
	if !v.remains.PutBack() || !witness.Whole || !compact.Garbage(witness.Checkpoint, e.Key) {
		return
	}
	v.restored = v.restored || stored.Whole && !compact.Garbage(stored.Checkpoint, e.Key)
}

// witnessIsNewest reports whether the witness is ahead of a checkpoint that was put back, and no block was made by a later checkpoint.
// Then it seems outlived only because the bucket has gone back.
func (v *inventory) witnessIsNewest(ctx context.Context) (bool, error) {
	witness := v.remains.Witness
	if !v.remains.PutBack() || witness.Retention.Version < v.remains.ReservedVersion {
		return false, nil
	}
	unjudged := map[commit.LaneID]bool{}
	for id, e := range v.blocks {
		if witness.Block(id) == nil && v.remains.Stored.Block(id) == nil && !compact.Garbage(witness.Checkpoint, e.Key) {
			unjudged[commit.LaneID(id.Lane)] = true
		}
	}
	for _, id := range slices.Sorted(maps.Keys(unjudged)) {
		slots := v.lanes[id].slots
		if len(slots) == 0 {
			return false, nil
		}
		last, _, err := ReadSlot(ctx, v.client, commit.ID{Lane: id, Seq: slices.Max(slots)})
		madeFromWitness := func(entry []byte) bool {
			p, err := catalog.DecodeProposal(entry)
			return err == nil && witness.Descends(p.Basis)
		}
		if !slices.ContainsFunc(last.Entries, madeFromWitness) {
			return false, err
		}
	}
	return true, nil
}

// chooseRetention keeps the rules only if no later ones can have been lost. Whoever changes them makes that checkpoint the witness.
// A restore may be meant to undo a change, so then each row is kept for as long as either checkpoint would.
func (v *inventory) chooseRetention(recent []*catalog.Remnant) {
	all := v.remains.All()
	marked := func(c *catalog.Remnant) bool { return v.remains.Retention.Allows(c.Checkpoint) }
	if !slices.ContainsFunc(recent, marked) {
		v.found.Retention = catalog.Retention{Default: forEver}
		v.advise("The retention may have been changed after the last checkpoint that can be read, so it becomes %s for all tenants. Set it again with pail retention.", model.Duration(forEver))
		if len(all) > 0 {
			v.advise("The last known retention was %s.", describeRetention(all[0].Retention))
		}
		return
	}
	v.found.Retention = all[0].Retention
	if !v.remains.PutBack() {
		return
	}
	stored := v.remains.Stored
	own, other := describeRetention(stored.Retention), describeRetention(v.remains.Witness.Retention)
	if own == other {
		return
	}
	if v.restored || v.remains.Forked() || marked(stored) {
		v.found.Retention = v.found.Retention.AtLeast(stored.Retention)
	}
	v.advise("The stored checkpoint has the retention %s, and the store has also had %s. It becomes %s. Change that with pail retention.", own, other, describeRetention(v.found.Retention))
}

func describeRetention(r catalog.Retention) string {
	parts := []string{model.Duration(r.Default).String()}
	for tenant, keep := range r.Tenants {
		parts = append(parts, fmt.Sprintf("%s for %s", model.Duration(keep), tenant))
	}
	for kind, own := range r.Signals {
		for tenant, keep := range own {
			parts = append(parts, fmt.Sprintf("%s for the %s of %s", model.Duration(keep), signal.Kind(kind), cmp.Or(tenant, "any other")))
		}
	}
	for _, m := range r.Matches {
		what := "series and streams"
		if m.Kind != catalog.BothSignals {
			what = m.Kind.String()
		}
		parts = append(parts, fmt.Sprintf("%s for the %s of %s that match %s", model.Duration(m.Keep), what, cmp.Or(m.Tenant, "all tenants"), m.Selector))
	}
	slices.Sort(parts[1:])
	return strings.Join(parts, ", ")
}

// chooseDeletions names each deletion on which the stored checkpoint or the witness differs from the new catalog.
func (v *inventory) chooseDeletions(again []catalog.Deletion) {
	v.lifts = v.remains.Lifts()
	kept := v.remains.Deletions(again)
	v.found.Deletions = kept
	for _, lift := range v.lifts {
		v.advise("The tenant %s has lifted %s. Its rows are taken out of the restored objects, and those that were sent since are kept.", lift.Tenant, describeDeletion(lift.Deletion))
		if stored := v.remains.Stored; stored != nil && slices.ContainsFunc(stored.Deletions.Standing, lift.Is) && !lift.By.Descends(stored.Version()) {
			what := fmt.Sprintf("any rows that %s has taken since the restore", describeDeletion(lift.Deletion))
			v.step.Losses = append(v.step.Losses, Loss{What: what, Tenants: []string{lift.Tenant}})
		}
	}
	for _, d := range kept.Standing {
		if v.mayHaveBeenLifted(d) || (&catalog.Deletions{Standing: again}).FindEqual(d.Deletion) != nil {
			what := fmt.Sprintf("the rows that %s covers, since it stands though it may have been lifted", describeDeletion(d))
			v.step.Losses = append(v.step.Losses, Loss{What: what, Tenants: []string{d.Tenant}})
			v.advise("Only if %s had been lifted, run pail delete --tenant %s --lift %d.", describeDeletion(d), d.Tenant, d.ID)
		}
	}
	if v.remains.Stored == nil {
		return
	}
	for _, d := range kept.Without(v.remains.Stored.Deletions) {
		what := fmt.Sprintf("any restored rows of %s, which came after the stored checkpoint and still stands", describeDeletion(d))
		v.step.Losses = append(v.step.Losses, Loss{What: what, Tenants: []string{d.Tenant}})
	}
	if v.hasLaterLift() {
		v.advise("A deletion was lifted after the stored checkpoint. If it was also made after that, any restored rows of it show again.")
	}
	if !v.remains.PutBack() {
		return
	}
	for _, d := range v.remains.Witness.Deletions.Without(kept) {
		if !slices.ContainsFunc(v.lifts, func(l catalog.Lift) bool { return l.Is(d) }) {
			v.advise("The restore has undone %s of the tenant %s. If those rows must go, run pail delete again.", describeDeletion(d), d.Tenant)
		}
	}
}

func (v *inventory) hasLaterLift() bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(v.remains.Noted)), func(id uint64) bool { return id > v.remains.Stored.Deletions.Version })
}

// mayHaveBeenLifted reports whether the store has gone on since a deletion was last known to stand. A lift may have no note.
func (v *inventory) mayHaveBeenLifted(d catalog.Deletion) bool {
	stored := v.remains.Stored
	if stored == nil {
		return false
	}
	return v.remains.ShowsEndOf(d) || v.base == nil && slices.ContainsFunc(v.found.Blocks, func(b catalog.Block) bool {
		return stored.Block(b.ID) == nil && !compact.Garbage(stored.Checkpoint, b.ID.Key()) && d.MayCover(b.Kind, &b.Contents)
	})
}

func describeDeletion(d catalog.Deletion) string {
	if d.Kind == signal.WholeTenant {
		return fmt.Sprintf("deletion %d (all rows)", d.ID)
	}
	return fmt.Sprintf("deletion %d (%s %.200q)", d.ID, d.Kind, strings.Join(d.Selectors, " or "))
}
