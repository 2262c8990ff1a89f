package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestReadCommands(t *testing.T) {
	s := newSite(t)
	node := s.serve()
	s.writeAll(node, "paid", "X-Scope-OrgID", "acme")
	where := []string{"--url", "http://127.0.0.1:1," + node, "--tenant", "acme", "--strong"}
	read := func(args ...string) string { return s.pail(slices.Concat(args, where)...) }
	stamp, at := s.epoch.UTC().Format("2006-01-02T15:04:05.000Z"), s.epoch.Format(time.RFC3339)

	assert.Equal(t, `queue_depth{job="shop", queue="paid"}  7`, read("query", "queue_depth"))
	assert.Equal(t, "(no series)", read("query", "up"))
	assert.Equal(t, "2", read("query", "1+1"))
	assert.Equal(t, "{}\n  "+stamp+"  7", read("query", "sum(queue_depth)", "--since", "1m", "--at", at))
	assert.JSONEq(t, fmt.Sprintf(`[{"metric":{},"value":[%d,"7"]}]`, s.epoch.Unix()), read("query", "sum(queue_depth)", "--at", at, "--json"))
	assert.Equal(t, "{}  2", read("query", "--logs", `sum(count_over_time({service_name="shop"}[1h]))`))
	assert.Contains(t, s.refused("query", "sum(", "--url", node), "parse error")

	assert.Equal(t, stamp+"  shop  paid\n"+stamp+"  shop  paid", read("logs", `{service_name="shop"}`))
	assert.Regexp(t, `^\{"time":"[^"]+","labels":\{.*"trace_id":"`+traceID+`"\},"line":"paid"\}$`, read("logs", `{service_name="shop"}`, "--limit", "1", "--json"))
	assert.Contains(t, s.refused("logs", "{}", "--limit", "0", "--url", node), "--limit: give 1 or more")
	assert.Contains(t, s.refused("logs", "{", "--follow", "--url", node), "(400 Bad Request)")

	assert.Regexp(t, `^2 spans in 3s, .*\n.*\npaid +shop +\+0s +3s +█{30}\n  child +shop +\+1s +2s +·{10}█{20}$`, read("trace", traceID))
	assert.Contains(t, read("trace", traceID, "--json"), `"parent":"0000000000000001","service":"shop","name":"child"`)
	assert.Contains(t, s.refused("trace", traceID, "--url", node), "trace not found")

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	follow := s.command(ctx, slices.Concat([]string{"logs", "-f", `{service_name="shop"}`}, where)...)
	out, err := follow.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, follow.Start())
	lines := bufio.NewScanner(out)
	for range 2 {
		lines.Scan()
		assert.Equal(t, stamp+"  shop  paid", lines.Text())
	}
	s.epoch = time.Now()
	s.send(node+"/v1/logs", s.logs("shipped"), "X-Scope-OrgID", "acme")
	lines.Scan()
	assert.Contains(t, lines.Text(), "  shop  shipped")
	require.NoError(t, follow.Process.Signal(os.Interrupt))
	assert.NoError(t, follow.Wait())
}

// documentedSQL returns a Python program of the examples in docs/sql.md.
func documentedSQL(t *testing.T) string {
	page, err := os.ReadFile("../../docs/sql.md")
	require.NoError(t, err)
	program := "import duckdb, json\n"
	for _, block := range regexp.MustCompile("(?s)```(sql|python)\n(.*?)```").FindAllStringSubmatch(string(page), -1) {
		if block[1] == "sql" {
			block[2] = fmt.Sprintf("duckdb.execute(%q).fetchall()\n", block[2])
		}
		program += block[2]
	}
	return program
}

func TestDocumentedSQLCountsEachRowOnce(t *testing.T) {
	if exec.Command("python3", "-c", "import duckdb, numpy").Run() != nil {
		t.Skip("needs python3 with duckdb and numpy")
	}
	s := newSite(t)
	node := s.serve("--compact-interval", "1s")
	var points []point
	want := map[string][][2]float64{}
	for i := range 100 {
		f, after := float64(i), time.Duration(i*100+i%3)*time.Millisecond
		exception := f / 4
		if i%40 == 39 {
			exception = math.Pi * 1e20
		}
		for queue, value := range map[string]float64{"constant": 3, "counter": 10 * f * f, "decimal": (500 - f*13) / 100, "exception": exception, "float": math.Tan(f) / 3e9} {
			points, want[queue] = append(points, point{queue, after, value}), append(want[queue], [2]float64{float64(s.epoch.Add(after).UnixMilli()), value})
		}
	}
	delta := strings.NewReplacer(`"gauge":{`, `"sum":{"aggregationTemporality":1,`, "queue_depth", "queue_change").Replace(s.metrics(point{"delta", 0, 2.5}))
	want["delta"] = [][2]float64{{float64(s.epoch.UnixMilli()), 2.5}}
	// Each round is in blocks before the next, its retry, is sent. One metrics row is metadata.
	var listing string
	for round := int64(1); round <= 2; round++ {
		for signal, body := range map[string]string{"metrics": s.metrics(points...), "logs": s.logs("error", "error", "fine"), "traces": s.spans("a", "b")} {
			require.Equal(t, "{}", s.send(node+"/v1/"+signal, body).body)
		}
		require.Equal(t, "{}", s.send(node+"/v1/metrics", delta).body)
		listing = s.rowsInBlocks(map[string]int64{"metrics": 502 * round, "logs": 3 * round, "traces": 2 * round})
	}
	assert.Regexp(t, `^(/\S+/blocks/\w+/\w+\n?){2}$`, s.pail("files", "logs"))

	python := exec.Command("python3", "-c", documentedSQL(t)+`
ask = lambda sql: duckdb.execute(sql).fetchall()
print(json.dumps({"lines": ask("SELECT count(*) FROM logs")[0][0], "spans": ask("SELECT count(*) FROM spans")[0][0],
  "samples": dict(ask("SELECT labels ->> 'queue', list([epoch_ms(time), value] ORDER BY time) FROM samples GROUP BY ALL"))}))`)
	python.Dir = t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(python.Dir, "files.json"), []byte(listing), 0o600))
	out, err := python.CombinedOutput()
	require.NoError(t, err, string(out))
	expected, err := json.Marshal(map[string]any{"lines": 3, "spans": 2, "samples": want})
	require.NoError(t, err)
	assert.JSONEq(t, string(expected), string(out))
}
