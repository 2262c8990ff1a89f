package wire

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALongListOfTextsLeavesNoGarbage(t *testing.T) {
	texts := slices.Repeat([]string{"", "a", strings.Repeat("b", 127), strings.Repeat("c", 128), strings.Repeat("d", 20_000)}, 200)
	require.LessOrEqual(t, testing.AllocsPerRun(3, func() { new(Writer).Texts(texts) }), 3.0)
}
