package pipeline

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/refusal"
	"pail/internal/logs/logql/syntax"
)

func compile(t *testing.T, stages string) *Pipeline {
	q, err := syntax.ParseLogQuery("{}" + stages)
	require.NoError(t, err, "%.200s", stages)
	p, err := Compile(q.Stages)
	require.NoError(t, err, "%.200s", stages)
	return p
}

func run(ctx context.Context, p *Pipeline, line string, metadata ...Pair) (r *Row, kept bool) {
	r = new(Row)
	r.Begin(ctx, labels.EmptyLabels(), nil)
	r.Reset(1_700_000_000e9, []byte(line), metadata)
	return r, p.Run(r)
}

func list(count int, format, separator string) string {
	items := make([]string, count)
	for i := range items {
		items[i] = strings.ReplaceAll(format, "#", fmt.Sprint(i))
	}
	return strings.Join(items, separator)
}

func manyPairs(count int) (pairs []Pair) {
	for i := range count {
		pairs = append(pairs, pairOf(fmt.Sprint("m", i), "v"))
	}
	return pairs
}

func randomJSON(random *rand.Rand, depth int) string {
	var items []string
	switch kind := random.IntN(3); {
	case depth == 0 || kind == 0:
		scalars := []string{"null", "true", "12", "-1.5e3", `""`, `"a"`, `"[1,{\"a\":2}]"`, `"\\"`, `"\u00e9\n"`, `"],"`}
		return scalars[random.IntN(len(scalars))]
	case kind == 1:
		for range random.IntN(4) {
			items = append(items, randomJSON(random, depth-1))
		}
		return "[ " + strings.Join(items, " ,") + "]"
	}
	keys := []string{`"a"`, `"\u0062"`, `"[0]"`, `"c"`}
	for _, i := range random.Perm(len(keys))[:random.IntN(len(keys)+1)] {
		items = append(items, keys[i]+" : "+randomJSON(random, depth-1))
	}
	return "{" + strings.Join(items, ",\n") + " }"
}

func TestAJSONPathFindsWhatGosDecoderDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	found := 0
	for range 50_000 {
		line := randomJSON(random, 4)
		value := json.RawMessage(line)
		path := ""
		for range 1 + random.IntN(3) {
			var object map[string]json.RawMessage
			var array []json.RawMessage
			_ = json.Unmarshal(value, &object) // a value of another kind leaves it empty
			_ = json.Unmarshal(value, &array)
			if i := random.IntN(3); random.IntN(2) == 0 {
				path += fmt.Sprintf("[%d]", i)
				value = append(array, nil, nil, nil)[i]
			} else {
				path += []string{".a", ".b", `["[0]"]`}[i]
				value = object[[]string{"a", "b", "[0]"}[i]]
			}
		}
		var want string
		if json.Unmarshal(value, &want) != nil {
			want = string(value)
		}
		if want != "" {
			found++
		}
		r, _ := run(t.Context(), compile(t, "| json x=`"+path+"`"), line)
		require.Equal(t, want, r.Get("x"), "%s in %s", path, line)
		require.Equal(t, !opensWith(line, "{["), r.Failed(), "%s in %s", path, line)
	}
	assert.Greater(t, found, 2000)
}

func TestAJSONPathFindsAValueBeforeTheCutOfALine(t *testing.T) {
	r, _ := run(t.Context(), compile(t, `| json x="a.b[1]", y="c"`), `{"a":{"b":[1,2,3],"d":"cut sh`)
	assert.Equal(t, []Label{{"x", "2", Parsed}}, r.Labels())
}

func TestAnIPv6AddressIsFoundAmongPunctuation(t *testing.T) {
	p := compile(t, `|= ip("2001:db8::1")`)
	for _, before := range []string{"", " ", "[", "=", ":", "peer:", "source:", "ip6:", "a: ", "added:", "peer.added:", "source.", "failed...", "host.db:", "node1.db:", "web.01:"} {
		for _, after := range []string{"", ".", "]:80", ":", ": 11", ":failed", ":54321", ".443", "%eth0", "/64", ":added", "...done", ".Failed", ":db.host"} {
			for _, address := range []string{"2001:db8::1", "2001:DB8:0:0:0:0:0:1"} {
				_, kept := run(t.Context(), p, before+address+after)
				assert.True(t, kept, before+address+after)
			}
		}
	}
	for _, line := range []string{"2001:db8::1:2", "1:2001:db8::1", "2001:db8::1a", "2001:db8::11: bye", "to fe80:2001:db8::1"} {
		_, kept := run(t.Context(), p, line)
		assert.False(t, kept, line)
	}
}

// The tail gives only the metadata that a pipeline reads, and a block may give more.
func TestMetadataThatNoStageReadsDoesNotFailAParser(t *testing.T) {
	for _, stored := range []int{0, 999, 2000} {
		r, _ := run(t.Context(), compile(t, "| logfmt"), list(1000, "k#=1", " "), manyPairs(stored)...)
		assert.False(t, r.Failed(), stored)
		r, _ = run(t.Context(), compile(t, "| logfmt"), list(1001, "k#=1", " "), manyPairs(stored)...)
		assert.True(t, r.Failed(), stored)
	}
}

func TestMeteringLeavesWhatTemplatesMean(t *testing.T) {
	for text, want := range map[string]string{
		`{{__timestamp__.Format .layout}} {{.layout | (__timestamp__.AddDate 1 0 0).Format}} {{__timestamp__.Unix}}`: "2023 2024 1700000000",
		`{{$t := __timestamp__}}{{$t.Before now}} {{now.After $t}} {{$t.Location}} {{$t.Month}}`:                     "true true UTC November",
		`{{eq .layout .absent}} {{eq .absent .other}} {{.layout | lt __line__}} {{eq (len .layout) (len "abcd")}}`:   "false true false true",
		`{{$m := fromJson "{\"2006\":[1,2]}"}}{{index $m .layout (int 1)}} {{eq $m.a $m.b}} {{index $m __line__}}`:   "2 true <no value>",
		`{{regexReplaceAll "(a)|$" __line__ "<$1>"}} {{regexReplaceAllLiteral "a" __line__ "$1"}}`:                   "b<a>n<a>n<a> b$1n$1n$1",
	} {
		r, _ := run(t.Context(), compile(t, "| line_format `"+text+"`"), "banana", pairOf("layout", "2006"))
		assert.Equal(t, want, r.Line, "%s: %s", text, r.Get(DetailsLabel))
	}
}

func TestOrdinaryStagesTakeALongLine(t *testing.T) {
	line := `{"msg":"` + strings.Repeat(`some words\n and 12 more `, 40_000) + `","level":"error"}`
	for stages, want := range map[string]string{
		`|~ "(?i)level.{0,5}(warn|error)" | regexp "\"level\":\"(?P<x>\\w+)\"}$"`:  "error",
		`| json | json m="msg" | msg=~"(some.*)+ more " | label_format x=level`:    "error",
		"| label_format x=`{{count \"[0-9]+\" __line__}}`":                         "40000",
		"| label_format x=`{{regexReplaceAll \"[a-z]+\" __line__ \"\" | len}}`":    fmt.Sprint(len(regexp.MustCompile("[a-z]+").ReplaceAllString(line, ""))),
		"| label_format x=`{{(fromJson __line__).level | upper | trimAll \" \"}}`": "ERROR",
	} {
		r, kept := run(t.Context(), compile(t, stages), line)
		require.NoError(t, r.Err(), stages)
		assert.True(t, kept, stages)
		assert.Equal(t, want, r.Get("x"), stages)
	}
}

func format(text string) string { return "| line_format `" + text + "`" }

// Without its bound, each of these takes many seconds or gigabytes for one row.
func TestNoPipelineTakesLongOrMuchForOneRow(t *testing.T) {
	times := strings.Repeat
	long := times("a", 4<<20)
	const twoLong = `{{$a := repeat 1500000 "x"}}{{$b := repeat 1500000 "x"}}`
	for name, c := range map[string]struct {
		line, stages string
		pairs        int
	}{
		"terms":               {long, "|= " + list(20_000, `"ab"`, "or"), 0},
		"addresses":           {times("1.1.1.1 ", 500_000), "|= " + list(5000, `ip("2.2.2.2")`, "or "), 0},
		"tests":               {"", "| " + list(15_000, `x="1"`, "or "), 200_000},
		"numbers":             {"a=" + times("0", 4<<20), "| logfmt | " + list(25_000, "a<1", " "), 0},
		"drops":               {"", "| drop " + list(15_000, "n#", ","), 200_000},
		"renames":             {"", "| label_format " + list(8000, "n#=o#", ","), 200_000},
		"logfmt's keys":       {times("a=1 ", 1<<20), "| logfmt", 200_000},
		"logfmt's fields":     {times("a=1 ", 1<<20), "| logfmt " + list(15_000, "n#", ","), 0},
		"json's keys":         {"{" + times(`"a":1,`, 500_000) + `"a":1}`, "| json", 200_000},
		"a name that clashes": {times("a=1 ", 1<<20), `| logfmt m0="a"`, 200_000},
		"comparisons":         {"", format(twoLong + times("{{if and"+times(" (eq $a $b)", 100)+"}}{{end}}", 100)), 0},
		"keys":                {"", format(twoLong + "{{range 9}}" + times("{{index $ $a}}", 8000) + "{{end}}"), 100},
		"loops over labels":   {"", format(times("{{range .}}{{break}}{{end}}", 4000)), 200_000},
		"trim":                {"", format(`{{trimAll (print (repeat 1000000 "x") "é") (repeat 500000 "é")}}`), 0},
		"a piped layout":      {"", format(`{{$t := toDate "2" "22"}}{{$a := "2"}}{{range 40}}{{$a = $a | $t.Format}}{{end}}`), 0},
		"appended layouts":    {"", format(`{{$a := now.MarshalText}}{{$l := repeat 100000 "2"}}{{range 20000}}{{$a = now.AppendFormat $a $l}}{{end}}`), 0},
		"a long zone":         {"", format(`{{(toDate "MST" (print "GMT+" (repeat 100000 "0") "1")).Format (repeat 100000 "MST")}}`), 0},
		"padded times":        {"", format(`{{printf "%999999d%[1]999999d" (toDateInZone "2" "Europe/London" "22").Location}}`), 0},
		"all the labels":      {"a=" + long, "| logfmt " + list(900, `l#="a"`, ",") + format("{{.}}"), 0},
		"decoded JSON":        {"", format(`{{$a := fromJson (print "[" (repeat 300000 "{\"\":0},") "0]")}}`), 0},
	} {
		t.Run(name, func(t *testing.T) {
			p := compile(t, c.stages)
			pairs := manyPairs(c.pairs)
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			defer cancel()
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			began := time.Now()
			r, _ := run(ctx, p, c.line, pairs...)
			assert.Less(t, time.Since(began), 3*time.Second)
			runtime.ReadMemStats(&after)
			assert.Less(t, (after.TotalAlloc-before.TotalAlloc)>>20, uint64(200), "MiB")
			if err := r.Err(); err != nil && ctx.Err() == nil {
				assert.Equal(t, refusal.OverLimit, refusal.Of(err), err)
			}
		})
	}
}
