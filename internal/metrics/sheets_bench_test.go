package metrics

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/pprof"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/metrics/chunk"
	"pail/internal/metrics/query"
	"pail/internal/metrics/series"
	"pail/internal/signal"
)

var (
	hotInstances = flag.Int("hot.instances", 2000, "how many instances the shard of BenchmarkHotShard has")
	hotJobs      = flag.Int("hot.jobs", 1, "how many jobs they belong to. All are asked at once")
)

const (
	hotFamilies    = 12 // half are counters. An instance has one series in the first two, and five in the last two
	ticksPerSecond = 25 // each is a commit
	scrapeTicks    = 15 * ticksPerSecond
	tickMillis     = second / ticksPerSecond
	agingTicks     = 12 * 60 * ticksPerSecond
	timedTicks     = 60 * ticksPerSecond // as many before them have askings too
)

// hotForm says what the senders of a hot shard are like. 1% of scrapes come twice, and 1% come 75 s late.
type hotForm struct {
	otlp, pair bool
	punctual   bool // no scrape is late
	// An instance is replaced after so many scrapes. With markers its series are ended, and its counters are also reset once in that time.
	life    int
	markers bool
}

// hotShard is one replica of a part of a large service.
type hotShard struct {
	hotForm
	*testing.B
	random  *rand.Rand
	now     int64
	tail    signal.Tail
	due     map[int][]hotScrape // by tick
	visible int                 // commits
	spent   map[string]time.Duration
	done    map[string]int // series that were selected, or samples that were added
}

type hotScrape struct {
	instance, round int
	at              int64
	replica         string
}

func hotName(family int) string {
	return fmt.Sprint("m", family, []string{"_total", "_bytes"}[family%2])
}

func hotWidth(family int) int { return 1 + family/2*4/5 }

func (h *hotShard) addScrape(b *chunk.Builder, s hotScrape) {
	lived := s.round + s.instance*7919
	pod, age := lived/h.life, lived%h.life
	pods := []int{pod}
	if h.markers && age == 0 {
		pods = append(pods, pod-1)
	}
	if h.markers {
		age %= h.life / 2
	}
	for _, p := range pods {
		id := fmt.Sprint(s.instance, "-", p)
		set := labels.NewBuilder(labels.FromStrings("cluster", "prod", "instance", "10.0."+id+":8080", "job", fmt.Sprint("api", s.instance%*hotJobs),
			"namespace", "shop", "node", fmt.Sprint("node-", s.instance/3), "pod", "api-5d8f7c9b6-"+id, "zone", fmt.Sprint("zone-", s.instance%3)))
		if set.Set("__replica__", s.replica); h.otlp {
			set.Set(series.SentLabels[series.Sender], id).Set(series.SentLabels[len(series.HiddenLabels)], strconv.Itoa(1+p))
		}
		for family := range hotFamilies {
			for code := range hotWidth(family) {
				b.Series(set.Set("__name__", hotName(family)).Set("code", strconv.Itoa(200+code)).Labels())
				switch {
				case p != pod:
					b.Float(s.at, stale)
				case family%2 == 0:
					b.Float(s.at, float64((age*scrapeTicks+int(s.at/tickMillis)%scrapeTicks)*(1+s.instance%50)))
				default:
					b.Float(s.at, float64(1<<20+series.IDOfSum(uint64(s.at), uint64(s.instance+code))>>44))
				}
			}
		}
	}
}

// write adds what is sent in one tick.
func (h *hotShard) write(tick int) {
	for server, replica := range map[bool][]string{false: {""}, true: {"a", "b"}}[h.pair] {
		for instance := (tick + server*scrapeTicks/3) % scrapeTicks; instance < *hotInstances; instance += scrapeTicks {
			s := hotScrape{instance, tick / scrapeTicks, h.now, replica}
			if h.otlp {
				s.at -= h.random.Int64N(10)
			}
			sent := tick
			switch h.random.IntN(100) {
			case 0:
				if h.punctual {
					break
				}
				sent += 75 * ticksPerSecond
			case 1:
				h.due[tick+2*ticksPerSecond] = append(h.due[tick+2*ticksPerSecond], s)
			}
			h.due[sent] = append(h.due[sent], s)
		}
	}
	b := chunk.NewBuilder(signal.Source{Tenant: tenant, Hasher: hasher})
	for _, s := range h.due[tick] {
		h.addScrape(b, s)
	}
	delete(h.due, tick)
	w, err := b.Finish()
	require.NoError(h, err)
	require.Zero(h, w.Rejected, w.Reason)
	h.timed("write", w.Rows, func() { require.NoError(h, h.tail.Add(signal.Ref(tick), w.Chunks)) })
	h.visible = tick - 5
	if tick%(flushSeconds*ticksPerSecond) == 0 {
		compacted := signal.Ref(max(tick-8*ticksPerSecond, 0))
		h.timed("write", 0, func() {
			h.tail.Trim(h.Context(), func(commit signal.Ref) signal.Fate {
				if commit < compacted {
					return signal.Compacted
				}
				return signal.Live
			})
		})
	}
}

func (h *hotShard) selected() (series int) {
	for _, count := range h.done {
		series += count
	}
	return series - h.done["write"]
}

func (h *hotShard) timed(class string, count int, do func()) {
	if h.now < epoch+agingTicks*tickMillis {
		do()
		return
	}
	pprof.Do(h.Context(), pprof.Labels("class", class), func(context.Context) {
		start := cpuTime()
		do()
		h.spent[class] += cpuTime() - start
		h.done[class] += count
	})
}

// hotScanner makes the front end ask for parts, as it does of a service that has several, and times the replica alone.
type hotScanner struct {
	twoPieces
	*hotShard
	class    string
	selected int
	keys     keys.Range
}

func (s hotScanner) Scan(ctx context.Context, r keys.Range, request []byte) (replies [][]byte, err error) {
	free := func(int64) error { return nil }
	view := signal.View{Tenant: tenant, Keys: r.Clip(s.keys), Blocks: s.blocksIn, Charge: free, Borrow: free}
	view.Visible = func(commit signal.Ref) bool { return int(commit) <= s.visible }
	replies = make([][]byte, 1)
	s.timed(s.class, s.selected, func() { replies[0], err = s.tail.Scan(ctx, view, request) })
	return replies, err
}

func (h *hotShard) ask(class string) {
	family := h.random.IntN(hotFamilies)
	scanner := hotScanner{hotShard: h, class: class, selected: *hotInstances * hotWidth(family), keys: keys.All}
	function, by, matchers, window := []string{"rate", "avg_over_time"}[family%2], "code", `job=~"api.*"`, 300
	if *hotJobs == 1 {
		matchers = `job="api0"`
	}
	q := query.Query{Start: h.now, End: h.now}
	switch class {
	case "token":
		function, by = "count_over_time", "instance"
	case "unique":
		by += "," + anyOf(h.random, "zone", "cluster", "namespace", "job")
		matchers += fmt.Sprintf(`,zone!="z%d"`, h.random.Uint32())
		window = 240 + h.random.IntN(90)
	case "steps":
		q.Start, q.Step, window = h.now-7*interval, interval, 60
	case "half":
		service := hasher.Service(tenant, "api0")
		scanner.keys.Hi = service.Lo + (service.Hi-service.Lo)/2
		scanner.selected /= 2
	}
	q.Text = fmt.Sprintf("sum by (%s) (%s(%s{%s}[%ds]))", by, function, hotName(family), matchers, window)
	statement, err := query.Parse(q)
	require.NoError(h, err)
	_, err = query.Client{Scanner: scanner, Hasher: hasher, Tenant: tenant}.Evaluate(h.Context(), statement)
	require.NoError(h, err)
}

// BenchmarkHotShard gives the nanoseconds of CPU that a replica takes for each series of a query, among writes and flushes, and for each sample that
// is written. A unique rule has a window, a grouping and a matcher of its own. Steps is the end of a graph, and half is a scan after a split.
// Run it with -cpu 1 -benchtime 1x. A profile has the class as a label.
func BenchmarkHotShard(b *testing.B) {
	forms := map[string]hotForm{
		"scraped":   {life: 1440},
		"otlp":      {life: 1440, otlp: true},
		"pair":      {life: 1440, pair: true, punctual: true},
		"failovers": {life: 1440, pair: true},
		"restless":  {life: 240, markers: true},
	}
	for name, form := range forms {
		for path, budget := range map[string]int64{"plain": 0, "sheets": 1 << 30} {
			b.Run(name+"/"+path, func(b *testing.B) {
				h := &hotShard{hotForm: form, B: b, random: rand.New(rand.NewPCG(1, 2)), due: map[int][]hotScrape{}, spent: map[string]time.Duration{}, done: map[string]int{}}
				sig := newMetrics(hasher, func() int64 { return h.now })
				sig.sheets.Resize(budget)
				h.tail = sig.NewTail(keys.All, nil)
				var before map[string]float64
				for tick := range agingTicks + timedTicks {
					h.now = epoch + int64(tick)*tickMillis
					h.write(tick)
					if tick == agingTicks {
						runtime.GC()
						before = seriesRead(b, sig)
					}
					for family := 0; family < hotFamilies && tick == scrapeTicks; family++ { // so that their hour is cached
						_, err := evaluate(b.Context(), onePiece{tail: h.tail}, hotName(family), h.now)
						require.NoError(b, err)
					}
					if tick >= agingTicks-timedTicks && (budget > 0 && (!form.pair || tick%2 == 0) || tick%10 == 0) {
						h.ask(anyOf(h.random, "rule", "rule", "rule", "token", "unique", "steps", "half"))
					}
				}
				for class, spent := range h.spent {
					b.ReportMetric(float64(spent)/float64(h.done[class]), class+"-ns")
				}
				after := seriesRead(b, sig)
				b.ReportMetric(100*(after["sheet_singly"]+after["plain"]-before["sheet_singly"]-before["plain"])/float64(h.selected()), "%odd")
				rows := 0
				for family := range hotFamilies {
					rows += *hotInstances * hotWidth(family)
				}
				b.ReportMetric(float64(sig.sheets.Bytes())/float64(rows), "B/series")
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}
