package catalog

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"pail/internal/base/round"
	"pail/internal/base/wire"
	"pail/internal/store/bucket"
	"pail/internal/store/commit"
)

// imagePasses bounds the survey of an image, which has no deadline, and may be made far from the bucket.
const imagePasses = 5

// Image is a store's identity and catalog at one moment, with every lane closed where it then ended.
// With the blocks, records and segments that it names, it is a whole store that no node has ever run on.
type Image struct {
	Store Store
	*Checkpoint
}

// Image returns one that holds every write which was acknowledged before the call. It writes nothing.
// It leaves out the proposals that no checkpoint has judged, so that work is done again. It may fail with ErrOutrun.
func (c *Catalog) Image(ctx context.Context, random func() uint64) (*Image, error) {
	base, sightings, err := (&Survey{Catalog: c, Passes: imagePasses}).Run(ctx, commit.Ingest)
	if err != nil {
		return nil, err
	}
	ends := map[commit.LaneID]Sighting{}
	for _, lane := range base.Lanes {
		reg := commit.Registration{Lane: lane.Lane, Kind: lane.Kind}
		ends[lane.Lane] = Sighting{Registration: reg, Position: lane.Position, Fenced: true}
	}
	for _, s := range sightings {
		lane, _ := base.Lane(s.Lane)
		ends[s.Lane] = Sighting{Registration: s.Registration, Position: lane.Join(s.Position), Fenced: true}
	}
	for b := range base.Blocks() { // a rebuilt catalog may have blocks of a lane that it has yet to list
		id := commit.LaneID(b.ID.Lane)
		if lane, known := base.Lane(id); !known {
			ends[id] = Sighting{Registration: commit.Registration{Lane: id, Kind: commit.Compaction}, Position: lane.Position, Fenced: true}
		}
	}
	closed, _ := Next(base, 0, slices.Collect(maps.Values(ends)), random)
	closed.storedClock = base.clock.at(thisMoment()) // so the time until a restore counts as one in which no node ran
	store := c.at(closed.Format)
	store.rebuilt = 0
	return &Image{store, closed}, nil
}

// Origin returns the version of the stored checkpoint from which the image was made.
func (im *Image) Origin() Version {
	v := im.Version()
	v.Generation = max(v.Generation, 1) - 1
	return v
}

// Encode appends the image, with its pages.
func (im *Image) Encode(w *wire.Writer) {
	w.Bytes(im.Store.object())
	w.Bytes(im.Checkpoint.Encode())
	for _, page := range im.pageIOs(im.Checkpoint) {
		w.Bytes(page.encode())
	}
}

// DecodeImage reads what Image.Encode wrote.
func DecodeImage(r *wire.Reader) (*Image, error) {
	store, err := decodeIdentity(r.Bytes())
	if err != nil {
		return nil, err
	}
	cp, err := decodeCheckpoint(r.Bytes())
	if err != nil {
		return nil, err
	}
	for _, page := range cp.pageIOs(cp) {
		if err := page.decode(r.Bytes()); err != nil {
			return nil, err
		}
	}
	return &Image{store, cp}, cp.validate()
}

// Objects returns, by key, all that a store of the image has besides its rows, its settings and its witness.
func (im *Image) Objects() map[string][]byte {
	objects := map[string][]byte{
		StoreKey:      im.Store.object(),
		SpareStoreKey: im.Store.object(),
		CheckpointKey: im.Checkpoint.Encode(),
		RollKey:       encodeRoll(nil),
	}
	for _, page := range im.pageIOs(im.Checkpoint) {
		objects[page.name.Key()] = page.encode()
	}
	if im.Deletions.Version > 0 {
		objects[DeletionsKey] = deletionsFormat.Seal(im.Deletions.encode)
	}
	if im.Retention.Version > 0 {
		objects[RetentionKey] = RetentionMark{Version: im.Retention.Version}.encode()
	}
	fences := slices.Collect(im.RetiredLanes())
	for _, lane := range im.Lanes {
		fences = append(fences, commit.ID{Lane: lane.Lane, Seq: lane.Next})
	}
	for _, slot := range fences {
		objects[slot.Key()] = commit.Record{ID: slot, Fence: true, Restored: true}.Encode()
	}
	return objects
}

// Install makes a store of the image in a claimed prefix, which must have all that the image names.
// Its last put replaces the claim by the witness, and no node can open the store before that.
func (im *Image) Install(ctx context.Context, client *bucket.Client, claim *Claim) error {
	objects := im.Objects()
	create := func(ctx context.Context, key string) error {
		held, err := client.Create(ctx, 1, key, objects[key])
		if err == nil && !bytes.Equal(held, objects[key]) {
			err = cmp.Or(claim.Check(ctx, client), fmt.Errorf("something else has put %s: empty the prefix, and restore again", key))
		}
		return err
	}
	others := slices.DeleteFunc(slices.Sorted(maps.Keys(objects)), func(key string) bool { return key == StoreKey })
	if err := round.Each(ctx, others, pagesAtOnce, create); err != nil {
		return err
	}
	if err := create(ctx, StoreKey); err != nil { // an identity without a checkpoint would look like damage
		return err
	}
	for {
		_, err := client.Put(ctx, WitnessKey, encodeWitness(im.Store, im.Checkpoint), replacing(claim.etag))
		if !errors.Is(err, bucket.ErrConflict) {
			return err
		}
		if err := claim.Check(ctx, client); err != nil {
			if w, unread := readWitness(ctx, client, new(witness)); unread == nil && w.store.ID == im.Store.ID {
				return nil // an attempt whose reply was lost has won, or another run of the same restore
			}
			return err
		}
	}
}
