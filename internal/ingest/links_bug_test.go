package ingest

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/lab/known"
)

func TestBugAWriteThatItsLinkCarriesInTwentySecondsIsStoredAtSomeTry(t *testing.T) {
	if known.Bug(t, "WRI-3", `five attempts in an idle zone were refused`) {
		return
	}
	onLinks(t, 1, largeBytes/20, func(t *testing.T, life context.Context, m *member) {
		for range 5 {
			if _, err := m.Write(life, rowsOf("large", largeBytes), false); err == nil {
				return
			}
			time.Sleep(20 * time.Second)
		}
		require.Fail(t, "five attempts in an idle zone were refused")
	})
}
