package traces

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
	"pail/internal/traces/protocol"
	"pail/internal/traces/query"
	"pail/internal/traces/span"
)

// trips is a scanner that lets searches read so many bytes ahead, or as many as they ask for if that is negative.
// It asks its pieces in turn, and counts round trips as if it had asked them at once.
type trips struct {
	signal.Scanner
	ahead   int
	inARow  int
	fetched atomic.Int64
}

// coldScanner has each read of a block take a second, unless an earlier one has fetched its bytes.
func coldScanner(s *signaltest.Store, ahead int) *trips {
	sc := &trips{Scanner: s.Scanner("a"), ahead: ahead}
	for _, b := range s.Blocks() {
		var mu sync.Mutex
		var cached []signal.Span
		b.(*signaltest.Block).OnRead = func(spans []signal.Span) {
			mu.Lock()
			missing := slices.DeleteFunc(slices.Clone(spans), func(s signal.Span) bool {
				return slices.ContainsFunc(cached, func(c signal.Span) bool { return c.Offset <= s.Offset && s.Offset+s.Length <= c.Offset+c.Length })
			})
			cached = append(cached, missing...)
			mu.Unlock()
			for _, s := range missing {
				sc.fetched.Add(s.Length)
			}
			time.Sleep(time.Duration(min(len(missing), 1)) * time.Second)
		}
	}
	return sc
}

func (sc *trips) Scan(ctx context.Context, r keys.Range, request []byte) (replies [][]byte, err error) {
	q, err := protocol.DecodeRequest(request)
	if err != nil {
		return nil, err
	}
	if q.Verb == protocol.SearchVerb && sc.ahead >= 0 {
		q.Bytes = sc.ahead
	}
	var longest time.Duration
	for _, piece := range sc.Pieces(r) {
		began := time.Now()
		reply, err := sc.Scanner.Scan(ctx, piece, q.Encode())
		if err != nil {
			return nil, err
		}
		replies = append(replies, reply...)
		longest = max(longest, time.Since(began))
	}
	sc.inARow += int(longest / time.Second)
	return replies, nil
}

func TestASearchThatReadsAheadFindsTheSameInFewerRoundTrips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorkload(0.004, 2)
		s := signaltest.New(New(signaltest.Hasher), w.src.Cuts)
		for second := range 180 {
			writes := w.writes(t, second)
			_, err := s.Commit(writes...)
			require.NoError(t, err)
			if second%60 == 30 { // as a retry, which a later block has
				_, err = s.Commit(w.writes(t, max(second-60, 0))...)
				require.NoError(t, err)
			}
			if second%45 == 44 {
				require.NoError(t, s.Flush(t.Context()))
			}
		}
		s.Trim()
		services, err := query.Services(t.Context(), s.Scanner("a"), span.AllTime)
		require.NoError(t, err)
		_, err = query.Search(t.Context(), s.Scanner("a"), span.Filter{Window: span.AllTime}, protocol.MaxTraces) // for the indexes
		require.NoError(t, err)

		random := rand.New(rand.NewPCG(1, 1))
		var plainTrips, aheadTrips []int
		var plainBytes, aheadBytes int64
		for range 30 {
			f := span.Filter{Window: span.AllTime, Service: services[random.IntN(len(services))]}
			operations, err := query.Operations(t.Context(), s.Scanner("a"), f.Service, span.AllTime)
			require.NoError(t, err)
			f.Operation = operations[random.IntN(len(operations))].Name
			limit := 1 + random.IntN(100)
			search := func(ahead int) (*trips, [][]byte) {
				sc := coldScanner(s, ahead)
				found, err := query.Search(t.Context(), sc, f, limit)
				require.NoError(t, err)
				var all [][]byte
				for _, trace := range found {
					all = append(all, trace.OTLP())
				}
				return sc, all
			}
			plain, want := search(0)
			require.NotEmpty(t, want)
			_, got := search(1 << random.IntN(26))
			require.Equal(t, want, got)
			usual, got := search(-1)
			require.Equal(t, want, got)
			assert.LessOrEqual(t, usual.inARow, plain.inARow)
			plainTrips, aheadTrips = append(plainTrips, plain.inARow), append(aheadTrips, usual.inARow)
			plainBytes += plain.fetched.Load()
			aheadBytes += usual.fetched.Load()
		}
		t.Log("round trips:", plainTrips, "and ahead:", aheadTrips, "bytes:", plainBytes, "and ahead:", aheadBytes)
		assert.Less(t, slices.Max(aheadTrips), slices.Max(plainTrips))
	})
}
