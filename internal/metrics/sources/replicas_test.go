package sources

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/stretchr/testify/require"

	"pail/internal/metrics/series"
	"pail/lab/known"
)

const scrapeInterval = 15_000

// joined returns the times of the series that some replicas come to, in a span.
func joined(t *testing.T, replicas [][]int64, after, until int64) (times []int64) {
	stored := func(_ context.Context, s series.Selector, visit series.Visit) error {
		for i, scrapes := range replicas {
			var source series.Source
			source.Labels[series.Replica] = string(rune('a' + i))
			one := series.Series{Name: "up", Pairs: []series.Pair{source.Pair()}, Siblings: true}
			for _, at := range scrapes {
				if s.MinTime <= at && at <= s.MaxTime {
					one.Floats = append(one.Floats, series.Float{T: at, F: 1})
				}
			}
			if one.Len() == 0 {
				continue
			}
			if err := visit(&one); err != nil {
				return err
			}
		}
		return nil
	}
	reader := Reader{Stored: series.Scan(stored).InOneBatch, Charge: func(int64) error { return nil }}
	require.NoError(t, reader.Scan(t.Context(), series.Selector{MinTime: after + 1, MaxTime: until}, func(_ context.Context, _ int, s *series.Series) error {
		for _, f := range s.Floats {
			times = append(times, f.T)
		}
		return nil
	}))
	return times
}

func TestAWindowHasOneSampleAScrapeHoweverOftenServersFail(t *testing.T) {
	const scrapes, inWindow = 80, 8
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(37, seed))
		offsets := []int64{0, []int64{0, 2, scrapeInterval / 2, scrapeInterval - 2, random.Int64N(scrapeInterval), random.Int64N(scrapeInterval)}[seed%6]}
		replicas := make([][]int64, 2)
		down, left := -1, 0
		for k := range int64(scrapes) {
			if left--; left < 0 && down >= 0 {
				down, left = -1, 1+random.IntN(6)
			} else if left < 0 {
				down, left = random.IntN(2), random.IntN(1+int(seed%25))
			}
			for r := range replicas {
				if r != down {
					replicas[r] = append(replicas[r], k*scrapeInterval+offsets[r]+random.Int64N(3))
				}
			}
		}
		for at := int64(10 * scrapeInterval); at < (scrapes-1)*scrapeInterval; at += 47_000 {
			got := joined(t, replicas, at-inWindow*scrapeInterval, at)
			require.InDelta(t, inWindow, len(got), 1, "seed %d: %v", seed, got)
		}
	}
}

func TestAServerThatMissesEveryOtherScrapeIsFilledIn(t *testing.T) {
	for offset := int64(0); offset < scrapeInterval; offset += 500 {
		replicas := make([][]int64, 2)
		for k := range int64(40) {
			if k%2 == 0 {
				replicas[0] = append(replicas[0], k*scrapeInterval)
			}
			replicas[1] = append(replicas[1], k*scrapeInterval+offset)
		}
		require.InDelta(t, 30, len(joined(t, replicas, 5*scrapeInterval, 35*scrapeInterval)), 1, offset)
	}
}

func TestAnyStrandsComeToSeriesWhosePointsAreInOrderAndInTheSpan(t *testing.T) {
	for seed := range uint64(5000) {
		random := rand.New(rand.NewPCG(38, seed))
		pick := func(all ...string) string { return all[random.IntN(len(all))] }
		strands := map[series.Source]*series.Series{}
		for range 1 + random.IntN(5) {
			source := series.Source{Labels: hidden{pick("", "a", "b", "c"), pick("x", "y"), pick("", "1", "2")}, Start: random.Int64N(3) * 5}
			one := &series.Series{Name: "jobs_total", Pairs: []series.Pair{source.Pair()}, Siblings: true}
			for range 1 + random.IntN(20) {
				at := random.Int64N(40)*scrapeInterval/2 + random.Int64N(2)
				if random.IntN(200) == 0 {
					at = []int64{math.MinInt64, -1 << 53, 1 << 53, math.MaxInt64}[random.IntN(4)]
				}
				v := series.Value{F: []float64{float64(at), float64(at), 3, math.NaN(), math.Inf(1), marker(0).F}[random.IntN(6)]}
				switch random.IntN(3 + int(seed%30)) {
				case 0:
					v.Histogram = series.AppendHistogram(nil, &histogram.FloatHistogram{Count: float64(at), Schema: random.Int32N(2)})
				case 1:
					v.Histogram = series.AppendDelta(nil, series.Interval{Length: random.Uint64() >> random.IntN(64)}, series.AppendFloat(nil, 1))
				}
				one.AddValue(at, v)
			}
			one.Normalize()
			strands[source] = one
		}
		stored := func(_ context.Context, s series.Selector, visit series.Visit) (err error) {
			for _, whole := range strands {
				one := *whole
				if one.Points = one.Between(s.MinTime, s.MaxTime); one.Len() > 0 && err == nil {
					err = visit(&one)
				}
			}
			return err
		}
		s := series.Selector{MinTime: math.MinInt64, MaxTime: math.MaxInt64, Counter: seed%3 > 0}
		if seed%2 == 0 {
			s.MinTime, s.MaxTime = 5*scrapeInterval, 15*scrapeInterval
		}
		reader := Reader{Stored: series.Scan(stored).InOneBatch, Charge: func(int64) error { return nil }}
		require.NoError(t, reader.Scan(t.Context(), s, func(_ context.Context, _ int, one *series.Series) error {
			inSpan := one.Between(s.MinTime, s.MaxTime)
			require.Equal(t, one.Len(), inSpan.Len(), "seed %d", seed)
			require.False(t, slices.ContainsFunc(one.Blobs, series.Blob.Wraps), "seed %d", seed)
			for i := 1; i < len(one.Floats); i++ {
				require.Less(t, one.Floats[i-1].T, one.Floats[i].T, "seed %d", seed)
			}
			return nil
		}))
	}
}

func TestTheSeriesOfALoneServerAreNotHeld(t *testing.T) {
	const count = 10_000
	stored := func(_ context.Context, _ series.Selector, visit series.Visit) (err error) {
		one := series.Series{Name: "up", Pairs: []series.Pair{series.Source{Labels: hidden{"a"}}.Pair(), nil}}
		for k := range int64(100) {
			one.Floats = append(one.Floats, series.Float{T: k * scrapeInterval})
		}
		for i := 0; i < count && err == nil; i++ {
			one.Pairs[1] = series.AppendPair(nil, []byte("i"), fmt.Append(nil, i))
			err = visit(&one)
		}
		return err
	}
	var held, most, visited int64
	reader := Reader{Stored: series.Scan(stored).InOneBatch, Charge: func(bytes int64) error {
		held += bytes
		most = max(most, held)
		return nil
	}}
	require.NoError(t, reader.Scan(t.Context(), series.Selector{MaxTime: 100 * scrapeInterval}, func(context.Context, int, *series.Series) error {
		visited++
		return nil
	}))
	require.EqualValues(t, count, visited)
	require.Less(t, most, int64(2*putOffBytes*count))
}

// Comparing each with all before it would take billions of steps, and so outlast the package's tests.
func TestManyShortLivedSendersAreComparedOnlyWithTheirNeighbours(t *testing.T) {
	stints := make([]*stint, 500_000)
	for i := range stints {
		from := new(source)
		from.Labels[series.Sender] = fmt.Sprint(i)
		stints[i] = &stint{strand: &strand{source: from}, first: int64(i) * usualInterval, last: int64(i) * usualInterval}
	}
	require.NoError(t, new(collisions).add(t.Context(), stints))
	require.False(t, slices.ContainsFunc(stints, func(s *stint) bool { return s.company != 0 }))
}

func TestAWindowHasTheSamplesOfALongerSpanThoughAServerKeepsFailing(t *testing.T) {
	for seed := range uint64(100) {
		checkWindows(t, seed, 10)
	}
}

func TestAWindowHasTheSamplesOfALongerSpanThoughScrapesAreBarelyLate(t *testing.T) {
	for seed := range uint64(100) {
		checkWindows(t, 1400+seed, 3)
	}
}

func checkWindows(t *testing.T, seed uint64, late int64) {
	replicas := oftenFailing(seed, late)
	all := joined(t, replicas, -1, 160*scrapeInterval)
	for at := int64(20 * scrapeInterval); at < 150*scrapeInterval; at += 47_000 {
		want := slices.DeleteFunc(slices.Clone(all), func(t int64) bool { return t <= at-8*scrapeInterval || t > at })
		require.Equal(t, want, joined(t, replicas, at-8*scrapeInterval, at), "seed %d", seed)
	}
}

// oftenFailing returns the scrapes of two servers half an interval apart, of which the first misses half.
func oftenFailing(seed uint64, late int64) [][]int64 {
	random := rand.New(rand.NewPCG(39, seed))
	replicas := make([][]int64, 2)
	up, left := true, 10
	for k := range int64(160) {
		if left--; left == 0 {
			up, left = !up, 1+random.IntN(5)
		}
		if up {
			replicas[0] = append(replicas[0], k*scrapeInterval+random.Int64N(late))
		}
		replicas[1] = append(replicas[1], k*scrapeInterval+scrapeInterval/2+random.Int64N(late))
	}
	return replicas
}

func TestFrequentFailoversDoNotAddUpInACount(t *testing.T) {
	for seed := range uint64(100) {
		const after = 26*scrapeInterval + 1000
		require.InDelta(t, 120, len(joined(t, oftenFailing(seed, 10), after, after+120*scrapeInterval)), 1, "seed %d", seed)
	}
}

func TestLateScrapesDoNotAddUpInACount(t *testing.T) {
	for seed := range uint64(100) {
		const after = 26*scrapeInterval + 1000
		require.InDelta(t, 120, len(joined(t, oftenFailing(seed, 300), after, after+120*scrapeInterval)), 1, "seed %d", seed)
	}
}

func TestAMarginDoesNotMultiplyWhatALargeFamilyHolds(t *testing.T) {
	most, withoutMargin := heldOfALargePair(t)
	require.Less(t, most, withoutMargin*12/10)
}

func TestBugAMarginAddsNothingToWhatALargeFamilyHolds(t *testing.T) {
	if known.Bug(t, "relays-5", `is not less than or equal to`) {
		return
	}
	most, withoutMargin := heldOfALargePair(t)
	require.LessOrEqual(t, most, withoutMargin)
}

// heldOfALargePair returns the most bytes that a read is charged, and those of one that names the replicas and so has no margin.
func heldOfALargePair(t *testing.T) (most, withoutMargin int64) {
	const count, scrapes = 10_000, 20
	stored := func(_ context.Context, s series.Selector, visit series.Visit) (err error) {
		for _, replica := range []string{"a", "b"} {
			one := series.Series{Name: "up", Pairs: []series.Pair{series.Source{Labels: hidden{replica}}.Pair(), nil}, Siblings: true}
			for k := range int64(100) {
				one.Floats = append(one.Floats, series.Float{T: k * scrapeInterval, F: float64(k * k * k * 7919 % 104729)})
			}
			one.Points = one.Between(s.MinTime, s.MaxTime)
			for i := 0; i < count && err == nil; i++ {
				one.Pairs[1] = series.AppendPair(nil, []byte("i"), fmt.Append(nil, i))
				err = visit(&one)
			}
		}
		return err
	}
	read := func(shown series.Shown) (most int64, visits map[string]int) {
		var held int64
		reader := Reader{Stored: series.Scan(stored).InOneBatch, Charge: func(bytes int64) error {
			held += bytes
			most = max(most, held)
			return nil
		}}
		visits = map[string]int{}
		selector := series.Selector{MinTime: 40*scrapeInterval + 1, MaxTime: (40 + scrapes) * scrapeInterval, Shown: shown}
		require.NoError(t, reader.Scan(t.Context(), selector, func(_ context.Context, _ int, s *series.Series) error {
			visits[string(s.Pairs[len(s.Pairs)-1])] += s.Len()
			return nil
		}))
		require.Zero(t, held)
		return most, visits
	}
	withoutMargin, _ = read(1 << series.Replica)
	most, visits := read(0)
	require.Less(t, withoutMargin, int64(1000*count))
	require.Len(t, visits, count)
	for _, samples := range visits {
		require.Equal(t, scrapes, samples)
	}
	return most, withoutMargin
}
