package bucket

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"pail/internal/base/outgoing"
)

// service is the requests of one vendor's SDK, which must not retry. Names include the bucket's prefix.
// A refusal is a *serviceError. An ETag is whatever the service's conditions go by, and differs after each write.
type service interface {
	// get returns a reply of success, whose body must be closed.
	get(ctx context.Context, name string, opt GetOptions) (reply *http.Response, etag string, err error)
	// put gives a condition that does not hold the code PreconditionFailed.
	put(ctx context.Context, name string, data []byte, cond Condition) (etag string, err error)
	// list begins with from, and not after it. It may return fewer than most, or none, and still have a next token.
	list(ctx context.Context, prefix, from, token string, most int) (entries []Entry, next string, err error)
	delete(ctx context.Context, name string) error

	// putPart keeps a part of an object where no listing of that object's folder shows it.
	putPart(ctx context.Context, name string, n int, data []byte) error
	// joinParts makes the object. It may be repeated.
	joinParts(ctx context.Context, name string, parts []int) error
	dropParts(ctx context.Context, name string, parts []int) error
}

// errIncomplete is for a reply of success that lacks what it should say. SDKs take an empty body for an empty answer.
var errIncomplete = errors.New("the store's reply is incomplete")

// cloudBucket is a Bucket under a prefix in Google Cloud Storage or Azure Blob Storage. See journal/clouds.md.
type cloudBucket struct {
	service  service
	address  *url.URL // of the prefix, at its endpoint
	prefix   string   // empty, or ends in a slash
	place    Place
	renewals renewals
}

func (b *cloudBucket) Get(ctx context.Context, key string, opt GetOptions) (Object, error) {
	reply, etag, err := b.service.get(context.WithValue(ctx, loadKey{}, opt.Load), b.prefix+key, opt)
	switch {
	case endsEarly(err):
		return Object{}, nil
	case err != nil:
		return Object{}, classify(err)
	case reply.StatusCode == http.StatusNotModified, etag != "" && etag == opt.IfNoneMatch:
		discardBody(reply)
		return Object{}, ErrNotModified
	case etag == "":
		discardBody(reply)
		return Object{}, errIncomplete
	}
	return objectIn(ctx, reply, key, etag, opt)
}

func (b *cloudBucket) Put(ctx context.Context, key string, data []byte, cond Condition) (string, error) {
	etag, err := b.service.put(ctx, b.prefix+key, data, cond)
	switch _, code := refusalOf(err); {
	case cond != (Condition{}) && (code == "PreconditionFailed" || code == "NoSuchKey"):
		return "", ErrConflict
	case code == codeBusyKey:
		return "", fmt.Errorf("%w: %w", ErrBusy, err)
	case err == nil && etag == "":
		return "", errIncomplete
	}
	return etag, classify(err)
}

func (b *cloudBucket) List(ctx context.Context, prefix, after string) (Page, error) {
	after, token, _ := strings.Cut(after, tokenMark)
	from := ""
	if after > prefix {
		from = b.prefix + after
	}
	entries, next, err := b.service.list(ctx, b.prefix+prefix, from, token, PageSize+1)
	if err != nil {
		return Page{}, classify(err)
	}
	for i, e := range entries {
		entries[i].Key = strings.TrimPrefix(e.Key, b.prefix)
	}
	if len(entries) > 0 && entries[0].Key == after {
		entries = entries[1:]
	}
	page := Page{Entries: entries[:min(len(entries), PageSize)], More: next != "" || len(entries) > PageSize}
	return page.resumable(prefix, after, token, next)
}

func (b *cloudBucket) Delete(ctx context.Context, keys []string) error {
	return deleteEach(ctx, keys, func(ctx context.Context, key string) error {
		return classify(b.service.delete(ctx, b.prefix+key))
	})
}

func (b *cloudBucket) StartUpload(_ context.Context, key string) (Upload, error) {
	return &cloudUpload{service: b.service, name: b.prefix + key, parts: map[int]bool{}}, nil
}

// cloudUpload remembers its parts and its end, since neither service knows of uploads.
type cloudUpload struct {
	service service
	name    string
	ended   atomic.Bool
	mu      sync.Mutex
	parts   map[int]bool
}

func (u *cloudUpload) PutPart(ctx context.Context, n int, data []byte) error {
	if u.ended.Load() {
		return ErrNotFound
	}
	u.mu.Lock()
	u.parts[n] = true
	u.mu.Unlock()
	return classify(u.service.putPart(ctx, u.name, n, data))
}

func (u *cloudUpload) sortedParts() []int {
	u.mu.Lock()
	defer u.mu.Unlock()
	return slices.Sorted(maps.Keys(u.parts))
}

func (u *cloudUpload) Complete(ctx context.Context) error {
	if u.ended.Load() {
		return ErrNotFound
	}
	if err := u.service.joinParts(ctx, u.name, u.sortedParts()); err != nil {
		return classify(err)
	}
	_ = u.Abort(ctx) // the object stands, and parts that are left expire
	return nil
}

func (u *cloudUpload) Abort(ctx context.Context) error {
	u.ended.Store(true)
	return u.service.dropParts(ctx, u.name, u.sortedParts())
}

// loadKey has the Load in the context of a Get.
type loadKey struct{}

// pools gives each Load connections of its own, behind the one HTTP client that an SDK takes.
type pools struct {
	reads  [loads]*http.Transport
	others *http.Transport
}

func newPools() *pools {
	p := &pools{others: outgoing.Long.Transport()}
	tuneTransport(p.others)
	for load := range loads {
		p.reads[load] = p.others.Clone()
	}
	return p
}

func (p *pools) RoundTrip(r *http.Request) (*http.Response, error) {
	if load, ok := r.Context().Value(loadKey{}).(Load); ok {
		return p.reads[load].RoundTrip(r)
	}
	return p.others.RoundTrip(r)
}
