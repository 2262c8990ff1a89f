package direct

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"pail/internal/metrics/series"
)

func TestAFallBehindNaNIsNoResetAsInTheEngine(t *testing.T) {
	require.Positive(t, requireTheEnginesBits(t, "rate", new(series.Columns), newWindows(testGrid, testWidth), []series.Float{{T: 1, F: 5}, {T: 2, F: math.NaN()}, {T: 3, F: 1}}))
}

var functionsWithFormulas = []string{"rate", "increase", "count_over_time", "sum_over_time", "avg_over_time", "max_over_time", "min_over_time", "last_over_time", "irate", "resets",
	"delta", "idelta", "changes", "present_over_time"}

const testWidth = 90_500

var testGrid = Grid{Start: 30_000, Step: 15_000, Steps: 30}

// requireTheEnginesBits returns how many values the formula gave.
func requireTheEnginesBits(t require.TestingT, function string, c *series.Columns, w *windows, floats []series.Float) (taken int) {
	expr, err := parser.NewParser(parser.Options{}).ParseExpr(fmt.Sprintf("%s(m[%dms])", function, w.width))
	require.NoError(t, err)
	c.Set(floats)
	c.Interval = intervalOf(c.Times)
	require.NoError(t, w.find(c, len(floats), &account{charge: func(int64) error { return nil }}))
	formula, _ := formulaOf(function, time.Duration(w.width)*time.Millisecond)
	results := make([]float64, len(w.firsts))
	formula(c, w, 0, results[:len(results)/2])
	formula(c, w, len(results)/2, results[len(results)/2:])
	for i, result := range results {
		in := (&series.Points{Floats: floats}).Between(w.stop(i)-w.width+1, w.stop(i)).Floats
		require.Len(t, in, int(w.lasts[i]+1-w.firsts[i]))
		var want promql.Vector
		if len(in) > 0 {
			want, _ = promql.FunctionCalls[function](nil, promql.Matrix{{Floats: in}}, expr.(*parser.Call).Args, &promql.EvalNodeHelper{Ts: w.stop(i)})
		}
		if !present(result) {
			require.Empty(t, want, function)
		} else if Finite(result) {
			require.Equal(t, math.Float64bits(want[0].F), math.Float64bits(result), function)
			taken++
		} else {
			require.Zero(t, c.Traits&series.Modest, function)
		}
	}
	return taken
}

// intervalOf finds what a decoder would.
func intervalOf(times []int64) (interval int64) {
	for i := 1; i < len(times); i++ {
		if interval = times[1] - times[0]; times[i]-times[i-1] != interval {
			return 0
		}
	}
	return interval
}

func TestSecondsAreThoseOfADivision(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 0))
	for i := range int64(4_000_000) {
		for _, millis := range []int64{i, random.Int64N(2 * maxQuickMillis)} {
			if seconds(millis) != float64(millis)/1000 {
				t.Fatal(millis)
			}
		}
	}
}

func TestFormulasGiveTheEnginesBits(t *testing.T) {
	for _, function := range functionsWithFormulas {
		taken := 0
		rapid.Check(t, func(t *rapid.T) {
			f := series.Float{T: 1, F: rapid.SampledFrom([]float64{0, 0, 0.3, 1e3, 1e17, -2}).Draw(t, "first")}
			step := rapid.OneOf(rapid.Float64Range(0, 100), rapid.Just(0.0), rapid.SampledFrom([]float64{1, 2, 3, 1e-9, -1, 1e308, math.NaN()}))
			gap := rapid.OneOf(rapid.Just[int64](15_000), rapid.Int64Range(1, 40_000))
			var floats []series.Float
			for f.T += rapid.Int64Range(0, 60_000).Draw(t, "start"); len(floats) < 24; f.T += gap.Draw(t, "gap") {
				floats = append(floats, f)
				f.F += step.Draw(t, "step")
				if rapid.IntRange(0, 9).Draw(t, "stray") == 9 {
					floats[len(floats)-1].F = rapid.SampledFrom([]float64{math.NaN(), math.Inf(1), 0, -1}).Draw(t, "value")
				}
			}
			c, w := new(series.Columns), newWindows(testGrid, rapid.SampledFrom([]int64{testWidth, 90_000}).Draw(t, "width"))
			// What is remembered of one series must not be taken for the next.
			for _, floats := range [][]series.Float{floats[1:], floats[:len(floats)-1], floats[:len(floats)-1]} {
				taken += requireTheEnginesBits(t, function, c, w, floats)
			}
		})
		require.Greater(t, taken, 50, function)
	}
}

// drawLongSeries draws times that may be exact, jitter or have gaps, and values of one kind with a few strays.
func drawLongSeries(random *rand.Rand) (floats []series.Float) {
	oneOf := func(all ...int64) int64 { return all[random.IntN(len(all))] }
	interval, jitter, gaps := oneOf(1, 999, 5000, 15_000, 15_000, 15_000, 60_000), oneOf(1, 1, 3, 20, 4000), oneOf(0, 0, 1, 10)
	kind, strays := random.IntN(5), oneOf(0, 0, 0, 2)
	at, level := oneOf(0, 1, 14_990, random.Int64N(400_000))-200_000, float64(oneOf(0, 0, 1000, 1<<39, 1<<52, -1<<39))
	for range 1 + random.IntN(300) {
		if at += interval; random.Int64N(100) < gaps {
			at += interval * random.Int64N(30)
		}
		whole := float64(random.IntN(4))
		level += []float64{whole, whole - 1.5, random.Float64(), whole - 2, 0}[kind]
		f := series.Float{T: at + random.Int64N(min(jitter, interval)), F: level}
		if random.Int64N(100) < strays {
			f.F = []float64{math.NaN(), math.Inf(1), math.Inf(-1), 0, math.Copysign(0, -1), 0.1, 1e308}[random.IntN(7)]
		}
		floats = append(floats, f)
	}
	return floats
}

func TestFormulasGiveTheEnginesBitsInLongGraphs(t *testing.T) {
	random := rand.New(rand.NewPCG(6, 0))
	oneOf := func(all ...int64) int64 { return all[random.IntN(len(all))] }
	for _, function := range functionsWithFormulas {
		taken := 0
		for range 150 {
			grid := Grid{Step: oneOf(7, 5000, 15_000, 15_000, 15_000, 20_000, 60_000, 600_000), Steps: 1 + random.IntN(250)}
			c, w := new(series.Columns), newWindows(grid, oneOf(1, 15_000, 60_000, 60_000, 90_500, 300_000, 1<<34))
			for range 3 {
				taken += requireTheEnginesBits(t, function, c, w, drawLongSeries(random))
			}
		}
		require.Greater(t, taken, 1000, function)
	}
}
