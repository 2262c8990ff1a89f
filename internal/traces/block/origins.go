package block

import (
	"bytes"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"pail/internal/signal/pack"
	"pail/internal/traces/span"
)

// Any number of spans may share one origin in a request. If rows were in order of
// trace alone, every part of a block's directory could need every origin again, and
// a few megabytes of requests would become gigabytes. So the rows of a heavy origin
// form a cluster, and lie together. Origins that share a resource lie side by side,
// and the directory has that resource once.
const heavyOriginBytes = 4 << 10

func isHeavy(o *span.Origin) bool { return len(o.RawResource)+len(o.RawScope) > heavyOriginBytes }

// clusterer finds the clusters of rows. It remembers the last, whose bytes must not change.
type clusterer struct{ resource, scope lastHash }

// of returns zero unless o is heavy. The high half is of the resource.
func (c *clusterer) of(o *span.Origin, t *tenant) uint64 {
	if !isHeavy(o) {
		return 0
	}
	return c.resource.of(o.RawResource, t.seed)<<32 | c.scope.of(o.RawScope, t.seed)>>32
}

// lastHash is a hash that costs nothing for the same slice as before.
type lastHash struct {
	data       []byte
	seed, hash uint64
}

func (h *lastHash) of(data []byte, seed uint64) uint64 {
	if h.hash == 0 || h.seed != seed || !bytes.Equal(h.data, data) {
		h.hash = xxh3.HashSeed(data, seed)
	}
	h.data = data
	h.seed = seed
	return h.hash
}

// referenceTag begins what stands for the resource of a heavy origin: the place of
// an item that has it, in the same list. No protobuf begins so.
const referenceTag = 0

// originWriter gathers one part of the directory of origins.
type originWriter struct {
	directoryWriter
	resource, reference []byte // of the last heavy origin
	// The last origin, which the next row of a trace often has too.
	last lastOrigin
}

type lastOrigin struct {
	resource, scope []byte
	place           int32
	known           bool
}

// place returns that of o in its service's list. The bytes of its resource and scope must not change.
func (w *originWriter) place(o *span.Origin) int32 {
	if !w.isLast(o) {
		w.last = lastOrigin{o.RawResource, o.RawScope, w.lookUp(o), true}
	}
	return w.last.place
}

func (w *originWriter) isLast(o *span.Origin) bool {
	return w.last.known && bytes.Equal(w.last.resource, o.RawResource) && bytes.Equal(w.last.scope, o.RawScope)
}

func (w *originWriter) lookUp(o *span.Origin) int32 {
	if !isHeavy(o) {
		return w.add(o.Service, o.RawResource, o.RawScope)
	}
	if w.reference == nil || !bytes.Equal(w.resource, o.RawResource) {
		w.reference = binary.AppendUvarint([]byte{referenceTag}, uint64(w.add(o.Service, o.RawResource, nil)))
	}
	w.resource = o.RawResource
	return w.add(o.Service, w.reference, o.RawScope)
}

func (w *originWriter) take(level pack.Level) []byte {
	w.resource = nil
	w.reference = nil
	w.last = lastOrigin{}
	return w.directoryWriter.take(level)
}

// origin undoes originWriter.place. It reports whether there is such a place.
func (d *Directory) origin(service []byte, place int64) (resource, scope []byte, ok bool) {
	first, end := d.List(service)
	if uint64(place) >= uint64(end-first) {
		return nil, nil, false
	}
	resource, scope = d.Item(first + int(place))
	if len(resource) == 0 || resource[0] != referenceTag {
		return resource, scope, true
	}
	shared, n := binary.Uvarint(resource[1:])
	if n <= 0 || shared >= uint64(end-first) {
		return nil, nil, false
	}
	resource, _ = d.Item(first + int(shared))
	return resource, scope, true
}
