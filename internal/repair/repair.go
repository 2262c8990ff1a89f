package repair

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"pail/internal/base/keys"
	"pail/internal/base/round"
	"pail/internal/base/wire"
	"pail/internal/rules"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/migrate"
)

const (
	// maxPasses bounds a repair, in case something goes on damaging the store.
	maxPasses = 10
	// longestRequest is how late a request may land after its sender has given up.
	longestRequest = time.Minute
	// DefaultPatience outlasts the time between two sweeps, each of which begins with any objection.
	DefaultPatience = 15 * time.Second
)

// Options configures Run.
type Options struct {
	// Apply must be set for anything to be changed.
	// It is off because a repair can give rows up: set it once the plan has been accepted. In virtual time, nodes could go on 25 s
	// into the rebuild of a catalog of 20,000 blocks. See journal/repair.md.
	Apply   bool
	Signals func(*keys.Hasher) signal.Set
	Random  func() uint64
	// Taking, which may be nil, is told of each step before it is taken. A repair that is killed returns no plan.
	Taking func(Step)
	// Patience is how long running nodes may take to object to a checkpoint that was put back.
	Patience time.Duration
}

// Run mends what Fsck finds, or only says how it would. It leaves a store alone whose checkpoint was put back, which is for Salvage.
//
// It deletes nothing, and keeps no state of its own. Each step ends in one put,
// before which the damage is as it was, so it may be killed and run again. It
// checks the store anew after each pass, until one finds nothing to do.
func Run(ctx context.Context, client *bucket.Client, opt Options) (*Plan, error) {
	return newRepairer(client, opt).run(ctx)
}

// Salvage makes a sound store of whatever a bucket holds, and changes the bucket to that end.
// So it is for a private view of a torn copy, on which no node runs.
//
// It rebuilds the catalog even if that looks sound, since the bucket may have rows that it does not name.
func Salvage(ctx context.Context, client *bucket.Client, signals func(*keys.Hasher) signal.Set, random func() uint64) (*Plan, error) {
	r := newRepairer(client, Options{Apply: true, Signals: signals, Random: random})
	r.salvaging = true
	plan, err := r.run(ctx)
	plan.joinSlots()
	return plan, err
}

func newRepairer(client *bucket.Client, opt Options) *repairer {
	return &repairer{Options: opt, client: client, sound: map[string]bool{}, plan: Plan{Applied: opt.Apply, Steps: []Step{}}}
}

func (r *repairer) run(ctx context.Context) (*Plan, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for range maxPasses {
		r.acted = false
		r.plan.Unmendable = []Step{}
		err := r.pass(ctx)
		if errors.Is(err, bucket.ErrConflict) {
			continue // a node or another repair was quicker, or one of the put's own attempts
		}
		if errors.Is(err, commit.ErrLaneOver) {
			continue // the bucket stalled, and the leader took the repair's own lane for a dead one
		}
		if err != nil || !r.acted {
			return &r.plan, err
		}
	}
	return &r.plan, fmt.Errorf("the store is still damaged after %d passes: find what keeps changing it", maxPasses)
}

// awaitObjections waits, once. After a restore, the bucket shows nothing of what running nodes remember
// until one of them has stored its own checkpoint as the witness.
func (r *repairer) awaitObjections(ctx context.Context) {
	if r.Apply && r.Patience > 0 {
		round.Sleep(ctx, r.Patience)
		r.Patience = 0
	}
}

type repairer struct {
	Options
	client    *bucket.Client
	plan      Plan
	salvaging bool
	rebuilt   bool // whether a new catalog has been stored
	// wentOn says that a salvage has met blocks that are later than every checkpoint. They may hold any commit that it misses.
	wentOn bool
	acted  bool            // in this pass
	sound  map[string]bool // the blocks that need not be read again
}

// take adds a step to the plan, and does it if the plan is to be applied.
func (r *repairer) take(step Step, do func() error) error {
	if !slices.ContainsFunc(r.plan.Steps, func(s Step) bool { return s.Key == step.Key && s.Why == step.Why }) {
		r.plan.Steps = append(r.plan.Steps, step)
		if r.Apply && r.Taking != nil {
			r.Taking(step)
		}
	}
	if !r.Apply {
		return nil
	}
	r.acted = true
	if err := do(); err != nil {
		return fmt.Errorf("mend %s: %w", step.Key, err)
	}
	return nil
}

func (r *repairer) giveUp(flaw commit.Flaw, advice string) {
	r.plan.Unmendable = append(r.plan.Unmendable, Step{Key: flaw.Key, Why: flaw.Why, Action: advice})
}

// foreign reports whether any of the flaws is an intact object of another
// version of Pail, or of another store. Then this build must not judge the store.
func (r *repairer) foreign(flaws []commit.Flaw) bool {
	for _, flaw := range flaws {
		switch {
		case wire.SaysOtherVersion(flaw.Why):
			r.giveUp(flaw, "Another version of Pail wrote it. Use that version.")
		case flaw == catalog.ForeignWitness:
			r.giveUp(flaw, "Stop all nodes, and keep a copy of both objects. If the bucket was emptied to start afresh, delete the witness. If store was overwritten, delete that. Then repair again.")
		}
	}
	return len(r.plan.Unmendable) > 0
}

// pass mends the identity, then the catalog, and then what the catalog names.
func (r *repairer) pass(ctx context.Context) error {
	store, ok, err := r.identity(ctx)
	if err != nil || !ok {
		return err
	}
	r.awaitObjections(ctx)
	found, err := examineTwice(func() (findings, error) { return r.examine(ctx, store) })
	if err != nil {
		return err
	}
	c := found.checker
	flaws := found.catalogFlaws
	if r.foreign(slices.Concat(flaws, c.report.Damaged)) {
		return nil
	}
	// A writer went on where a fence was lost, and only a new catalog can open its lane again.
	if i := slices.IndexFunc(c.report.Damaged, func(f commit.Flaw) bool { return f.Why == errUnfenced.Error() }); i >= 0 {
		flaws = append(flaws, c.report.Damaged[i])
	}
	if r.salvaging && !r.rebuilt {
		flaws = append(flaws, commit.Flaw{Key: catalog.CheckpointKey, Why: "it may not name all rows"})
	}
	if r.Apply && store.Format < catalog.FormatServed && len(flaws)+len(c.report.Damaged) > 0 {
		r.acted = true
		return r.upgrade(ctx, store)
	}
	if len(flaws) > 0 {
		return r.rebuild(ctx, store, c.signals, flaws[0])
	}
	m := &mender{repairer: r, checker: c, catalog: found.catalog, cp: found.catalog.Current()}
	if err := m.mendAll(ctx); err != nil || !r.Apply {
		return err
	}
	// An earlier pass may have raised the version, or a repair that was killed.
	cp := found.catalog.Current()
	if err := found.catalog.CopyDeletions(ctx, cp); err != nil {
		return err
	}
	if marked, err := found.catalog.RetentionIsMarked(ctx, cp); err != nil || marked {
		return err
	}
	return MarkRetention(ctx, found.catalog, cp)
}

// upgrade shuts out the builds that could not read what a repair writes. It goes as far as the damage allows.
func (r *repairer) upgrade(ctx context.Context, store catalog.Store) error {
	running := func() error {
		return errors.New("nodes of an older Pail are running: stop them first, or repair with their release")
	}
	migration := migrate.Migration{Client: r.client, Random: r.Random, Log: slog.Default()}
	cat, err := catalog.OpenAs(ctx, r.client, store)
	if err == nil {
		err = migration.Upgrade(ctx, cat, running)
	}
	if len(flawsIn(err)) == 0 {
		return err
	}
	return migration.ShutOut(ctx, store, running)
}

// findings is what one check of the store showed. If the catalog has flaws, the check did not get further.
type findings struct {
	*checker
	catalog      *catalog.Catalog
	catalogFlaws []commit.Flaw
}

func (r *repairer) examine(ctx context.Context, store catalog.Store) (found findings, err error) {
	found.checker = newChecker(r.client, r.Signals(keys.NewHasher(store.Secret)))
	found.sound = r.sound
	found.catalog, err = catalog.OpenAs(ctx, r.client, store)
	if err == nil {
		err = found.checkStore(ctx, found.catalog)
	}
	found.catalogFlaws = flawsIn(err)
	return found, ignoreFlaws(err)
}

// examineTwice returns only damage that two checks in a row have found, so that nothing is given up on one reply.
func examineTwice(examine func() (findings, error)) (findings, error) {
	var last findings
	for range maxPasses {
		found, err := examine()
		if err != nil || found.allIn(last) {
			return found, err
		}
		last = found
	}
	return last, errors.New("each check finds other damage: find what keeps changing the store, or its replies")
}

// allIn reports whether an earlier check has blamed all that f does.
func (f findings) allIn(earlier findings) bool {
	if len(f.catalogFlaws) > 0 {
		return len(earlier.catalogFlaws) > 0
	}
	blamed := map[string]bool{}
	if earlier.checker != nil {
		for _, flaw := range earlier.report.Damaged {
			blamed[flaw.Key] = true
		}
	}
	return !slices.ContainsFunc(f.report.Damaged, func(flaw commit.Flaw) bool { return !blamed[flaw.Key] })
}

// identity returns the store's identity, unless it is lost for good.
func (r *repairer) identity(ctx context.Context) (store catalog.Store, ok bool, err error) {
	store, err = agreed(func() (catalog.Store, error) { return readIdentity(ctx, r.client) })
	flaws := flawsIn(err)
	if len(flaws) == 0 || r.foreign(flaws) {
		return store, err == nil, ignoreFlaws(err)
	}
	store, restore, err := catalog.LostIdentity(ctx, r.client)
	if err != nil {
		return store, false, err
	}
	if restore == nil {
		r.giveUp(flaws[0], "It holds the secret by which rows are found, and neither the witness nor "+catalog.SpareStoreKey+" has a copy. Put back any earlier version of this one object: the secret never changes.")
		return store, false, nil
	}
	return store, true, r.take(Step{Key: catalog.StoreKey, Why: flaws[0].Why, Action: "store a copy of it"}, restore)
}

// ignoreFlaws returns err unless it reports damage.
func ignoreFlaws(err error) error {
	if len(flawsIn(err)) > 0 {
		return nil
	}
	return err
}

const putBackAdvice = "An old checkpoint was put back, so the bucket may hold two histories. Stop the nodes, and make a new store with pail restore --salvage. " +
	"Only if nothing but " + catalog.CheckpointKey + " was put back, you may instead delete that object and repair again."

// rebuild replaces the catalog. The next pass mends what the new one names, so
// a plan that is not applied goes on with the candidate.
func (r *repairer) rebuild(ctx context.Context, store catalog.Store, signals signal.Set, flaw commit.Flaw) error {
	inv, err := r.takeInventory(ctx, signals, flaw)
	if err == nil && !r.salvaging && inv.remains.Superseded() {
		r.giveUp(flaw, putBackAdvice)
		return nil
	}
	if err == nil && r.Apply && !r.salvaging && !r.foreign(inv.unreadable) {
		inv, err = r.haltAndTakeInventory(ctx, signals, flaw)
	}
	if err != nil {
		return err
	}
	remains := inv.remains
	if len(r.plan.Unmendable) > 0 || r.foreign(inv.unreadable) {
		return nil
	}
	if err := r.repurge(ctx, inv); err != nil {
		return fmt.Errorf("take deleted rows out of the restored objects: %w", err)
	}
	inv.found.Format = store.Format
	next := remains.Rebuild(inv.found, r.Random)
	if r.salvaging {
		inv.damaged = nil
		r.wentOn = r.wentOn || inv.hasLaterBlocks()
	}
	for _, b := range inv.damaged {
		inv.advise("%s", b.advice())
	}
	err = r.take(inv.step, func() error {
		if err := copyAll(ctx, r.client, inv.damaged); err != nil {
			return err
		}
		if err := catalog.ReserveRetention(ctx, r.client, next); err != nil {
			return err
		}
		if err := rules.EnsureIndex(ctx, r.client); err != nil {
			return err
		}
		if err := remains.Replace(ctx, r.client, next); err != nil && !errors.Is(err, bucket.ErrConflict) {
			return err
		}
		r.rebuilt = true
		cat, err := catalog.OpenAs(ctx, r.client, store)
		if err == nil {
			err = cat.AnnounceRebuild(ctx)
		}
		if err == nil {
			err = cat.Witness(ctx, cat.Current())
		}
		return ignoreFlaws(err) // which the next pass finds
	})
	if err != nil || r.Apply {
		return err
	}
	found, err := examineTwice(func() (findings, error) {
		c := newChecker(r.client, signals)
		c.sound = r.sound
		return findings{checker: c}, c.checkContents(ctx, next, func(context.Context) (*catalog.Checkpoint, error) { return next, nil })
	})
	if err != nil {
		return err
	}
	m := &mender{repairer: r, checker: found.checker, cp: next}
	return m.mendAll(ctx)
}

// haltAndTakeInventory returns an inventory from which no sweeper deletes any more.
func (r *repairer) haltAndTakeInventory(ctx context.Context, signals signal.Set, flaw commit.Flaw) (*inventory, error) {
	if err := catalog.Halt(ctx, r.client); err != nil {
		return nil, err
	}
	inv, err := r.takeInventory(ctx, signals, flaw)
	if err != nil || inv.complete {
		return inv, err
	}
	// It may have taken in garbage that a sweeper has already asked to delete.
	round.Sleep(ctx, longestRequest)
	return r.takeInventory(ctx, signals, flaw)
}

func (r *repairer) takeInventory(ctx context.Context, signals signal.Set, flaw commit.Flaw) (*inventory, error) {
	remains, err := agreed(func() (*catalog.Remains, error) { return catalog.ReadRemains(ctx, r.client) })
	if err != nil {
		return nil, err
	}
	inv := &inventory{client: r.client, signals: signals, remains: remains, step: Step{Key: flaw.Key, Why: flaw.Why}}
	return inv, inv.take(ctx)
}

// MarkRetention must follow whatever raises the version of the retention. Otherwise a checkpoint
// from before could be put back and changed, and cp would then pass for the later of the two.
func MarkRetention(ctx context.Context, cat *catalog.Catalog, cp *catalog.Checkpoint) error {
	if err := cat.Witness(ctx, cp); err != nil { // where a repair finds the rules
		return err
	}
	return cat.MarkRetention(ctx, cp)
}
