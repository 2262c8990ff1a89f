package cards

import "slices"

// sampleBits makes a sample a sixteenth of a large deck.
const sampleBits = 4

// SampleCards returns how many of the first cards make a Sample.
func (d *Deck) SampleCards() int { return max(d.Cards()>>sampleBits, 1) }

// Sample is the beginning of a deck.
type Sample struct {
	Deck
	Data []byte // its first SampleCards, which have passed Check
}

// Counts estimates how many hashes each place has in the whole deck.
func (s *Sample) Counts() map[int]int {
	counts := map[int]int{}
	r := deckReader{deck: &s.Deck, rest: s.Data}
	for r.advance(); !r.done; r.advance() {
		place := int(r.card.value & (1<<s.placeBits - 1))
		counts[place] += s.Cards() / s.SampleCards()
	}
	return counts
}

// Overlap estimates what part of some decks' hashes are repeats of one in an earlier deck.
func Overlap(samples []Sample) float64 {
	prefixBits := uint8(0)
	for _, s := range samples {
		prefixBits = max(prefixBits, min(s.cardBits, sampleBits))
	}
	// Hashes are compared by the bits that their deck keeps, with those of the decks that keep at least as many.
	samples = slices.Clone(samples)
	slices.SortFunc(samples, func(a, b Sample) int { return int(b.hashBits) - int(a.hashBits) })
	var seen []uint64
	repeats := 0
	for _, s := range samples {
		slices.Sort(seen)
		earlier := slices.Clip(seen)
		r := deckReader{deck: &s.Deck, rest: s.Data}
		for r.advance(); !r.done && r.hash>>(64-prefixBits) == 0; r.advance() {
			if len(seen) > len(earlier) && seen[len(seen)-1] == r.hash {
				continue
			}
			at, _ := slices.BinarySearch(earlier, r.hash)
			if at < len(earlier) && (earlier[at]^r.hash)>>(64-s.hashBits) == 0 {
				repeats++
			}
			seen = append(seen, r.hash)
		}
	}
	return float64(repeats) / float64(max(len(seen), 1))
}
