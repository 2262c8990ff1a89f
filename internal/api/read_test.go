package api

import (
	"context"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/base/refusal"
	"pail/internal/signal"
)

// warningBackend warns of the query's tenant.
type warningBackend struct{ Backend }

func (warningBackend) Read(ctx context.Context, q signal.Query, run func(context.Context, signal.Scanner) error) ([]string, error) {
	return []string{q.Tenant}, run(ctx, nil)
}

// A search of traces that is too large is asked again in another form, and may then fall further behind.
func TestAReplyHasOnlyTheWarningOfTheReadThatAnsweredIt(t *testing.T) {
	s := &Server{Backend: warningBackend{}}
	w := httptest.NewRecorder()
	_, err := s.Read(t.Context(), w, signal.Query{Tenant: "2s"}, func(context.Context, signal.Scanner) error { return refusal.OverLimit.Errorf("too large") })
	require.Error(t, err)
	_, err = s.Read(t.Context(), w, signal.Query{Tenant: "5s"}, func(context.Context, signal.Scanner) error { return nil })
	require.NoError(t, err)
	require.Equal(t, []string{`110 pail "5s"`}, w.Header().Values("Warning"))
}
