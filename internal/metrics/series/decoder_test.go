package series

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"pail/internal/base/wire"
)

func TestADecoderGivesTheNormalPointsAndOnlyTrueTraits(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var d Decoder
	seen := map[Traits]bool{}
	for range 20_000 {
		var all Points
		d.Begin()
		for range 1 + random.IntN(4) {
			var part Points
			first := random.Int64N(8)
			for at := range 1 + random.Int64N(5) {
				f := Float{T: 100 * (first + at), F: float64(first + at)}
				if random.IntN(15) == 0 {
					f = []Float{{T: f.T, F: math.Float64frombits(value.StaleNaN)}, {T: f.T, F: math.NaN()}, {T: f.T}, {T: f.T + 30, F: f.F}}[random.IntN(4)]
				}
				part.Floats = append(part.Floats, f)
			}
			if all.Append(part); random.IntN(3) == 0 {
				d.Loose.Append(part)
			} else {
				d.Add(new(Codec).Encode(part), math.MinInt64, math.MaxInt64)
			}
		}
		all.Normalize()
		if c := requireFilled(t, &d, &Selector{MinTime: math.MinInt64, MaxTime: math.MaxInt64, Columns: random.IntN(4) > 0}, all); c != nil {
			seen[c.Traits&^Modest] = true
			if c.Traits&Modest != 0 {
				seen[Modest] = true
			}
		}
	}
	require.True(t, seen[Unmarked|Rising|Even] && seen[Unmarked|Rising] && seen[Unmarked|Even] && seen[0] && seen[Modest])
}

func requireFilled(t *testing.T, d *Decoder, of *Selector, all Points) *Columns {
	before, rhythm := slices.Clone(d.columns.Times), d.columns.Rhythm
	var s Series
	some, err := d.Fill(&s, of)
	require.NoError(t, err)
	require.Equal(t, all.Len() > 0, some)
	if c := s.Columns; c != nil {
		require.Zero(t, c.Traits&^traitsOf(all.Floats), all.Floats)
		require.True(t, c.Rhythm != rhythm || slices.Equal(before, c.Times))
		for i := 1; i < len(c.Times) && c.Interval != 0; i++ {
			require.Equal(t, c.Interval, c.Times[i]-c.Times[i-1])
		}
		var places []int32
		for at := len(c.Times) % 7; at < len(c.Times); at += 7 {
			places = append(places, int32(at))
		}
		picked := c.ValuesAt(places)
		require.False(t, slices.ContainsFunc(places, func(at int32) bool { return math.Float64bits(picked[at]) != math.Float64bits(all.Floats[at].F) }))
		s.Floats = c.AppendFloats(nil)
	}
	var want, got wire.Writer
	new(Codec).Write(&want, all)
	new(Codec).Write(&got, s.Points)
	require.Equal(t, want.B, got.B)
	return s.Columns
}

func TestValuesThatStayPackedAreThoseThatWereEncoded(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var d Decoder
	packed := 0
	for range 3000 {
		of := Selector{MinTime: random.Int64N(3000) - 1500, MaxTime: random.Int64N(9000), Columns: true, Stride: random.Int64N(3) * 500}
		var all Points
		var at, count int64
		d.Begin()
		for range 1 + random.IntN(3) {
			var part Points
			width, unit, sinks := random.IntN(45), powersOfTen[random.IntN(3)], random.Int64N(4)/3
			for range 1 + random.IntN(200) {
				at += 10
				count += []int64{random.Int64N(1 << width), 1<<width - 1}[count&1] - sinks<<width/2
				part.Floats = append(part.Floats, Float{T: at, F: float64(3*count) / unit})
			}
			if place := len(part.Floats) - 1 - random.IntN(4)/3*random.IntN(len(part.Floats)); random.IntN(3) == 0 {
				part.Floats[place].F = marker
			}
			if late := random.IntN(len(part.Floats)); late > 0 && random.IntN(2) == 0 {
				end := min(late+1+random.IntN(90), len(part.Floats))
				apart := Points{Floats: slices.Clone(part.Floats[late:end])}
				part.Floats = slices.Delete(part.Floats, late, end)
				d.Add(new(Codec).Encode(apart), math.MinInt64, math.MaxInt64)
				all.Append(apart.Between(of.MinTime, of.MaxTime))
			}
			from := random.Int64N(2) * random.Int64N(at)
			d.Add(new(Codec).Encode(part), from, math.MaxInt64)
			all.Append(part.Between(max(from, of.MinTime), of.MaxTime))
		}
		all.Normalize()
		packed += min(len(requireFilled(t, &d, &of, all).frames), 1)
	}
	require.Greater(t, packed, 1000)
}

func traitsOf(floats []Float) Traits {
	traits := Unmarked | Rising | Even | Modest
	shortest, longest := int64(math.MaxInt32), int64(0)
	for i, f := range floats {
		if isMarker(f.F) && i < len(floats)-1 {
			traits &^= Unmarked
		}
		if !isMarker(f.F) && !(math.Abs(f.F) < 1e160) {
			traits &^= Modest
		}
		if i == 0 {
			continue
		}
		if !(f.F >= floats[i-1].F) && !isMarker(f.F) {
			traits &^= Rising
		}
		if shortest, longest = min(shortest, f.T-floats[i-1].T), max(longest, f.T-floats[i-1].T); 10*longest > 11*shortest {
			traits &^= Even
		}
	}
	return traits
}
