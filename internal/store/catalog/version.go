package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"pail/internal/base/round"
	"pail/internal/base/wire"
	"pail/internal/store/bucket"
)

// Format says what a store may hold. It only rises. A build reads every format up to its own Newest, and stops at a later one.
//
// Two objects carry it. The identity rises first, and shuts older builds out, since a writer reads it beside each
// upload. The checkpoint rises once the migration has ended, and only from then on may the new format be written.
type Format uint64

// The formats. A change to stored bytes that the last release cannot read needs a new one, with its step below and its migration.
const (
	// FormatFirst is that of the first stores.
	FormatFirst Format = iota + 1
	// FormatUnnumbered is the second. Neither it nor the first is written down, so all such stores count as this one.
	FormatUnnumbered
	// FormatNumbered is the first that a store states.
	// From it on, a series of metrics may have a source, deltas and disputed samples, blocks have heads and sieves,
	// a chunk of logs may have compressed codes of metadata, and rules have records.
	FormatNumbered
	// FormatFourth gives a checkpoint an Heir.
	// A checkpoint may have deletions and a retention for each signal, and a proposal may purge.
	// Blocks of logs list their rows' seconds, and those of spans have sliced sieves.
	FormatFourth
	// FormatFifth has what the package migrate lists for it.
	FormatFifth
)

// FormatServed is the oldest format on which a node of this build serves, and to which its commands write.
const FormatServed = FormatFifth

// Migration brings a store to a format from the one before it. The package migrate has it.
type Migration interface {
	// Objects changes all but the checkpoint. It may run many times, on many nodes at once, and be killed anywhere.
	Objects(ctx context.Context, c *Catalog, to Format) error
	// Checkpoint changes the candidate that first states a format.
	Checkpoint(next *Checkpoint)
}

// step leads to a format from the one before it.
type step struct{ name, says string }

// steps has the step to each format, in order.
var steps = []step{
	{"first", "The store has lanes, segments, blocks and one checkpoint."},
	{"unnumbered", "Each lane is registered twice, and blocks of logs name the commits of their lines."},
	{"numbered", "The store states its format and has a roll of new lanes. The builds that know of no formats are shut out."},
	{"fourth", "The store may have deletions, and a retention for each signal."},
	{"fifth", "Deletions of log lines can be lifted, and a tenant's alerts are stored under its own name."},
}

// Newest returns the last format that this build knows, which is that of the stores it makes.
func Newest() Format { return Format(len(steps)) }

// Describe returns the number, the name and the sentence of a format that this build knows.
func (f Format) Describe() string {
	return fmt.Sprintf("%d (%s): %s", f, steps[f-1].name, steps[f-1].says)
}

// ErrNewer means that a later build has moved the store on. It is never damage.
var ErrNewer = wire.ErrNewer

// ErrOlder means that nothing may be written yet, since nodes of an earlier release may still be using the store.
var ErrOlder = errors.New("this store has yet to be upgraded: stop its old nodes and start one of this release, or use the release that wrote it")

func (f Format) check() error {
	if f > Newest() {
		return fmt.Errorf("%w: it has format %d, and this build knows formats up to %d", ErrNewer, f, Newest())
	}
	return nil
}

// StoredFormat returns the highest format that the identity, the checkpoint or the witness states,
// or ErrNewer. It passes over those that are missing or damaged, and returns zero if all are.
func StoredFormat(ctx context.Context, client *bucket.Client) (Format, error) {
	formats, err := statedFormats(ctx, client)
	if err != nil {
		return 0, err
	}
	return slices.Max(formats), nil
}

// AwaitsUpgrade reports whether a store has yet to reach FormatServed. The checkpoint decides if it can be read, since the identity rises before the migration.
func AwaitsUpgrade(ctx context.Context, client *bucket.Client) (bool, error) {
	formats, err := statedFormats(ctx, client)
	if err != nil {
		return false, err
	}
	format := cmp.Or(formats[0], slices.Max(formats))
	return format != 0 && format < FormatServed, nil
}

// statedFormats returns those of the checkpoint, the identity and the witness, with zero for an object that is missing or damaged.
func statedFormats(ctx context.Context, client *bucket.Client) ([]Format, error) {
	return round.Map(ctx, []string{CheckpointKey, StoreKey, WitnessKey}, func(ctx context.Context, key string) (Format, error) {
		object, err := client.Get(ctx, key, bucket.GetOptions{})
		if errors.Is(err, bucket.ErrNotFound) {
			return 0, nil
		} else if err != nil {
			return 0, fmt.Errorf("read the store's format: %w", err)
		}
		f, err := formatOf(key, object.Data)
		if err != nil && !isNoDamage(err) {
			return 0, nil
		}
		return f, err
	})
}

func formatOf(key string, object []byte) (Format, error) {
	switch key {
	case StoreKey:
		s, err := decodeIdentity(object)
		return s.Format, err
	case WitnessKey:
		w := decodeWitness(object)
		return w.store.Format, w.damage
	}
	if inner, halted := unhalt(object); halted {
		object = inner
	}
	cp, err := decodeCheckpoint(object)
	return cp.Format, err
}

// CommonFormat returns the newest format that all members know. One that is absent counts until it is replaced or forgotten.
func (r *Roster) CommonFormat() Format {
	var known []Format
	for _, m := range r.Members {
		known = append(known, m.Format)
	}
	for _, a := range r.Absent {
		known = append(known, a.Format)
	}
	if len(known) == 0 {
		return 0
	}
	return slices.Min(known)
}

// Raise returns once the store has at least the given format, or this build's Newest.
// Any number of nodes may race, and the next call goes on from where one was killed.
func (c *Catalog) Raise(ctx context.Context, to Format, random func() uint64, m Migration) error {
	to = min(to, Newest())
	for c.Current().Format < to {
		next := c.Current().Format + 1
		err := RaiseIdentity(ctx, c.client, c.Store, to) // all the way, so that no build in between starts meanwhile
		if err == nil {
			err = c.raiseTo(ctx, next, random, m)
		}
		if err != nil {
			return fmt.Errorf("raise the store to format %d: %w", next, err)
		}
	}
	return nil
}

func (c *Catalog) raiseTo(ctx context.Context, to Format, random func() uint64, m Migration) error {
	if err := m.Objects(ctx, c, to); err != nil {
		return err
	}
	base, err := c.Refresh(ctx)
	for err == nil && base.Format < to {
		next := Amend(base, base.Leader, random)
		next.Format = to
		m.Checkpoint(next)
		base, err = c.Replace(ctx, base, next)
	}
	if err != nil {
		return err
	}
	return c.Witness(ctx, base)
}

// RaiseIdentity returns once the stored identity states the format, or a later one that this build knows.
func RaiseIdentity(ctx context.Context, client *bucket.Client, own Store, to Format) error {
	return amendIdentity(ctx, client, own, func(s *Store) { *s = s.at(to) })
}
