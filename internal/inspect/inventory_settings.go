package inspect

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
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// forEver is the retention of a store whose own was lost.
const forEver = 100 * 365 * 24 * time.Hour

// cameBack reports whether a checkpoint that was put back needs an object which the witness calls garbage.
func (v *inventory) cameBack(key string) bool {
	stored, witness := v.remains.Stored, v.remains.Witness
	return v.remains.PutBack() && stored.Whole && witness.Whole && compact.Garbage(witness.Checkpoint, key) && !compact.Garbage(stored.Checkpoint, key)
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
		last, _, err := readSlot(ctx, v.client, commit.ID{Lane: id, Seq: slices.Max(slots)})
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
	marked := func(c *catalog.Remnant) bool { return c.Retention.Version >= v.remains.RetentionVersion }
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
	slices.Sort(parts[1:])
	return strings.Join(parts, ", ")
}

// tellOfDeletions names each deletion on which the stored checkpoint or the witness differs from the new catalog.
func (v *inventory) tellOfDeletions() {
	if v.remains.Stored == nil {
		return
	}
	kept := v.remains.Deletions()
	for _, d := range kept.Without(v.remains.Stored.Deletions) {
		what := fmt.Sprintf("any restored rows of %s, which came after the stored checkpoint and still stands", describeDeletion(d))
		v.step.Losses = append(v.step.Losses, Loss{What: what, Tenants: []string{d.Tenant}})
	}
	for _, d := range v.remains.Stored.Deletions.Without(kept) {
		v.advise("The tenant %s has since lifted %s. If a restore has brought back its rows, run pail delete again.", d.Tenant, describeDeletion(d))
	}
	if !v.remains.PutBack() {
		return
	}
	for _, d := range v.remains.Witness.Deletions.Without(kept) {
		v.advise("The restore has undone %s of the tenant %s. If those rows must go, run pail delete again.", describeDeletion(d), d.Tenant)
	}
	for _, d := range kept.Without(v.remains.Witness.Deletions) {
		v.advise("The witness lacks %s of the tenant %s, but it stands, and takes such rows as they come. If it was lifted, lift it again.", describeDeletion(d), d.Tenant)
	}
}

func describeDeletion(d catalog.Deletion) string {
	if d.Kind == signal.WholeTenant {
		return fmt.Sprintf("deletion %d (all rows)", d.ID)
	}
	return fmt.Sprintf("deletion %d (%s %.200q)", d.ID, d.Kind, strings.Join(d.Selectors, " or "))
}
