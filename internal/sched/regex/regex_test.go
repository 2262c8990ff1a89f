package regex

import (
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/refusal"
)

type generator struct{ *rand.Rand }

func (g generator) pick(choices ...string) string { return choices[g.IntN(len(choices))] }

func (g generator) expr(depth int) string {
	if depth == 0 {
		return g.pick("a", "b", "A", "B", "s", "S", "k", "ſ", "é", "É", "ab", "[Aa]", "[ab]", "[a-bS]", "[^a]", `\n`, `\.`, `\x{FFFD}`,
			".", ".*", ".*", ".+", ".?", ".*?", "", "^", "$", `\b`, `\B`, `\w`, `\s`, "(?i)", "(?m)", "(?-s)", `\Qa.`)
	}
	left := g.expr(g.IntN(depth))
	switch g.IntN(7) {
	case 0, 1:
		return left + g.expr(depth-1)
	case 2, 3:
		return left + "|" + g.expr(depth-1)
	case 4:
		return "(" + left + ")" + g.pick("?", "*", "+", "{2}", "??")
	}
	return g.pick("(", "(?:", "(?i:") + g.expr(depth-1) + ")"
}

func (g generator) text() (text string) {
	for range g.IntN(5) {
		text += g.pick("a", "a", "b", "b", "A", "B", "s", "S", "ſ", "K", "\u212a", "é", "É", "\n", ".", " ", "\xff", "\xfe", "\xc3", "\xa9", "\ufffd")
	}
	return text
}

// eachExpression gives random expressions, each as Go's own package compiles it.
func eachExpression(count int, test func(g generator, expr string, want *regexp.Regexp)) {
	g := generator{rand.New(rand.NewPCG(1, 2))}
	for range count {
		expr := g.expr(g.IntN(6))
		if want, err := regexp.Compile(expr); err == nil {
			test(g, expr, want)
		}
	}
}

func TestAMatcherMeansWhatGosPackageDoes(t *testing.T) {
	spelled := 0
	eachExpression(60_000, func(g generator, expr string, _ *regexp.Regexp) {
		want, err := regexp.Compile(`^(?s:` + expr + `)$`)
		if err != nil {
			want = regexp.MustCompile(`^(?s:` + expr + `\E)$`)
		}
		kind := labels.MatchRegexp + labels.MatchType(g.IntN(2))
		m, err := new(Budget).Matcher(kind, "a", expr)
		require.NoError(t, err, expr)
		if m.program == nil {
			spelled++
		}
		only := m.Only()
		require.Equal(t, only, Only(&labels.Matcher{Type: kind, Value: expr}), expr)
		texts := slices.Clone(only)
		for range 30 {
			texts = append(texts, g.text())
		}
		for _, text := range texts {
			passes := want.MatchString(text) == (kind == labels.MatchRegexp)
			got, err := m.Matches(t.Context(), text)
			if err != nil || got != passes || passes && !m.MayMatch(text) || only != nil && slices.Contains(only, text) != passes {
				t.Fatalf("%v on %q gave %v, %v, and lists %q", m, text, got, err, only)
			}
		}
	})
	assert.Greater(t, spelled, 10_000)
}

func TestASearchMeansWhatGosPackageDoes(t *testing.T) {
	var buffer []byte
	eachExpression(60_000, func(g generator, expr string, want *regexp.Regexp) {
		s, err := new(Budget).Search(expr)
		require.NoError(t, err, expr)
		for range 30 {
			text := g.text()
			got, err := s.In(t.Context(), text, &buffer)
			lacks := func(literal string) bool { return !strings.Contains(text, literal) }
			if err != nil || got != want.MatchString(text) || got && slices.ContainsFunc(s.Required, lacks) {
				t.Fatalf("%q in %q gave %v, %v", expr, text, got, err)
			}
		}
	})
}

func TestQuickAndWatchedMatchesAreThoseOfGosPackage(t *testing.T) {
	eachExpression(20_000, func(g generator, expr string, want *regexp.Regexp) {
		re, err := new(Budget).Compile(expr)
		require.NoError(t, err, expr)
		if g.IntN(2) == 0 {
			later, err := re.later()
			require.NoError(t, err, expr)
			re.steps = maxUnwatched + 1
			later.steps = maxUnwatched + 1
		}
		for range 10 {
			text := g.text() + g.text()
			var all [][]int
			require.NoError(t, re.Each(t.Context(), text, func(places []int) { all = append(all, places) }))
			found, err := re.Match(t.Context(), text)
			if err != nil || found != (all != nil) || !slices.EqualFunc(all, want.FindAllStringSubmatchIndex(text, -1), slices.Equal) {
				t.Fatalf("%q in %q gave %v and %v, %v", expr, text, all, found, err)
			}
		}
	})
}

func TestEveryKindOfMatchStopsWithItsContext(t *testing.T) {
	slow := strings.Repeat("(?:a*){1000}", 40) + "[bc]"
	long := strings.Repeat("a", 1<<20)
	for name, match := range map[string]func(context.Context, *Budget) error{
		"a matcher": func(ctx context.Context, b *Budget) error {
			m, _ := b.Matcher(labels.MatchNotRegexp, "a", slow)
			_, err := m.Matches(ctx, long)
			return err
		},
		"a search": func(ctx context.Context, b *Budget) error {
			s, _ := b.Search(slow)
			_, err := s.In(ctx, long, new([]byte))
			return err
		},
		"groups": func(ctx context.Context, b *Budget) error {
			re, _ := b.Compile(strings.Repeat("(a*)", 300) + "b")
			_, err := re.Find(ctx, long)
			return err
		},
		"a short expression, for each of whose matches all the rest is read": func(ctx context.Context, b *Budget) error {
			re, _ := b.Compile("a*b|a")
			return re.Each(ctx, long[:50_000], func([]int) {})
		},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			defer cancel()
			began := time.Now()
			require.ErrorIs(t, match(ctx, new(Budget)), context.DeadlineExceeded)
			assert.Less(t, time.Since(began), 3*time.Second)
		})
	}
}

func TestWhatWouldTakeMuchMemoryOrTimeIsRefusedFirst(t *testing.T) {
	times := strings.Repeat
	groups := times("(.?)", 15_000)
	compile := func(b *Budget, expr string) error {
		_, err := b.Compile(expr)
		return err
	}
	for name, c := range map[string]struct {
		add    func(*Budget, string) error
		expr   string
		copies int
	}{
		"groups in a matcher":              {(*Budget).Add, groups, 1},
		"groups in label_replace":          {(*Budget).AddWhole, groups, 1},
		"groups":                           {compile, groups, 1},
		"groups for another's threads":     {compile, times("(a)", 500) + times("b{1000}", 17), 1},
		"what is valid only inside others": {(*Budget).AddWhole, "a)(?:" + times(".{1000}", 3000), 1},
		"classes that are slow to print":   {(*Budget).Add, times(`\S`, 100), 100},
		"words that are slow to list":      {(*Budget).Add, "[a-p][a-p]" + times("(a)", 8000), 1},
		"classes that are slow to parse":   {compile, "[" + times("[:", 60_000) + "x]", 1},
		"tables of wide classes":           {(*Budget).Add, `(?:\pL{30}){30}`, 20},
	} {
		t.Run(name, func(t *testing.T) {
			var b Budget
			var err error
			for i := 0; i < c.copies && err == nil; i++ {
				err = c.add(&b, c.expr)
			}
			assert.Equal(t, refusal.OverLimit, refusal.Of(err), "%v", err)
			assert.ErrorContains(t, err, "the limit of")
		})
	}
}

func TestAVariableMayHaveThousandsOfValues(t *testing.T) {
	var values, escaped []string
	for i := range 5000 {
		values = append(values, fmt.Sprintf("pod-%08x.eu-%d", uint32(i)*2654435761, i%7))
		escaped = append(escaped, regexp.QuoteMeta(values[i]))
	}
	list := strings.Join(escaped, "|")
	for _, expr := range []string{list, "(" + list + ")", "^(" + list + ")$", "(?i)(" + list + ")", "(" + list + `)(:\d+)?`, "(" + list + ").*", "(api|web|db)-[a-f]-(" + list + ")|" + escaped[0] + "|" + escaped[4321], "(" + strings.Join(escaped, ")|(") + ")"} {
		require.NoError(t, new(Budget).Add(expr), "%.40s", expr)
		m, err := new(Budget).Matcher(labels.MatchRegexp, "pod", expr)
		require.NoError(t, err, "%.40s", expr)
		s, err := new(Budget).Search(expr)
		require.NoError(t, err, "%.40s", expr)
		for text, want := range map[string]bool{values[0]: true, values[4321]: true, "pod-1": false} {
			matches, _ := m.Matches(t.Context(), text)
			found, _ := s.In(t.Context(), text, new([]byte))
			assert.Equal(t, []bool{want, want}, []bool{matches, found}, "%.40s on %s", expr, text)
		}
	}
	assert.NoError(t, new(Budget).AddWhole("("+list+"):(.*)"))
}

func TestAMatchHoldsNoMoreThanItBorrows(t *testing.T) {
	times := strings.Repeat
	for _, expr := range []string{times("(.?)", 300), times("(.?)", 10) + times("(?:.?){1000}", 50), times(".{1000}", 3)} {
		re, err := new(Budget).Compile(expr + "b")
		require.NoError(t, err)
		text := times("a", 4_000_000/instructionsOf(re)+10)
		runtime.GC() // twice, to empty Go's pools
		runtime.GC()
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err = re.Find(t.Context(), text)
		runtime.ReadMemStats(&after)
		require.NoError(t, err)
		assert.Less(t, int64(after.TotalAlloc-before.TotalAlloc), 2*re.memory, "%.40s", expr)
	}
}

func instructionsOf(re *Regexp) int { return re.steps / (1 + len(re.Names())/16) }
