package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAnImportThatIsKilledAndRunAgainCountsNothingTwice(t *testing.T) {
	const blocks, each = 3, 70_000
	s := newSite(t)
	secret := s.credential("agent", "acme", "read,write")
	node, dir, start := s.serve(), t.TempDir(), s.epoch.Add(-100*24*time.Hour)
	for i := range blocks {
		series := storage.NewListSeries(labels.FromStrings("__name__", "up"), chunks.GenerateSamples(int(start.UnixMilli())+i*each, each))
		_, err := tsdb.CreateBlock([]storage.Series{series}, dir, 0, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
	}
	count := func() string {
		return s.send(fmt.Sprint(node, "/api/v1/query?query=count_over_time(up[2h])&time=", start.Add(time.Hour).Unix()), "", bearer(secret)...).body
	}
	all := fmt.Sprintf(`"%d"`, blocks*each)

	// It is killed once a write is stored, and before it has heard of that.
	target, err := url.Parse(node)
	require.NoError(t, err)
	life, kill := context.WithCancel(t.Context())
	defer kill()
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	proxy.ModifyResponse = func(reply *http.Response) error {
		if reply.Request.Method == http.MethodPost {
			kill()
			<-reply.Request.Context().Done()
		}
		return nil
	}
	deadly := httptest.NewServer(proxy)
	defer deadly.Close()
	require.EqualError(t, s.command(life, "import", dir, "--secret", secret, "--url", deadly.URL).Run(), "signal: killed")
	require.Contains(t, count(), `"value"`)
	require.NotContains(t, count(), all)

	for range 2 {
		assert.Equal(t, "Imported 210,000 samples.", s.pail("import", dir, "--secret", secret, "--url", node))
		assert.Contains(t, count(), all)
	}
	assert.Contains(t, s.refused("import", dir, "--url", node), "401")
	assert.Contains(t, s.refused("import", t.TempDir(), "--url", node), "is no block")
	assert.Contains(t, s.refused("import", dir, "--url", node, "--to", "2001-01-01"), "nothing to import")
	assert.Contains(t, s.refused("import", deadly.URL, "--url", node), "give --from")
}

// The old system has a point each minute. Pail's begin ten minutes later, and it has missed one.
func TestAnImportCountsOnceWhatASenderWithoutAnInstanceIDHasWritten(t *testing.T) {
	const minutes, first, missed = 20, 10, 14
	s := newSite(t)
	secret, blind := s.credential("agent", "acme", "read,write"), s.credential("blind", "acme", "write")
	node, dir, start := s.serve(), t.TempDir(), s.epoch.Add(-time.Hour).Truncate(time.Second)
	samples := chunks.GenerateSamples(int(start.UnixMilli()), minutes*60_000)
	samples = slices.DeleteFunc(samples, func(p chunks.Sample) bool { return (p.T()-start.UnixMilli())%60_000 != 0 })
	var points []string
	for _, p := range slices.Concat(samples[first:missed], samples[missed+1:]) {
		point := fmt.Sprintf(`{"timeUnixNano":"%d000000","asDouble":%v,"attributes":[%%s]}`, p.T(), p.F())
		points = append(points, fmt.Sprintf(point, ""), fmt.Sprintf(point, `{"key":"instance","value":{"stringValue":"db"}}`))
	}
	request := export("Metrics", "metrics", "shop", []string{`{"name":"depth","gauge":{"dataPoints":[` + strings.Join(points, ",") + `]}}`})
	s.store(node+"/v1/metrics", strings.Replace(request, `"attributes":[`, `"attributes":[{"key":"os.type","value":{"stringValue":"linux"}},`, 1), bearer(secret)...)
	write := func(dir string, pairs ...string) {
		series := storage.NewListSeries(labels.FromStrings(append(pairs, "job", "shop")...), samples)
		_, err := tsdb.CreateBlock([]storage.Series{series}, dir, 0, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
	}
	write(dir, "__name__", "depth")
	write(dir, "__name__", "depth", "instance", "db")
	write(dir, "__name__", "depth", "instance", "other")

	var want []string
	for _, p := range samples {
		want = append(want, fmt.Sprintf(`[%d,"3"]`, p.T()/1000))
	}
	// The first run ends before Pail's samples begin.
	for _, last := range []time.Duration{first - 1, minutes, minutes} {
		s.pail("import", dir, "--secret", secret, "--url", node, "--to", start.Add(last*time.Minute).Format(time.RFC3339))
		own := url.Values{"query": {`count_over_time(depth{otel_resource_id!=""}[2h])`}}
		assert.Contains(t, s.send(node+"/api/v1/query?"+own.Encode(), "", bearer(secret)...).body, `"9"]`, "a sender's own series stays as it is")
		graph := fmt.Sprintf("%s/api/v1/query_range?query=count(depth)&step=60&start=%d&end=%d", node, start.Unix(), start.Unix()+60*(minutes-1))
		assert.Contains(t, s.send(graph, "", bearer(secret)...).body, strings.Join(want[:min(last+5, minutes)], ","))
	}

	plain := t.TempDir()
	write(plain, "__name__", "up")
	assert.Equal(t, "Imported 20 samples.", s.pail("import", plain, "--secret", blind, "--url", node))
	write(plain, "__name__", "target_info", "os_type", "linux")
	assert.Contains(t, s.refused("import", plain, "--secret", blind, "--url", node), "read rights")
}

func TestAFlagWithOneValueIsRefusedTwice(t *testing.T) {
	s := newSite(t)
	assert.Contains(t, s.refused("import", ".", "--match", "a", "--match", "b"), "--match is given twice")
	assert.Contains(t, s.refused("import", ".", "--replica-label=a", "--replica-label=b"), "--replica-label is given twice")
	assert.Contains(t, s.refused("query", "up", "--tenant", "a", "--tenant", "b"), "--tenant is given twice")
	assert.Contains(t, s.refused("import", ".", "--label", "a=1", "--label", "a=2"), "each name once")
	assert.Contains(t, s.refused("delete", "--metrics", "up", "--tenant", ""), "--tenant is empty")
	assert.Contains(t, s.refused("import", t.TempDir(), "--label", "a=1", "--label", "b=2"), "is no block")
}
