package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"pail/internal/access"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
)

// ErrNoBackup means that a prefix has no backup that could be restored.
var ErrNoBackup = errors.New("there is no whole backup")

// RestoreOptions configures Restore and Salvage.
type RestoreOptions struct {
	// At, unless it is zero, chooses the last backup up to that time.
	At time.Time
	// KeepCredentials lets the clients of the old store use the new one at once. It is off because a credential may have been
	// revoked since the newest backup. Turn it on if you know that none was. See journal/backup.md.
	KeepCredentials bool
	// OldNodesEnded allows a target where the old store has lived, so that its URL need not change. It is off because a frozen
	// node can delete restored rows there. Turn it on once none can wake. See journal/bugs/restores-1-a-frozen-nodes-record.md.
	OldNodesEnded bool
	Random        func() uint64
	// Progress, which may be nil, is told of each step, by one goroutine at a time.
	Progress func(Progress)
}

// Restore makes a new store from a whole backup, on a prefix that is empty or has an unfinished run of the same restore.
func Restore(ctx context.Context, backups, target *bucket.Client, opt RestoreOptions) (*Restored, error) {
	from := archive{backups}
	r := &restorer{RestoreOptions: opt, to: target, meter: &meter{tell: opt.Progress}}
	newest, highest, err := from.newest(ctx)
	if err != nil {
		return nil, err
	}
	if newest == nil {
		return nil, fmt.Errorf("%w at the source: check the URL, and if it holds a store or another tool's copy of one, add --salvage", ErrNoBackup)
	}
	if newest.own().Number != highest {
		r.note("Backup %d was passed over, since %v.", highest, errUnreadable)
	}
	r.homes = newest.homes
	earlier, err := r.checkTarget(ctx)
	if err != nil {
		return nil, err
	}
	points := upTo(newest.kept, opt.At)
	if earlier != nil && opt.At.IsZero() && termsOf(earlier).Source == newest.image.Store.ID { // newer backups may have been made since
		points = []Point{termsOf(earlier).Backup}
		if err := from.checkKept(ctx, points[0]); err != nil {
			return nil, err
		}
	}
	m, objects, err := r.choose(ctx, from, points, newest)
	if err != nil {
		return nil, err
	}
	if err := r.claimFor(ctx, m, earlier); err != nil {
		return nil, err
	}
	source := from.open(m, objects).client()
	defer source.Close()
	flaws, err := r.copyFrom(ctx, source, m.image)
	if err != nil {
		return nil, err
	}
	if len(flaws) > 0 {
		if err := from.checkKept(ctx, m.own()); err != nil {
			return nil, err
		}
		key := slices.Min(slices.Collect(maps.Keys(flaws)))
		return nil, fmt.Errorf("%s is damaged in %d objects, such as %s (%w): add --salvage to restore the rest, or restore an earlier one to another prefix with --at",
			m.own(), len(flaws), key, flaws[key])
	}
	r.result.Backup = m.own()
	return r.finish(ctx, m.image, newest.policy)
}

// upTo returns the points up to a time, or all if that is zero.
func upTo(points []Point, at time.Time) []Point {
	return slices.DeleteFunc(slices.Clone(points), func(p Point) bool { return !at.IsZero() && p.Time.After(at) })
}

func errNoneBefore(at time.Time, newest *manifest) error {
	return fmt.Errorf("%w from before %s: the oldest that is kept is %s", ErrNoBackup, at.UTC().Format(time.RFC3339Nano), newest.kept[0])
}

type restorer struct {
	RestoreOptions
	to     *bucket.Client
	meter  *meter
	claim  *catalog.Claim
	homes  homes
	result Restored
	listed []bucket.Entry // what a salvage found in a source that is a store
}

func (r *restorer) note(format string, args ...any) {
	r.result.Notes = append(r.result.Notes, fmt.Sprintf(format, args...))
}

func errTarget(err error) error { return fmt.Errorf("a restore needs an empty prefix, but %w", err) }

// checkTarget is earlierClaim for a target that must be no home. It gives both reasons, so that nobody empties a home in vain.
func (r *restorer) checkTarget(ctx context.Context) (*catalog.Claim, error) {
	earlier, err := r.earlierClaim(ctx)
	if r.OldNodesEnded {
		return earlier, err
	}
	return earlier, errors.Join(err, r.homes.refuse(r.to.Place()))
}

// earlierClaim returns the claim of an unfinished restore, or nil if the target is empty. It fails if the target holds anything else.
func (r *restorer) earlierClaim(ctx context.Context) (*catalog.Claim, error) {
	occupied := requireEmpty(ctx, r.to)
	held, err := catalog.ReadClaim(ctx, r.to) // after the listing, since a rival's objects follow its claim
	switch {
	case errors.Is(err, catalog.ErrTaken):
		return nil, errTarget(err)
	case err != nil:
		return nil, err
	case held == nil && occupied != nil:
		return nil, errTarget(occupied)
	case held != nil && termsOf(held).ID == 0:
		return nil, errTarget(errors.New(held.Says))
	}
	return held, nil
}

// choose returns the last of some backups that has all its objects, and those.
func (r *restorer) choose(ctx context.Context, from archive, points []Point, newest *manifest) (*manifest, []bucket.Entry, error) {
	if len(points) == 0 {
		return nil, nil, errNoneBefore(r.At, newest)
	}
	stored, err := list(ctx, from.client, objectsFolder)
	if err != nil {
		return nil, nil, err
	}
	var passed []string
	for _, point := range slices.Backward(points) {
		m, err := from.read(ctx, point.Number)
		if err == nil {
			objects, lacking := m.among(stored)
			if lacking == 0 {
				for _, why := range passed {
					r.note("A later backup was passed over: %s.", why)
				}
				return m, objects, nil
			}
			passed = append(passed, fmt.Sprintf("%s lacks %d objects", point, lacking))
		} else if errors.Is(err, errUnreadable) {
			passed = append(passed, fmt.Sprintf("%s has been dropped, or %v", point, err))
		} else {
			return nil, nil, err
		}
	}
	return nil, nil, fmt.Errorf("%w: %s. Add --salvage to restore what is left", ErrNoBackup, passed[0])
}

// claimFor claims the target for the restore of a backup, or joins an earlier run of just that.
func (r *restorer) claimFor(ctx context.Context, m *manifest, earlier *catalog.Claim) (err error) {
	own := terms{Purpose: forRestore, Source: m.image.Store.ID, ID: r.Random(), Backup: m.own(), KeepCredentials: r.KeepCredentials}
	if r.claim = earlier; earlier == nil {
		if r.claim, err = own.claim().Stake(ctx, r.to, nil); err != nil {
			return errTarget(err)
		}
	}
	held := termsOf(r.claim)
	if held.Purpose != own.Purpose || held.Source != own.Source || held.Backup.Number != own.Backup.Number || held.KeepCredentials != own.KeepCredentials {
		return errTarget(errors.New("it holds an unfinished restore with another source or other flags: run that one again, or empty the prefix"))
	}
	return nil
}

// copyFrom copies what an image needs and the target lacks, and returns the objects that could not be read.
func (r *restorer) copyFrom(ctx context.Context, source *bucket.Client, image *catalog.Image) (flaws map[string]error, err error) {
	stored, err := list(ctx, r.to, "")
	if err != nil {
		return nil, err
	}
	c := newCopier(source, r.to, sameKeys(stored), r.meter)
	err = c.copyAll(ctx, image)
	return c.flaws, err
}

// sameKeys is the layout of a store. It has the objects that were there before the copying began.
type sameKeys []bucket.Entry

func (s sameKeys) place(key string, _ uint64) (string, bool) {
	_, there := findEntry(s, key)
	return key, there
}

func (sameKeys) placed(bucket.Entry) {}

// finish makes the target a store, once it has all objects of the image.
func (r *restorer) finish(ctx context.Context, image *catalog.Image, exportedPolicy []byte) (*Restored, error) {
	if err := r.claim.Check(ctx, r.to); err != nil {
		return nil, err
	}
	policy, err := access.Import(ctx, r.to, exportedPolicy, r.KeepCredentials)
	if err != nil {
		return nil, fmt.Errorf("store the credentials and limits: %w", err)
	}
	if err := r.homes.leaveIn(ctx, r.to); err != nil {
		return nil, err
	}
	renamed := *image
	renamed.Store.ID = termsOf(r.claim).ID
	if err := renamed.Install(ctx, r.to, r.claim); err != nil {
		return nil, err
	}
	if !policy.Authentication {
		r.note("The store asks for no credentials. If the old one has done so since this copy, add one with pail access add before you start a node.")
	} else if !policy.LetsIn() {
		r.note("The store asks for credentials and has none. Add them with pail access add, and set any issuer and groups again.")
	}
	if tenants := policy.Suspended(); len(tenants) > 0 {
		r.note("Nobody is told of the alerts of these tenants until you run pail access alertmanager set for each, so that a drill pages nobody: %s.", strings.Join(tenants, ", "))
	}
	if standing := len(image.Deletions.Standing); standing > 0 {
		r.note("Deletions that still stand: %d.", standing)
	}
	r.note("Deletions that were made after this copy are undone, so repeat those that you meant.")
	r.note("Nodes will expire rows by the restored retention, and evaluate the restored rules. See pail retention before you start one.")
	r.result.Store = fmt.Sprintf("%016x", renamed.Store.ID)
	r.result.From = fmt.Sprintf("%016x", image.Store.ID)
	r.result.Copied = r.meter.copied()
	return &r.result, nil
}
