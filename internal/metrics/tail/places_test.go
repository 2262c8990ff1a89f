package tail

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/metrics/series"
)

func TestPlacesAgreeWithAMapWhileSeriesComeAndGo(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 1))
		s := &service{symbols: new(symbols)}
		f := (&Tail{named: names{}}).family(s, series.Samples, []byte("up"))
		// With few bits, ids share their homes, their marks or all but their rests.
		bits := []uint64{1<<64 - 1, 0xffff_0000_0000_00ff, 0xfff0_000f_0000_0000}[random.IntN(3)]
		held, gone := map[series.StrandID]bool{}, []series.StrandID{}
		for range 6 {
			for range random.IntN(1 << random.IntN(13)) {
				id := series.StrandID{ID: random.Uint64() & bits, Rest: random.Uint32N(2)}
				at := f.find(id, place(random.Uint32()>>random.IntN(32)))
				require.Equal(t, held[id], at != nowhere, "seed %d", seed)
				if at == nowhere {
					s.create(f, id, func(*symbols) []uint32 { return nil })
					held[id] = true
				}
			}
			// The series of one group go, since it has no points.
			index := random.IntN(len(f.groups))
			for slot := range f.groups[index].ids {
				gone = append(gone, f.groups[index].idOf(slot))
				delete(held, gone[len(gone)-1])
			}
			new(sweeper).evict(s, f, index)
			for id := range held {
				require.Equal(t, id, f.idAt(f.find(id, nowhere)), "seed %d", seed)
			}
			for _, id := range gone {
				require.Equal(t, held[id], f.find(id, nowhere) != nowhere, "seed %d", seed)
			}
		}
	}
}
