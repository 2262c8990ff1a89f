package block

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/columns"
	"pail/internal/logs/logql"
	"pail/internal/signal/signaltest"
)

// randomPairs returns some that are the same slices, and some that are only equal, or share a name or a value, or begin at one address.
func randomPairs(r *rand.Rand, names, values int) (pairs []logql.Pair) {
	for range 1 + r.IntN(2000) {
		p := logql.Pair{Name: fmt.Append(nil, "n", r.IntN(names)), Value: fmt.Append(nil, r.IntN(values), "v")}
		if len(pairs) > 0 {
			switch other := pairs[r.IntN(len(pairs))]; r.IntN(5) {
			case 0:
				p.Name = other.Name
			case 1:
				p.Value = other.Value
			case 2:
				p = logql.Pair{Name: other.Name, Value: other.Value[:1]}
			}
		}
		pairs = append(pairs, p)
	}
	return pairs
}

func TestEachRowKeepsItsMetadataThroughAllFormsOfAColumn(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 100 {
		w := newWriter(new(signaltest.Sink).NewBlock(t.Context()))
		var want []map[string]string
		known := randomPairs(r, 1+r.IntN(90), 1<<r.IntN(12))
		for range 1 + r.IntN(8) {
			var b logql.Batch
			for range 1 + r.IntN(1<<r.IntN(8)) {
				row := map[string]string{}
				for range r.IntN(6) {
					p := known[r.IntN(len(known))]
					b.Pairs = append(b.Pairs, p)
					row[string(p.Name)] = string(p.Value)
				}
				b.Times = append(b.Times, int64(len(want)))
				b.Lines = append(b.Lines, strconv.AppendInt(nil, r.Int64(), 36))
				b.Ends = append(b.Ends, int32(len(b.Pairs)))
				want = append(want, row)
			}
			w.addRows(&b)
		}
		w.vectors[streamColumn].Index = make([]int32, w.rows)
		all := w.file.Columns()
		w.endColumns(w.openGroup, all)
		w.clusterer.cluster(w.vectors)
		for row, sent := range w.vectors[timeColumn].Ints {
			require.True(t, maps.Equal(want[sent], metadataAt(w.vectors, all, row)))
		}
	}
}

func metadataAt(vectors []columns.Vector, all []columns.Column, row int) map[string]string {
	found := map[string]string{}
	for column := otherValuesColumn; column < len(all); column++ {
		for at, end := vectors[column].Row(row); at < end; at++ {
			name := all[column].Name[len(metadataPrefix):]
			if column == otherValuesColumn {
				name = string(vectors[otherNamesColumn].Bytes(at))
			}
			found[name] = string(vectors[column].Bytes(at))
		}
	}
	return found
}
