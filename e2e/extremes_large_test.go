//go:build large

package e2e

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"pail/lab/check"
	"pail/lab/extreme"
	"pail/lab/launch"
)

const (
	extremeMemory = 2 << 30
	// extremeSenders is how many extreme writes are under way at once, so that many fall in one epoch.
	extremeSenders = 3
)

func TestHazard24RepetitiveText(t *testing.T) { withstand(t, shapesOf(extreme.Repetitive)) }

func TestHazard24NoisyText(t *testing.T) { withstand(t, shapesOf(extreme.Noisy)) }

func TestHazard24NumerousNames(t *testing.T) { withstand(t, shapesOf(extreme.Numerous)) }

func TestHazard24ResourcesOfLogs(t *testing.T) { withstand(t, shapesOf(extreme.Resources)) }

// A flush divides its rows by their distance from its median time. So when these writes share flushes, each
// round cuts the lines that are hours apart elsewhere, and those blocks do not merge. The next two tests have all merged.
func TestHazard24ExtremeTimes(t *testing.T) {
	r := newTrial(t, shapesOf(extreme.Untimely))
	r.logsMayStayUnmerged = true
	r.run(r.sendBesideOthers)
}

func TestHazard24ExtremeTimesButLinesHoursApart(t *testing.T) {
	withstand(t, slices.DeleteFunc(shapesOf(extreme.Untimely), func(s extreme.Shape) bool { return s.Name == "lines hours apart" }))
}

func TestHazard24ExtremeTimesFlushedApart(t *testing.T) {
	r := newTrial(t, shapesOf(extreme.Untimely))
	r.run(r.sendApart)
}

func TestHazard24AMillionStreams(t *testing.T) {
	withstand(t, slices.Repeat([]extreme.Shape{extreme.ShapeNamed(extreme.ManyStreams)}, 5))
}

// Other text in a block would hide how well this compresses.
func TestHazard24LongNamesAlone(t *testing.T) {
	name := extreme.ShapeNamed(extreme.LongName)
	withstand(t, []extreme.Shape{extreme.ShapeNamed(extreme.LongLabels), name, name, name, name})
}

func shapesOf(family extreme.Family) []extreme.Shape {
	return slices.DeleteFunc(slices.Clone(extreme.Shapes), func(s extreme.Shape) bool { return s.Family != family })
}

// trial is one node under extreme writes.
type trial struct {
	rig
	node   *launch.Process
	shapes []extreme.Shape
	writes []check.Write
	// logsMayStayUnmerged means that merges need rewrite only some of the logs.
	logsMayStayUnmerged bool
}

func withstand(t *testing.T, shapes []extreme.Shape) {
	r := newTrial(t, shapes)
	r.run(r.sendBesideOthers)
}

func newTrial(t *testing.T, shapes []extreme.Shape) trial {
	r := trial{rig: start(t, launch.Config{Memory: extremeMemory}), shapes: shapes}
	r.node = r.add(launch.Both, "--compact-interval=2s")
	for _, shape := range shapes {
		r.writes = append(r.writes, r.client.NewExtremeWrite(shape, 0))
	}
	return r
}

// sendBesideOthers has the writes flushed as they come, with an ordinary tenant's.
func (r trial) sendBesideOthers() {
	stop := r.keepOrdinaryTenantBusy()
	r.sendAll(r.writes)
	r.awaitFlush()
	stop()
}

// sendApart has each write flushed with no other rows of its signal, so that every round makes the same blocks.
func (r trial) sendApart() {
	batches := map[int][]check.Write{}
	seen := map[string]int{}
	for i, shape := range r.shapes {
		n := seen[shape.Signal]
		seen[shape.Signal]++
		batches[n] = append(batches[n], r.writes[i])
	}
	for n := range len(batches) {
		r.sendAll(batches[n])
		r.awaitFlush()
	}
}

// run sends a write of each shape at its full size, has it flushed and merged twice, and reads it back.
// The merges are brought about by sending all again, which makes blocks as large as the first.
func (r trial) run(sendAndFlush func()) {
	t := r.t
	for round := range 3 {
		before := r.metrics()
		sendAndFlush()
		r.progress("flushed")
		if round > 0 {
			r.awaitMerges(before)
			r.progress("merged")
		}
	}
	stop := r.keepOrdinaryTenantBusy()
	r.readAll()
	stop()
	r.progress("read back")

	peak, err := r.node.PeakRSS()
	require.NoError(t, err)
	assert.LessOrEqual(t, peak>>20, int64(extremeMemory>>20), "the peak of resident memory, in MiB, must be within --memory")
	assert.Zero(t, check.Metric(r.metrics(), "pail_merges_total", `outcome="failed"`))
	r.audit()
}

func (r trial) progress(what string) {
	peak, err := r.node.PeakRSS()
	require.NoError(r.t, err)
	page := r.metrics()
	r.t.Logf("%s at %.0f s: %.0f blocks of %.0f MiB, %.0f merges of %.0f MiB, a peak of %d MiB", what, r.client.Now().Seconds(),
		check.Metric(page, "pail_blocks"), check.Metric(page, "pail_block_bytes")/(1<<20),
		check.Metric(page, "pail_merges_total"), check.Metric(page, "pail_merged_bytes_total")/(1<<20), peak>>20)
}

func (r trial) metrics() []byte {
	e, _, page := r.client.Do(r.t.Context(), node(r.node), http.MethodGet, check.Request{Path: "/metrics"})
	require.True(r.t, e.OK(), "%+v", e)
	return page
}

// keepOrdinaryTenantBusy writes every signal and reads it back until stop is called. Each request must succeed at once.
func (r trial) keepOrdinaryTenantBusy() (stop func()) {
	ctx, cancel := context.WithCancel(r.t.Context())
	patient := context.WithoutCancel(ctx) // stop waits for the requests under way
	var running sync.WaitGroup
	running.Go(func() {
		for ctx.Err() == nil {
			writes := r.newWrites(1, false)
			for i, a := range r.send(patient, r.node, writes) {
				if !assert.True(r.t, a.OK(), "the ordinary tenant's write was refused: %+v", a) {
					return
				}
				q := check.Query{Tenant: writes[i].Tenant, Book: writes[i].Book, View: check.Whole, Tokens: []string{a.Token}}
				if read := r.client.Ask(patient, node(r.node), q); !assert.True(r.t, read.OK(), "the ordinary tenant's read was refused: %+v", read.Exchange) {
					return
				}
			}
		}
	})
	stop = func() {
		cancel()
		running.Wait()
	}
	r.t.Cleanup(stop)
	return stop
}

// sendAll sends each extreme write until it is acknowledged. Its tenant may be told to wait.
func (r trial) sendAll(writes []check.Write) {
	ctx := r.patiently()
	var senders errgroup.Group
	senders.SetLimit(extremeSenders)
	for _, w := range writes {
		senders.Go(func() error {
			a := r.client.Send(ctx, node(r.node), w, check.Encoding{})
			for a.Refused() && ctx.Err() == nil {
				time.Sleep(time.Second)
				a = r.client.Send(ctx, node(r.node), w, check.Encoding{})
			}
			assert.True(r.t, a.OK(), "%s: %+v", r.shape(w), a)
			return nil
		})
	}
	require.NoError(r.t, senders.Wait())
}

func (r trial) shape(w check.Write) string { return r.client.History().Books[w.Book].Shape }

// awaitFlush waits until all that has been acknowledged is in blocks.
func (r trial) awaitFlush() {
	// The backlog counts epochs, of two seconds or more. Once it is shorter than the wait has been, all that came before is flushed.
	began := time.Now()
	r.await("the extreme writes were flushed", func() bool {
		page := r.metrics()
		backlog := time.Duration(check.Metric(page, "pail_compaction_backlog_epochs")) * 2 * time.Second
		age := time.Duration(check.Metric(page, "pail_checkpoint_age_seconds") * float64(time.Second))
		return backlog+age+2*time.Second < time.Since(began)
	})
}

// awaitMerges waits until merging has come to rest, and requires that it has rewritten
// at least as much of each signal as there was when /metrics showed an earlier page.
func (r trial) awaitMerges(before []byte) {
	const quiet = 10 * time.Second // longer than an idle store waits before it plans a merge
	var page []byte
	var merges float64
	since := time.Now()
	r.await("merging came to rest", func() bool {
		page = r.metrics()
		done := check.Metric(page, "pail_merges_total")
		if done > merges || check.Metric(page, "pail_merges_due")+check.Metric(page, "pail_compaction_backlog_epochs") > 0 {
			merges = done
			since = time.Now()
		}
		return time.Since(since) > quiet
	})
	for _, signal := range check.Signals {
		label := `signal="` + string(signal) + `"`
		merged := check.Metric(page, "pail_merged_bytes_total", label) - check.Metric(before, "pail_merged_bytes_total", label)
		least := check.Metric(before, "pail_block_bytes", label)
		r.t.Logf("%.0f bytes of %s merged, where there had been %.0f", merged, signal, least)
		if r.logsMayStayUnmerged && signal == "logs" {
			least = 1
		}
		assert.GreaterOrEqual(r.t, merged, least, "bytes of %s merged", signal)
	}
}

// readAll requires that every page of every extreme write holds each of its rows once.
func (r trial) readAll() {
	ctx := r.patiently()
	var readers errgroup.Group
	readers.SetLimit(2)
	for _, w := range r.writes {
		readers.Go(func() error {
			for page := range r.client.Pages(w) {
				read := r.client.Insist(ctx, node(r.node), check.Query{Tenant: w.Tenant, Book: w.Book, Part: page})
				once := read.Seen[0] == check.Copies{Least: 1, Most: 1} && len(read.Strange) == 0
				if !assert.True(r.t, once, "%s, page %d: %+v %+v", r.shape(w), page, read.Exchange, read.Answer) {
					break
				}
			}
			return nil
		})
	}
	require.NoError(r.t, readers.Wait())
}
