package tempo

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"pail/internal/api"
	"pail/internal/base/refusal"
	"pail/internal/signal"
	"pail/internal/traces/query"
	"pail/internal/traces/span"
	"pail/internal/traces/traceql"
)

const (
	defaultLimit           = 20
	defaultSpansPerSpanset = 3
)

func (c *call) search() error {
	text, byTags := strings.TrimSpace(c.text()), c.searchByTags()
	if text != "" && byTags != "" {
		c.fail(refusal.Invalid.Errorf("tags, minDuration and maxDuration are not supported together with q: put them in the query"))
	}
	q, window := c.parse(cmp.Or(text, byTags, "{}")), c.window(span.AllTime.End, forever)
	limit, spans := cmp.Or(c.count("limit", 0), defaultLimit), cmp.Or(c.count("spss", defaultSpansPerSpanset), math.MaxInt32)
	var found []query.Match
	err := c.read(func(ctx context.Context, sc signal.Scanner) (err error) {
		found, err = query.MatchTraces(ctx, sc, q, window, limit, spans)
		return err
	})
	if err != nil {
		return err
	}
	return replyWithList(c, "traces", found, writeMatch)
}

var (
	logfmtPair = regexp.MustCompile(`^([^\s="]+)=("(?:[^"\\]|\\.)*"|[^\s"]*)(?:\s+|$)`)
	// A tag's value that looks like this may stand for a number or a bool.
	plainLiteral = regexp.MustCompile(`^(-?\d{1,20}(\.\d+)?|true|false)$`)
)

// searchByTags returns as TraceQL what tags, minDuration and maxDuration ask of a trace, if anything.
func (c *call) searchByTags() string {
	var selectors []string
	for rest := strings.TrimSpace(c.get("tags")); rest != ""; {
		pair := logfmtPair.FindStringSubmatch(rest)
		if pair == nil {
			c.wrong("tags", "pairs in logfmt, such as service.name=cart")
			break
		}
		value, err := strconv.Unquote(pair[2])
		if err != nil {
			value = pair[2]
		}
		selectors = append(selectors, "{"+conditionOf(pair[1], value)+"}")
		rest = rest[len(pair[0]):]
	}
	var stages []string
	if len(selectors) > 0 {
		stages = append(stages, strings.Join(selectors, " && "))
	}
	if least := c.duration("minDuration"); least > 0 {
		stages = append(stages, fmt.Sprintf("{traceDuration >= %s}", least))
	}
	if most := c.duration("maxDuration"); most > 0 {
		stages = append(stages, fmt.Sprintf("{traceDuration <= %s}", most))
	}
	return strings.Join(stages, " | ")
}

var intrinsicOfTag = map[string]string{
	"name": "name", "root.name": "rootName", "root.service.name": "rootServiceName", "status": "status", "status.code": "status", "kind": "kind",
}

// statusOfCode names OTLP's numbers.
var statusOfCode = map[string]string{"0": "unset", "1": "ok", "2": "error"}

// conditionOf matches a string by any part of it, in either case. A key that names an intrinsic stands for the attribute too.
func conditionOf(key, value string) string {
	attribute := "." + strconv.Quote(key)
	has := " =~ " + strconv.Quote("(?i).*"+regexp.QuoteMeta(value)+".*")
	either := []string{attribute + has}
	if plainLiteral.MatchString(value) {
		either = append(either, attribute+" = "+value)
	}
	switch intrinsic, word := intrinsicOfTag[key], strings.ToLower(value); {
	case key == "status.code" && statusOfCode[value] != "":
		either = append(either, "status = "+statusOfCode[value])
	case intrinsic == "status" || intrinsic == "kind":
		if traceql.TypeOfWord(word).String() == intrinsic {
			either = append(either, intrinsic+" = "+word)
		}
	case intrinsic != "":
		either = append(either, intrinsic+has)
	case key == "error" && value == "true":
		either = append(either, "status = error")
	}
	return strings.Join(either, " || ")
}

func writeMatch(w *api.JSONWriter, m query.Match) {
	millis := min(m.Duration.Milliseconds(), math.MaxUint32) // the field has 32 bits, and a client fails the whole search for more
	w.Raw(fmt.Sprintf(`{"traceID":"%s","startTimeUnixNano":"%d","durationMs":%d,"rootServiceName":`, m.ID, m.Start, millis))
	w.String(cmp.Or(m.RootService, "<root span not yet received>"))
	w.Raw(`,"rootTraceName":`)
	w.String(m.RootName)
	w.Raw(`,"spanSet":`) // which older clients read
	writeSpanset(w, m.Spansets[0])
	w.Raw(`,"spanSets":`)
	writeList(w, m.Spansets, writeSpanset)
	w.Raw(`,"serviceStats":{`)
	var commas api.Commas
	for _, service := range slices.Sorted(maps.Keys(m.Services)) {
		commas.Next(w)
		w.String(service)
		w.Raw(fmt.Sprintf(`:{"spanCount":%d,"errorCount":%d}`, m.Services[service].Spans, m.Services[service].Errors))
	}
	w.Raw("}}")
}

func writeSpanset(w *api.JSONWriter, set traceql.Spanset) {
	w.Raw(fmt.Sprintf(`{"matched":%d,"spans":`, set.Matched))
	writeList(w, set.Spans, writeSpan)
	endWithAttributes(w, set.Labels)
}

func writeSpan(w *api.JSONWriter, s traceql.Shown) {
	w.Raw(fmt.Sprintf(`{"spanID":"%016x","startTimeUnixNano":"%d","durationNanos":"%d","name":`, s.ID, s.Start, s.Duration))
	w.String(s.Name)
	endWithAttributes(w, s.Labels)
}

func endWithAttributes(w *api.JSONWriter, labels []traceql.Label) {
	if len(labels) > 0 {
		w.Raw(`,"attributes":`)
		writeList(w, labels, writeLabel)
	}
	w.Raw("}")
}
