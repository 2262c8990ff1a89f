package ruler

import (
	"cmp"
	"net/url"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/refusal"
	"pail/internal/rules"
	"pail/internal/sched/regex"
)

const teams = `groups:
- {name: a, labels: {team: search}, rules: [{alert: A, expr: up, labels: {severity: page}}, {record: b, expr: up}]}
- {name: c, rules: [{alert: C, expr: up, labels: {team: shop, severity: '{{ $value }}'}}]}
- {name: d, rules: [{record: d, expr: up}]}
- {name: e, rules: [{alert: E, expr: up, labels: {team: search}}]}`

// listed returns the names of the rules on a page, and its token.
func listed(t *testing.T, parameters string) (names, next string, err error) {
	groups, err := rules.Parse("t", "f", []byte(teams))
	require.NoError(t, err)
	form, err := url.ParseQuery(parameters)
	require.NoError(t, err)
	f, err := parseFilter(form, new(regex.Budget))
	p := page{filter: f}
	for _, g := range groups {
		if err == nil && p.takes(t.Context(), g) {
			for _, place := range p.places[len(p.places)-1] {
				names += g.Rules[place].Name
			}
		}
	}
	return names, p.next, cmp.Or(err, p.check())
}

func TestRulesAreFilteredAsPrometheusFiltersThem(t *testing.T) {
	for parameters, want := range map[string]string{
		"": "AbCdE", "type=ALERT": "ACE", "type=record": "bd", "rule_name[]=A&rule_name[]=d": "Ad", "rule_name[]=": "AbCdE",
		"rule_group[]=c": "C", "file[]=f": "AbCdE", "file[]=g": "",
		`match[]={team="search"}`:                        "AbE",
		`match={team="shop"}`:                            "C",
		`match[]={team="search",severity=""}`:            "bE",
		`match[]={team=~"sh.*"}&match[]={team="nobody"}`: "C",
		`match[]={severity="{{ $value }}"}`:              "C",
		`match[]={alertname="A"}`:                        "",
		`match[]={team="search"}&type=alert`:             "AE",
	} {
		names, next, err := listed(t, parameters)
		require.NoError(t, err, parameters)
		assert.Equal(t, want, names, parameters)
		assert.Empty(t, next, parameters)
	}
}

func TestPagesOfRulesCountOnlyTheGroupsThatAreShown(t *testing.T) {
	for parameters, want := range map[string][]string{
		"group_limit=1": {"Ab", "C", "d", "E"}, "group_limit=3": {"AbCd", "E"}, "group_limit=4": {"AbCdE"},
		"group_limit=1&type=record": {"b", "d"}, `group_limit=1&match[]={team="search"}`: {"Ab", "E"},
	} {
		var pages []string
		for token := ""; len(pages) == 0 || token != "" && len(pages) < 10; {
			names, next, err := listed(t, parameters+"&group_next_token="+token)
			require.NoError(t, err)
			pages, token = append(pages, names), next
		}
		assert.Equal(t, want, pages, parameters)
	}
}

func TestABadParameterOfRulesIsRefusedByName(t *testing.T) {
	for parameters, name := range map[string]string{
		"type=both": "type", "exclude_alerts=yes": "exclude_alerts", "group_limit=0": "group_limit", "group_limit=a": "group_limit",
		"group_next_token=a": "group_limit", "group_limit=1&group_next_token=gone": "group_next_token", "match[]={": "match[]", `match[]={team=""}`: "match[]",
	} {
		_, _, err := listed(t, parameters)
		require.ErrorContains(t, err, name, parameters)
		assert.Equal(t, refusal.Invalid, refusal.Of(err), parameters)
	}
}
