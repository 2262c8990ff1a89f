package extreme

import (
	"fmt"
	"net/url"
	"strings"
	"time"
)

// Listing returns the path and the parameters of a read of metrics or logs that evaluates no expression.
func (h Hostile) Listing(now time.Time) (path string, form url.Values) {
	steps := h.Size(11_000)
	step := h.Size(600)
	form = url.Values{"start": {fmt.Sprint(now.Unix() - int64(steps*step))}, "end": {fmt.Sprint(now.Unix())}, "step": {fmt.Sprint(step)}}
	if h.IntN(4) == 0 {
		form.Set("end", fmt.Sprint(now.Unix()+int64(h.Size(1e9))))
	}
	if h.IntN(2) == 0 {
		form.Set("limit", fmt.Sprint(h.Size(100_000)))
	}
	label := h.Pick("id", "pad", "__name__", "job", "service_name", "k8s_pod_name")
	if h.IntN(8) == 0 {
		return h.Pick("/api/v1/rules", "/api/v1/alerts"), nil
	}
	if h.IntN(2) == 0 {
		for range h.Size(20) - 1 {
			form.Add("match[]", h.selector())
		}
		form.Set("query", h.PromQL())
		return "/api/v1/" + h.Pick("series", "labels", "label/"+label+"/values", "metadata", "query_exemplars", "format_query"), form
	}
	for range h.Size(20) {
		form.Add("match[]", h.streams())
	}
	form.Set("query", h.streams())
	form.Set("targetLabels", h.Pick("", label))
	form.Set("aggregateBy", h.Pick("series", "labels"))
	if h.IntN(3) == 0 {
		form.Set("query", h.Lines())
		form.Set("line_limit", fmt.Sprint(h.Size(100_000)))
		return "/loki/api/v1/" + h.Pick("detected_fields", "detected_field/"+label+"/values"), form
	}
	return "/loki/api/v1/" + h.Pick("labels", "label/"+label+"/values", "series", "index/stats", "index/volume", "index/volume_range", "detected_labels"), form
}

// hostileSerials is how many serials the writes of AnyWrite have, so that Traces can guess their ids.
const hostileSerials = 8

// Traces returns the path and the parameters of a read of spans.
func (h Hostile) Traces(now time.Time) (path string, form url.Values) {
	form = url.Values{}
	if h.IntN(2) == 0 {
		form.Set("start", fmt.Sprint(now.Add(-time.Duration(h.Size(30*86400))*time.Second).UnixMicro()))
		form.Set("end", fmt.Sprint(now.UnixMicro()))
	}
	id := func() string {
		return fmt.Sprintf("eeeeeeee%08x%08x%08x", h.IntN(hostileSerials), h.Size(3)-1, h.Size(3)-1)
	}
	switch h.IntN(5) {
	case 0:
		return h.Pick("/api/traces/", "/api/v3/traces/") + id(), form
	case 1:
		for range h.Size(1000) {
			form.Add("traceID", id())
		}
		return "/api/traces", form
	case 2:
		form.Set("service", "extreme")
		return h.Pick("/api/services", "/api/services/extreme/operations", "/api/operations"), form
	case 3:
		for i := range h.Size(1000) {
			form.Add("tag", fmt.Sprint("n0_", i, ":x"))
		}
		form.Set("operation", h.Pick("", "x", strings.Repeat("a", h.Size(10_000))))
	}
	form.Set("service", h.Pick("extreme", "extreme", ""))
	form.Set("limit", fmt.Sprint(h.Size(100_000)))
	return "/api/traces", form
}

// Tail returns the parameters of a live tail.
func (h Hostile) Tail(now time.Time) url.Values {
	form := url.Values{
		"query": {h.oneOf(h.streams, h.Lines)},
		"start": {fmt.Sprint(now.Unix() - int64(h.Size(86400)))},
		"limit": {fmt.Sprint(h.Size(5000))},
	}
	if h.IntN(2) == 0 {
		form.Set("cursor", "none")
	} else {
		form.Set("delay_for", fmt.Sprint(h.IntN(6)))
	}
	return form
}
