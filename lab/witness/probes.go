package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// A probe is a few requests whose answers are checked on the spot. Each has streams or series of its own.
const probeTenant = "probe"

var (
	probes = []func(context.Context, dice){probeLateLines, probeTwoPods, probeRegexps, probeFollow, newer(probeRevocation), probeRate, probeSeriesLimit,
		probePair, newer(probeDeltas), probeColliding, probeLabels, probeTags, newer(probeTies), newer(probeResent), newer(probeCutTrace), probeFamily, probeNeighbours}
	// early is set while nodes of a build without format versions, such as b2bf69e, may run. It made no promise after P114.
	early atomic.Bool
	// atAudit are the checks that new nodes must pass again.
	atAudit []func(d dice) (answered bool)
	// ledgerAudits are those that a restored store must pass too.
	ledgerAudits []func(d dice) (answered bool)
)

// newer holds a probe back while an early build could take its writes or commands.
func newer(probe func(context.Context, dice)) func(context.Context, dice) {
	return func(ctx context.Context, d dice) {
		if !early.Load() {
			probe(ctx, d)
		}
	}
}

// holdIfCalm is a check that counts only on a healthy store, with no fault in the last minute.
func holdIfCalm(promise string, e Exchange, ok bool, format string, args ...any) {
	f := Finding{Promise: promise, IfCalm: &e}
	if !ok {
		f.Text = fmt.Sprintf("at %.1fs: ", time.Since(began).Seconds()) + fmt.Sprintf(format, args...)
	}
	locked(func() { history.Findings = append(history.Findings, f) })
}

// answered keeps the exchange of a valid request, whose status is checked in the end.
func answered(e Exchange, what string) bool {
	locked(func() { history.Others = append(history.Others, Other{e, what}) })
	return e.Status/100 == 2
}

// aboutDamage says that an error names an object that a fault has hidden or spoilt.
func aboutDamage(e Exchange) bool {
	return strings.Contains(e.Text, "pail repair") || namesObject.MatchString(e.Text)
}

var namesObject = regexp.MustCompile(`(blocks|segments|commits)/`)

// push returns the token of some lines, which are a nanosecond apart, or nothing.
func push(n *node, tenant string, stream m, at int64, lines ...string) (token string) {
	e, h, _ := call(n, 20*time.Second, "POST", "/loki/api/v1/push", pushBody(stream, at, lines), "Content-Type", "application/json", "X-Scope-OrgID", tenant)
	if !answered(e, "a push") {
		return ""
	}
	return h.Get("X-Commit-Token")
}

func pushBody(stream m, at int64, lines []string) []byte {
	var values [][]string
	for i, line := range lines {
		values = append(values, []string{fmt.Sprint(at*1e6 - int64(i)), line})
	}
	body, _ := json.Marshal(m{"streams": []m{{"stream": stream, "values": values}}})
	return body
}

// retried returns the first token that an attempt gets, or nothing if ctx ends.
func retried(ctx context.Context, try func() string) (token string) {
	for token == "" && sleep(ctx, 100*time.Millisecond) {
		token = try()
	}
	return token
}

func post(n *node, patience time.Duration, tenant, path string, form url.Values, header ...string) (Exchange, matrix) {
	header = append(header, "Content-Type", "application/x-www-form-urlencoded", "X-Scope-OrgID", tenant)
	e, _, body := call(n, patience, "POST", path, []byte(form.Encode()), header...)
	var found matrix
	json.Unmarshal(body, &found)
	return e, found
}

func linesOf(found matrix) (lines []string) {
	for _, s := range found.Data.Result {
		for _, v := range s.Values {
			lines = append(lines, v[1].(string))
		}
	}
	return lines
}

// probeLateLines opens a tail whose first batch is full, and then sends lines that are older than that batch.
// A last line shows that the tail has read past them. It may close instead, but may not leave one out or send one twice.
func probeLateLines(ctx context.Context, d dice) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	var reading sync.WaitGroup
	defer reading.Wait()
	defer cancel()
	service := fmt.Sprint("late", d.Uint64())
	send := func(pod string, at int64, lines ...string) bool {
		return retried(ctx, func() string {
			return push(anyNode(d), probeTenant, m{"service_name": service, "pod": pod}, at, lines...)
		}) != ""
	}
	got := map[string]int{}
	await := func(line string) (came bool) {
		for !came && sleep(ctx, 100*time.Millisecond) {
			locked(func() { came = got[line] > 0 })
		}
		return came
	}
	if !send("busy", now(), strings.Fields(list(150, "first#", " "))...) || !sleep(ctx, time.Second) {
		return
	}
	n := anyNode(d)
	reading.Go(func() {
		defer cancel()
		tail(ctx, n, probeTenant, url.Values{"query": {fmt.Sprintf(`{service_name=%q}`, service)}}, func(line string) { locked(func() { got[line]++ }) })
	})
	if !await("first0") {
		return
	}
	inTime := map[string]bool{}
	for _, age := range []int64{0, 5000, 90_000, 200_000, 40 * 60_000} {
		line, at := fmt.Sprint(age, " ms late"), now()-age
		if !send("late", at, line) || d.oneIn(2) && !send("late", at, line) {
			return
		}
		inTime[line] = now() < at+100_000
	}
	if !sleep(ctx, 11*time.Second) || !send("busy", now(), "last") || !await("last") || !sleep(ctx, 3*time.Second) {
		return
	}
	for line, inTime := range inTime {
		var times int
		locked(func() { times = got[line] })
		if inTime || times > 1 {
			hold("P50", times == 1, "the tail of %s at node %d sent the line %q %d times", service, n.i, line, times)
		} else {
			hold("P114", times == 1, "the tail of %s at node %d stayed open, and never sent the line %q", service, n.i, line)
		}
	}
}

// probeTwoPods sends one millisecond's deltas from resources that have no service.instance.id. Each must count once, whatever is retried.
func probeTwoPods(ctx context.Context, d dice) {
	service, at := fmt.Sprint("pods", d.Uint64()), now()
	key := pick(d, "k8s.pod.name", "host.name", "process.pid", "team")
	var tokens []string
	for _, pod := range []int{3, 4, 3, 100} {
		attributes := []m{{"key": "service.name", "value": m{"stringValue": service}}, {"key": key, "value": m{"stringValue": fmt.Sprint("p", pod)}}}
		d.Shuffle(2, func(i, j int) { attributes[i], attributes[j] = attributes[j], attributes[i] })
		points := []m{{"timeUnixNano": nano(at), "asInt": fmt.Sprint(pod)}}
		metric := m{"name": "requests_total", "sum": m{"aggregationTemporality": 1, "isMonotonic": true, "dataPoints": points}}
		body, _ := json.Marshal(m{"resourceMetrics": []m{{"resource": m{"attributes": attributes}, "scopeMetrics": []m{{"metrics": []m{metric}}}}}})
		rejected := false
		token := retried(ctx, func() string {
			e, h, reply := call(anyNode(d), 20*time.Second, "POST", "/v1/metrics", body, "Content-Type", "application/json", "X-Scope-OrgID", probeTenant)
			rejected = answered(e, "OTLP metrics") && strings.Contains(string(reply), "rejected")
			hold("P29", !rejected, "a valid OTLP point got %s", reply)
			return h.Get("X-Commit-Token")
		})
		if token == "" || rejected {
			return
		}
		tokens = append(tokens, token)
	}
	check := func(d dice) bool {
		query := fmt.Sprintf(`sum(sum_over_time(requests_total{job=%q}[5m]))`, service)
		e, found := post(anyNode(d), 20*time.Second, probeTenant, "/api/v1/query", url.Values{"query": {query}, "time": {sec(at + 1000)}, "commit_token": tokens})
		if !answered(e, "a sum of deltas") {
			return false
		}
		all := found.Data.Result
		hold("P1", len(all) == 1 && number(all[0].Value[1]) == 107, "resources that differ in %s sent 3, 4 and 100, and %s is %+v", key, query, all)
		return true
	}
	check(d)
	locked(func() { atAudit = append(atAudit, check) })
}

func randomRegexp(d dice) string {
	var branches []string
	for range 1 + d.IntN(3) {
		branch := ""
		for range 1 + d.IntN(3) {
			branch += pick(d, "E", "e", "[Ee]", "(?i:e)", "(?i:s)", "s", "k", "(?i:k)", "[0-9]", ".", ".*", "e+", "(e|S)", "s?")
		}
		branches = append(branches, branch)
	}
	return pick(d, "", "", "(?i)") + strings.Join(branches, "|")
}

// probeRegexps wants filters of lines, selectors of streams and selectors of series to match what Go's regexp does.
func probeRegexps(ctx context.Context, d dice) {
	service, at := fmt.Sprint("words", d.Uint64()), now()
	var words []string
	for range 60 {
		word := ""
		for range 1 + d.IntN(3) {
			word += pick(d, "e", "E", "s", "S", "k", "K", "1")
		}
		words = append(words, word)
	}
	slices.Sort(words)
	words = slices.Compact(words)
	var streams []m
	var samples []byte
	for _, word := range words {
		streams = append(streams, m{"stream": m{"service_name": service, "word": word}, "values": [][]string{{nano(at), word}}})
		samples = append(samples, series(sample(1, at), "__name__", "words", "job", service, "word", word)...)
	}
	lines, _ := json.Marshal(m{"streams": streams})
	write := func(path, kind, coding string, body []byte) string {
		return retried(ctx, func() string {
			_, h, _ := call(anyNode(d), 20*time.Second, "POST", path, body, "Content-Type", kind, "Content-Encoding", coding, "X-Scope-OrgID", probeTenant)
			return h.Get("X-Commit-Token")
		})
	}
	tokens := []string{write("/loki/api/v1/push", "application/json", "", lines), write("/api/v1/write", "application/x-protobuf", "snappy", snappy(samples))}
	for i := 0; i < 90 && sleep(ctx, 150*time.Millisecond); i++ {
		expr, wanted := randomRegexp(d), d.oneIn(2)
		operator, means := map[bool]string{true: "=~", false: "!~"}[wanted], "^(?:"+expr+")$"
		promise, path, form := "P48", "/loki/api/v1/query_range", url.Values{"commit_token": tokens, "time": {sec(at)}}
		switch i % 3 {
		case 0:
			form.Set("query", fmt.Sprintf(`{service_name=%q} %s %q`, service, strings.Replace(operator, "=", "|", 1), expr))
			means = expr
		case 1:
			form.Set("query", fmt.Sprintf(`{service_name=%q, word%s%q}`, service, operator, expr))
		case 2:
			form.Set("query", fmt.Sprintf(`words{job=%q, word%s%q}`, service, operator, expr))
			promise, path = "P47", "/api/v1/query"
		}
		e, found := post(anyNode(d), 20*time.Second, probeTenant, path, form)
		if !answered(e, form.Get("query")) {
			continue
		}
		var got []string
		for _, s := range found.Data.Result {
			got = append(got, s.Metric["word"]+s.Stream["word"])
		}
		slices.Sort(got)
		matcher := regexp.MustCompile(means)
		want := slices.DeleteFunc(slices.Clone(words), func(word string) bool { return matcher.MatchString(word) != wanted })
		hold(promise, slices.Equal(got, want), "%s gave %v, not %v", form.Get("query"), got, want)
	}
}

func auditProbes(checks []func(dice) bool) {
	d := newDice(9)
	for _, check := range checks {
		done := false
		for try := 0; try < 30 && !done; try++ {
			if done = check(d); !done {
				time.Sleep(time.Second)
			}
		}
		if hold("P12", done, "new nodes did not answer a probe's read"); !done {
			return
		}
	}
}
