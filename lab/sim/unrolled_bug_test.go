package sim

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/store/catalog"
	"pail/lab/known"
)

func TestBugAStrongReadSeesALaneThatReachedNeitherTheRollNorACheckpoint(t *testing.T) {
	if known.Bug(t, "BUC-14", `expected: \[\]string\{"kept"\} actual : \[\]string\(nil\)`) {
		return
	}
	playDamaged(t, func(s *stage) {
		reader := s.start(querier)
		lost := s.Obstruct(Lose, func(hop Hop) bool { return hop.Op == "put" && hop.Key == catalog.RollKey })
		writer, show := writeOnStrays(s, calls(nil))
		writer.Kill()
		lost.Lift()
		show()
		if lines, exchange := bucketLines(s, reader); exchange.Status == http.StatusOK {
			require.Equal(s.t, []string{"kept"}, lines)
		}
	})
}
