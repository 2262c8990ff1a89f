package pack

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAVocabularyTellsApartNamesThatLookAlikeAtAGlance(t *testing.T) {
	alike := func(n int) string { return fmt.Sprintf("the.same.start.%03d.%s", n, strings.Repeat("x", 30)) }
	require.Equal(t, Glance([]byte(alike(1))), Glance([]byte(alike(2))))
	var names []string
	for n := range 255 / 3 {
		names = append(names, alike(n), fmt.Sprint(n), fmt.Sprint("k8s.pod.", n))
	}
	v := NewVocabulary(strings.Join(names, " \n"))
	for i, name := range names {
		require.EqualValues(t, i+1, v.Number([]byte(name)))
		require.Equal(t, name, string(v.Names[i+1]))
	}
	for _, absent := range []string{"", alike(999), "k8s.pod."} {
		require.Zero(t, v.Number([]byte(absent)))
	}
}
