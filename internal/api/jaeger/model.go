package jaeger

import (
	"fmt"
	"iter"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"pail/internal/api"
	"pail/internal/traces/span"
)

type failure struct {
	Code    int    `json:"code,omitempty"`
	Message string `json:"msg"`
	TraceID string `json:"traceID,omitempty"`
}

const (
	// sampledFlag is the one flag that OTLP and Jaeger share.
	sampledFlag = 1
	// maxSafeInteger is the greatest that JavaScript holds exactly.
	maxSafeInteger = 1<<53 - 1
)

// formatID gives a 64-bit id 16 digits, as Jaeger does.
func formatID(id span.ID) string { return strings.TrimPrefix(id.String(), "0000000000000000") }

func formatSpanID(id uint64) string { return fmt.Sprintf("%016x", id) }

// writeEnvelope writes a reply around its data.
func writeEnvelope(w *api.JSONWriter, data func(), total int, failures []failure) {
	w.Raw(`{"data":`)
	data()
	w.Raw(`,"total":`)
	w.Int(int64(total))
	w.Raw(`,"limit":0,"offset":0,"errors":`)
	w.Value(failures)
	w.Raw("}\n")
}

// maxProcesses is how many resources of a trace are remembered at once.
const maxProcesses = 1 << 16

// processes numbers the resources of a trace from 1, by their hashes. One that it has forgotten gets another number.
type processes struct {
	numbers map[xxh3.Uint128]int
	count   int
}

func (p *processes) number(s *span.Span) int {
	hash := xxh3.Hash128(s.Resource())
	if number, known := p.numbers[hash]; known {
		return number
	}
	if p.count%maxProcesses == 0 {
		p.numbers = map[xxh3.Uint128]int{}
	}
	p.count++
	p.numbers[hash] = p.count
	return p.count
}

// writeTrace goes through the trace's pages once for its spans, and again for as long as it has processes to write.
func writeTrace(w *api.JSONWriter, id span.ID, pages iter.Seq2[*span.Trace, error]) error {
	traceID := formatID(id)
	w.Raw(`{"traceID":"` + traceID + `","spans":[`)
	var numbers processes
	var commas api.Commas
	for page, err := range pages {
		if err != nil {
			return err
		}
		for i := range page.Spans {
			commas.Next(w)
			writeSpan(w, &page.Spans[i], traceID, numbers.number(&page.Spans[i]))
			if w.Err() != nil {
				return w.Err()
			}
		}
	}
	w.Raw(`],"processes":{`)
	err := writeProcesses(w, numbers.count, pages)
	w.Raw(`},"warnings":null}`)
	return err
}

// writeProcesses numbers the resources once more, in the same order, and writes each as it gets its number.
func writeProcesses(w *api.JSONWriter, count int, pages iter.Seq2[*span.Trace, error]) error {
	var numbers processes
	var commas api.Commas
	for page, err := range pages {
		if err != nil {
			return err
		}
		for i := range page.Spans {
			s := &page.Spans[i]
			written := numbers.count
			if number := numbers.number(s); number > written {
				commas.Next(w)
				writeProcess(w, &s.Origin, number)
			}
			if numbers.count == count || w.Err() != nil {
				return w.Err()
			}
		}
	}
	return nil
}

func writeProcess(w *api.JSONWriter, o *span.Origin, number int) {
	w.Raw(`"p` + strconv.Itoa(number) + `":{"serviceName":`)
	w.Text(o.Service)
	w.Raw(`,"tags":[`)
	var commas api.Commas
	for t := range o.ResourceTags() {
		if string(t.Key) != "service.name" {
			commas.Next(w)
			writeTag(w, t)
		}
	}
	w.Raw("]}")
}

func writeSpan(w *api.JSONWriter, s *span.Span, traceID string, process int) {
	w.Raw(`{"traceID":"` + traceID + `","spanID":"` + formatSpanID(s.ID) + `",`)
	if s.Flags&sampledFlag != 0 {
		w.Raw(`"flags":1,`)
	}
	w.Raw(`"operationName":`)
	w.Text(s.Name)
	w.Raw(`,"references":`)
	writeReferences(w, s)
	w.Raw(`,"startTime":`)
	w.Uint(s.Start / 1000)
	w.Raw(`,"duration":`)
	w.Int(s.Duration().Microseconds())
	w.Raw(`,"tags":`)
	writeTags(w, s.Tags())
	w.Raw(`,"logs":`)
	api.WriteList(w, s.Events(), func(e span.Event) {
		w.Raw(`{"timestamp":`)
		w.Uint(e.Time / 1000)
		w.Raw(`,"fields":`)
		writeTags(w, e.Tags())
		w.Raw("}")
	})
	w.Raw(`,"processID":"p` + strconv.Itoa(process) + `","warnings":null}`)
}

func writeReferences(w *api.JSONWriter, s *span.Span) {
	var commas api.Commas
	write := func(link span.Link) {
		kind := "FOLLOWS_FROM"
		if link.ChildOf {
			kind = "CHILD_OF"
		}
		commas.Next(w)
		w.Raw(`{"refType":"` + kind + `","traceID":"` + formatID(link.Trace) + `","spanID":"` + formatSpanID(link.Span) + `"}`)
	}
	w.Raw("[")
	if s.Parent != 0 {
		write(span.Link{Trace: s.Trace, Span: s.Parent, ChildOf: true})
	}
	for link := range s.Links() {
		write(link)
	}
	w.Raw("]")
}

func writeTags(w *api.JSONWriter, tags iter.Seq[span.Tag]) {
	api.WriteList(w, tags, func(t span.Tag) { writeTag(w, t) })
}

func writeTag(w *api.JSONWriter, t span.Tag) {
	w.Raw(`{"key":`)
	w.Text(t.Key)
	switch v := t.Value().(type) {
	case string:
		w.Raw(`,"type":"string","value":`)
		w.String(v)
	case bool:
		w.Raw(`,"type":"bool","value":` + strconv.FormatBool(v))
	case float64:
		w.Raw(`,"type":"float64","value":`)
		w.Value(v)
	case []byte:
		w.Raw(`,"type":"binary","value":`)
		writeBase64(w, v)
	case int64:
		w.Raw(`,"type":"int64","value":`)
		if v > maxSafeInteger || v < -maxSafeInteger {
			w.String(strconv.FormatInt(v, 10))
		} else {
			w.Int(v)
		}
	}
	w.Raw("}")
}
