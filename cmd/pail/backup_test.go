package main

import (
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/lab/launch/launchtest"
)

// manual follows the procedures of docs/backup.md, with directories for its buckets.
type manual struct {
	*site
	buckets string
	// names has what the page says and what the test uses in its place, in turn.
	names []string
}

func newManual(t *testing.T) *manual {
	m := &manual{site: newSite(t), buckets: "file://" + t.TempDir() + "/"}
	m.names = []string{"s3://telemetry/prod", m.bucket, "s3://", m.buckets}
	return m
}

// steps returns the shell blocks under a heading.
func (m *manual) steps(heading string) (blocks []string) {
	page, err := os.ReadFile("../../docs/backup.md")
	require.NoError(m, err)
	_, section, _ := strings.Cut(string(page), "\n## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	for _, match := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(section, -1) {
		blocks = append(blocks, match[1])
	}
	require.NotEmpty(m, blocks, heading)
	return blocks
}

func (m *manual) follow(step string) string {
	binary, _ := launchtest.Binaries(m)
	var complaints strings.Builder
	sh := exec.CommandContext(m.Context(), "bash", "-eo", "pipefail", "-c", strings.NewReplacer(m.names...).Replace(step))
	sh.Env = append(os.Environ(), "PATH="+filepath.Dir(binary)+":"+os.Getenv("PATH"))
	sh.Stderr = &complaints
	out, err := sh.Output()
	require.NoError(m, err, "%s\n%s", step, &complaints)
	return strings.TrimSpace(string(out))
}

const shopLines = `/loki/api/v1/query_range?query={service_name="shop"}`

// answers returns what a node shows of each signal.
func (s *site) answers(node string, headers ...string) (results []string) {
	for _, path := range []string{"/api/v1/query?query=queue_depth[1h]", shopLines, "/api/traces/" + traceID} {
		got := s.send(node+path, "", headers...)
		require.Equal(s, http.StatusOK, got.status, got.body)
		result, _, _ := strings.Cut(got.body, `"stats"`)
		results = append(results, result)
	}
	return results
}

func TestTheManualBacksUpAndRestoresAfterALostRegion(t *testing.T) {
	m := newManual(t)
	node := m.serve()
	tokens := m.writeAll(node, "kept")
	m.pail("rules", "load", m.ruleFile())
	want := m.answers(node)
	oldSecret := m.pail("access", "add", "old", "--tenant", "default", "--rights", "read")
	assert.Contains(t, m.follow(m.steps("Back up")[0]), "Made backup 1")
	require.NoError(t, os.Rename(m.dir(), m.dir()+"-lost"))

	steps := m.steps("Restore after losing a region")
	assert.Contains(t, m.follow(steps[0]), "has none")
	reader := []string{"Authorization", "Bearer " + m.follow(steps[1])}
	m.bucket = m.buckets + "telemetry-west/prod"
	restored := m.serve("--bucket", m.bucket)
	assert.Equal(t, want, m.answers(restored, reader...))
	assert.Contains(t, m.pail("rules", "show", "shop.yml"), "QueueIsDeep")
	assert.Equal(t, http.StatusUnauthorized, m.send(restored+shopLines, "", "Authorization", "Bearer "+oldSecret).status)
	assert.Equal(t, http.StatusBadRequest, m.send(restored+shopLines, "", append(reader, "X-Commit-Token", tokens[0])...).status)

	writer := m.pail("access", "add", "sender", "--tenant", "default", "--rights", "write")
	m.writeAll(restored, "kept", "Authorization", "Bearer "+writer)
	assert.Equal(t, want, m.answers(restored, reader...), "a retry counts once")
	assert.Contains(t, m.pail("fsck"), "No damage found")
}

func (s *site) ruleFile() string {
	file := filepath.Join(s.TempDir(), "shop.yml")
	require.NoError(s, os.WriteFile(file, []byte("groups: [{name: shop, rules: [{alert: QueueIsDeep, expr: queue_depth > 100}]}]"), 0o600))
	return file
}

func TestTheManualSalvagesACopy(t *testing.T) {
	m := newManual(t)
	node := m.serve("--compact-interval", "1h")
	m.writeAll(node, "kept")
	copied := strings.TrimPrefix(m.buckets, "file://") + "telemetry/copy"
	require.NoError(t, os.CopyFS(copied+"/segments", os.DirFS(m.dir()+"/segments")))
	require.NoError(t, os.CopyFS(copied+"/commits", os.DirFS(m.dir()+"/commits")))
	identity, err := os.ReadFile(m.dir() + "/store")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(copied+"/store", identity, 0o600))

	assert.Contains(t, m.refused("restore", "--from", "file://"+copied, "--bucket", m.buckets+"other"), "add --salvage")
	assert.Contains(t, m.follow(m.steps("Salvage")[0]), "Nothing is left to show whether rows are missing")
	assert.Equal(t, m.answers(node), m.answers(m.serve("--bucket", m.buckets+"telemetry/salvaged")))
}

func TestNoCommandTakesBackupsForAStore(t *testing.T) {
	m := newManual(t)
	m.writeAll(m.serve(), "kept")
	m.follow(m.steps("Back up")[0])
	m.bucket = m.buckets + "telemetry-west/backups"
	for _, command := range [][]string{{"serve", "--listen", "127.0.0.1" + m.sparePort()}, {"fsck"}, {"repair", "--apply"}, {"access", "off"}, {"backup", "--to", m.buckets + "other"}} {
		assert.Contains(t, m.refused(command...), "it holds backups", command)
	}
}

func TestAStoreOfAnEarlierFormatIsBackedUpOrSalvagedWhole(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"8170ebf0", "872a33df"} {
		t.Run(release, func(t *testing.T) {
			m := newManual(t)
			folder := "testdata/old-stores/" + release
			require.NoError(t, os.CopyFS(m.dir(), os.DirFS(folder+"/bucket")))
			text, err := os.ReadFile(folder + "/answers.json")
			require.NoError(t, err)
			var old oldStore
			require.NoError(t, json.Unmarshal(text, &old))
			old.Tokens = nil

			m.pail("backup", "--to", m.buckets+"backups")
			m.pail("restore", "--from", m.buckets+"backups", "--bucket", m.buckets+"restored")
			m.pail("restore", "--from", m.bucket, "--bucket", m.buckets+"salvaged", "--salvage")
			for _, name := range []string{"restored", "salvaged"} {
				old.isAnsweredBy(m.site, m.serve("--bucket", m.buckets+name))
				assert.Contains(t, m.pail("rules", "show", "shop.yml", "--bucket", m.buckets+name), "QueueIsDeep")
			}
		})
	}
}

func TestARestoreTakesTheOldPrefixOnlyOnceItsNodesHaveEnded(t *testing.T) {
	m := newManual(t)
	require.NoError(t, os.CopyFS(m.dir(), os.DirFS("testdata/old-stores/872a33df/bucket")))
	m.pail("backup", "--to", m.buckets+"backups")
	require.NoError(t, os.RemoveAll(m.dir()))
	restore := []string{"restore", "--from", m.buckets + "backups", "--bucket", m.bucket + "/"}
	assert.Contains(t, m.refused(restore...), "end every old node for good and add --old-nodes-ended")
	assert.Contains(t, m.refused(append(restore, "--salvage")...), "the old store has lived at this prefix")
	assert.NoDirExists(t, m.dir())
	m.pail(append(restore, "--old-nodes-ended")...)
	assert.Contains(t, m.pail("fsck"), "No damage found")
}
