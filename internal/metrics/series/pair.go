package series

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"unicode/utf8"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"
)

// Pair is one label as a member of a JSON object: "name":"value". Quotes,
// backslashes and control characters inside are written as \u00XX, so a pair
// has exactly four quotes and is taken apart without a parser.
//
// A set is a series' pairs, other than its name and job, as a JSON object. The
// same bytes are sorted in blocks and read by SQL.
type Pair []byte

// AppendPair appends the pair of a name and a value.
func AppendPair(dst, name, value []byte) []byte {
	return appendQuoted(append(appendQuoted(dst, name), ':'), value)
}

func appendQuoted(dst, text []byte) []byte {
	dst = append(dst, '"')
	plain := 0
	for i := plainPrefix(text); i < len(text); i++ {
		if c := text[i]; c < ' ' || c == '"' || c == '\\' {
			dst = hex.AppendEncode(append(append(dst, text[plain:i]...), `\u00`...), text[i:i+1])
			plain = i + 1
		}
	}
	return append(append(dst, text[plain:]...), '"')
}

// plainPrefix returns how many bytes at the start of text are ASCII, and stand for themselves in a pair.
func plainPrefix(text []byte) int {
	const ones, highs = 0x0101010101010101, 0x8080808080808080
	n := 0
	for ; n+8 <= len(text); n += 8 {
		// The lowest byte that is too small, or equal to one of the two, borrows and so gets its high bit.
		word := binary.LittleEndian.Uint64(text[n:])
		if (word|(word-' '*ones)|((word^'"'*ones)-ones)|((word^'\\'*ones)-ones))&highs != 0 {
			break
		}
	}
	for n < len(text) && text[n]-' ' < utf8.RuneSelf-' ' && text[n] != '"' && text[n] != '\\' {
		n++
	}
	return n
}

// Split returns the name and the value, which may share p's memory.
// They are empty if p is not a pair.
func (p Pair) Split() (name, value []byte) {
	if len(p) < len(`"":""`) {
		return nil, nil
	}
	end := 1 + bytes.IndexByte(p[1:], '"')
	if end == 0 || end+len(`":""`) > len(p) {
		return nil, nil
	}
	name, value = p[1:end], p[end+len(`":"`):len(p)-1]
	if bytes.IndexByte(p, '\\') < 0 {
		return name, value
	}
	return unescape(name), unescape(value)
}

// AddTo adds the label to a builder, which shares p's memory until it makes its labels.
func (p Pair) AddTo(b *labels.ScratchBuilder) { b.Add(p.borrow()) }

// borrow is Split for callers that do not keep the strings.
func (p Pair) borrow() (name, value string) {
	n, v := p.Split()
	return borrow(n), borrow(v)
}

// borrow returns b as a string without copying it. The string must not be kept.
func borrow(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

func unescape(text []byte) (plain []byte) {
	for {
		before, after, found := bytes.Cut(text, []byte(`\u00`))
		plain = append(plain, before...)
		if !found || len(after) < 2 {
			return plain
		}
		plain, _ = hex.AppendDecode(plain, after[:2]) // a damaged escape stands for nothing
		text = after[2:]
	}
}

// AppendSet appends the set of some pairs, which are ordered by name.
func AppendSet(dst []byte, pairs []Pair) []byte {
	dst = append(dst, '{')
	for i, p := range pairs {
		if i > 0 {
			dst = append(dst, ',')
		}
		dst = append(dst, p...)
	}
	return append(dst, '}')
}

// SplitSet appends the pairs of a set, which share its memory.
func SplitSet(dst []Pair, set []byte) []Pair {
	for len(set) > 1 {
		set = set[1:] // the brace or the comma
		end := pairLen(set)
		if end < 0 {
			break
		}
		dst = append(dst, set[:end])
		set = set[end:]
	}
	return dst
}

// pairLen returns the length of the pair at the start of b, or -1 if there is none.
func pairLen(b []byte) int {
	if len(b) == 0 {
		return -1
	}
	value := 1 + bytes.IndexByte(b[1:], '"') + len(`":"`)
	if value > len(b) {
		return -1
	}
	size := bytes.IndexByte(b[value:], '"')
	if size < 0 {
		return -1
	}
	return value + size + 1
}
