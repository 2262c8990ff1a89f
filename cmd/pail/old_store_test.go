package main

import (
	"encoding/json"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// oldStore is what an earlier release answered about the store that it wrote, which testdata/old-stores/make.py describes.
// Each signal has rows in blocks and in segments. The store's retention is 100 years, and its secret guards nothing.
type oldStore struct {
	Tokens  []string
	Answers map[string]json.RawMessage // by path
}

func (old oldStore) isAnsweredBy(s *site, node string) {
	for path, want := range old.Answers {
		got := s.send(node+path, "", "X-Commit-Token", strings.Join(old.Tokens, ","))
		require.Equal(s, http.StatusOK, got.status, got.body)
		var reply struct{ Data json.RawMessage }
		require.NoError(s, json.Unmarshal([]byte(got.body), &reply))
		if !strings.HasPrefix(path, "/api/traces") {
			var data struct{ Result json.RawMessage }
			require.NoError(s, json.Unmarshal(reply.Data, &data))
			reply.Data = data.Result
		}
		assert.JSONEq(s, string(want), string(reply.Data), path)
	}
}

func (s *site) dir() string { return strings.TrimPrefix(s.bucket, "file://") }

func TestAStoreOfAnOlderBuildIsReadWhole(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"6aee70d", "b2bf69e", "8170ebf0", "872a33df"} {
		t.Run(release, func(t *testing.T) { readWhole(t, "testdata/old-stores/"+release) })
	}
}

func readWhole(t *testing.T, folder string) {
	s := newSite(t)
	require.NoError(t, os.CopyFS(s.dir(), os.DirFS(folder+"/bucket")))
	text, err := os.ReadFile(folder + "/answers.json")
	require.NoError(t, err)
	var old oldStore
	require.NoError(t, json.Unmarshal(text, &old))

	assert.Contains(t, s.pail("fsck"), "No damage found")
	assert.Contains(t, s.pail("repair"), "No damage found")
	assert.Contains(t, s.pail("rules", "show", "shop.yml"), "QueueIsDeep")
	assert.Contains(t, s.refused("rules", "delete", "shop.yml"), "has yet to be upgraded")
	node := s.serve("--compact-interval", "1s")
	old.isAnsweredBy(s, node)

	s.pail("rules", "delete", "shop.yml") // or it would go on writing
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		assert.Contains(t, s.pail("fsck"), " 0 segments")
	}, time.Minute, 500*time.Millisecond, "the old segments become blocks")
	old.isAnsweredBy(s, node)
}

func TestARepairUpgradesAnOlderStoreThatNoNodeCanOpen(t *testing.T) {
	for _, release := range []string{"b2bf69e", "8170ebf0"} {
		t.Run(release, func(t *testing.T) { repairAndRead(t, "testdata/old-stores/"+release) })
	}
}

func repairAndRead(t *testing.T, folder string) {
	s := newSite(t)
	require.NoError(t, os.CopyFS(s.dir(), os.DirFS(folder+"/bucket")))
	require.NoError(t, os.Remove(s.dir()+"/catalog/current"))
	text, err := os.ReadFile(folder + "/answers.json")
	require.NoError(t, err)
	var old oldStore
	require.NoError(t, json.Unmarshal(text, &old))

	assert.Contains(t, s.pail("repair", "--apply"), "rebuild the catalog")
	assert.Contains(t, s.pail("fsck"), "No damage found")
	old.isAnsweredBy(s, s.serve())
}
