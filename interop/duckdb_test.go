//go:build interop

package interop

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/lab/fleet"
	"pail/lab/launch"
	"pail/lab/launch/launchtest"
)

// labCredentials are those of a cluster's nodes.
var labCredentials = []string{"AWS_ACCESS_KEY_ID=lab", "AWS_SECRET_ACCESS_KEY=lab", "AWS_REGION=us-east-1"}

// counts are the rows of each signal.
type counts struct{ Samples, Logs, Spans int }

func TestDuckDBCountsTheSameRows(t *testing.T) {
	cluster := launchtest.Start(t, launch.Config{Ingesters: 1, Queriers: 2, NodeArgs: []string{"--compact-interval", "1s", "--flush-interval", "10ms"}})
	const seconds = 10
	workload := fleet.New(fleet.Config{Scale: 0.002, Seed: 1, Start: time.Now().Add(-time.Minute)})
	send := func(from, to int) (rows [len(fleet.Signals)]int) {
		for second := from; second < to; second++ {
			for host := range workload.Hosts() {
				for _, signal := range fleet.Signals {
					rows[signal] += post(t, cluster.URLs(launch.Ingest)[0], workload, fleet.Write{Signal: signal, Host: host, Second: second})
				}
			}
		}
		return rows
	}
	sent := send(0, seconds)
	want := pailCounts(newReader(t, cluster.URLs(launch.Query)[0], "default"))
	t.Logf("Pail counts %+v", want)
	require.Equal(t, counts{sent[fleet.Metrics], sent[fleet.Logs], sent[fleet.Traces]}, want)

	// Once these are in blocks, send them again, and then as many new rows, so that blocks hold retries.
	awaitCounts(t, cluster, want)
	send(0, 2*seconds)
	more := pailCounts(newReader(t, cluster.URLs(launch.Query)[0], "default"))
	t.Logf("and then %+v", more)
	awaitCounts(t, cluster, more)
}

// countInSQL returns what the documented views count in the blocks of storeBlocks.
func countInSQL(t *testing.T, storedLines, storedSpans int, pushes, spans []string) counts {
	return countIn(t, storeBlocks(t, storedLines, storedSpans, pushes, spans))
}

func countIn(t *testing.T, dir string) (got counts) {
	require.NoError(t, json.Unmarshal([]byte(run(t, nil, python(t), "testdata/count.py", dir)), &got))
	return got
}

// storeBlocks sends each of some requests, and a sample of each server of a pair. It returns a copy of the blocks, once they have so many lines and spans.
func storeBlocks(t *testing.T, storedLines, storedSpans int, pushes, spans []string) (dir string) {
	cluster := launchtest.Start(t, launch.Config{Ingesters: 1, Queriers: 1, NodeArgs: []string{"--compact-interval", "1s", "--flush-interval", "10ms"}})
	second := strconv.FormatInt(time.Now().Unix(), 10)
	send := func(path, form string, parts ...string) {
		for i, part := range parts {
			if i > 0 && (path == "/v1/traces" || strings.Contains(part, "later")) {
				time.Sleep(5 * time.Second) // so that it is in another block
			}
			body := strings.ReplaceAll(fmt.Sprintf(form, part), "NOW", second)
			response, err := http.Post(cluster.URLs(launch.Ingest)[0]+path, "application/json", strings.NewReader(body))
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Less(t, response.StatusCode, 300)
		}
	}
	const point = `{"timeUnixNano":"NOW000000000","asInt":1,"attributes":[{"key":"prometheus_replica","value":{"stringValue":%q}}]}`
	send("/v1/metrics", `{"resourceMetrics":[{"scopeMetrics":[{"metrics":[%s]}]}]}`, `{"name":"m","gauge":{"dataPoints":[`+fmt.Sprintf(point, "a")+","+fmt.Sprintf(point, "b/1")+`]}}`)
	send("/loki/api/v1/push", `{"streams":[{"stream":{"app":"a"},"values":[%s]}]}`, pushes...)
	send("/v1/traces", `{"resourceSpans":[{"scopeSpans":[{"spans":[{"traceId":"`+strings.Repeat("1", 32)+`","spanId":"1111111111111111","startTimeUnixNano":"NOW000000000"%s}]}]}]}`, spans...)
	await(t, "the blocks held every row", func() bool {
		var ok bool
		dir, ok = copyLiveBlocks(t, cluster)
		list, err := os.ReadFile(filepath.Join(dir, "files.json"))
		require.NoError(t, err)
		var files []struct {
			Signal string
			Rows   int
		}
		require.NoError(t, json.Unmarshal(list, &files))
		rows := map[string]int{}
		for _, f := range files {
			rows[f.Signal] += f.Rows
		}
		return ok && rows["logs"] == storedLines && rows["traces"] == storedSpans
	})
	return dir
}

func TestDuckDBCountsLinesThatAShipperSendsAgainOnce(t *testing.T) {
	const fine, coarse = `["NOW000000001","x"]`, `["NOW000000000","x"]`
	pushes := []string{fine + "," + fine + "," + coarse, fine + "," + coarse + `,["NOW000000001","x",{"user":"u"}],["NOW000000002","x"]`}
	require.Equal(t, 6, countInSQL(t, 7, 1, pushes, []string{""}).Logs)
}

func TestDuckDBCountsALineOnceThoughOnlyOneBlockHasAColumnForItsMetadata(t *testing.T) {
	const line = `["NOW000000009","x",{"user":"u"}]`
	var names []string
	for i := range 70 {
		names = append(names, fmt.Sprintf(`"name%d":"v"`, i))
	}
	pushes := []string{`["NOW000000001","wide",{` + strings.Join(names, ",") + `}],` + line, line + `,["NOW000000009","later"],["NOW000000009","x",{"owner":"u"}]`}
	require.Equal(t, 4, countInSQL(t, 5, 1, pushes, []string{""}).Logs)
}

func post(t *testing.T, node string, workload *fleet.Fleet, w fleet.Write) (rows int) {
	write := workload.Request(w)
	if write.Rows == 0 {
		return 0
	}
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, node+w.Signal.Path(), bytes.NewReader(write.Body))
	require.NoError(t, err)
	request.Header = w.Signal.Header()
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Less(t, response.StatusCode, 300)
	return write.Rows
}

func pailCounts(r *reader) (c counts) {
	c.Samples = len(points(r.query(everything+"[1h]", time.Now())))
	var lines struct{ Data struct{ Result model.Vector } }
	r.get("/loki/api/v1/query", url.Values{"query": {`sum(count_over_time({service_name=~".+"}[1h]))`}}, &lines)
	require.Len(r.t, lines.Data.Result, 1)
	c.Logs = int(lines.Data.Result[0].Value)
	for _, found := range r.traces("/api/traces", url.Values{"limit": {"2000"}}) {
		c.Spans += len(found.Spans)
	}
	return c
}

// awaitCounts waits until the tails are in blocks, which is when DuckDB counts no fewer rows than it should.
func awaitCounts(t *testing.T, cluster *launch.Cluster, want counts) {
	var got counts
	await(t, "the blocks held every row", func() bool {
		if dir, ok := copyLiveBlocks(t, cluster); ok {
			got = countIn(t, dir)
		}
		return got.Samples >= want.Samples && got.Logs >= want.Logs && got.Spans >= want.Spans
	})
	assert.Equal(t, want, got)
}

// copyLiveBlocks copies what `pail files` lists into a directory, with the list, and reports whether
// each signal has a block. DuckDB would have to download an extension to read from S3 itself.
func copyLiveBlocks(t *testing.T, cluster *launch.Cluster) (dir string, ok bool) {
	pail, _ := launchtest.Binaries(t)
	list := run(t, labCredentials, pail, "files", "--json", "--bucket", cluster.BucketURL())
	dir, signals := t.TempDir(), map[string]bool{}
	var files []struct{ Location, Signal string }
	require.NoError(t, json.Unmarshal([]byte(list), &files))
	for i, file := range files {
		response, err := http.Get(cluster.Store.URL + strings.TrimPrefix(file.Location, "s3:/"))
		require.NoError(t, err)
		block, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		local := filepath.Join(dir, fmt.Sprint(file.Signal, i)) // the last parts of two lanes' keys may be the same
		require.NoError(t, os.WriteFile(local, block, 0o600))
		list, signals[file.Signal] = strings.Replace(list, file.Location, local, 1), true
	}
	require.NoError(t, os.WriteFile(filepath.Join(dir, "files.json"), []byte(list), 0o600))
	return dir, len(signals) == len(fleet.Signals)
}

func TestDuckDBKeepsSpansThatDifferOnlyInAnAttributeOrAnEventAndDropsTheirRetries(t *testing.T) {
	const a, b = `{"key":"a","value":{"intValue":1}}`, `{"key":"b","value":{"intValue":2}}`
	spans := []string{`,"attributes":[` + a + "," + b + "]", `,"attributes":[` + a + "]", `,"attributes":[` + a + `],"events":[{"name":"e"}]`, `,"attributes":[` + b + "," + a + "]"}
	require.Equal(t, 3, countInSQL(t, 1, 4, []string{`["NOW000000000","x"]`}, spans).Spans)
}

func TestDuckDBKeepsTheSpansOfOneWriteThatDifferOnlyInAnAttribute(t *testing.T) {
	second := `},{"traceId":"` + strings.Repeat("1", 32) + `","spanId":"1111111111111111","startTimeUnixNano":"NOW000000000","attributes":[{"key":"try","value":{"intValue":2}}]`
	require.Equal(t, 2, countInSQL(t, 1, 2, []string{`["NOW000000000","x"]`}, []string{second}).Spans)
}

const oneLine = `["NOW000000000","x"]`

func TestDuckDBCountsASpanOnceThoughOnlyItsRetryHasAHash(t *testing.T) {
	dir := storeBlocks(t, 1, 1, []string{oneLine}, []string{""})
	withHash, err := filepath.Glob(filepath.Join(dir, "traces*"))
	require.NoError(t, err)
	old := filepath.Join(dir, "old")
	run(t, nil, python(t), "testdata/count.py", dir, fmt.Sprintf("COPY (SELECT * EXCLUDE content_hash FROM read_parquet('%s')) TO '%s' (FORMAT parquet)", withHash[0], old))
	for _, listed := range []string{fmt.Sprintf(`%q`, old), fmt.Sprintf(`%q, "signal": "traces"}, {"location": %q`, old, withHash[0])} {
		assert.Equal(t, 1, countIn(t, withList(t, dir, strconv.Quote(withHash[0]), listed)).Spans, listed)
	}
}

// withList returns a directory whose list of files differs from that of dir by one replacement.
func withList(t *testing.T, dir, old, replacement string) string {
	list, err := os.ReadFile(filepath.Join(dir, "files.json"))
	require.NoError(t, err)
	require.Contains(t, string(list), old)
	other := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(other, "files.json"), bytes.Replace(list, []byte(old), []byte(replacement), 1), 0o600))
	return other
}

func refusalOfViews(t *testing.T, dir string) string {
	said, err := exec.CommandContext(t.Context(), python(t), "testdata/count.py", dir).CombinedOutput()
	require.Error(t, err, string(said))
	return string(said)
}

func TestDuckDBNamesEachSamplesReplicaAndRefusesFilesWithDeletedRows(t *testing.T) {
	dir := storeBlocks(t, 1, 1, []string{oneLine}, []string{""})
	assert.JSONEq(t, `[["a"], ["b/1"]]`, run(t, nil, python(t), "testdata/count.py", dir, "SELECT replica FROM samples ORDER BY ALL"))
	for _, signal := range []string{`"metrics"`, `"logs"`, `"traces"`} {
		assert.Contains(t, refusalOfViews(t, withList(t, dir, signal, signal+`, "unpurged": true`)), "may hold deleted rows", signal)
	}
}

func TestDuckDBRefusesBlocksThatSpellAColumnDifferently(t *testing.T) {
	pushes := []string{`["NOW000000000","x",{"userId":"1"}]`, `["NOW000000000","later",{"userID":"2"}]`}
	assert.Contains(t, refusalOfViews(t, storeBlocks(t, 2, 1, pushes, []string{""})), "[meta_userID, meta_userId]")
}
