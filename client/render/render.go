// Package render turns answers into text for a terminal. Whoever can write rows
// chooses what is in them, so no control character of theirs gets through.
package render

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf16"

	"github.com/prometheus/common/model"

	"pail/client"
)

const (
	timeLayout = "2006-01-02T15:04:05.000Z07:00"
	barWidth   = 30
	maxIndent  = 40
)

// Plain escapes the control characters of s, except those in keep.
func Plain(s, keep string) string {
	var b strings.Builder
	for _, r := range s {
		if unicode.IsControl(r) && !strings.ContainsRune(keep, r) {
			b.WriteString(strings.Trim(strconv.QuoteRune(r), "'"))
		} else {
			b.WriteRune(r)
		}
	}
	return b.String()
}

// JSON encodes v as one line, or with an indent as many. It also escapes the control characters that JSON allows.
func JSON(v any, indent string) (string, error) {
	var encoded, b strings.Builder
	encoder := json.NewEncoder(&encoded)
	encoder.SetIndent("", indent)
	if err := encoder.Encode(v); err != nil {
		return "", err
	}
	for _, r := range encoded.String() {
		if r > ' ' && unicode.IsControl(r) {
			fmt.Fprintf(&b, `\u%04x`, r)
		} else {
			b.WriteRune(r)
		}
	}
	return b.String(), nil
}

// YAML returns a valid YAML file with the same meaning, in UTF-8 and with ordinary line breaks. That leaves it no other control character than tabs.
func YAML(file []byte) string {
	text := string(file)
	switch {
	case strings.HasPrefix(text, "\xfe\xff"):
		text = decodeUTF16(file[2:], binary.BigEndian)
	case strings.HasPrefix(text, "\xff\xfe"):
		text = decodeUTF16(file[2:], binary.LittleEndian)
	}
	return strings.NewReplacer("\r\n", "\r\n", "\r", "\n", "\u0085", "\n").Replace(text)
}

func decodeUTF16(encoded []byte, order binary.ByteOrder) string {
	units := make([]uint16, len(encoded)/2)
	for i := range units {
		units[i] = order.Uint16(encoded[2*i:])
	}
	return string(utf16.Decode(units))
}

// table aligns rows whose cells are divided by tabs.
func table(rows []string) string {
	var b strings.Builder
	w := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
	_, _ = w.Write([]byte(strings.Join(append(rows, ""), "\n"))) // a Builder takes everything
	_ = w.Flush()
	return b.String()
}

// Value renders the answer to a query: a row for each series, and under it one for each point of a range.
func Value(value model.Value) string {
	var rows []string
	switch v := value.(type) {
	case model.Vector:
		for _, s := range v {
			text := s.Value.String()
			if s.Histogram != nil {
				text = s.Histogram.String()
			}
			rows = append(rows, Plain(s.Metric.String(), "")+"\t"+text)
		}
	case model.Matrix:
		for _, s := range v {
			rows = append(rows, Plain(s.Metric.String(), ""))
			for _, p := range s.Values {
				rows = append(rows, fmt.Sprintf("  %s  %s", p.Timestamp.Time().Format(timeLayout), p.Value))
			}
			for _, p := range s.Histograms {
				rows = append(rows, fmt.Sprintf("  %s  %s", p.Timestamp.Time().Format(timeLayout), p.Histogram))
			}
		}
	case *model.Scalar:
		rows = []string{v.Value.String()}
	case *model.String:
		rows = []string{Plain(v.Value, "")}
	}
	if len(rows) == 0 {
		return "(no series)\n"
	}
	return table(rows)
}

// Line renders a log line after its time and its service, or all its labels.
// Its later lines are indented, so that none can pass for another entry.
func Line(l client.Line, allLabels bool) string {
	source := cmp.Or(l.Labels["service_name"], l.Labels["job"])
	if allLabels || source == "" {
		set := model.LabelSet{}
		for name, value := range l.Labels {
			set[model.LabelName(name)] = model.LabelValue(value)
		}
		source = set.String()
	}
	text := strings.ReplaceAll(Plain(strings.TrimRight(l.Text, "\r\n"), "\n\t"), "\n", "\n    ")
	return fmt.Sprintf("%s  %s  %s\n", l.Time.Format(timeLayout), Plain(source, ""), text)
}

// FoundTraces renders the answer to a search, with a row for each trace.
func FoundTraces(found []client.FoundTrace) string {
	if len(found) == 0 {
		return "(no traces)\n"
	}
	rows := []string{"TRACE\tSTART\tDURATION\tMATCHED\tSERVICE\tNAME"}
	for _, t := range found {
		rows = append(rows, fmt.Sprintf("%s\t%s\t%s\t%d\t%s\t%s", Plain(t.ID, ""), t.Start.Format(timeLayout), t.Duration, t.Matched, Plain(t.Service, ""), Plain(t.Name, "")))
	}
	return table(rows)
}

// Trace renders spans as a tree, each with a bar for its part of the trace's time.
func Trace(spans []client.Span) string {
	if len(spans) == 0 {
		return ""
	}
	spans = slices.SortedStableFunc(slices.Values(spans), func(a, b client.Span) int { return a.Start.Compare(b.Start) })
	begin, length := spans[0].Start, time.Duration(0)
	for _, s := range spans {
		length = max(length, s.Start.Add(s.Duration).Sub(begin))
	}
	rows := []string{fmt.Sprintf("%d spans in %s, from %s", len(spans), length, begin.Format(timeLayout)), "SPAN\tSERVICE\tSTART\tDURATION\t"}
	walk(spans, func(s client.Span, depth int) {
		offset := s.Start.Sub(begin)
		row := fmt.Sprintf("%s%s\t%s\t+%s\t%s\t%s", strings.Repeat("  ", min(depth, maxIndent)), Plain(s.Name, ""), Plain(s.Service, ""), offset, s.Duration, bar(offset, s.Duration, length))
		if s.Attributes["error"] == true || s.Attributes["otel.status_code"] == "ERROR" {
			why, _ := s.Attributes["otel.status_description"].(string)
			row += strings.TrimRight(" ERROR "+Plain(why, ""), " ")
		}
		rows = append(rows, row)
	})
	return table(rows)
}

// walk visits each span once, below its parent, even if parents are missing or form a loop.
func walk(spans []client.Span, visit func(s client.Span, depth int)) {
	known, children, visited := map[string]bool{}, map[string][]int{}, make([]bool, len(spans))
	for i, s := range spans {
		known[s.ID], children[s.Parent] = true, append(children[s.Parent], i)
	}
	var descend func(i, depth int)
	descend = func(i, depth int) {
		if !visited[i] {
			visited[i] = true
			visit(spans[i], depth)
			for _, child := range children[spans[i].ID] {
				descend(child, depth+1)
			}
		}
	}
	for _, onlyRoots := range []bool{true, false} {
		for i, s := range spans {
			if !onlyRoots || !known[s.Parent] {
				descend(i, 0)
			}
		}
	}
}

func bar(offset, duration, length time.Duration) string {
	cells := func(d time.Duration) int { return int(float64(d) / float64(max(length, 1)) * barWidth) }
	before := min(cells(offset), barWidth-1)
	filled := min(max(cells(duration), 1), barWidth-before)
	return strings.Repeat("·", before) + strings.Repeat("█", filled) + strings.Repeat("·", barWidth-before-filled)
}
