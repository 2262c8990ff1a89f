// Package bundle stores rule groups' records in the bucket, several to an object. It does not look inside them.
//
// A bundle has the records of the groups that share a node and are due in the same second, so that one put replaces them all:
//
//  1. Store.Fetch returns a record with its tag.
//  2. Store.Put joins the node's other puts to that bundle, and waits briefly for those that are expected (batch.go).
//  3. One of them reads the bundle, swaps each record whose tag is unchanged, and stores it with If-Match.
//
// So each record behaves as an object of its own would: of rivals that replace one version, only one wins.
// A record that grows too large moves to an object of its own, for good. See journal/rule-bundles.md.
package bundle

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"pail/internal/base/wire"
	"pail/internal/rules/memory"
	"pail/internal/store/bucket"
)

const (
	bundlesFolder = Folder + "bundle-"
	// Count is a multiple of 60, so that a bundle's groups have the same second of the minute. It is a part of the stored format.
	Count = 16 * 60
	// A record that would pass one of these moves to an object of its own, for good.
	MaxRecordBytes = 256 << 10
	maxBundleBytes = memory.LeastForPass
	// bundleTries is how often a node tries to replace a bundle while others change it.
	bundleTries = 8
	// bundledTag begins the tag of a record in a bundle. Any other's tag is its object's ETag.
	bundledTag = "bundled:"
)

var (
	bundleFormat = wire.Format{Magic: "PAILRULB", Version: 1}
	// errApart says that a record is unchanged in its bundle, and that the next must be an object of its own.
	errApart = errors.New("the record has left its bundle")
)

// NumberOf returns the bundle of the group that has an id.
func NumberOf(id [16]byte) uint64 { return xxh3.Hash(id[:]) % Count }

// Key returns the key of the object that holds a bundle.
func Key(number uint64) string { return fmt.Sprintf("%s%03d", bundlesFolder, number) }

// IsBundle reports whether a key in Folder is that of a bundle, and not of one record.
func IsBundle(key string) bool { return strings.HasPrefix(key, bundlesFolder) }

// Check returns what is wrong with the bytes of a bundle.
func Check(data []byte) error {
	_, err := decodeBundle(data)
	return err
}

// bundle has its entries by the key that each record would have alone.
type bundle map[string]entry

type entry struct {
	record []byte
	// apart says that the entry never changes again, and counts only while the record has no object of its own.
	apart bool
}

func (e entry) tag() string {
	if len(e.record) == 0 {
		return ""
	}
	return fmt.Sprintf("%s%x", bundledTag, sha256.Sum256(e.record))
}

func HasOwnObject(tag string) bool { return tag != "" && !strings.HasPrefix(tag, bundledTag) }

func (b bundle) encode() []byte {
	return bundleFormat.Seal(func(w *wire.Writer) {
		wire.WriteList(w, slices.Sorted(maps.Keys(b)), func(key string, w *wire.Writer) {
			w.Text(key)
			w.Bytes(b[key].record)
			w.Bool(b[key].apart)
		})
	})
}

// decodeBundle returns an empty one with any error.
func decodeBundle(data []byte) (bundle, error) {
	b := bundle{}
	err := bundleFormat.Open(data, func(r *wire.Reader) {
		for range r.Count() {
			key := r.Text()
			b[key] = entry{record: r.Bytes(), apart: r.Bool()}
		}
	})
	if err != nil {
		clear(b)
	}
	return b, err
}

// swap asks for a record to be replaced, if it has some tag.
type swap struct {
	key, tag string
	record   []byte
}

// apply makes a swap, or returns bucket.ErrConflict or errApart.
func (b bundle) apply(s swap) error {
	old, size := b[s.key], len(s.record)
	for key, e := range b {
		if key != s.key {
			size += len(e.record)
		}
	}
	switch {
	case slices.Equal(old.record, s.record): // an attempt has landed, and its reply was lost
		return nil
	case old.tag() != s.tag:
		return bucket.ErrConflict
	case old.apart || len(s.record) > MaxRecordBytes || size > maxBundleBytes:
		b[s.key] = entry{record: old.record, apart: true}
		return errApart
	}
	b[s.key] = entry{record: s.record}
	return nil
}
