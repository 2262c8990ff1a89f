package sources

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/base/wire"
	"pail/internal/metrics/series"
)

// drawServer draws the scrapes of a counter. They are in order for a while, and then fail in any way.
func drawServer(random *rand.Rand, interval int64, resets map[int64]bool) (s server) {
	oneOf := func(all ...int64) int64 { return all[random.IntN(len(all))] }
	phase, jitter, offset := random.Int64N(interval), oneOf(1, 1, 5, interval/70, interval/20), float64(oneOf(0, 0, 0, 7, 5000))
	first, troubled, end := oneOf(0, 0, 0, 0, 1, random.Int64N(60)), 30+random.Int64N(55), oneOf(80, 80, 40+random.Int64N(40))
	missing, trouble, reset := oneOf(0, 0, 0, 30, 3, 2), oneOf(2, 4, 20), int64(-20)
	for k := range end {
		if resets[k] {
			reset = k
		}
		at := k*interval + phase + random.Int64N(jitter)
		switch fails := k >= troubled && random.Int64N(trouble) == 0; {
		case k < first || missing > 0 && k > first && random.Int64N(missing) == 0:
		case !fails:
			s.Floats = append(s.Floats, series.Float{T: at, F: offset + float64((at-reset*interval)/100)})
		case random.IntN(4) == 0:
			s.Floats = append(s.Floats, marker(at))
		}
	}
	return s
}

func TestTheQuietBeginningOfAPairIsWhatWouldBeChosen(t *testing.T) {
	shortened := 0
	for seed := range uint64(10_000) {
		random := rand.New(rand.NewPCG(39, seed))
		interval := []int64{1000, scrapeInterval, scrapeInterval, usualInterval, lookback}[random.IntN(5)]
		resets := map[int64]bool{random.Int64N(200): true, random.Int64N(200): true}
		var servers []server
		for range 2 + random.IntN(5)/4 {
			if s := drawServer(random, interval, resets); s.Len() > 0 {
				servers = append(servers, s)
			}
		}
		if len(servers) < 2 || quietSamples(servers) == 0 {
			continue
		}
		shortened++
		var chosen [2][]any
		for i, quiet := range []int{0, quietSamples(servers)} {
			r := &reading{ctx: t.Context(), name: "jobs_total", Selector: series.Selector{MaxTime: 80 * interval, Counter: seed%3 > 0}}
			require.NoError(t, r.chooseAfter(servers, quiet))
			var points wire.Writer
			r.codec.Write(&points, r.out.Points)
			chosen[i] = []any{r.out.Doubt, points.B}
		}
		require.Equal(t, chosen[0], chosen[1], "seed %d", seed)
	}
	require.Greater(t, shortened, 1000)
}
