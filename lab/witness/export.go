package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/url"
	"strconv"
)

// askExport asks for a book's lines, spans or counters from one write's time up to another's.
func askExport(b *Book, r *Read, lo, hi int) url.Values {
	from, to, query := b.at(lo), b.at(hi), fmt.Sprintf(`{b="%d"}`, b.Name)
	switch r.Asked = span(lo, hi-1); {
	case b.Unstamped:
		from, to, r.Asked = b.Base, b.Base+2*3600_000, span(0, pages-1)
	case b.Signal == "metrics":
		query, r.Whole = "c_total"+query, services
	case b.Signal == "traces":
		query = fmt.Sprintf(`{resource.service.name = "b%d"}`, b.Name)
	}
	return url.Values{"signal": {b.Signal}, "query": {query}, "start": {rfc3339(from)}, "end": {rfc3339(to)}}
}

// countExport takes an export without its last line for no answer.
func countExport(b *Book, r *Read, body []byte, see func(write string, rows int) int) {
	ended := false
	for text := range bytes.Lines(body) {
		var line struct {
			Stream, Metric map[string]string
			Values         []any
			Timestamps     []int64
			PailExportEnd  *struct{ Rows, Snapshots int }
		}
		var spans tempoAnswer
		if json.Unmarshal(text, &line) != nil || json.Unmarshal(text, &spans.Trace) != nil {
			continue // the count of rows shows it
		}
		spans.count(b, r, see)
		for k, value := range line.Values {
			if line.Stream != nil {
				var name, i, j, pair int
				row := value.([]any)
				_, _ = fmt.Sscan(row[1].(string), &name, &i, &j, &pair)
				if see(line.Stream["w"], 1) != i || row[1] != b.line(i, j, 2*pair) || line.Stream["service_name"] != b.job(j) || !b.Unstamped && row[0] != nano(b.at(i)) {
					r.Wrong = fmt.Sprintf("a line that was never written: %.200s", text)
				}
				continue
			}
			j, _ := strconv.Atoi(line.Metric["j"])
			if i := see(fmt.Sprint((line.Timestamps[k]-b.Base)/b.Step), 1); line.Timestamps[k] != b.at(i) || number(value) != counter(i, j) {
				r.Wrong = fmt.Sprintf("a sample that was never written: %.200s", text)
			}
		}
		if end := line.PailExportEnd; end != nil {
			if ended = true; end.Rows != sum(r.Seen[:]) || end.Snapshots != 1 {
				r.Wrong = fmt.Sprintf("%d rows end with %s", sum(r.Seen[:]), text)
			}
		}
	}
	if !ended {
		r.Status, r.Text = 0, "the export lacks its last line"
	}
}
