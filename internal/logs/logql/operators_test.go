package logql_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/logs/logql"
	"pail/internal/signal"
)

type payingScanner struct {
	signal.Scanner
	paid *int64
}

func (p payingScanner) Charge(bytes int64) error {
	*p.paid += bytes
	return nil
}

func TestPointsThatNoScanBroughtAreChargedFor(t *testing.T) {
	const steps, pointBytes = 10_000, 16
	var paid int64
	r := newStore(nil).reader()
	r.Scanner = payingScanner{r.Scanner, &paid}
	query := mustParse(t, `(label_replace(vector(1), "a", "1", "", "") or vector(2)) * 2 * 3`)
	matrix, err := r.Range(t.Context(), query, logql.Steps{Start: 1, End: steps, Step: 1})
	require.NoError(t, err)
	require.Equal(t, 2*steps, matrix.TotalSamples())
	require.InDelta(t, 2*steps*pointBytes, paid, 1000)
}
