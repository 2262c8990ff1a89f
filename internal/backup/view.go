package backup

import (
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/google/btree"

	"pail/internal/base/wire"
	"pail/internal/store/block"
	"pail/internal/store/bucket"
)

// view is a bucket that shows objects of other buckets under keys of its own. Writing to it never changes those:
// it keeps new objects in memory, except for blocks, which may be large.
type view struct {
	// newBlocks takes the blocks that are written to the view. It may be nil if none is.
	newBlocks *bucket.Client
	// versioned, which may be nil, is asked whether a key that the view lacks has been deleted.
	versioned *bucket.Client

	mu      sync.Mutex
	objects *btree.BTreeG[located]
	memory  *bucket.Memory
	writing sync.Mutex // is held from the test of a put's condition to the put
}

// located is an object of a view.
type located struct {
	bucket.Entry
	in *bucket.Client // nil for one in memory
	at string
}

func newView() *view {
	return &view{objects: btree.NewG(32, func(a, b located) bool { return a.Key < b.Key }), memory: bucket.NewMemory()}
}

// client returns a client of the view, which the caller must close. The clients below it hedge already.
func (v *view) client() *bucket.Client {
	return bucket.NewClient(v, bucket.ClientOptions{NoHedging: true, Sound: wire.Sealed})
}

// show makes an object of another bucket appear at a key.
func (v *view) show(key string, in *bucket.Client, e bucket.Entry) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.objects.ReplaceOrInsert(located{Entry: bucket.Entry{Key: key, Size: e.Size, Modified: e.Modified, ETag: e.ETag}, in: in, at: e.Key})
}

// keep adds an object in memory.
func (v *view) keep(key string, data []byte) (etag string) {
	etag, _ = v.memory.Put(context.Background(), key, data, bucket.Condition{}) // it has no way to fail
	v.show(key, nil, bucket.Entry{Key: key, Size: int64(len(data)), Modified: time.Now(), ETag: etag})
	return etag
}

func (v *view) Get(ctx context.Context, key string, opt bucket.GetOptions) (bucket.Object, error) {
	v.mu.Lock()
	found, ok := v.objects.Get(located{Entry: bucket.Entry{Key: key}})
	v.mu.Unlock()
	switch {
	case ok && found.in == nil:
		return v.memory.Get(ctx, key, opt)
	case ok:
		return found.in.GetSound(ctx, found.at, opt, nil) // the view's own client checks it
	case v.versioned != nil:
		if _, err := v.versioned.Get(ctx, key, bucket.GetOptions{Length: 1}); err != nil {
			return bucket.Object{}, err
		}
	}
	return bucket.Object{}, bucket.ErrNotFound
}

func (v *view) Put(ctx context.Context, key string, data []byte, cond bucket.Condition) (string, error) {
	if strings.HasPrefix(key, block.Folder) {
		etag, err := v.newBlocks.Put(ctx, key, data, cond)
		if err == nil {
			v.showNewBlock(key, int64(len(data)))
		}
		return etag, err
	}
	v.writing.Lock()
	defer v.writing.Unlock()
	if cond != (bucket.Condition{}) {
		held, err := v.Get(ctx, key, bucket.GetOptions{})
		if err != nil && !errors.Is(err, bucket.ErrNotFound) {
			return "", err
		}
		if cond.IfMatch != held.ETag {
			return "", bucket.ErrConflict
		}
	}
	return v.keep(key, data), nil
}

func (v *view) showNewBlock(key string, size int64) {
	v.show(key, v.newBlocks, bucket.Entry{Key: key, Size: size, Modified: time.Now()})
}

func (v *view) List(_ context.Context, prefix, after string) (page bucket.Page, err error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.objects.AscendGreaterOrEqual(located{Entry: bucket.Entry{Key: max(prefix, after+"\x00")}}, func(l located) bool {
		if !strings.HasPrefix(l.Key, prefix) {
			return false
		}
		if page.More = len(page.Entries) == bucket.PageSize; !page.More {
			page.Entries = append(page.Entries, l.Entry)
		}
		return !page.More
	})
	return page, nil
}

func (v *view) Delete(_ context.Context, keys []string) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, key := range keys {
		v.objects.Delete(located{Entry: bucket.Entry{Key: key}})
	}
	return nil
}

func (*view) Place() bucket.Place { return nil }

func (v *view) StartUpload(ctx context.Context, key string) (bucket.Upload, error) {
	upload, err := v.newBlocks.StartUpload(ctx, key)
	return viewUpload{upload, v, key}, err
}

type viewUpload struct {
	bucket.Upload
	view *view
	key  string
}

func (u viewUpload) Complete(ctx context.Context) error {
	if err := u.Upload.Complete(ctx); err != nil {
		return err
	}
	page, err := u.view.newBlocks.List(ctx, u.key, "")
	for _, e := range page.Entries {
		u.view.showNewBlock(e.Key, e.Size)
	}
	return err
}
