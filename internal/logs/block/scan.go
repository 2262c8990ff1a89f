package block

import (
	"bytes"
	"context"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/base/round"
	"pail/internal/columns"
	"pail/internal/logs/group"
	"pail/internal/logs/logql"
	"pail/internal/sched"
)

// Fetched is a stretch in memory, still compressed.
type Fetched struct {
	*Stretch
	runs  []fetchedRun
	pages []columns.Pages
	// lean has the row groups whose pages lack the lines.
	lean []int
}

// fetchedRun has its hits if they are known. If not, its row group was read.
type fetchedRun struct {
	selected
	hits  []hit
	known bool
	// Once it has been compared with its rivals, only its doubts may have copies.
	compared bool
	doubts   []doubt
	keepAs   string        // see sortedName
	seconds  []secondsList // stand for its rows in place of hits, if there are any
	fields   *fields       // stand for the lines of its parsed rows, unless they are nil
}

// Open lists the runs of s that the query's window still wants. It reads no rows.
func (s *Stretch) Open(ctx context.Context) (f Fetched, err error) {
	index, err := s.file.Load(ctx, s.section)
	if err != nil {
		return f, err
	}
	f = Fetched{Stretch: s, runs: make([]fetchedRun, 0, len(s.picks))}
	for _, p := range s.picks {
		if r := (fetchedRun{selected: index.resolve(p)}); s.query.Window.Overlaps(r.minTime, r.maxTime) {
			r.hits, r.known = s.recall(r.run)
			f.runs = append(f.runs, r)
		}
	}
	return f, nil
}

// Read fetches the row groups of the runs whose hits are not known, unless it has. It must come before Scan or EachGroup.
func (f *Fetched) Read(ctx context.Context) error {
	if !f.query.testsFields() || !f.HasFields() {
		return f.readAll(ctx)
	}
	return round.Each(ctx, []func(context.Context) error{f.readAll, f.readFields}, 2, func(ctx context.Context, read func(context.Context) error) error {
		return read(ctx)
	})
}

func (f *Fetched) readAll(ctx context.Context) error {
	return f.readOnly(ctx, func(*fetchedRun) bool { return true })
}

// readOnly is Read for some of the runs.
func (f *Fetched) readOnly(ctx context.Context, wanted func(*fetchedRun) bool) error {
	var whole, lean []int
	for i := range f.runs {
		r := &f.runs[i]
		if r.known || !wanted(r) {
			continue
		}
		isRead, needsLines := pagesOf(f.pages, r.rowGroup) != nil, f.needsLines(r)
		if needsLines && (!isRead || slices.Contains(f.lean, r.rowGroup)) {
			whole = append(whole, r.rowGroup)
		} else if !isRead {
			lean = append(lean, r.rowGroup)
		}
	}
	isWhole := func(rowGroup int) bool { return slices.Contains(whole, rowGroup) }
	lean = slices.DeleteFunc(lean, isWhole)
	f.lean = append(slices.DeleteFunc(slices.Clone(f.lean), isWhole), lean...)
	if err := f.readColumns(ctx, whole, f.columns); err != nil || len(lean) == 0 {
		return err
	}
	return f.readColumns(ctx, lean, withoutLines(f.columns))
}

func (f *Fetched) readColumns(ctx context.Context, rowGroups, read []int) error {
	if len(rowGroups) == 0 {
		return nil
	}
	slices.Sort(rowGroups)
	pages, err := f.file.file.Revisit(ctx, slices.Compact(rowGroups), read)
	f.pages = append(f.pages, pages...)
	return err
}

// Receiver takes what a scan finds.
type Receiver struct {
	// Single takes rows that have no copy, and Doubted rows of one group that may have, with the prints that are needed.
	Single  func(*logql.Batch) error
	Doubted func(h *group.Header, b *logql.Batch, prints []uint64) error
	// Unchecked takes the rows of one group, in place of both, unless FindDoubts was called.
	Unchecked func(*group.Header, *logql.Batch) error
}

// Scan hands over the rows that the query wants, and perhaps more of the same groups.
func (f Fetched) Scan(ctx context.Context, to Receiver) error {
	return f.withDecoder(ctx, func(d *Decoder) error { return f.scanRuns(ctx, d, to) })
}

// withDecoder lends use a decoder that holds about DecodedBytes, whatever earlier scans have left in it.
func (f Fetched) withDecoder(ctx context.Context, use func(*Decoder) error) error {
	d := decoders.Take()
	d.maxBytes = f.DecodedBytes + f.DecodedBytes/2 + sched.From(ctx).SpareBytes()
	d.trim()
	err := use(d)
	d.release()
	decoders.Put(d) // but not after a panic
	return err
}

func (f Fetched) scanRuns(ctx context.Context, d *Decoder, to Receiver) error {
	for _, r := range f.runs {
		if !f.query.Window.Overlaps(r.minTime, r.maxTime) {
			continue
		}
		if err := sched.Yield(ctx); err != nil {
			return err
		}
		if err := f.scanRun(ctx, d, r, to); err != nil {
			return err
		}
	}
	return nil
}

// moveTo puts d on a row group that was fetched, and reports whether it was not there.
func (f Fetched) moveTo(d *Decoder, rowGroup int) bool {
	if d.pages != nil && d.pages.Group == rowGroup {
		return false
	}
	d.trim()
	d.begin(f.file, pagesOf(f.pages, rowGroup))
	return true
}

// pagesOf returns the last that were read of a row group, or nil.
func pagesOf(pages []columns.Pages, rowGroup int) *columns.Pages {
	for i := range slices.Backward(pages) {
		if pages[i].Group == rowGroup {
			return &pages[i]
		}
	}
	return nil
}

func (f Fetched) scanRun(ctx context.Context, d *Decoder, r fetchedRun, to Receiver) error {
	if len(r.seconds) > 0 {
		return d.handOverSeconds(&r, to)
	}
	if r.known {
		return r.handOverHits(f.query, to)
	}
	f.moveTo(d, r.rowGroup)
	rows, err := d.candidates(ctx, f.query, r.selected, f.needsLines(&r))
	if err == nil && r.fields != nil && f.query.TakesFields {
		rows, err = f.handOverParsed(d, &r, rows, to)
	} else if err == nil && r.fields != nil {
		rows, err = d.keepPassing(ctx, f.query, &r, rows)
	}
	if err == nil && len(rows) > 0 {
		err = d.prepare(f.batchColumns(f.needsLines(&r)))
	}
	if err != nil {
		return err
	}
	if r.fields == nil { // or these are not all of its candidates
		if err := f.remember(d, r.selected, rows); err != nil {
			return err
		}
	}
	if r.keepAs != "" {
		if kept, err := f.keepSorted(ctx, d, &r, rows); err != nil {
			return err
		} else if kept {
			return r.handOverHits(f.query, to)
		}
	}
	if len(rows) > 0 && f.file.takesBulk(f.query, &r) {
		rows, err = d.handOverBulk(f.query, &r, rows, to)
	}
	if err != nil || len(rows) == 0 {
		return err
	}
	if err := d.decode(groupColumn); err != nil {
		return err
	}
	return d.handOver(f.query, &r, rows, to)
}

// candidates returns the rows of a run that may pass the query's hints, and
// decodes only the columns which the hints name. Without the lines, the only hints about them are clues of fields, which it ignores.
func (d *Decoder) candidates(ctx context.Context, q *Query, r selected, hasLines bool) (rows []int32, err error) {
	d.rows = appendRange(d.rows[:0], r.first, r.end)
	rows = d.rows
	if len(r.matchers) > 0 {
		if rows, err = d.keepChosen(ctx, rows, r); err != nil {
			return nil, err
		}
	}
	for _, l := range q.Equals {
		if r.stream.labels.Get(l.Name) != l.Value && len(rows) > 0 {
			if rows, err = d.keepEqual(rows, l); err != nil {
				return nil, err
			}
		}
	}
	for _, needle := range q.Contains {
		if len(rows) > 0 {
			if err := d.decode(lineColumn); err != nil {
				return nil, err
			}
			rows = keepContaining(rows, &d.vectors[lineColumn].Strings, []byte(needle))
		}
	}
	for i := 0; hasLines && i < len(q.Clues) && len(rows) > 0; i++ {
		rows, err = d.keepClued(ctx, rows, r, q.Clues[i])
	}
	return rows, err
}

// keepEqual drops rows that cannot have a pair among their metadata.
func (d *Decoder) keepEqual(rows []int32, l labels.Label) ([]int32, error) {
	column := d.file.columnOf(l.Name)
	if column < 0 && !d.isEmpty(otherValuesColumn) {
		return rows, nil
	}
	if err := d.decode(sharedColumn); err != nil {
		return nil, err
	}
	shared, own := &d.vectors[sharedColumn], new(columns.Vector)
	member := appendObject(nil, []logql.Pair{{Name: []byte(l.Name), Value: []byte(l.Value)}})
	member = member[1 : len(member)-1]
	anyShared := bytes.Contains(shared.Strings.Data, member)
	if column >= 0 {
		if err := d.decode(column); err != nil {
			return nil, err
		}
		own = &d.vectors[column]
	}
	kept, lastEntry, isShared := rows[:0], -1, false
	for _, row := range rows {
		if entry := shared.Entry(int(row)); anyShared && entry != lastEntry {
			lastEntry, isShared = entry, bytes.Contains(shared.Strings.At(entry), member)
		}
		if isShared || column >= 0 && holds(own, int(row), l.Value) {
			kept = append(kept, row)
		}
	}
	return kept, nil
}

func holds(v *columns.Vector, row int, value string) bool {
	first, end := v.Row(row)
	return first < end && string(v.Bytes(first)) == value
}

// keepContaining drops rows whose lines lack needle. It searches all the lines as
// one text, which is several times faster than one by one.
func keepContaining(rows []int32, lines *columns.Strings, needle []byte) []int32 {
	text := lines.Data[:lines.Offsets[rows[len(rows)-1]+1]]
	kept, find := rows[:0], finderOf(needle, text[lines.Offsets[rows[0]]:])
	for rest := rows; len(rest) > 0; {
		start := int(lines.Offsets[rest[0]])
		match := find(text[start:])
		if match < 0 {
			break
		}
		rest = rest[sort.Search(len(rest), func(i int) bool { return int(lines.Offsets[rest[i]+1]) > start+match }):]
		if len(rest) > 0 && int(lines.Offsets[rest[0]]) <= start+match {
			if start+match+len(needle) <= int(lines.Offsets[rest[0]+1]) { // and not only its beginning
				kept = append(kept, rest[0])
			}
			rest = rest[1:]
		}
	}
	return kept
}

// finderOf returns bytes.Index for a needle. That looks for the needle's first byte, which is often a quote or a space.
// It is several times faster to look for one that is rare in the start of the text.
func finderOf(needle, text []byte) func([]byte) int {
	const sampleBytes, mostCommon, longest = 1 << 10, 24, 64
	var counts [256]int
	rarest := 0
	if len(text) >= 32*sampleBytes && 0 < len(needle) && len(needle) <= longest {
		for _, c := range text[:sampleBytes] {
			counts[c]++
		}
		for i, c := range needle {
			if counts[c] < counts[needle[rarest]] && counts[c] <= mostCommon {
				rarest = i
			}
		}
	}
	return func(text []byte) int {
		for at := 0; at+rarest <= len(text); at++ {
			next := bytes.Index(text[at+rarest:], needle[rarest:])
			if next < 0 {
				break
			}
			if at += next; bytes.HasPrefix(text[at:], needle[:rarest]) {
				return at
			}
		}
		return -1
	}
}

// handOver gives the candidate rows of a run to the receiver, group by group.
func (d *Decoder) handOver(q *Query, r *fetchedRun, rows []int32, to Receiver) (err error) {
	var h group.Header
	groups := d.divide(rows)
	for i := range groups {
		if q.Backward {
			i = groups - 1 - i
		}
		own := d.rowsOf(i)
		h, err = d.header(&r.stream.Stream, r.run, own)
		if err != nil {
			return err
		}
		if !q.wants(&h) {
			continue
		}
		batch, err := d.batchOf(q, r.selected, own)
		if err != nil {
			return err
		}
		if err := r.give(&h, batch, own, to); err != nil {
			return err
		}
	}
	return nil
}

func (q *Query) wants(h *group.Header) bool {
	return q.Keys.Contains(h.Key) && q.Window.Overlaps(h.MinTime, h.MaxTime) && !q.Without.Has(h.ID)
}

// batchOf returns some rows of one group of a run, as a consumer takes them.
func (d *Decoder) batchOf(q *Query, r selected, rows []int32) (*logql.Batch, error) {
	batch, err := d.gather(rows)
	if err != nil {
		return nil, err
	}
	return batch, d.unfold(batch, q, r.stream, int(rows[0]))
}
