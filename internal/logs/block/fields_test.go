package block

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/columns"
	"pail/internal/logs/logql"
)

func requestLines(count int) *columns.Strings {
	lines, random := new(columns.Strings), rand.New(rand.NewPCG(1, 2))
	for i := range count {
		lines.Append(fmt.Appendf(nil, `{"ts":"2026-01-02T03:04:%06.3fZ","level":"info","msg":"served a request","path":"/api/carts/%d","user":"u%d","status":%d,"ms":%d,"id":"%016x%016x"}`,
			float64(i)/1000, random.IntN(1000), random.IntN(1e6), 200+random.IntN(3), random.IntN(500), random.Uint64(), random.Uint64()))
	}
	return lines
}

func TestDamagedFieldsAreAnErrorAndNoPanic(t *testing.T) {
	const rows = 20
	stored, err := new(fieldsWriter).encode(t.Context(), requestLines(rows), nil)
	require.NoError(t, err)
	q := &Query{Selection: &logql.Selection{TakesFields: true, Metadata: []string{"user", "status", "ms"}}}
	decode := func(stored []byte) error {
		f, err := openFields(stored, rows, q)
		if f == nil {
			return err
		}
		d := Decoder{file: &File{directory: new(directory)}, pages: &columns.Pages{Rows: rows}}
		return d.decodeFields(f)
	}
	require.NoError(t, decode(stored))
	for at := range stored {
		require.Error(t, decode(stored[:at]))
		for _, flip := range []byte{1, 0x80, 0xff} {
			stored[at] ^= flip
			require.NotPanics(t, func() { _ = decode(stored) })
			stored[at] ^= flip
		}
	}
}

func BenchmarkFields(b *testing.B) {
	lines := requestLines(maxRows)
	var w fieldsWriter
	var stored []byte
	for b.Loop() {
		var err error
		stored, err = w.encode(b.Context(), lines, nil)
		require.NoError(b, err)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*maxRows), "ns/line")
	b.ReportMetric(float64(len(stored))/maxRows, "bytes/line")
}
