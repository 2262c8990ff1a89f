package block

import (
	"context"
	"fmt"
	"slices"
	"sort"

	"google.golang.org/protobuf/encoding/protowire"

	"pail/internal/base/refusal"
	"pail/internal/base/wire"
	"pail/internal/columns"
	"pail/internal/signal"
	"pail/internal/signal/pack"
)

// A directory gives each of some owners a list of distinct items. A block has
// two: the operations of each tenant's service, and the origins of each service,
// which a row refers to by its place in the list. A directory is stored in parts,
// each for a run of row groups, so that writing one takes bounded memory.
const (
	// A part ends with the row group that takes it past partBytes. That adds
	// maxGroupBytes and a span at most, so no part comes near maxPartBytes.
	partBytes    = 4 << 20
	maxPartBytes = 256 << 20
	// The memory of an item and of an owner, besides their bytes.
	itemOverhead  = 32
	ownerOverhead = 64
)

// Part locates one part of a directory.
type Part struct {
	signal.Span
	Groups int   // it serves the groups below this that no earlier part does
	Memory int64 // that it takes once decoded, at most
}

// partsCover reports whether some parts serve each of so many row groups.
func partsCover(parts []Part, groups int) bool {
	served := 0
	for _, p := range parts {
		if p.Groups <= served {
			return false
		}
		served = p.Groups
	}
	return served == groups && groups > 0
}

// directoryWriter gathers one part.
type directoryWriter struct {
	entries, owners columns.Interner
	places          []int32   // by entry
	lists           [][]int32 // of entries, by owner
	entry           wire.Writer
}

// add returns the place, in its owner's list, of the item that has these two fields.
func (d *directoryWriter) add(owner, first, second []byte) int32 {
	entry := d.number(owner, first, second)
	return d.places[entry]
}

// number is like add, but counts the items of all owners together.
func (d *directoryWriter) number(owner, first, second []byte) int32 {
	d.entry.B = d.entry.B[:0]
	d.entry.Bytes(owner)
	d.entry.Bytes(first)
	d.entry.Bytes(second)
	if held := d.entries.Data; cap(held)-len(held) < len(d.entry.B) && len(held) < partBytes {
		d.entries.Data = slices.Grow(held, len(held)) // append would copy them five times over
	}
	entry := d.entries.Add(d.entry.B)
	if int(entry) == len(d.places) {
		n := d.owners.Add(owner)
		if int(n) == len(d.lists) {
			d.lists = append(d.lists, nil)
		}
		d.places, d.lists[n] = append(d.places, int32(len(d.lists[n]))), append(d.lists[n], entry)
	}
	return entry
}

// size returns about how much memory d holds.
func (d *directoryWriter) size() int {
	return len(d.entries.Data) + len(d.owners.Data) + itemOverhead*len(d.places) + ownerOverhead*len(d.lists)
}

// take returns the stored form, and empties d.
func (d *directoryWriter) take(level pack.Level) []byte {
	w := wire.Writer{B: make([]byte, 0, len(d.entries.Data)+4*len(d.lists))}
	for n, list := range d.lists {
		start := len(w.B)
		w.Bytes(d.owners.At(n))
		ownerSize := len(w.B) - start
		w.Count(len(list))
		for _, entry := range list {
			w.B = append(w.B, d.entries.At(int(entry))[ownerSize:]...)
		}
	}
	var entries columns.Interner
	if d.size() <= 2*partBytes {
		entries = d.entries
		entries.Reset()
	}
	*d = directoryWriter{entries: entries}
	return level.Compress(nil, w.B)
}

// Directory is one part, decoded.
type Directory struct {
	Owners columns.Interner
	starts []int32         // of each owner's items, then the end of the last
	fields columns.Strings // two for each item
}

// List returns the numbers of an owner's items, from first up to end.
func (d *Directory) List(owner []byte) (first, end int) {
	if n := d.Owners.Find(owner); n >= 0 {
		return int(d.starts[n]), int(d.starts[n+1])
	}
	return 0, 0
}

func (d *Directory) Item(n int) (first, second []byte) {
	return d.fields.At(2 * n), d.fields.At(2*n + 1)
}

func decodeDirectory(packed []byte) (*Directory, error) {
	b, err := pack.Decompress(nil, packed, maxPartBytes)
	if err != nil {
		return nil, err
	}
	d, r := &Directory{starts: []int32{0}}, wire.NewReader(b)
	d.fields.Data = make([]byte, 0, len(b))
	for len(r.B) > 0 {
		d.Owners.Add(r.Bytes())
		for range 2 * r.Count() {
			d.fields.Append(r.Bytes())
		}
		d.starts = append(d.starts, int32(d.fields.Len()/2))
	}
	return d, r.Err()
}

// readDirectory goes round the block's memo.
func (b *Reader) readDirectory(ctx context.Context, p Part) (*Directory, error) {
	packed, err := b.Block.Read(ctx, p.Span)
	if err != nil {
		return nil, fmt.Errorf("read a directory of a block of spans: %w", err)
	}
	d, err := decodeDirectory(packed[0])
	if err != nil {
		return nil, refusal.Damaged.Errorf("decode a directory of a block of spans: %w", err)
	}
	return d, nil
}

// Directory borrows memory for the time that it takes to decode p, after which the cache answers for it.
func (b *Reader) Directory(ctx context.Context, p Part, borrow func(int64) error) (*Directory, error) {
	memo, err := b.Block.Memo(ctx, fmt.Sprint("directory at ", p.Offset), func(ctx context.Context) (any, int64, error) {
		if err := borrow(2 * p.Memory); err != nil {
			return nil, 0, err
		}
		defer func() { _ = borrow(-2 * p.Memory) }() // giving back cannot fail
		d, err := b.readDirectory(ctx, p)
		if err != nil {
			return nil, 0, err
		}
		return d, d.Owners.Size() + d.fields.Size() + int64(4*cap(d.starts)), nil
	})
	if err != nil {
		return nil, err
	}
	return memo.(*Directory), nil
}

// PartFor returns the part of a directory that serves a row group.
func PartFor(parts []Part, group int) Part {
	return parts[sort.Search(len(parts)-1, func(i int) bool { return parts[i].Groups > group })]
}

// AppendOwner appends what a service's operations are listed under.
func AppendOwner(b, tenant, service []byte) []byte {
	return append(protowire.AppendBytes(b, tenant), service...)
}
