package sched

import (
	"regexp"
	"regexp/syntax"
	"strings"

	"pail/internal/base/refusal"
)

const (
	maxRegexpSize = 200_000
	// classSize is what a class of much of Unicode counts as. It takes kilobytes
	// to hold, or a millisecond to fold.
	classSize        = 500
	instructionBytes = 200
)

var (
	errRegexpSize = refusal.OverLimit.Errorf("the query passes the limit of %d instructions in regular expressions", maxRegexpSize)
	wideClass     = regexp.MustCompile(`\\[pP]|-\\x\{|-[^\x00-\x7f]`)
)

// Regexps counts the instructions of one query's regular expressions, which can
// be a thousand for each few bytes of text. The zero value is ready.
type Regexps struct {
	// Pay, unless nil, is charged for the memory of compiling them.
	Pay  func(bytes int64) error
	size int
}

// Add counts an expression before anything compiles it. One that is malformed is left to the compiler.
func (r *Regexps) Add(expr string) error {
	// Parsing is costly too, so the text is judged first.
	least := len(expr) / 2
	classes := 0
	if strings.ContainsAny(expr, `\[`) {
		classes = len(wideClass.FindAllStringIndex(expr, maxRegexpSize/classSize+1))
	}
	if err := r.add(least + classSize*classes); err != nil {
		return err
	}
	if tree, err := syntax.Parse(expr, syntax.Perl); err == nil {
		return r.add(max(instructions(tree)-least, 0))
	}
	return nil
}

func (r *Regexps) add(size int) error {
	r.size += size
	if r.size > maxRegexpSize {
		return errRegexpSize
	}
	if r.Pay != nil {
		return r.Pay(int64(size) * instructionBytes)
	}
	return nil
}

func instructions(re *syntax.Regexp) int {
	size := 1
	if re.Op == syntax.OpLiteral {
		size = len(re.Rune)
	}
	for _, sub := range re.Sub {
		size += instructions(sub)
	}
	if re.Op == syntax.OpRepeat {
		size *= max(re.Min, re.Max, 1)
	}
	return size
}
