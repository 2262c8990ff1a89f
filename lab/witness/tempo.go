package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"
)

var tempoKinds = []string{"tempo-search", "tempo-names", "tempo-both", "tempo-count", "tempo-range", "tempo-values", "tempo-by-id"}

func rfc3339(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.RFC3339Nano) }

// askTempo makes a read of a book through Tempo's API. Its times lie between those of writes, so it does not matter which ends are included.
func askTempo(b *Book, r *Read, j, lo, hi int) (path string, q url.Values) {
	service := fmt.Sprintf(`resource.service.name = "b%d"`, b.Name)
	if b.brief() && isTimedSearch(r) { // the spans that choose a trace may expire before its others
		lo, hi = 0, pages-1
	}
	q = url.Values{"start": {rfc3339(b.at(lo) - b.Step/2)}, "end": {rfc3339(b.at(hi) + b.Step/2)}, "spss": {"0"}}
	path, r.Asked = "search", span(lo, hi)
	switch r.Kind {
	case "tempo-search":
		q.Set("q", "{"+service+"} | select(name)")
	case "tempo-names": // words that the index can look for, over all time
		r.Asked = 1<<lo | 1<<hi
		q = url.Values{"spss": {"0"}, "q": {fmt.Sprintf(`{%s && name =~ "%d|%d"} | select(name)`, service, lo, hi)}}
	case "tempo-both": // each trace is put together, and the sides are joined without doubling a span
		q.Set("q", fmt.Sprintf(`{%s} && {%[1]s && trace:rootService = "b%d"} | count() > 0 | select(name)`, service, b.Name))
	case "tempo-count":
		path = "metrics/query"
		q.Set("q", "{"+service+"} | count_over_time() by (name)")
	case "tempo-range":
		path, r.Asked = "metrics/query_range", span(0, pages-1)
		q = url.Values{"start": {rfc3339(b.Base - 30_000)}, "end": {rfc3339(b.at(pages) + 30_000)}, "step": {fmt.Sprint(5+j, "s")}, "q": {"{" + service + "} | count_over_time() by (name)"}}
	case "tempo-values":
		path, r.Whole = "v2/search/tag/name/values", 1
		q.Set("q", "{"+service+"}")
	case "tempo-by-id":
		path, r.Whole, r.Asked, q = "v2/traces/"+traceID(b, j), b.Fat, span(0, pages-1), url.Values{}
	}
	return "/tempo/api/" + path, q
}

func isTimedSearch(r *Read) bool { return r.Kind == "tempo-search" || r.Kind == "tempo-both" }

type tempoSpan struct {
	SpanID, Name      string
	StartTimeUnixNano json.Number
}

// tempoAnswer has the fields of every kind of answer.
type tempoAnswer struct {
	Traces []struct {
		TraceID  string
		SpanSets []struct{ Spans []tempoSpan }
	}
	Trace struct {
		ResourceSpans []struct {
			ScopeSpans []struct{ Spans []tempoSpan }
		}
	}
	Series []struct {
		Labels  []struct{ Value struct{ StringValue string } }
		Value   float64
		Samples []struct{ Value float64 }
	}
	TagValues []struct{ Value string }
}

func (a tempoAnswer) count(b *Book, r *Read, see func(write string, rows int) int) {
	seeSpans := func(spans []tempoSpan, hexIDs bool) {
		for _, s := range spans {
			if i := see(s.Name, 1); s.StartTimeUnixNano.String() != nano(b.at(i)) || hexIDs && !strings.HasPrefix(fmt.Sprintf("%016s", s.SpanID), fmt.Sprintf("%08x", i+1)) {
				r.Wrong = fmt.Sprintf("the span %+v was never written", s)
			}
		}
	}
	for _, t := range a.Traces {
		for _, set := range t.SpanSets {
			seeSpans(set.Spans, true)
		}
	}
	if isTimedSearch(r) && len(a.Traces) > 0 { // the times choose the traces, which then come with all their matching spans
		chosen := false
		for i, rows := range r.Seen {
			chosen = chosen || rows > 0 && r.Asked>>i&1 == 1
		}
		if r.Asked = span(0, pages-1); !chosen {
			r.Wrong = "no span of these traces is in the times of the search"
		}
	}
	for _, resource := range a.Trace.ResourceSpans {
		for _, scope := range resource.ScopeSpans {
			seeSpans(scope.Spans, false)
		}
	}
	for _, s := range a.Series {
		for _, point := range s.Samples {
			s.Value += point.Value
		}
		if len(s.Labels) != 1 {
			r.Wrong = fmt.Sprintf("a series by name has the labels %v", s.Labels)
			continue
		}
		see(s.Labels[0].Value.StringValue, int(s.Value))
	}
	for _, v := range a.TagValues {
		see(v.Value, 1)
	}
}

func searchTempo(n *node, query string, at int64, tokens []string) (e Exchange, found tempoAnswer) {
	q := url.Values{"q": {query}, "spss": {"0"}, "start": {rfc3339(at - 1000)}, "end": {rfc3339(at + 1000)}, "commit_token": tokens}
	e, _, body := call(n, patient, "GET", "/tempo/api/search?"+q.Encode(), nil, "X-Scope-OrgID", probeTenant)
	if e.Status == 200 {
		hold("P43", json.Unmarshal(body, &found) == nil, "%s gave %.200s", query, body)
	}
	return e, found
}

// probeFamily writes a random tree, each span in a write of its own, and asks for the kin of a span.
// The root starts long before the searches' time, so it must be seen, and is not enough to choose the trace.
func probeFamily(ctx context.Context, d dice) {
	id, at := d.Uint64(), pick(d, now(), pastTime(d))
	service := fmt.Sprint("family", id)
	parents := []int{-1}
	var parcels []parcel
	for i := range needles {
		span := m{"traceId": fmt.Sprintf("c%031x", id), "spanId": fmt.Sprintf("%016x", i+1), "name": fmt.Sprint(i), "startTimeUnixNano": nano(at - 2*3600_000), "endTimeUnixNano": nano(at + 1)}
		if i > 0 {
			parents = append(parents, d.IntN(i))
			span["parentSpanId"], span["startTimeUnixNano"] = fmt.Sprintf("%016x", parents[i]+1), nano(at)
		}
		parcels = append(parcels, jsonParcel("/v1/traces", m{"resourceSpans": []m{{"resource": m{"attributes": attributes("service.name", service)}, "scopeSpans": []m{{"spans": []m{span}}}}}}))
	}
	tokens := scatter(ctx, d, parcels)
	if tokens == nil {
		return
	}
	above := func(a, b int) bool {
		for b > a {
			if b = parents[b]; b == a {
				return true
			}
		}
		return false
	}
	lasting(ctx, d, func(d dice) bool {
		for range 4 {
			a, operator := d.IntN(needles), pick(d, ">", ">>", "<", "<<", "~", "!>>", "!<")
			var want, got []string
			for b := 0; b < needles; b++ {
				kin := map[string]bool{">": parents[b] == a, ">>": above(a, b), "<": parents[a] == b, "<<": above(b, a), "~": a != b && parents[a] == parents[b]}
				if plain, negated := strings.CutPrefix(operator, "!"); kin[plain] != negated {
					want = append(want, fmt.Sprint(b))
				}
			}
			if slices.Equal(want, []string{"0"}) {
				want = nil
			}
			query := fmt.Sprintf(`{name = "%d"} %s {resource.service.name = %q} | select(name)`, a, operator, service)
			e, found := searchTempo(anyNode(d), query, at, tokens)
			if !answered(e, query) {
				return false
			}
			for _, t := range found.Traces {
				for _, set := range t.SpanSets {
					for _, s := range set.Spans {
						got = append(got, s.Name)
					}
				}
			}
			slices.Sort(got)
			hold("P134", slices.Equal(got, want), "%s found %v at node %d, not %v. The parents are %v", query, got, e.Node, want, parents)
		}
		return true
	})
}
