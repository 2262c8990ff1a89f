package block

import (
	"context"
	"encoding/base64"
	"sync"

	"pail/internal/base/wire"
	"pail/internal/columns"
	"pail/internal/metrics/series"
	"pail/internal/signal"
	"pail/internal/signal/pack"
)

// A row group is the least that a scan decodes. It ends at a number of rows, or at groupBytes.
// One of several tenants ends at signal.MaxSharedBytes, which the points of its last row may pass.
const (
	// A rule whose range is not cached decodes a group of each of the last dozen flushes, so those are small.
	flushedGroupRows = 2048
	mergedGroupRows  = 8192
	groupBytes       = 2 << 20
)

type vectors [columnCount]columns.Vector

var vectorPool = sync.Pool{New: func() any { return new(vectors) }}

func newVectors() *vectors { return vectorPool.Get().(*vectors) }

func (v *vectors) release() {
	for i := range v {
		v[i].Reset()
	}
	vectorPool.Put(v)
}

// encodedGroup is a row group that is ready to be written.
type encodedGroup struct {
	columns.Encoded
	extent   extent
	contents signal.Contents
	sieve    columns.Sieve
}

// rowGroup is a row group that is being filled.
type rowGroup struct {
	rows   *vectors
	bytes  int // with every row's family counted in full
	extent extent
	tally  tally

	tenant, name, job dictionary
}

// dictionary fills a column whose text seldom changes from one row to the next.
type dictionary struct {
	distinct columns.Interner
	entry    int32
}

func (d *dictionary) change(v *columns.Vector, text string) {
	d.entry = d.distinct.Add([]byte(text))
	if int(d.entry) == v.Strings.Len() {
		v.AppendText(text)
	}
}

func (d *dictionary) repeat(v *columns.Vector) { v.Index = append(v.Index, d.entry) }

func (g *rowGroup) add(f *series.Family, key uint64, set []byte, points series.Points, codec *series.Codec) {
	rows := g.rows
	if g.bytes == 0 {
		g.extent.first = *f
	}
	if g.bytes == 0 || *f != g.extent.last {
		g.extent.last = *f
		g.tenant.change(&rows[tenantColumn], f.Tenant)
		g.name.change(&rows[nameColumn], f.Name)
		g.job.change(&rows[jobColumn], f.Job)
	}
	encoded := codec.Encode(points)
	minTime, maxTime := points.Span()
	g.tenant.repeat(&rows[tenantColumn])
	rows[streamColumn].AppendInt(int64(f.Stream))
	g.name.repeat(&rows[nameColumn])
	g.job.repeat(&rows[jobColumn])
	rows[labelsColumn].AppendBytes(set)
	rows[minTimeColumn].AppendInt(minTime)
	rows[maxTimeColumn].AppendInt(maxTime)
	rows[pointsColumn].AppendInt(int64(points.Len()))
	rows[timesColumn].AppendBytes(encoded.Times)
	rows[valuesColumn].AppendBytes(encoded.Values)
	g.bytes += len(f.Tenant) + len(f.Name) + len(f.Job) + len(set) + len(encoded.Times) + len(encoded.Values)
	g.tally.add(f.Tenant, key, minTime, maxTime, points.Len())
}

// grouper makes row groups of series, which come in the order of rows. It ends with release.
type grouper struct {
	maxRows int
	level   pack.Level
	encoder *columns.Encoder
	emit    func(context.Context, encodedGroup) error
	// noteRow, unless it is nil, sees each row before its group is emitted.
	noteRow func(f *series.Family, set []byte, times seen)

	open  rowGroup
	codec series.Codec
}

func (g *grouper) release() {
	g.encoder.Release()
	if g.open.rows != nil {
		g.open.rows.release()
	}
	g.open = rowGroup{}
}

// add takes normal points, if any, of a series.
func (g *grouper) add(ctx context.Context, f *series.Family, key uint64, set []byte, points series.Points) error {
	for points.Len() > 0 {
		if g.open.bytes+len(f.Name)+len(f.Job)+len(set) > signal.MaxSharedBytes && f.Tenant != g.open.extent.first.Tenant {
			if err := g.endGroup(ctx); err != nil {
				return err
			}
		}
		if g.open.rows == nil {
			g.open.rows = newVectors()
		}
		row := points.Cut()
		g.open.add(f, key, set, row, &g.codec)
		if g.noteRow != nil {
			first, last := row.Span()
			g.noteRow(f, set, seen{first, last})
		}
		if g.open.rows[streamColumn].Len() < g.maxRows && g.open.bytes < groupBytes {
			continue
		}
		if err := g.endGroup(ctx); err != nil {
			return err
		}
	}
	return nil
}

// endGroup emits the open row group, if there is one.
func (g *grouper) endGroup(ctx context.Context) error {
	group := g.open
	if group.bytes == 0 {
		return nil
	}
	g.open = rowGroup{rows: group.rows}
	sieve := termsOf(&group.rows[labelsColumn]).Take()
	encoded, err := g.encoder.Encode(ctx, schema, g.level, group.rows[:])
	if err != nil {
		return err
	}
	return g.emit(ctx, encodedGroup{encoded, group.extent.shortened(), group.tally.contents, sieve})
}

// writer writes row groups, in their order, as blocks: none if there are no groups, and
// another after each finish and whenever a footer is full.
type writer struct {
	sink  signal.BlockSink
	level pack.Level
	// life is the context of the blocks, which outlast the goroutines that write to them.
	life  context.Context
	sizes *Sizes

	out      signal.BlockWriter
	file     *columns.Writer
	index    wire.Writer // the extents of the groups
	head     headWriter
	heads    wire.Writer // where those are that have been written
	groups   int
	contents signal.Contents
}

func newWriter(ctx context.Context, sink signal.BlockSink, level pack.Level) *writer {
	return &writer{sink: sink, level: level, life: ctx, sizes: sizesIn(ctx)}
}

// begin opens a block, unless one is open.
func (w *writer) begin() {
	if w.file == nil {
		w.out = w.sink.NewBlock(w.life)
		w.file = columns.NewWriter(w.out, schema, w.level)
		w.file.SheetBytes = w.sizes.SheetBytes
	}
}

func (w *writer) write(g encodedGroup) error {
	w.begin()
	g.extent.write(&w.index)
	w.groups++
	w.file.AddSieve(g.extent.first.Tenant, g.sieve)
	w.contents.Include(g.contents)
	if err := w.file.Append(g.Encoded); err != nil {
		return err
	}
	if w.footerBytes() >= w.sizes.FooterBytes {
		return w.finish()
	}
	return nil
}

func (w *writer) footerBytes() int64 {
	return w.file.FooterBytes() + int64(base64.StdEncoding.EncodedLen(len(w.index.B)+len(w.heads.B)))
}

// finish ends the open block, if there is one.
func (w *writer) finish() error {
	if w.file == nil {
		return nil
	}
	index := indexFormat.Seal(func(out *wire.Writer) {
		out.Count(w.groups)
		out.B = append(out.B, w.index.B...)
	})
	metadata := map[string]string{indexKey: base64.StdEncoding.EncodeToString(index)}
	if w.endHead(); len(w.heads.B) > 0 {
		metadata[headsKey] = base64.StdEncoding.EncodeToString(w.heads.B)
	}
	if err := w.file.Close(metadata); err != nil {
		return err
	}
	err := w.out.Finish(w.contents)
	*w = *newWriter(w.life, w.sink, w.level)
	return err
}
