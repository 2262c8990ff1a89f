package rules

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"pail/internal/base/round"
	"pail/internal/base/wire"
	"pail/internal/rules/bundle"
	"pail/internal/store/bucket"
	"pail/internal/store/commit"
)

// Mending is a new index that names only shelves which can be read.
type Mending struct {
	// Rebuilt means that the index itself is corrupt or missing, so each tenant gets its newest shelf.
	Rebuilt bool
	// Kept are the tenants that have rules afterwards, and Lost those that are known to lose theirs.
	Kept, Lost []string
	// Replaced are those of Kept that get their newest shelf, since the one that the index names cannot be read.
	Replaced []string
	// Unowned counts the shelves whose tenant cannot be told.
	Unowned int

	next index
}

// PlanMending finds how to mend the rules. It changes nothing.
func PlanMending(ctx context.Context, client *bucket.Client) (*Mending, error) {
	object, err := getSurely(ctx, client, IndexKey)
	if err != nil {
		return nil, err
	} else if object.ETag == "" {
		object.Modified = time.Now()
	}
	m := new(Mending)
	newest := sync.OnceValues(func() (map[string]string, error) { return m.findShelves(ctx, client) })
	if m.next, err = decodeIndex(object); err != nil {
		m.Rebuilt = true
		// No index has had as many generations as there have been milliseconds.
		m.next = index{generation: uint64(object.Modified.UnixMilli()), etag: object.ETag}
		if m.next.shelves, err = newest(); err != nil {
			return nil, err
		}
	}
	m.next.generation++
	for _, tenant := range slices.Sorted(maps.Keys(m.next.shelves)) {
		shelf, err := shelfIfSound(ctx, client, tenant, m.next.shelves[tenant])
		if err == nil && shelf == nil && !m.Rebuilt {
			shelf, err = m.replaceShelf(ctx, client, tenant, newest)
		}
		switch {
		case err != nil:
			return nil, err
		case shelf == nil:
			m.Lost = append(m.Lost, tenant)
			delete(m.next.shelves, tenant)
		case len(shelf.Files) > 0:
			m.Kept = append(m.Kept, tenant)
		}
	}
	if !m.Rebuilt {
		m.Unowned = 0 // the index says whose they were
	}
	return m, nil
}

// replaceShelf gives a tenant its newest shelf, if it has any. A copy of a live bucket may have that beside an earlier index.
func (m *Mending) replaceShelf(ctx context.Context, client *bucket.Client, tenant string, newest func() (map[string]string, error)) (*Shelf, error) {
	shelves, err := newest()
	if err != nil || shelves[tenant] == "" {
		return nil, err
	}
	shelf, err := shelfIfSound(ctx, client, tenant, shelves[tenant])
	if shelf != nil {
		m.next.shelves[tenant] = shelves[tenant]
		m.Replaced = append(m.Replaced, tenant)
	}
	return shelf, err
}

// shelfIfSound returns nil for a shelf that is missing or corrupt.
func shelfIfSound(ctx context.Context, client *bucket.Client, tenant, key string) (*Shelf, error) {
	object, err := getSurely(ctx, client, key)
	if shelf, corrupt := decodeShelf(tenant, key, object.Data, new(Shelf)); err == nil && corrupt == nil {
		return shelf, nil
	}
	return nil, err
}

// getSurely returns an object, which is empty if two replies say that it is missing.
func getSurely(ctx context.Context, client *bucket.Client, key string) (object bucket.Object, err error) {
	for range 2 {
		if object, err = client.GetSound(ctx, key, bucket.GetOptions{}, wire.Sealed); err == nil {
			return object, nil
		} else if !errors.Is(err, bucket.ErrNotFound) {
			return bucket.Object{}, fmt.Errorf("read %s: %w", key, err)
		}
	}
	return bucket.Object{}, nil
}

// findShelves returns the key of each tenant's newest shelf.
func (m *Mending) findShelves(ctx context.Context, client *bucket.Client) (map[string]string, error) {
	entries, err := client.ListTwice(ctx, shelvesFolder)
	if err != nil {
		return nil, fmt.Errorf("list the rules: %w", err)
	}
	slices.SortStableFunc(entries, func(a, b bucket.Entry) int { return a.Modified.Compare(b.Modified) })
	shelves := map[string]string{}
	for _, e := range entries {
		object, err := getSurely(ctx, client, e.Key)
		if err != nil {
			return nil, err
		}
		if tenant, ok := shelfTenant(object.Data); ok {
			shelves[tenant] = e.Key
		} else if object.ETag != "" {
			m.Unowned++
		}
	}
	return shelves, nil
}

// EnsureIndex stores an empty index if the store has neither one nor any rules. A restore can take both
// away under running nodes, which cannot tell that from a loss, and go on with the rules that they had.
func EnsureIndex(ctx context.Context, client *bucket.Client) error {
	shelves, err := client.ListTwice(ctx, shelvesFolder)
	if err != nil {
		return fmt.Errorf("list the rules: %w", err)
	}
	if had, err := client.AnyStored(ctx, shelves); had || err != nil {
		return err
	}
	empty := index{generation: uint64(time.Now().UnixMilli())} // later than any that a node knows
	_, err = client.Put(ctx, IndexKey, empty.encode(), bucket.Condition{IfAbsent: true})
	if err != nil && !errors.Is(err, bucket.ErrConflict) {
		return fmt.Errorf("store the rules: %w", err)
	}
	return nil
}

// Apply stores the new index, unless the old one has changed. It deletes no shelf.
func (m *Mending) Apply(ctx context.Context, client *bucket.Client) error {
	_, err := client.Put(ctx, IndexKey, m.next.encode(), bucket.Condition{IfAbsent: m.next.etag == "", IfMatch: m.next.etag})
	return err
}

// IsRecord reports whether a key is that of a group's record, or of a bundle. One that is damaged can be deleted, since its node builds it again from the group's state line.
func IsRecord(key string) bool { return strings.HasPrefix(key, bundle.Folder) }

func checkRecords(ctx context.Context, client *bucket.Client) error {
	entries, err := client.ListAll(ctx, bundle.Folder, "")
	if err != nil {
		return fmt.Errorf("list the rule groups' records: %w", err)
	}
	damage, err := round.Map(ctx, slices.Collect(slices.Chunk(entries, 1+len(entries)/lookupsAtOnce)), func(ctx context.Context, part []bucket.Entry) (damage, err error) {
		for _, e := range part {
			object, err := client.Get(ctx, e.Key, bucket.GetOptions{})
			if errors.Is(err, bucket.ErrNotFound) {
				continue
			} else if err != nil {
				return nil, fmt.Errorf("read %s: %w", e.Key, err)
			}
			if bundle.IsBundle(e.Key) {
				err = bundle.Check(object.Data)
			} else {
				_, err = decodeRecord(object.Data)
			}
			if err != nil {
				damage = errors.Join(damage, commit.Damage(e.Key, err))
			}
		}
		return damage, nil
	})
	return cmp.Or(err, errors.Join(damage...))
}
