package block

import (
	"context"
	"encoding/base64"
	"slices"

	"pail/internal/base/keys"
	"pail/internal/columns"
	"pail/internal/logs/grams"
	"pail/internal/logs/group"
	"pail/internal/logs/logql"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/signal/pack"
)

// filterBytes returns how much of one kind of filter is written together. A search for an id makes two requests for so much.
func filterBytes(ctx context.Context) int {
	return int(min(max(sched.From(ctx).TaskBytes()/64, 4<<20), 8<<20))
}

// heavyBytes is the size of a row group that ends with a large group. No other is filled while it is encoded.
const heavyBytes = maxRawBytes + maxRawBytes/8

// writer writes groups, given in order, as one block.
type writer struct {
	out      signal.BlockWriter
	file     *columns.Writer
	pipeline columns.Pipeline
	contents signal.Contents
	index    directory
	section  sectionWriter
	origins  originsWriter
	unknown  int64          // see signal.Arrivals
	columns  map[string]int // by name of metadata
	// instances numbers those of the last stream, by their values.
	instances map[string]int
	// unwritten holds the filters of the last row groups, whose spans in the index
	// count from its start.
	unwritten [filterKinds]struct {
		bytes []byte
		count int
	}
	filterBytes int
	sizes       Sizes
	level       pack.Level
	parses      bool // see Output
	unsorted    bool // is said of the open row group
	rowGroups   int  // that have ended, though some may be in the pipeline
	// footerBytes is about what the footer would take if the block ended now, and
	// sectionsBytes is the part that describes the sections.
	footerBytes, sectionsBytes int64
	recentNames                [256]namedColumn
	*buffers
	// openGroup is being filled, and spare is in the pipeline or empty.
	*openGroup
	spare *openGroup
}

// buffers is the memory that one writer leaves to the next.
type buffers struct {
	groups  [2]openGroup
	text    []byte
	repeats repeatFinder
	places  []place // by the numbers of repeats
	// Only the pipeline uses these.
	grams     grams.Builder
	clusterer clusterer
	seconds   secondsWriter
	twins     twinFinder
	fields    fieldsWriter
}

// openGroup holds a row group while it is filled and encoded.
type openGroup struct {
	vectors     []columns.Vector
	rows, size  int
	pairs       pairCounts
	shared      columns.Interner
	sharedTerms columns.Strings // the values for the id filter that the entries of shared have
	sharedNames columns.Interner
	traits      traits
}

// rowGroup is one that is ready to be written.
type rowGroup struct {
	columns.Encoded
	filters   [filterKinds][]byte
	pairBytes int64
	traits    traits
}

// namedColumn remembers a lookup: rows mostly have the same few names.
type namedColumn struct {
	name   []byte
	column int
}

var bufferPool pack.Pool[buffers]

func newWriter(out signal.BlockWriter) *writer {
	w := &writer{out: out, file: columns.NewWriter(out, schema, pack.Fast), columns: map[string]int{}, buffers: bufferPool.Take()}
	for i := range w.groups {
		w.groups[i].vectors = slices.Grow(w.groups[i].vectors[:0], maxColumns)
	}
	w.openGroup = &w.groups[0]
	w.spare = &w.groups[1]
	w.vectors = w.vectors[:len(schema)]
	for i := firstMetadata; i < len(schema); i++ {
		w.columns[schema[i].Name[len(metadataPrefix):]] = i
	}
	return w
}

func (w *writer) add(ctx context.Context, stream *Stream, h *group.Header, origins Origins, rows *logql.Batch) error {
	isNew, err := w.beginStream(ctx, stream, rows)
	if err != nil {
		return err
	}
	if w.rowGroupIsFull(stream, isNew, rows) {
		if err := w.endRowGroup(ctx); err != nil {
			return err
		}
	}
	if err := w.addInstance(h, rows.Shared); err != nil {
		return err
	}
	r := w.currentRun(isNew, h.MinTime)
	r.end, r.minTime, r.maxTime = w.rows+h.Rows, min(r.minTime, h.MinTime), max(r.maxTime, h.MaxTime)
	w.contents.Include(contentsOf(stream, h))
	w.addConstants(h.ID, rows)
	w.addRows(rows)
	if h.IsShipped() {
		w.traits |= shipped
	}
	w.origins.open.add(origins)
	return nil
}

// beginStream makes stream the last of a section that has room, and reports whether it was not.
func (w *writer) beginStream(ctx context.Context, stream *Stream, rows *logql.Batch) (isNew bool, err error) {
	if w.origins.bytes >= sheetBytes && w.lastStream().Stream != *stream {
		if err := w.origins.write(w.file); err != nil {
			return false, err
		}
	}
	if w.sectionIsFull(stream, rows) {
		if err := w.endSection(ctx); err != nil {
			return false, err
		}
	}
	isNew = len(w.section.streams) == 0 || w.lastStream().Stream != *stream
	if isNew {
		w.section.streams = append(w.section.streams, newIndexedStream(*stream))
		w.section.memory += streamMemory(stream)
	}
	return isNew, nil
}

func (w *writer) lastStream() *indexedStream { return &w.section.streams[len(w.section.streams)-1] }

// endSection writes the section, which is not the last.
func (w *writer) endSection(ctx context.Context) error {
	if err := w.endRowGroup(ctx); err != nil {
		return err
	}
	s, stored, err := w.finishSection()
	if err != nil {
		return err
	}
	s.span, err = w.file.WriteRaw(stored)
	w.index.sections = append(w.index.sections, s)
	const numbersBytes = 56
	w.sectionsBytes += int64(numbersBytes + len(s.first.Tenant) + len(s.last.Tenant))
	w.measureFooter()
	return err
}

// finishSection is sectionWriter.finish, and writes the section's sieve.
func (w *writer) finishSection() (Section, []byte, error) {
	w.file.AddSieve(w.section.streams[0].Tenant, termsOf(w.section.streams).Take())
	return w.section.finish()
}

// measureFooter leaves out the last section, which a block may add to its bound.
func (w *writer) measureFooter() {
	const rowGroupBytes = 33 + 16 // in the directory, and in the index of origins
	directory := w.sectionsBytes + int64(rowGroupBytes*w.rowGroups)
	w.footerBytes = w.file.FooterBytes() + int64(base64.StdEncoding.EncodedLen(int(directory)))
}

func contentsOf(stream *Stream, h *group.Header) signal.Contents {
	return signal.Contents{
		Keys: keys.One(h.Key), Tenants: signal.TenantOf(stream.Tenant), Rows: int64(h.Rows),
		MinTime: group.Millis(h.MinTime), MaxTime: group.Millis(h.MaxTime),
	}
}

// currentRun returns the last stream's run in this row group, which it may begin.
func (w *writer) currentRun(isNew bool, minTime int64) *run {
	s := w.lastStream()
	if isNew || w.rows == 0 {
		s.runs = append(s.runs, run{rowGroup: w.rowGroups, first: w.rows, minTime: minTime})
		w.section.memory += runMemory
		if tenants := &w.vectors[tenantColumn]; w.rows == 0 || string(tenants.Bytes(w.rows-1)) != s.Tenant {
			tenants.AppendText(s.Tenant)
		}
		w.text = appendObject(w.text[:0], s.commonPairs())
		w.vectors[streamColumn].AppendBytes(w.text)
		w.size += len(w.text)
	}
	return &s.runs[len(s.runs)-1]
}

// endRowGroup hands the open row group to the pipeline, if it has rows.
func (w *writer) endRowGroup(ctx context.Context) error {
	if w.rows == 0 {
		return nil
	}
	if w.unsorted {
		w.index.unsorted = append(w.index.unsorted, w.rowGroups)
	}
	w.origins.endRowGroup(w.origins.open.finish())
	full := w.openGroup
	heavy := w.size+w.pairs.held() > heavyBytes
	all := w.file.Columns()
	var g rowGroup
	encode := func(ctx context.Context, e *columns.Encoder) (err error) {
		g, err = w.encode(ctx, e, w.level, w.parses, full, all)
		return err
	}
	if err := w.pipeline.Add(ctx, encode, func() error { return w.writeRowGroup(g) }); err != nil {
		return err
	}
	w.rowGroups++
	if heavy {
		return w.pipeline.Drain(ctx)
	}
	w.openGroup = w.spare
	w.spare = full
	w.vectors = w.vectors[:len(all)]
	return nil
}

// encode empties full.
func (b *buffers) encode(ctx context.Context, e *columns.Encoder, level pack.Level, parses bool, full *openGroup, all []columns.Column) (g rowGroup, err error) {
	b.endColumns(full, all)
	shared := &full.vectors[sharedColumn].Strings
	shared.Data = append(shared.Data, full.shared.Data...)
	shared.Offsets = append(shared.Offsets, full.shared.Offsets...)
	full.shared.Reset()
	seconds := b.seconds.encode(full, all) // while the rows are nearly in order
	if full.traits&shipped != 0 && !b.twins.any(full.vectors) {
		full.traits |= single
	}
	b.clusterer.cluster(full.vectors)
	if err := sched.Yield(ctx); err != nil {
		return g, err
	}
	g.filters = b.makeFilters(full, all)
	g.filters[secondsKind] = seconds
	if lines := &full.vectors[lineColumn].Strings; parses {
		if g.filters[fieldsKind], err = b.fields.encode(ctx, lines, shared.Data); err != nil {
			return g, err
		}
	} else if hasJSON(lines) {
		g.filters[fieldsKind] = fieldsDue
	}
	g.traits = full.traits | traitsOf(full.vectors[lineColumn].Strings.Data)
	full.traits = 0
	g.pairBytes = full.pairs.bytes()
	full.rows = 0
	full.size = 0
	full.pairs = pairCounts{}
	full.sharedTerms.Reset()
	full.sharedNames.Reset()
	g.Encoded, err = e.Encode(ctx, all, level, full.vectors)
	shrink(full.vectors)
	return g, err
}

// endColumns gives all rows to the columns of metadata.
func (b *buffers) endColumns(full *openGroup, all []columns.Column) {
	endRows(&full.vectors[otherNamesColumn], full.rows)
	endRows(&full.vectors[otherValuesColumn], full.rows)
	for i := firstMetadata; i < len(all); i++ {
		b.clusterer.dropRepeats(&full.vectors[i], full.rows)
	}
}

func (w *writer) writeRowGroup(g rowGroup) error {
	for kind, filter := range g.filters {
		u := &w.unwritten[kind]
		w.index.filters[kind] = append(w.index.filters[kind], signal.Span{Offset: int64(len(u.bytes)), Length: int64(len(filter))})
		u.bytes = append(u.bytes, filter...)
		u.count++
	}
	w.index.traits = append(w.index.traits, '0'|byte(g.traits))
	w.index.pairBytes = append(w.index.pairBytes, g.pairBytes)
	if err := w.file.Append(g.Encoded); err != nil {
		return err
	}
	w.measureFooter()
	return w.writeFilters(w.filterBytes)
}

// writeFilters writes each kind of filter of which there are enough bytes.
func (w *writer) writeFilters(enough int) error {
	for kind, spans := range w.index.filters {
		if u := &w.unwritten[kind]; len(u.bytes) >= enough {
			stored := u.bytes
			if kind == idFilter && u.count > 0 {
				stored = slicedSheetsOf(spans[len(spans)-u.count:])[0].sliced.Slice(u.bytes)
			}
			written, err := w.file.WriteRaw(stored)
			if err != nil {
				return err
			}
			for i := len(spans) - u.count; i < len(spans); i++ {
				spans[i].Offset += written.Offset
			}
			u.bytes, u.count = u.bytes[:0], 0
		}
	}
	return nil
}

// endLastSection puts it in the footer, unless other tenants would then fetch and hold much that is not theirs.
func (w *writer) endLastSection() error {
	s, stored, err := w.finishSection()
	if err != nil {
		return err
	}
	if w.contents.Tenants != signal.TenantOf(s.first.Tenant) && len(stored) > signal.MaxSharedBytes {
		s.span, err = w.file.WriteRaw(stored)
	} else {
		w.index.last = stored
	}
	w.index.sections = append(w.index.sections, s)
	return err
}

// finish completes the block, which must have a group.
func (w *writer) finish(ctx context.Context) error {
	defer w.pipeline.Stop(ctx)
	if err := w.endRowGroup(ctx); err != nil {
		return err
	}
	if err := w.pipeline.Drain(ctx); err != nil {
		return err
	}
	bufferPool.Put(w.buffers)
	w.buffers = nil
	w.openGroup = nil
	w.spare = nil
	if err := w.origins.write(w.file); err != nil {
		return err
	}
	if err := w.writeFilters(0); err != nil {
		return err
	}
	if err := w.endLastSection(); err != nil {
		return err
	}
	metadata := map[string]string{indexName: w.index.encode(), originsName: w.origins.index.encode(), traitsName: string(w.index.traits)}
	if err := w.file.Close(metadata); err != nil {
		return err
	}
	arrivals := signal.Arrivals{Unknown: w.unknown}
	for _, epochs := range w.origins.index.epochs {
		arrivals.Epochs = arrivals.Hull(epochs)
	}
	w.contents.Note = arrivals.Note()
	return w.out.Finish(w.contents)
}
