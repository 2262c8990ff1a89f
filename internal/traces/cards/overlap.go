package cards

import "slices"

// sampleBits makes a sample a sixteenth of a large deck. That has nearly every place with a hundred hashes or more.
const sampleBits = 4

// SampleCards returns how many of the first cards make a Sample.
func (d *Deck) SampleCards() int { return max(d.Cards()>>sampleBits, 1) }

// Sample is the beginning of a deck.
type Sample struct {
	Deck
	Data    []byte  // its first SampleCards, which have passed Check
	Weights []int64 // of each of its places
}

// Overlap estimates what part of some decks' weight belongs to hashes that an earlier deck has too.
// The hashes of a place share its weight. One with too few to be in the sample is taken to be all repeats.
func Overlap(samples []Sample) float64 {
	prefixBits := uint8(0)
	for _, s := range samples {
		prefixBits = max(prefixBits, min(s.cardBits, sampleBits))
	}
	// Hashes are compared by the bits that their deck keeps, with those of the decks that keep at least as many.
	samples = slices.Clone(samples)
	slices.SortFunc(samples, func(a, b Sample) int { return int(b.hashBits) - int(a.hashBits) })
	var earlier []uint64
	var repeated, total float64
	for _, s := range samples {
		hashes, places := s.compare(prefixBits, earlier)
		earlier = append(earlier, hashes...)
		slices.Sort(earlier)
		for place, weight := range s.Weights {
			total += float64(weight)
			repeated += float64(weight) * places[place].repeatedPart()
		}
	}
	return repeated / max(total, 1)
}

// tally counts the hashes that a sample has of one place.
type tally struct{ all, repeats int }

func (t tally) repeatedPart() float64 {
	if t.all == 0 {
		return 1
	}
	return float64(t.repeats) / float64(t.all)
}

// compare returns the hashes that begin with so many zeros, and how many of each place's are among some sorted others.
func (s *Sample) compare(prefixBits uint8, others []uint64) (hashes []uint64, places map[int]tally) {
	places = map[int]tally{}
	r := deckReader{deck: &s.Deck, rest: s.Data}
	for r.advance(); !r.done && r.hash>>(64-prefixBits) == 0; r.advance() {
		place := int(r.card.value & (1<<s.placeBits - 1))
		t := places[place]
		t.all++
		at, _ := slices.BinarySearch(others, r.hash)
		if at < len(others) && (others[at]^r.hash)>>(64-s.hashBits) == 0 {
			t.repeats++
		}
		places[place] = t
		hashes = append(hashes, r.hash)
	}
	return hashes, places
}
