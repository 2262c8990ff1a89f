// Package exporter serves GET /api/v1/export, which streams all the rows of a selector in the format of package export.
//
// The reply is one read, so it has one snapshot. The read goes page by page, and gives back each page's memory before
// the next. A reply that cannot be finished says why in place of its last line, and is then cut off.
package exporter

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"pail/internal/api"
	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/sched"
	"pail/internal/signal"
)

const (
	maxPageBytes = 8 << 20
	// patience is how long an export that keeps going may fail to read a page.
	patience = time.Minute
)

var errLostSnapshot = refusal.Unavailable.Errorf("its snapshot is lost, since a shard has moved or been compacted, or needed the memory: " +
	"try again, export less time at once, or use --keep-going")

// Register adds the route to s.
func Register(s *api.Server) {
	s.HandleQuery("GET /api/v1/export", api.Fail, func(w http.ResponseWriter, r *http.Request) {
		asked, err := parse(s, r)
		if err != nil {
			api.Fail(w, err)
			return
		}
		(&reply{request: asked, out: newOutput(w, asked.query.Kind)}).serve(r.Context())
	})
}

type pageBytesKey struct{}

// WithPageBytes returns a context that replaces the size of a page. Tests draw it at random.
func WithPageBytes(ctx context.Context, bytes int) context.Context {
	return context.WithValue(ctx, pageBytesKey{}, bytes)
}

// pageBytes lets a page take a quarter of what a query may, at eight times its bytes.
func pageBytes(ctx context.Context) int {
	bytes, _ := ctx.Value(pageBytesKey{}).(int)
	return cmp.Or(bytes, int(min(sched.From(ctx).TaskBytes()/64, maxPageBytes)))
}

// reply is an export that is under way.
type reply struct {
	*request
	out *output

	pager     pager
	moved     time.Time // when the last page was read
	rows      int64
	snapshots int
	// broken is why no more rows can be written, if so.
	broken error
}

func (r *reply) serve(ctx context.Context) {
	_, err := r.server.Read(ctx, r.out.w, r.query, r.run)
	for r.mayGoOn(err) && round.Sleep(ctx, time.Second) {
		_, err = r.server.Read(ctx, r.out.w, r.query, r.run)
	}
	r.out.ctx = ctx
	switch {
	case err == nil:
		err = r.out.end(r.rows, r.snapshots)
	case !r.out.begun:
		api.Fail(r.out.w, err)
		return
	case r.broken == nil:
		r.out.fail(err)
	}
	if err != nil {
		api.CutOff(r.out.w)
	}
}

// mayGoOn leaves it to the client to try again until the reply has begun.
func (r *reply) mayGoOn(failure error) bool {
	return failure != nil && r.keepGoing && r.out.begun && r.broken == nil && refusal.Of(failure).Retryable() && time.Since(r.moved) < patience
}

// run is called again, with a newer snapshot, if it fails for want of its own.
func (r *reply) run(ctx context.Context, scanner signal.Scanner) error {
	read := scanner.(signal.Lasting)
	switch {
	case r.broken != nil:
		return r.broken
	case !r.out.begun:
		r.pager = r.begin(read.Contents(*r.query.Lasts), pageBytes(ctx))
		r.snapshots = 1
	case r.pager.Done():
	case !r.keepGoing:
		return errLostSnapshot
	default:
		r.snapshots++
	}
	r.out.ctx, r.out.moved = ctx, read.Moved
	for !r.pager.Done() {
		sched.Pause(ctx) // since this may wait for an issuer's keys
		if err := cmp.Or(r.allowed(), sched.Yield(ctx)); err != nil {
			return err
		}
		var next page
		err := sched.TaskOf(ctx).Retry(ctx, func() (err error) {
			next, err = r.pager.read(ctx, scanner)
			return err
		})
		if refusal.Of(err) == refusal.OverLimit && r.pager.Shrink() {
			continue
		} else if err != nil {
			return err
		}
		if r.broken = r.write(next); r.broken != nil {
			return r.broken
		}
		r.moved = time.Now()
	}
	return nil
}

func (r *reply) write(p page) error {
	lines := api.NewJSONWriter(r.out)
	rows, err := p(lines)
	r.rows += int64(rows)
	return cmp.Or(err, lines.Flush(), r.out.endPage())
}
