package node_test

import (
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"
)

const (
	getOrPost  = "(GET|POST) "
	namespaces = "(/prometheus/config/v1|/loki/api/v1|/api/prom)/rules"
	anyStream  = `{service_name=~".+"}`
)

var routeFamilies = []family{
	{`POST (|/otlp|/api/v1/otlp)/v1/metrics|POST .*MetricsService/Export`, otlpInputs},
	{`POST (|/otlp|/api/v1/otlp)/v1/logs|POST .*LogsService/Export`, otlpInputs},
	{`POST (|/otlp|/api/v1/otlp)/v1/traces|POST .*TraceService/Export`, otlpInputs},
	{`POST /api/v1/write`, remoteWriteInputs},
	{`POST /loki/api/v1/push`, pushInputs},
	{`POST /api/v1/read`, remoteReadInputs},
	{getOrPost + `/api/v1/(query(|_range|_exemplars)|format_query|series|labels|label/{name}/values|metadata|status/tsdb|cardinality/(label_names|label_values|active_series))`,
		parameters("query=a&match[]=a&selector=a&label_names[]=a&step=60", promQL, "query match[] selector", "label_names[] limit metric time timeout lookback_delta")},
	{getOrPost + `/loki/api/v1/query`, parameters("query=vector(1)", logQL, "query", "limit time")},
	{getOrPost + `/loki/api/v1/(query_range|labels?|label/{name}/values|series|index/(stats|volume|volume_range)|detected_(labels|fields|field/{name}/values)|patterns|format_query|tail)`,
		parameters("query="+url.QueryEscape(anyStream)+"&match[]="+url.QueryEscape(anyStream), logQL, "query match[]", "limit since targetLabels cursor")},
	{`GET /tempo/api/((|v2/)(traces/{id}|search/tags|search/tag/{tagAndValues...})|search)`, parameters("", traceQL, "q", "tags scope limit spss minDuration")},
	{`GET /tempo/api/metrics/query(|_range)`, parameters("q={}|rate()", traceQL, "q", "since")},
	{`GET /api/(traces|traces/{id}|services|services/{service}/operations|operations|dependencies)`,
		parameters("service=a", nil, "", "service operation tag tags traceID limit lookback")},
	{`GET /api/v3/(traces|traces/{id}|services|dependencies|trace-summaries)`, parameters("query.service_name=a", nil, "", "query.attributes query.service_name")},
	{`GET /api/v1/export`, exportInputs},
	{`GET /api/v1/audit/(changes|queries)`, parameters("", nil, "", "start end limit")},
	{`POST /api/v1/signin`, parameters("redirect_uri=a", nil, "", "redirect_uri code verifier refresh_token")},
	{`GET /api/v3/operations`, parameters("service=a", nil, "", "service span_kind")},
	{`POST /api/v1/deletions(|/preview)`, parameters("signal=metrics&match[]=b", promQL, "match[]", "signal")},
	{`(POST|PUT) /api/v1/admin/tsdb/delete_series`, parameters("match[]=b", promQL, "match[]", "")},
	{`(POST|PUT) /loki/api/v1/delete`, parameters(`query={a="c"}`, logQL, "query", "")},
	{`POST /api/v1/silences`, parameters(`labels={"a":"b"}&duration=1h`, nil, "", "labels duration comment")},
	{`GET /api/v1/silences|DELETE /api/v1/silences/{id}`, noInputs},
	{`PUT /api/v1/rules/files/{name}|POST ` + namespaces + `/{namespace}`, ruleInputs},
	{`(GET|DELETE) (/api/v1/(rules|alerts|rules/files|rules/files/{name})|` + namespaces + `(|/{namespace}|/{namespace}/{group}))`,
		parameters("", nil, "", "type file[] rule_group[] rule_name[]")},
	{`GET (/{\$}|/assets/{name}|/ready|/metrics|/debug/pprof/(|profile|trace)|/api/v1/(whoami|cluster|usage|queries|deletions)|/tempo/api/(echo|{other...}))|` +
		`.*/status/buildinfo|(GET|DELETE) /loki/api/v1/delete|DELETE /api/v1/(queries|deletions)/{id}|.*/clean_tombstones`, noInputs},
}

// textSizes end just within the limits of TraceQL, of LogQL, of a URL and of a form.
var textSizes = []int{2 << 10, 63 << 10, 127 << 10, 320 << 10, 1300 << 10}

// language returns the extremes of a size.
type language func(size int) map[string]string

func selectors(size int) map[string]string {
	return map[string]string{
		"a long value":      `{a="` + times("x", size) + `"}`,
		"many matchers":     `{a="b"` + numbered(`,k0000000!~"v+"`, size) + "}",
		"many alternatives": `{a=~"b` + numbered("|0000000.", size) + `"}`,
		"a deep pattern":    `{a=~"` + nested("(", "b", ")+", size) + `"}`,
	}
}

func promQL(size int) map[string]string {
	all := selectors(size)
	all["many terms"] = "a" + fill("+a", size)
	all["deep brackets"] = nested("(", "a", ")", size)
	all["deep signs"] = times("-", size) + "a"
	all["deep subqueries"] = nested("max_over_time(", "a", "[1m:1m])", size)
	return all
}

func logQL(size int) map[string]string {
	const count = "count_over_time(" + anyStream + "[1m])"
	all := selectors(size)
	all["many stages"] = anyStream + fill(`!="b"|json`, size)
	all["many terms"] = count + fill("+"+count, size)
	all["deep brackets"] = nested("sum(", count, ")", size)
	all["a deep filter"] = anyStream + "|" + nested("(", `a="b"`, ")", size)
	all["a deep template"] = anyStream + `|line_format "{{` + nested("(", "1", ")", size) + `}}"`
	return all
}

func traceQL(size int) map[string]string {
	all := map[string]string{
		"a long value":   `{.a="` + times("x", size) + `"}`,
		"many terms":     "{.a=1" + numbered("||.k0000000=1", size) + "}",
		"many sets":      "{}" + fill(">>{}", size),
		"deep brackets":  nested("(", "{}", ")", size),
		"deep signs":     "{" + times("!", size) + "true}",
		"a deep pattern": `{name=~"` + nested("(", "a", ")+", size) + `"}`,
	}
	for name, text := range maps.Clone(all) {
		all["the rate of "+name] = text + "|rate()"
	}
	return all
}

// anyText has the extremes of lists, of logfmt and of JSON.
func anyText(size int) map[string]string {
	return map[string]string{
		"a long number": times("1", size),
		"many pairs":    numbered("k0000000=v, ", size),
		"many members":  `{"a":"b"` + numbered(`,"k0000000":"v"`, size) + "}",
		"deep arrays":   unknownArrays(size),
	}
}

// parameters returns inputs that change one parameter of a plain request at a time. Some hold a language, and the others any text.
func parameters(plain string, extremes language, inLanguage, others string) func(*testing.T, string, func(input)) {
	return func(t *testing.T, pattern string, send func(input)) {
		base, err := url.ParseQuery(plain)
		if err != nil {
			t.Fatal(err)
		}
		addTimes(base, pattern)
		with := func(what, name string, values ...string) {
			form := maps.Clone(base)
			form[name] = values
			in := formInput(pattern, form)
			in.name, in.plain = what+" in "+name, name == "nothing"
			send(in)
		}
		vary := func(names string, extremes language, sizes []int) {
			for _, size := range sizes {
				texts := extremes(size)
				for _, what := range slices.Sorted(maps.Keys(texts)) {
					for name := range strings.FieldsSeq(names) {
						with(fmt.Sprint(what, " of ", size), name, texts[what])
					}
				}
			}
		}
		with("no change", "nothing")
		if extremes != nil {
			vary(inLanguage, extremes, textSizes)
		}
		others := others + " start step commit_token"
		vary(others, anyText, textSizes[1:2])
		for name := range strings.FieldsSeq(inLanguage + " " + others) {
			with("many values", name, slices.Repeat([]string{base.Get(name)}, 9000)...)
		}
	}
}

func exportInputs(t *testing.T, pattern string, send func(input)) {
	parameters("signal=metrics&query=a", promQL, "query", "signal keep_going")(t, pattern, send)
	parameters("signal=logs&query={}", logQL, "query", "")(t, pattern, send)
	parameters("signal=traces&query={}", traceQL, "query", "")(t, pattern, send)
}

// addTimes asks for the last hour, as each protocol spells it.
func addTimes(form url.Values, pattern string) {
	end := time.Now()
	start := end.Add(-time.Hour)
	switch {
	case strings.Contains(pattern, "/v3/"):
		for from, to := range map[string]string{"query.start_time_min": "query.start_time_max", "start_time": "end_time"} {
			form.Set(from, start.Format(time.RFC3339))
			form.Set(to, end.Format(time.RFC3339))
		}
	case !form.Has("service"):
		form.Set("start", fmt.Sprint(start.Unix()))
		form.Set("end", fmt.Sprint(end.Unix()))
	}
}

func formInput(pattern string, form url.Values) input {
	switch {
	case strings.HasSuffix(pattern, "/tail"):
		return input{query: form.Encode(), header: http.Header{
			"Connection": {"Upgrade"}, "Upgrade": {"websocket"}, "Sec-Websocket-Version": {"13"}, "Sec-Websocket-Key": {times("A", 22) + "=="},
		}}
	case strings.HasPrefix(pattern, "GET "):
		return input{query: form.Encode()}
	}
	return input{body: form.Encode(), header: typed("application/x-www-form-urlencoded")}
}

// noInputs is for the routes that read an id at most.
func noInputs(_ *testing.T, _ string, send func(input)) {
	long := times("1", textSizes[1]/2)
	send(input{name: "a long id", wildcard: long, query: "seconds=1&request_id=" + long})
	send(input{name: "many parameters", query: "seconds=1" + numbered("&k0000000=v", textSizes[1])})
	send(input{name: "a body", query: "seconds=1", body: unknownArrays(bodySizes[0]), header: typed(asJSON)})
}

func remoteReadInputs(_ *testing.T, _ string, send func(input)) {
	read := func(name, request string) {
		send(input{name: name, body: snappyBlock(request), header: typed(asProtobuf), plain: name == "one query"})
	}
	matcher := func(name, pattern string) string {
		return inField(numberField(1, 2)+inField(name, 2)+inField(pattern, 3), 3)
	}
	query := func(more string) string {
		return inField(numberField(2, time.Now().UnixMilli())+matcher("__name__", "a")+more, 1)
	}
	read("one query", query(""))
	for _, size := range []int{2 << 10, 255 << 10, bodySizes[0]} {
		read("a long value", query(matcher("a", times("x", size))))
		read("many queries", fill(query(""), size))
		read("many matchers", query(numbered(matcher("k0000000", "v*"), size)))
		read("a deep pattern", query(matcher("a", nested("(", "b", ")*", size))))
		read("a deep unknown field", query(unknownGroups(size)))
	}
}

func ruleInputs(_ *testing.T, pattern string, send func(input)) {
	group := func(name, rules string) {
		text := "{name: g, interval: 1h, rules: [" + rules + "]}"
		if strings.HasPrefix(pattern, "PUT ") {
			text = "groups: [" + text + "]"
		}
		send(input{name: name, body: text, header: typed("application/yaml"), plain: name == "one rule"})
	}
	annotated := func(annotations string) string { return "{alert: a, expr: a, annotations: {" + annotations + "}}" }
	group("one rule", annotated(""))
	for _, size := range []int{2 << 10, 15 << 10, 1000 << 10, 4000 << 10} {
		group("a long value", annotated("a: "+times("x", size)))
		group("many rules", numbered("{record: r0000000, expr: a},", size))
		group("many annotations", annotated(numbered("k0000000: v,", size)))
		group("many aliases", "&r "+annotated(numbered("k0000000: v,", size/2))+fill(",*r ", size/2))
		group("deep lists", nested("[", "", "]", size))
		group("a deep template", annotated(`a: "{{`+nested("(", "1", ")", size)+`}}"`))
		group("a deep expression", `{record: r, expr: "`+nested("(", "a", ")", size)+`"}`)
	}
}
