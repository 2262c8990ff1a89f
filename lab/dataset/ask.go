package dataset

import (
	"bytes"
	"context"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"pail/lab/launch"
)

// warmUps is how often a question is asked before it is timed. A cache may keep only what is read twice.
const warmUps = 2

func (r *run) askAll(ctx context.Context, set Set, rows int64) (*Report, error) {
	metrics, err := launch.Scrape(ctx, r.node.URL) // the bucket still has the inputs of merges
	if err != nil {
		return nil, err
	}
	blocks, _ := metrics.Sum("pail_blocks", "")
	stored, _ := metrics.Sum("pail_block_bytes", "")
	report := &Report{Rows: rows, Blocks: int64(blocks), PailBytes: int64(stored), Peer: set.Peer.Name, PeerBytes: bytesIn(r.peerDir())}
	if err := r.cluster.Store.SetProfile(ctx, r.Profile); err != nil {
		return nil, err
	}
	awaitIdle(ctx, r.node) // which may be filling its --cache-dir
	r.say("asking %s", r.node.URL)
	for _, q := range set.Questions {
		title := q.Kind + " " + q.Name
		if r.Only != nil && !r.Only.MatchString(title) {
			continue
		}
		ofPail, ofPeer := r.turnsOf(q)
		result := Result{Name: q.Name, Kind: q.Kind}
		if r.Cold != nil && r.Cold.MatchString(title) {
			if result.Cold, err = r.askCold(ctx, ofPail); err != nil {
				return nil, err
			}
		}
		if result.Warm, err = r.askPail(ctx, ofPail, warmUps, r.Runs); err != nil {
			return nil, err
		}
		if r.peer != nil && q.Peer.Path != "" {
			result.Peer = timed(ctx, ofPeer, r.peer.URL, warmUps)
			if result.Peer.Refused == "" {
				result.Peer = timed(ctx, ofPeer, r.peer.URL, r.Runs)
			}
		}
		r.say("%s", result.line())
		report.Results = append(report.Results, result)
	}
	report.average()
	return report, ctx.Err()
}

// turns is the forms of a question that one system is asked, one after another. It begins again after the last.
type turns struct {
	requests []Request
	checks   []func([]byte) error // which may be nil
	asked    int
}

func (r *run) turnsOf(q Question) (ofPail, ofPeer *turns) {
	ofPail, ofPeer = new(turns), new(turns)
	for _, form := range append([]Question{q}, q.Others...) {
		if !r.Cached {
			form.Pail = form.Pail.uncached()
		}
		ofPail.requests = append(ofPail.requests, form.Pail)
		ofPail.checks = append(ofPail.checks, form.Check)
		ofPeer.requests = append(ofPeer.requests, form.Peer)
		ofPeer.checks = append(ofPeer.checks, nil)
	}
	return ofPail, ofPeer
}

func (t *turns) next() (Request, func([]byte) error) {
	i := t.asked % len(t.requests)
	t.asked++
	return t.requests[i], t.checks[i]
}

// askCold asks a new node that has loaded what it keeps in memory.
func (r *run) askCold(ctx context.Context, q *turns) (Timing, error) {
	if err := r.cluster.Renew(ctx); err != nil {
		return Timing{}, err
	}
	awaitIdle(ctx, r.node)
	return r.askPail(ctx, q, 0, 1)
}

func (r *run) askPail(ctx context.Context, q *turns, untimed, runs int) (Timing, error) {
	if t := timed(ctx, q, r.node.URL, untimed); t.Refused != "" || t.Wrong != "" {
		return t, nil
	}
	before, err := r.cluster.Store.Stats(ctx)
	if err != nil {
		return Timing{}, err
	}
	t := timed(ctx, q, r.node.URL, runs)
	after, err := r.cluster.Store.Stats(ctx)
	t.BytesRead = (after.BytesRead - before.BytesRead) / int64(max(runs, 1))
	t.Gets = (after.Requests.Get - before.Requests.Get) / int64(max(runs, 1))
	return t, err
}

// timed returns the median of some runs. It stops at the first that is refused, or that fails a check which is not nil.
func timed(ctx context.Context, q *turns, base string, runs int) (t Timing) {
	var times []time.Duration
	var checked []byte
	for range runs {
		request, check := q.next()
		began := time.Now()
		body, err := request.send(ctx, base)
		if err != nil {
			return Timing{Refused: err.Error()}
		}
		times = append(times, time.Since(began))
		if check != nil && (checked == nil || len(q.requests) > 1 || !bytes.Equal(body, checked)) {
			if err := check(body); err != nil {
				return Timing{Wrong: err.Error()}
			}
			checked = body
		}
		slices.Sort(times)
		t.Millis = times[len(times)/2].Seconds() * 1000
	}
	return t
}

// bytesIn adds up the files that it can find under a directory.
func bytesIn(dir string) (total int64) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			total += info.Size()
		}
		return nil
	})
	return total
}
