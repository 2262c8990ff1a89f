package regex

import (
	"cmp"
	"context"
	"io"
	"regexp"
	"regexp/syntax"
	"sync"
	"unicode/utf8"

	"pail/internal/base/refusal"
	"pail/internal/sched"
)

// Work is counted in steps, which are instructions times bytes. One takes 20 ns at most.
const (
	// maxUnwatched is the most steps that a match takes without a look at its context.
	maxUnwatched = 1 << 19
	// maxUnpaid is the most memory that a match holds without borrowing it.
	maxUnpaid = 256 << 10
)

// Regexp is a compiled expression. It is safe for concurrent use.
type Regexp struct {
	program *regexp.Regexp
	steps   int   // for each byte of text
	memory  int64 // that a match may hold
	// later searches from a text's second character on. Its first group is the match.
	later func() (*Regexp, error)
}

// Compile counts and compiles an expression whose groups are wanted.
func (b *Budget) Compile(expr string) (*Regexp, error) {
	tree, err := b.parse(expr, 0)
	if err != nil {
		return nil, err
	}
	re, err := compile(expr, tree)
	if err != nil {
		return nil, err
	}
	re.later = sync.OnceValues(func() (*Regexp, error) { return compileBetween("(?s:.)(", expr, ")", tree) })
	return re, nil
}

// compile is given the tree of expr, or of the part of it that matters for its size.
func compile(expr string, tree *syntax.Regexp) (*Regexp, error) {
	const threadBytes = 72
	if err := CheckGroups(tree); err != nil {
		return nil, err
	}
	program, err := regexp.Compile(expr)
	if err != nil {
		return nil, refusal.Invalid.Errorf("%w", err)
	}
	size := instructions(tree)
	groups := 1 + program.NumSubexp()
	return &Regexp{program: program, steps: stepsForByte(size, groups), memory: int64(size * (threadBytes + placeBytes*groups))}, nil
}

// stepsForByte allows for copying the places of the groups from thread to thread.
func stepsForByte(instructions, groups int) int {
	const groupsInAStep = 16
	return instructions * (1 + groups/groupsInAStep)
}

// compileBetween compiles a valid expression inside some more text.
func compileBetween(before, expr, after string, tree *syntax.Regexp) (*Regexp, error) {
	re, err := compile(before+expr+after, tree)
	if isMalformed(err) { // it may end inside \Q
		return compile(before+expr+`\E`+after, tree)
	}
	return re, err
}

// compileTest compiles an expression whose groups are not wanted. If they are too many it leaves them out of the tree.
func (b *Budget) compileTest(before, expr, after string, tree *syntax.Regexp) (*Regexp, error) {
	if CheckGroups(tree) == nil {
		return compileBetween(before, expr, after, tree)
	}
	if err := b.addNegated(tree); err != nil {
		return nil, err
	}
	walk(tree, func(re *syntax.Regexp) {
		if re.Op == syntax.OpCapture {
			re.Op = syntax.OpConcat
		}
	})
	return compile(before+tree.String()+after, tree)
}

// Names returns the names of the groups, after an empty one for the whole match.
func (re *Regexp) Names() []string { return re.program.SubexpNames() }

// Match reports whether the text has a match.
func (re *Regexp) Match(ctx context.Context, text string) (found bool, err error) {
	if re.isQuick(text) {
		return re.program.MatchString(text), sched.Yield(ctx)
	}
	err = re.watch(ctx, text, func(r io.RuneReader) { found = re.program.MatchReader(r) })
	return found, err
}

// Find returns where the first match and each of its groups begin and end, or nil.
func (re *Regexp) Find(ctx context.Context, text string) (places []int, err error) {
	if re.isQuick(text) {
		return re.program.FindStringSubmatchIndex(text), sched.Yield(ctx)
	}
	err = re.watch(ctx, text, func(r io.RuneReader) { places = re.program.FindReaderSubmatchIndex(r) })
	return places, err
}

// Each calls found with what Find returns for each match. They do not overlap, and
// none is empty and right after another. All of them together may take quadratic time.
func (re *Regexp) Each(ctx context.Context, text string, found func(places []int)) error {
	lastEnd := -1
	for from := 0; from <= len(text); {
		places, err := re.findFrom(ctx, text, from)
		if err != nil || places == nil {
			return err
		}
		if places[1] > lastEnd {
			found(places)
		}
		lastEnd = places[1]
		_, width := utf8.DecodeRuneInString(text[from:])
		from = max(lastEnd, from+max(width, 1))
	}
	return nil
}

// findFrom also shows the search the character before from, which ^ and \b look at.
func (re *Regexp) findFrom(ctx context.Context, text string, from int) ([]int, error) {
	if from == 0 {
		return re.Find(ctx, text)
	}
	later, err := re.later()
	if err != nil {
		return nil, err
	}
	_, width := utf8.DecodeLastRuneInString(text[:from])
	start := from - width
	places, err := later.Find(ctx, text[start:])
	if err != nil || places == nil {
		return nil, err
	}
	places = places[2:]
	for i := range places {
		if places[i] >= 0 {
			places[i] += start
		}
	}
	return places, nil
}

// Expand appends a template in which $1 and ${name} stand for the groups of a match.
func (re *Regexp) Expand(dst []byte, template, text string, places []int) []byte {
	return re.program.ExpandString(dst, template, text, places)
}

func (re *Regexp) isQuick(text string) bool {
	return re.steps*len(text) <= maxUnwatched && re.memory <= maxUnpaid
}

// watch pays for a match, and gives it the text in a way that can be held up or cut short.
func (re *Regexp) watch(ctx context.Context, text string, match func(io.RuneReader)) error {
	if re.memory > maxUnpaid {
		task := sched.TaskOf(ctx)
		if err := task.Borrow(re.memory); err != nil {
			return err
		}
		defer func() { _ = task.Borrow(-re.memory) }() // giving back cannot fail
	}
	r := &watchedText{ctx: ctx, rest: text, steps: re.steps}
	match(r)
	return cmp.Or(r.err, sched.Yield(ctx))
}

// watchedText is a text that ends early if its context does.
type watchedText struct {
	ctx       context.Context
	rest      string
	steps     int // for each character
	unwatched int // steps
	err       error
}

func (t *watchedText) ReadRune() (c rune, width int, err error) {
	t.unwatched += t.steps
	if t.unwatched > maxUnwatched && t.err == nil {
		t.unwatched = 0
		t.err = sched.Yield(t.ctx)
	}
	if t.rest == "" || t.err != nil {
		return 0, 0, io.EOF
	}
	c, width = utf8.DecodeRuneInString(t.rest)
	t.rest = t.rest[width:]
	return c, width, nil
}
