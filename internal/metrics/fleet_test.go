package metrics

import (
	"cmp"
	"context"
	"flag"
	"math"
	"net/url"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/metrics/chunk"
	"pail/internal/metrics/query"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
	"pail/lab/fleet"
)

var (
	fleetScale   = flag.Float64("fleet.scale", 0.002, "the scale of BenchmarkFleet's one shard")
	fleetMinutes = flag.Int("fleet.minutes", 90, "how long BenchmarkFleet's fleet runs, in simulated time")
)

const (
	flushSeconds = 30
	mergeInputs  = 32

	latelyMinutes  = 16
	rulesPerSecond = 10
)

// life is one shard that has taken a fleet's writes, and what that cost.
type life struct {
	fleet *fleet.Fleet
	now   int64
	sig   signal.Signal
	tail  signal.Tail
	tiers [4][]signal.Block

	samples, chunkBytes, flushedBytes int64
	spent                             map[string]time.Duration
	// lately holds the times of the rules that were asked in the last minutes, at every stage of the tail's merging.
	lately []time.Duration
}

func (l *life) timed(stage string, do func()) {
	start := cpuTime()
	do()
	l.spent[stage] += cpuTime() - start
}

func live(b *testing.B, f *fleet.Fleet) *life {
	l := &life{fleet: f, spent: map[string]time.Duration{}}
	l.sig = newAt(&l.now)
	l.tail = l.sig.NewTail(keys.All, nil)
	var body []byte
	var waiting []signal.Chunk
	for second := range *fleetMinutes * 60 {
		l.now = epoch + int64(second+1)*1000
		for host := range l.fleet.Hosts() {
			body, _ = l.fleet.Append(body[:0], fleet.Write{Signal: fleet.Metrics, Host: host, Second: second})
			waiting = append(waiting, l.write(b, signal.Ref(second), body)...)
		}
		if second%flushSeconds == flushSeconds/2 {
			l.compact(b, waiting)
			waiting = nil
		}
		if second == flushSeconds {
			l.askEach(b, onePiece{tail: l.tail})
		}
		if second >= (*fleetMinutes-latelyMinutes)*60 {
			for range rulesPerSecond {
				q := l.fleet.Rule(uint64(len(l.lately)), time.UnixMilli(l.now))
				l.lately = append(l.lately, timeQuery(b, onePiece{tail: l.tail}, q))
			}
		}
	}
	return l
}

// askEach asks about every metric that the fleet's rules and panels do.
func (l *life) askEach(b *testing.B, scanner signal.Scanner) {
	const enough = 5000
	asked := map[string]bool{}
	for i := range uint64(enough) {
		rule := l.fleet.Rule(i, time.UnixMilli(l.now))
		if selector, _, _ := strings.Cut(queryOf(b, rule).Text, "{"); !asked[selector] {
			asked[selector] = true
			timeQuery(b, scanner, rule)
		}
	}
}

func (l *life) write(b *testing.B, commit signal.Ref, body []byte) []signal.Chunk {
	var w signal.Write
	var err error
	l.timed("decode", func() { w, err = chunk.DecodeRemoteWrite(signal.Source{Tenant: tenant, Hasher: hasher}, body) })
	require.NoError(b, err)
	l.timed("add", func() { require.NoError(b, l.tail.Add(commit, w.Chunks)) })
	l.samples += int64(w.Rows)
	for _, c := range w.Chunks {
		l.chunkBytes += int64(len(c.Data))
	}
	return w.Chunks
}

func (l *life) compact(b *testing.B, chunks []signal.Chunk) {
	sink := new(signaltest.Sink)
	l.timed("flush", func() { require.NoError(b, l.sig.Flush(b.Context(), keys.All, chunks, sink)) })
	l.timed("trim", func() { l.tail.Trim(b.Context(), func(signal.Ref) signal.Fate { return signal.Compacted }) })
	l.flushedBytes += sizeOf(sink.Blocks)
	for tier := range l.tiers {
		if l.tiers[tier] = append(l.tiers[tier], sink.Blocks...); len(l.tiers[tier]) < mergeInputs {
			return
		}
		sink = new(signaltest.Sink)
		l.timed("merge"+strconv.Itoa(tier+1), func() { require.NoError(b, l.sig.Merge(b.Context(), l.tiers[tier], forever, sink)) })
		l.tiers[tier] = nil
	}
}

func sizeOf(blocks []signal.Block) (size int64) {
	for _, b := range blocks {
		size += b.Size()
	}
	return size
}

func roomOf(blocks []signal.Block) (bytes int64) {
	for _, b := range blocks {
		bytes += int64(cap(b.(*signaltest.Block).Data))
	}
	return bytes
}

func heap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // the second empties the pools
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// BenchmarkFleet runs one shard through the fleet's writes, flushes and merges, then queries it.
func BenchmarkFleet(b *testing.B) {
	f := fleet.New(fleet.Config{Scale: *fleetScale, Seed: 1, Start: time.UnixMilli(epoch)})
	before := heap()
	l := live(b, f)
	var merged signaltest.Sink
	blocks := slices.Concat(l.tiers[:]...)
	require.NoError(b, l.sig.Merge(b.Context(), blocks, forever, &merged))
	used := heap() - before - roomOf(blocks) - roomOf(merged.Blocks)
	b.Run("write", func(b *testing.B) {
		samples := float64(l.samples)
		active := samples / float64(*fleetMinutes*4)
		for stage, spent := range l.spent {
			b.ReportMetric(float64(spent)/samples, stage+"-ns/sample")
		}
		b.ReportMetric(float64(l.chunkBytes)/samples, "chunk-B/sample")
		b.ReportMetric(float64(l.flushedBytes)/samples, "flushed-B/sample")
		b.ReportMetric(float64(sizeOf(merged.Blocks))/float64(merged.Blocks[0].Contents().Rows), "merged-B/sample")
		b.ReportMetric(float64(used)/active, "heap-B/series")
		b.ReportMetric(float64(l.tail.Bytes())/active, "counted-B/series")
		b.ReportMetric(0, "ns/op")
	})
	b.Run("rules", func(b *testing.B) {
		var total time.Duration
		for _, took := range l.lately {
			total += took
		}
		b.ReportMetric(float64(total)/float64(len(l.lately)), "ns/op")
		reportP99(b, l.lately)
	})
	b.Run("month", func(b *testing.B) { l.month(b, merged.Blocks) })
	b.Run("warm", func(b *testing.B) { l.warm(b, blocks) })
	b.Run("cache", func(b *testing.B) { l.ask(b, onePiece{tail: l.tail, blocks: blocks}) })
	b.Run("block", func(b *testing.B) { l.ask(b, onePiece{tail: l.sig.NewTail(keys.All, blocks), blocks: blocks}) })
}

// warm loads the last minutes into a new tail, and then the hour of what the shard was asked for, and of a listing.
func (l *life) warm(b *testing.B, blocks []signal.Block) {
	var tail signal.Tail
	load := func(ask func()) func(*testing.B) {
		return func(b *testing.B) {
			var spent time.Duration
			for b.Loop() {
				tail = l.sig.NewTail(keys.All, blocks)
				start := cpuTime()
				require.NoError(b, warm(b.Context(), tail, blocks))
				if ask != nil {
					ask()
					start = cpuTime()
					require.NoError(b, extend(b.Context(), tail, blocks))
				}
				spent += cpuTime() - start
			}
			active := float64(l.samples) / float64(*fleetMinutes*4)
			b.ReportMetric(float64(spent)/float64(b.N)/active, "cpu-ns/series")
			b.ReportMetric(float64(tail.Bytes())/active, "B/series")
		}
	}
	b.Run("recent", load(nil))
	b.Run("listed", load(func() {
		_, err := query.Client{Scanner: onePiece{tail: tail}, Hasher: hasher, Tenant: tenant}.LabelNames(b.Context(), query.Match{MaxTime: l.now})
		require.NoError(b, err)
	}))
	b.Run("asked", load(func() { tail.(signal.Learner).Learn(l.tail.(signal.Learner).Askings()) }))
	if tail != nil {
		l.ask(b, onePiece{tail: tail, blocks: blocks})
	}
}

func (l *life) ask(b *testing.B, scanner signal.Scanner) {
	now := time.UnixMilli(l.now)
	for name, draw := range map[string]func(uint64) fleet.Query{
		"rule":      func(i uint64) fleet.Query { return l.fleet.Rule(i, now) },
		"panel":     func(i uint64) fleet.Query { return l.fleet.Panel(i, now, false) },
		"panel-all": func(i uint64) fleet.Query { return l.fleet.Panel(i, now, true) },
	} {
		b.Run(name, func(b *testing.B) {
			var took []time.Duration
			for b.Loop() {
				took = append(took, timeQuery(b, scanner, draw(uint64(len(took)))))
			}
			reportP99(b, took)
		})
	}
}

func timeQuery(b *testing.B, scanner signal.Scanner, asked fleet.Query) time.Duration {
	q := queryOf(b, asked)
	start := time.Now()
	statement, err := query.Parse(q)
	require.NoError(b, err)
	_, err = query.Client{Scanner: scanner, Hasher: hasher, Tenant: tenant}.Evaluate(b.Context(), statement)
	require.NoError(b, err)
	return time.Since(start)
}

func reportP99(b *testing.B, took []time.Duration) {
	slices.Sort(took)
	b.ReportMetric(took[len(took)*99/100].Seconds()*1000, "p99-ms")
}

// BenchmarkTinyBlocks flushes and merges as the core's simulation does.
func BenchmarkTinyBlocks(b *testing.B) {
	sig, chunks := New(hasher), writeOf(b, tenant, nil, scrape(epoch, 0, 3)...).Chunks
	b.ReportAllocs()
	for b.Loop() {
		var flushed, merged signaltest.Sink
		require.NoError(b, sig.Flush(b.Context(), keys.All, chunks, &flushed))
		require.NoError(b, sig.Merge(b.Context(), flushed.Blocks, forever, &merged))
	}
}

func queryOf(b *testing.B, asked fleet.Query) query.Query {
	u, err := url.Parse(asked.URL())
	require.NoError(b, err)
	form := u.Query()
	millis := func(name string) int64 {
		seconds, _ := strconv.ParseFloat(form.Get(name), 64) // zero if it is absent
		return int64(math.Round(seconds * 1000))
	}
	return query.Query{Text: form.Get("query"), Start: millis("time") + millis("start"), End: millis("time") + millis("end"), Step: millis("step")}
}

// onePiece is a signal.Scanner of one tail and some blocks, which sees every commit.
type onePiece struct {
	tail    signal.Tail
	blocks  []signal.Block
	refuse  error // of any charge
	warming bool
	tenant  string // unless it is the usual one
	deleted []signal.Hidden
	visible func(signal.Ref) bool // unless it sees every commit
}

func (p onePiece) blocksIn(minTime, maxTime int64) []signal.Block {
	return slices.DeleteFunc(slices.Clone(p.blocks), func(b signal.Block) bool {
		return b.Contents().MaxTime < minTime || maxTime < b.Contents().MinTime
	})
}

func (onePiece) Charge(int64) error { return nil }

func (onePiece) Pieces(r keys.Range) []keys.Range { return []keys.Range{r} }

func (p onePiece) Scan(ctx context.Context, r keys.Range, request []byte) ([][]byte, error) {
	reply, err := p.tail.Scan(ctx, signal.View{
		Tenant: cmp.Or(p.tenant, tenant), Keys: r,
		Visible: func(ref signal.Ref) bool { return p.visible == nil || p.visible(ref) },
		Deleted: p.deleted,
		Blocks:  p.blocksIn,
		Warming: p.warming,
		Charge:  func(int64) error { return p.refuse },
		Borrow:  func(int64) error { return p.refuse },
	}, request)
	return [][]byte{reply}, err
}
