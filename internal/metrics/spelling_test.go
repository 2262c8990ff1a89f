package metrics

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/metrics/query"
)

// speller makes up queries. In its forms, V is a vector, S a scalar, M a selector, G a grouping, and a space any gap.
type speller struct{ *rand.Rand }

var (
	gaps  = []string{" ", " ", " ", "\n", "\t", "\r\n", " # )\n", " # (\" é.b\n", "#'`\r"}
	forms = map[string][]string{
		"M": {"m", "a.b", "é.温", `{"a.b"}`, `m{by!=")"}`, "m{i=~`[1-4]|\\(#`}", `m{ é.x!='\')' , }`, "sum", "by", "a:b.c", "target_info"},
		"G": {"by ( job )", "by ( i , )", "without ( i )", "BY ( )", `by ( "é.x" , by )`, "by ( é.x , sum )", "without ( )"},
		"S": {"2", ".5e1", "0x2", "1m", "time ( ) % 3", "scalar ( V )", "( S )", "- S", "step()", "scalar ( sum ( vector ( 2 ) ) )"},
		"P": {"M", "M", "( P )", "- P", "rate ( M [5m] )", "M offset 1m", "M @ end() * time ( )", "M @ 1799999900.5", "P > S", "S * P", "timestamp ( P )",
			"max_over_time ( ( P ) [3m:1m] )", "count_over_time ( M [ 2m + (1m) ] offset -1m )", "sum_over_time ( M [step()*2+1m] @ start() )", "increase ( M [range()+2m] )"},
		"V": {"sum ( P )", "sum G ( P )", "max ( P ) G", "COUNT G ( P )", "avg ( P ) G", "group ( P )", "min ( topk ( 2 , P ) G )", "count ( bottomk G ( S , P ) )",
			"V + V", "V or V", "( V )", "- V", "S * V", "sum G ( V )", "quantile ( S , P )", "P * on ( job ) group_left ( ) ( sum by ( job ) ( P ) )",
			"( max by ( job , é.x ) ( P ) ) / on ( job ) group_right ( é.x ) ( P )", "max_over_time ( ( V ) [2m:1m] )", "info ( V )", "info ( P )", "absent ( V )"},
	}
)

func (s speller) spell(form string, depth int) string {
	var text strings.Builder
	for _, word := range strings.Split(form, " ") {
		if choices := forms[word]; choices != nil {
			if depth <= 0 {
				choices = choices[:2]
			}
			word = s.spell(choices[s.IntN(len(choices))], depth-1)
		}
		text.WriteString(word)
		if strings.Count(text.String(), "[") == strings.Count(text.String(), "]") {
			text.WriteString(gaps[s.IntN(len(gaps))])
		}
	}
	return text.String()
}

func TestOddlySpelledQueriesAreAnsweredAsByTheEngine(t *testing.T) {
	b := newBench(t, cutsWithin(4, "api"))
	var rows []row
	for _, name := range []string{"m", "a.b", "é.温", "sum", "by", "a:b.c"} {
		for i := range 6 {
			set := labels.FromStrings("__name__", name, "job", "api", "instance", "a", "i", fmt.Sprint(i), "é.x", fmt.Sprint(i%2))
			for step := range int64(12 - i) {
				rows = append(rows, row{labels: set, t: epoch - (step+int64(i/2))*minute + 7, f: float64(1000 - step*int64(i+1))})
			}
		}
	}
	rows = append(rows, row{labels: labels.FromStrings("__name__", "target_info", "job", "api", "instance", "a", "v", "1"), t: epoch - 3*minute, f: 1})
	b.write(rows)
	check := func(text string, steps int64) {
		q := query.Query{Text: text, Start: epoch - steps*minute, End: epoch, Step: min(steps, 1) * minute}
		requireSameAnswer(t, b.rows, clientOf(b.Store, tenant), q)
	}
	for _, input := range []string{"m @ end() + time() * 0", "m @ 1799999900 + time() * 0", "timestamp((m)) % 60"} {
		check("quantile(scalar(max("+input+")) / 1001, m)", 6)
	}
	s := speller{rand.New(rand.NewPCG(1, 1))}
	for range 3000 {
		text := s.spell("V", 4)
		if _, err := query.Parser.ParseExpr(text); err == nil {
			check(text, 6*s.Int64N(2))
		}
	}
}

// An average of histograms makes the query start again without shortcuts.
func TestAQueryThatStartsAgainPicksTheSeriesThatTheEngineDoes(t *testing.T) {
	b := newBench(t, cutsWithin(4, "api"))
	b.write(append(scrape(epoch-minute, 0, 40), row{labels: labels.FromStrings("__name__", "h", "job", "api"), t: epoch, histogram: 1}))
	q := query.Query{Text: "limitk(3, sum by (i) (m)) or avg(h)", Start: epoch - minute, End: epoch, Step: minute}
	requireSameAnswer(t, b.rows, clientOf(b.Store, tenant), q)
}

func TestAtEndInAParameterIsAnsweredAsByTheEngine(t *testing.T) {
	b := newBench(t, cutsWithin(4, "api"))
	for step := range int64(4) {
		b.write([]row{{labels: labels.FromStrings("__name__", "k", "job", "api"), t: epoch - step*minute, f: float64(step + 1)}})
	}
	b.write(scrape(epoch-3*minute, 0, 10))
	for _, text := range []string{"count(topk(scalar(k @ end()), m))", "count(limitk(scalar(sum(k @ start())), m))"} {
		requireSameAnswer(t, b.rows, clientOf(b.Store, tenant), query.Query{Text: text, Start: epoch - 3*minute, End: epoch, Step: minute})
	}
}
