package inspect

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"pail/internal/compact"
	"pail/internal/signal"
	"pail/internal/store/catalog"
)

// forEver is the retention of a store whose own was lost.
const forEver = 100 * 365 * 24 * time.Hour

// cameBack reports whether a checkpoint that was put back needs an object which the witness calls garbage.
func (v *inventory) cameBack(key string) bool {
	stored, witness := v.remains.Stored, v.remains.Witness
	return v.remains.PutBack() && stored.Whole && witness.Whole && compact.Garbage(witness.Checkpoint, key) && !compact.Garbage(stored.Checkpoint, key)
}

// chooseRetention keeps the rules only if no later ones can have been lost. Whoever changes them makes that checkpoint the witness.
// A restore may be meant to undo a change, so then each row is kept for as long as either checkpoint would.
func (v *inventory) chooseRetention(recent []*catalog.Remnant) {
	all := v.remains.All()
	marked := func(c *catalog.Remnant) bool { return c.Retention.Version >= v.remains.RetentionVersion }
	// A write after a restore makes a checkpoint seem outlived. But any later change would have left two marks.
	vouchedFor := func(c *catalog.Remnant) bool {
		return c.Format >= catalog.FormatFourth && marked(c) && c.Retention.Version >= v.remains.ReservedVersion
	}
	if !slices.ContainsFunc(recent, marked) && !slices.ContainsFunc(all, vouchedFor) {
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
	if v.remains.PutBack() {
		for _, d := range v.remains.Witness.Deletions.Without(kept) {
			v.advise("The restore has undone %s of the tenant %s. If those rows must go, run pail delete again.", describeDeletion(d), d.Tenant)
		}
	}
}

func describeDeletion(d catalog.Deletion) string {
	if d.Kind == signal.WholeTenant {
		return fmt.Sprintf("deletion %d (all rows)", d.ID)
	}
	return fmt.Sprintf("deletion %d (%s %.200q)", d.ID, d.Kind, strings.Join(d.Selectors, " or "))
}
