package e2e

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/lab/bench"
	"pail/lab/launch"
)

func fileOfProject(t *testing.T, name string) string {
	text, err := os.ReadFile("../" + name)
	require.NoError(t, err)
	return string(text)
}

// found returns the first group of each match in a file, of which there must be some.
func found(t *testing.T, name, expression string) (groups []string) {
	for _, match := range regexp.MustCompile(expression).FindAllStringSubmatch(fileOfProject(t, name), -1) {
		groups = append(groups, match[1])
	}
	require.NotEmpty(t, groups, "%s in %s", expression, name)
	return groups
}

func TestTheClientsGuideWorksInAnotherModule(t *testing.T) {
	t.Parallel()
	r := start(t, launch.Config{})
	p := r.add(launch.Both)
	clone, err := filepath.Abs("..")
	require.NoError(t, err)
	program := found(t, "docs/client.md", "(?s)```go\n(package main.*?)```")[0]
	edit := found(t, "docs/client.md", `(go mod edit .*)\.\./pail`)[0]
	// Pail's own requirements take the place of `go mod tidy`, which needs a network.
	dir := t.TempDir()
	for name, text := range map[string]string{
		"main.go": strings.ReplaceAll(program, "http://localhost:9400", p.URL),
		"go.mod":  strings.Replace(fileOfProject(t, "go.mod"), "module pail", "module example.com/shop", 1),
		"go.sum":  fileOfProject(t, "go.sum"),
	} {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	build := exec.CommandContext(t.Context(), "sh", "-ec", fmt.Sprintf("%s'%s'; go build -buildvcs=false", edit, clone))
	build.Dir = dir
	said, err := build.CombinedOutput()
	require.NoError(t, err, "%s", said)
	assert.Equal(t, "order 42 is paid\n", r.shell("'"+filepath.Join(dir, "shop")+"'"))
}

func TestTheGuidesAskForServicesOfTheDemo(t *testing.T) {
	t.Parallel()
	r := start(t, launch.Config{})
	p := r.add(launch.Both)
	demo := bench.Demo{URL: p.URL, Scale: 0.0005, Duration: time.Second, Backfill: 20 * time.Second, Progress: io.Discard}
	require.NoError(t, demo.Run(r.patiently()))
	jobs := r.shell("curl -sSf -H 'X-Read-Consistency: strong' " + p.URL + "/api/v1/label/job/values")
	for _, page := range []string{"docs/logs.md", "docs/metrics.md", "docs/grafana.md", "docs/web.md"} {
		assert.Contains(t, jobs, found(t, page, `\{(?:service_name|job)=("[^"]+")\}`)[0], page)
	}
}

// Deployments give their pods random names.
func TestTheRunbookFindsPodsByALabelOfTheManifests(t *testing.T) {
	for _, arguments := range found(t, "docs/runbook.md", `kubectl logs (\S+ \S+)`) {
		label, ok := strings.CutPrefix(arguments, "--selector ")
		require.True(t, ok, arguments)
		assert.Contains(t, fileOfProject(t, "deploy/helm/pail/templates/_helpers.tpl"), strings.Replace(label, "=", ": ", 1))
	}
}

func TestTheTestsOfWhatTheModelLeavesOutExist(t *testing.T) {
	table := found(t, "spec/design.md", `(?s)\| Not in the model (.*?)\n\n`)[0]
	var sources strings.Builder
	for _, pattern := range []string{"../*/*_test.go", "../*/*/*_test.go", "../*/*/*/*_test.go"} {
		files, err := filepath.Glob(pattern)
		require.NoError(t, err)
		for _, file := range files {
			sources.WriteString(fileOfProject(t, strings.TrimPrefix(file, "../")))
		}
	}
	for _, name := range regexp.MustCompile(`\b[A-Z]\w{20,}`).FindAllString(table, -1) {
		assert.True(t, strings.Contains(sources.String(), "func Test"+name+"("), name)
	}
}
