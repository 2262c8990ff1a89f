package logql

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/logs/logql/pipeline"
	"pail/internal/logs/logql/syntax"
	"pail/internal/sched"
	"pail/internal/signal"
)

// Field is a label that is not a stream's, and that a query could filter on.
type Field struct {
	Name    string
	Values  []string // sorted, without repeats
	Parsers []string // that extract it; none if the entries already had it
}

// Fields returns, by name, the structured metadata of the entries that a search
// finds, and what json or else logfmt finds in their lines.
func (r Reader) Fields(ctx context.Context, query *syntax.LogQuery, s Search) ([]Field, error) {
	entries, err := r.Entries(ctx, query, s)
	if err != nil {
		return nil, err
	}
	parsers := map[string]*pipeline.Pipeline{}
	for name, stage := range map[string]syntax.Stage{"json": &syntax.JSON{}, "logfmt": &syntax.Logfmt{}} {
		if parsers[name], err = pipeline.Compile([]syntax.Stage{stage}); err != nil {
			return nil, err
		}
	}
	found := fieldSet{byName: map[string]*fieldSeen{}, memory: signal.Tab{Charge: r.Scanner.Charge}}
	for _, e := range entries {
		if err := cmp.Or(sched.Yield(ctx), found.addEntry(ctx, e, parsers)); err != nil {
			return nil, err
		}
	}
	return found.sorted(), nil
}

// fieldSet keeps copies, and charges for them: the names of a line's nested fields can be far longer than the line.
type fieldSet struct {
	byName map[string]*fieldSeen
	memory signal.Tab
	row    pipeline.Row
}

type fieldSeen struct{ values, parsers map[string]bool }

func (s *fieldSet) addEntry(ctx context.Context, e Entry, parsers map[string]*pipeline.Pipeline) error {
	stored := labels.NewScratchBuilder(len(e.Labels))
	for _, l := range e.Labels {
		if l.Origin == pipeline.Parsed { // by the query, and a client may ask for the field without that parser
			continue
		}
		stored.Add(l.Name, l.Value)
		if l.Origin == pipeline.Stream {
			continue
		}
		if err := s.add(l, ""); err != nil {
			return err
		}
	}
	parser := "logfmt"
	if strings.HasPrefix(strings.TrimSpace(e.Line), "{") {
		parser = "json"
	}
	s.row.Begin(ctx, stored.Labels(), nil)
	s.row.Reset(e.Time, []byte(e.Line), nil)
	parsers[parser].Run(&s.row)
	if err := s.row.Err(); err != nil {
		return err
	}
	for _, l := range s.row.Labels() {
		if l.Origin != pipeline.Parsed {
			continue
		}
		if err := s.add(l, parser); err != nil {
			return err
		}
	}
	return nil
}

// add notes a label, and the parser that found it unless that is empty.
func (s *fieldSet) add(l pipeline.Label, parser string) error {
	const fieldBytes, valueBytes = 768, 64
	if l.Value == "" || l.Name == pipeline.ErrorLabel || l.Name == pipeline.DetailsLabel {
		return nil
	}
	grown := 0
	seen := s.byName[l.Name]
	if seen == nil {
		seen = &fieldSeen{map[string]bool{}, map[string]bool{}}
		s.byName[strings.Clone(l.Name)] = seen
		grown += fieldBytes + len(l.Name)
	}
	if !seen.values[l.Value] {
		seen.values[strings.Clone(l.Value)] = true
		grown += valueBytes + len(l.Value)
	}
	if parser != "" {
		seen.parsers[parser] = true
	}
	return s.memory.Add(grown)
}

func (s *fieldSet) sorted() (fields []Field) {
	for _, name := range slices.Sorted(maps.Keys(s.byName)) {
		seen := s.byName[name]
		fields = append(fields, Field{name, slices.Sorted(maps.Keys(seen.values)), slices.Sorted(maps.Keys(seen.parsers))})
	}
	return fields
}

var fieldTypes = []struct {
	name string
	fits func(string) bool
}{
	{"int", func(s string) bool { _, err := strconv.ParseInt(s, 10, 64); return err == nil }},
	{"float", readsAs(syntax.Plain)},
	{"boolean", func(s string) bool { return s == "true" || s == "false" }},
	{"duration", readsAs(syntax.Seconds)},
	{"bytes", readsAs(syntax.Bytes)},
}

func readsAs(u syntax.Unit) func(string) bool {
	return func(s string) bool { _, err := u.Read(s); return err == nil }
}

// Type names the first type that all the field's values have.
func (f Field) Type() string {
	for _, t := range fieldTypes {
		if !slices.ContainsFunc(f.Values, func(s string) bool { return !t.fits(s) }) {
			return t.name
		}
	}
	return "string"
}
