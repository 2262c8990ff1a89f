package logs

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/zeebo/xxh3"

	"pail/internal/logs/derive"
	"pail/internal/logs/group"
	"pail/internal/logs/logql"
)

// A spelling stands for a name as it was sent, before it was cleaned or flattened.
type spelling uint64

// asSent is the spelling of every name that is stored as it was sent.
const asSent spelling = 0

// spellingOf returns that of a key which has become name. outer is that of the map that the key is in, or asSent.
func spellingOf(outer spelling, key, name []byte) spelling {
	if bytes.Equal(key, name) {
		return asSent
	}
	return spelling(xxh3.HashSeed(key, uint64(outer)) | 1)
}

// spelt is a pair and how its name was sent.
type spelt struct {
	logql.Pair
	spelling spelling
}

const (
	// speltBytes is about the most memory that keeping a pair apart takes.
	speltBytes = 256
	// fewNames is the most that are quicker to compare one by one than to sort.
	fewNames = 64
)

// speller keeps apart the pairs of a resource, a scope or a row whose names were
// sent differently, and are the same once cleaned. One keeps the name: the one
// that was sent with it, if any. The others get the first free name that ends in _2, _3 and so on.
type speller struct {
	// outer is that of the pairs which these take precedence over, or nil.
	outer     *speller
	spellings []spelling // of the pairs being gathered
	hashes    []uint64   // of their names
	// shared has the pairs by the hashes of their names, once share has been called.
	shared map[uint64]spelt
	// Their bytes, and a list of them.
	sharedPairs []byte
	sharedList  []logql.Pair
}

func (s *speller) reset() {
	s.spellings = s.spellings[:0]
	s.hashes = s.hashes[:0]
}

// gather is group.GatherPair, and notes the name's spelling.
func (s *speller) gather(pairs, name, value []byte, sent spelling) ([]byte, error) {
	longer, err := group.GatherPair(pairs, name, value)
	if len(longer) > len(pairs) {
		s.note(xxh3.Hash(name), sent)
	}
	return longer, err
}

// gatherPlain is gather for a pair that needs no repair, and has no original. For any other it returns nil.
func (s *speller) gatherPlain(pairs []byte, name *cleanName, value []byte) []byte {
	if name == nil || len(value) == 0 || len(pairs)+len(name.text)+len(value) > group.MaxRowBytes || !utf8.Valid(value) {
		return nil
	}
	s.note(name.hash, name.spelling)
	return name.appendPair(pairs, value)
}

func (s *speller) note(hash uint64, sent spelling) {
	if n := len(s.hashes); n == cap(s.hashes) { // append would copy long lists far more often
		s.spellings = slices.Grow(s.spellings, n)
		s.hashes = slices.Grow(s.hashes, n)
	}
	s.spellings = append(s.spellings, sent)
	s.hashes = append(s.hashes, hash)
}

// find returns the pair that a name has in s or further out, by the name's hash.
func (s *speller) find(hash uint64) (spelt, bool) {
	for ; s != nil; s = s.outer {
		if p, ok := s.shared[hash]; ok {
			return p, true
		}
	}
	return spelt{}, false
}

// sentAs returns the value that was sent under just this name: the last among the pairs being gathered, or else one further out.
func (s *speller) sentAs(pairs []byte, name string) []byte {
	hash := xxh3.HashString(name)
	for i := range slices.Backward(s.hashes) {
		if s.hashes[i] == hash && s.spellings[i] == asSent {
			return group.ReadPairs(make([]logql.Pair, 0, len(s.hashes)), pairs)[i].Value
		}
	}
	if p, ok := s.outer.find(hash); ok && p.spelling == asSent {
		return p.Value
	}
	return nil
}

// isHiddenBy reports whether s, or one further out, has a name that was sent in another spelling.
func (s *speller) isHiddenBy(hash uint64, sent spelling) bool {
	p, ok := s.find(hash)
	return ok && p.spelling != sent
}

// repeats reports whether two of the gathered pairs were sent with one name, and whether two have one only now that they are cleaned.
func (s *speller) repeats() (sentTwice, onceCleaned bool) {
	if !s.mayClash() {
		return false, false
	}
	order := make([]int32, len(s.hashes))
	for i := range order {
		order[i] = int32(i)
	}
	slices.SortFunc(order, func(a, b int32) int {
		return cmp.Or(cmp.Compare(s.hashes[a], s.hashes[b]), cmp.Compare(s.spellings[a], s.spellings[b]))
	})
	for i := 1; i < len(order); i++ {
		if a, b := order[i-1], order[i]; s.hashes[a] == s.hashes[b] {
			sentTwice = sentTwice || s.spellings[a] == s.spellings[b]
			onceCleaned = onceCleaned || s.spellings[a] != s.spellings[b]
		}
	}
	return sentTwice, onceCleaned
}

// mayClash is a quick test that nearly all rows fail.
func (s *speller) mayClash() bool {
	if len(s.hashes) > fewNames {
		return true
	}
	for i, hash := range s.hashes {
		if slices.Contains(s.hashes[:i], hash) || s.outer.isHiddenBy(hash, s.spellings[i]) {
			return true
		}
	}
	return false
}

// keepApart returns the pairs that were gathered, with new names for those that would
// hide another. It adds, under a new name, each outer pair that one of them would hide.
func (s *speller) keepApart(pairs []byte, b *group.Builder) ([]byte, error) {
	if !s.mayClash() {
		return pairs, nil
	}
	if err := b.Hold(speltBytes * len(s.hashes)); err != nil {
		return pairs, err
	}
	kept, moved := s.divide(s.read(pairs))
	if len(moved) == 0 {
		return pairs, nil
	}
	if err := b.Spend(s.rename(moved)); err != nil {
		return pairs, err
	}
	s.reset()
	var apart []byte
	for _, p := range append(kept, moved...) {
		var err error
		apart, err = s.gather(apart, p.Name, p.Value, p.spelling)
		if err != nil {
			return pairs, err
		}
	}
	return apart, nil
}

func (s *speller) read(pairs []byte) []spelt {
	list := make([]spelt, len(s.spellings))
	for i, p := range group.ReadPairs(make([]logql.Pair, 0, len(list)), pairs) {
		list[i] = spelt{p, s.spellings[i]}
	}
	return list
}

// divide returns the pairs that keep their names, and in order of name those that need another.
// Of two that were sent with one name the later counts, and one that has the value of the name's keeper is left out.
func (s *speller) divide(list []spelt) (kept, moved []spelt) {
	slices.Reverse(list)
	slices.SortStableFunc(list, func(a, b spelt) int {
		return cmp.Or(bytes.Compare(a.Name, b.Name), cmp.Compare(a.spelling, b.spelling))
	})
	for len(list) > 0 {
		keeper := list[0]
		n := 1
		for n < len(list) && bytes.Equal(list[n].Name, keeper.Name) {
			n++
		}
		rivals := slices.Clone(list[:n])
		list = list[n:]
		if outer, ok := s.outer.find(xxh3.Hash(keeper.Name)); ok {
			rivals = append(rivals, outer)
			slices.SortStableFunc(rivals[1:], func(a, b spelt) int { return cmp.Compare(a.spelling, b.spelling) })
		}
		kept = append(kept, keeper)
		for _, p := range slices.CompactFunc(rivals, func(a, b spelt) bool { return a.spelling == b.spelling }) {
			if p.spelling != keeper.spelling && !bytes.Equal(p.Value, keeper.Value) {
				moved = append(moved, p)
			}
		}
	}
	return kept, moved
}

// rename gives free names to some pairs, which are in order of name. It returns the bytes of the names that it tried.
func (s *speller) rename(moved []spelt) (tried int) {
	taken := make(map[uint64]bool, len(s.hashes))
	for _, hash := range s.hashes {
		taken[hash] = true
	}
	var base []byte
	var number int64
	for i := range moved {
		p := &moved[i]
		if !bytes.Equal(p.Name, base) {
			base = p.Name
			number = 1
		}
		for free := false; !free; {
			number++
			p.Name = strconv.AppendInt(append(slices.Clip(base), '_'), number, 10)
			tried += len(p.Name) + speltBytes
			hash := xxh3.Hash(p.Name)
			_, isOuter := s.outer.find(hash)
			free = !isOuter && !taken[hash]
			taken[hash] = true
		}
		p.spelling = spellingOf(p.spelling, base, p.Name)
	}
	return tried
}

// share makes the pairs that keepApart returned known to the inner spellers. It leaves out
// those that are a resource's labels, which a row's metadata does not hide.
func (s *speller) share(pairs []byte, b *group.Builder) error {
	if err := b.Hold(speltBytes * len(s.hashes)); err != nil {
		return err
	}
	if s.shared == nil || max(len(s.shared), len(s.hashes)) > fewNames { // a large map is slow to grow and to clear
		s.shared = make(map[uint64]spelt, len(s.hashes))
	}
	clear(s.shared)
	s.sharedPairs = append(s.sharedPairs[:0], pairs...)
	s.sharedList = group.ReadPairs(slices.Grow(s.sharedList[:0], len(s.hashes)), s.sharedPairs)
	for i, pair := range s.sharedList {
		p := spelt{pair, s.spellings[i]}
		if rival, ok := s.shared[s.hashes[i]]; ok && rival.spelling < p.spelling {
			continue // as in divide, so that their order makes no difference
		}
		if s.outer != nil || !derive.IsStreamLabel(p.Name) {
			s.shared[s.hashes[i]] = p
		}
	}
	return nil
}
