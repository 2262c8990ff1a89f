package rules

import (
	"math"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/refusal"
	"pail/internal/rules/rulefile"
)

func parseFile(tenant, file string, text []byte) (File, error) {
	return parseNewFile(tenant, file, text, &rulefile.Growth{Room: math.MaxInt64}, Reading{})
}

func TestARuleThatMayMeanEitherLanguageIsRefusedUnlessItIsStored(t *testing.T) {
	for _, expr := range []string{
		`absent_over_time({job="shop"}[5m])`, `absent_over_time({service_name="shop"}[5m])`, `sum(rate({namespace="prod"}[5m])) == 0`,
		`rate({service_name="a"}[1m]) / rate({job="a"}[1m])`, `rate({__name__="a"}[1m]) / rate({job="a"}[1m])`,
	} {
		_, err := Parse("t", "f", fileWith(expr))
		require.ErrorIs(t, err, errAmbiguous, expr)
		assert.Equal(t, refusal.Invalid, refusal.Of(err))

		named, err := Reading{LogQL: true}.Parse("t", "f", fileWith(expr))
		require.NoError(t, err)
		assert.Equal(t, "logql", named[0].Rules[0].Language())

		stored, err := parseRules("t", "f", fileWith(expr), math.MaxInt64)
		require.NoError(t, err)
		assert.NoError(t, stored.Groups[0].Rules[0].broken)
		assert.Equal(t, "logql", stored.Groups[0].Rules[0].Language())
	}
	for expr, language := range map[string]string{
		`absent_over_time({__name__=~".+", job="shop"}[5m])`: "promql", `absent_over_time({job="shop"} |= "" [5m])`: "logql",
	} {
		groups, err := Parse("t", "f", fileWith(expr))
		require.NoError(t, err, expr)
		assert.Equal(t, language, groups[0].Rules[0].Language())
	}
}

func TestEmptyDocumentsAreIgnored(t *testing.T) {
	rules := string(fileWith("up == 0")) + "\n"
	for _, text := range []string{
		rules + "---", rules + "---\r\n", rules + "...\n---\n# nothing\n---\n", rules + "--- ~\n",
		"---\n" + rules, "---\n# Source: chart\n---\n" + rules + "---\n",
	} {
		groups, err := Parse("t", "f", []byte(text))
		require.NoError(t, err, text)
		require.Len(t, groups, 1, text)
		assert.Equal(t, "up == 0", groups[0].Rules[0].Expr)
	}
	for text, complaint := range map[string]string{rules + "---\n---\n" + rules: "several YAML documents", rules + "---\n[": "line 3"} {
		_, err := Parse("t", "f", []byte(text))
		assert.ErrorContains(t, err, complaint)
	}
}
