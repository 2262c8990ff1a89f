package logql

import (
	"math"
	"math/bits"
	"slices"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/base/wire"
	"pail/internal/logs/logql/syntax"
)

// The limits on a query. Each is on the whole answer, so whether a query passes
// one does not depend on how the keys are divided.
const (
	MaxEntries = 100_000   // the largest limit of a log query
	MaxSteps   = 11_001    // of a range query
	MaxSeries  = 100_000   // of a range aggregation, after any sum that is pushed down
	maxPoints  = 5_000_000 // cells, unwrapped samples or points, each counted apart
	maxListed  = 1_000_000 // streams, names or values

	maxSeriesBytes = 1 << 20 // of one series' labels
	maxQueryBytes  = 1 << 30 // of all a query's tables and points at the front end
)

func overLimit(limit int, what string) error {
	return refusal.OverLimit.Errorf("the query passes the limit of %d %s: narrow it, or aggregate by fewer labels", limit, what)
}

const requestVersion = 1

// question is what a request asks for.
type question uint8

const (
	askEntries question = iota
	askTable
	askStreams
	askNames
	askValues
	askFollowed // entries with their groups
	askShapes   // a sample of the lines' shapes
	askPatterns // how many lines each of some patterns has
	questions
)

// request is what the front end asks of each shard. The shard parses the query
// again, so that no tree needs an encoding.
type request struct {
	question question
	query    string // a selector and its pipeline
	windows  windows

	limit    int // of entries
	backward bool
	groups   *groupRange // unless it is nil, only their entries are wanted
	keys     *keys.Range // unless it is nil, only these of the selector's are asked; it is not sent

	fold     fold            // of a table
	grouping syntax.Grouping // of a table
	// streamsOnly makes a table's series from stream labels alone.
	streamsOnly bool
	// anySeries leaves it to memory to limit a table's series.
	anySeries bool

	label string // whose values are asked for
	// tenantLabel, unless it is empty, is the value of signal.TenantLabel for every stream. It has no say in whose rows are read.
	tenantLabel string

	patterns []string // whose lines are to be counted
}

// groupRange is some values of Batch.Group, with both ends.
type groupRange struct{ first, last uint64 }

// has is true of all groups if g is nil.
func (g *groupRange) has(group uint64) bool {
	return g == nil || g.first <= group && group <= g.last
}

func (q *request) encode() []byte {
	w := &wire.Writer{}
	w.Byte(requestVersion)
	w.Byte(byte(q.question))
	w.Text(q.query)
	w.Int(q.windows.origin)
	w.Int(q.windows.width)
	w.Int(q.windows.step)
	w.Int(int64(q.windows.count))
	w.Int(int64(q.limit))
	w.Bool(q.backward)
	w.Byte(byte(q.fold))
	w.Bool(q.grouping.Without)
	w.Texts(q.grouping.Names)
	w.Bool(q.streamsOnly)
	w.Bool(q.anySeries)
	w.Text(q.label)
	w.Text(q.tenantLabel)
	if q.question == askPatterns {
		w.Texts(q.patterns)
	}
	if q.groups != nil {
		w.Fixed(q.groups.first)
		w.Fixed(q.groups.last)
	}
	return w.B
}

func decodeRequest(b []byte) (*request, error) {
	r := wire.NewReader(b)
	version := r.Byte()
	q := &request{
		question: question(r.Byte()),
		query:    r.Text(),
		windows:  windows{origin: r.Int(), width: r.Int(), step: r.Int(), count: int(r.Int())},
		limit:    int(r.Int()),
		backward: r.Bool(),
		fold:     fold(r.Byte()),
		grouping: syntax.Grouping{Without: r.Bool(), Names: r.Texts()},

		streamsOnly: r.Bool(),
		anySeries:   r.Bool(),
		label:       r.Text(),
		tenantLabel: r.Text(),
	}
	if q.question == askPatterns {
		q.patterns = r.Texts()
	}
	if len(r.B) > 0 {
		q.groups = &groupRange{r.Fixed(), r.Fixed()}
	}
	if version != requestVersion || q.question >= questions || q.fold >= folds || !q.windows.valid() || len(q.patterns) > MaxPatterns ||
		(q.question == askEntries || q.question == askFollowed) && (q.limit < 1 || q.limit > MaxEntries) || !slices.IsSorted(q.grouping.Names) {
		r.Fail()
	}
	if err := r.Done(); err != nil {
		return nil, refusal.Invalid.Errorf("read a log scan's request: %w", err)
	}
	return q, nil
}

// windows are count ranges of time, each width long. The first begins at origin,
// and each other one a step later than the one before. All are in nanoseconds.
type windows struct {
	origin, width, step int64
	count               int
}

// between returns the one window from start up to but without end.
// Rows are never from before 1970.
func between(start, end int64) windows {
	start = max(start, 0)
	return windows{origin: start, width: max(end, 0) - start, step: 1, count: 1}
}

// valid reports whether no time in the windows, nor any distance, overflows.
func (w windows) valid() bool {
	if w.width < 1 || w.step < 1 || w.count < 1 || w.count > MaxSteps {
		return false
	}
	high, lastStart := bits.Mul64(uint64(w.step), uint64(w.count-1))
	return high == 0 && lastStart <= uint64(math.MaxInt64-w.width) && w.origin <= math.MaxInt64-int64(lastStart)-w.width
}

func (w windows) start(k int) int64 { return w.origin + int64(k)*w.step }

func (w windows) maxTime() int64 { return w.start(w.count-1) + w.width - 1 }

// slice is a stretch of time all of which lies in the same windows: those from
// first to last, or none if last is less. There are under two slices a window,
// however much the windows overlap, and a row is counted in just one.
type slice struct{ first, last int16 }

func (s slice) empty() bool { return s.last < s.first }

// order grows with time.
func (s slice) order() int { return int(s.first) + int(s.last) }

// sliceAt returns the slice of a time from origin to maxTime, and the slice's bounds.
func (w windows) sliceAt(t int64) (s slice, minTime, maxTime int64) {
	x := t - w.origin
	first, last := 0, int(min(x/w.step, int64(w.count-1)))
	minTime = w.start(last)
	if x >= w.width {
		first = int((x-w.width)/w.step) + 1
		minTime = max(minTime, w.start(first-1)+w.width)
	}
	maxTime = w.start(first) + w.width - 1
	if last+1 < w.count {
		maxTime = min(maxTime, w.start(last+1)-1)
	}
	return slice{int16(first), int16(last)}, minTime, maxTime
}

// has reports whether some time has the slice s, whose windows must exist.
func (w windows) has(s slice) bool {
	t := w.start(int(s.last))
	if s.first > 0 {
		t = max(t, w.start(int(s.first)-1)+w.width)
	}
	found, _, _ := w.sliceAt(t)
	return found == s
}

func (w windows) endOnWholeSeconds() bool {
	const second = 1_000_000_000
	return (w.origin-1)%second == 0 && w.width%second == 0 && (w.count == 1 || w.step%second == 0)
}
