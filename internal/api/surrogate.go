package api

import (
	"bytes"
	"fmt"
	"strconv"
	"unicode"
	"unicode/utf16"
)

// HalfSurrogate returns a warning if JSON has half of a surrogate pair, which stands for no character and so cannot be stored.
// Python writes a byte that is not UTF-8 like that, and JavaScript a text that was cut inside an emoji.
func HalfSurrogate(json []byte) string {
	const escapeBytes = len(`\u0000`)
	for {
		at := bytes.IndexByte(json, '\\')
		if at < 0 {
			return ""
		}
		json = json[at:]
		switch first := escapedUnit(json); {
		case !utf16.IsSurrogate(first):
			json = json[min(2, len(json)):]
		case utf16.DecodeRune(first, escapedUnit(json[escapeBytes:])) != unicode.ReplacementChar:
			json = json[2*escapeBytes:]
		default:
			return fmt.Sprintf("the JSON has %s, which is half of a character, so its text is not stored as it was sent", json[:escapeBytes])
		}
	}
}

// escapedUnit returns the number of the \u escape that text begins with, or zero.
func escapedUnit(text []byte) rune {
	digits, isEscape := bytes.CutPrefix(text, []byte(`\u`))
	if !isEscape || len(digits) < 4 {
		return 0
	}
	unit, _ := strconv.ParseUint(string(digits[:4]), 16, 16) // zero is no surrogate
	return rune(unit)
}
