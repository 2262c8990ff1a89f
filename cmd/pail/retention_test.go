package main

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/store/catalog"
)

// A script runs `pail retention --tenant "$TENANT" 1d` with the variable unset. The other commands refuse an empty tenant.
func TestAnEmptyTenantDoesNotSetEverybodysRetention(t *testing.T) {
	s := newSite(t)
	s.serve()
	before := s.pail("retention")
	_ = s.command(s.Context(), "retention", "--tenant", "", "1d").Run()
	assert.Equal(t, before, s.pail("retention"))
}

func TestRetentionRefusesNamesThatNoTenantCanHave(t *testing.T) {
	s := newSite(t)
	s.serve()
	before := s.pail("retention")
	for _, flag := range []string{"--tenant=", "--tenant= ", "--tenant=no such/../x"} {
		assert.Error(t, s.command(s.Context(), "retention", flag, "1d").Run(), flag)
	}
	assert.Equal(t, before, s.pail("retention"))
}

func TestARetentionThatRemovesStoredRowsNeedsApply(t *testing.T) {
	for interval, named := range map[string]string{"1s": "metrics, 2 rows", "30m": "metrics"} {
		t.Run(interval, func(t *testing.T) {
			s := newSite(t)
			node := s.serve("--compact-interval", interval)
			require.Equal(t, "{}", s.send(node+"/v1/metrics", s.metrics(point{"a", 0, 1})).body)
			if interval == "1s" {
				s.rowsInBlocks(map[string]int64{"metrics": 2})
			}
			s.pail("retention", "7d")
			s.pail("retention", "--signal", "traces", "1m")
			before := s.pail("retention", "--tenant", "other", "1m")

			assert.Regexp(t, "(?s)1 minute.*"+named+".*--apply", s.refused("retention", "1m"))
			assert.Equal(t, before, s.pail("retention"))
			assert.NotEqual(t, before, s.pail("retention", "1m", "--apply"))
		})
	}
}

func TestAWholeTenantIsNotChosenByTheEnvironment(t *testing.T) {
	s := newSite(t)
	args := []string{"delete", "--url", s.serve(), "--whole-tenant"}
	cmd := s.command(s.Context(), args...)
	cmd.Env = append(cmd.Env, "PAIL_TENANT=acme")
	out, _ := cmd.CombinedOutput()
	assert.Contains(t, string(out), "give --tenant")
	s.pail(append(args, "--tenant", "acme")...)
}

func TestATimeOfOverADayWithoutNodesMustBeAccepted(t *testing.T) {
	s := newSite(t)
	s.serve()
	s.cluster.Nodes()[0].Kill()
	require.NoError(t, os.Chtimes(filepath.Join(s.dir(), catalog.CheckpointKey), time.Time{}, time.Now().Add(-3*24*time.Hour)))
	s.pail("retention", "7d")
	assert.Contains(t, s.pail("retention"), "--accept-clock")
	assert.Contains(t, s.refused("retention", "1d", "--accept-clock"), "whole store")
	assert.Contains(t, s.pail("retention", "--accept-clock"), "jump of 3d is accepted")
	assert.NotContains(t, s.pail("retention"), "--accept-clock")
}

func TestADeletionWithoutAnEndCountsTheRowsThatItKeepsAndGivesTheEndThatTakesThem(t *testing.T) {
	s := newSite(t)
	node := s.serve()
	const ahead = 5 * time.Minute
	line := func(at time.Time, text string) string { return fmt.Sprintf(`["%d",%q]`, at.UnixNano(), text) }
	lines := []string{line(s.epoch, "secret"), line(s.epoch.Add(ahead+time.Microsecond), "secret"), line(s.epoch.Add(ahead), "other")}
	require.Equal(t, http.StatusNoContent, s.send(node+"/loki/api/v1/push", `{"streams":[{"stream":{"app":"a"},"values":[`+strings.Join(lines, ",")+`]}]}`).status)
	require.Equal(t, "{}", s.send(node+"/v1/metrics", s.metrics(point{"a", 0, 1}, point{"a", ahead, 2}, point{"b", ahead, 3})).body)

	for kept, what := range map[string][]string{"1 more lines": {"--logs", `{app="a"} |= "secret"`}, "2 more samples": {"--metrics", "queue_depth"}} {
		args := append([]string{"delete", "--url", node}, what...)
		assert.Contains(t, s.pail(args...), "Kept: "+kept)
		said := s.pail(append(args, "--apply")...)
		assert.Contains(t, said, "Kept: "+kept)
		end := regexp.MustCompile(`--end (\S+Z)`).FindStringSubmatch(said)
		require.NotNil(t, end, said)
		s.pail(append(args, "--apply", "--end", end[1])...)
		assert.NotContains(t, s.pail(args...), "Kept")
	}
}

func TestARetentionBySelectorCountsWhatItWouldRemove(t *testing.T) {
	s := newSite(t)
	node := s.serve("--compact-interval", "1s")
	require.Equal(t, "{}", s.send(node+"/v1/metrics", s.metrics(point{"a", 0, 1}, point{"b", 0, 1}, point{"b", time.Second, 2})).body)
	for app, lines := range map[string]int{"chatty": 3, "audit": 2} {
		for i := range lines {
			body := fmt.Sprintf(`{"streams":[{"stream":{"app":%q,"env":"prod"},"values":[["%d","line %d"]]}]}`, app, s.epoch.UnixNano(), i)
			require.Equal(t, http.StatusNoContent, s.send(node+"/loki/api/v1/push", body).status)
		}
	}
	s.rowsInBlocks(map[string]int64{"metrics": 4, "logs": 5})
	before := s.pail("retention", "--match", `{env="prod",app='audit'}`, "1y")
	assert.Regexp(t, `\(all\) +metrics, logs +1y +\{app="audit", env="prod"\}`, before)

	for cause, args := range map[string][]string{
		`logs such as \{app="chatty".*, 3 rows`: {`{env="prod"}`, "1m"},
		`logs such as \{app="audit".*, 2 rows`:  {`{app="audit", env="prod"}`, "1m"},
		`metrics such as .*queue="b".*, 2 rows`: {`queue_depth{queue="b"}`, "1m"},
		"must be in braces":                     {"", "1y"},
		"is not a selector":                     {`{app="chatty"} |= "x"`, "1y"},
		"requires no label":                     {`{app!="audit"}`, "1y"},
		"metadata of a line":                    {`{app="chatty", detected_level!="error"}`, "1y"},
		"no spans":                              {`{app="chatty"}`, "--signal", "traces", "1y"},
		"there is no rule":                      {`{app="audit"}`, "0"},
		"give a retention such as":              {`{app="chatty"}`, "13mo"},
		"too short":                             {`{app="chatty"}`, "5ms"},
	} {
		assert.Regexp(t, cause, s.refused(append([]string{"retention", "--match"}, args...)...))
	}
	assert.Regexp(t, `logs such as \{app="chatty".*, 3 rows`, s.refused("retention", "1m"), "the audit lines would stay")
	require.Equal(t, before, s.pail("retention"))

	s.pail("retention", "--match", `{env="prod"}`, "--tenant", "zeta", "1m")
	s.pail("retention", "--match", `{env="prod"}`, "1s", "--apply")
	assert.Regexp(t, `app="audit".*, 2 rows`, s.refused("retention", "--match", `{app="audit", env="prod"}`, "0"), "the shorter rule would take them")
	assert.NotContains(t, s.pail("retention", "--match", `{env="prod"}`, "--tenant", "zeta", "0"), "zeta")
}
