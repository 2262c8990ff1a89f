package block

import (
	"context"
	"fmt"
	"slices"

	"pail/internal/base/round"
	"pail/internal/logs/grams"
	"pail/internal/sched"
)

// sifting rules out runs by the filters of their row groups.
type sifting struct {
	*File
	borrow func(int64) error
	probes []grams.Probe // at most 64
	needs  []need
	runs   []siftedRun
}

// need is a hint. A run that it applies to is of no use unless one of some probes passes.
type need struct {
	probes  uint64 // a bit for each
	applies func(selected) bool
}

type siftedRun struct {
	selected
	failed uint64 // a bit for each probe
}

func (s *sifting) need(applies func(selected) bool, probes ...grams.Probe) {
	passesAll := func(p grams.Probe) bool { return !p.UsesIDs() && !p.UsesWords() }
	if len(s.probes)+len(probes) <= 64 && !slices.ContainsFunc(probes, passesAll) {
		s.needs = append(s.needs, need{(1<<len(probes) - 1) << len(s.probes), applies})
		s.probes = append(s.probes, probes...)
	}
}

func (s *sifting) probe(require func(*grams.Probe, []byte), text string) grams.Probe {
	p := grams.Probe{Early: s.isEarly()}
	require(&p, []byte(text))
	return p
}

func (s *sifting) needHints(q *Query) {
	for _, text := range q.Contains {
		s.need(func(selected) bool { return true }, s.probe((*grams.Probe).NeedSubstring, text))
	}
	for _, l := range q.Equals {
		if s.isEarly() && l.Name == traceID || !s.isEarly() && isIndexed(l.Name, []byte(l.Value)) {
			s.need(func(r selected) bool { return !r.stream.labels.Has(l.Name) }, s.probe((*grams.Probe).NeedValue, l.Value))
		}
	}
	for _, c := range q.Clues {
		var probes []grams.Probe
		for _, text := range c.Texts {
			if c.AnyCase {
				probes = append(probes, s.probe((*grams.Probe).NeedInAnyCase, text))
			} else {
				probes = append(probes, s.probe((*grams.Probe).NeedSubstring, text))
			}
		}
		if c.Field != "" {
			probes = append(probes, s.probe((*grams.Probe).NeedValue, string(nameTerm(nil, []byte(c.Field)))))
		}
		s.need(func(r selected) bool {
			isExempt := c.AnyCase && s.has(r.rowGroup, foldsOddly) || c.Field != "" && (s.has(r.rowGroup, hidesText) || s.mayOwn(r, c.Field))
			return !isExempt
		}, probes...)
	}
}

// mayOwn reports whether a run's stream, or a row's own metadata, may have a label.
func (f *File) mayOwn(r selected, name string) bool {
	return r.stream.labels.Has(name) || !f.file.Groups[r.rowGroup].Empty(max(f.columnOf(name), otherValuesColumn))
}

// filter drops the runs whose row group's filters rule out q's hints.
func (f *File) filter(ctx context.Context, q *Query, runs []selected, borrow func(int64) error) ([]selected, error) {
	s := sifting{File: f, borrow: borrow}
	if s.needHints(q); len(s.needs) == 0 {
		return runs, nil
	}
	s.runs = make([]siftedRun, len(runs))
	for i, r := range runs {
		s.runs[i].selected = r
	}
	// Two terms let through one row group in 10,000, unless they are common. A few row groups are not worth another request.
	const firstIDs, mostIDs, few = 2, 8, 2
	usesIDs := slices.ContainsFunc(s.probes, func(p grams.Probe) bool { return p.UsesIDs() })
	err := s.siftByIDs(ctx, 0, firstIDs)
	if err == nil && s.rowGroups() > few {
		err = s.siftByIDs(ctx, firstIDs, mostIDs)
	}
	if err == nil && (!usesIDs || s.rowGroups() > few) && slices.ContainsFunc(s.probes, func(p grams.Probe) bool { return p.UsesWords() }) {
		err = s.sift(ctx, wordFilter, s.probeWords)
	}
	if err != nil {
		return nil, fmt.Errorf("read the filters of a log block: %w", err)
	}
	for i, r := range s.runs {
		runs[i] = r.selected
	}
	return runs[:len(s.runs)], sched.Yield(ctx)
}

func (s *sifting) rowGroups() (n int) {
	for i, r := range s.runs {
		if i == 0 || r.rowGroup != s.runs[i-1].rowGroup {
			n++
		}
	}
	return n
}

// prober returns, for each of some row groups of a sheet, the probes that fail.
type prober func(ctx context.Context, on sheet, rowGroups []int) (failed []uint64, err error)

func (s *sifting) sift(ctx context.Context, kind int, probe prober) error {
	type sheetRuns struct {
		sheet
		runs []siftedRun
	}
	var parts []sheetRuns
	rest := s.runs
	for _, on := range s.sheets[kind] {
		n := 0
		for n < len(rest) && rest[n].rowGroup < on.endGroup {
			n++
		}
		if n > 0 {
			parts = append(parts, sheetRuns{on, rest[:n]})
		}
		rest = rest[n:]
	}
	atOnce := sheetsAtOnce
	if kind == idFilter && !s.isEarly() {
		atOnce = slicedAtOnce
	}
	err := round.Each(ctx, parts, atOnce, func(ctx context.Context, p sheetRuns) error {
		rowGroups := make([]int, len(p.runs))
		for i, r := range p.runs {
			rowGroups[i] = r.rowGroup
		}
		rowGroups = slices.Compact(rowGroups)
		failed, err := probe(ctx, p.sheet, rowGroups)
		for i := 0; i < len(p.runs) && err == nil; i++ {
			at, _ := slices.BinarySearch(rowGroups, p.runs[i].rowGroup)
			p.runs[i].failed |= failed[at]
		}
		return err
	})
	s.runs = slices.DeleteFunc(s.runs, func(r siftedRun) bool {
		return slices.ContainsFunc(s.needs, func(n need) bool { return r.failed&n.probes == n.probes && n.applies(r.selected) })
	})
	return err
}

func (s *sifting) probeWords(ctx context.Context, on sheet, rowGroups []int) ([]uint64, error) {
	return s.probeWhole(ctx, wordFilter, on, rowGroups, (*grams.Probe).PassesWords)
}

func (s *sifting) probeWhole(ctx context.Context, kind int, on sheet, rowGroups []int, passes func(*grams.Probe, []byte) bool) ([]uint64, error) {
	data, err := s.readSheet(ctx, on, s.borrow)
	if err != nil {
		return nil, err
	}
	failed := make([]uint64, len(rowGroups))
	for i, rowGroup := range rowGroups {
		for j := range s.probes {
			if !passes(&s.probes[j], on.part(data, s.filters[kind][rowGroup])) {
				failed[i] |= 1 << j
			}
		}
	}
	return failed, nil
}

// siftByIDs tries some ids of each probe, counted from its last.
func (s *sifting) siftByIDs(ctx context.Context, from, to int) error {
	if !slices.ContainsFunc(s.probes, func(p grams.Probe) bool { return len(p.IDs) > from }) {
		return nil
	}
	return s.sift(ctx, idFilter, func(ctx context.Context, on sheet, rowGroups []int) ([]uint64, error) {
		if on.sliced == nil || on.Length <= wholeBytes {
			return s.probeWhole(ctx, idFilter, on, rowGroups, (*grams.Probe).PassesIDs)
		}
		return s.probeSlices(ctx, on, rowGroups, from, to)
	})
}

func (s *sifting) probeSlices(ctx context.Context, on sheet, rowGroups []int, from, to int) ([]uint64, error) {
	var ids []uint64
	var probes, blooms []int // by id, and by row group
	for j, p := range s.probes {
		for _, id := range p.IDs[max(len(p.IDs)-to, 0):max(len(p.IDs)-from, 0)] {
			ids = append(ids, id)
			probes = append(probes, j)
		}
	}
	for _, rowGroup := range rowGroups {
		blooms = append(blooms, rowGroup-on.endGroup+len(on.sliced))
	}
	failed := make([]uint64, len(rowGroups))
	s.file.Block.Hold(on.Span)
	holds, err := on.sliced.Probe(ctx, s.file.Block, on.Offset, blooms, ids)
	for id := range holds {
		for i, held := range holds[id] {
			if !held {
				failed[i] |= 1 << probes[id]
			}
		}
	}
	return failed, err
}
