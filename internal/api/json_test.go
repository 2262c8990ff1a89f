package api_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"pail/internal/api"
)

// pieces notes the longest write.
type pieces struct {
	strings.Builder
	longest int
}

func (p *pieces) Write(b []byte) (int, error) {
	p.longest = max(p.longest, len(b))
	return p.Builder.Write(b)
}

func TestJSONWriterSpellsTextAsGoDoesAndInPieces(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		part := rapid.OneOf(rapid.String(), rapid.Map(rapid.SliceOf(rapid.Byte()), func(b []byte) string { return string(b) })).Draw(t, "part")
		text := strings.Repeat(part, rapid.IntRange(0, 20_000).Draw(t, "times"))
		want, err := json.Marshal(text)
		require.NoError(t, err)
		var got pieces
		w := api.NewJSONWriter(&got)
		w.String(text)
		require.NoError(t, w.Flush())
		require.True(t, string(want) == got.String())
		require.Less(t, got.longest, 100<<10)
	})
}
