package shard

import (
	"context"
	"errors"
	"math"
	"slices"

	"pail/internal/base/keys"
	"pail/internal/base/round"
	"pail/internal/base/wire"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// rereadsAtOnce is how many commits one scan reads from the bucket at a time.
const rereadsAtOnce = 32

// Step makes a scan read the rows that some commits added: those of Until that are not in Since.
//
// Each holds the commits up to the end of its Epoch, and those of its Frontier. That must
// list all that are past the floor of the scan's snapshot, so that a tail need know no epochs.
type Step struct {
	Since, Until catalog.Snapshot
	// Time is that of signal.Flushed.
	Time int64
}

// Encode appends s.
func (s *Step) Encode(w *wire.Writer) {
	s.Since.Encode(w)
	s.Until.Encode(w)
	w.Int(s.Time)
}

// DecodeStep reads what Step.Encode wrote.
func DecodeStep(r *wire.Reader) *Step {
	return &Step{Since: catalog.DecodeSnapshot(r), Until: catalog.DecodeSnapshot(r), Time: r.Int()}
}

func (s *Step) flushed() *signal.Flushed {
	epochs := signal.Epochs{First: s.Since.Epoch + 1, Last: math.MaxUint64}
	if s.Since.Frontier.Covers(s.Until.Frontier) {
		epochs.Last = s.Until.Epoch
	}
	return &signal.Flushed{Since: holderOf(s.Since), Until: holderOf(s.Until), Epochs: epochs, Time: s.Time}
}

func holderOf(s catalog.Snapshot) func(signal.Origin) bool {
	return func(o signal.Origin) bool {
		return o.Epoch <= s.Epoch || s.Frontier.Holds(commit.ID{Lane: commit.LaneID(o.Lane), Seq: o.Seq})
	}
}

// narrowToStep turns the view of a snapshot into that of a step.
func (s *Server) narrowToStep(ctx context.Context, view *signal.View, req Request, r *replica, v *version) error {
	since := req.Step.Since
	r.mu.Lock()
	view.Visible = r.commits.below(func(l *lane) uint64 { return since.Frontier.At(l.id).Next }).has
	r.mu.Unlock()
	if !v.cp.Inside(v.high, since) {
		view.Flushed = req.Step.flushed()
	}

	unflushed := slices.DeleteFunc(slices.Collect(req.Step.Until.Frontier.Since(since.Frontier)), v.compacted)
	found, excerpted := r.held(unflushed)
	view.Added = []signal.Chunk{}
	for _, c := range found {
		view.Added = append(view.Added, chunksFor(req, c.chunks)...)
	}
	for some := range slices.Chunk(excerpted, rereadsAtOnce) {
		sched.Pause(ctx)
		chunks, err := round.Map(ctx, some, func(ctx context.Context, id commit.ID) ([]signal.Chunk, error) {
			return s.reread(ctx, view, req, id)
		})
		if err != nil {
			return err
		}
		view.Added = append(view.Added, slices.Concat(chunks...)...)
	}
	return nil
}

// chunksFor returns the chunks that may have rows for a request.
func chunksFor(req Request, chunks []signal.Chunk) []signal.Chunk {
	return slices.DeleteFunc(within(chunks, req.Keys), func(c signal.Chunk) bool { return c.Tenant != req.Tenant })
}

// reread returns a request's chunks of a commit that the tail had no room to keep whole.
// If that is swept by now, the query must start again, and will find it in blocks.
func (s *Server) reread(ctx context.Context, view *signal.View, req Request, id commit.ID) ([]signal.Chunk, error) {
	rec, err := s.readRecord(ctx, id)
	if errors.Is(err, bucket.ErrNotFound) {
		return nil, ErrOvertaken
	}
	if err != nil {
		return nil, err
	}
	var want segment.Ranges
	want[req.Kind] = []keys.Range{req.Keys}
	size := segment.Size(rec, want)
	if err := view.Borrow(size); err != nil {
		return nil, err
	}
	defer func() { _ = view.Borrow(-size) }() // giving back cannot fail
	rows, err := segment.Read(ctx, s.Client, rec, want)
	if errors.Is(err, bucket.ErrNotFound) {
		return nil, ErrOvertaken
	}
	if err != nil {
		return nil, err
	}
	chunks := chunksFor(req, rows[req.Kind])
	detach(chunks)
	return chunks, view.Charge(sizeOf(chunks))
}
