// Package regex compiles and matches the regular expressions of clients, in PromQL and LogQL alike.
//
// An expression is counted in a Budget, and paid for, before anything compiles it. A match means
// what it does in Go's own package. However long it takes, it gives way to other work every few
// milliseconds, and stops when its context ends. So never match while holding a lock that others need.
package regex

import (
	"context"
	"errors"
	"math"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"unicode/utf8"

	"pail/internal/base/refusal"
	"pail/internal/sched"
)

const (
	maxInstructions  = 200_000
	instructionBytes = 200
	// classSize is what a class of much of Unicode counts as. It takes kilobytes
	// to hold, or a millisecond to fold.
	classSize = 500
	// maxNegated bounds the classes such as [^a] and \S in expressions that are printed. Each takes 2 ms.
	maxNegated = 250
	// maxPlaces bounds a match's threads times its groups. A place takes placeBytes.
	maxPlaces  = 2 << 20
	placeBytes = 16
)

var (
	errSize    = refusal.OverLimit.Errorf("the query passes the limit of %d instructions in regular expressions", maxInstructions)
	errNegated = refusal.OverLimit.Errorf(`the query passes the limit of %d classes such as [^a] or \S in regular expressions`, maxNegated)
	wideClass  = regexp.MustCompile(`\\[pP]|-\\x\{|-\\[3-7][0-7]{2}|-[^\x00-\x7f]`)
)

// Budget counts the instructions of one query's regular expressions, which can
// be a thousand for each few bytes of text. The zero value is ready.
type Budget struct {
	// Pay, unless nil, is charged for the memory of compiling them.
	Pay func(bytes int64) error

	size, negated, copied int
}

// OfTask returns a Budget that the context's task pays for until it ends. Much of what compiling
// takes is garbage at once, so no one expression asks for so much that a small node must refuse it.
func OfTask(ctx context.Context) *Budget {
	return &Budget{Pay: func(bytes int64) error {
		return sched.TaskOf(ctx).Borrow(min(bytes, sched.From(ctx).TaskBytes()/2))
	}}
}

// Bytes returns what Pay is charged for all that has been counted.
func (b *Budget) Bytes() int64 { return int64(b.size) * instructionBytes }

// counted returns a Budget without a limit, for what has been counted before.
func counted() *Budget { return &Budget{size: math.MinInt / 2, negated: math.MinInt / 2} }

// Add counts a matcher's expression before Prometheus's parser compiles it, and tries it on
// the empty text. One that is malformed is left to that parser.
func (b *Budget) Add(expr string) error {
	if isPlainList(expr) {
		return b.add(len(expr) / 2)
	}
	tree, err := b.parse(expr, syntax.DotNL)
	if isMalformed(err) {
		return nil
	}
	if err != nil {
		return err
	}
	if mayBeEmpty(tree) {
		if err := CheckGroups(tree); err != nil {
			return err
		}
	}
	if err := b.addListing(tree); err != nil {
		return err
	}
	return b.addNegated(tree)
}

// parse counts an expression, and refuses one that is malformed.
func (b *Budget) parse(expr string, flags syntax.Flags) (*syntax.Regexp, error) {
	// Parsing is costly too, so the text is judged first.
	least := len(expr) / 2
	classes := 0
	if strings.ContainsAny(expr, `\[`) {
		classes = len(wideClass.FindAllStringIndex(expr, maxInstructions/classSize+1))
	}
	if err := b.add(least + classSize*classes + searchSize(expr)); err != nil {
		return nil, err
	}
	tree, err := syntax.Parse(expr, syntax.Perl|flags)
	if err != nil {
		return nil, refusal.Invalid.Errorf("%w", err)
	}
	size := instructions(tree)
	return tree, b.add(max(size-least, 0) + tableBytes(tree, size)/instructionBytes)
}

// searchSize counts the parser's searches for the end of a class such as [:alpha:]. One that finds none reads all the rest.
func searchSize(expr string) int {
	const bytesAnInstruction = 10_000
	rest := expr[max(strings.LastIndex(expr, ":]"), 0):]
	return strings.Count(rest, "[:") * len(rest) / bytesAnInstruction
}

func isMalformed(err error) bool {
	_, ok := errors.AsType[*syntax.Error](err)
	return ok
}

func (b *Budget) add(size int) error {
	b.size += size
	if b.size > maxInstructions {
		return errSize
	}
	if b.Pay != nil && size > 0 {
		return b.Pay(int64(size) * instructionBytes)
	}
	return nil
}

// addNegated counts an expression that is about to be printed, for which the
// printer looks at the other case of every character in each class.
func (b *Budget) addNegated(tree *syntax.Regexp) error {
	const manyCharacters = 10_000
	walk(tree, func(re *syntax.Regexp) {
		if re.Op == syntax.OpCharClass && characters(re) > manyCharacters {
			b.negated++
		}
	})
	if b.negated > maxNegated {
		return errNegated
	}
	return nil
}

// CheckGroups bounds what a match holds: a thread for each instruction, with a place for each group.
// Go keeps the threads for the next expression of a like size, so the most that any of those has is what counts.
func CheckGroups(tree *syntax.Regexp) error {
	size := instructions(tree)
	threads := maxInstructions
	for _, class := range []int{16384, 2048} {
		if size*3/2+8 <= class { // the size is an estimate
			threads = class
		}
	}
	if limit := maxPlaces / threads; tree.MaxCap() > limit {
		return refusal.OverLimit.Errorf("a regular expression of %d instructions passes the limit of %d groups for its size: write (?:a) for (a) where it need not capture", size, limit)
	}
	return nil
}

func walk(re *syntax.Regexp, visit func(*syntax.Regexp)) {
	visit(re)
	for _, sub := range re.Sub {
		walk(sub, visit)
	}
}

// instructions returns about how many an expression compiles to.
func instructions(re *syntax.Regexp) int {
	size := 1
	switch re.Op {
	case syntax.OpLiteral:
		size = len(re.Rune)
	case syntax.OpCapture:
		size = 2
	case syntax.OpAlternate:
		size = len(re.Sub) - 1
	}
	for _, sub := range re.Sub {
		size += instructions(sub)
	}
	if re.Op == syntax.OpRepeat {
		size *= max(re.Min, re.Max, 1)
	}
	return size
}

// tableBytes bounds the tables that Go makes for a short program, in which each instruction lists
// every character that may come next. Those of ASCII are few enough to leave out.
func tableBytes(tree *syntax.Regexp, size int) int {
	const shortProgram, overestimate, entryBytes = 1000, 4, 6
	if size > overestimate*shortProgram {
		return 0
	}
	entries := 0
	seen := map[string]bool{}
	walk(tree, func(re *syntax.Regexp) {
		switch {
		case re.Op == syntax.OpLiteral && re.Rune[0] >= utf8.RuneSelf:
			entries += 2
		case re.Op == syntax.OpCharClass && len(re.Rune) > 1 && re.Rune[len(re.Rune)-2] >= utf8.RuneSelf && !seen[string(re.Rune)]:
			seen[string(re.Rune)] = true
			entries += len(re.Rune)
		}
	})
	return min(size, shortProgram) * entries * entryBytes
}

// mayBeEmpty reports whether an expression can match without reading a character.
func mayBeEmpty(re *syntax.Regexp) bool {
	switch re.Op {
	case syntax.OpLiteral, syntax.OpCharClass, syntax.OpAnyChar, syntax.OpAnyCharNotNL:
		return false
	case syntax.OpRepeat:
		return re.Min == 0 || mayBeEmpty(re.Sub[0])
	case syntax.OpCapture, syntax.OpPlus:
		return mayBeEmpty(re.Sub[0])
	case syntax.OpConcat:
		return !slices.ContainsFunc(re.Sub, func(sub *syntax.Regexp) bool { return !mayBeEmpty(sub) })
	case syntax.OpAlternate:
		return slices.ContainsFunc(re.Sub, mayBeEmpty)
	}
	return true
}
