package direct

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"pail/internal/base/wire"
)

func TestCellsThatHaveTravelledAreJoinedAsIfTheyHadNot(t *testing.T) {
	random := rand.New(rand.NewPCG(8, 0))
	for range 3000 {
		op := []parser.ItemType{parser.SUM, parser.AVG, parser.COUNT, parser.MIN, parser.MAX}[random.IntN(5)]
		steps, kind := 1+random.IntN(20), random.IntN(4)
		want, got := make([]Cell, steps), make([]Cell, steps)
		for range 3 {
			cells := make([]Cell, steps)
			for i := range cells {
				for range random.IntN(4) {
					odd := []float64{math.NaN(), math.Inf(1), math.Copysign(0, -1), 1e300, -1e300, 0.1}[random.IntN(6)]
					cells[i].Add(op, []float64{1, float64(random.IntN(999)), random.NormFloat64(), odd}[kind])
				}
				want[i].Join(op, cells[i])
			}
			var w wire.Writer
			writeCells(&w, cells)
			r := wire.NewReader(w.B)
			joinCells(r, op, got, make([]float64, 3*steps))
			require.NoError(t, r.Done())

			cut := wire.NewReader(w.B[:random.IntN(len(w.B))])
			joinCells(cut, op, make([]Cell, steps), make([]float64, 3*steps))
			require.Error(t, cut.Err())
		}
		for i := range want {
			require.Equal(t, fmt.Sprint(want[i].Count, want[i].Result(op)), fmt.Sprint(got[i].Count, got[i].Result(op)))
		}
	}
}
