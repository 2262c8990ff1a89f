package group

import (
	"encoding/binary"
	"unicode/utf8"
	"unsafe"

	"pail/internal/base/wire"
	"pail/internal/logs/logql"
)

// PairBytes is the memory that ReadPairs takes for a pair, whose encoding may have four bytes.
const PairBytes = int(unsafe.Sizeof(logql.Pair{}))

// AppendPair adds a name and its value to encoded pairs, unless either is
// empty. The name must be a label name.
func AppendPair(pairs, name, value []byte) []byte {
	if len(name) == 0 || len(value) == 0 {
		return pairs
	}
	return AppendValidPair(pairs, name, validText(value))
}

// AppendValidPair is AppendPair for a pair that has been through it.
func AppendValidPair(pairs, name, value []byte) []byte {
	pairs = append(binary.AppendUvarint(pairs, uint64(len(name))), name...)
	return append(binary.AppendUvarint(pairs, uint64(len(value))), value...)
}

// GatherPair is AppendPair for the pairs of a request. It returns ErrLongRow if
// they would be too long for any row.
func GatherPair(pairs, name, value []byte) ([]byte, error) {
	if len(name) > 0 && len(value) > 0 && len(pairs)+len(name)+len(value) > MaxRowBytes {
		return pairs, ErrLongRow
	}
	return AppendPair(pairs, name, value), nil
}

// ReadPairs appends encoded pairs to dst, without copying their bytes.
func ReadPairs(dst []logql.Pair, pairs []byte) []logql.Pair {
	for len(pairs) > 0 {
		var p logql.Pair
		p, pairs = cutPair(pairs)
		dst = append(dst, p)
	}
	return dst
}

// cutPair takes the first of some encoded pairs.
func cutPair(pairs []byte) (first logql.Pair, rest []byte) {
	name, rest, isShort := cutShort(pairs)
	value, rest, isShortToo := cutShort(rest)
	if !isShort || !isShortToo {
		r := wire.Reader{B: pairs}
		name = r.Bytes()
		value = r.Bytes()
		rest = r.B
	}
	return logql.Pair{Name: name, Value: value}, rest
}

// measurePair returns where the first of some encoded pairs has its name and its value's length, and where it ends.
func measurePair(pairs []byte) (name, value, end int) {
	size, name := binary.Uvarint(pairs)
	value = name + int(size)
	size, n := binary.Uvarint(pairs[value:])
	return name, value, value + n + int(size)
}

// measureShortPair is measurePair, and is inlined. It returns zeros unless both lengths take one byte.
func measureShortPair(pairs []byte) (name, value, end int) {
	if value = 1 + int(pairs[0]); value > 0x80 || pairs[value] >= 0x80 {
		return 0, 0, 0
	}
	return 1, value, value + 1 + int(pairs[value])
}

// cutShort is wire.Reader.Bytes for a text whose length takes one byte, as nearly
// all do. Unlike that it is inlined, and every row's pairs pass through here.
func cutShort(encoded []byte) (text, rest []byte, ok bool) {
	if len(encoded) == 0 || encoded[0] >= 0x80 || int(encoded[0]) >= len(encoded) {
		return nil, nil, false
	}
	end := 1 + int(encoded[0])
	return encoded[1:end:end], encoded[end:], true
}

// validText replaces each byte that is not UTF-8 with U+FFFD. Both Parquet's
// strings and JSON replies need that.
func validText(text []byte) []byte {
	if utf8.Valid(text) {
		return text
	}
	valid := make([]byte, 0, len(text)+16)
	for _, r := range string(text) {
		valid = utf8.AppendRune(valid, r)
	}
	return valid
}

// AppendName appends key to a label name, with an underscore for each character
// that a name cannot hold. A name that would begin with a digit begins "key_".
func AppendName(name, key []byte) []byte {
	if len(name) == 0 && len(key) > 0 && key[0]-'0' < 10 {
		name = append(name, "key_"...)
	}
	end := len(name)
	name = append(name, key...)
	for _, c := range key {
		name[end] = inName[c]
		if utf8.RuneStart(c) {
			end++
		}
	}
	return name[:end]
}

// inName holds what each byte becomes in a name.
var inName = func() (table [256]byte) {
	for c := range table {
		table[c] = '_'
		if byte(c)|0x20-'a' < 26 || byte(c)-'0' < 10 {
			table[c] = byte(c)
		}
	}
	return table
}()

// AppendQuoted appends text as a JSON string.
func AppendQuoted(dst, text []byte) []byte {
	const digits = "0123456789abcdef"
	dst = append(dst, '"')
	start := 0
	for i, c := range text {
		if c >= ' ' && c != '"' && c != '\\' {
			continue
		}
		dst, start = append(dst, text[start:i]...), i+1
		switch c {
		case '"', '\\':
			dst = append(dst, '\\', c)
		case '\n':
			dst = append(dst, `\n`...)
		case '\t':
			dst = append(dst, `\t`...)
		default:
			dst = append(dst, '\\', 'u', '0', '0', digits[c>>4], digits[c&15])
		}
	}
	return append(append(dst, text[start:]...), '"')
}
