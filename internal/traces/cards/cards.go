// Package cards is an index from hashes to small numbers, called places, that
// answers from one short read at an offset that the hash alone gives.
//
// A deck is a run of cards of one size. The first bits of a hash choose its card,
// which holds some more of its bits and its places. So a lookup finds every place
// that the hash was given, and now and then another. Each card has a checksum
// that ties it to its deck and its number, and can be trusted without the rest.
package cards

import (
	"context"
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"pail/internal/base/wire"
	"pail/internal/sched"
)

const (
	// An entry is a hash whose last bits have made way for a place.
	maxPlaceBits = 20
	maxHashBits  = 64 - maxPlaceBits
	// MaxPlaces is the least number that is not a place.
	MaxPlaces = 1 << maxPlaceBits

	entriesOnCard = 2048 // on average, at most
	checksumBytes = 4
)

// ErrDamaged says that some bytes are not the card that was asked for.
var ErrDamaged = errors.New("a card of an index is damaged")

// Deck describes a stored deck.
type Deck struct {
	// Sum is a hash of the entries. Decks with the same Sum give the same answers.
	Sum      uint64
	CardSize int
	// How many bits of a hash choose its card, and how many are kept in all;
	// how many a place has; and how many of a gap are stored as they are.
	cardBits, hashBits, placeBits, gapBits uint8
}

// Cards returns their number.
func (d *Deck) Cards() int { return 1 << d.cardBits }

// Size returns the bytes of all the cards.
func (d *Deck) Size() int64 { return int64(d.CardSize) << d.cardBits }

// CardOf returns the number of the card that a hash is on.
func (d *Deck) CardOf(hash uint64) int { return int(hash >> (64 - d.cardBits)) }

// Encode appends d.
func (d *Deck) Encode(w *wire.Writer) {
	w.Fixed(d.Sum)
	w.Count(d.CardSize)
	w.B = append(w.B, d.cardBits, d.hashBits, d.placeBits, d.gapBits)
}

// DecodeDeck reads what Encode wrote.
func DecodeDeck(r *wire.Reader) Deck {
	sum, size := r.Fixed(), r.Uint()
	d := Deck{sum, int(size), r.Byte(), r.Byte(), r.Byte(), r.Byte()}
	if size <= checksumBytes || size >= 1<<31 || d.cardBits > min(d.hashBits, 30) ||
		d.hashBits > maxHashBits || d.placeBits > maxPlaceBits || d.gapBits > maxGapBits {
		r.Fail()
	}
	return d
}

// Entry pairs a hash with a place.
func Entry(hash uint64, place int) uint64 { return hash&^(MaxPlaces-1) | uint64(place) }

// Build returns the deck of some entries, and its bytes. Of the hashes that it
// lacks, at most one in 2^rarity finds a place. It reorders the entries.
func Build(entries []uint64, places, rarity int) (Deck, []byte) {
	slices.Sort(entries)
	b := newBuilder(len(entries), places, bits.Len(uint(len(entries)))+rarity)
	for card := range b.Cards() {
		n := 0
		for n < len(entries) && b.CardOf(entries[n]) == card {
			n++
		}
		b.addCard(entries[:n])
		entries = entries[n:]
	}
	return b.finish()
}

// Combine returns one deck that gives, for a hash, the numbers of the decks that
// have it. data holds the bytes of each, which must have passed Check.
func Combine(ctx context.Context, decks []Deck, data [][]byte, rarity int) (Deck, []byte, error) {
	total, hashBits := 0, maxHashBits
	for i, d := range decks {
		hashBits = min(hashBits, int(d.hashBits))
		for card := range slices.Chunk(data[i], d.CardSize) {
			total += d.reader(0, card).left
		}
	}
	b := newBuilder(total, len(decks), min(hashBits, bits.Len(uint(total))+rarity))
	readers := make([]deckReader, len(decks))
	for i := range decks {
		readers[i] = deckReader{deck: &decks[i], rest: data[i]}
		readers[i].advance()
	}
	var entries []uint64
	for card := range b.Cards() {
		if err := sched.Yield(ctx); err != nil {
			return Deck{}, nil, err
		}
		entries = entries[:0]
		for i := range readers {
			for r := &readers[i]; !r.done && b.CardOf(r.hash) == card; r.advance() {
				entries = append(entries, Entry(r.hash, i))
			}
		}
		b.addCard(entries)
	}
	deck, combined := b.finish()
	return deck, combined, nil
}

// LeadsTo reports whether d gives a place for every hash of another deck. The bytes of both must have passed Check.
func (d *Deck) LeadsTo(data []byte, place int, other *Deck, otherData []byte) bool {
	var hashes []uint64
	r := deckReader{deck: other, rest: otherData}
	for r.advance(); !r.done; r.advance() {
		hashes = append(hashes, r.hash)
	}
	hashes = slices.Compact(hashes)
	led := map[uint64]bool{}
	d.FindEach(hashes, 0, data, func(hash uint64, at int) {
		if at == place {
			led[hash] = true
		}
	})
	return len(led) == len(hashes) && d.hashBits <= other.hashBits
}

// builder encodes one card after another.
type builder struct {
	Deck
	cards [][]byte
}

func newBuilder(entries, places, hashBits int) *builder {
	hashBits = min(hashBits, maxHashBits)
	placeBits := bits.Len(uint(max(places, 1) - 1))
	return &builder{Deck: Deck{
		cardBits: uint8(min(bits.Len(uint(entries/entriesOnCard)), hashBits)), hashBits: uint8(hashBits), placeBits: uint8(placeBits),
		gapBits: uint8(min(max(hashBits+placeBits-bits.Len(uint(entries)), 0), maxGapBits)),
	}}
}

// addCard overwrites entries.
func (b *builder) addCard(entries []uint64) {
	for i, e := range entries {
		entries[i] = e>>(64-b.hashBits)<<b.placeBits | e%MaxPlaces
	}
	slices.Sort(entries)
	card := b.encode(len(b.cards), slices.Compact(entries))
	b.cards, b.CardSize = append(b.cards, card), max(b.CardSize, checksumBytes+len(card))
}

func (b *builder) finish() (Deck, []byte) {
	data := make([]byte, b.Size())
	for n, card := range b.cards {
		copy(data[n*b.CardSize+checksumBytes:], card)
	}
	b.Sum = xxh3.HashSeed(data, uint64(binary.LittleEndian.Uint32([]byte{b.cardBits, b.hashBits, b.placeBits, b.gapBits})))
	for n := range b.cards {
		card := data[n*b.CardSize:][:b.CardSize]
		binary.LittleEndian.PutUint32(card, b.checksum(n, card))
	}
	return b.Deck, data
}

func (d *Deck) checksum(n int, card []byte) uint32 {
	return wire.Checksum(card[checksumBytes:]) ^ (uint32(d.Sum) + uint32(n))
}

// Check verifies that data is so many whole cards, from card first on.
func (d *Deck) Check(first, count int, data []byte) error {
	if len(data) != count*d.CardSize {
		return ErrDamaged
	}
	for card := range slices.Chunk(data, d.CardSize) {
		if binary.LittleEndian.Uint32(card) != d.checksum(first, card) {
			return ErrDamaged
		}
		first++
	}
	return nil
}

// Find appends the places of a hash. data is cards from card first on, which
// have passed Check and include that of the hash.
func (d *Deck) Find(places []int, hash uint64, first int, data []byte) []int {
	d.FindEach([]uint64{hash}, first, data, func(_ uint64, place int) { places = append(places, place) })
	return places
}

// FindEach is Find for some sorted hashes. It reads each card once, however many of them are on it.
func (d *Deck) FindEach(hashes []uint64, first int, data []byte, found func(hash uint64, place int)) {
	for len(hashes) > 0 {
		n, count := d.CardOf(hashes[0]), 1
		for count < len(hashes) && d.CardOf(hashes[count]) == n {
			count++
		}
		d.findOnCard(n, hashes[:count], data[(n-first)*d.CardSize:][:d.CardSize], found)
		hashes = hashes[count:]
	}
}

func (d *Deck) findOnCard(n int, hashes []uint64, card []byte, found func(hash uint64, place int)) {
	dropped := 64 - d.hashBits
	r := d.reader(n, card)
	for len(hashes) > 0 && r.next() {
		entry := r.value >> d.placeBits
		for len(hashes) > 0 && hashes[0]>>dropped < entry {
			hashes = hashes[1:]
		}
		for i := 0; i < len(hashes) && hashes[i]>>dropped == entry; i++ {
			found(hashes[i], int(r.value&(1<<d.placeBits-1)))
		}
	}
}

// deckReader stands on one entry of a whole deck after another, in order of hash.
type deckReader struct {
	deck *Deck
	rest []byte
	read int // cards
	card cardReader
	hash uint64 // as much of it as was kept
	done bool
}

func (r *deckReader) advance() {
	for !r.card.next() {
		if r.done = len(r.rest) == 0; r.done {
			return
		}
		r.card = r.deck.reader(r.read, r.rest[:r.deck.CardSize])
		r.rest, r.read = r.rest[r.deck.CardSize:], r.read+1
	}
	r.hash = r.card.value >> r.deck.placeBits << (64 - r.deck.hashBits)
}
