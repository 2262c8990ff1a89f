package span

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzAUUIDGivesItsTextBack(f *testing.F) {
	for _, last := range "0f9aFg/:`-" {
		f.Add("01234567-89ab-cdef-0123-456789abcde" + string(last))
	}
	f.Add("01234567-89ab-cdef-01230456789abcdef")
	f.Fuzz(func(t *testing.T, s string) {
		var id uuid
		if id.parse([]byte(s)) {
			text := id.text()
			require.Equal(t, s, string(text[:]))
		}
	})
}
