package block

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"pail/internal/base/round"
	"pail/internal/logs/grams"
	"pail/internal/sched"
	"pail/internal/signal"
)

const (
	// Filters are fetched and cached in sheets of about sheetBytes. The filters of one service are far smaller
	// than what a request is worth, and the next search will want those of a service beside it.
	sheetBytes   = 1 << 20
	sheetsAtOnce = 4
)

// sheet is the filters of one kind of some row groups. They lie together.
type sheet struct {
	signal.Span
	endGroup int
}

func sheetsOf(filters []signal.Span) (sheets []sheet) {
	for rowGroup, filter := range filters {
		last := len(sheets) - 1
		if last < 0 || sheets[last].Offset+sheets[last].Length != filter.Offset || sheets[last].Length+filter.Length > sheetBytes {
			sheets = append(sheets, sheet{Span: signal.Span{Offset: filter.Offset}})
			last++
		}
		sheets[last].Length += filter.Length
		sheets[last].endGroup = rowGroup + 1
	}
	return sheets
}

// sheetOf returns the one of some sheets that has a row group.
func sheetOf(sheets []sheet, rowGroup int) sheet {
	return sheets[slices.IndexFunc(sheets, func(s sheet) bool { return rowGroup < s.endGroup })]
}

// part returns a span of the sheet, given its data.
func (s sheet) part(data []byte, span signal.Span) []byte {
	return data[span.Offset-s.Offset:][:span.Length]
}

// filter drops the runs whose row group's filters rule out q's hints.
func (f *File) filter(ctx context.Context, q *Query, runs []selected, borrow func(int64) error) (_ []selected, err error) {
	var probe grams.Probe
	for _, s := range q.Contains {
		probe.NeedSubstring([]byte(s))
	}
	for _, l := range q.Equals {
		if l.Name == traceID && !slices.ContainsFunc(runs, func(r selected) bool { return r.stream.labels.Has(traceID) }) {
			probe.NeedValue([]byte(l.Value))
		}
	}
	// The word filters are far smaller, so they go first.
	if probe.UsesWords() {
		runs, err = f.filterBy(ctx, runs, wordFilter, probe.PassesWords, borrow)
	}
	if probe.UsesIDs() && err == nil {
		runs, err = f.filterBy(ctx, runs, idFilter, probe.PassesIDs, borrow)
	}
	return runs, err
}

// sheetRuns is the runs whose filters are on one sheet.
type sheetRuns struct {
	sheet
	runs []selected
}

func (f *File) filterBy(ctx context.Context, runs []selected, kind int, passes func([]byte) bool, borrow func(int64) error) ([]selected, error) {
	var parts []*sheetRuns
	rest := runs
	for _, s := range f.sheets[kind] {
		n := 0
		for n < len(rest) && rest[n].rowGroup < s.endGroup {
			n++
		}
		if n > 0 {
			parts = append(parts, &sheetRuns{s, rest[:n]})
		}
		rest = rest[n:]
	}
	err := round.Each(ctx, parts, sheetsAtOnce, func(ctx context.Context, p *sheetRuns) error {
		data, err := f.readSheet(ctx, p.sheet, borrow)
		if err != nil {
			return fmt.Errorf("read the filters of a log block: %w", err)
		}
		p.runs = slices.DeleteFunc(p.runs, func(r selected) bool {
			return !passes(p.part(data, f.filters[kind][r.rowGroup]))
		})
		return nil
	})
	if err != nil {
		return nil, err
	}
	kept := runs[:0]
	for _, p := range parts {
		kept = append(kept, p.runs...)
	}
	return kept, sched.Yield(ctx)
}

// readSheet borrows memory for the time that it takes to fetch s, after which the cache answers for it.
func (f *File) readSheet(ctx context.Context, s sheet, borrow func(int64) error) ([]byte, error) {
	if s.Length == 0 {
		return nil, nil
	}
	memo, err := f.file.Block.Memo(ctx, "filters at "+strconv.FormatInt(s.Offset, 10), func(ctx context.Context) (any, int64, error) {
		if err := borrow(s.Length); err != nil {
			return nil, 0, err
		}
		data, err := f.file.Block.Read(ctx, s.Span)
		if err := errors.Join(err, borrow(-s.Length)); err != nil {
			return nil, 0, err
		}
		return bytes.Clone(data[0]), s.Length, nil
	})
	data, _ := memo.([]byte)
	return data, err
}
