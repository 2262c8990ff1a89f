package main

import (
	"context"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// Rules in TraceQL see only the spans of their last interval, so each failed span is the whole cause of an alert.
const (
	spanInterval = 2000
	spanRules    = `groups:
- name: spans
  interval: 2s
  rules:
  - {alert: SpanFailed, expr: '{resource.service.name = "watched" && status = error} | count_over_time() by (span.job) > 0', annotations: {spans: '{{ $value }}'}}
  - {record: watched_spans, expr: '{resource.service.name = "watched"} | count_over_time()'}`
)

type watchedSpan struct {
	at, acked     int64
	failed, paged bool
}

var watchedSpans []*watchedSpan

func loadSpanRules() {
	path := filepath.Join(*dir, "spans.yaml")
	must("", os.WriteFile(path, []byte(spanRules), 0o644))
	must(pail("rules", "load", "--tenant", probeTenant, path))
}

// sendWatchedSpan sends one until it is acknowledged, and sometimes once more. Its time is on no interval's edge.
func sendWatchedSpan(ctx context.Context, d dice) {
	s, id := &watchedSpan{at: wallNow(), failed: d.oneIn(2)}, 0
	locked(func() { id, watchedSpans = len(watchedSpans), append(watchedSpans, s) })
	span := m{"traceId": fmt.Sprintf("e%031x", id), "spanId": "0000000000000001", "name": "watched", "startTimeUnixNano": fmt.Sprint(s.at*1e6 + 500),
		"endTimeUnixNano": nano(s.at + 1), "attributes": attributes("job", fmt.Sprint(id)), "status": m{"code": map[bool]int{true: 2}[s.failed]}}
	p := jsonParcel("/v1/traces", m{"resourceSpans": []m{{"resource": m{"attributes": attributes("service.name", "watched")}, "scopeSpans": []m{{"spans": []m{span}}}}}})
	if lying("unseen") && d.oneIn(10) || p.deliver(ctx, d) != "" {
		locked(func() { s.acked = wallNow() })
		if d.oneIn(4) && !lying("unseen") {
			p.deliver(ctx, d)
		}
	}
}

func hearSpan(labels, annotations map[string]string) {
	id, caused := int(number(labels["job"])), false
	locked(func() {
		if caused = id < len(watchedSpans) && watchedSpans[id].failed; caused {
			watchedSpans[id].paged = true
		}
	})
	hold("P389", caused && annotations["spans"] == "1", "an alert that is not of one failed span: %v %v", labels, annotations)
}

// awaitSpans wants an alert for each failed span from before the faults ended. One that was over 100 s late may wait for a later replay.
func awaitSpans() {
	var owed []*watchedSpan
	locked(func() {
		owed = slices.DeleteFunc(slices.Clone(watchedSpans), func(s *watchedSpan) bool {
			return !s.failed || s.acked == 0 || s.acked > s.at+100_000 || s.at > byWall(history.Calm)
		})
	})
	for _, s := range owed {
		var paged bool
		for locked(func() { paged = s.paged }); !paged && now() < history.Calm+240_000; locked(func() { paged = s.paged }) {
			time.Sleep(time.Second)
		}
		hold("P389", paged, "the failed span of %d, which was acknowledged %d ms later, fired no alert", s.at, s.acked-s.at)
	}
}

// auditSpans wants each interval's count to have the spans that were acknowledged before its end, and no others but those that were sent for it.
func auditSpans(d dice) bool {
	e, found := post(anyNode(d), patient, probeTenant, "/api/v1/query", url.Values{"query": {"watched_spans[3h]"}}, "X-Read-Consistency", "strong")
	if !answered(e, "the recorded counts of spans") {
		return false
	}
	counts, phase := map[int64]float64{}, int64(0)
	for _, s := range found.Data.Result {
		for _, v := range s.Values {
			counts[millis(v[0])], phase = number(v[1]), millis(v[0])%spanInterval
		}
	}
	for end := history.Loaded/spanInterval*spanInterval + phase; end < history.Calm; end += spanInterval {
		var least, most float64
		for _, s := range watchedSpans {
			if end-spanInterval <= s.at && s.at < end {
				if most++; s.acked != 0 && s.acked < end {
					least++
				}
			}
		}
		hold("P389", least <= counts[end] && counts[end] <= most, "the rule recorded %v spans at %d, and not %v to %v", counts[end], end, least, most)
	}
	return true
}
