package query

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTokensReachTheEndOfWhateverTheParserTakes(t *testing.T) {
	parts := []string{"a", "e", "m", "x", "_", ":", ".", ".", "0", "1", "5m", "é", "温", "K", "-", " ", "step()", "inf", `"`, `\`, "#", "\n"}
	frames := []string{"?", "a?", "a[?]", "a[5m:?]", "a[1m+?:?]", `a{?="?"}`, "sum by (?) (?)", "a offset ?", "a @ ?", "a + fill (?) b"}
	random := rand.New(rand.NewPCG(1, 2))
	valid := 0
	for range 100_000 {
		text := frames[random.IntN(len(frames))] + "\nor last"
		for strings.Contains(text, "?") {
			more := []string{"", "?", "?"}[random.IntN(3)]
			text = strings.Replace(text, "?", parts[random.IntN(len(parts))]+more, 1)
		}
		if _, err := Parser.ParseExpr(text); err != nil {
			continue
		}
		valid++
		tokens := slices.Collect(Tokens(text))
		require.Equal(t, "last", tokens[len(tokens)-1].Val, text)
	}
	require.Greater(t, valid, 5000)
}
