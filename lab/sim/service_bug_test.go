package sim

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/api"
	"pail/internal/store/segment"
	"pail/lab/check"
	"pail/lab/known"
)

func (s *stage) startForty() {
	s.books = s.newBooks()
	for range 40 {
		s.Start(seldomFlushing(both, "a"))
	}
	s.until("all are ready", func() bool { return !slices.ContainsFunc(s.Hosts(), func(h *Host) bool { return !h.Ready() }) })
}

func TestBugFortyNodesAnswerReadsWhileEveryLinkIsCut(t *testing.T) {
	if known.Flaky(t, "COL-2", `: 503 `) {
		return
	}
	onStage(t, func(s *stage) {
		s.startForty()
		tokens := s.write(s.Hosts()[0], 0)
		s.Obstruct(Refuse, calls(nil))
		for _, h := range s.Hosts() {
			time.Sleep(time.Second)
			s.sees(h, 1, check.Default, tokens...)
		}
	})
}

func TestBugWhatRulesRecordCountsAgainstTheSeriesLimit(t *testing.T) {
	if known.Bug(t, "K38", `does not contain ",\\"10`) {
		return
	}
	onStage(t, func(s *stage) {
		h := s.start(both)
		s.limitSeries(10)
		token := s.export(h, gauges(10, 1), 0)
		s.callAsFew(h, http.MethodPut, "/api/v1/rules/files/f", `groups: [{name: g, interval: 10s, rules: [{record: twice, expr: depth * 2}]}]`)
		time.Sleep(time.Minute)
		s.evaluates(h, token, `count({n!=""})`, 10)
	})
}

func TestBugAHoleFailsNoQueryOfAnotherTime(t *testing.T) {
	if known.Bug(t, "K47", `expected: 200 actual : 500 .* is damaged`) {
		return
	}
	onStage(t, func(s *stage) {
		readPush(s, s.start(ingester), "shop")
		s.spoil(s.Keys(segment.Folder), nil)
		yesterday := time.Now().Add(-24 * time.Hour)
		_, reply := writeLines(s, s.start(querier), "shop", yesterday.Add(-time.Hour), yesterday)
		require.Equal(s.t, http.StatusOK, reply.Status, reply.Text)
	})
}

func TestBugAQueryOfSparseSeriesThatWouldFitIsAnswered(t *testing.T) {
	if known.Bug(t, "K55", `passes the memory limit`) {
		return
	}
	onStage(t, func(s *stage) {
		spec := both
		spec.Memory = 256 << 20
		h := s.start(spec)
		token := s.export(h, gauges(2000, 1), 0)
		end := time.Now().Unix() + 1
		s.callAsFew(h, http.MethodGet, fmt.Sprintf("/api/v1/query_range?query=count_values('v',depth)&step=60&start=%d&end=%d&commit_token=%s", end-600_000, end, token), "")
	})
}

func TestBugABufferedWriteWithANewSeriesDoesNotWaitForTheBucket(t *testing.T) {
	if known.Bug(t, "places-6", `has not taken the new series`) {
		return
	}
	onStage(t, func(s *stage) {
		h := s.start(both)
		s.limitSeries(1000)
		s.export(h, gauges(1, 1), 0)
		defer s.Obstruct(Hold, requests(h, "put", "")).Lift()
		reply, took := readAsk(s, h, http.MethodPost, "/v1/metrics", gauges(2, 1), api.HeaderTenant, "few", api.HeaderWriteMode, "buffered")
		require.Equal(s.t, http.StatusOK, reply.Code, "after %s: %s", took, reply.Body)
	})
}
