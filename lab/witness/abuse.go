package main

import (
	"context"
	"fmt"
	"net"
	"net/url"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"
)

// abuses are what one tenant, or a stranger, does to a node. They excuse nothing: on a healthy
// store the ordinary tenants may not be refused meanwhile, and no node may pass its memory.
const abuses = "strangers hostile panels tails"

const greedyTenant = "greedy"

func abuse(d dice, kind string, n *node, length time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), length)
	defer cancel()
	switch kind {
	case "strangers":
		holdOpen(ctx, n, strangersRequest(d))
	case "tails":
		request := tailRequest(n, greedyTenant, url.Values{"query": {`{service_name="a"}`}})
		headers := pick(d, 0, 2000, 100_000)
		holdOpen(ctx, n, strings.TrimSuffix(request, "\r\n")+shortHeaders(headers)+"\r\n")
	case "hostile":
		askHostile(ctx, d, n)
	case "panels":
		askPanels(d, n)
	}
}

func shortHeaders(count int) string {
	var text strings.Builder
	for i := range int64(count) {
		text.WriteString(strconv.FormatInt(i, 36) + ":\n")
	}
	return text.String()
}

// strangersRequest has no credential, and never ends.
func strangersRequest(d dice) string {
	headers := shortHeaders(pick(d, 3, 3000, 40_000, 170_000))
	return pick(d,
		"GET /ready HTTP/1.1\r\nHost: a\r\n"+headers,
		"POST /v1/logs HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\n"+headers+"\r\n",
		"GET //ready?"+strings.Repeat("a", 5000)+" HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\n"+headers+"\r\n",
		"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n",
		"\xfa\x16\x03\x01\x40\x00\x01\x00\xff\xff"+strings.Repeat("\x00", 16_000))
}

// holdOpen sends some text on up to 2,000 connections and 200 MB, reads nothing, and closes them when ctx ends.
func holdOpen(ctx context.Context, n *node, text string) {
	for range min(2000, 200_000_000/len(text)) {
		if !sleep(ctx, 2*time.Millisecond) || n.pid.Load() == 0 {
			break
		}
		conn, err := net.DialTimeout("tcp", n.addr(), time.Second)
		if err != nil {
			break
		}
		defer conn.Close()
		conn.SetDeadline(time.Now().Add(time.Second))
		conn.Write([]byte(text))
	}
	<-ctx.Done()
}

func list(count int, format, separator string) string {
	items := make([]string, count)
	for i := range items {
		items[i] = strings.ReplaceAll(format, "#", strconv.FormatInt(int64(i), 36))
	}
	return strings.Join(items, separator)
}

func podName(i int) string {
	return fmt.Sprintf("checkout-%010x-%05x", i*2654435761%(1<<40), i*40503%(1<<20))
}

func podNames(count int, suffix string) string {
	names := make([]string, count)
	for i := range names {
		names[i] = podName(i) + suffix
	}
	return strings.Join(names, "|")
}

// hostileQuery is short, or at least allowed, and asks for much memory or time. Its sizes are drawn, so that no one limit is enough.
func hostileQuery(d dice) (path, query string) {
	const stream, promQL, logQL = `{service_name="a"}`, "/api/v1/query_range", "/loki/api/v1/query_range"
	times := func(text string, most int) string { return strings.Repeat(text, max(1, most>>d.IntN(7))) }
	some := func(most int) int { return max(1, most>>d.IntN(5)) }
	format := func(template string) string { return stream + " | line_format `" + template + "`" }
	if d.oneIn(2) {
		return promQL, pick(d,
			`label_replace(vector(1), "a", "b", "c", "`+times("(.?)", 15_000)+`")`,
			`label_replace(vector(1), "a", "b", "c", "a)(?:`+times(".{1000}", 3000)+`")`,
			`label_replace(up, "a", "$1", "big", "(`+times("(?:a*){1000}", 40)+`)[bc]")`,
			`up{big=~"`+times("(?:a*){1000}", 40)+`[bc]"}`,
			`a.b{`+list(10, `x=~"`+times(".{1000}", 3000)+`"`, ",")+`}`,
			`sum(up{pod!~"`+podNames(some(5000), ".{5}")+`"})`+times(" + sum(up)", 200),
			`quantile_over_time(0.5, vector(time())[`+fmt.Sprint(some(30))+`d:1s])`,
			`max_over_time(mad_over_time(up[1d:10s])[1d:`+fmt.Sprint(some(64))+`s])`,
			`label_join(up, "a", "", `+list(some(2000), `"big"`, ",")+`)`,
			`count_values("v", up * time())`)
	}
	return logQL, pick(d,
		stream+" | regexp `(?P<a>.?)"+times("(.?)", 990)+times("(?:.?){1000}", 60)+"`",
		stream+" |~ `"+times("(?:a*){1000}", 10)+"[bc]`",
		format(fmt.Sprintf(`{{regexReplaceAll (repeat %d "(.?)") "x" "$1"}}`, some(20_000))),
		format(`{{count "`+times("(?:a*){1000}", 40)+`[bc]" (repeat 900000 "a")}}`),
		format(`{{$t := toDate "2" "22"}}{{$a := "2"}}{{range 40}}{{$a = $t.Format $a}}{{end}}`),
		format(`{{$a := __line__}}{{range 40}}{{$a = print $a $a}}{{end}}`),
		format(`{{range 15000}}{{range 15000}}{{end}}{{end}}`),
		stream+" | json "+list(some(60_000), "a", ","),
		stream+" | logfmt "+list(some(900), `l#="a"`, ","),
		stream+" | logfmt | label_format "+list(some(15_000), `l#=""`, ","),
		list(some(200), `label_replace(vector(1e308), "a", "#", "", "")`, " or "))
}

// feedGreedy gives the hostile queries something to work on.
func feedGreedy(n *node) {
	push(n, greedyTenant, m{"service_name": "a"}, now(), "x", "a="+strings.Repeat("a", 900_000), `{"a":"\n`+strings.Repeat("x", 20_000)+`"}`, list(990, "k#=1", " "))
	var body []byte
	for i := range 600 {
		big := strings.Repeat("a", pick(newDice(uint64(i)), 1, 1, 1, 2000))
		body = append(body, series(sample(1, now()), "__name__", "up", "big", big, "job", fmt.Sprint("s", i%30), "pod", podName(i))...)
	}
	call(n, 20*time.Second, "POST", "/api/v1/write", snappy(body), "Content-Type", "application/x-protobuf", "Content-Encoding", "snappy", "X-Scope-OrgID", greedyTenant)
}

// askHostile takes any answer but 500, and often leaves before it comes.
func askHostile(ctx context.Context, d dice, n *node) {
	feedGreedy(n)
	var clients sync.WaitGroup
	for range pick(d, 1, 4) {
		d := d.fork()
		clients.Go(func() {
			for sleep(ctx, 200*time.Millisecond) {
				path, query := hostileQuery(d)
				form := url.Values{"query": {query}, "start": {sec(now() - 10_000_000)}, "end": {sec(now())}, "step": {pick(d, "1", "60", "5000")}}
				e, _ := post(n, pick(d, time.Second, 5*time.Second), greedyTenant, path, form)
				count(fmt.Sprint("hostile queries with status ", e.Status))
				hold("P100", e.Status != 500 || aboutDamage(e), "the query %.200q of %d bytes got %+v", query, len(query), e)
			}
		})
	}
	clients.Wait()
}

// askPanels asks what a dashboard does: many panels at once, each with a variable of 1,000 values.
// Each must be answered in full or refused, and on a healthy store within 30 s.
func askPanels(d dice, n *node) {
	const lineCount = 1000
	board := fmt.Sprint("board", d.Uint32())
	lines := make([]string, lineCount)
	for i := range lines {
		lines[i] = fmt.Sprint(i, strings.Repeat(" payment accepted", 150))
	}
	token := push(n, greedyTenant, m{"service_name": board, "pod": podName(7)}, now(), lines...)
	if token == "" {
		return
	}
	query := fmt.Sprintf(`{service_name=%q,pod=~%q}`, board, podNames(1000, ""))
	var panels sync.WaitGroup
	for range pick(d, 20, 60) {
		panels.Go(func() {
			e, found := post(n, 30*time.Second, greedyTenant, "/loki/api/v1/query_range", url.Values{"query": {query}, "limit": {"1000"}, "commit_token": {token}})
			count(fmt.Sprint("panels with status ", e.Status))
			holdIfCalm("P54", e, !e.TimedOut, "a panel had no reply: %+v", e)
			if answered(e, "a panel") {
				hold("P2", len(linesOf(found)) == lineCount, "a panel has %d lines of %d: %+v", len(linesOf(found)), lineCount, e)
			}
		})
	}
	panels.Wait()
}

var peakLine = regexp.MustCompile(`VmHWM:\s+(\d+) kB`)

// watchMemory wants each process to stay within its --memory. It ends one that has twice that, as its container would have.
func watchMemory(n *node, pid int, gone <-chan struct{}) {
	limit, peak := mebibytes(*memory), 0
	for running := true; running && peak <= 2*limit; {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
		if found := peakLine.FindSubmatch(status); found != nil {
			kibibytes, _ := strconv.Atoi(string(found[1]))
			peak = max(peak, kibibytes>>10)
		}
		select {
		case <-gone:
			running = false
		case <-time.After(100 * time.Millisecond):
		}
	}
	locked(func() {
		const what = "MiB that a node held at most"
		history.Counts[what] = max(history.Counts[what], peak)
	})
	hold("P98", peak <= limit, "node %d (%s) reached %d MiB, with --memory %s", n.i, n.role, peak, *memory)
	if peak > 2*limit && n.pid.Load() == int64(pid) {
		n.kill()
		n.start()
	}
}

func mebibytes(size string) int {
	if number, ok := strings.CutSuffix(size, "GiB"); ok {
		gibibytes, err := strconv.Atoi(number)
		must("-memory: ", err)
		return gibibytes << 10
	}
	n, err := strconv.Atoi(strings.TrimSuffix(size, "MiB"))
	must("-memory: ", err)
	return n
}
