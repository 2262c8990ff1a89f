package metrics

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/metrics/query"
	"pail/internal/metrics/series"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
)

var (
	sheetSeeds = flag.Uint64("sheet.seeds", 12, "how many histories TestSheetsChangeNoAnswer draws")
	sheetsFrom = flag.Uint64("sheet.from", 0, "the first of their seeds")
)

// twins is two replicas that get the same commits. Only the first has memory for sheets.
type twins struct {
	*testing.T
	dice
	now     int64
	signals [2]*metrics
	tails   [2]signal.Tail
	blocks  []signal.Block
	commits []*twinCommit // by Ref
	deleted []signal.Hidden
	// gone reports, for each deletion, whether it takes a row.
	gone []func(row) bool

	targets []*target
	waiting map[int64][]row    // by the time from which they are sent
	earning map[string]float64 // series that were read only for that, by path
	odds    int                // one scrape in so many is out of the ordinary in each way
}

type twinCommit struct {
	tenant  string
	rows    []row
	chunks  []signal.Chunk
	fate    signal.Fate
	trimmed bool
	hidden  bool
}

// target is what one sender knows of one series.
type target struct {
	labels           labels.Labels // with its source
	every, jitter    int64
	next             int64
	pace, zero, plus float64
}

func newTwins(t *testing.T, seed uint64) *twins {
	w := &twins{T: t, dice: dice{rand.New(rand.NewPCG(seed, 60))}, now: epoch, waiting: map[int64][]row{}, earning: map[string]float64{}}
	for i := range w.signals {
		w.signals[i] = newMetrics(hasher, func() int64 { return w.now })
		w.tails[i] = w.signals[i].NewTail(keys.All, nil)
	}
	w.signals[1].sheets.Resize(0)
	w.odds = oneOf(w.dice, 40, 300, 300, 3000)
	return w
}

func (w *twins) chance(one int) bool { return w.IntN(one) == 0 }

// addTargets adds a series, as one sender has it, or as the servers of a pair have.
func (w *twins) addTargets(form string, number int) {
	set := labels.NewBuilder(labels.FromStrings("__name__", oneOf(w.dice, "a_total", "a_total", "a_total", "b"), "job", oneOf(w.dice, "api", "api", "api", "api", "db", ""),
		"i", strconv.Itoa(number), "code", strconv.Itoa(number%3), "z", oneOf(w.dice, "", "x", "q\"\n")).WithoutEmpty())
	switch w.IntN(w.odds) {
	case 0:
		set.Set("__type__", "counter")
	case 1, 2: // more labels than a tail tells apart by number
		for label := range 70 {
			set.Set(fmt.Sprint("a", label), "v")
		}
	}
	one := target{every: oneOf[int64](w.dice, interval, interval, interval, 5*second, 30*second), jitter: oneOf[int64](w.dice, 1, 1, 20, 600), pace: oneOf(w.dice, 0, 1, 0.25, 1000)}
	one.zero = float64(w.now - oneOf[int64](w.dice, 0, minute, 1000*minute))
	replicas := []string{""}
	switch {
	case form == "otlp" && !w.chance(8):
		set.Set(series.SentLabels[series.Sender], "sender").Set(series.SentLabels[len(series.HiddenLabels)], strconv.FormatInt(w.now/second, 10))
	case form == "pair":
		replicas = oneOf(w.dice, []string{"a", "b"}, []string{"b", "a"}, []string{"a", "b"}, []string{"b", "a"}, []string{"b"}, []string{"a", "b", "c"}, []string{"", "a"})
	}
	for _, replica := range replicas {
		own := one
		own.labels = set.Set("__replica__", replica).Labels()
		own.next = w.now + oneOf(w.dice, 0, w.Int64N(own.every), w.Int64N(own.every), w.Int64N(own.every), w.Int64N(3*own.every))
		if form == "pair" && w.chance(4) {
			own.plus = 1e5
			own.every = oneOf(w.dice, own.every, own.every, own.every*21/20, own.every*5/4, own.every*2)
		}
		w.targets = append(w.targets, &own)
	}
}

// scrape makes a target's next sample, and reports whether it has ended.
func (w *twins) scrape(t *target, form string) (ended bool) {
	r := row{labels: t.labels, t: t.next + w.Int64N(t.jitter)}
	r.f = t.plus + math.Floor((float64(r.t)-t.zero)/second)*t.pace
	if t.labels.Get("__name__") == "b" {
		r.f = float64(w.IntN(100))
	}
	t.next += t.every
	send := func(r row, delay int64) { w.waiting[w.now+delay] = append(w.waiting[w.now+delay], r) }
	other, delay := r, int64(0)
	switch w.IntN(w.odds) {
	case 0:
		return false
	case 1, 2:
		delay = oneOf[int64](w.dice, second, 75*second, 7*minute)
	case 3, 4, 5:
		send(r, w.Int64N(minute))
	case 6:
		r.f, ended = stale, w.chance(2)
	case 7:
		t.zero = float64(r.t)
		if start := series.SentLabels[len(series.HiddenLabels)]; t.labels.Has(start) {
			t.labels = labels.NewBuilder(t.labels).Set(start, strconv.FormatInt(r.t/second, 10)).Labels()
		}
	case 8:
		other.f++
		send(other, w.Int64N(minute))
	case 9: // a second sender for a while
		for range 8 {
			other.t += t.every
			send(row{labels: t.labels, t: other.t + t.every/12, f: 3}, other.t-r.t)
		}
	case 10:
		r.f = oneOf(w.dice, math.NaN(), math.Inf(1), 0, r.f/2)
	case 11:
		if w.chance(20) {
			r.histogram = 2
		}
	case 12:
		other.t += oneOf[int64](w.dice, 2*minute, 100*minute, 100_000*minute) + 1
		if form != "otlp" && w.chance(10) {
			send(other, 0)
		}
	case 13: // more than a row holds
		for i := int64(0); i < 800 && w.odds > 1000; i++ {
			send(row{labels: t.labels, t: r.t - 1 - i, f: r.f}, 0)
		}
	case 14:
		ended = w.chance(2)
	}
	send(r, delay)
	return ended
}

// pass lets some time pass, and commits what is sent in it.
func (w *twins) pass(form string, millis int64) {
	w.now += millis
	w.targets = slices.DeleteFunc(w.targets, func(t *target) (ended bool) {
		for t.next <= w.now && !ended {
			ended = w.scrape(t, form)
		}
		return ended
	})
	var due []row
	for at, rows := range w.waiting {
		if at <= w.now {
			due = append(due, rows...)
			delete(w.waiting, at)
		}
	}
	slices.SortFunc(due, compareRows)
	for some := range slices.Chunk(due, 1+len(due)/(1+w.IntN(4))) {
		w.commit(tenant, some)
		if w.chance(6) {
			w.commit(oneOf(w.dice, tenant, tenant, "other"), some[:1+w.IntN(len(some))])
		}
	}
}

func compareRows(a, b row) int {
	return cmp.Or(cmp.Compare(a.t, b.t), labels.Compare(a.labels, b.labels), cmp.Compare(math.Float64bits(a.f), math.Float64bits(b.f)))
}

func (w *twins) commit(tenant string, rows []row) {
	c := &twinCommit{tenant: tenant, rows: rows, chunks: writeOf(w, tenant, nil, rows...).Chunks}
	for _, tail := range w.tails {
		require.NoError(w, tail.Add(signal.Ref(len(w.commits)), c.chunks))
	}
	w.commits = append(w.commits, c)
}

// compact flushes most commits, in no order, and makes a few void.
func (w *twins) compact() {
	var chunks []signal.Chunk
	for _, c := range w.commits {
		switch {
		case c.fate != signal.Live || w.chance(4):
		case w.chance(w.odds):
			c.fate = signal.Void
		default:
			c.fate, chunks = signal.Compacted, append(chunks, c.chunks...)
		}
	}
	var sink signaltest.Sink
	require.NoError(w, w.signals[0].Flush(w.Context(), keys.All, chunks, &sink))
	w.blocks = append(w.blocks, sink.Blocks...)
	if w.chance(5) {
		return
	}
	for _, tail := range w.tails {
		tail.Trim(w.Context(), func(commit signal.Ref) signal.Fate { return w.commits[commit].fate })
	}
	for _, c := range w.commits {
		c.trimmed = c.fate != signal.Live
	}
}

func (w *twins) restart() {
	for i, sig := range w.signals {
		w.tails[i] = sig.NewTail(keys.All, w.blocks)
		for ref, c := range w.commits {
			if !c.trimmed {
				require.NoError(w, w.tails[i].Add(signal.Ref(ref), c.chunks))
			}
		}
	}
}

func (w *twins) delete() {
	code, last := strconv.Itoa(w.IntN(3)), w.now-w.Int64N(8*minute)
	first := last - w.Int64N(2*minute)
	d := signal.Deletion{Tenant: tenant, Selectors: []string{`{code="` + code + `"}`}, Start: first * 1e6, End: last * 1e6, Keys: keys.All}
	w.deleted = append(w.deleted, signal.Hidden{Deletion: d, InBlocks: true})
	w.gone = append(w.gone, func(r row) bool { return r.labels.Get("code") == code && first <= r.t && r.t <= last })
}

// twinScanner has one replica answer for each piece, as it does just after a split.
type twinScanner struct {
	*twins
	tail signal.Tail
	cuts keys.Cuts
}

func (twinScanner) Charge(int64) error { return nil }

func (s twinScanner) Pieces(r keys.Range) (pieces []keys.Range) {
	for piece := s.cuts.Piece(r.Lo); piece <= s.cuts.Piece(r.Hi); piece++ {
		pieces = append(pieces, r.Clip(s.cuts.Range(piece)))
	}
	return pieces
}

func (s twinScanner) Scan(ctx context.Context, r keys.Range, request []byte) (replies [][]byte, err error) {
	view := signal.View{Tenant: tenant, Blocks: onePiece{blocks: s.blocks}.blocksIn, Deleted: s.deleted, Charge: s.Charge, Borrow: s.Charge}
	view.Visible = func(commit signal.Ref) bool {
		if s.commits[commit].trimmed {
			s.Errorf("asked about commit %d after it was trimmed", commit)
		}
		return s.commits[commit].visible()
	}
	for _, view.Keys = range s.Pieces(r) {
		reply, err := s.tail.Scan(ctx, view, request)
		if err != nil {
			return nil, err
		}
		replies = append(replies, reply)
	}
	return replies, nil
}

func (c *twinCommit) visible() bool {
	return c.fate == signal.Compacted || c.fate == signal.Live && !c.hidden
}

func (w *twins) draw() query.Query {
	selector := oneOf(w.dice, "a_total", "a_total", "b") + "{" + oneOf(w.dice, "", `job="api",`, `job!="db",`) +
		oneOf(w.dice, "", "", "", `code="1"`, `z=""`, `z=~"x|q.+",code!="2"`, `i=~"1.*"`, `i="3"`) + "}"
	window := selector + oneOf(w.dice, "[5m]", "[5m]", "[1m]", "[20s]", "[3m] offset 1m", "[2m] offset -30s", fmt.Sprintf("[%dms]", 1+w.IntN(7*minute)))
	input := oneOf(w.dice, "rate", "rate", "rate", "increase", "irate", "resets", "count_over_time", "sum_over_time", "avg_over_time", "max_over_time",
		"min_over_time", "last_over_time", "changes", "present_over_time", "first_over_time") + "(" + window + ")"
	input = oneOf(w.dice, input, input, input, input, selector, selector+" > 40", "2 * "+input, "quantile_over_time(0.75, "+window+")",
		"abs(delta("+window+"))", "max_over_time(rate("+selector+"[1m])[2m:30s])")
	grouping := oneOf(w.dice, "", "", "by (code)", "by (code)", "by (job, z)", "by (i)", "by (i)", "by (__name__, code)", "without (i)", "without (job, z)", "by (code, __replica__)")
	q := query.Query{Text: fmt.Sprintf("%s %s (%s)", oneOf(w.dice, "sum", "sum", "avg", "count", "min", "max", "group"), grouping, input)}
	q.Text = oneOf(w.dice, q.Text, q.Text, q.Text, q.Text, q.Text, q.Text, input)
	q.End = w.now - oneOf(w.dice, 0, 0, 0, w.Int64N(minute), -w.Int64N(minute))
	if q.Start = q.End; w.chance(3) {
		q.Step = oneOf[int64](w.dice, interval, interval, 700, minute)
		q.Start -= w.Int64N(oneOf[int64](w.dice, 40*second, 4*minute))
	}
	return q
}

// earn asks the first replica often enough for sheets.
func (w *twins) earn() {
	before := seriesRead(w, w.signals[0])
	for range 4 {
		for _, name := range []string{"a_total", "b"} {
			_, _ = evaluate(w.Context(), twinScanner{w, w.tails[0], nil}, "count(last_over_time("+name+"[2m]))", w.now) // check compares errors too
		}
	}
	for path, count := range seriesRead(w, w.signals[0]) {
		w.earning[path] += count - before[path]
	}
}

// check compares the replicas in a snapshot that lacks any of the commits which are not compacted.
func (w *twins) check(withEngine bool) {
	often := oneOf(w.dice, 2, 10, 1000)
	for _, c := range w.commits {
		c.hidden = w.chance(often)
	}
	q, cuts := w.draw(), oneOf(w.dice, nil, nil, cutsWithin(3, jobs...))
	var results [2]query.Result
	var failures [2]error
	var clients [2]query.Client
	for i, tail := range w.tails {
		statement, err := query.Parse(q)
		require.NoError(w, err)
		clients[i] = query.Client{Scanner: twinScanner{w, tail, cuts}, Hasher: hasher, Tenant: tenant}
		results[i], failures[i] = clients[i].Evaluate(w.Context(), statement)
	}
	if require.Equal(w, failures[1], failures[0], q); failures[0] == nil {
		if !reflect.DeepEqual(results[1].Value, results[0].Value) {
			requireSamePoints(w, results[1].Value, results[0].Value, q)
		}
		require.ElementsMatch(w, results[1].Warnings, results[0].Warnings, q)
		require.ElementsMatch(w, results[1].Infos, results[0].Infos, q)
	}
	if withEngine {
		requireSameAnswer(w, w.seen(q.Start-10*minute), clients[0], q)
	}
}

// seen returns the rows of the snapshot from some time on, without their sources.
func (w *twins) seen(from int64) (rows naive) {
	for _, c := range w.commits {
		for _, r := range c.rows {
			if c.tenant == tenant && c.visible() && r.t >= from && !slices.ContainsFunc(w.gone, func(takes func(row) bool) bool { return takes(r) }) {
				r.labels = labels.NewBuilder(r.labels).Del(series.SentLabels[:]...).Labels()
				rows = append(rows, r)
			}
		}
	}
	return rows
}

// Prometheus's engine knows no pairs, so those are compared with the plain path alone.
func TestSheetsChangeNoAnswer(t *testing.T) {
	t.Parallel()
	read := map[string]float64{}
	defer func() {
		t.Log(read)
		require.Greater(t, read["sheet"], read["plain"]/10)
		require.Greater(t, read["sheet_singly"], read["plain"]/10)
	}()
	for seed := *sheetsFrom; seed < *sheetsFrom+*sheetSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w, form := newTwins(t, seed), []string{"scraped", "pair", "otlp", "pair"}[seed%4]
			count, askings := oneOf(w.dice, 1, 4, 12, 12, 40), 16
			if seed%12 > 9 { // so that a family has several groups
				count, askings = 1000, 3
			}
			for number := range count {
				w.addTargets(form, number)
			}
			cold := 0 // rounds until the replicas warm
			for end := w.now + 14*minute; w.now < end; {
				w.pass(form, oneOf(w.dice, second, 5*second, 5*second, interval, w.Int64N(40*second)))
				switch w.IntN(100) {
				case 0:
					w.restart()
					cold = 4
				case 1:
					w.delete()
				case 2:
					w.tails[0].(signal.Warmer).Shed(t.Context())
				case 3, 4, 5:
					w.signals[0].sheets.Resize(oneOf(w.dice, 1<<30, 1<<30, w.Int64N(int64(count)*2000)))
				}
				if cold--; cold == 0 {
					for _, tail := range w.tails {
						require.NoError(t, warm(t.Context(), tail, w.blocks))
					}
				}
				if w.chance(5) {
					w.addTargets(form, count)
					count++
				}
				if w.chance(3) {
					w.compact()
				}
				if w.now/minute%7 > 0 { // so the sheets are lost and earned again
					w.earn()
				}
				for range w.IntN(askings) {
					w.check(form != "pair" && w.chance(1+count/4))
				}
			}
			for path, count := range seriesRead(t, w.signals[0]) {
				read[path] += count - w.earning[path]
			}
			require.Zero(t, seriesRead(t, w.signals[1])["sheet"])
		})
	}
}
