package rules

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/rules/rulefile"
)

func TestDeepYAMLIsRefusedBeforeItIsWrittenOut(t *testing.T) {
	nested := strings.Repeat("- ", rulefile.MaxLevels/2)
	for _, deep := range []string{
		"a:\n" + nested + nested + "x\n",
		"a: &a\n" + nested + "x\nb:\n" + nested + "*a\n",
	} {
		_, refused := new(Library).SetGroup(t.Context(), "t", Mimir.File("n"), []byte("name: g\n"+deep))
		require.ErrorContains(t, refused, "levels of nesting")
		_, err := Parse("t", "f", []byte("namespace: n\ngroups: []\n"+deep))
		require.ErrorContains(t, err, "levels of nesting")
	}
}

func TestAChainOfMergesIsNotDeep(t *testing.T) {
	for _, merge := range []string{"*g%d", "[*g%d]"} {
		text := []byte("groups:\n- &g0 {name: g0, rules: [{alert: A, expr: up, labels: {a: b}}]}\n")
		for i := range 2 * rulefile.MaxLevels {
			text = fmt.Appendf(text, "- &g%d {name: g%d, <<: "+merge+"}\n", i+1, i+1, i)
		}
		_, err := Parse("t", "f", text)
		require.NoError(t, err)
	}
}
