package traces

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/signal"
	"pail/internal/traces/proto"
	"pail/internal/traces/query"
	"pail/internal/traces/span"
)

// scanning is a scanner with another Scan.
type scanning struct {
	signal.Scanner
	scan func(request []byte) ([][]byte, error)
}

func (s scanning) Scan(_ context.Context, _ keys.Range, request []byte) ([][]byte, error) {
	return s.scan(request)
}

func askEverything(ctx context.Context, sc signal.Scanner) {
	_, _ = query.Find(ctx, sc, keys.All, []span.ID{idOf(1)}, span.AllTime)
	_, _ = query.Search(ctx, sc, span.Filter{Window: span.AllTime}, 2)
	_, _ = query.Services(ctx, sc, span.AllTime)
	_, _ = query.Operations(ctx, sc, "unknown_service", span.AllTime)
}

// FuzzRequestAndReply holds that neither end of a scan can be made to panic by the other.
func FuzzRequestAndReply(f *testing.F) {
	s := newStore()
	commitSpans(f, s, spanOf(1, 1, textPair(proto.SpanAttributes, "k", "v")), spanOf(2, 1))
	require.NoError(f, s.Flush(f.Context()))
	commitSpans(f, s, spanOf(1, 2))
	shard := s.Scanner(source.Tenant)
	askEverything(f.Context(), scanning{shard, func(request []byte) ([][]byte, error) {
		replies, err := shard.Scan(f.Context(), keys.All, request)
		require.NoError(f, err)
		for _, reply := range replies {
			f.Add(request, reply)
		}
		return replies, nil
	}})
	f.Fuzz(func(t *testing.T, request, reply []byte) {
		_, _ = shard.Scan(t.Context(), keys.All, request)
		askEverything(t.Context(), scanning{shard, func([]byte) ([][]byte, error) { return [][]byte{reply}, nil }})
	})
}
