package sim

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"regexp"
	"slices"
	"sync"
	"text/tabwriter"
	"time"

	"pail/internal/signal"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/lab/check"
)

const (
	scoreWindow = 10 * time.Second
	// never is how long an operation took that was given up.
	never = time.Duration(math.MaxInt64)
)

// Window is ten seconds of a scenario.
type Window struct {
	Start time.Duration
	Event string
	Load  float64

	// These are about the operations that were due in it, whenever they ended.
	mainJob, rules []time.Duration
	GivenUp        int

	// These are about what happened in it.
	Writes, Reads, Refused int
	Gets, Puts, Lists      int
	Calls                  int
	Checkpoints            int
	// Moves counts the owners that shards gained. Unserved counts the shards that no live
	// node served at its end, by the checkpoint.
	Moves, Unserved int
	// QueryCPU and IngestCPU are the shares of the live cores that were busy, and Busiest that of one host.
	QueryCPU, IngestCPU, Busiest float64
	reasons                      map[string]int
}

// P99 is that of the main job.
func (w *Window) P99() time.Duration { return p99(w.mainJob) }

func p99(waits []time.Duration) time.Duration {
	if len(waits) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(waits))[(len(waits)*99+99)/100-1]
}

// score records a scenario, a window at a time.
type score struct {
	mu      sync.Mutex
	world   *World
	windows []*Window
	current *Window // outside the load, one that is not kept
	event   string  // for the next window
	verdict string
	used    map[*Host]time.Duration
	last    *catalog.Checkpoint
}

// watch counts the world's requests, and follows its checkpoints.
func (s *score) watch(w *World) {
	s.world = w
	s.current = &Window{reasons: map[string]int{}}
	s.used = map[*Host]time.Duration{}
	w.Obstruct(Hold, func(hop Hop) bool {
		if !hop.Reply {
			s.count(hop.Op)
		}
		return false
	})
}

func (s *score) count(op string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch op {
	case "get":
		s.current.Gets++
	case "put":
		s.current.Puts++
	case "list":
		s.current.Lists++
	case "call":
		s.current.Calls++
	}
}

func (s *score) begin(load float64) *Window {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.current = &Window{Start: s.world.Client.Now(), Event: s.event, Load: load, reasons: map[string]int{}}
	s.event = ""
	for h := range s.used {
		s.used[h] = h.Used()
	}
	s.windows = append(s.windows, s.current)
	return s.current
}

// end completes the current window with what the hosts and the checkpoint show.
func (s *score) end(w *World) {
	hosts := w.Hosts()
	live := map[commit.NodeID]bool{}
	for _, h := range hosts {
		live[h.ID()] = true
	}
	cp, err := w.Checkpoint()
	w.Client.Incident(err)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.measureCPU(hosts)
	if err == nil {
		s.compare(cp, live)
	}
	s.current = &Window{reasons: map[string]int{}}
}

func (s *score) measureCPU(hosts []*Host) {
	var query, ingest []float64
	for _, h := range hosts {
		used := h.Used()
		share := float64(used-s.used[h]) / float64(scoreWindow) / float64(h.Cores)
		s.used[h] = used
		s.current.Busiest = max(s.current.Busiest, share)
		if h.Query {
			query = append(query, share)
		} else {
			ingest = append(ingest, share)
		}
	}
	s.current.QueryCPU = mean(query)
	s.current.IngestCPU = mean(ingest)
}

func mean(values []float64) (m float64) {
	for _, v := range values {
		m += v / float64(len(values))
	}
	return m
}

// compare counts what has changed since the last window's checkpoint.
func (s *score) compare(cp *catalog.Checkpoint, live map[commit.NodeID]bool) {
	last := cmp.Or(s.last, cp)
	s.last = cp
	s.current.Checkpoints = int(cp.Generation - last.Generation)
	for kind, shards := range cp.Shards {
		for _, shard := range shards {
			if !slices.ContainsFunc(shard.Serving, func(id commit.NodeID) bool { return live[id] }) {
				s.current.Unserved++
			}
			parent := last.Shards[kind][last.Cuts(signal.Kind(kind)).Piece(shard.Keys.Lo)]
			for _, owner := range shard.Owners {
				if !slices.Contains(parent.Owners, owner) {
					s.current.Moves++
				}
			}
		}
	}
}

var particulars = regexp.MustCompile(`[0-9a-f]{16}|[0-9][0-9.]*|http://\S+`)

// attempted records one reply to a client.
func (s *score) attempted(e check.Exchange, write bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case !e.OK():
		s.current.Refused++
		s.current.reasons[fmt.Sprintf("%d %.200q", e.Status, particulars.ReplaceAllString(e.Text, "#"))]++
	case write:
		s.current.Writes++
	default:
		s.current.Reads++
	}
}

// observe records how an operation ended. waits, which may be nil, is one of its window's lists.
func (s *score) observe(win *Window, waits *[]time.Duration, due time.Time, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	wait := time.Since(due)
	if !ok {
		wait = never
		win.GivenUp++
	}
	if waits != nil {
		*waits = append(*waits, wait)
	}
}

// writeTable prints the windows, and the commonest reasons for which requests failed.
func writeTable(out io.Writer, windows []*Window) {
	const shownReasons = 8
	t := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	_, _ = fmt.Fprintln(t, "s\tload\tp99 ms\trule p99\tgiven up\twrites/s\treads/s\tfailed/s\tGET/s\tPUT/s\tLIST/s\tcalls/s\tcheckpoints\tmoves\tunserved\tquery CPU\tingest CPU\tbusiest\t")
	reasons := map[string]int{}
	for _, w := range windows {
		_, _ = fmt.Fprintf(t, "%.0f\t%.2f\t%s\t%s\t%d\t", w.Start.Seconds(), w.Load, millis(w.P99()), millis(p99(w.rules)), w.GivenUp)
		for _, n := range []int{w.Writes, w.Reads, w.Refused, w.Gets, w.Puts, w.Lists, w.Calls} {
			_, _ = fmt.Fprintf(t, "%.0f\t", float64(n)/scoreWindow.Seconds())
		}
		_, _ = fmt.Fprintf(t, "%d\t%d\t%d\t%.0f%%\t%.0f%%\t%.0f%%\t %s\n", w.Checkpoints, w.Moves, w.Unserved, 100*w.QueryCPU, 100*w.IngestCPU, 100*w.Busiest, w.Event)
		for reason, n := range w.reasons {
			reasons[reason] += n
		}
	}
	_ = t.Flush()
	commonest := slices.SortedFunc(maps.Keys(reasons), func(a, b string) int { return cmp.Or(reasons[b]-reasons[a], cmp.Compare(a, b)) })
	for _, reason := range commonest[:min(len(commonest), shownReasons)] {
		_, _ = fmt.Fprintf(out, "%8d × %s\n", reasons[reason], reason)
	}
}

func millis(d time.Duration) string {
	if d == never {
		return "never"
	}
	return fmt.Sprint(d.Milliseconds())
}
