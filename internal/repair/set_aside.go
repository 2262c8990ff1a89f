package repair

import (
	"context"
	"fmt"
	"slices"

	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
)

const setAsidePart = 8 << 20

// setAside is a damaged block, and the key under which its bytes are kept once it is given up.
type setAside struct {
	bucket.Entry
	copyKey string
}

// toSetAside returns nothing for a block that is missing, or in a salvage, whose source keeps its blocks.
func (r *repairer) toSetAside(ctx context.Context, key, copyKey string) ([]setAside, error) {
	if r.salvaging {
		return nil, nil
	}
	entries, err := r.client.ListTwice(ctx, key)
	if i := slices.IndexFunc(entries, func(e bucket.Entry) bool { return e.Key == key }); i >= 0 {
		return []setAside{{entries[i], copyKey}}, nil
	}
	return nil, err
}

func (s setAside) advice() string {
	return fmt.Sprintf("The bytes of %s are kept for %d days in %s.", s.Key, int(catalog.DamagedLife.Hours()/24), s.copyKey)
}

// copyAll must come before the blocks leave the catalog, since the sweeper then deletes them.
func copyAll(ctx context.Context, client *bucket.Client, blocks []setAside) error {
	for _, b := range blocks {
		err := client.PutInParts(ctx, b.copyKey, b.Size, setAsidePart, func(offset, length int64) ([]byte, error) {
			// No checksum can vouch for these bytes, so the same reply must come again and again.
			object, err := client.GetSound(ctx, b.Key, bucket.GetOptions{Offset: offset, Length: length + 1, Load: bucket.Blocks}, func([]byte) bool { return false })
			if got := int64(len(object.Data)); err == nil && got != min(length+1, b.Size-offset) {
				return nil, fmt.Errorf("it is not %d bytes long, as the listing says", b.Size)
			}
			return object.Data[:min(length, int64(len(object.Data)))], err
		})
		if err != nil {
			return fmt.Errorf("keep a copy of %s: %w", b.Key, err)
		}
	}
	return nil
}
