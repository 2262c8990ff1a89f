package metrics

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/metrics/direct"
	"pail/internal/metrics/query"
	"pail/internal/metrics/series"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
)

// graphed is one tail with 75 minutes of a counter and a gauge. Each target is scraped every 15 s at a moment of its own,
// and is replaced every 100 minutes. One scrape in a hundred comes 75 s late.
type graphed struct {
	testing.TB
	dice    dice
	sender  string // steady, jitter, otlp or pair
	targets []graphedTarget
	late    map[int][]row // by the second in which they are sent
	second  int
	now     int64
	tail    signal.Tail
	held    *direct.Held
}

type graphedTarget struct {
	counter, gauge []labels.Labels // one for each server that scrapes it
	count, pace    float64
}

var graphedSenders = []string{"steady", "jitter", "otlp", "pair"}

func newGraphed(tb testing.TB, sender string, targets int) *graphed {
	g := &graphed{TB: tb, dice: dice{rand.New(rand.NewPCG(1, 2))}, sender: sender, targets: make([]graphedTarget, targets), late: map[int][]row{}}
	g.tail = newAt(&g.now).NewTail(keys.All, nil)
	for range 75 * 60 {
		if g.advance(); g.second == 30 { // so that the tail keeps the hour
			_, err := evaluate(tb.Context(), onePiece{tail: g.tail}, "sum(requests_total) + sum(level)", g.now)
			require.NoError(tb, err)
		}
	}
	return g
}

func (g *graphed) newTarget(number int) (t graphedTarget) {
	instance := fmt.Sprintf("10.0.%d.%d:80", number, g.second)
	set := labels.NewBuilder(labels.FromStrings("job", "api", "instance", instance, "zone", strconv.Itoa(number%3), "team", strconv.Itoa(number%12)))
	if g.sender == "otlp" {
		set.Set(series.SentLabels[series.Sender], instance).Set(series.SentLabels[len(series.HiddenLabels)], strconv.FormatInt(g.now/1000, 10))
	}
	replicas := []string{""}
	if g.sender == "pair" {
		replicas = []string{"a", "b"}
	}
	for _, replica := range replicas {
		set.Set("prometheus_replica", replica)
		t.counter = append(t.counter, set.Set("__name__", "requests_total").Labels())
		t.gauge = append(t.gauge, set.Set("__name__", "level").Labels())
	}
	t.pace = math.Exp2(14*g.dice.Float64() - 2)
	return t
}

// advance adds what is sent in the next second.
func (g *graphed) advance() {
	const scrapeSeconds, lateSeconds, lifeScrapes = 15, 75, 400
	g.second++
	g.now = epoch + int64(g.second)*second
	rows := g.late[g.second]
	delete(g.late, g.second)
	for number := g.second % scrapeSeconds; number < len(g.targets); number += scrapeSeconds {
		t := &g.targets[number]
		if t.counter == nil || g.dice.IntN(lifeScrapes) == 0 {
			*t = g.newTarget(number)
		}
		t.count += t.pace * (0.5 + g.dice.Float64())
		level := t.pace * (1 + g.dice.Float64())
		if number%3 > 0 {
			level = math.Floor(level)
		}
		for server := range t.counter {
			at := g.now - int64(number*7+server*400)%second
			if g.sender == "jitter" || g.sender == "otlp" {
				at -= g.dice.Int64N(20)
			}
			scraped := []row{{labels: t.counter[server], t: at, f: math.Floor(t.count)}, {labels: t.gauge[server], t: at, f: level}}
			if g.dice.IntN(100) == 0 {
				g.late[g.second+lateSeconds] = append(g.late[g.second+lateSeconds], scraped...)
			} else {
				rows = append(rows, scraped...)
			}
		}
	}
	require.NoError(g, g.tail.Add(signal.Ref(g.second), writeOf(g, tenant, nil, rows...).Chunks))
	if g.second%flushSeconds == flushSeconds/2 {
		g.tail.Trim(g.Context(), signaltest.CompactedBelow(signal.Ref(g.second-8)))
	}
}

// ask returns the CPU time of an hour's graph.
func (g *graphed) ask(scanner signal.Scanner, text string) time.Duration {
	const step = 15 * second
	end := g.now / step * step
	return g.evaluate(scanner, query.Query{Text: text, Start: end - 60*minute, End: end, Step: step})
}

func (g *graphed) evaluate(scanner signal.Scanner, q query.Query) time.Duration {
	start := cpuTime()
	statement, err := query.Parse(q)
	require.NoError(g, err)
	result, err := query.Client{Scanner: scanner, Hasher: hasher, Tenant: tenant, Held: g.held}.Evaluate(g.Context(), statement)
	require.NoError(g, err)
	require.Empty(g, result.Warnings)
	return cpuTime() - start
}

func (g *graphed) uncached() onePiece {
	return onePiece{tail: viewed{g.tail, func(v *signal.View) { v.Uncached = true }}}
}

func (g *graphed) report(b *testing.B, spent time.Duration) {
	b.ReportMetric(float64(spent)/float64(b.N*len(g.targets)), "ns/series")
	b.ReportMetric(0, "ns/op")
}

// BenchmarkANewGraph keeps nothing. Run it with -cpu 1.
func BenchmarkANewGraph(b *testing.B) {
	for _, sender := range graphedSenders {
		b.Run(sender, func(b *testing.B) {
			g := newGraphed(b, sender, 3000)
			for _, input := range [][2]string{
				{"rate", "rate(requests_total[1m])"}, {"rate5m", "rate(requests_total[5m])"}, {"irate", "irate(requests_total[1m])"},
				{"latest", "level"}, {"avg", "avg_over_time(level[1m])"}, {"avg5m", "avg_over_time(level[5m])"},
				{"max", "max_over_time(level[1m])"}, {"max5m", "max_over_time(level[5m])"}, {"count", "count_over_time(level[1m])"},
				{"delta", "delta(level[5m])"}, {"changes", "changes(level[5m])"},
			} {
				b.Run(input[0], func(b *testing.B) {
					var spent time.Duration
					for b.Loop() {
						spent += g.ask(g.uncached(), "sum by (zone) ("+input[1]+")")
					}
					g.report(b, spent)
				})
			}
		})
	}
}

// BenchmarkARefreshedGraph asks once in each second, so late rows have reached the graph nearly every time.
func BenchmarkARefreshedGraph(b *testing.B) {
	for _, input := range [][2]string{{"rate", "rate(requests_total[1m])"}, {"avg", "avg_over_time(level[1m])"}} {
		b.Run(input[0], func(b *testing.B) {
			g := newGraphed(b, "steady", 6000)
			refresh := func() time.Duration {
				g.advance()
				return g.ask(onePiece{tail: g.tail}, "sum by (zone) ("+input[1]+")")
			}
			for range 60 {
				refresh()
			}
			var spent time.Duration
			for b.Loop() {
				spent += refresh()
			}
			g.report(b, spent)
		})
	}
}

// manyShards gives the reply of one tail as that of many.
type manyShards struct {
	onePiece
	shards int
	// These are of the one tail's scans.
	spent time.Duration
	bytes int
}

func (m *manyShards) Pieces(r keys.Range) []keys.Range { return []keys.Range{r, r} }

func (m *manyShards) Scan(ctx context.Context, r keys.Range, request []byte) ([][]byte, error) {
	start := cpuTime()
	replies, err := m.onePiece.Scan(ctx, r, request)
	m.spent += cpuTime() - start
	m.bytes = len(replies[0])
	return slices.Repeat(replies, m.shards), err
}

// BenchmarkAGraphOfManyShards asks for graphs that no sample has reached, and so times only the replies and their joining.
// The instant query is scanned too.
func BenchmarkAGraphOfManyShards(b *testing.B) {
	g := newGraphed(b, "steady", 1500)
	graph := func(by string) func(signal.Scanner) time.Duration {
		return func(s signal.Scanner) time.Duration { return g.ask(s, "sum by ("+by+") (rate(requests_total[1m]))") }
	}
	instant := func(s signal.Scanner) time.Duration {
		return g.evaluate(s, query.Query{Text: "sum by (instance) (count_over_time(level[5m]))", Start: g.now, End: g.now})
	}
	for _, c := range []struct {
		name   string
		ask    func(signal.Scanner) time.Duration
		shards int
		held   *direct.Held
	}{
		{"teams", graph("team"), 87, nil}, {"teams-held", graph("team"), 87, new(direct.Held)},
		{"instances", graph("instance"), 7, nil}, {"instant", instant, 7, nil},
	} {
		b.Run(c.name, func(b *testing.B) {
			g.held = c.held
			c.ask(onePiece{tail: g.tail})
			scanner := &manyShards{onePiece: onePiece{tail: g.tail}, shards: c.shards}
			var spent time.Duration
			for b.Loop() {
				spent += c.ask(scanner)
			}
			b.ReportMetric(float64(scanner.spent.Microseconds())/float64(b.N), "shard-µs")
			b.ReportMetric(float64((spent-scanner.spent).Microseconds())/float64(b.N), "join-µs")
			b.ReportMetric(float64(scanner.bytes), "B/reply")
			b.ReportMetric(0, "ns/op")
		})
	}
}
