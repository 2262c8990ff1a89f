package api

import (
	"context"
	"io"
	"net/http/httptest"
	"os"
	"testing"
	"testing/iotest"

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

func TestAQueryWhoseBodyTimesOutMayBeSentAgain(t *testing.T) {
	for failure, class := range map[error]refusal.Class{os.ErrDeadlineExceeded: refusal.Unavailable, io.ErrUnexpectedEOF: refusal.Invalid} {
		r := httptest.NewRequest("POST", "/", iotest.ErrReader(failure))
		r.Header.Set("Content-Type", urlEncoded)
		require.Equal(t, class, refusal.Of(BodyError(parseForm(r))))
	}
}
