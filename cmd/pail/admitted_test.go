package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"pail/lab/known"
)

// valuesAt returns those of an instant query, some time after the epoch.
func (s *site) valuesAt(node, query string, after time.Duration) (values []float64) {
	got := s.send(fmt.Sprintf("%s/api/v1/query?time=%d&query=%s", node, s.epoch.Add(after).Unix(), url.QueryEscape(query)), "")
	require.Equal(s, http.StatusOK, got.status, got.body)
	var reply struct{ Data struct{ Result model.Vector } }
	require.NoError(s, json.Unmarshal([]byte(got.body), &reply))
	for _, sample := range reply.Data.Result {
		values = append(values, float64(sample.Value))
	}
	return values
}

func TestBugASecondValueForOneTimeIsShownOrRefused(t *testing.T) {
	if known.Bug(t, "W15", `does not contain 4`) {
		return
	}
	s := newSite(t)
	node := s.serve()
	require.Equal(t, "{}", s.send(node+"/v1/metrics", s.metrics(point{"q", 0, 9})).body)
	if s.send(node+"/v1/metrics", s.metrics(point{"q", 0, 4})).body == "{}" {
		require.Contains(t, s.valuesAt(node, "queue_depth", time.Second), 4.0)
	}
}

func TestBugACollidingSenderThatRestartsCountsOnce(t *testing.T) {
	if known.Bug(t, "W26", `the third process has replaced the second`) {
		return
	}
	s := newSite(t)
	node := s.serve()
	for process, seconds := range [][]int{{0, 20, 40}, {0, 20, 40}, {45}} {
		for _, second := range seconds {
			body := s.metrics(point{"q", time.Duration(second) * time.Second, 1})
			pid := fmt.Sprintf(`"attributes":[{"key":"process.pid","value":{"intValue":%d}},{"key":"service.instance.id","value":{"stringValue":"one"}},`, 1+process)
			require.Equal(t, "{}", s.send(node+"/v1/metrics", strings.Replace(body, `"attributes":[`, pid, 1)).body)
		}
	}
	require.Equal(t, []float64{2}, s.valuesAt(node, "sum(queue_depth)", 41*time.Second))
	require.Equal(t, []float64{2}, s.valuesAt(node, "sum(queue_depth)", 46*time.Second), "the third process has replaced the second")
}

func TestBugALineOfTheFirstHourOf1970IsStored(t *testing.T) {
	if known.Bug(t, "W29", `seems to be in milliseconds`) {
		return
	}
	s := newSite(t)
	got := s.send(s.serve()+"/loki/api/v1/push", fmt.Sprintf(`{"streams":[{"stream":{"app":"router"},"values":[["%d","up"]]}]}`, s.epoch.UnixMilli()))
	require.Equal(t, http.StatusNoContent, got.status, got.body)
}

func TestFsckNamesADamagedBlockBesideADamagedCheckpoint(t *testing.T) {
	s := newSite(t)
	require.NoError(t, os.CopyFS(s.dir(), os.DirFS("testdata/old-stores/872a33df/bucket")))
	blocks, err := filepath.Glob(s.dir() + "/blocks/*/*")
	require.NoError(t, err)
	for _, path := range append(blocks, s.dir()+"/catalog/current") {
		require.NoError(t, os.Truncate(path, 20))
	}
	said, err := s.command(t.Context(), "fsck").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(said), "blocks/")
}

func TestTheIncreaseOfDeltasIsRightOnASubquery(t *testing.T) {
	s := newSite(t)
	node := s.serve()
	for i := range int64(5) {
		end := s.epoch.UnixNano() + i*10e9
		metric := fmt.Sprintf(`{"name":"sold_total","sum":{"aggregationTemporality":1,"isMonotonic":true,"dataPoints":[{"startTimeUnixNano":"%d","timeUnixNano":"%d","asInt":7}]}}`, end-10e9, end)
		require.Equal(t, "{}", s.send(node+"/v1/metrics", export("Metrics", "metrics", "shop", []string{metric})).body)
	}
	want := s.valuesAt(node, "increase(sold_total[40s])", 40*time.Second)
	require.Equal(t, []float64{28}, want)
	require.Equal(t, want, s.valuesAt(node, "increase(sold_total[40s:10s])", 40*time.Second), "on a subquery")
}

func TestAtTheSeriesLimitAHistogramIsStoredWholeOrNotAtAll(t *testing.T) {
	s := newSite(t)
	s.pail("access", "limit", "default", "--series", "3")
	node := s.serve()
	metric := fmt.Sprintf(`{"name":"wait","histogram":{"aggregationTemporality":2,"dataPoints":[{"timeUnixNano":"%d","count":4,"sum":9,"explicitBounds":[1,2,3],"bucketCounts":[1,1,1,1]}]}}`, s.epoch.UnixNano())
	require.Eventually(t, func() bool {
		return s.send(node+"/v1/metrics", export("Metrics", "metrics", "shop", []string{metric})).status != http.StatusServiceUnavailable
	}, time.Minute, time.Second)
	require.Contains(t, []int{0, 6}, len(s.valuesAt(node, `{__name__=~"wait.+"}`, time.Second)))
}

func TestBugAHistogramInTwoWritesIsStoredWholeOrNotAtAll(t *testing.T) {
	if known.Bug(t, "W76", `\{0, 2\} does not contain 1`) {
		return
	}
	s := newSite(t)
	s.pail("access", "limit", "default", "--series", "1")
	node := s.serve()
	for _, bound := range []string{"+Inf", "1"} {
		body := strings.NewReplacer("queue_depth", "wait_bucket", `"queue"`, `"le"`).Replace(s.metrics(point{bound, 0, 1}))
		require.Eventually(t, func() bool { return s.send(node+"/v1/metrics", body).status != http.StatusServiceUnavailable }, time.Minute, time.Second)
	}
	require.Contains(t, []int{0, 2}, len(s.valuesAt(node, "wait_bucket", time.Second)))
}
