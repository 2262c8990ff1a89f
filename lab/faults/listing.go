package faults

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"pail/internal/store/bucket"
)

// damagedShare is the share of listings that are damaged under Listings.
const damagedShare = 0.25

// Listed returns a page of a listing as its caller gets it. Only the profile Listings changes any.
func (m *Model) Listed(prefix, after string, entries []bucket.Entry) []bucket.Entry {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.profile != Listings {
		return entries
	}
	m.listed++
	random := rand.New(rand.NewPCG(xxh3.HashStringSeed(prefix, m.seed), m.listed))
	if random.Float64() >= damagedShare {
		return entries
	}
	return DamageListing(prefix, after, entries, random)
}

// DamageListing returns a copy of a page with a flipped bit in a key, a date that is too early, keys that are missing, or one too many.
func DamageListing(prefix, after string, entries []bucket.Entry, random *rand.Rand) []bucket.Entry {
	entries = slices.Clone(entries)
	if len(entries) == 0 {
		return []bucket.Entry{{Key: madeUpKey(prefix, after, random), Size: 1, Modified: longAgo}}
	}
	i := len(entries) - 1 // a damaged last key leaves the page in order
	if random.IntN(2) == 0 {
		i = random.IntN(len(entries))
	}
	switch random.IntN(6) {
	case 0, 1:
		entries[i].Key = flipBit(entries[i].Key, random)
	case 2:
		entries[i].Modified = longAgo
	case 3:
		entries = slices.Delete(entries, i, i+1)
	case 4:
		entries = entries[:random.IntN(len(entries))]
	case 5:
		extra := entries[i]
		extra.Key = madeUpKey(prefix, extra.Key, random)
		entries = append(entries, extra)
		slices.SortFunc(entries, func(a, b bucket.Entry) int { return strings.Compare(a.Key, b.Key) })
	}
	return entries
}

var longAgo = time.Date(1990, 1, 1, 0, 0, 0, 0, time.UTC)

// madeUpKey returns a key that is like a given one, or else like those of a lane's objects.
func madeUpKey(prefix, like string, random *rand.Rand) string {
	switch {
	case like != "":
		return flipBit(like, random)
	case strings.Count(prefix, "/") > 1:
		return fmt.Sprintf("%s%016x", prefix, random.IntN(100))
	}
	return fmt.Sprintf("%s%016x/%016x", prefix, random.Uint64(), random.IntN(3))
}

// flipBit changes one character, most often near the end, to another that XML can carry.
func flipBit(key string, random *rand.Rand) string {
	flipped := []byte(key)
	i := len(key) - 1 - random.IntN(1+random.IntN(len(key)))
	for {
		if c := key[i] ^ 1<<random.IntN(7); ' ' <= c && c != 0x7f {
			flipped[i] = c
			return string(flipped)
		}
	}
}
