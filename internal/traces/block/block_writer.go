package block

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"pail/internal/base/keys"
	"pail/internal/base/wire"
	"pail/internal/columns"
	"pail/internal/signal"
	"pail/internal/signal/pack"
	"pail/internal/traces/cards"
	"pail/internal/traces/span"
	"pail/internal/traces/traceql"
)

const (
	// A span is compressed once, by its flush, and merges copy it as it is.
	level = pack.Sorted
	// A row group is the least that a query reads. Larger ones compress better.
	GroupRows     = 24 << 10
	MinGroupBytes = 1 << 20
	maxGroupBytes = 16 << 20
	// partFooterBytes is what a part of a directory adds to the manifest, at most, and groupFooterBytes what a row group does.
	partFooterBytes  = 80
	groupFooterBytes = 20

	// A wrong "maybe" from a block's index of traces costs its footer and a row group, so it must be rare.
	TraceRarity    = 12
	termFilterBits = 10

	maxParentRowsBack = 255
)

// row is a span with its place in a block.
type row struct {
	tenant  *tenant
	cluster uint64
	key     uint64
	*span.Span
}

type tenant struct {
	name []byte
	seed uint64
	set  signal.TenantSet
}

func (t Builder) newTenant(name string) *tenant {
	return &tenant{[]byte(name), t.Hasher.Seed(name), signal.TenantOf(name)}
}

func (r *row) contents() signal.Contents {
	return signal.Contents{Keys: keys.One(r.key), MinTime: r.StartMillis(), MaxTime: r.StartMillis(), Rows: 1, Tenants: r.tenant.set}
}

// compareRows gives the order of a block. Equal rows are the same span.
func compareRows(a, b *row) int {
	if c := cmp.Or(bytes.Compare(a.tenant.name, b.tenant.name), cmp.Compare(a.cluster, b.cluster), cmp.Compare(a.Minute(), b.Minute()), cmp.Compare(a.key, b.key)); c != 0 {
		return c
	}
	if a.Trace != b.Trace {
		return bytes.Compare(a.Trace[:], b.Trace[:])
	}
	return span.Compare(a.Span, b.Span)
}

// blockWriter takes distinct rows in order. It holds two row groups, and the indexes.
type blockWriter struct {
	out        signal.BlockWriter
	file       *columns.Writer
	pipeline   columns.Pipeline
	spare      []columns.Vector // in the pipeline, or empty
	groupRows  int
	shredder   *shredder
	identifier span.Identifier
	manifest   manifest
	contents   signal.Contents
	operations directoryWriter
	// named has the last row group of each service, operation and kind in the open part of that, by a keyed hash.
	named      map[uint64]int
	origins    originWriter
	partTenant *tenant // of the first row of the directories' open parts
	owner      []byte
	groups     int // written so far
	termIndex  wire.Writer
	traces     []uint64 // entries for the index of traces
	digest     *digest  // to be carried, or nil
	groupBytes int
	unsorted   bool // from the open row group on

	// The open row group.
	vectors []columns.Vector
	group   signal.Contents
	first   *tenant
	size    int // of its rows, and of the origins that they brought
	longest time.Duration
	terms   columns.Terms
	tags    *tagGatherer
	// Of the last row's origin.
	place    int32
	ofOrigin uint64
}

func newBlockWriter(out signal.BlockWriter, attributes []attribute, groupBytes int) *blockWriter {
	all := slices.Clone(Schema)
	for _, a := range attributes {
		all = append(all, a.column())
	}
	all = append(all, HashColumn)
	file := columns.NewWriter(out, all, level)
	file.SheetBytes = groupBytes / 4
	return &blockWriter{
		out: out, file: file, groupBytes: groupBytes, shredder: newShredder(attributes),
		manifest: manifest{Version: blockVersion, Uses: make([]int64, len(attributes))},
		vectors:  make([]columns.Vector, len(all)), spare: make([]columns.Vector, len(all)),
		terms: columns.Terms{Most: math.MaxInt, Bits: termFilterBits}, named: map[uint64]int{}, tags: newTagGatherer(groupBytes),
	}
}

func (t *tenant) is(o *tenant) bool { return t == o || bytes.Equal(t.name, o.name) }

// weight returns what r adds to a row group, its origin aside, given the size of its attributes.
func (r *row) weight(attributes int) int {
	return r.SizeWith(attributes) + len(r.Service) + len(r.tenant.name)
}

// endsBefore reports whether the open row group must end before r.
func (w *blockWriter) endsBefore(r *row) bool {
	if w.group.Rows == 0 {
		return false
	}
	if w.size >= w.groupBytes || int(w.group.Rows) >= w.groupRows {
		return true
	}
	if r.tenant.is(w.first) {
		return false
	}
	attributes, _ := span.SizeOfPairs(r.Attributes)
	return w.size+r.weight(attributes) > signal.MaxSharedBytes
}

// beginGroup also ends the parts of the directories that are large, or that began with another tenant.
func (w *blockWriter) beginGroup(t *tenant) {
	if w.partTenant != nil && t.is(w.partTenant) {
		w.writeDirectories(min(partBytes, w.groupBytes))
	} else {
		w.writeDirectories(1)
	}
	w.first = t
	w.partTenant = t
}

// full reports whether the block must end, between two row groups.
func (w *blockWriter) full(indexBytes int) bool {
	parts := len(w.manifest.Operations) + len(w.manifest.Origins)
	footer := w.file.FooterBytes() + int64(partFooterBytes*parts+groupFooterBytes*w.groups)
	return footer >= signal.MaxFooterBytes || 8*len(w.traces)+len(w.termIndex.B) >= indexBytes
}

func (w *blockWriter) add(r *row) {
	if w.group.Rows == 0 {
		w.beginGroup(r.tenant)
	}
	origins := w.origins.size()
	v := w.vectors
	v[TenantColumn].AppendBytes(r.tenant.name)
	v[TraceColumn].AppendBytes(r.Trace[:])
	v[ServiceColumn].AppendBytes(r.Service)
	v[NameColumn].AppendBytes(r.Name)
	v[StartColumn].AppendInt(int64(r.Start))
	v[DurationColumn].AppendInt(int64(r.End - r.Start))
	w.addParent(r.Parent)
	v[SpanColumn].AppendInt(int64(r.ID))
	v[KindColumn].AppendInt(int64(r.Kind))
	v[StatusColumn].AppendInt(int64(r.Status))
	v[statusMessageColumn].AppendBytes(r.StatusMessage)
	v[flagsColumn].AppendInt(int64(r.Flags))
	if w.group.Rows == 0 || !w.origins.isLast(&r.Origin) {
		w.place = w.origins.place(&r.Origin)
		w.ofOrigin = w.identifier.OfOrigin(0, r.Span)
		w.tags.addOrigin(r)
	}
	v[OriginColumn].AppendInt(int64(w.place))
	v[RestColumn].AppendBytes(r.Rest)
	attributes, ofPairs := w.shredder.shred(r.Attributes, v, int(w.group.Rows), &w.tags.terms, &w.identifier)
	hashes := &v[len(v)-1]
	hashes.AppendInt(int64(w.identifier.HashForSQL(r.Span, w.ofOrigin, ofPairs)))
	hashes.EndRow()

	w.addTrace(r.key)
	w.addNames(r)
	w.longest = max(w.longest, traceql.Between(r.Start, r.End))
	w.tags.addFields(r)
	w.group.Include(r.contents())
	w.size += r.weight(attributes) + w.origins.size() - origins
}

func (w *blockWriter) addTrace(key uint64) {
	if entry := cards.Entry(HashOf(key), w.groups); len(w.traces) == 0 || w.traces[len(w.traces)-1] != entry {
		w.traces = append(w.traces, entry)
	}
}

// addNames indexes the row's service and operation, if they are new to the group.
func (w *blockWriter) addNames(r *row) {
	names := xxh3.HashSeed(r.Name, xxh3.HashSeed(r.Service, r.tenant.seed)) + uint64(r.Kind)
	group, known := w.named[names]
	if known && group == w.groups {
		return
	}
	w.named[names] = w.groups
	if !known {
		w.owner = AppendOwner(w.owner[:0], r.tenant.name, r.Service)
		w.operations.add(w.owner, r.Name, span.KindName(r.Kind))
	}
	for _, term := range [...]uint64{TermOf(r.tenant.seed, nil, nil), TermOf(r.tenant.seed, r.Service, nil), TermOf(r.tenant.seed, r.Service, r.Name)} {
		w.terms.Add(term)
	}
}

func (w *blockWriter) addParent(parent uint64) {
	ids, back := w.vectors[SpanColumn].Ints, 0
	for n := 1; parent != 0 && back == 0 && n <= min(len(ids), maxParentRowsBack); n++ {
		if ids[len(ids)-n] == int64(parent) {
			back = n
		}
	}
	if parent != 0 && back == 0 {
		w.vectors[ParentColumn].AppendInt(int64(parent))
	}
	w.vectors[ParentColumn].EndRow()
	w.vectors[ParentBackColumn].AppendInt(int64(back))
}

func (w *blockWriter) endGroup(ctx context.Context) error {
	if w.group.Rows == 0 {
		return nil
	}
	for i := range w.manifest.Uses {
		skipTo(&w.vectors[FixedColumns+i], int(w.group.Rows))
		w.manifest.Uses[i] += int64(w.vectors[FixedColumns+i].Len())
	}
	heavy := w.size > w.groupBytes+w.groupBytes/8
	w.indexGroup(w.tags.endGroup().Take())
	if err := w.encodeGroup(ctx, heavy); err != nil {
		return fmt.Errorf("write a block of spans: %w", err)
	}
	return nil
}

// encodeGroup hands the vectors to the pipeline, and takes empty ones. A group that ended with
// a large span is heavy, and no other is filled while it is encoded.
func (w *blockWriter) encodeGroup(ctx context.Context, heavy bool) error {
	full := w.vectors
	var g columns.Encoded
	encode := func(ctx context.Context, e *columns.Encoder) (err error) {
		g, err = e.Encode(ctx, w.file.Columns(), level, full)
		shrink(full, int64(w.groupBytes))
		return err
	}
	if err := w.pipeline.Add(ctx, encode, func() error { return w.file.Append(g) }); err != nil {
		return err
	}
	if heavy {
		return w.pipeline.Drain(ctx)
	}
	w.vectors = w.spare
	w.spare = full
	return nil
}

// indexGroup ends the open row group in all but the file.
func (w *blockWriter) indexGroup(tags columns.Sieve) {
	w.file.AddSieve(string(w.first.name), tags)
	f := GroupFilter{w.group.Keys, w.group.MinTime, w.group.MaxTime, columns.Bloom(w.terms.Take())}
	f.write(&w.termIndex)
	w.manifest.Longest = append(w.manifest.Longest, w.longest)
	w.longest = 0
	w.contents.Include(w.group)
	w.group = signal.Contents{}
	w.size = 0
	w.groups++
	if w.unsorted {
		w.manifest.Copied++
	}
}

func (w *blockWriter) writeRaw(b []byte) signal.Span {
	span, _ := w.file.WriteRaw(b) // the file returns the error again at its next use
	return span
}

// writeDirectories ends the part of each directory that has at least some bytes.
func (w *blockWriter) writeDirectories(least int) {
	if size := w.operations.size(); size >= least {
		w.manifest.Operations = append(w.manifest.Operations, Part{w.writeRaw(w.operations.take(level)), w.groups, int64(size)})
		clear(w.named)
	}
	if size := w.origins.size(); size >= least {
		w.manifest.Origins = append(w.manifest.Origins, Part{w.writeRaw(w.origins.take(level)), w.groups, int64(size)})
	}
}

// A row group takes over a kilobyte of the footer, so a block never has more of them than cards have places.
const _ = uint(cards.MaxPlaces - signal.MaxFooterBytes/64)

func (w *blockWriter) finish(ctx context.Context) error {
	defer w.pipeline.Stop(ctx)
	if err := w.endGroup(ctx); err != nil {
		return err
	}
	if err := w.pipeline.Drain(ctx); err != nil {
		return fmt.Errorf("write a block of spans: %w", err)
	}
	var n note
	if d := w.digest; d != nil {
		w.writeRaw(d.roster.B)
		n.Digest, n.Covers, n.rosterChecksum = Deck{d.deck, w.writeRaw(d.data).Offset}, len(d.roster.B)/8, wire.Checksum(d.roster.B)
	}
	w.writeDirectories(1)
	w.manifest.Terms = w.writeRaw(w.termIndex.B)
	own, data := cards.Build(w.traces, w.groups, TraceRarity)
	n.Own = Deck{own, w.writeRaw(data).Offset}
	w.contents.Note = n.encode()
	manifest, err := json.Marshal(w.manifest)
	if err == nil {
		err = w.file.Close(map[string]string{manifestKey: string(manifest)})
	}
	if err != nil {
		return fmt.Errorf("write a block of spans: %w", err)
	}
	return w.out.Finish(w.contents)
}
