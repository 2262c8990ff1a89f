package shard

import (
	"context"
	"errors"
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
// A block does not say which commit brought a row. So a commit that has left the
// tail is read from the bucket again, and once it is swept the scan fails with signal.ErrGap.
type Step struct {
	Since catalog.Snapshot
	Until commit.Frontier
}

// Encode appends s.
func (s *Step) Encode(w *wire.Writer) {
	s.Since.Encode(w)
	s.Until.Encode(w)
}

// DecodeStep reads what Step.Encode wrote.
func DecodeStep(r *wire.Reader) *Step {
	return &Step{Since: catalog.DecodeSnapshot(r), Until: commit.DecodeFrontier(r)}
}

// narrowToStep turns the view of a snapshot into that of a step.
func (s *Server) narrowToStep(ctx context.Context, view *signal.View, req Request, r *replica, v *version) error {
	since := req.Step.Since
	r.mu.Lock()
	view.Visible = r.commits.below(func(l *lane) uint64 { return since.Frontier.At(l.id).Next }).has
	r.mu.Unlock()
	if !v.cp.Inside(v.high, since) { // the blocks may have the step's own rows
		view.Blocks = func(int64, int64) []signal.Block { return nil }
	}

	found, flushed := r.held(slices.Collect(req.Step.Until.Since(since.Frontier)))
	view.Added = []signal.Chunk{}
	for _, c := range found {
		view.Added = append(view.Added, chunksFor(req, c.chunks)...)
	}
	for some := range slices.Chunk(flushed, rereadsAtOnce) {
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

// reread returns a request's chunks of a commit that has been flushed.
func (s *Server) reread(ctx context.Context, view *signal.View, req Request, id commit.ID) ([]signal.Chunk, error) {
	rec, err := s.readRecord(ctx, id)
	if errors.Is(err, bucket.ErrNotFound) {
		return nil, signal.ErrGap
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
		return nil, signal.ErrGap
	}
	if err != nil {
		return nil, err
	}
	chunks := chunksFor(req, rows[req.Kind])
	detach(chunks)
	return chunks, view.Charge(sizeOf(chunks))
}
