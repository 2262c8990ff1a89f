package series

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// drawText has one odd byte at most, so that it falls on each place of a word.
func drawText(random *rand.Rand) []byte {
	text := make([]byte, random.IntN(100))
	for i := range text {
		text[i] = "a #![]~\x7f"[random.IntN(8)]
	}
	if len(text) > 0 {
		text[random.IntN(len(text))] = byte(random.IntN(256))
	}
	return text
}

func TestWhatReadsTextByWordsAgreesWithReadingItByBytes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		text := drawText(random)
		want := []byte{'"'}
		for _, c := range text {
			if c < ' ' || c == '"' || c == '\\' {
				want = fmt.Appendf(want, `\u%04x`, c)
			} else {
				want = append(want, c)
			}
		}
		require.Equal(t, append(want, '"'), appendQuoted(nil, text))

		other := append(slices.Clone(text[:random.IntN(len(text)+1)]), drawText(random)...)
		same := 0
		for same < min(len(text), len(other)) && text[same] == other[same] {
			same++
		}
		require.Equal(t, same, CommonPrefix(text, other))
	}
}
