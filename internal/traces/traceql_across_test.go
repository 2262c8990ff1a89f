package traces

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
	"pail/internal/traces/proto"
	"pail/internal/traces/query"
	"pail/internal/traces/span"
)

// weighing adds up the bytes of a scanner's replies.
type weighing struct {
	signal.Scanner
	bytes *atomic.Int64
}

func (w weighing) Scan(ctx context.Context, r keys.Range, request []byte) ([][]byte, error) {
	replies, err := w.Scanner.Scan(ctx, r, request)
	for _, reply := range replies {
		w.bytes.Add(int64(len(reply)))
	}
	return replies, err
}

// inTwoTenants gives each the same spans.
func inTwoTenants(t *testing.T, spans ...[]byte) (both signal.Scanner, replied *atomic.Int64) {
	s, replied := newStore(), new(atomic.Int64)
	for _, tenant := range tenants {
		w, err := DecodeOTLP(signal.Source{Tenant: tenant, Hasher: signaltest.Hasher}, requestOf(spans...))
		require.NoError(t, err)
		_, err = s.Commit(w)
		require.NoError(t, err)
	}
	scannerOf := func(tenant string) signal.Scanner { return weighing{s.Scanner(tenant), replied} }
	return signal.Federate([]signal.Scope{{Tenant: "a", Keys: keys.All}, {Tenant: "b", Keys: keys.All}}, scannerOf), replied
}

func TestASpanThatTwoTenantsHaveIsOneSpanOfItsTrace(t *testing.T) {
	both, _ := inTwoTenants(t, spanOf(1, 1), spanOf(1, 1, textPair(proto.SpanAttributes, "try", "2")), spanOf(2, 1))
	found, err := query.MatchTraces(t.Context(), both, parsed(t, "{} | count() = 2"), span.AllTime, 20, 3)
	require.NoError(t, err)
	require.Len(t, found, 1)
	require.Equal(t, idOf(1), found[0].ID)
}

func TestASearchAcrossTenantsListsOnlyAboutAsManyTracesAsItNeeds(t *testing.T) {
	const all, needed = 50_000, 2500
	both, replied := inTwoTenants(t, repeated(1, all, func(i int) []byte { return spanOf(i, 1, startAt(epoch-uint64(i))) }),
		spanOf(needed, 2, startAt(epoch-needed)))
	found, err := query.MatchTraces(t.Context(), both, parsed(t, "{} | count() = 2"), span.AllTime, 1, 3)
	require.NoError(t, err)
	require.Equal(t, idOf(needed), found[0].ID)
	require.Less(t, replied.Load(), int64(2*all*len(span.ID{})))
}
