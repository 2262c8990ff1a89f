package sim

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"time"

	"pail/internal/store/bucket"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
	"pail/lab/faults"
)

// jump is a change of the bucket's clock: from then on it is off by so much.
type jump struct {
	at  time.Time
	off time.Duration
}

// SetBucketClock makes the bucket's clock wrong by off, from now on.
func (w *World) SetBucketClock(off time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.jumps = append(w.jumps, jump{time.Now(), off})
}

// stamp returns what the bucket's clock said at a moment.
func (w *World) stamp(at time.Time) time.Time {
	w.mu.Lock()
	defer w.mu.Unlock()
	var off time.Duration
	for _, j := range w.jumps {
		if !at.Before(j.at) {
			off = j.off
		}
	}
	return at.Add(off)
}

// link is one host's way to the bucket.
type link struct {
	*Host
	bucket bucket.Bucket
}

func newLink(h *Host) link {
	return link{h, faults.Wrap(cmp.Or(h.Store, h.world.Store), h.world.Model)}
}

// send takes a request past the obstacles to the store, and its reply back.
func send[T any](ctx context.Context, l link, op, key string, do func(context.Context, bucket.Bucket) (T, error)) (none T, err error) {
	w, hop := l.world, Hop{Caller: l.Name, Callee: Bucket, Op: op, Key: key}
	if l.life.Err() != nil {
		return none, errCut
	}
	l.cpu.spend(l.Costs.BucketRequest)
	late := func() {
		if w.pass(w.life, hop) == nil {
			_, _ = do(w.life, l.bucket)
		}
	}
	changes := op == "put" || op == "delete"
	if err := w.pass(ctx, hop); err != nil {
		if changes && errors.Is(err, errHeld) {
			go late()
		}
		return none, err
	}
	if changes && l.draw(100) < uint64(l.Echoes) {
		time.AfterFunc(time.Duration(l.draw(uint64(maxEcho))), late)
	}
	value, err := do(ctx, l.bucket)
	if err := w.pass(ctx, Hop{hop.Caller, hop.Callee, op, key, true}); err != nil {
		return none, err
	}
	return value, err
}

func (l link) payForBytes(key string, data []byte) {
	cost := l.Costs.KiB
	if strings.HasPrefix(key, "catalog/") {
		cost += l.Costs.CheckpointKiB
	}
	l.cpu.spend(perKiB(cost, data))
}

// maxEcho is how late the second copy of a request may come.
const maxEcho = 30 * time.Second

func (l link) Get(ctx context.Context, key string, opt bucket.GetOptions) (bucket.Object, error) {
	object, err := send(ctx, l, "get", key, func(ctx context.Context, b bucket.Bucket) (bucket.Object, error) { return b.Get(ctx, key, opt) })
	l.payForBytes(key, object.Data)
	object.Modified = l.world.stamp(object.Modified).Add(l.Skew)
	return object, err
}

func (l link) Put(ctx context.Context, key string, data []byte, cond bucket.Condition) (string, error) {
	if strings.HasPrefix(key, segment.Folder) {
		l.segments.Add(1)
	}
	l.payForBytes(key, data)
	return send(ctx, l, "put", key, func(ctx context.Context, b bucket.Bucket) (string, error) { return b.Put(ctx, key, data, cond) })
}

func (l link) List(ctx context.Context, prefix, after string) (bucket.Page, error) {
	folder := prefix
	if prefix == commit.RegistrationsPrefix { // faults are aimed at folders
		folder = commit.LanesFolder
	}
	page, err := send(ctx, l, "list", folder, func(ctx context.Context, b bucket.Bucket) (bucket.Page, error) { return b.List(ctx, prefix, after) })
	for i, e := range page.Entries {
		page.Entries[i].Modified = l.world.stamp(e.Modified).Add(l.Skew)
	}
	return page, err
}

func (l link) Delete(ctx context.Context, keys []string) error {
	_, err := send(ctx, l, "delete", keys[0], func(ctx context.Context, b bucket.Bucket) (any, error) {
		err := b.Delete(ctx, keys)
		if deleting := l.world.Deleting.Load(); deleting != nil {
			(*deleting)(l.Name, keys)
		}
		return nil, err
	})
	return err
}

func (l link) Place() bucket.Place { return l.bucket.Place() }

// StartUpload is never needed, since no block here is large enough for parts.
func (l link) StartUpload(context.Context, string) (bucket.Upload, error) {
	return nil, bucket.ErrDenied
}
