package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"pail/internal/base/wire"
	"pail/internal/store/bucket"
)

// homesKey is where a restored store has its homes. No node reads it.
const homesKey = "homes"

var homesFormat = wire.Format{Magic: "PailHomes", Version: 1}

// ErrOldHome means that a restore's target is where its store, or one that it came from, has lived.
var ErrOldHome = errors.New("the old store has lived at this prefix")

// homes are the names of the places where a store has lived, and the stores that it was restored from.
// All those have the same keys, and no request names its store. So a node that was frozen at a home
// can delete objects of any store that is restored there. See journal/bugs/restores-1-a-frozen-nodes-record.md.
type homes []string

func (h homes) with(names []string) homes {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(h, names))))
}

// readHomes returns those that a store knows of, and its own place. If some are lost, it also returns a note.
func readHomes(ctx context.Context, store *bucket.Client) (h homes, notes []string, err error) {
	object, err := store.GetSound(ctx, homesKey, bucket.GetOptions{}, wire.Sealed)
	switch {
	case errors.Is(err, bucket.ErrNotFound):
	case err != nil:
		return nil, nil, fmt.Errorf("read where the store has lived: %w", err)
	case homesFormat.Open(object.Data, func(r *wire.Reader) { h = r.Texts() }) != nil:
		h, notes = nil, []string{"The object " + homesKey + " is damaged, so delete it. A restore may then take a prefix where an earlier store has lived."}
	}
	return h.with(store.Place()), notes, nil
}

func (h homes) encode(w *wire.Writer) { w.Texts(h) }

// leaveIn stores them in a new store, with that one's own place.
func (h homes) leaveIn(ctx context.Context, store *bucket.Client) error {
	if _, err := store.Create(ctx, 1, homesKey, homesFormat.Seal(h.with(store.Place()).encode)); err != nil {
		return fmt.Errorf("store where the old store has lived: %w", err)
	}
	return nil
}

// refuse fails if a place is one of them.
func (h homes) refuse(target bucket.Place) error {
	i := slices.IndexFunc(h, target.Is)
	if i < 0 {
		return nil
	}
	return fmt.Errorf("%w (%s), and an old node that is only frozen or cut off could delete restored rows there when it wakes: "+
		"restore to a new prefix, or end every old node for good and add --old-nodes-ended", ErrOldHome, h[i])
}
