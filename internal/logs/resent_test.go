package logs

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/logs/logql"
	"pail/internal/logs/logql/syntax"
	"pail/internal/signal/signaltest"
)

// queried is a store that is asked in LogQL, and whose service "s" lies in two shards.
type queried struct {
	*signaltest.Store
	t       *testing.T
	arrival time.Time
}

func newQueried(t *testing.T) *queried {
	cuts := keys.Cuts{signaltest.Hasher.Service("t", "s").Lo + 1<<31}
	s := &queried{Store: signaltest.New(New(), cuts), t: t, arrival: time.Unix(0, epoch)}
	s.Upgrade()
	return s
}

func (s *queried) push(key string, lines ...line) {
	s.arrival = s.arrival.Add(time.Millisecond)
	src := sourceOf("t", key, nil)
	src.Arrival = s.arrival
	w, err := DecodeLokiJSON(src, pushJSON(s.t, lines...))
	require.NoError(s.t, err)
	_, err = s.Commit(w)
	require.NoError(s.t, err)
}

// age sometimes flushes, and sometimes merges.
func (s *queried) age(random *rand.Rand) {
	switch random.IntN(6) {
	case 0, 1:
		s.flush()
	case 2:
		s.merge()
	}
}

func (s *queried) flush() {
	require.NoError(s.t, s.Flush(s.t.Context()))
	s.Trim()
}

func (s *queried) merge() {
	require.NoError(s.t, s.Merge(s.t.Context(), func(string) int64 { return math.MinInt64 }))
}

func (s *queried) reader() logql.Reader {
	return logql.Reader{Scanner: s.Scanner("t"), Hasher: signaltest.Hasher, Tenant: "t"}
}

func (s *queried) parse(query string) syntax.Expr {
	e, err := logql.Parse(query)
	require.NoError(s.t, err)
	return e
}

func textsOf(entries []logql.Entry) (texts []string) {
	for _, e := range entries {
		texts = append(texts, e.Line)
	}
	return texts
}

func (s *queried) search(query string) []string {
	entries, err := s.reader().Entries(s.t.Context(), s.parse(query).(*syntax.LogQuery), logql.Search{End: math.MaxInt64, Limit: logql.MaxEntries})
	require.NoError(s.t, err)
	return textsOf(entries)
}

func (s *queried) count(query string) (n int) {
	vector, err := s.reader().Instant(s.t.Context(), s.parse("sum(count_over_time("+query+" [2h]))"), epoch+int64(time.Hour))
	require.NoError(s.t, err)
	for _, sample := range vector {
		n += int(sample.F)
	}
	return n
}

func (s *queried) poll(f *logql.Follower) (texts []string) {
	for more := true; more; more = f.Behind() {
		entries, err := f.Poll(s.t.Context(), func(ctx context.Context, run func(context.Context, logql.Reader) error) error {
			return run(ctx, s.reader())
		}, epoch)
		require.NoError(s.t, err)
		texts = append(texts, textsOf(entries)...)
	}
	return texts
}

const ofS = `{service_name="s"}`

// A shipper goes through a file in batches, and often goes back. Many lines share a time, as those of a stack trace do.
func TestHazard46LinesThatAShipperSendsAgainCountOnce(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 46))
		var file []line
		var texts []string
		for at := epoch + 1; len(file) < 80; at += []int64{0, 0, 7, 9e9}[random.IntN(4)] {
			texts = append(texts, fmt.Sprint([]string{"ERROR odd ", "even "}[random.IntN(2)], len(file)*7919%80))
			file = append(file, line{map[string]string{"service_name": "s", "k8s_pod_name": "p"}, map[string]string{"n": fmt.Sprint(len(file) % 3)}, at, texts[len(file)]})
		}
		s := newQueried(t)
		follower := logql.Follow(s.parse(ofS).(*syntax.LogQuery), 0, 100)
		followed := s.poll(follower)
		for from, sent := 0, 0; sent < len(file); {
			end := min(from+1+random.IntN(12), len(file))
			for range 1 + random.IntN(5)/4 {
				s.push("", file[from:end]...)
				s.age(random)
			}
			from, sent = end, max(sent, end)
			if random.IntN(3) == 0 {
				from = max(from-random.IntN(20), 0)
			}
			odd := slices.DeleteFunc(slices.Clone(texts[:sent]), func(text string) bool { return !strings.Contains(text, "odd") })
			for range 2 { // the second time from memos
				require.ElementsMatch(t, texts[:sent], s.search(ofS), "seed %d", seed)
				require.ElementsMatch(t, odd, s.search(ofS+` |= "odd"`), "seed %d", seed)
				require.Equal(t, []int{sent, len(odd), len(odd)}, []int{s.count(ofS), s.count(ofS + ` |= "odd"`), s.count(ofS + ` | detected_level="error"`)}, "seed %d", seed)
			}
			if random.IntN(3) == 0 || sent == len(file) {
				followed = append(followed, s.poll(follower)...)
				require.ElementsMatch(t, texts[:sent], followed, "seed %d", seed)
			}
		}
	}
}

func TestLinesThatMayBeRealRepeatsAreKept(t *testing.T) {
	fine, coarse := line{service("s"), nil, epoch + 1, "x"}, line{service("s"), nil, epoch + 1e6, "x"}
	other := func(n int64) line { return line{service("s"), nil, epoch + 100 + n, "other"} }
	type push struct {
		key   string
		lines []line
	}
	for name, c := range map[string]struct {
		pushes []push
		want   int
	}{
		"in one write":       {[]push{{"", []line{fine, fine}}, {"", []line{fine, fine, fine}}, {"", []line{fine}}}, 3},
		"in several groups":  {[]push{{"", slices.Repeat([]line{fine}, 2100)}, {"", slices.Repeat([]line{fine}, 2090)}}, 2100},
		"whole milliseconds": {[]push{{"", []line{coarse, other(1)}}, {"", []line{coarse, other(2)}}, {"", []line{coarse, other(2)}}}, 2},
		"with keys":          {[]push{{"a", []line{fine}}, {"b", []line{fine}}, {"", []line{fine}}}, 3},
		"other metadata":     {[]push{{"", []line{fine}}, {"", []line{{fine.stream, map[string]string{"user": "u"}, fine.time, "x"}}}}, 2},
		"other pods": {[]push{
			{"", []line{{map[string]string{"service_name": "s", "k8s_pod_name": "a"}, nil, fine.time, "x"}}},
			{"", []line{{map[string]string{"service_name": "s", "k8s_pod_name": "b"}, nil, fine.time, "x"}}},
		}, 2},
	} {
		for seed := range uint64(8) {
			s, random := newQueried(t), rand.New(rand.NewPCG(seed, 1))
			for _, p := range c.pushes {
				s.push(p.key, p.lines...)
				s.age(random)
			}
			for range 4 {
				require.Equal(t, []int{c.want, c.want}, []int{len(s.search(ofS + ` |= "x"`)), s.count(ofS + ` != "other"`)}, name)
				s.age(random)
			}
		}
	}
}

func TestARetryDoesNotMoveItsLinesAmongThoseOfTheirTime(t *testing.T) {
	for seed := range uint64(20) {
		s, random := newQueried(t), rand.New(rand.NewPCG(seed, 2))
		sent := []string{"c", "a", "d", "b"}
		for i := range 12 {
			text := sent[random.IntN(len(sent))]
			if i < len(sent) {
				text = sent[i]
			}
			s.push("", line{service("s"), nil, epoch, text})
			s.age(random)
			require.Equal(t, sent[:min(i+1, len(sent))], s.search(ofS), "seed %d", seed)
		}
	}
}

func TestAnEarlierReleasesKeyMayLookShipped(t *testing.T) {
	s := newStore(t, nil)
	s.push("", line{service("s"), nil, epoch + 1, "x"})
	s.flush()
	b := s.Blocks()[0].(*signaltest.Block)
	b.Data = bytes.Replace(b.Data, []byte("pail.logs.traits"), []byte("pail.logs.unused"), 1)
	sel := always()
	sel.Lines, sel.Limited = false, true
	require.Len(t, s.read("t", sel), 1)
}

// The pods fill several sections of the second block's index.
func TestACountOfOnePodChangesNoLaterCount(t *testing.T) {
	var retried, others []line
	for i := range int64(3000) {
		l := line{map[string]string{"service_name": "other", "k8s_pod_name": fmt.Sprintf("%01000d", i)}, nil, epoch + 1 + i, "done"}
		if i%30 == 0 {
			retried = append(retried, l)
		} else {
			others = append(others, l)
		}
	}
	s := newQueried(t)
	s.push("", retried...)
	s.flush()
	s.push("", retried...)
	s.push("", others...)
	s.flush()
	require.Equal(t, 1, s.count(fmt.Sprintf(`{k8s_pod_name="%01000d"}`, 0)))
	require.Equal(t, 3000, s.count(`{service_name="other"}`))
}
