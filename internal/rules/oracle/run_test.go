package oracle

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"pail/internal/logs"
	"pail/internal/metrics/chunk"
	"pail/internal/rules"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
)

// run is one playing of a world, and what it has left.
type run struct {
	world      world
	began      time.Time
	bucket     *bucket.Memory
	replicas   []*replica
	checkpoint atomic.Pointer[catalog.Checkpoint]
	running    sync.WaitGroup
	names      atomic.Uint64

	mu           sync.Mutex
	nodes        []*node // by slot
	lives        uint64
	downUntil    []time.Duration
	edited       time.Duration
	commits      []signal.Write
	sent         map[int]row // by the place of their commits
	effects      []effect
	steps, puts  int
	stepsInFault []int
	lastPut      time.Duration
	samples      map[string][]point // by series, in the order of time
	hindsight    []sample           // of ALERTS, for episodes that only late rows gave
	alerts       map[string]*alert  // by labels
	blind        []blindSpot
	statuses     []rules.Status // at the end
	lastEndDue   time.Duration  // of the pages that were still open then

	telling  sync.Mutex
	story    []string
	findings []finding
}

// finding is one thing that is wrong. Its kind stays the same while its world is shrunk.
type finding struct{ kind, text string }

func (r *run) now() time.Duration { return time.Since(r.began) }

func (r *run) until(at time.Duration) { time.Sleep(at - r.now()) }

// unique names the objects of rule files. A call's luck follows from its key, so those must be the same in every run.
func (r *run) unique() uint64 { return uint64(r.now()) + r.names.Add(1) }

func (r *run) find(kind, format string, args ...any) {
	r.telling.Lock()
	defer r.telling.Unlock()
	r.findings = append(r.findings, finding{kind, fmt.Sprintf(format, args...)})
}

func (r *run) must(err error) {
	if err != nil {
		r.find("an error", "%v", err)
	}
}

func (r *run) tell(format string, args ...any) {
	r.telling.Lock()
	defer r.telling.Unlock()
	r.story = append(r.story, fmt.Sprintf("%8.3f ", r.now().Seconds())+fmt.Sprintf(format, args...))
}

// play runs a world, and beside it any scenes of a test's own.
func play(t *testing.T, w world, scenes ...func(*run)) (r *run) {
	synctest.Test(t, func(*testing.T) {
		r = newRun(w)
		client := bucket.NewClient(r.bucket, bucket.ClientOptions{})
		ctx, cancel := context.WithCancel(context.Background())
		if w.begins == 0 {
			r.load(ctx, client, w.file)
		}
		for _, scene := range scenes {
			r.running.Go(func() { scene(r) })
		}
		for _, e := range w.edits {
			if e.at > w.begins {
				r.running.Go(func() { r.until(e.at); r.load(ctx, client, e.file) })
			}
		}
		for _, f := range w.faults {
			if f.kind == reloaded {
				r.running.Go(func() { r.until(f.from); r.load(ctx, client, w.fileAt(f.from)) })
			}
		}
		for _, row := range w.rows {
			if row.at+row.late < w.lasts {
				r.running.Go(func() { r.until(row.at + row.late); r.send(row) })
			}
		}
		for _, d := range w.deletions {
			r.running.Go(func() { r.until(d.at); r.delete(d) })
		}
		r.keepNodes()
		r.until(w.lasts + 3*second/4)
		r.readStatus(ctx, client)
		r.mu.Lock()
		for _, n := range r.nodes {
			n.kill()
		}
		r.mu.Unlock()
		cancel()
		r.running.Wait()
		client.Close()
		time.Sleep(5 * time.Minute) // for the calls that their senders have left
	})
	return r
}

func newRun(w world) *run {
	r := &run{
		world: w, began: time.Now(), bucket: bucket.NewMemory(), samples: map[string][]point{}, alerts: map[string]*alert{}, sent: map[int]row{},
		nodes: make([]*node, w.nodes), downUntil: make([]time.Duration, w.nodes), stepsInFault: make([]int, len(w.faults)),
	}
	r.checkpoint.Store(new(catalog.Checkpoint))
	for range w.nodes {
		r.replicas = append(r.replicas, r.newReplica())
	}
	return r
}

func (r *run) load(ctx context.Context, client *bucket.Client, f file) {
	r.must(rules.NewLibrary(ctx, client, r.unique).Change(ctx, tenant, map[string][]byte{"f": fmt.Appendf(nil, "%v# at %v\n", f, r.now())}))
	r.mu.Lock()
	defer r.mu.Unlock()
	r.edited = r.now()
	for _, n := range r.nodes {
		if n != nil {
			n.indexRead = 0
		}
	}
}

// keepNodes starts and kills them, and tells them of each other, until the faults are over.
func (r *run) keepNodes() {
	last := r.world.begins
	for _, f := range r.world.faults {
		last = max(last, f.until)
	}
	for r.until(r.world.begins + second/5); r.now() < last+2*missedAfter; time.Sleep(second / 2) {
		r.mu.Lock()
		for slot, n := range r.nodes {
			down := r.now() < r.downUntil[slot] || n != nil && n.is(dead)
			if down && n != nil {
				n.kill()
			} else if n == nil || n.killed.Load() {
				r.nodes[slot] = r.start(slot)
			}
		}
		for _, n := range r.nodes {
			r.showMembers(n)
		}
		r.mu.Unlock()
	}
}

func (r *run) showMembers(to *node) {
	roster := rosterOf(slices.DeleteFunc(slices.Clone(r.nodes), func(n *node) bool { return n != to && (n.isMissed() || to.is(rival)) })...)
	same := func(a, b catalog.Member) bool { return a.Node == b.Node }
	if !to.is(paused) && !slices.EqualFunc(roster.Members, to.Roster().Members, same) {
		to.roster.Store(roster)
		to.changed.Notify()
	}
}

func (r *run) send(row row) {
	source, at := signal.Source{Tenant: tenant, Hasher: signaltest.Hasher}, r.began.Add(row.at)
	var w signal.Write
	var err error
	if row.kind == line {
		w, err = logs.DecodeLokiJSON(source, fmt.Appendf(nil, `{"streams": [{"stream": {"service_name": "shop", "oven": %q}, "values": [["%d", "oops"]]}]}`, row.oven, at.UnixNano()))
	} else {
		b := chunk.NewBuilder(source)
		b.Series(labels.FromStrings("__name__", "heat", "oven", row.oven, "__replica__", row.replica).WithoutEmpty())
		b.Float(at.UnixMilli(), row.value())
		w, err = b.Finish()
	}
	r.must(err)
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.world.isDeleted(row, r.now()) {
		r.sent[len(r.commits)] = row
		r.commits = append(r.commits, w)
	}
}

var stale = math.Float64frombits(value.StaleNaN)

func (r row) value() float64 { return map[rowKind]float64{hot: 1, gone: stale}[r.kind] }

func (r *run) committed() []signal.Write {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.commits
}

func (r *run) notePut() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.puts++
	r.lastPut = r.now()
}

// readStatus asks a node that evaluates nothing.
func (r *run) readStatus(ctx context.Context, client *bucket.Client) {
	n := &node{run: r, replica: r.replicas[0], follows: math.MaxInt64}
	n.roster.Store(rosterOf(n))
	statuses, err := n.newRuler(ctx, client).Status(ctx, tenant, func(*rules.Group) bool { return true })
	r.must(err)
	r.statuses = statuses
}
