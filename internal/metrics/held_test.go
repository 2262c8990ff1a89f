package metrics

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/metrics/direct"
	"pail/internal/metrics/query"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
)

// meteredScanner counts rounds of scans, and the bytes of their replies.
type meteredScanner struct {
	signal.Scanner
	rounds, bytes int
}

func (m *meteredScanner) Scan(ctx context.Context, r keys.Range, request []byte) ([][]byte, error) {
	replies, err := m.Scanner.Scan(ctx, r, request)
	m.rounds++
	m.bytes += len(slices.Concat(replies...))
	return replies, err
}

func TestShardsSendOnlyTheLastStepsOfAGraphThatTheAskerHolds(t *testing.T) {
	s := &drawnStore{bench: &bench{T: t, now: epoch - 70*minute}}
	s.Store = signaltest.New(drawnSignal{newAt(&s.now), s}, cutsWithin(3, "api"))
	scrapeUntil := func(end int64) {
		var rows []row
		for ; s.now < end; s.now += 15 * second {
			for _, r := range scrape(s.now, 0, 20) {
				rows = append(rows, row{labels: r.labels, t: r.t, f: r.f * float64(s.now%1_000_003) / 7})
			}
		}
		s.write(rows)
	}
	held := new(direct.Held)
	ask := func(tenant string, rows naive) *meteredScanner {
		scanner := &meteredScanner{Scanner: s.Scanner(tenant)}
		q := query.Query{Text: "sum by (i) (m)", Start: s.now - 60*minute, End: s.now, Step: 15 * second}
		requireSameAnswer(t, rows, query.Client{Scanner: scanner, Hasher: hasher, Tenant: tenant, Held: held}, q)
		return scanner
	}
	scrapeUntil(epoch)
	whole := ask(tenant, s.rows).bytes
	requireShort := func(why string) {
		asked := ask(tenant, s.rows)
		require.Equal(t, 1, asked.rounds, why)
		require.Less(t, asked.bytes, whole/8, why)
	}
	scrapeUntil(epoch + minute)
	s.write(scrape(s.now-2*minute-1, 20, 21))
	requireShort("rows that are a little late")

	require.Equal(t, 1, ask("other", nil).rounds)
	requireShort("another tenant")

	s.compact()
	require.NoError(t, s.Restart(t.Context(), cutsWithin(3, "api"), false))
	requireShort("other replicas")

	for i, rounds := range []int{2, 1, 1} { // a backfill costs a second round only once
		s.write(scrape(s.now-30*minute+1, 30+i, 31+i))
		require.Equal(t, rounds, ask(tenant, s.rows).rounds)
	}
	ask(tenant, s.rows)
	requireShort("the backfill has ended")

	deletion := signal.Deletion{Tenant: tenant, Kind: signal.Metrics, Keys: keys.All, End: (s.now - 40*minute) * 1e6, Selectors: []string{`{i="3"}`}}
	s.deleted = []signal.Hidden{{Deletion: deletion, InBlocks: true}}
	s.rows = slices.DeleteFunc(s.rows, func(r row) bool { return r.labels.Get("i") == "3" && r.t <= s.now-40*minute })
	require.Equal(t, 2, ask(tenant, s.rows).rounds)
}
