package signal

import (
	"strings"
	"unicode"
)

// PromotionKey is the OTLP resource attribute that lists those others which are to be labels.
//
// The list travels in the write, and is no setting of a node or of the store. So a retry gets the
// labels of its original, and counts once, wherever and whenever it arrives.
const PromotionKey = "pail.labels"

// Promoted returns a test of whether list, the text of a PromotionKey, names one of a resource's keys.
// The text may be that of an array, and a name may have underscores for its punctuation.
func Promoted(list string, keys []string) func(key string) bool {
	named := map[string]bool{} // by the keys and not by the list, whose names nobody has paid for
	for _, key := range keys {
		named[PlainName(key)] = false
	}
	for name := range strings.FieldsFuncSeq(list, func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(`,;[]"'`, r) }) {
		name = PlainName(name)
		if _, present := named[name]; present {
			named[name] = true
		}
	}
	return func(key string) bool { return named[PlainName(key)] }
}

// PlainName returns the label that a key becomes.
func PlainName(name string) string {
	if name != "" && '0' <= name[0] && name[0] <= '9' {
		name = "key_" + name
	}
	return strings.Map(func(r rune) rune {
		if r <= unicode.MaxASCII && (unicode.IsLetter(r) || unicode.IsDigit(r)) {
			return r
		}
		return '_'
	}, name)
}
