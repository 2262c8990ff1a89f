package faults

import (
	"context"
	"errors"
	"io"

	"pail/internal/store/bucket"
)

var faultErrors = [...]error{
	InternalError: errors.New("the store had an internal error"),
	SlowDown:      bucket.ErrSlowDown,
	Conflict:      bucket.ErrBusy,
	Dropped:       errors.New("the store closed the connection"),
	Cut:           io.ErrUnexpectedEOF,
}

// Wrap returns b as seen through m, with no HTTP in between.
func Wrap(b bucket.Bucket, m *Model) bucket.Bucket { return &faulty{b, m} }

type faulty struct {
	inner bucket.Bucket
	model *Model
}

// through runs a call under m. The call also returns the size of its reply.
func through[T any](ctx context.Context, m *Model, r Request, call func(context.Context) (T, int64, error)) (T, error) {
	var none, value T
	var err error
	if ctx.Err() != nil {
		return none, ctx.Err()
	}
	fault := m.Run(ctx, r, func() (size int64) {
		value, size, err = call(context.WithoutCancel(ctx))
		return size
	})
	switch {
	case fault == NoFault:
		return value, err
	case ctx.Err() != nil:
		return none, ctx.Err()
	}
	return none, faultErrors[fault]
}

func (m *Model) do(ctx context.Context, r Request, call func(context.Context) error) error {
	_, err := through(ctx, m, r, func(ctx context.Context) (struct{}, int64, error) { return struct{}{}, 0, call(ctx) })
	return err
}

func (f *faulty) Get(ctx context.Context, key string, opt bucket.GetOptions) (bucket.Object, error) {
	return through(ctx, f.model, Request{Op: Get, Key: key}, func(ctx context.Context) (bucket.Object, int64, error) {
		object, err := f.inner.Get(ctx, key, opt)
		return object, int64(len(object.Data)), err
	})
}

func (f *faulty) Put(ctx context.Context, key string, data []byte, cond bucket.Condition) (string, error) {
	r := Request{Op: Put, Key: key, Size: int64(len(data)), Conditional: cond != bucket.Condition{}}
	return through(ctx, f.model, r, func(ctx context.Context) (string, int64, error) {
		etag, err := f.inner.Put(ctx, key, data, cond)
		return etag, 0, err
	})
}

func (f *faulty) List(ctx context.Context, prefix, after string) (bucket.Page, error) {
	return through(ctx, f.model, Request{Op: List, Key: prefix}, func(ctx context.Context) (bucket.Page, int64, error) {
		const bytesPerEntry = 250 // of XML
		page, err := f.inner.List(ctx, prefix, after)
		if err == nil {
			listed := f.model.Listed(prefix, after, page.Entries)
			if len(listed) > 0 || !page.More { // a Bucket refuses a page that goes on from nowhere
				page.Entries = listed
			}
		}
		return page, int64(len(page.Entries)) * bytesPerEntry, err
	})
}

func (f *faulty) Delete(ctx context.Context, keys []string) error {
	r := Request{Op: Delete}
	if len(keys) > 0 {
		r.Key = keys[0]
	}
	return f.model.do(ctx, r, func(ctx context.Context) error { return f.inner.Delete(ctx, keys) })
}

func (f *faulty) Place() bucket.Place { return f.inner.Place() }

func (f *faulty) StartUpload(ctx context.Context, key string) (bucket.Upload, error) {
	return through(ctx, f.model, Request{Op: Put, Key: key}, func(ctx context.Context) (bucket.Upload, int64, error) {
		inner, err := f.inner.StartUpload(ctx, key)
		if err != nil {
			return nil, 0, err
		}
		return &faultyUpload{inner, f.model, key}, 0, nil
	})
}

type faultyUpload struct {
	inner bucket.Upload
	model *Model
	key   string
}

func (u *faultyUpload) PutPart(ctx context.Context, n int, data []byte) error {
	r := Request{Op: Put, Key: u.key, Size: int64(len(data))}
	return u.model.do(ctx, r, func(ctx context.Context) error { return u.inner.PutPart(ctx, n, data) })
}

func (u *faultyUpload) Complete(ctx context.Context) error {
	return u.model.do(ctx, Request{Op: Put, Key: u.key}, u.inner.Complete)
}

func (u *faultyUpload) Abort(ctx context.Context) error {
	return u.model.do(ctx, Request{Op: Delete, Key: u.key}, u.inner.Abort)
}
