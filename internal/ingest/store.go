package ingest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// stuckAfter is how long a record may take, hedges included, before its key is taken to be stuck and its batches
// go again on the spare lane. It is also the least time that a flusher has before a write goes to another too.
const stuckAfter = 300 * time.Millisecond

// built is a batch as a segment.
type built struct {
	rows     segment.Slice
	object   []byte
	sections []segment.Section
	outline  segment.Index // without a number
}

// attempt is the progress of one batch on one lane.
type attempt struct {
	lane     *commit.Lane
	uploaded bool // and not yet committed
	id       commit.ID
	err      error
}

// store commits a batch on one lane or, if that is stuck or over, on another.
// When both succeed the batch is stored twice, just as after a client's retry.
// It calls uploaded when a segment is in the bucket.
func (w *Writer) store(ctx context.Context, rows segment.Slice, uploaded func()) (commit.ID, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	seg := w.build(ctx, rows)
	progress := make(chan attempt, 2*len(w.lanes.lanes))
	var trying []*commit.Lane
	var due <-chan time.Time
	var last error
	tries := 0
	wanted := true
	for {
		changed := w.lanes.changed.Next()
		if lane := w.lanes.choose(trying); wanted && lane != nil {
			tries++
			if tries > 1 {
				w.meter.resentBatches.Inc()
			}
			trying = append(trying, lane)
			wanted = false
			go w.try(ctx, lane, seg, progress)
			seg.object = slices.Clip(seg.object) // the room for a label is that try's
		}
		select {
		case <-ctx.Done():
			return commit.ID{}, errors.Join(errors.New("the bucket did not answer in time"), last)
		case <-changed:
		case <-due:
			wanted = true
		case a := <-progress:
			switch {
			case a.uploaded:
				uploaded()
				due = time.After(stuckAfter)
			case a.err == nil:
				return a.id, nil
			default:
				last = a.err
				trying = slices.DeleteFunc(trying, func(l *commit.Lane) bool { return l == a.lane })
				wanted = errors.Is(a.err, commit.ErrLaneOver)
				if !wanted {
					due = time.After(stuckAfter)
				}
				w.lanes.changed.Notify()
			}
		}
	}
}

// storeOnNewLane commits a batch on a lane of its own, in the time of two puts.
func (w *Writer) storeOnNewLane(ctx context.Context, rows segment.Slice) (commit.ID, error) {
	seg := w.build(ctx, rows)
	progress := make(chan attempt, 2)
	w.try(ctx, w.Lanes.OpenAtOnce(commit.Ingest, w.observer()), seg, progress)
	close(progress)
	for a := range progress {
		if !a.uploaded {
			return a.id, a.err
		}
	}
	return commit.ID{}, context.Cause(ctx)
}

// build packs rows into fewer bytes, and makes them a segment.
func (w *Writer) build(ctx context.Context, rows segment.Slice) built {
	defer prometheus.NewTimer(w.meter.build).ObserveDuration()
	ctx, task := sched.Start(ctx, sched.Control, "") // all of a zone's writes wait for it, and only one client for a decoding
	defer task.End()
	_ = sched.Yield(ctx) // if ctx has ended, the upload says so
	if w.Pack != nil {
		for kind := range signal.Kinds {
			rows[kind] = w.Pack(kind, rows[kind])
		}
	}
	object, sections := segment.Build(rows)
	return built{rows, object, sections, segment.Index{Sections: sections}.Outline(object)}
}

// try takes the two steps of a commit on one lane.
func (w *Writer) try(ctx context.Context, lane *commit.Lane, seg built, progress chan<- attempt) {
	report := func(a attempt) {
		select {
		case progress <- a:
		case <-ctx.Done():
		}
	}
	claim := lane.Claim()
	size := int64(len(seg.object))
	claim.Copies = w.copies(size)
	defer claim.Abandon()
	began := time.Now()
	winner, err := w.upload(ctx, lane.Lane, claim, segment.Labelled(seg.object, seg.outline, claim.Forecast()))
	if err != nil {
		report(attempt{lane: lane, err: fmt.Errorf("upload a segment: %w", err)})
		return
	}
	took := time.Since(began)
	w.meter.segment.Observe(took.Seconds())
	claim.Copies = w.recordCopies(claim.Copies, size, took)
	report(attempt{lane: lane, uploaded: true})
	index := segment.Index{Number: winner.Number, Sections: seg.sections}
	seg.outline.Number = winner.Number
	id, err := claim.Commit(ctx, index.Encode(), note{seg.outline, seg.rows})
	if err == nil {
		w.meter.record.Observe((time.Since(began) - took).Seconds())
	}
	if !claim.MayBeCommitted() { // on an idle lane, nothing else would ever show it to be garbage
		w.losers.add([]segment.ID{winner})
	}
	report(attempt{lane: lane, id: id, err: err})
}

// note is what the Feed needs to know of one entry of a record.
type note struct {
	outline segment.Index
	rows    segment.Slice
}

// observer joins the notes of a record's entries.
type observer struct{ Feed }

func (w *Writer) observer() commit.Observer {
	if w.Feed == nil {
		return nil
	}
	return observer{w.Feed}
}

func (o observer) Putting(id commit.ID, notes []any) {
	outline := commit.Record{ID: id}
	var rows segment.Slice
	for _, n := range notes {
		outline.Entries = append(outline.Entries, n.(note).outline.Encode())
		rows.Append(n.(note).rows, segment.Everything)
	}
	o.Offer(outline, rows)
}
