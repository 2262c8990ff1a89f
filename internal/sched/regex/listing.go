package regex

import (
	"regexp/syntax"

	"pail/internal/base/refusal"
)

// Prometheus's parser tries to list what a matcher, and then each part of it, can match. It
// builds each word a piece at a time, and gives up when they are more than maxListed.

const (
	// maxCopied bounds the bytes that it copies for one query.
	maxCopied = 1 << 29
	// wordBytes is what a word takes besides its text.
	wordBytes = 32
)

var errCopied = refusal.OverLimit.Errorf("the query passes the limit of %d MiB of work to prepare its regular expressions: join their pieces", maxCopied>>20)

// words is how many have been listed so far, and the length of the longest.
type words struct{ count, length int }

var emptyWord = words{count: 1}

// addListing counts that work, and the memory of the list.
func (b *Budget) addListing(tree *syntax.Regexp) error {
	listed := b.extend(emptyWord, tree, 1)
	if b.copied > maxCopied {
		return errCopied
	}
	return b.add((listed.count - 1) * (wordBytes + listed.length) / instructionBytes)
}

// extend returns what some words become when re follows them. Where the parser would give up, it begins again.
func (b *Budget) extend(w words, re *syntax.Regexp, depth int) words {
	switch re.Op {
	case syntax.OpEmptyMatch:
	case syntax.OpLiteral:
		w.length += len(re.Rune)
	case syntax.OpCharClass:
		w.count *= characters(re)
		w.length++
	case syntax.OpCapture, syntax.OpConcat:
		for _, sub := range re.Sub {
			w = b.extend(w, sub, depth+1)
		}
		return w
	case syntax.OpAlternate:
		var all words
		for _, sub := range re.Sub {
			one := b.extend(w, sub, depth+1)
			all = words{all.count + one.count, max(all.length, one.length)}
		}
		w = all
	default:
		return emptyWord
	}
	if w.count > maxListed {
		return emptyWord
	}
	b.copied += w.count * (2*wordBytes + w.length*depth)
	return w
}

// characters returns how many a class has.
func characters(class *syntax.Regexp) (n int) {
	for i := 0; i < len(class.Rune); i += 2 {
		n += int(class.Rune[i+1]-class.Rune[i]) + 1
	}
	return n
}
