package cards

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"pail/internal/base/wire"
)

func TestNoPlaceIsLostInADeckOrInACombination(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var decks []Deck
		var data [][]byte
		var hashes [][]uint64
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		for range rapid.IntRange(1, 5).Draw(t, "decks") {
			// Some hashes are crowded at the ends, or repeated.
			own := rapid.SliceOf(rapid.Uint64()).Draw(t, "odd hashes")
			for range rapid.SampledFrom([]int{0, 1, 100, 2100, 9000}).Draw(t, "random hashes") {
				own = append(own, random.Uint64())
			}
			places := rapid.SampledFrom([]int{1, 2, 3, 700, MaxPlaces}).Draw(t, "places")
			var entries []uint64
			for _, hash := range own {
				entries = append(entries, Entry(hash, random.IntN(places)))
			}
			built, b := Build(slices.Clone(entries), places, rapid.IntRange(0, 50).Draw(t, "rarity"))
			var w wire.Writer
			built.Encode(&w)
			r := wire.NewReader(w.B)
			d := DecodeDeck(r)
			require.NoError(t, r.Done())
			require.NoError(t, d.Check(0, d.Cards(), b))
			for i := 0; i < len(own); i += 1 + i/100 {
				n := d.CardOf(own[i])
				require.Contains(t, d.Find(nil, own[i], n, b[n*d.CardSize:][:d.CardSize]), int(entries[i]%MaxPlaces))
			}
			decks, data, hashes = append(decks, d), append(data, b), append(hashes, own)
		}
		all, b, err := Combine(t.Context(), decks, data, rapid.IntRange(0, 50).Draw(t, "rarity"))
		require.NoError(t, err)
		require.NoError(t, all.Check(0, all.Cards(), b))
		for place, own := range hashes {
			for i := 0; i < len(own); i += 1 + i/100 {
				require.Contains(t, all.Find(nil, own[i], 0, b), place)
			}
		}
	})
}

func randomDeck(seed uint64, count, places, rarity int) (Deck, []byte) {
	random, entries := rand.New(rand.NewPCG(seed, 0)), make([]uint64, count)
	for i := range entries {
		entries[i] = Entry(random.Uint64(), random.IntN(places))
	}
	return Build(entries, places, rarity)
}

func TestADeckIsSmallAndSeldomWrong(t *testing.T) {
	const count, probes = 100_000, 20_000
	d, data := randomDeck(1, count, 64, 8)
	require.Less(t, 8*len(data), count*(6+8+3))
	random, wrong := rand.New(rand.NewPCG(2, 0)), 0
	for range probes {
		wrong += len(d.Find(nil, random.Uint64(), 0, data))
	}
	require.Less(t, wrong, probes>>8)
}

func TestCheckKnowsEachCard(t *testing.T) {
	d, data := randomDeck(1, 10_000, 8, 8)
	second := slices.Clone(data[d.CardSize:][:d.CardSize])
	require.NoError(t, d.Check(1, 1, second))
	require.Error(t, d.Check(2, 1, second), "another card")
	require.Error(t, d.Check(1, 2, second), "too few")
	other := d
	other.Sum++
	require.Error(t, other.Check(1, 1, second), "another deck")
	second[100] ^= 1
	require.Error(t, d.Check(1, 1, second), "a wrong bit")
}

func FuzzCards(f *testing.F) {
	d, data := randomDeck(1, 50, 8, 8)
	var w wire.Writer
	d.Encode(&w)
	f.Add(append(w.B, data...), uint64(1))
	f.Fuzz(func(_ *testing.T, b []byte, hash uint64) {
		r := wire.NewReader(b)
		if d := DecodeDeck(r); r.Err() == nil && int64(len(r.B)) == d.Size() {
			d.Find(nil, hash, 0, r.B)
		}
	})
}
