package series

import (
	"encoding/json"
	"math"
	"slices"
	"testing"
	"unicode/utf8"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"pail/internal/base/wire"
)

var stale = math.Float64frombits(value.StaleNaN)

// drawFloats draws a series that is mostly of one kind, with some strays.
func drawFloats(t *rapid.T) (floats []Float) {
	anyBits := rapid.Map(rapid.Uint64(), math.Float64frombits)
	unit := rapid.SampledFrom([]float64{1, 100, 1e6, 1e15, 1.0 / 4096}).Draw(t, "unit")
	usual := rapid.SampledFrom([]*rapid.Generator[float64]{
		rapid.Map(rapid.Int64Range(-500, 500), func(n int64) float64 { return float64(n) / unit }),
		rapid.Map(rapid.Int64(), func(n int64) float64 { return float64(n) / unit }),
		rapid.Just(7.0), rapid.Float64(), anyBits,
	}).Draw(t, "kind")
	stray := rapid.SampledFrom([]float64{stale, math.NaN(), math.Inf(-1), math.Copysign(0, -1), 0.1, 1 << 53, math.MinInt64})
	for _, at := range slices.Sorted(slices.Values(rapid.SliceOfNDistinct(rapid.Int64(), 1, 100, rapid.ID).Draw(t, "times"))) {
		if rapid.IntRange(0, 30).Draw(t, "stray") == 17 {
			floats = append(floats, Float{T: at, F: stray.Draw(t, "value")})
		} else {
			floats = append(floats, Float{T: at, F: usual.Draw(t, "value")})
		}
	}
	return floats
}

func bitsOf(floats []Float) (all [][2]uint64) {
	for _, f := range floats {
		all = append(all, [2]uint64{uint64(f.T), math.Float64bits(f.F)})
	}
	return all
}

func TestCodecIsLossless(t *testing.T) {
	var c Codec
	rapid.Check(t, func(t *rapid.T) {
		var in, out Points
		mixed := rapid.Bool().Draw(t, "mixed")
		for i, f := range drawFloats(t) {
			if mixed && i%3 == 1 {
				in.Blobs = append(in.Blobs, Blob{f.T, []byte{histogramBlob, byte(i)}})
			} else {
				in.Floats = append(in.Floats, f)
			}
		}
		require.NoError(t, c.Decode(&out, c.Encode(in)))
		require.Equal(t, bitsOf(in.Floats), bitsOf(out.Floats))
		require.Equal(t, in.Blobs, out.Blobs)
	})
}

func TestDecimalsAreSmall(t *testing.T) {
	var p Points
	for i := range int64(240) {
		p.Floats = append(p.Floats, Float{T: 1_800_000_000_000 + 15_000*i, F: float64(123_456+10*i+i%3) / 100})
	}
	p.Floats[239].F = stale
	e := new(Codec).Encode(p)
	require.Less(t, len(e.Times), 30)
	require.Less(t, len(e.Values), 110)
}

func TestConflictsResolveAlikeInAnyOrder(t *testing.T) {
	bestFirst := []float64{math.Inf(1), 2, 0, math.Copysign(0, -1), -1, math.Inf(-1), math.NaN(), stale}
	rapid.Check(t, func(t *rapid.T) {
		rivals := bestFirst[rapid.IntRange(0, len(bestFirst)-1).Draw(t, "best"):]
		var p Points
		for _, f := range rapid.Permutation(rivals).Draw(t, "order") {
			if p.Floats = append(p.Floats, Float{T: 2, F: f}, Float{T: 1, F: f}); rapid.Bool().Draw(t, "early") {
				p.Normalize()
			}
		}
		p.Normalize()
		require.Len(t, p.Blobs, 2*min(max(len(rivals)-2, 0), 1), "both times are disputed, if two rivals are no markers")
		for _, b := range p.Blobs {
			w, err := b.Unwrap()
			require.NoError(t, err)
			p.AddValue(b.T, w.Value)
		}
		require.Equal(t, bitsOf([]Float{{T: 1, F: rivals[0]}, {T: 2, F: rivals[0]}}), bitsOf(p.Floats))
	})
}

func TestNormalizeOrdersAnyDisorder(t *testing.T) {
	var p, want Points
	for i := range int64(3000) {
		p.Floats, want.Floats = append(p.Floats, Float{T: i * 1777 % 3000}, Float{T: i}), append(want.Floats, Float{T: i})
	}
	p.Normalize()
	require.Equal(t, want, p)
}

func TestCutKeepsOrderAndLimits(t *testing.T) {
	var all Points
	for at := range int64(3 * MaxPoints) {
		if at%500 == 3 {
			all.Blobs = append(all.Blobs, Blob{at, make([]byte, at*100)})
		} else {
			all.Floats = append(all.Floats, Float{T: at})
		}
	}
	next := int64(0)
	for all.Len() > 0 {
		part := all.Cut()
		first, last := part.Span()
		require.Equal(t, next, first)
		require.EqualValues(t, last-first+1, part.Len())
		require.LessOrEqual(t, part.Len(), MaxPoints)
		require.Less(t, len(part.Blobs), 8)
		next = last + 1
	}
	require.EqualValues(t, 3*MaxPoints, next)
}

func TestSetsAreJSON(t *testing.T) {
	text := rapid.StringOf(rapid.RuneFrom([]rune("a\"\\u0022,:{}\n\x00é")))
	rapid.Check(t, func(t *rapid.T) {
		want := rapid.MapOf(text, text).Draw(t, "labels")
		var pairs []Pair
		for name, value := range want {
			pairs = append(pairs, AppendPair(nil, []byte(name), []byte(value)))
		}
		set, parsed, split := AppendSet(nil, pairs), map[string]string{}, map[string]string{}
		require.NoError(t, json.Unmarshal(set, &parsed))
		for _, p := range SplitSet(nil, set) {
			name, value := p.Split()
			split[string(name)] = string(value)
		}
		require.Equal(t, want, parsed)
		require.Equal(t, want, split)
	})
}

func FuzzDecode(f *testing.F) {
	for _, p := range []Points{
		{Floats: []Float{{T: 1, F: 0.5}, {T: 4, F: 9}, {T: 5, F: stale}}},
		{Floats: []Float{{T: 1, F: math.Pi}}, Blobs: []Blob{{2, []byte{exemplarBlob, 0, 0}}}},
	} {
		e := new(Codec).Encode(p)
		f.Add(e.Times, e.Values)
	}
	f.Fuzz(func(_ *testing.T, times, values []byte) {
		var p Points
		_ = new(Codec).Decode(&p, Encoded{times, values})
		p.Normalize()
		_, _ = p.Check(Samples), p.Check(Exemplars)
		for _, pair := range SplitSet([]Pair{times}, values) {
			pair.Split()
		}
	})
}

func TestDeltasThatAreAsLongAreSentWithOneValue(t *testing.T) {
	shared := &Value{F: 3}
	deltas := []Delta{{1, 5, nil}, {1, 5, nil}, {2, 0, &Value{F: 1}}, {2, 0, shared}, {2, 0, shared}, {2, 7, &Value{F: 4}}, {3, 5, nil}}
	var w wire.Writer
	var codec Codec
	codec.WriteDeltas(&w, deltas)
	read, err := codec.ReadDeltas(nil, w.B)
	require.NoError(t, err)
	require.Equal(t, deltas, read)
	require.True(t, read[3].Shares(read[4]))
	require.False(t, read[2].Shares(read[3]))
}

func TestTheLabelsOfASenderAreNoneThatAnOlderBuildWouldStore(t *testing.T) {
	for _, name := range SentLabels {
		require.Equal(t, ReplicaPlace([]byte(name)) >= 0, utf8.ValidString(name), name)
	}
}
