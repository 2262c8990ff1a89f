package traces

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"pail/internal/signal"
	"pail/internal/signal/signaltest"
	"pail/internal/traces/block"
	"pail/internal/traces/proto"
	"pail/internal/traces/protocol"
	"pail/internal/traces/query"
	"pail/internal/traces/span"
)

// alikeSpan is one of few operations, kinds and hosts, which all tenants have. Some names and hosts are long, so that parts of the directories fill.
type alikeSpan struct {
	name, host string
	kind       int32
}

func (s alikeSpan) encode(n int) []byte {
	kind := proto.AppendNumber(nil, proto.SpanKind, protowire.VarintType, uint64(s.kind))
	return resourceOf("host", s.host, nest(proto.ListField, numbered(n, n, nest(proto.SpanName, []byte(s.name)), kind)))
}

// A block's writer remembers the last origin, and the names and kinds that it has indexed. It must forget each with its row group or its part.
func TestEveryRowGroupAndPartIndexesWhatAnEarlierOneHadToo(t *testing.T) {
	var copied, parts int
	for seed := range uint64(6) {
		d := dice{rand.New(rand.NewPCG(seed, 2))}
		ctx := context.WithValue(t.Context(), block.GroupRowsKey{}, oneOf(d, 3, 10, 40))
		sig := sized(0, 8*block.MinGroupBytes)
		store, sent, n := signaltest.New(sig, nil), map[string][]alikeSpan{}, 0
		text := func(few int) string {
			if d.IntN(6) == 0 {
				return noise(d.IntN(200), 60_000)
			}
			return fmt.Sprint(d.IntN(few))
		}
		for range 3 {
			for _, tenant := range []string{"a", "b", "c"} {
				var body []byte
				for range oneOf(d, 1, 5, 120) {
					s := alikeSpan{text(3), text(2), d.Int32N(3)}
					n++
					sent[tenant], body = append(sent[tenant], s), append(body, s.encode(n)...)
				}
				w, err := DecodeOTLP(signal.Source{Tenant: tenant, Hasher: signaltest.Hasher}, body)
				require.NoError(t, err)
				_, err = store.Commit(w)
				require.NoError(t, err)
			}
			require.NoError(t, store.Flush(ctx))
			store.Trim()
			requireIndexed(t, store, sent)
			require.NoError(t, store.Merge(ctx, keepAll))
			requireIndexed(t, store, sent)
		}
		for _, stored := range store.Blocks() {
			b, err := block.Open(ctx, stored)
			require.NoError(t, err)
			copied, parts = copied+b.Copied, max(parts, len(b.Operations))
		}
	}
	require.Positive(t, copied)
	require.Greater(t, parts, 3, "which is one for each tenant")
}

func requireIndexed(t *testing.T, store *signaltest.Store, sent map[string][]alikeSpan) {
	for _, b := range store.Blocks() {
		_, err := New(signaltest.Hasher).Verify(t.Context(), b)
		require.NoError(t, err)
	}
	for tenant, spans := range sent {
		want, counts := map[query.Operation]bool{}, map[[2]string]int{}
		for _, s := range spans {
			want[query.Operation{Name: s.name, Kind: string(span.KindName(s.kind))}] = true
			counts[[2]string{"host", s.host}]++
			counts[[2]string{"span.kind", string(span.KindName(s.kind))}]++
		}
		operations, err := query.Operations(t.Context(), store.Scanner(tenant), "unknown_service", span.AllTime)
		require.NoError(t, err)
		require.True(t, len(operations) == len(want) && !slices.ContainsFunc(operations, func(o query.Operation) bool { return !want[o] }), "the operations of %s", tenant)
		for _, tag := range [][2]string{{"host", "0"}, {"host", "1"}, {"span.kind", "server"}} {
			found, err := query.Search(t.Context(), store.Scanner(tenant), span.Filter{Window: span.AllTime, Tags: map[string]string{tag[0]: tag[1]}}, protocol.MaxTraces)
			require.NoError(t, err)
			require.Equal(t, counts[tag], len(found), "%s of %s", tag, tenant)
		}
	}
}
