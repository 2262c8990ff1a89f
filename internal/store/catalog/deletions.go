package catalog

import (
	"errors"
	"slices"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/base/wire"
	"pail/internal/signal"
)

// Deletions is the deletions that stand. Scans leave their rows out, and merges purge them from the blocks.
type Deletions struct {
	// Version rises whenever one is added or lifted.
	Version uint64
	// Lifted is, for each signal, the version in which one was last lifted.
	Lifted [signal.Kinds]uint64
	// Standing is in order of ID. It is shared between checkpoints.
	Standing []Deletion
}

// Deletion is one that stands.
type Deletion struct {
	signal.Deletion
	// ID is the version that added it.
	ID uint64
	// Since is when the bucket stored the checkpoint that added it, in Unix seconds. In that checkpoint itself it is 0.
	Since int64
}

// Add makes a deletion stand, in a candidate.
func (ds *Deletions) Add(d signal.Deletion) {
	ds.Version++
	ds.Standing = append(slices.Clip(ds.Standing), Deletion{Deletion: d, ID: ds.Version})
}

// Find returns a deletion that stands, or nil. It must not be changed.
func (ds *Deletions) Find(id uint64) *Deletion {
	if i := slices.IndexFunc(ds.Standing, func(d Deletion) bool { return d.ID == id }); i >= 0 {
		return &ds.Standing[i]
	}
	return nil
}

// Without returns the deletions that stand in ds and not in other, which may be of another history.
func (ds *Deletions) Without(other Deletions) []Deletion {
	return slices.DeleteFunc(slices.Clone(ds.Standing), func(d Deletion) bool { return other.FindEqual(d.Deletion) != nil })
}

// FindEqual is Find for a deletion whose ID is not known.
func (ds *Deletions) FindEqual(d signal.Deletion) *Deletion {
	for i := range ds.Standing {
		if o := &ds.Standing[i]; o.Tenant == d.Tenant && o.Kind == d.Kind && o.Start == d.Start && o.End == d.End && slices.Equal(o.Selectors, d.Selectors) {
			return o
		}
	}
	return nil
}

// Lift ends a deletion, in a candidate.
func (ds *Deletions) Lift(id uint64) {
	ds.Version++
	for kind := range signal.Kinds {
		if ds.Find(id).Concerns(kind, keys.All) {
			ds.Lifted[kind] = ds.Version
		}
	}
	ds.Standing = slices.DeleteFunc(slices.Clone(ds.Standing), func(d Deletion) bool { return d.ID == id })
}

// Newest returns the highest ID among a tenant's deletions of a signal, or 0.
func (ds *Deletions) Newest(tenant string, kind signal.Kind) uint64 {
	for i := len(ds.Standing) - 1; i >= 0; i-- {
		if d := &ds.Standing[i]; d.Tenant == tenant && d.Concerns(kind, keys.All) {
			return d.ID
		}
	}
	return 0
}

// Reach reports whether any of a tenant's deletions may cover rows of some keys.
func (ds *Deletions) Reach(tenant string, kind signal.Kind, r keys.Range) bool {
	return slices.ContainsFunc(ds.Standing, func(d Deletion) bool { return d.Tenant == tenant && d.Concerns(kind, r) })
}

// CheckOpen refuses a write of a tenant that has been deleted whole, since none of it would be kept.
func (ds *Deletions) CheckOpen(tenant string) error {
	for i := range ds.Standing {
		if d := &ds.Standing[i]; d.Kind == signal.WholeTenant && d.Tenant == tenant {
			return refusal.Invalid.Errorf("the tenant %s has been deleted, and takes no writes: to use its name again, run pail delete --lift %d", tenant, d.ID)
		}
	}
	return nil
}

// DatedDeletions returns the deletions that stand, each with its Since.
func (c *Checkpoint) DatedDeletions() []Deletion {
	dated := c.Deletions.Standing
	for i := range dated {
		if dated[i].Since == 0 {
			dated = slices.Clone(dated)
			dated[i].Since = c.Stored.Unix()
		}
	}
	return dated
}

// MayBeIn reports whether a live block may still hold rows of d.
func (d *Deletion) MayBeIn(b *Block) bool { return b.Purged < d.ID && d.MayCover(b.Kind, &b.Contents) }

// Unpurged returns the deletions whose rows a live block may still hold.
func (ds *Deletions) Unpurged(b *Block) (found []signal.Deletion) {
	for i := range ds.Standing {
		if d := &ds.Standing[i]; d.MayBeIn(b) {
			found = append(found, d.Deletion)
		}
	}
	return found
}

// Hidden returns what a tenant's scans must leave out, given the live blocks that they read, as any checkpoint up to c has them.
func (c *Checkpoint) Hidden(tenant string, kind signal.Kind, blocks []*Block) (found []signal.Hidden) {
	for _, d := range c.Deletions.Standing {
		if d.Tenant == tenant && d.Concerns(kind, keys.All) {
			mayHold := func(b *Block) bool { return d.MayBeIn(b) && d.MayBeIn(c.Block(b.ID)) }
			found = append(found, signal.Hidden{Deletion: d.Deletion, InBlocks: slices.ContainsFunc(blocks, mayHold)})
		}
	}
	return found
}

// purgedOf returns the highest version that a live block's Purged could have.
func (ds *Deletions) purgedOf(b *Block) uint64 {
	for i := range ds.Standing {
		if d := &ds.Standing[i]; d.MayBeIn(b) {
			return d.ID - 1
		}
	}
	return ds.Version
}

// spare notes that a purge or a verification has found nothing to take out of its input.
func (c *Checkpoint) spare(p Proposal) error {
	if len(p.Inputs) != 1 || len(p.Outputs) > 0 || c.Block(p.Inputs[0]) == nil {
		return errors.New("it does not spare one live block")
	}
	spared := *c.Block(p.Inputs[0])
	spared.Purged = max(spared.Purged, p.Purged)
	spared.Unverified = spared.Unverified && !p.Verified
	c.Drop(spared.ID)
	c.blocks.add(spared)
	return nil
}

func (ds Deletions) encode(w *wire.Writer) {
	w.Uint(ds.Version)
	for _, version := range ds.Lifted {
		w.Uint(version)
	}
	wire.WriteList(w, ds.Standing, func(d Deletion, w *wire.Writer) {
		d.Encode(w)
		w.Uint(d.ID)
		w.Int(d.Since)
	})
}

func decodeDeletions(r *wire.Reader) (ds Deletions) {
	ds.Version = r.Uint()
	for kind := range ds.Lifted {
		ds.Lifted[kind] = r.Uint()
	}
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		ds.Standing = append(ds.Standing, Deletion{signal.DecodeDeletion(r), r.Uint(), r.Int()})
	}
	return ds
}
