package group

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/huff0"
	"github.com/stretchr/testify/require"

	"pail/internal/base/refusal"
	"pail/internal/base/wire"
	"pail/internal/logs/logql"
	"pail/internal/signal"
)

func TestEveryTextComesBackFromTheCodecThatSuitsIt(t *testing.T) {
	random := make([]byte, 2*minZstdBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	var prose, chinese []byte
	for i, c := range random {
		prose = fmt.Appendf(prose, "user %d logged in from port %d, ", i, c)
		chinese = fmt.Append(chinese, string(rune(0x4e00+int(c)*37)))
	}
	var c compressor
	var d decompressor
	for _, source := range [][]byte{random, prose, chinese, make([]byte, len(random))} {
		sizes := []int{minZstdBytes - 1, minZstdBytes, len(random)}
		for size := range 600 {
			sizes = append(sizes, size)
		}
		for _, size := range sizes {
			compressed := c.compress(source[:size])
			require.LessOrEqual(t, len(compressed), size+32)
			text, err := d.decompress(nil, compressed)
			require.NoError(t, err, size)
			require.True(t, bytes.Equal(source[:size], text), size)
		}
	}
	require.EqualValues(t, codecS2, c.compress(random[:1000])[0])
	require.EqualValues(t, codecHuffman, c.compress(prose[:1000])[0])
	require.EqualValues(t, codecZstd, c.compress(prose)[0])
}

func TestTheFixedCodeHasEveryByte(t *testing.T) {
	var c compressor
	for b := range 256 {
		text := append([]byte("a tolerant reader passes on to the next line, and notes its time: "), byte(b))
		require.EqualValues(t, codecHuffman, c.compress(text)[0], b)
	}
}

func FuzzTheFixedCodeAgreesWithTheLibrary(f *testing.F) {
	for b := range 256 {
		f.Add(append([]byte(strings.Repeat("a tolerant reader passes on to the next line ", 9)[:100+b]), byte(b)))
	}
	f.Add(bytes.Repeat([]byte{0xf3, 0xf5}, 100)) // the longest codes
	f.Fuzz(func(t *testing.T, text []byte) {
		if len(text) < minHuffmanBytes || len(text) > 2*minZstdBytes {
			return
		}
		coded := fixedCode().appendStreams(nil, text)
		if want, _, err := huff0.Compress4X(text, readFixedTable()); err == nil {
			require.Equal(t, want, coded)
		}
		decoded, err := fixedCode().Decompress4X(make([]byte, 0, len(text)), coded)
		require.NoError(t, err)
		require.Equal(t, text, decoded)
	})
}

func TestKnownNamesHaveANumberEach(t *testing.T) {
	require.LessOrEqual(t, len(knownNames.Names), 256)
	for number, name := range knownNames.Names {
		require.EqualValues(t, number, knownNames.Number(name))
	}
}

// groupOf returns a group of one row that has these codes and texts, and no shared pairs.
func groupOf(codes []byte, texts ...string) *Group {
	var c compressor
	var columns, plain wire.Writer
	for _, text := range texts {
		plain.Text(text)
	}
	columns.Bytes(nil)
	columns.Bytes(append(append([]byte{endOfList}, codes...), endOfList))
	columns.Bytes(c.compress(plain.B))
	columns.Bytes(c.compress([]byte{0}))
	return &Group{Header{MinTime: 1, MaxTime: 1, Rows: 1}, columns.B}
}

func TestRepeatedMetadataTakesNextToNothing(t *testing.T) {
	var b Builder
	shared := b.keep(nil)
	rows := make([]row, 1000)
	for i := range rows {
		pairs := AppendPair(AppendPair(nil, []byte("a"), []byte("b")), []byte("c"), fmt.Append(nil, i%3))
		rows[i] = row{time: 1, pairs: b.keep(pairs), line: b.keep(nil)}
	}
	g := Group{Header{MinTime: 1, MaxTime: 1, Rows: len(rows)}, new(encoder).encode(b.content.B, nil, shared, nil, rows, time.Time{})}
	require.Less(t, len(g.Columns), len(rows)+200) // a byte for each time

	batch, err := new(Decoder).Decode(&g, Whole)
	require.NoError(t, err)
	for i, r := range rows {
		require.Equal(t, ReadPairs(nil, r.pairs.bare(b.content.B)), batch.Metadata(i))
	}
}

func TestFewCodesCannotStandForVastMetadata(t *testing.T) {
	repeat := func(times int) error {
		codes := append([]byte{newName, 1}, bytes.Repeat([]byte{oldPair}, times)...)
		_, err := new(Decoder).Decode(groupOf(codes, strings.Repeat("v", 100<<10)), Whole)
		return err
	}
	require.NoError(t, repeat(10))
	require.ErrorIs(t, repeat(100), wire.ErrMalformed)
}

func TestCodesMustNameWhatHasComeBefore(t *testing.T) {
	for _, codes := range [][]byte{{oldPair}, {newValue}, {newName, 255}, {newName, 1, oldPair + 2}, {newName, 1, newValue + 2}, {newName, 1, newValue}} {
		_, err := new(Decoder).Decode(groupOf(codes, "v"), Whole)
		require.ErrorIs(t, err, wire.ErrMalformed, codes)
	}
}

func TestOnlyTheWantedMetadataIsListed(t *testing.T) {
	g := groupOf([]byte{newName, 0, newName, 0, newValue}, "a", "1", "b", "2", "3")
	pair := func(name, value string) logql.Pair { return logql.Pair{Name: []byte(name), Value: []byte(value)} }
	var d Decoder
	rows, err := d.Decode(g, &Wanted{Metadata: []string{"a"}, InMetadata: []logql.Pair{pair("a", "3")}})
	require.NoError(t, err)
	require.Equal(t, []logql.Pair{pair("a", "1"), pair("a", "3")}, rows.Metadata(0))

	rows, err = d.Decode(g, &Wanted{Metadata: []string{"a"}, InMetadata: []logql.Pair{pair("a", "2")}})
	require.NoError(t, err)
	require.Nil(t, rows)
}

// FuzzColumns reaches the metadata, which damage to a whole chunk seldom does.
func FuzzColumns(f *testing.F) {
	f.Add([]byte{newName, 0, newName, 1, newValue, oldPair + 2}, "a 1 2 3", []byte{codecS2, 1, 0, 0})
	f.Add([]byte{}, "", new(compressor).compress([]byte("a tolerant reader passes on to the next line, and notes its time")))
	f.Fuzz(func(t *testing.T, codes []byte, texts string, compressed []byte) {
		_, _ = new(Decoder).Decode(groupOf(codes, strings.Fields(texts)...), Whole)
		_, _ = new(decompressor).decompress(nil, compressed)

		text, err := new(decompressor).decompress(nil, new(compressor).compress(compressed))
		require.NoError(t, err)
		require.True(t, bytes.Equal(compressed, text))
	})
}

func TestAWriteThatTheNodeStopsDecodingIsNotCalledInvalid(t *testing.T) {
	for _, stop := range []error{context.Canceled, refusal.Unavailable.Errorf("this node is shutting down")} {
		src := signal.Source{Memory: func(int64) error { return stop }}
		for _, charge := range []func(*Builder, int) error{(*Builder).Spend, (*Builder).Hold} {
			_, err := Build(src, func(b *Builder) error { return fmt.Errorf("a stream: %w", charge(b, 2*chargeStep)) })
			require.Equal(t, stop, err)
		}
	}
	_, err := Build(signal.Source{}, func(*Builder) error { return io.ErrUnexpectedEOF })
	require.Equal(t, refusal.Invalid, refusal.Of(err))
}
