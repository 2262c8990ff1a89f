package bucket

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/btree"
	"github.com/zeebo/xxh3"
)

// Memory is a Bucket that lives and dies with the process.
type Memory struct {
	mu      sync.RWMutex
	objects *btree.BTreeG[*keyed]
	deleted map[string]bool // nil unless it marks deletions
	number  uint64
}

// memories counts those that have been made.
var memories atomic.Uint64

type keyed struct {
	key string
	Object
}

// NewMemory returns an empty Memory.
func NewMemory() *Memory {
	return &Memory{objects: btree.NewG(32, func(a, b *keyed) bool { return a.key < b.key }), number: memories.Add(1)}
}

// Place is like that of no other Memory in this process.
func (m *Memory) Place() Place { return Place{fmt.Sprintf("memory:%016x", m.number)} }

// MarkDeletions has the Memory answer ErrDeleted from now on, as a bucket with versions does.
func (m *Memory) MarkDeletions() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.deleted = map[string]bool{}
}

// etagOf depends on the bytes alone, as S3's ETag does: an object that is
// rewritten with the same bytes still matches.
func etagOf(data []byte) string { return fmt.Sprintf(`"%x"`, xxh3.Hash128(data).Bytes()) }

// holds reports whether c allows a write over the object with this ETag,
// which is empty if there is none.
func (c Condition) holds(etag string) bool {
	return (!c.IfAbsent || etag == "") && (c.IfMatch == "" || c.IfMatch == etag)
}

// clip returns the bounds of what o reads from an object of this size.
func (o GetOptions) clip(size int64) (from, to int64) {
	from = min(max(o.Offset, 0), size)
	if o.Length <= 0 {
		return from, size
	}
	return from, from + min(o.Length, size-from)
}

// Get implements Bucket.
func (m *Memory) Get(ctx context.Context, key string, opt GetOptions) (Object, error) {
	if err := ctx.Err(); err != nil {
		return Object{}, err
	}
	m.mu.RLock()
	found, ok := m.objects.Get(&keyed{key: key})
	deleted := m.deleted[key]
	m.mu.RUnlock()
	if !ok && deleted {
		return Object{}, ErrDeleted
	}
	if !ok {
		return Object{}, ErrNotFound
	}
	if opt.IfNoneMatch == found.ETag {
		return Object{}, ErrNotModified
	}
	object := found.Object
	from, to := opt.clip(int64(len(object.Data)))
	object.Data = object.Data[from:to:to]
	if loan := opt.Loan; loan != nil { // as any other store does, so that tests meet a loan's end
		object.Data = append(loan.Get(len(object.Data))[:0], object.Data...)
		loan.Own(object.Data)
	}
	return object, nil
}

// Put implements Bucket.
func (m *Memory) Put(ctx context.Context, key string, data []byte, cond Condition) (string, error) {
	if err := ctx.Err(); err != nil {
		return "", err
	}
	next := &keyed{key, Object{Data: bytes.Clone(data), ETag: etagOf(data), Modified: time.Now()}}
	m.mu.Lock()
	defer m.mu.Unlock()
	var current string
	if old, ok := m.objects.Get(next); ok {
		current = old.ETag
	}
	if !cond.holds(current) {
		return "", ErrConflict
	}
	m.objects.ReplaceOrInsert(next)
	return next.ETag, nil
}

// List implements Bucket.
func (m *Memory) List(ctx context.Context, prefix, after string) (Page, error) {
	if err := ctx.Err(); err != nil {
		return Page{}, err
	}
	first := prefix
	if after >= prefix {
		first = after + "\x00"
	}
	m.mu.RLock()
	defer m.mu.RUnlock()
	var page Page
	m.objects.AscendGreaterOrEqual(&keyed{key: first}, func(o *keyed) bool {
		return strings.HasPrefix(o.key, prefix) && page.add(Entry{o.key, int64(len(o.Data)), o.Modified, o.ETag})
	})
	return page, nil
}

// add appends e, or notes that there is more and returns false if p is full.
func (p *Page) add(e Entry) bool {
	if p.More = len(p.Entries) == PageSize; !p.More {
		p.Entries = append(p.Entries, e)
	}
	return !p.More
}

// Delete implements Bucket.
func (m *Memory) Delete(ctx context.Context, keys []string) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, key := range keys {
		m.objects.Delete(&keyed{key: key})
		if m.deleted != nil {
			m.deleted[key] = true
		}
	}
	return nil
}

// StartUpload implements Bucket.
func (m *Memory) StartUpload(ctx context.Context, key string) (Upload, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return &memoryUpload{bucket: m, key: key, parts: map[int][]byte{}}, nil
}

type memoryUpload struct {
	bucket *Memory
	key    string
	mu     sync.Mutex
	parts  map[int][]byte // nil once completed or aborted
}

func (u *memoryUpload) PutPart(_ context.Context, n int, data []byte) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.parts == nil {
		return ErrNotFound
	}
	u.parts[n] = bytes.Clone(data)
	return nil
}

func (u *memoryUpload) Complete(ctx context.Context) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.parts == nil {
		return ErrNotFound
	}
	ordered := make([][]byte, len(u.parts))
	for i := range ordered {
		var ok bool
		if ordered[i], ok = u.parts[i+1]; !ok {
			return fmt.Errorf("part %d of %s: %w", i+1, u.key, ErrNotFound)
		}
	}
	_, err := u.bucket.Put(ctx, u.key, bytes.Join(ordered, nil), Condition{})
	if err == nil {
		u.parts = nil
	}
	return err
}

func (u *memoryUpload) Abort(context.Context) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.parts = nil
	return nil
}
