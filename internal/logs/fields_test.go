package logs

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/logs/block"
	"pail/internal/logs/logql"
	"pail/internal/logs/logql/syntax"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
)

// Members of an object, and ways to spoil one. The tame come first.
var (
	jsonMembers = []string{
		`"status":200`, `"status":"500"`, `"ms":12`, `"ms":7.50`, `"user":"ann"`, `"user":"bob"`, `"level":"warn"`, `"pod":"inner"`,
		`"k8s_pod_name":"inner"`, `"ms":1e3`, `"ms":-0`, `"ms":"NaN"`, `"ms":"slow"`, `"status":""`, `"status":null`, `"status":[1,2]`, `"status":true`,
		`"user":"\u0061nn"`, `"user":"a\"b\\"`, `"user":"\ud83d"`, `"user":"\q"`, `"us\u0065r":"eve"`, `" user ":"joe"`, ` "user" : "sue" `,
		`"http":{"status":404,"user":{}}`, `"http.status":403`, `"http_status":402`, `"status_extracted":"418"`, `"detected_level":"odd"`,
		`"__error__":"mine"`, `"__error__":""`, `"__error_details__":"x"`, `"":1`, `"1st":1`, `"é":"é"`, `"ms":1-2`, `"status"`, `status:1`,
	}
	jsonSpoilers = []string{"%s", " %s", "\ufeff%s", "%s trailing", "[%s]", "plain %s", "{%s", "%.20s"}
)

func drawJSON(random *rand.Rand, wildness, serial int) string {
	const tame = 8
	members := []string{fmt.Sprintf(`"id":"%032x"`, serial), fmt.Sprintf(`"n":%d`, serial)}
	for range random.IntN(6) {
		members = append(members, jsonMembers[random.IntN(tame)])
	}
	spoiler := "%s"
	if serial%50 == 7 {
		spoiler = "at %s"
	}
	if random.IntN(100) < wildness {
		members = append(members, jsonMembers[random.IntN(len(jsonMembers))], jsonMembers[random.IntN(len(jsonMembers))])
		switch random.IntN(12) {
		case 0, 1, 2:
			spoiler = jsonSpoilers[random.IntN(len(jsonSpoilers))]
		case 4: // long names, from a short line
			members = append(members, fmt.Sprintf(`"%s":{%s"z":1}`, strings.Repeat("n", 900), strings.Repeat(`"a":1,`, 150)))
		case 3:
			for i := range random.IntN(300) {
				members = append(members, fmt.Sprintf(`"k%d":1`, i))
			}
		}
	}
	random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	return fmt.Sprintf(spoiler, "{"+strings.Join(members, ",")+"}")
}

func drawJSONRows(random *rand.Rand) string {
	pick := func(from ...string) string { return from[random.IntN(len(from))] }
	return pick(`{service_name=~".+"}`, `{service_name="s"}`, `{service_name=~".+", k8s_pod_name="p"}`) +
		pick("", "", "", ` |= "ann"`, ` |= "}{"`, ` != "200"`, ` |~ "(?i)BOB|500"`, ` | status=""`) + " | json" +
		pick("", "", ` | status="500"`, ` | status >= 300`, ` | user="ann" or ms < 10`, ` | level="warn"`, ` |= "ms"`, ` | drop user`, ` | keep status, ms`, ` | k7="1"`) +
		pick("", "", ` | ms > 10`, ` | user=~"a.*" and n > 20`, ` | user != "bob"`, ` | level=""`, ` | pod != "inner"`, ` | k8s_pod_name != "inner"`, ` | status_extracted != ""`)
}

func drawJSONQuery(random *rand.Rand) string {
	pick := func(from ...string) string { return from[random.IntN(len(from))] }
	rows := drawJSONRows(random)
	by := pick("status", "status", "user", "level", "pod", "http_status", "status, user", "service_name", "k8s_pod_name", "id", "n", "detected_level", "status_extracted", "_1st")
	sound := pick(` | __error__=""`, ` | __error__=""`, ` | drop __error__`, "")
	switch random.IntN(6) {
	case 0:
		return fmt.Sprintf("sum by (%s, __error__) (count_over_time(%s [20s]))", by, rows)
	case 1:
		return fmt.Sprintf("sum by (%s) (bytes_over_time(%s%s [10s]))", by, rows, sound)
	case 2:
		fold := pick("quantile_over_time(0.9, ", "max_over_time(", "avg_over_time(", "last_over_time(")
		return fmt.Sprintf(`%s%s | unwrap ms%s [30s]) by (%s)`, fold, rows, pick("", ` | __error__=""`), by)
	case 3:
		return fmt.Sprintf("topk(3, sum by (%s) (count_over_time(%s%s [15s])))", by, rows, sound)
	}
	return fmt.Sprintf("sum by (%s) (count_over_time(%s%s [10s]))", by, rows, sound)
}

// answer leaves out which line failed a query.
func (s *queried) answer(query string) string {
	matrix, err := s.reader().Range(s.t.Context(), s.parse(query), logql.Steps{Start: epoch + 10e9, End: epoch + 90e9, Step: 10e9})
	if err != nil {
		require.ErrorContains(s.t, err, "pipeline error", query)
		return "pipeline error"
	}
	return matrix.String()
}

func (s *queried) found(query string, search logql.Search) []logql.Entry {
	entries, err := s.reader().Entries(s.t.Context(), s.parse(query).(*syntax.LogQuery), search)
	require.NoError(s.t, err, query)
	return entries
}

// The tail parses every line.
func TestStoredFieldsGiveTheAnswersOfParsing(t *testing.T) {
	for seed := range 3 * *sizeSeeds {
		random := rand.New(rand.NewPCG(seed, 36))
		drawn := drawnSignal{sizes: block.Sizes{Rows: 4 << random.IntN(8), SectionBytes: 512 << random.IntN(10)}}
		deletion := signal.Deletion{Tenant: "t", Kind: signal.Logs, Keys: keys.All, Selectors: []string{`{service_name="s"} | json | user="bob"`}, End: epoch + 50e9}
		if random.IntN(4) == 0 {
			drawn.deleted = []signal.Hidden{{Deletion: deletion, InBlocks: true}}
		}
		stored, plain := newQueried(t), newQueried(t)
		stored.Store = signaltest.New(drawn, keys.Cuts{signaltest.Hasher.Service("t", "s").Lo + 1<<31}[:random.IntN(2)])
		plain.Store = signaltest.New(drawn, nil)
		stored.Upgrade()
		plain.Upgrade()
		wildness := []int{0, 2, 40}[random.IntN(3)]
		var pushes [][]line
		for step := range 8 {
			var push []line
			stream, from := service([]string{"s", "a"}[random.IntN(2)]), epoch+1+random.Int64N(70e9)
			maps.Copy(stream, []map[string]string{nil, nil, {"pod": "outer"}, {"k8s_pod_name": "p"}, {"k8s_pod_name": "q"}}[random.IntN(5)])
			for i := range 1 + random.IntN(200) {
				l := line{stream, map[string]string{}, from + random.Int64N(20e9) | 1, drawJSON(random, wildness, 1000*step+i)}
				if random.IntN(20) == 0 {
					l.metadata[[]string{"status", "level", "other"}[random.IntN(3)]] = "301"
				}
				push = append(push, l)
			}
			pushes = append(pushes, push)
			for _, sent := range [][]line{push, pushes[random.IntN(len(pushes))]}[:1+random.IntN(4)/3] {
				plain.push("", sent...)
				stored.push("", sent...)
				stored.flush()
			}
			if random.IntN(4) > 0 {
				stored.merge()
			}
			for range 10 {
				query := drawJSONQuery(random)
				require.Equal(t, plain.answer(query), stored.answer(query), "seed %d: %s", seed, query)
			}
			for range 4 {
				query, search := drawJSONRows(random), logql.Search{Start: epoch, End: epoch + 90e9, Limit: 1 + random.IntN(200), Backward: random.IntN(2) == 0}
				require.Equal(t, plain.found(query, search), stored.found(query, search), "seed %d: %s", seed, query)
			}
		}
	}
}

func TestAQueryOfFieldsReadsNoLines(t *testing.T) {
	// The second size has the merge copy its row groups.
	for _, rows := range []int{1 << 14, 2000} {
		s, random := newQueried(t), rand.New(rand.NewPCG(1, 2))
		s.Store = signaltest.New(drawnSignal{sizes: block.Sizes{Rows: rows, SectionBytes: 1 << 20}}, nil)
		s.Upgrade()
		for push := range int64(20) {
			var lines []line
			for i := range int64(2000) {
				text := fmt.Sprintf(`{"status":%d,"id":"%016x%016x"}`, 200+300*(i%2), random.Uint64(), random.Uint64())
				if i%100 == 0 {
					text = "a stack trace"
				}
				lines = append(lines, line{service("a"), map[string]string{}, epoch + 1 + push*4e9 + i*1e6, text})
			}
			s.push("", lines...)
			s.flush()
		}
		s.merge()
		answer := s.answer(`sum by (status) (count_over_time({service_name="a"} | json | status="500" [100s]))`)
		require.Contains(t, answer, fmt.Sprintf("\n20000 @[%d]", (epoch+90e9)/1e6))
		var read, size int64
		for _, b := range s.Blocks() {
			read += b.(*signaltest.Block).BytesRead.Load()
			size += b.Size()
		}
		require.Less(t, read, size/2)
	}
}
