package rules

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/rules/rulefile"
)

func TestFilesForOtherSystemsGiveTheSameGroups(t *testing.T) {
	const rules = `rules: [{alert: A, expr: 1, labels: {code: 010, version: 1.0}, annotations: {text: "  a\n b\n"}}]`
	const a, b = "{name: a, query_offset: 1m, " + rules + "}", "{name: b, " + rules + "}"
	resource := func(groups string) string {
		return "{apiVersion: monitoring.coreos.com/v1, kind: PrometheusRule, metadata: {name: &name b}, spec: {groups: [" + groups + "]}}"
	}
	want, err := Parse("t", "f", []byte("groups: ["+a+", "+b+"]"))
	require.NoError(t, err)
	for _, text := range []string{
		"namespace: n\ngroups: [" + a + ", " + b + "]",
		"namespace: n\ngroups: [" + a + "]\n---\nnamespace: m\ngroups: [" + b + "]",
		"groups: [{name: a, evaluation_delay: 1m, query_offset: 0s, source_tenants: [], " + rules + "}, " + b + "]",
		"groups: [&a {name: a, query_offset: 1m, partial_response_strategy: warn, " + rules + "}, {<<: *a, name: b, query_offset: 0s}]",
		resource(a + ", {name: *name, " + rules + "}"),
		"---\n# Source: chart\n---\n" + resource(a) + "\n---\n---\n" + resource(b) + "\n---\n",
		resource(a + `, {name: b, interval: "", ` + strings.Replace(rules, "expr", `for: "", expr`, 1) + "}"),
		"kind: List\nitems: [" + resource(a) + ", " + resource(b) + "]",
	} {
		got, err := Parse("t", "f", []byte(text))
		require.NoError(t, err, text)
		assert.Equal(t, want, got, text)
	}
	for text, complaint := range map[string]string{
		"groups: [{name: a, source_tenants: [x, y]}]":                 "source_tenants",
		"groups: [{name: a, remote_write: [{url: u}]}]":               "remote_write",
		"groups: [{name: a, evaluation_delay: 1m, query_offset: 2m}]": "keep one",
		"": "it is empty",
		"namespace: n\ngroups: [{name: a}]\n" + rules:                                             `"rules" does not belong`,
		"groups: [{name: a, partial_response_strategy: warn}]\n" + rules:                          `"rules" does not belong`,
		"kind: PrometheusRule\nspec: {groups: [{name: a}]}\n" + rules:                             `"rules" does not belong`,
		"kind: List\nitems: [{kind: PrometheusRule, spec: {groups: [{name: a}], " + rules + "}}]": `"rules" does not belong`,
		"kind: List\nitem: [" + resource(a) + "]":                                                 "no list named items",
		"kind: ConfigMap":                     "no PrometheusRule",
		"namespace: n\ngruops: []":            "no list named groups",
		resource("{name: a, intervall: 1m}"):  "intervall",
		resource("[a]"):                       "cannot unmarshal",
		resource(a) + "\n---\n" + resource(a): "repeated",
	} {
		_, err := Parse("t", "f", []byte(text))
		assert.ErrorContains(t, err, complaint, text)
	}
}

func TestAnAlignedGroupKeepsItsTimesInAnEarlierText(t *testing.T) {
	groups, err := Parse("t", "f", []byte("groups: [{name: a, interval: 1h, align_evaluation_time_on_interval: true}]"))
	require.NoError(t, err)
	for _, g := range []*Group{groups[0], pastTextOf(groups[0], 1).parsed("t", 1<<20).group} {
		assert.Equal(t, time.Hour.Milliseconds(), g.after(5))
	}
}

func TestGroupsThatAreSetAtOnceAreAllKept(t *testing.T) {
	withRig(t, func(r *rig) {
		var all sync.WaitGroup
		for i := range 8 {
			library := NewLibrary(r.t.Context(), r.client, rand.New(rand.NewPCG(uint64(i), 0)).Uint64)
			all.Go(func() {
				_, err := library.SetGroup(r.t.Context(), tenant, Mimir.File("n"), fmt.Appendf(nil, "name: g%d", i))
				assert.NoError(r.t, err)
			})
		}
		all.Wait()
		shelf, err := r.newRuler().Library.Shelf(r.t.Context(), tenant)
		require.NoError(r.t, err)
		assert.Len(r.t, shelf.Groups(), 8)
	})
}

func TestAFileInJSONHasItsEscapes(t *testing.T) {
	groups, err := Parse("t", "f", []byte(`{"groups": [{"name": "\ud83d\udd25 a\/b \\u \"\u00e9\"\n"}]}`))
	require.NoError(t, err)
	assert.Equal(t, "🔥 a/b \\u \"é\"\n", groups[0].Name)
}

func TestAStoredFileWithAMisplacedKeyIsStillRead(t *testing.T) {
	f, err := parseRules("t", "f", []byte("namespace: n\nnote: x\ngroups: [{name: a}]"), 1<<20)
	require.NoError(t, err)
	assert.Len(t, f.Groups, 1)
}

func TestEverySpellingOfALineBreakCostsTheSame(t *testing.T) {
	want := rulefile.ParseBytes([]byte(strings.Repeat("-\n", 100)))
	for _, end := range []string{"\r", "\r\n", "\u0085", "\u2028", "\u2029"} {
		assert.Equal(t, want, rulefile.ParseBytes([]byte(strings.Repeat("-"+end, 100))), "%q", end)
	}
	assert.Equal(t, want, rulefile.ParseBytes([]byte("\xff\xfe"+strings.Repeat("-\x00\x28\x20", 100))), "in UTF-16")
}

func TestAChangePaysForItsRegularExpressions(t *testing.T) {
	withRig(t, func(r *rig) {
		ctx := rulefile.PaidBy(r.t.Context(), func(int64) error { return errDown })
		for _, expr := range []string{`up{job=~"a.{900}"}`, `count_over_time({service_name="a"} |~ "a.{900}" [1m])`} {
			_, err := r.library.SetGroup(ctx, tenant, Mimir.File("n"), []byte("{name: g, rules: [{alert: A, expr: '"+expr+"'}]}"))
			assert.Equal(r.t, errDown, err)
		}
	})
}
