//go:build large

package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	promapi "github.com/prometheus/client_golang/api"
	promv1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/lab/check"
	"pail/lab/launch"
	"pail/lab/launch/launchtest"
)

// A word is in one row, and nowhere else. That of a trace is 16 bytes long, and is its id.
var (
	doomedWords = []string{"doomed-series", "doomed-by-api", "doomed-line", "doomed-by-loki", "doomed-trace-id!"}
	keptWords   = []string{"kept-series", "kept-beside-api", "kept-line", "kept-beside-loki", "kept-trace-id!!!"}
)

// sendWords sends two samples, two lines and a span, and returns how many of the three writes had rows rejected for a deletion.
func (r rig) sendWords(p *launch.Process, tenant string, at time.Time, words []string) (rejected int) {
	const resource = `"resource":{"attributes":[{"key":"service.name","value":{"stringValue":"shop"}}]}`
	point := `{"attributes":[{"key":"word","value":{"stringValue":%q}}],"timeUnixNano":"TIME","asInt":"1"}`
	line := `{"timeUnixNano":"TIME","body":{"stringValue":%q}}`
	for path, body := range map[string]string{
		"/v1/metrics": fmt.Sprintf(`{"resourceMetrics":[{`+resource+`,"scopeMetrics":[{"metrics":[{"name":"words","gauge":{"dataPoints":[`+point+`,`+point+`]}}]}]}]}`, words[0], words[1]),
		"/v1/logs":    fmt.Sprintf(`{"resourceLogs":[{`+resource+`,"scopeLogs":[{"logRecords":[`+line+`,`+line+`]}]}]}`, words[2], words[3]),
		"/v1/traces":  fmt.Sprintf(`{"resourceSpans":[{`+resource+`,"scopeSpans":[{"spans":[{"traceId":"%x","spanId":"0000000000000001","name":%[1]q,"startTimeUnixNano":"TIME","endTimeUnixNano":"TIME"}]}]}]}`, words[4]),
	} {
		body = strings.ReplaceAll(body, "TIME", fmt.Sprint(at.UnixNano()))
		r.await(path+" took a write", func() bool {
			e, _, reply := r.client.Do(r.t.Context(), node(p), http.MethodPost, check.Request{
				Path: path, Header: http.Header{"Content-Type": {"application/json"}, "X-Scope-Orgid": {tenant}}, Body: []byte(body),
			})
			if e.OK() && bytes.Contains(reply, []byte("a standing deletion covers")) {
				rejected++
			}
			return e.OK()
		})
	}
	return rejected
}

// addUnaware starts an ingester that then reads no further checkpoint, so that it stores the rows of later deletions.
func (r rig) addUnaware() *launch.Process {
	var blind atomic.Bool
	store := proxy(r.t, r.Store.URL)
	link := serve(r.t, func(w http.ResponseWriter, request *http.Request) {
		if blind.Load() && strings.HasSuffix(request.URL.Path, "/catalog/current") {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		store.ServeHTTP(w, request)
	})
	p := r.add(launch.Ingest, "--bucket", launch.BucketAt(link))
	blind.Store(true)
	return p
}

// textOfBlocks returns every value of every block in the bucket, live or not, as another reader of Parquet finds them.
func (r rig) textOfBlocks() string {
	var text strings.Builder
	for _, key := range r.list("blocks/") {
		e, data := r.object(http.MethodGet, key, nil)
		if e.Status == http.StatusNotFound || key == "blocks/0000000000000000/0000000000000000" { // swept, or no block
			continue
		}
		r.writeValues(&text, key, data)
	}
	return text.String()
}

func (r rig) writeValues(text *strings.Builder, key string, data []byte) {
	file, err := parquet.OpenFile(bytes.NewReader(data), int64(len(data)))
	require.NoError(r.t, err, key)
	text.Write(data)
	for _, group := range file.RowGroups() {
		rows, reader := make([]parquet.Row, 1), group.Rows()
		for err = nil; !errors.Is(err, io.EOF); {
			require.NoError(r.t, err, key)
			_, err = reader.ReadRows(rows)
			for _, value := range rows[0] {
				text.Write(value.Bytes())
			}
		}
		require.NoError(r.t, reader.Close())
	}
}

func TestDeletedRowsStayHiddenThroughKillsAndLeaveTheBucket(t *testing.T) {
	t.Parallel()
	r := start(t, launch.Config{Ingesters: 1, Combined: 2, NodeArgs: []string{"--compact-interval=4s"}})
	nodes, at := r.Nodes(), time.Now()
	urls := strings.Join(r.URLs(), ",")
	binary, _ := launchtest.Binaries(t)
	pail := func(tenant string, args ...string) string {
		out, err := exec.CommandContext(t.Context(), binary, append(args, "--tenant", tenant, "--url", urls)...).CombinedOutput()
		return fmt.Sprint(string(out), err)
	}
	shows := func(tenant string, shown, hidden []string) {
		t.Helper()
		var text string
		r.await("three strong reads were answered", func() bool {
			text = pail(tenant, "query", "--strong", "words[1h]") + pail(tenant, "logs", "--strong", `{service_name="shop"}`) + pail(tenant, "traces", "--strong", "{}")
			return strings.Count(text, "<nil>") == 3
		})
		for _, word := range shown {
			require.Contains(t, text, word)
		}
		for _, word := range hidden {
			require.NotContains(t, text, word)
		}
	}
	leaving := []string{"leaving-1", "leaving-2", "leaving-3", "leaving-4", "leaving-trace-id"}
	stop := r.load()
	r.sendWords(nodes[0], "acme", at, doomedWords)
	r.sendWords(nodes[1], "acme", at, keptWords)
	r.sendWords(nodes[2], "leaving", at, leaving)
	r.await("the words were in blocks", func() bool {
		text := r.textOfBlocks()
		return strings.Contains(text, doomedWords[0]) && strings.Contains(text, doomedWords[2]) && strings.Contains(text, doomedWords[4])
	})

	deletions := map[string][]string{
		"1 samples": {"delete", "--metrics", `words{job="shop",word="doomed-series"}`},
		"1 lines":   {"delete", "--logs", `{service_name="shop"} |= "doomed-line"`},
		"1 spans":   {"delete", "--trace", fmt.Sprintf("%x", doomedWords[4])},
	}
	for count, args := range deletions {
		assert.Regexp(t, "(?s)\n"+count+".*Nothing has been deleted.*<nil>", pail("acme", args...))
	}
	assert.Regexp(t, "(?s)is empty.*exit status", pail("acme", "delete", "--metrics", "", "--apply"))
	assert.Regexp(t, "(?s)give --tenant.*exit status", pail("", "delete", "--whole-tenant", "--apply"))
	shows("acme", doomedWords, nil)

	unaware := r.addUnaware()
	killed := 0
	for _, args := range deletions {
		nodes[killed].Kill()
		require.Contains(t, pail("acme", append(args, "--apply")...), "its rows are hidden")
		require.NoError(t, nodes[killed].Restart(r.patiently()))
		killed++
	}
	require.Contains(t, pail("leaving", "delete", "--whole-tenant", "--apply"), "its rows are hidden")
	prometheus, err := promapi.NewClient(promapi.Config{Address: nodes[0].URL, RoundTripper: asTenant("acme")})
	require.NoError(t, err)
	r.await("Prometheus's client deleted a series", func() bool {
		return promv1.NewAPI(prometheus).DeleteSeries(t.Context(), []string{`{word="doomed-by-api"}`}, at.Add(-time.Second), time.Now()) == nil
	})
	loki := func(method, params string) (body []byte) {
		r.await("Loki's API answered", func() bool {
			var e check.Exchange
			e, _, body = r.client.Do(t.Context(), node(nodes[1]), method, check.Request{Path: "/loki/api/v1/delete" + params, Header: http.Header{"X-Scope-Orgid": {"acme"}}})
			return e.OK()
		})
		return body
	}
	loki(http.MethodPost, fmt.Sprintf("?start=%d&query=%s", at.Unix(), url.QueryEscape(`{service_name="shop"} |~ "doomed.*loki"`)))
	shows("acme", keptWords, doomedWords)

	require.Equal(t, 3, r.sendWords(nodes[1], "acme", at, doomedWords), "by the node that made the last deletion")
	require.Zero(t, r.sendWords(unaware, "acme", at, doomedWords))
	for _, p := range r.Nodes() {
		p.Kill()
	}
	for _, p := range nodes {
		require.NoError(t, p.Start())
	}
	shows("acme", keptWords, doomedWords)
	shows("leaving", nil, leaving)

	require.Equal(t, 5, strings.Count(pail("acme", "delete", "--list", "--wait"), "its bytes have left the bucket"))
	require.Contains(t, pail("leaving", "delete", "--list", "--wait"), "its bytes have left the bucket")
	text := r.textOfBlocks()
	for i := range doomedWords {
		assert.False(t, strings.Contains(text, doomedWords[i]) || strings.Contains(text, leaving[i]), doomedWords[i])
		assert.True(t, strings.Contains(text, keptWords[i]), keptWords[i])
	}
	var requests []struct{ Status string }
	require.NoError(t, json.Unmarshal(loki(http.MethodGet, ""), &requests))
	assert.Equal(t, "[{processed} {processed}]", fmt.Sprint(requests))
	shows("acme", keptWords, doomedWords)
	stop()
	require.NoError(t, r.RunPail(t.Context(), "fsck", "--bucket", r.BucketURL()))
	r.audit()
}

// asTenant is a transport that names a tenant.
type asTenant string

func (tenant asTenant) RoundTrip(r *http.Request) (*http.Response, error) {
	r.Header.Set("X-Scope-OrgID", string(tenant))
	return http.DefaultTransport.RoundTrip(r)
}
