package rules

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"pail/internal/base/round"
	"pail/internal/base/wire"
	"pail/internal/rules/bundle"
	"pail/internal/store/bucket"
	"pail/internal/store/commit"
)

// Folder holds all that the rules store.
const Folder = "rules/"

// Export returns, by key, the index as it was at one moment, the rule files that it names, and the groups' records.
// It leaves out a record that is damaged, since its node builds that again. Other damage is an error that wraps a commit.Flaw.
func Export(ctx context.Context, client *bucket.Client) (map[string][]byte, error) {
	e := &exporter{client: client, read: map[string][]byte{}}
	objects, err := e.files(ctx)
	if err != nil {
		return nil, err
	}
	entries, err := client.ListTwice(ctx, bundle.Folder)
	if err != nil {
		return nil, fmt.Errorf("list the rule groups' records: %w", err)
	}
	var records []string
	for _, entry := range entries {
		records = append(records, entry.Key)
	}
	_, err = e.gather(ctx, records, objects)
	return objects, err
}

type exporter struct {
	client *bucket.Client
	mu     sync.Mutex
	read   map[string][]byte
}

// files reads the index again whenever an edit has replaced a shelf, and then only the new shelves.
func (e *exporter) files(ctx context.Context) (map[string][]byte, error) {
	var lacking []string
	for last := ""; ; {
		shelves, err := e.client.ListPageTwice(ctx, shelvesFolder, "") // the index is put before any shelf
		if err != nil {
			return nil, fmt.Errorf("list the rules: %w", err)
		}
		object, err := getSurely(ctx, e.client, IndexKey)
		switch {
		case err != nil:
			return nil, err
		case object.ETag == "" && len(shelves.Entries) > 0:
			return nil, commit.Damage(IndexKey, errMissing)
		case object.ETag == "":
			return map[string][]byte{}, nil
		case object.ETag == last:
			return nil, commit.Damage(lacking[0], errMissingOrCorrupt)
		}
		in, err := decodeIndex(object)
		if err != nil {
			return nil, commit.Damage(IndexKey, err)
		}
		objects := map[string][]byte{IndexKey: object.Data}
		if lacking, err = e.gather(ctx, slices.Sorted(maps.Values(in.shelves)), objects); err != nil || len(lacking) == 0 {
			return objects, err
		}
		last = object.ETag
	}
}

var errMissingOrCorrupt = errors.New("it is missing or corrupt")

// gather adds the sound objects at some keys to a map, and returns the other keys.
func (e *exporter) gather(ctx context.Context, keys []string, into map[string][]byte) (lacking []string, err error) {
	unread := slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return e.read[key] != nil })
	err = round.Each(ctx, unread, lookupsAtOnce, func(ctx context.Context, key string) error {
		object, err := getSurely(ctx, e.client, key)
		e.mu.Lock()
		defer e.mu.Unlock()
		if wire.Sealed(object.Data) {
			e.read[key] = object.Data
		}
		return err
	})
	for _, key := range keys {
		if data := e.read[key]; data != nil {
			into[key] = data
		} else {
			lacking = append(lacking, key)
		}
	}
	return lacking, err
}
