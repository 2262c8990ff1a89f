package sources

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/metrics/series"
)

// drawScrapes draws some that are mostly in order, up to half an hour.
func drawScrapes(random *rand.Rand, interval int64) (s Scrapes, values []float64) {
	oneOf := func(all ...int64) int64 { return all[random.IntN(len(all))] }
	interval = oneOf(interval, interval, interval, interval+random.Int64N(interval/8), interval*2)
	jitter, missing := oneOf(1, 1, 3, interval/25, interval/12), oneOf(1e6, 1e6, 1e6, 40)
	count := float64(oneOf(0, 5000))
	end := 1_800_000 - oneOf(0, 0, random.Int64N(3*interval), random.Int64N(600_000))
	for at := oneOf(0, random.Int64N(interval), random.Int64N(interval), random.Int64N(1_800_000)); at < end; at += interval {
		if count += float64(oneOf(0, 1, 7)); random.Int64N(missing) == 0 {
			count = float64(oneOf(0, int64(count)-1, int64(count), int64(count)))
		}
		if random.Int64N(missing) > 0 {
			s.Times, values = append(s.Times, int32(at+random.Int64N(jitter))), append(values, count)
		}
	}
	return s, values
}

func floatsOf(s Scrapes, values []float64) (p series.Points) {
	for i, f := range values {
		p.Floats = append(p.Floats, series.Float{T: s.at(i), F: f})
	}
	return p
}

// readStrands returns what a query sees of a series that has some strands, by the names of their replicas.
func readStrands(t *testing.T, s series.Selector, strands map[string]series.Points) (read series.Series) {
	stored := series.Scan(func(_ context.Context, s series.Selector, visit series.Visit) error {
		for replica, points := range strands {
			one := series.Series{Name: "jobs_total", Points: points.Between(s.MinTime, s.MaxTime), Siblings: len(strands) > 1}
			if replica != "" {
				one.Pairs = []series.Pair{sourceOf(replica)}
			}
			if one.Floats = slices.Clone(one.Floats); one.Len() > 0 {
				require.NoError(t, visit(&one))
			}
		}
		return nil
	})
	r := Reader{Stored: stored.InOneBatch, Charge: func(int64) error { return nil }}
	require.NoError(t, r.Scan(t.Context(), s, func(_ context.Context, _ int, one *series.Series) error {
		read = series.Series{Doubt: one.Doubt, Suspect: one.Suspect}
		read.Append(one.Points)
		return nil
	}))
	return read
}

func sourceOf(replica string) series.Pair {
	var s series.Source
	s.Labels[series.Replica] = replica
	return s.Pair()
}

func TestWhatIsCalledOrdinaryComesOutAsItWentIn(t *testing.T) {
	var plain, alone, pairs int
	for seed := range uint64(12_000) {
		random := rand.New(rand.NewPCG(61, seed))
		interval := []int64{5000, 15_000, 15_000, 30_000, 60_000}[random.IntN(5)]
		a, aValues := drawScrapes(random, interval)
		b, bValues := drawScrapes(random, interval)
		s := series.Selector{MaxTime: 1_800_000 - random.Int64N(2)*random.Int64N(900_000), Counter: seed%3 > 0, Wary: true}
		s.MinTime = s.MaxTime - random.Int64N(360_000)
		first, second := floatsOf(a, aValues), floatsOf(b, bValues)
		want := series.Series{}
		want.Append(first.Between(s.MinTime, s.MaxTime))
		wanted := OrdinaryTraits("jobs_total", &s)
		if TraitsOf(a.Times, aValues)&wanted != wanted {
			continue
		}
		plain++
		require.Equal(t, want, readStrands(t, s, map[string]series.Points{"": first}), "seed %d", seed)

		// Before the time from which they are known, the servers may have done anything.
		knownFrom := s.MinTime - random.Int64N(1_200_000)
		known := func(s Scrapes) Scrapes { return s.between(knownFrom, math.MaxInt32) }
		if AloneSuffices(known(a), &s, knownFrom) {
			alone++
			require.Equal(t, want, readStrands(t, s, map[string]series.Points{"b": first, "a": second.Between(0, knownFrom-1)}), "seed %d", seed)
		}
		wanted |= series.Even
		if TraitsOf(a.Times, aValues)&TraitsOf(b.Times, bValues)&wanted == wanted && FirstSuffices(known(a), known(b), &s, knownFrom) {
			pairs++
			strands := map[string]series.Points{"a": first.Between(knownFrom, math.MaxInt64), "b": second}
			require.Equal(t, want, readStrands(t, s, strands), "seed %d", seed)
		}
	}
	require.Greater(t, min(plain, alone, pairs), 400)
}

func TestTraitsAreTheSameWhenFoundPointByPoint(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(62, seed))
		var times []int32
		var values []float64
		var traits series.Traits
		for at := int32(0); len(times) < 12; at += []int32{1000, 1000, 1000, 1000, 1000, 1050, 100, 12_000}[random.IntN(8)] {
			f := []float64{float64(at), 0, math.NaN(), marker(0).F}[max(random.IntN(20)-16, 0)]
			times, values = append(times, at), append(values, f)
			traits = TraitsAfter(traits, times, values)
			require.Equal(t, TraitsOf(times, values), traits, "seed %d", seed)
		}
	}
}
