package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"net/url"
	"slices"
	"strings"
)

// facts are an answer, as numbers by name.
type facts map[string]float64

// A question about a ledger returns a request, and the answer that some rows call for.
type question func(d dice, rows []entry) (path string, form url.Values, want facts)

// ask holds one answer against the ledger. Tokens do not carry deletions, so it is strong for 10 s after one.
func (l *Ledger) ask(d dice, q question, tenant string) bool {
	rows := l.rowsOf(tenant)
	slices.SortFunc(rows, func(a, b entry) int { return cmp.Compare(a.at, b.at) })
	path, form, want := q(d, rows)
	n, level, tokens, promise := anyNode(d), "strong", "", map[string]string{"metrics": "P47", "logs": "P48", "traces": "P49"}[l.Signal]
	if strings.HasPrefix(path, "/tempo") && !n.current.Load() {
		return false
	}
	if d.oneIn(2) && (tenant == probeTenant || l.deletionsAreRead()) && restored.Load() == 0 {
		level, tokens = "", strings.Join(l.tokens[tenant], ",")
	}
	if tenant == eraseTenant && len(l.deleted) > 0 {
		promise = "P160"
	}
	e, _, body := call(n, patient, "GET", path+"?"+form.Encode(), nil, "X-Scope-OrgID", tenant, "X-Read-Consistency", level, "X-Commit-Token", tokens,
		"Cache-Control", pick(d, "", "", "", "", "", "no-store"))
	if e.Status == 404 && strings.Contains(path, "/traces/") {
		e.Status, body = 200, []byte("{}")
	}
	if !answered(e, fmt.Sprint(path, form)) {
		return false
	}
	got := factsOf(body)
	wrong := differences(got, want)
	l.note("asked node %d as %s at the level %q for %s %v, and got %d facts, %d wrong", n.i, tenant, level, path, form, len(got), len(wrong))
	count("answers about ledgers of " + l.Signal)
	hold(promise, len(wrong) == 0, "node %d answered %s %v of tenant %s at the level %q with %d of %d facts wrong: %.600s\n    %s",
		n.i, path, form, tenant, level, len(wrong), len(want), strings.Join(wrong, "; "), l.changes())
	return true
}

func differences(got, want facts) (wrong []string) {
	both := facts{}
	maps.Copy(both, got)
	maps.Copy(both, want)
	for _, k := range slices.Sorted(maps.Keys(both)) {
		g, has := got[k]
		if w, wanted := want[k]; has != wanted || math.IsNaN(g) || math.Abs(g-w) > 1e-9*math.Abs(w) {
			wrong = append(wrong, fmt.Sprintf("%s is %v (there: %v), not %v (%v)", k, g, has, w, wanted))
		}
	}
	return wrong
}

// factsOf reads an answer in every shape that one can have. Those that it does not have add nothing.
func factsOf(body []byte) facts {
	var graph matrix
	var names struct{ Data []string }
	var sets struct {
		Data []struct {
			Pod   string
			Spans []struct{ SpanID string }
		}
	}
	var tempo tempoAnswer
	got := facts{}
	if !json.Valid(body) {
		got["not JSON"]++
	}
	if json.Unmarshal(body, &graph) == nil {
		for _, s := range graph.Data.Result {
			for _, v := range s.Values {
				if s.Stream != nil {
					got[fmt.Sprint(v[1], "@", v[0])]++
				} else {
					got[fmt.Sprint(s.Metric["pod"], s.Metric["detected_level"], "@", millis(v[0]))] += number(v[1])
				}
			}
		}
	}
	if json.Unmarshal(body, &names) == nil {
		for _, name := range names.Data {
			got[name]++
		}
	}
	if json.Unmarshal(body, &sets) == nil {
		for _, set := range sets.Data {
			if set.Pod != "" {
				got[set.Pod] = 1
			}
			for _, s := range set.Spans {
				got[fmt.Sprintf("%016s", s.SpanID)]++
			}
		}
	}
	if json.Unmarshal(body, &tempo) == nil {
		tempo.addTo(got)
	}
	return got
}

func (a tempoAnswer) addTo(got facts) {
	for _, t := range a.Traces {
		for _, set := range t.SpanSets {
			for _, s := range set.Spans {
				got[fmt.Sprintf("%016s", s.SpanID)]++
			}
		}
	}
	for _, s := range a.Series {
		for _, label := range s.Labels {
			got[label.Value.StringValue] += s.Value
		}
	}
	for _, v := range a.TagValues {
		got[v.Value]++
	}
}

func counted(rows []entry, name func(entry) string) facts {
	want := facts{}
	for _, e := range rows {
		want[name(e)]++
	}
	return want
}

func listed(rows []entry, name func(entry) string) facts {
	want := counted(rows, name)
	for k := range want {
		want[k] = 1
	}
	return want
}

// A measure makes one step of a series from the rows of its window, which are in order.
type measure func(in []entry, at, window int64) (value float64, ok bool)

func summed(of func(entry) int) measure {
	return func(in []entry, _, _ int64) (value float64, ok bool) {
		for _, e := range in {
			value += float64(of(e))
		}
		return value, true
	}
}

func latest(in []entry, _, _ int64) (float64, bool) { return float64(in[len(in)-1].value), true }

func perSecond(in []entry, at, window int64) (float64, bool) {
	var times []int64
	var values []float64
	for _, e := range in {
		times, values = append(times, e.at/1e6), append(values, float64(e.value))
	}
	return rateOf(times, values, at, window)
}

// graph is asked again and again, as by a dashboard: on the same steps, over a span that slides a little.
func (l *Ledger) graph(path, query string, step, window int64, group func(entry) string, of measure) question {
	query = strings.NewReplacer("SEL", fmt.Sprintf(`{ledger=%q}`, l.Name), "WIN", fmt.Sprint(window/1000, "s")).Replace(query)
	from := l.base - 2*step
	return func(d dice, rows []entry) (string, url.Values, facts) {
		if d.oneIn(8) {
			from += step
		}
		to, want := from+(ledgerMillis/step+d.Int64N(4))*step, facts{}
		after := func(ms int64) int {
			i, _ := slices.BinarySearchFunc(rows, ms*1e6+1, func(e entry, at int64) int { return cmp.Compare(e.at, at) })
			return i
		}
		for t := from; t <= to; t += step {
			bySeries := map[[2]string][]entry{}
			for _, e := range rows[after(t-window):after(t)] {
				key := [2]string{group(e), e.podName()}
				bySeries[key] = append(bySeries[key], e)
			}
			for key, in := range bySeries {
				if v, ok := of(in, t, window); ok {
					want[fmt.Sprint(key[0], "@", t)] += v
				}
			}
		}
		return path, url.Values{"query": {query}, "start": {sec(from)}, "end": {sec(to)}, "step": {sec(step)}}, want
	}
}

// whole adds the times of all the ledger's rows to some parameters, which are keys and values by turns.
func (l *Ledger) whole(kv ...string) url.Values {
	form := url.Values{"start": {rfc3339(l.base - 60_000)}, "end": {rfc3339(l.base + ledgerMillis + 60_000)}}
	for ; len(kv) > 0; kv = kv[2:] {
		form.Set(kv[0], kv[1])
	}
	return form
}

func fixedQuestion(path string, form url.Values, tally func([]entry, func(entry) string) facts, name func(entry) string) question {
	return func(_ dice, rows []entry) (string, url.Values, facts) { return path, form, tally(rows, name) }
}

// questions begin with the two that are asked after every change.
func (l *Ledger) questions(d dice) []question {
	first, others := map[string]func(dice) (_, _ []question){"metrics": l.ofSamples, "logs": l.ofLines, "traces": l.ofSpans}[l.Signal](d)
	d.Shuffle(len(first), func(i, j int) { first[i], first[j] = first[j], first[i] })
	return append(first, others...)
}

func ungrouped(entry) string { return "" }

func (l *Ledger) ofSamples(d dice) (graphs, others []question) {
	const path = "/api/v1/query_range"
	step, all := pick[int64](d, 15_000, 30_000, 47_000), fmt.Sprintf(`owed_total{ledger=%q}`, l.Name)
	graphs = []question{
		l.graph(path, "sum by (pod) (rate(owed_totalSEL[WIN]))", step, pick[int64](d, 60_000, 600_000), entry.podName, perSecond),
		l.graph(path, "sum(rate(owed_totalSEL[WIN]))", step, 300_000, ungrouped, perSecond),
		l.graph(path, "histogram_count(sum(rate(waitsSEL[WIN])))", step, 120_000, ungrouped, perSecond),
		l.graph(path, "sum by (pod) (owed_totalSEL)", step, 300_000, entry.podName, latest),
		l.graph(path, "sum(sum_over_time(owed_totalSEL[WIN]))", step, 60_000, ungrouped, summed(func(e entry) int { return e.value })),
		l.graph(path, "sum by (pod) (count_over_time(owed_totalSEL[WIN]))", step, 420_000, entry.podName, summed(func(entry) int { return 1 })),
	}
	return graphs, []question{
		l.graph(path, "owed_totalSEL", step, 300_000, entry.podName, latest),
		fixedQuestion("/api/v1/series", l.whole("match[]", all), listed, entry.podName),
		fixedQuestion("/api/v1/label/pod/values", l.whole("match[]", all), listed, entry.podName),
	}
}

func (l *Ledger) ofLines(d dice) (graphs, others []question) {
	const path = "/loki/api/v1/query_range"
	step, all := pick[int64](d, 5000, 60_000, 300_000), fmt.Sprintf(`{ledger=%q}`, l.Name)
	level, lines := func(e entry) string { return e.level }, summed(func(entry) int { return 1 })
	graphs = []question{
		l.graph(path, "sum by (detected_level) (count_over_time(SEL[WIN]))", step, step, level, lines),
		l.graph(path, "sum by (level, detected_level) (count_over_time(SEL | drop __error__ [WIN]))", step, step, level, lines),
		l.graph(path, "sum by (pod) (count_over_time(SEL[WIN]))", step, 2*step, entry.podName, lines),
		l.graph(path, "sum(bytes_over_time(SEL[WIN]))", step, step, ungrouped, summed(func(e entry) int { return len(e.line()) })),
	}
	search := func(d dice, rows []entry) (string, url.Values, facts) {
		word := pick(d, "word=", "77x", "error v=1", fmt.Sprintf("w%dx", pick(d, l.written...).n))
		found := where(rows, func(e entry) bool { return strings.Contains(e.line(), word) })
		return path, l.whole("query", fmt.Sprintf("%s |= %q", all, word), "limit", "5000"), counted(found, func(e entry) string { return fmt.Sprint(e.line(), "@", e.at) })
	}
	return graphs, []question{search, search, search,
		fixedQuestion("/loki/api/v1/series", l.whole("match[]", all), listed, entry.podName),
		fixedQuestion("/loki/api/v1/label/pod/values", l.whole("query", all), listed, entry.podName),
	}
}

func (l *Ledger) ofSpans(dice) (searches, others []question) {
	service := fmt.Sprintf(`resource.service.name = %q`, l.Name)
	id, name := func(e entry) string { return fmt.Sprintf("%016x", e.n+1) }, func(e entry) string { return fmt.Sprint("t", e.n%ledgerTraces) }
	search := func(d dice, rows []entry) (string, url.Values, facts) {
		some := pick(d, l.written...)
		query, is := fmt.Sprintf(`{span.word = "%sw%d"}`, l.Name, some.n), func(e entry) bool { return e.n == some.n }
		if d.oneIn(3) {
			query, is = fmt.Sprintf(`{%s && duration >= %dms}`, service, some.value), func(e entry) bool { return e.value >= some.value }
		}
		return "/tempo/api/search", l.whole("q", query, "spss", "0"), counted(where(rows, is), id)
	}
	byID := func(d dice, rows []entry) (string, url.Values, facts) {
		trace := l.trace(d.IntN(ledgerTraces))
		return "/api/traces/" + trace, nil, counted(where(rows, func(e entry) bool { return l.trace(e.n) == trace }), id)
	}
	return []question{search, byID, fixedQuestion("/tempo/api/metrics/query", l.whole("q", "{"+service+"} | count_over_time() by (name)"), counted, name)}, []question{
		fixedQuestion("/api/traces", url.Values{"service": {l.Name}}, counted, id),
		fixedQuestion("/api/services/"+l.Name+"/operations", nil, listed, name),
		fixedQuestion("/tempo/api/v2/search/tag/name/values", l.whole("q", "{"+service+"}"), listed, name),
	}
}
