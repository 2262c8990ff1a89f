package inspect

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"pail/internal/base/round"
	"pail/internal/compact"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// forEver is the retention of a store whose own was lost.
const forEver = 100 * 365 * 24 * time.Hour

// noteReturn notes an object that the witness calls garbage, once a checkpoint has been put back.
func (v *inventory) noteReturn(folder string, e bucket.Entry) {
	stored, witness := v.remains.Stored, v.remains.Witness
	if !v.remains.PutBack() || !witness.Whole || !compact.Garbage(witness.Checkpoint, e.Key) {
		return
	}
	v.restored = v.restored || stored.Whole && !compact.Garbage(stored.Checkpoint, e.Key)
	id, n, _ := commit.ParseKey(folder, e.Key)
	if lane, _ := stored.Lane(id); folder == segment.Folder && segment.Original(n) < lane.Done {
		v.swept = append(v.swept, e)
	}
}

// sweptTenants returns when each tenant's last swept segment was stored. The empty name stands for segments that name no tenant.
func (v *inventory) sweptTenants(ctx context.Context) (map[string]time.Time, error) {
	last := map[string]time.Time{}
	return last, round.Each(ctx, v.swept, blocksAtOnce, func(ctx context.Context, e bucket.Entry) error {
		object, err := agreed(func() (bucket.Object, error) { return v.client.Get(ctx, e.Key, bucket.GetOptions{}) })
		if errors.Is(err, bucket.ErrNotFound) {
			return nil
		}
		tenants := segment.Tenants(object.Data)
		if len(tenants) == 0 {
			tenants = []string{""}
		}
		v.mu.Lock()
		defer v.mu.Unlock()
		for _, tenant := range tenants {
			last[tenant] = latest(last[tenant], e.Modified)
		}
		return err
	})
}

// lastSwept returns the latest time of the stored checkpoint's objects that the witness calls garbage, and that may have rows of d.
// It is zero if there are none. Later objects do not count, since their rows may be from after the lift.
func (v *inventory) lastSwept(d *catalog.Deletion, segments map[string]time.Time) time.Time {
	last := latest(segments[d.Tenant], segments[""])
	for i := range v.found.Blocks {
		b := &v.found.Blocks[i]
		judged := v.remains.Stored.Block(b.ID) != nil || compact.Garbage(v.remains.Stored.Checkpoint, b.ID.Key())
		if judged && d.MayBeIn(b) && compact.Garbage(v.remains.Witness.Checkpoint, b.ID.Key()) {
			last = latest(last, v.blocks[b.ID].Modified, time.UnixMilli(b.MaxTime))
		}
	}
	return last
}

func latest(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }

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

// chooseDeletions names each deletion on which the stored checkpoint or the witness differs from the new catalog.
func (v *inventory) chooseDeletions(ctx context.Context) error {
	kept := v.remains.Deletions()
	v.found.Deletions = kept
	if v.remains.Stored == nil {
		return nil
	}
	for _, d := range kept.Without(v.remains.Stored.Deletions) {
		what := fmt.Sprintf("any restored rows of %s, which came after the stored checkpoint and still stands", describeDeletion(d))
		v.step.Losses = append(v.step.Losses, Loss{What: what, Tenants: []string{d.Tenant}})
	}
	if !v.remains.PutBack() {
		return nil
	}
	for _, d := range v.remains.Witness.Deletions.Without(kept) {
		v.advise("The restore has undone %s of the tenant %s. If those rows must go, run pail delete again.", describeDeletion(d), d.Tenant)
	}
	if len(kept.Without(v.remains.Witness.Deletions)) == 0 {
		return nil
	}
	segments, err := v.sweptTenants(ctx)
	if err != nil {
		return err
	}
	v.found.Deletions.Standing = nil
	for _, d := range kept.Standing {
		if v.remains.Witness.Deletions.FindEqual(d.Deletion) != nil || v.mustStandAgain(&d, segments) {
			v.found.Deletions.Standing = append(v.found.Deletions.Standing, d)
		}
	}
	return nil
}

// mustStandAgain judges a deletion that the witness lacks. If it was lifted, its rows must stay hidden, and yet senders
// count on new ones being kept. So it stands only if the restore may have brought some back, and then ends with those if it can.
func (v *inventory) mustStandAgain(d *catalog.Deletion, segments map[string]time.Time) bool {
	if witness := v.remains.Witness; witness.Whole && witness.SurelyDescends(v.remains.Stored.Version()) {
		last := v.lastSwept(d, segments)
		if last.IsZero() {
			return false
		}
		end := int64(last.Add(compact.CheckpointInterval + time.Second).Sub(time.Unix(0, 0))) // for the commits that it had not counted, and for rounding
		if (d.Kind == signal.Metrics || d.Kind == signal.Logs) && end >= d.Start {
			d.End = min(d.End, end)
		}
	}
	what := fmt.Sprintf("the rows that %s covers, since it stands though it may have been lifted", describeDeletion(*d))
	if d.End != math.MaxInt64 {
		what += ", up to " + time.Unix(0, d.End).UTC().Format(time.RFC3339)
	}
	v.step.Losses = append(v.step.Losses, Loss{What: what, Tenants: []string{d.Tenant}})
	v.advise("To end %s, run pail delete --tenant %s --lift %d.", describeDeletion(*d), d.Tenant, d.ID)
	return true
}

func describeDeletion(d catalog.Deletion) string {
	if d.Kind == signal.WholeTenant {
		return fmt.Sprintf("deletion %d (all rows)", d.ID)
	}
	return fmt.Sprintf("deletion %d (%s %.200q)", d.ID, d.Kind, strings.Join(d.Selectors, " or "))
}
