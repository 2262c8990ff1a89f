// Package bucket is the only way to durable state. A Bucket makes single
// attempts against S3, Google Cloud Storage, Azure Blob Storage, a directory or memory;
// a Client adds hedging, retries and the request meter.
package bucket

import (
	"context"
	"errors"
	"fmt"
	"time"

	"pail/internal/base/spare"
)

// The replies that mean something. Any other error from a write leaves its
// effect unknown: it may have happened, and it may still happen later.
var (
	ErrNotFound    = errors.New("no such object")
	ErrConflict    = errors.New("the write's condition did not hold") // 412, or If-Match on nothing
	ErrNotModified = errors.New("the object has not changed")
	ErrSlowDown    = errors.New("the store asks to slow down")
	ErrDenied      = errors.New("the store refuses the request") // credentials, or no such bucket
)

// ErrBusy is S3's 409, and Google's 429 about one object: another put of the key is under way, or has just ended.
// It shows neither that an object exists nor that a condition fails, so a Client waits and tries again.
var ErrBusy = errors.New("the key is busy with another put")

// ErrDeleted is ErrNotFound from a bucket with versions, which knows that the key has been deleted.
var ErrDeleted = fmt.Errorf("%w: it has been deleted", ErrNotFound)

// PageSize is the most keys that one List returns or one Delete takes.
const PageSize = 1000

// Bucket is a strongly consistent object store. Each call is one attempt.
// Callers must not change the bytes that they pass in or get back.
type Bucket interface {
	Get(ctx context.Context, key string, opt GetOptions) (Object, error)
	Put(ctx context.Context, key string, data []byte, cond Condition) (etag string, err error)
	// List returns, in order, the first keys that start with prefix and sort after `after`.
	List(ctx context.Context, prefix, after string) (Page, error)
	// Delete removes up to PageSize keys. A key that is absent is not an error.
	// If only some of them cannot be removed, the error is an *Undeleted.
	Delete(ctx context.Context, keys []string) error
	// StartUpload begins an object that is too large to hold in memory.
	StartUpload(ctx context.Context, key string) (Upload, error)
	// Place says where the objects are. It sends no request.
	Place() Place
}

// GetOptions narrows a Get. The zero value reads the whole object.
type GetOptions struct {
	Offset, Length int64  // Length 0 reads all; an object that ends early gives fewer bytes
	IfNoneMatch    string // ErrNotModified if this is still the ETag
	Load           Load
	Copies         int // how many attempts a Client starts at once, unless the store is slow; at least one
	// Loan, which may be nil, may be given the reply's bytes to own.
	Loan *spare.Loan
}

// Condition guards a Put. The zero value always holds.
type Condition struct {
	IfAbsent bool
	IfMatch  string
}

// Object is the reply to a Get.
type Object struct {
	Data     []byte
	ETag     string    // may be empty if only a part was read
	Modified time.Time // by the bucket's clock
}

// Page is the reply to a List.
type Page struct {
	Entries []Entry
	More    bool
	// Resume is set if there is More and there are no Entries, as where a bucket with versions has
	// only delete markers. It takes the place of `after` in the next call.
	Resume string
}

// Entry is one listed object.
type Entry struct {
	Key      string
	Size     int64
	Modified time.Time // by the bucket's clock
	ETag     string    // may be empty
}

// Upload is an object on its way up in parts. It is invisible until Complete.
type Upload interface {
	// PutPart stores part n, counted from 1. All but the last have at least 5 MiB.
	// It may be repeated, or raced, with the same bytes.
	PutPart(ctx context.Context, n int, data []byte) error
	Complete(ctx context.Context) error
	Abort(ctx context.Context) error
}
