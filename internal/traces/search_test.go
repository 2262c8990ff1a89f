package traces

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/base/refusal"
	"pail/internal/traces/block"
	"pail/internal/traces/query"
	"pail/internal/traces/scan"
	"pail/internal/traces/span"
)

func TestOnlyATenantsOwnSpansCountTowardTheLimitOfItsSearch(t *testing.T) {
	const spans = 300
	n := newSmallNode(t, 4<<30)
	n.write(heavyTenant, requestOf(repeated(1, spans+1, func(i int) []byte { return numbered(1, i) })))
	n.write(quietTenants[0], requestOf(spanOf(1, 1)))
	n.flush()
	b, err := block.Open(t.Context(), n.blocks[0])
	require.NoError(t, err)
	require.EqualValues(t, spans+1, b.Groups[0].Rows, "the quiet tenant must read all the other's spans, so they must share one row group")
	n.blocks = slices.Repeat(n.blocks, scan.MaxSearchedSpans/spans+scan.GroupsAtOnce+2)
	quick := span.Filter{Window: span.AllTime, MaxDuration: -1} // which no span meets, and no index rules out

	found, err := query.Search(t.Context(), n.scanner(quietTenants[0], 1<<30), quick, 10)
	require.NoError(t, err)
	require.Empty(t, found)
	_, err = query.Search(t.Context(), n.scanner(heavyTenant, 1<<30), quick, 10)
	require.Equal(t, refusal.OverLimit, refusal.Of(err))
	require.ErrorIs(t, err, scan.ErrTooManySearched)
}
