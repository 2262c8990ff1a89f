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
	operations     sync.WaitGroup
	mainJob, rules []time.Duration
	GivenUp        int
	// live is mainJob less the time for which the balancer left each with dead hosts, and worstHeld the longest of those that it left so.
	live      []time.Duration
	worstHeld time.Duration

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
	out     io.Writer
	printed chan struct{} // closed once the last window is in the table
	reasons map[string]int
	used    map[*Host]time.Duration
	last    *catalog.Catalog
}

// watch counts the world's requests, and begins the table.
func (s *score) watch(w *World, out io.Writer) {
	s.out = out
	s.reasons = map[string]int{}
	s.printed = make(chan struct{})
	close(s.printed)
	_, _ = fmt.Fprintln(out, tableHead)
	s.world = w
	s.current = new(Window)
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
	s.current = &Window{Start: s.world.Client.Now(), Event: s.event, Load: load}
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
	stored, err := w.catalog()
	w.Client.Incident(err)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.measureCPU(hosts)
	if err == nil {
		s.compare(stored, live)
	}
	s.printRow(s.current)
	s.current = new(Window)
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

// compare counts what has changed since the last window. A replacement that inherits a shard is no move.
func (s *score) compare(stored *catalog.Catalog, live map[commit.NodeID]bool) {
	last := cmp.Or(s.last, stored)
	s.last = stored
	s.current.Checkpoints = int(stored.Current().Generation - last.Current().Generation)
	for kind, shards := range stored.Roster().Shards {
		for _, shard := range shards {
			if !slices.ContainsFunc(shard.Serving, func(id commit.NodeID) bool { return live[id] }) {
				s.current.Unserved++
			}
			parent := last.Roster().Replicas(signal.Kind(kind), shard.Keys)
			for _, owner := range parent.Owners {
				if live[owner] && !slices.Contains(shard.Owners, owner) {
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
		s.reasons[fmt.Sprintf("%d %.200q", e.Status, particulars.ReplaceAllString(e.Text, "#"))]++
	case write:
		s.current.Writes++
	default:
		s.current.Reads++
	}
}

// observeLive records how long a main job took, and how much of that it was left with dead hosts.
func (s *score) observeLive(win *Window, took, held time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	win.live = append(win.live, took-held)
	if held > 0 {
		win.worstHeld = max(win.worstHeld, took-held)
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

const (
	tableHead = "   s  load  p99 ms rule p99 given up writes/s reads/s failed/s  GET/s PUT/s LIST/s calls/s checkpoints moves unserved query CPU ingest CPU busiest"
	tableRow  = "%4.0f %5.2f %7s %8s %8d %8d %7d %8d %6d %5d %6d %7d %11d %5d %8d %8.0f%% %9.0f%% %6.0f%%  %s\n"
)

// printRow prints a window once its operations have ended, after those before it.
func (s *score) printRow(w *Window) {
	before := s.printed
	printed := make(chan struct{})
	s.printed = printed
	go func() {
		defer close(printed)
		<-before
		w.operations.Wait()
		const per = int(scoreWindow / time.Second)
		_, _ = fmt.Fprintf(s.out, tableRow, w.Start.Seconds(), w.Load, millis(w.P99()), millis(p99(w.rules)), w.GivenUp,
			w.Writes/per, w.Reads/per, w.Refused/per, w.Gets/per, w.Puts/per, w.Lists/per, w.Calls/per,
			w.Checkpoints, w.Moves, w.Unserved, 100*w.QueryCPU, 100*w.IngestCPU, 100*w.Busiest, w.Event)
	}()
}

// await returns once every operation has ended.
func (s *score) await() { <-s.printed }

// printReasons prints the commonest reasons for which requests failed.
func (s *score) printReasons() {
	const shown = 8
	commonest := slices.SortedFunc(maps.Keys(s.reasons), func(a, b string) int { return cmp.Or(s.reasons[b]-s.reasons[a], cmp.Compare(a, b)) })
	for _, reason := range commonest[:min(len(commonest), shown)] {
		_, _ = fmt.Fprintf(s.out, "%8d × %s\n", s.reasons[reason], reason)
	}
}

func millis(d time.Duration) string {
	if d == never {
		return "never"
	}
	return fmt.Sprint(d.Milliseconds())
}
