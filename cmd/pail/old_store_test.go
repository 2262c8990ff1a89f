package main

import (
	"cmp"
	"encoding/json"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
)

// oldStore is what an earlier release answered about the store that it wrote, which testdata/old-stores/make.py describes.
// Each signal has rows in blocks and in segments. The store's retention is 100 years, and its secret guards nothing.
type oldStore struct {
	Tokens  []string
	Secrets map[string]string          // by credential, if the store asks for them
	Answers map[string]json.RawMessage // by path
}

// withOldStore returns a site with a copy of an old store. Its requests carry the credential that may read and write.
func withOldStore(t *testing.T, release string) (s *site, old oldStore) {
	s = newSite(t)
	folder := "testdata/old-stores/" + release
	require.NoError(t, os.CopyFS(s.dir(), os.DirFS(folder+"/bucket")))
	text, err := os.ReadFile(folder + "/answers.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &old))
	if secret := old.Secrets["all"]; secret != "" {
		s.http = &http.Client{Transport: bearing(secret)}
	}
	return s, old
}

// bearing gives a secret, and the tenant "default", to the requests that name none.
type bearing string

func (secret bearing) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set("Authorization", cmp.Or(r.Header.Get("Authorization"), "Bearer "+string(secret)))
	r.Header.Set("X-Scope-OrgID", cmp.Or(r.Header.Get("X-Scope-OrgID"), "default"))
	return http.DefaultTransport.RoundTrip(r)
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
	for _, release := range []string{"6aee70d", "b2bf69e", "8170ebf0", "872a33df", "9c8b5b76"} {
		t.Run(release, func(t *testing.T) { readWhole(t, release) })
	}
}

func readWhole(t *testing.T, release string) {
	s, old := withOldStore(t, release)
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
	for _, release := range []string{"b2bf69e", "8170ebf0", "9c8b5b76"} {
		t.Run(release, func(t *testing.T) { repairAndRead(t, release) })
	}
}

func repairAndRead(t *testing.T, release string) {
	s, old := withOldStore(t, release)
	require.NoError(t, os.Remove(s.dir()+"/catalog/current"))

	assert.Contains(t, s.pail("repair", "--apply"), "rebuild the catalog")
	assert.Contains(t, s.pail("fsck"), "No damage found")
	old.isAnsweredBy(s, s.serve())
}

func TestCredentialsOutlastAnUpgradeAndTheSettingsOfStarDoNot(t *testing.T) {
	s, old := withOldStore(t, "9c8b5b76")
	listed := s.pail("access", "list")
	assert.Contains(t, listed, "manager")
	node := s.serve()
	assert.Equal(t, listed, s.pail("access", "list"))
	assert.NotContains(t, listed+s.pail("retention"), "*")

	for name, want := range map[string]int{"manager": http.StatusOK, "all": http.StatusForbidden, "revoked": http.StatusUnauthorized} {
		assert.Equal(t, want, s.send(node+"/api/v1/deletions", "", bearer(old.Secrets[name])...).status, name)
	}
	written := s.send(node+"/v1/metrics", s.metrics(point{"a", 0, 1}, point{"b", 0, 1}))
	assert.Equal(t, http.StatusOK, written.status)
	assert.NotContains(t, written.body, "series limit")
}

func TestTheTenantStarHasLimitsButNoRetention(t *testing.T) {
	s := newSite(t)
	assert.Contains(t, s.pail("access", "limit", "*", "--series", "1"), "hold wherever a tenant has none")
	s.pail("access", "limit", "large", "--series", "2")
	node := s.serve()
	two := s.metrics(point{"a", 0, 1}, point{"b", 0, 1})
	assert.Contains(t, s.send(node+"/v1/metrics", two, "X-Scope-OrgID", "team").body, "series limit of 1")
	assert.NotContains(t, s.send(node+"/v1/metrics", two, "X-Scope-OrgID", "large").body, "series limit")
	assert.Contains(t, s.refused("retention", "--tenant", "*", "1d", "--apply"), "leave out --tenant")
}

// A backup is the way back from an upgrade, and format 4 lists some credentials apart.
func TestABackupFromBeforeAnUpgradeKeepsAllCredentials(t *testing.T) {
	s, _ := withOldStore(t, "9c8b5b76")
	backups, restored := "file://"+t.TempDir(), "file://"+t.TempDir()
	s.pail("backup", "--to", backups)
	s.pail("restore", "--from", backups, "--bucket", restored, "--keep-credentials")
	listed := s.pail("access", "list", "--bucket", restored)
	assert.Contains(t, listed, "manager")
	assert.Equal(t, s.pail("access", "list"), listed)
}

// The first put of an upgrade raises the identity, and the policy is rewritten later.
func TestACommandDuringAnUpgradeThatWasKilledLosesNoCredential(t *testing.T) {
	s, _ := withOldStore(t, "9c8b5b76")
	listed := s.pail("access", "list")
	files, err := bucket.Open(t.Context(), s.bucket)
	require.NoError(t, err)
	operator := bucket.NewClient(files, bucket.ClientOptions{})
	defer operator.Close()
	store, err := catalog.ReadStore(t.Context(), operator)
	require.NoError(t, err)
	require.NoError(t, catalog.RaiseIdentity(t.Context(), operator, store, catalog.FormatServed))

	assert.Equal(t, listed, s.pail("access", "list"))
	assert.Contains(t, s.refused("access", "limit", "drawn", "--rate", "5"), "has yet to be upgraded")
	s.serve()
	assert.Equal(t, listed, s.pail("access", "list"))
}
