package repair

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"pail/internal/access"
	"pail/internal/base/report"
	"pail/internal/rules"
	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
	"pail/internal/store/stamp"
)

// mender mends the objects that a sound catalog names.
type mender struct {
	*repairer
	checker *checker
	// cp is what the checker went by. catalog is nil if that is a candidate, and nothing is to be applied.
	cp      *catalog.Checkpoint
	catalog *catalog.Catalog

	done    map[string]bool // the slots, and the rules, that this pass has dealt with
	tenants []string        // all that are known by name
}

func (m *mender) mendAll(ctx context.Context) error {
	m.done = map[string]bool{}
	m.findTenants(ctx)
	for _, flaw := range m.checker.report.Damaged {
		if err := m.mend(ctx, flaw); err != nil {
			return err
		}
	}
	return nil
}

func (m *mender) mend(ctx context.Context, flaw commit.Flaw) error {
	step := Step{Key: flaw.Key, Why: flaw.Why}
	folder := flaw.Key[:strings.IndexByte(flaw.Key, '/')+1]
	lane, n, _ := commit.ParseKey(folder, flaw.Key)
	switch {
	case folder == block.Folder:
		return m.mendBlock(ctx, step, block.ID{Lane: uint64(lane), N: n})
	case folder == segment.Folder:
		return m.mendSlot(ctx, step, m.checker.namedBy[flaw.Key])
	case folder == commit.CommitsFolder:
		return m.mendSlot(ctx, step, commit.ID{Lane: lane, Seq: n})
	case slices.Contains(commit.RegistrationFolders, folder):
		return m.mendRegistration(ctx, step, lane)
	case rules.IsRecord(flaw.Key):
		step.Action = "delete it, so that its rule group's node builds it again"
		return m.take(step, func() error { return m.client.Delete(ctx, []string{flaw.Key}) })
	case strings.HasPrefix(rules.IndexKey, folder) && folder != "":
		return m.mendRules(ctx, step)
	case flaw.Key == catalog.WitnessKey:
		step.Action = "make the stored checkpoint the witness"
		return m.take(step, func() error { return m.catalog.Witness(ctx, m.catalog.Current()) })
	case flaw.Key == catalog.SpareStoreKey:
		step.Action = "copy the store's identity again"
		return m.take(step, func() error { return m.catalog.KeepSpare(ctx) })
	case flaw.Key == catalog.RollKey:
		step.Action = "make it again from the slots"
		return m.take(step, func() error { return m.catalog.MendRoll(ctx) })
	case slices.Contains(catalog.MarkKeys, flaw.Key), folder == catalog.LiftsFolder:
		step.Action = "make it again from the checkpoint"
		return m.take(step, func() error { return m.catalog.MendMark(ctx, flaw.Key) })
	case stamp.IsKey(flaw.Key):
		step.Action = "give it the time at which it was stored"
		step.Advice = []string{"If its write is sent again, that write's lines count twice."}
		return m.take(step, func() error { return stamp.Mend(ctx, m.client, flaw.Key) })
	case flaw.Key == access.Key:
		step.Action = "start a new policy, with authentication on and no credentials"
		step.Losses = []Loss{{What: "all credentials and tenants' limits and Alertmanagers"}}
		step.Advice = []string{"Every client is refused until you run pail access add, or pail access off if the store had no authentication."}
		return m.take(step, func() error { return access.Reset(ctx, m.client) })
	}
	m.giveUp(flaw, "Put back the same bytes from a version or a replica of the bucket.")
	return nil
}

// findTenants gathers names, since the catalog has only a filter of a block's tenants.
func (m *mender) findTenants(ctx context.Context) {
	names := maps.Clone(m.checker.tenants)
	names["default"] = true
	policy, _ := access.Load(ctx, m.client) // without it there are fewer names
	for _, c := range slices.Concat(policy.Credentials, policy.Groups) {
		for _, tenant := range access.SplitTenants(c.Tenants()) {
			names[tenant] = true
		}
	}
	for tenant := range policy.Limits {
		names[tenant] = true
	}
	for tenant := range m.cp.Retention.Tenants {
		names[tenant] = true
	}
	m.tenants = slices.Sorted(maps.Keys(names))
}

// name sets the tenants of a loss to the known ones, and the guesses, that pass a filter.
func (m *mender) name(loss *Loss, filter signal.TenantSet, guesses ...string) {
	var named, shared signal.TenantSet
	for _, tenant := range plausible(slices.Concat(m.tenants, guesses)) {
		if filter&signal.TenantOf(tenant) != 0 {
			loss.Tenants = append(loss.Tenants, tenant)
			shared |= named & signal.TenantOf(tenant)
			named |= signal.TenantOf(tenant)
		}
	}
	for _, tenant := range loss.Tenants {
		if shared&signal.TenantOf(tenant) != 0 && !slices.Contains(guesses, tenant) {
			loss.Indistinct = append(loss.Indistinct, tenant)
		}
	}
	loss.OtherTenants = named != filter
}

func (m *mender) mendBlock(ctx context.Context, step Step, id block.ID) error {
	live := m.cp.Block(id)
	if slot, proposed := m.checker.namedBy[step.Key]; live == nil && proposed {
		step.Action = "withdraw the proposal that names it, so that its rows are compacted again"
		return m.replaceSlot(ctx, step, commit.Record{ID: slot})
	} else if live == nil {
		return nil // it has just been merged away
	}
	if step.Why == signal.ErrDoubled.Error() || step.Why == signal.ErrWrongDigest.Error() {
		step.Action = "rewrite it with each row once, and without a digest"
		return m.take(step, func() error { return m.mergeAlone(ctx, live) })
	}
	if contents, readable := m.checker.miscounted[step.Key]; readable {
		amended := live.Meta
		amended.Contents = contents
		step.Action = "correct what the catalog says of it"
		return m.take(step, func() error { return m.edit(ctx, func(c *catalog.Checkpoint) { c.Correct(id, amended) }) })
	}
	step.Action = "drop it from the catalog"
	step.Losses = []Loss{m.lossOf(live)}
	damaged, err := m.toSetAside(ctx, step.Key, catalog.DamagedKey(live))
	if err != nil {
		return err
	}
	for _, b := range damaged {
		step.Advice = append(step.Advice, b.advice())
	}
	drop := func(c *catalog.Checkpoint) {
		c.Drop(id)
		c.NoteLoss()
	}
	return m.take(step, func() error {
		if err := copyAll(ctx, m.client, damaged); err != nil {
			return err
		}
		return m.edit(ctx, drop)
	})
}

func (m *mender) lossOf(live *catalog.Block) Loss {
	loss := Loss{
		What: "the block", Signal: live.Kind.String(), Keys: live.Keys.String(), Rows: live.Rows, Bytes: live.Size,
		Oldest: report.Time(live.MinTime), Newest: report.Time(live.MaxTime),
	}
	m.name(&loss, live.Tenants)
	return loss
}

// edit stores a checkpoint that differs from the last by one change, and by what it is told of some lanes.
// It keeps its leader, who goes on to write the next.
func (m *mender) edit(ctx context.Context, change func(*catalog.Checkpoint), lanes ...catalog.Sighting) error {
	for {
		base, err := m.catalog.Refresh(ctx)
		if err != nil {
			return err
		}
		next := catalog.Amend(base, base.Leader, m.Random, lanes...)
		change(next)
		if err := catalog.ReserveRetention(ctx, m.client, next); err != nil {
			return err
		}
		stored, err := m.catalog.Replace(ctx, base, next)
		if err != nil || stored.Descends(next.Version()) {
			return err
		}
	}
}

func (m *mender) mendRegistration(ctx context.Context, step Step, id commit.LaneID) error {
	lane, known := m.cp.Lane(id)
	// It goes without an address. Surveys take that from the roster, or else read the lane from the bucket.
	reg := commit.Registration{Lane: id, Kind: lane.Kind, Writer: commit.Writer{Node: lane.Writer}}
	step.Action = "register the lane again"
	return m.take(step, func() (err error) {
		if !known {
			if reg.Kind, err = m.settleKind(ctx, id); err != nil {
				return err
			}
		}
		return commit.Register(ctx, m.client, reg)
	})
}

// settleKind tells a lane's kind from its objects. If they do not show it, it ends the lane, and then any kind will do.
func (m *mender) settleKind(ctx context.Context, id commit.LaneID) (commit.Kind, error) {
	for {
		v := &inventory{client: m.client, lanes: map[commit.LaneID]*laneObjects{}, blocks: map[block.ID]bucket.Entry{}}
		for _, folder := range []string{commit.CommitsFolder, segment.Folder, block.Folder} {
			entries, err := m.client.ListTwice(ctx, folder+id.String()+"/")
			if err != nil {
				return 0, err
			}
			for _, e := range entries {
				v.note(folder, e)
			}
		}
		lane := catalog.Lane{Position: commit.Position{Lane: id}}
		kind, ok, err := guessKind(ctx, m.client, id, v.objectsOf(id))
		if err == nil && !ok {
			err = v.findEnd(ctx, &lane, v.objectsOf(id))
		}
		if err == nil && !ok {
			ok, err = commit.Fence(ctx, m.client, commit.ID{Lane: id, Seq: lane.Next})
		}
		if err != nil || ok {
			return kind, err
		}
	}
}

func (m *mender) mendRules(ctx context.Context, step Step) error {
	if m.done[rules.IndexKey] {
		return nil
	}
	m.done[rules.IndexKey] = true
	mending, err := rules.PlanMending(ctx, m.client)
	if err != nil {
		return err
	}
	step.Action = "store an index that names only the rules which can be read"
	if len(mending.Lost) > 0 || mending.Unowned > 0 {
		step.Losses = []Loss{{What: "rule files", Tenants: mending.Lost, OtherTenants: mending.Unowned > 0}}
		step.Advice = append(step.Advice, "Load them again with pail rules load. Until then their alerts do not fire.")
	}
	guessed := mending.Replaced
	if mending.Rebuilt {
		guessed = mending.Kept
	} else if len(guessed) > 0 {
		step.Losses = append(step.Losses, Loss{What: "any later edits of rule files", Tenants: guessed})
	}
	if len(guessed) > 0 {
		step.Advice = append(step.Advice, fmt.Sprintf("The tenants %v get the newest files that the bucket holds of theirs. Check them with pail rules list.", guessed))
	}
	return m.take(step, func() error { return mending.Apply(ctx, m.client) })
}

// get returns an object, which is empty if it is missing.
func (m *mender) get(ctx context.Context, key string) (bucket.Object, error) {
	object, err := agreed(func() (bucket.Object, error) { return m.client.Get(ctx, key, bucket.GetOptions{}) })
	if errors.Is(err, bucket.ErrNotFound) {
		return bucket.Object{}, nil
	}
	return object, err
}
