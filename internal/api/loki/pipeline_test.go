package loki_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Each query makes hundreds of megabytes of one line of one byte. A few more turns or names make it as much as one likes.
// It may be answered or refused, but a row's share of the memory is far less than that.
func TestAQueryCannotMakeGigabytesOfOneShortLine(t *testing.T) {
	var manyLabels []string
	for i := range 170 {
		manyLabels = append(manyLabels, fmt.Sprintf(`l%d="a"`, i))
	}
	for name, query := range map[string]string{
		"method":   "{app=\"a\"} | line_format `{{$t := toDate \"2006-01-02\" \"2021-11-11\"}}{{$a := \"1\"}}{{range 27}}{{$a = $t.Format $a}}{{end}}`",
		"labels":   "count_over_time({app=\"a\"} | line_format `a={{repeat 3000000 \"x\"}}` | logfmt " + strings.Join(manyLabels, ",") + " [1m])",
		"unescape": "{app=\"a\"} | line_format `{\"a\":\"\\n{{repeat 3000000 \"x\"}}\"}` | json a" + strings.Repeat(",a", 170) + ` | keep app | line_format ""`,
	} {
		t.Run(name, func(t *testing.T) {
			f := fixtureWith(t, "x")
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			status, _ := f.ask(http.MethodPost, "query_range", "query="+query, "start=1700000000", "end=1700000004", "step=4")
			runtime.ReadMemStats(&after)
			assert.Contains(t, []int{http.StatusOK, http.StatusBadRequest, http.StatusUnprocessableEntity}, status)
			assert.Less(t, int((after.TotalAlloc-before.TotalAlloc)>>20), 256, "MiB allocated")
		})
	}
}

// Each query meets one line, has no regular expression, and takes over 10 s. It may be refused, or stop when its client has left.
func TestAQueryStopsInTheMiddleOfALine(t *testing.T) {
	times := strings.Repeat
	path := `x="a` + times("[0]", 5000) + `"`
	for name, c := range map[string]struct{ line, stages string }{
		"template": {"x", "| line_format `" + `{{$a := repeat 1000000 "x"}}{{$b := repeat 1000000 "x"}}{{range 100}}` + times("{{if eq $a $b}}{{end}}", 3000) + "{{end}}`"},
		"json":     {`{"a":` + times("[", 5000) + times(" ", 900_000) + "1" + times("]", 5000) + "}", "| json " + path + times(","+path, 5)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := fixtureWith(t, c.line)
			ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
			defer cancel()
			target := "/loki/api/v1/query_range?start=1700000000&end=1700000004&query=" + url.QueryEscape(`{app="a"} `+c.stages)
			began := time.Now()
			f.server.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodGet, target, nil))
			assert.Less(t, time.Since(began), 4*time.Second)
		})
	}
}

func TestARegexpFilterFindsEveryMatchingLine(t *testing.T) {
	lines := []string{"E0105 failed", "Error: disk full", "W0105 slow", "all is well", "error: disk full", "warn: slow"}
	f := fixtureWith(t, lines...)
	for _, expr := range []string{`E[0-9]|[Ee]rror`, `W[0-9]|[Ww]arn`, `E(RROR|RR)|[Ee]rror`} {
		re := regexp.MustCompile(expr)
		matching := slices.DeleteFunc(slices.Clone(lines), func(line string) bool { return !re.MatchString(line) })
		others := slices.DeleteFunc(slices.Clone(lines), re.MatchString)
		assert.Equal(t, matching, linesPassing(t, f, "|~ `"+expr+"`"), "|~ %s", expr)
		assert.Equal(t, others, linesPassing(t, f, "!~ `"+expr+"`"), "!~ %s", expr)
	}
}

func TestARegexpOnALabelMeansWhatItSays(t *testing.T) {
	f := fixtureWith(t, "code=E1", "code=e1", "code=error")
	for _, expr := range []string{`E[0-9]|[Ee]rror`, `[Ee]rror|E[0-9]`} {
		assert.Equal(t, []string{"code=E1", "code=error"}, linesPassing(t, f, "| logfmt | code=~`"+expr+"`"), expr)
	}
}

func TestAnIPFilterFindsAnAddressBesideAColon(t *testing.T) {
	lines := []string{"Received disconnect from 2001:db8::1: 11: Bye", "peer:2001:db8::1 closed", "to [2001:db8::1]:80"}
	assert.Equal(t, lines, linesPassing(t, fixtureWith(t, lines...), `|= ip("2001:db8::/32")`))
}

func TestAJSONIndexDoesNotTakeAnotherFieldsValue(t *testing.T) {
	f := fixtureWith(t,
		`{"errors":["timeout"],"tags":["prod"]}`,
		`{"errors":null,"tags":["prod"]}`,
		`{"errors":"none","user":"ann","tags":["dev"]}`)
	assert.Equal(t, []string{"first=", "first=", "first=timeout"}, linesPassing(t, f, `| json first="errors[0]" | line_format "first={{.first}}"`))
}

// fixtureWith holds some lines of the stream {app="a"}, a nanosecond apart.
func fixtureWith(t *testing.T, lines ...string) readFixture {
	var values [][]string
	for i, line := range lines {
		values = append(values, []string{strconv.Itoa(1700000001000000000 + i), line})
	}
	body, err := json.Marshal(map[string]any{"streams": []any{map[string]any{"stream": map[string]string{"app": "a"}, "values": values}}})
	require.NoError(t, err)
	f := newReadFixture()
	f.load(t, string(body))
	return f
}

func askThrough(f readFixture, pipeline string) (int, string) {
	return f.ask(http.MethodPost, "query_range", `query={app="a"} `+pipeline, "start=1700000000", "end=1700000004")
}

// linesPassing returns the lines that pass a pipeline, sorted.
func linesPassing(t *testing.T, f readFixture, pipeline string) (lines []string) {
	status, body := askThrough(f, pipeline)
	require.Equal(t, http.StatusOK, status, body)
	var reply struct {
		Data struct {
			Result []struct{ Values [][2]string }
		}
	}
	require.NoError(t, json.Unmarshal([]byte(body), &reply))
	for _, stream := range reply.Data.Result {
		for _, value := range stream.Values {
			lines = append(lines, value[1])
		}
	}
	slices.Sort(lines)
	return lines
}

func TestASelectorOfManyMatchersStopsBetweenStreams(t *testing.T) {
	streams := make([]string, 30_000)
	for i := range streams {
		streams[i] = fmt.Sprintf(`{"stream": {"a": "1", "b": "1", "c": "1", "d": "1", "n": "%d"}, "values": [["1700000001000000000", "x"]]}`, i)
	}
	f := newReadFixture()
	f.load(t, `{"streams": [`+strings.Join(streams, ",")+`]}`)
	target := "/loki/api/v1/query_range?start=1700000000&end=1700000004&query=" + url.QueryEscape("{"+strings.Repeat(`z="",`, 25_000)+"}")
	for _, where := range []string{"the tail", "blocks"} {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		began := time.Now()
		f.server.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodGet, target, nil))
		cancel()
		assert.Less(t, time.Since(began), 4*time.Second, where)
		assert.NoError(t, f.store.Flush(t.Context()))
		f.store.Trim()
	}
}
