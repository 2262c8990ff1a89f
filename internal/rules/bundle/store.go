package bundle

import (
	"context"
	"errors"
	"maps"
	"slices"

	"pail/internal/store/bucket"
)

// Folder has the bundles, and the records that have left them.
const Folder = "rules/records/"

// Store reads and replaces records.
type Store struct {
	Client *bucket.Client
	Ticket Ticket
}

// Address has the keys of the two objects that may hold a record.
type Address struct{ Bundle, Own string }

// Fetch returns the bytes and the tag of a record, which are empty if there is none.
// It returns bucket.ErrNotModified if the record still has the given tag.
func (s Store) Fetch(ctx context.Context, at Address, tag string) (bucket.Object, error) {
	if HasOwnObject(tag) {
		if own, err := s.Client.Get(ctx, at.Own, bucket.GetOptions{IfNoneMatch: tag}); !errors.Is(err, bucket.ErrNotFound) {
			return own, err
		}
	}
	b, _, err := s.readBundle(ctx, at.Bundle)
	if err != nil {
		return bucket.Object{}, err
	}
	e, there := b[at.Own]
	if e.apart || !there { // the bundle may have been lost since it left
		if own, err := s.Client.Get(ctx, at.Own, bucket.GetOptions{}); !errors.Is(err, bucket.ErrNotFound) {
			return own, err
		}
	}
	if tag != "" && tag == e.tag() {
		return bucket.Object{}, bucket.ErrNotModified
	}
	return bucket.Object{Data: e.record, ETag: e.tag()}, nil
}

// Put stores a record in place of the one with the old tag, or returns bucket.ErrConflict. After any error it may have been stored.
func (s Store) Put(ctx context.Context, at Address, old string, data []byte) (tag string, err error) {
	if HasOwnObject(old) {
		return s.Client.Put(ctx, at.Own, data, bucket.Condition{IfMatch: old})
	}
	err = s.swap(ctx, at.Bundle, swap{key: at.Own, tag: old, record: data})
	if errors.Is(err, errApart) {
		return s.Client.Put(ctx, at.Own, data, bucket.Condition{IfAbsent: true})
	}
	return entry{record: data}.tag(), err
}

// Prune drops the unused records of a bundle. It may ask about each several times.
func (s Store) Prune(ctx context.Context, key string, isUnused func(key string, record []byte) bool) error {
	return s.changeBundle(ctx, key, func(b bundle) {
		maps.DeleteFunc(b, func(key string, e entry) bool { return isUnused(key, e.record) })
	})
}

// readBundle takes one that is missing or damaged for empty, so that its groups build their records again.
func (s Store) readBundle(ctx context.Context, key string) (b bundle, etag string, err error) {
	object, err := s.Client.Get(ctx, key, bucket.GetOptions{})
	if err != nil && !errors.Is(err, bucket.ErrNotFound) {
		return nil, "", err
	}
	b, _ = decodeBundle(object.Data)
	return b, object.ETag, nil
}

// changeBundle stores what a function makes of the latest bundle. It may call that several times.
func (s Store) changeBundle(ctx context.Context, key string, change func(bundle)) error {
	for range bundleTries {
		old, etag, err := s.readBundle(ctx, key)
		if err != nil {
			return err
		}
		next := maps.Clone(old)
		change(next)
		if maps.EqualFunc(old, next, func(a, b entry) bool { return a.apart == b.apart && slices.Equal(a.record, b.record) }) {
			return nil
		}
		_, err = s.Client.Put(ctx, key, next.encode(), bucket.Condition{IfAbsent: etag == "", IfMatch: etag})
		if !errors.Is(err, bucket.ErrConflict) {
			return err
		}
	}
	return bucket.ErrConflict
}
