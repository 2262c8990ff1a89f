package fleet

import (
	"fmt"
	"net/url"
	"time"
)

// WideQuestion is what someone asks in an incident, not knowing which service is at fault. Its answer is not checked.
type WideQuestion struct {
	Kind string
	URL  string
}

// busiestServices is how many of them people suspect.
const busiestServices = 10

// WideQuestions returns one question of each kind. Each draw has its own ids, service and range of about an hour.
func (f *Fleet) WideQuestions(draw uint64, at time.Time) []WideQuestion {
	r := rng(draw)
	end := at.Unix() - int64(r.intn(60))
	start := end - 3600 + int64(r.intn(120))
	suspect := f.services[r.skewed(min(busiestServices, len(f.services)))]
	requestID, _ := f.pickRequest(&r, suspect, at)
	traceID := f.traceID(f.TraceLookup(r.next(), at).(*traceLookup).trace)

	over := func(path string, pairs ...string) string {
		values := url.Values{"start": {fmt.Sprint(start)}, "end": {fmt.Sprint(end)}}
		for i := 0; i < len(pairs); i += 2 {
			values.Set(pairs[i], pairs[i+1])
		}
		return path + "?" + values.Encode()
	}
	instant := func(query string) string {
		return "/api/v1/query?" + url.Values{"query": {query}, "time": {fmt.Sprint(end)}}.Encode()
	}
	graph := func(query string) string { return over("/api/v1/query_range", "query", query, "step", "15") }
	logs := func(query string, pairs ...string) string {
		return over("/loki/api/v1/query_range", append([]string{"query", query, "limit", "100"}, pairs...)...)
	}
	volume := func(selector string) string {
		return logs("sum by (severity_text) (count_over_time("+selector+"[1m]))", "step", "60")
	}
	const every = `{service_name=~".+"}`
	one := fmt.Sprintf("{service_name=%q}", suspect.name)
	return []WideQuestion{
		{"label names", over("/api/v1/labels")},
		{"metric names", over("/api/v1/label/__name__/values")},
		{"the busiest job", instant("topk(1, count by (job) (up))")},
		{"one instance", instant(fmt.Sprintf("limitk(1, up{job=%q})", suspect.name))},
		{"every series of one instance", over("/api/v1/series", "match[]", fmt.Sprintf("{instance=%q}", pick(&r, suspect.instances).address))},
		{"ten busiest services", graph("topk(10, sum by (job) (rate(http_requests_total[5m])))")},
		{"p99 of all services", graph("histogram_quantile(0.99, sum by (le) (rate(http_request_duration_seconds_bucket[5m])))")},
		{"a join across services", graph("sum by (job) (rate(process_cpu_seconds_total[5m]) * on (job, instance) group_left max by (job, instance) (up))")},
		{"log services", over("/loki/api/v1/label/service_name/values")},
		{"old lines of one service", logs(one, "end", fmt.Sprint(end-3000), "limit", "1000")},
		{"a request's id in all services", logs(fmt.Sprintf("%s |= %q", every, requestID))},
		{"a trace's lines in all services", logs(fmt.Sprintf(`%s | trace_id="%016x%016x"`, every, traceID[0], traceID[1]))},
		{"an absent address in all services", logs(fmt.Sprintf(`%s |= "10.251.%d.%d"`, every, 100+r.intn(155), 100+r.intn(155)))},
		{"volume by level of one service", volume(one)},
		{"volume by level of all services", volume(every)},
		{"slow traces of one service", over("/api/traces", "service", suspect.name, "minDuration", "20s", "limit", "20",
			"start", fmt.Sprint(start*1e6), "end", fmt.Sprint(end*1e6))},
	}
}
