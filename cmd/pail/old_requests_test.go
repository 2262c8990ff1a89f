package main

import (
	"compress/gzip"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// oldRequest is one that testdata/old-stores/drawn.py has drawn, and that an earlier release has acknowledged.
type oldRequest struct {
	Path    string
	Headers map[string]string
	Body    []byte
}

func readOldRequests(t *testing.T, folder string) (requests []oldRequest) {
	file, err := os.Open(folder + "/requests.json.gz")
	require.NoError(t, err)
	defer func() { _ = file.Close() }()
	text, err := gzip.NewReader(file)
	require.NoError(t, err)
	require.NoError(t, json.NewDecoder(text).Decode(&requests))
	return requests
}

func (r oldRequest) sendTo(s *site, node string) {
	var headers []string
	for name, value := range r.Headers {
		headers = append(headers, name, value)
	}
	got := s.send(node+r.Path, string(r.Body), headers...)
	require.Less(s, got.status, http.StatusMultipleChoices, got.body)
}

// drawnRows returns what a node says of the old requests' rows, by question. at is a parameter with a time soon after them.
func (s *site) drawnRows(node, at string) map[string]any {
	ask := func(path string, data any) {
		got := s.send(node+path, "", "X-Scope-OrgID", "drawn", "Cache-Control", "no-store")
		require.Equal(s, http.StatusOK, got.status, got.body)
		require.NoError(s, json.Unmarshal([]byte(got.body), &struct{ Data any }{data}))
	}
	answers := map[string]any{}
	for query, api := range map[string]string{
		`{__name__=~"drawn.+"}[10m]`: "/api",
		`sum by (k8s_pod_name, service_instance_id, detected_level) (count_over_time({service_name="drawn"}[10m]))`: "/loki/api",
	} {
		var data struct{ Result []any }
		ask(api+"/v1/query?"+at+"&query="+url.QueryEscape(query), &data)
		require.NotEmpty(s, data.Result, query)
		answers[query] = data.Result
	}
	for id := 1; id <= 3; id++ {
		var traces []struct{ Spans []any }
		path := fmt.Sprintf("/api/traces/%032x", id)
		ask(path, &traces)
		require.Len(s, traces, 1)
		answers[path] = len(traces[0].Spans)
	}
	return answers
}

// This fails if a change to a decoder changes what identifies a write.
func TestARequestThatAnOlderBuildStoredCountsOnceWhenItIsSentAgain(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"872a33df", "9c8b5b76"} {
		t.Run(release, func(t *testing.T) { sendAgain(t, release) })
	}
}

func sendAgain(t *testing.T, release string) {
	s, _ := withOldStore(t, release)
	folder := "testdata/old-stores/" + release
	answers, err := os.ReadFile(folder + "/answers.json")
	require.NoError(t, err)
	at := string(regexp.MustCompile(`time=\d+`).Find(answers))
	node := s.serve("--compact-interval", "1s")
	s.pail("rules", "delete", "shop.yml") // or it would go on writing
	want := s.drawnRows(node, at)

	for _, r := range readOldRequests(t, folder) {
		r.sendTo(s, node)
	}
	require.Equal(t, want, s.drawnRows(node, at))
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		assert.Contains(t, s.pail("fsck"), " 0 segments")
	}, time.Minute, 500*time.Millisecond, "the retries become blocks")
	require.Equal(t, want, s.drawnRows(node, at))
}
