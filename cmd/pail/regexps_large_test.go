//go:build large

package main

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/lab/launch"
)

func TestRegexpGroupsStayWithinTheMemory(t *testing.T) {
	for name, c := range map[string]struct{ path, query string }{
		"label_replace": {secPromQL, `label_replace(vector(1), "a", "b", "c", "` + secGroups + `")`},
		"regexp":        {secLogQL, secStream + " | regexp `(?P<a>.?)" + strings.Repeat("(.?)", 990) + strings.Repeat("(?:.?){1000}", 60) + "`"},
		"template":      {secLogQL, secStream + " | line_format `" + `{{regexReplaceAll (repeat 20000 "(.?)") "x" "$1"}}` + "`"},
	} {
		t.Run(name, func(t *testing.T) {
			n := secStart(newSite(t), launch.Both, 512)
			n.mustPush("greedy", []string{"x"})
			t.Log(n.query(time.Minute, "greedy", c.path, c.query))
			n.watch(0)
		})
	}
}

// The query is sent once, to an ingester.
func TestOneQueryDoesNotEndEveryQueryNode(t *testing.T) {
	s := newSite(t)
	owners := []*secNode{secStart(s, launch.Query, 512), secStart(s, launch.Query, 512)}
	door := secStart(s, launch.Ingest, 512)
	door.mustPush("greedy", []string{"x"})
	require.Eventually(t, func() bool {
		status, _ := door.query(10*time.Second, "greedy", secLogQL, secStream)
		return status == http.StatusOK
	}, 30*time.Second, 200*time.Millisecond)
	time.Sleep(5 * time.Second) // until both own the shard
	t.Log(door.query(time.Minute, "greedy", secLogQL, secStream+" | line_format `"+`{{regexReplaceAll (repeat 20000 "(.?)") "x" "$1"}}`+"`"))
	for _, n := range owners {
		n.watch(0)
	}
}

// Nobody asks the second node anything.
func TestAStoredRuleDoesNotEndEachNewNode(t *testing.T) {
	s := newSite(t)
	first := secStart(s, launch.Both, 512)
	t.Log(first.putRules("a", `groups: [{name: a, interval: 1s, rules: [{record: a, expr: 'label_replace(vector(1), "a", "b", "c", "`+secGroups+`")'}]}]`))
	first.watch(20 * time.Second)
	first.process.Kill()
	secStart(s, launch.Both, 512).watch(20 * time.Second)
}

// The other tenant writes 8 MB a second, which the node otherwise takes for ever.
func TestACancelledQueryDoesNotFillTheTail(t *testing.T) {
	n := secStart(newSite(t), launch.Both, 512, "--compact-interval", "2s")
	n.mustPush("greedy", []string{"x"})
	t.Log(n.query(time.Second, "greedy", secLogQL,
		secStream+" | line_format `"+`{{count "`+strings.Repeat(secSlowRegexp, 40)+`[bc]" (repeat 900000 "a")}}`+"`"))

	lines, noise, began := make([]string, 1000), make([]byte, 750), time.Now()
	for megabytes := range 320 {
		for i := range lines {
			_, _ = rand.Read(noise) // it never fails
			lines[i] = base64.StdEncoding.EncodeToString(noise)
		}
		n.push("other", lines) // a refusal is not what this test is about
		time.Sleep(time.Until(began.Add(time.Duration(megabytes) * 125 * time.Millisecond)))
	}
	// Now it writes a line a second, and the tail has 15 s and several flushes to recover in.
	var status int
	var text string
	for end := time.Now().Add(15 * time.Second); status != http.StatusOK && time.Now().Before(end); time.Sleep(time.Second) {
		n.push("other", []string{"line"})
		status, text = n.query(10*time.Second, "other", secLogQL, secStream, "limit", "1")
	}
	assert.Equal(t, http.StatusOK, status, "another tenant's read, a minute after the costly query's client left: %s", text)
}

func TestASlowSelectorDoesNotHangOtherTenants(t *testing.T) {
	n := secStart(newSite(t), launch.Both, 1024, "--compact-interval", "2s")
	n.mustPush("greedy", slices.Repeat([]string{"x"}, 20_000))
	n.mustPush("greedy", []string{"x"}, "big", strings.Repeat("a", 900_000))
	n.mustPush("other", []string{"mine"})

	// Any query that is still running when the shard is flushed will do. This one stops when it is cancelled.
	ctx, cancelFirst := context.WithCancel(t.Context())
	var first sync.WaitGroup
	first.Go(func() {
		slow := `sum(count_over_time({service_name="a", big=""} | line_format "{{range 15000}}{{end}}x" |= "y" [1h])) `
		n.tryUntil(ctx, http.MethodPost, "/loki/api/v1/query", url.Values{"query": {slow + strings.Repeat("+ "+slow, 3)}}.Encode(), "Content-Type", secForm, "X-Scope-OrgID", "greedy")
	})
	time.Sleep(10 * time.Second)
	t.Log(n.query(3*time.Second, "greedy", secLogQL, `{big=~"`+strings.Repeat(secSlowRegexp, 40)+`[bc]"}`))
	cancelFirst()
	first.Wait()

	time.Sleep(6 * time.Second)
	status, text := n.query(20*time.Second, "other", secLogQL, secStream)
	assert.Equal(t, http.StatusOK, status, "another tenant's read of one line: %s", text)
}

// Each query has about 115 bytes, and meets one line of one byte.
func TestTimesInTemplatesStayWithinTheMemory(t *testing.T) {
	for name, template := range map[string]string{
		"Format":   `{{$t := toDate "2" "22"}}{{$a := "2"}}{{range 40}}{{$a = $t.Format $a}}{{end}}`,
		"Location": `{{printf "%999999d%[1]999999d" (toDateInZone "2" "Europe/London" "22").Location}}`,
	} {
		t.Run(name, func(t *testing.T) {
			n := secStart(newSite(t), launch.Both, 512)
			n.mustPush("greedy", []string{"x"})
			t.Log(n.query(time.Minute, "greedy", secLogQL, secStream+" | line_format `"+template+"`"))
			n.watch(0)
		})
	}
}

// Each query meets one line.
func TestStagesOfOneLineStayWithinTheMemory(t *testing.T) {
	times := strings.Repeat
	for name, c := range map[string]struct{ line, stages string }{
		"json's fields":       {`{"a":"\n` + times("x", 20_000) + `"}`, " | json " + secList(60_000, "a")},
		"one value, often":    {"a=" + times("x", 900_000), " | logfmt " + secList(900, `l#="a"`)},
		"label_format's maps": {strings.ReplaceAll(secList(990, "k#=1"), ",", " "), " | logfmt | label_format " + secList(15_000, `l#=""`)},
		"templates' regexps":  {"x", times(" | line_format `"+`{{range $i := 30}}{{count (printf "%s%d" (repeat 90 ".{1000}") $i) "x"}}{{end}}`+"`", 4)},
	} {
		t.Run(name, func(t *testing.T) {
			n := secStart(newSite(t), launch.Both, 256)
			n.mustPush("greedy", []string{c.line})
			t.Log(n.query(time.Minute, "greedy", secLogQL, secStream+c.stages))
			n.watch(0)
		})
	}
}

// The expression is malformed by itself, and valid once the engine has wrapped it in a group.
func TestAnUnbalancedRegexpDoesNotLiftTheLimit(t *testing.T) {
	n := secStart(newSite(t), launch.Both, 512)
	status, text := n.query(time.Minute, "greedy", secPromQL, `label_replace(vector(1), "a", "b", "c", "a)(?:`+strings.Repeat(".{1000}", 3000)+`")`)
	assert.Equal(t, 4, status/100, "3 million instructions, where the limit is 200,000: %d %s", status, text)
	n.watch(0)
}

func TestARegexpStopsWhenItsClientLeaves(t *testing.T) {
	n := secStart(newSite(t), launch.Both, 512)
	n.mustPush("greedy", []string{strings.Repeat("a", 900_000)})
	t.Log(n.query(time.Second, "greedy", secLogQL, secStream+" |~ `"+strings.Repeat(secSlowRegexp, 10)+"[bc]`"))
	time.Sleep(5 * time.Second)
	assert.Less(t, n.cpuIn(5*time.Second), time.Second, "CPU in the 5 s that began 5 s after the client left")
}

func TestASmallNodeAnswersAVariableWithThousandsOfValues(t *testing.T) {
	n := secStart(newSite(t), launch.Both, 256)
	n.mustPush("default", []string{strings.Repeat("some words ", 50_000) + "pod-1z.example.org"}, "pod", "pod-1z.example.org")
	require.Equal(t, "{}", n.send(n.url+"/v1/metrics", n.metrics(point{"pod-1z.example.org", 0, 1})).body)
	values := "`(" + strings.ReplaceAll(secList(5000, `pod-#\.example\.org`), ",", "|") + ")`"
	for _, c := range []struct{ path, query string }{
		{secLogQL, "{pod=~" + values + "}"},
		{secLogQL, secStream + " | pod=~" + values},
		{secLogQL, secStream + " |~ " + values},
		{secPromQL, "queue_depth{queue=~" + values + "}"},
		{secPromQL, "sum by (queue) (queue_depth{queue=~" + values + "})"},
	} {
		status, text := n.query(time.Minute, "default", c.path, c.query)
		assert.Equal(t, http.StatusOK, status, "%.40s", c.query)
		assert.Contains(t, text, "pod-1z.example.org", "%.40s", c.query)
	}
	n.watch(0)
}
