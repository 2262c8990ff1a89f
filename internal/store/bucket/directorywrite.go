package bucket

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// draft creates a file in incoming. It is locked until it is closed, which shows that its writer lives.
func (d *directory) draft(write func(*os.File) error) (*os.File, error) {
	if err := d.makeRoot(); err != nil {
		return nil, err
	}
	name := filepath.Join(d.root, incoming, rand.Text()+lockedSuffix)
	create := func() (*os.File, error) { return os.OpenFile(name, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o666) }
	f, err := create()
	if absent(err) {
		// The root is not made again, since it may be a disk that is no longer mounted.
		_ = os.Mkdir(filepath.Dir(name), 0o777) // if that fails, so does the next line
		f, err = create()
	}
	if err != nil {
		return nil, err
	}
	_ = syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) // without it the draft may be removed, and the put tried again
	if err := write(f); err != nil {
		return nil, errors.Join(err, discard(f))
	}
	return f, nil
}

func discard(draft *os.File) error {
	err := os.Remove(draft.Name())
	if absent(err) {
		err = nil
	}
	return errors.Join(err, draft.Close())
}

// removeAbandoned removes the drafts of dead processes.
func (d *directory) removeAbandoned() error {
	drafts, err := os.ReadDir(filepath.Join(d.root, incoming))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range drafts {
		name := filepath.Join(d.root, incoming, entry.Name())
		if info, err := entry.Info(); err == nil && isAbandoned(name, info) {
			_ = os.Remove(name) // another process may be at it too
		}
	}
	return err
}

func isAbandoned(name string, info fs.FileInfo) bool {
	age := time.Since(info.ModTime())
	if !strings.HasSuffix(name, lockedSuffix) || age < time.Second || info.Sys().(*syscall.Stat_t).Nlink > 1 {
		return age > abandonedAfter
	}
	f, err := os.Open(name)
	if err != nil {
		return false
	}
	defer func() { _ = f.Close() }()
	return syscall.Flock(int(f.Fd()), syscall.LOCK_SH|syscall.LOCK_NB) == nil
}

func writing(data []byte) func(*os.File) error {
	return func(f *os.File) error {
		_, err := f.Write(data)
		return err
	}
}

func (d *directory) Put(ctx context.Context, key string, data []byte, cond Condition) (string, error) {
	if err := d.checkRoom(key, int64(len(data))); err != nil {
		return "", err
	}
	if err := d.store(ctx, key, cond, writing(data)); err != nil {
		return "", err
	}
	return etagOf(data), nil
}

// store makes what write writes the object at key, durably.
func (d *directory) store(ctx context.Context, key string, cond Condition, write func(*os.File) error) error {
	name, err := d.locate(ctx, key)
	if err != nil {
		return err
	}
	f, err := d.draft(func(f *os.File) error { return errors.Join(write(f), f.Sync()) })
	if err != nil {
		return denied(err)
	}
	draft := f.Name()
	// The lock must not pass to the object, where it would hold up others.
	for err = cmp.Or(f.Close(), errTryAgain); errors.Is(err, errTryAgain); {
		err = place(ctx, draft, name, cond)
	}
	if err == nil {
		if err := d.syncFolders(key); err != nil {
			return err // the draft stays, to tell readers that key is not durable
		}
	}
	_ = os.Remove(draft) // at worst it is left to removeAbandoned
	return denied(err)
}

// errTryAgain means that another process changed the file or its folder.
var errTryAgain = errors.New("the key changed meanwhile")

// place gives a draft the second name `name`, if cond holds.
func place(ctx context.Context, draft, name string, cond Condition) error {
	if cond.IfMatch == "" {
		switch err := create(draft, name); {
		case !errors.Is(err, fs.ErrExist):
			return err
		case cond.IfAbsent:
			return ErrConflict
		}
	}
	old, err := lock(ctx, name)
	switch {
	case absent(err) && cond.IfMatch != "":
		return ErrConflict
	case absent(err):
		return errTryAgain
	case err != nil:
		return err
	}
	defer func() { _ = old.Close() }()
	if cond.IfMatch != "" {
		data, err := io.ReadAll(old)
		if err != nil {
			return err
		} else if !cond.holds(etagOf(data)) {
			return ErrConflict
		}
	}
	moving := draft + ".moving"
	if err := os.Link(draft, moving); err != nil {
		return err
	}
	return os.Rename(moving, name)
}

// create links draft as name, or fails with fs.ErrExist.
func create(draft, name string) error {
	err := os.Link(draft, name)
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if _, err := os.Stat(draft); err != nil {
		return err
	}
	// A Delete may remove each folder again as soon as it is made.
	err = os.MkdirAll(filepath.Dir(name), 0o777)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return errTryAgain
}

// lock opens the file at name, which nobody else will replace or delete until it is closed.
func lock(ctx context.Context, name string) (*os.File, error) {
	for {
		f, err := os.Open(name)
		if err != nil {
			return nil, err
		}
		// It polls, so as to give up with ctx on a holder that is paused.
		err = syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		if err == nil && stillNamed(f, name) {
			return f, nil
		}
		_ = f.Close()
		if err != nil && !errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, fmt.Errorf("lock %s: %w", name, err)
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(time.Millisecond):
		}
	}
}

func stillNamed(f *os.File, name string) bool {
	held, heldErr := f.Stat()
	named, namedErr := os.Stat(name)
	return heldErr == nil && namedErr == nil && os.SameFile(held, named)
}

func (d *directory) Delete(ctx context.Context, keys []string) error {
	lastInFolder := map[string]string{}
	var kept *Undeleted
	for _, key := range keys {
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := d.remove(ctx, key); err != nil {
			kept = kept.add(denied(err), key)
			continue
		}
		lastInFolder[path.Dir(key)] = key
	}
	for folder, key := range lastInFolder {
		for folder != "." && syscall.Rmdir(filepath.Join(d.root, folder)) == nil {
			folder = path.Dir(folder)
		}
		if err := d.syncFolders(key); err != nil {
			return err
		}
	}
	return kept.orNil()
}

func (d *directory) remove(ctx context.Context, key string) error {
	name, err := d.locate(ctx, key)
	if err != nil {
		return err
	}
	old, err := lock(ctx, name)
	if absent(err) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(syscall.Unlink(name), old.Close())
}

func (d *directory) StartUpload(ctx context.Context, key string) (Upload, error) {
	if _, err := d.locate(ctx, key); err != nil {
		return nil, err
	}
	return &directoryUpload{bucket: d, key: key, parts: map[int]*os.File{}}, nil
}

type directoryUpload struct {
	bucket *directory
	key    string
	size   atomic.Int64 // of the parts, which take as much again while they are joined
	mu     sync.Mutex
	parts  map[int]*os.File // drafts; nil once completed or aborted
}

func (u *directoryUpload) PutPart(_ context.Context, n int, data []byte) error {
	if err := u.bucket.checkRoom(u.key, u.size.Load()+2*int64(len(data))); err != nil {
		return err
	}
	draft, err := u.bucket.draft(writing(data))
	if err != nil {
		return denied(err)
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	switch {
	case u.parts == nil:
		return errors.Join(ErrNotFound, discard(draft))
	case u.parts[n] != nil:
		return discard(draft)
	}
	u.parts[n] = draft
	u.size.Add(int64(len(data)))
	return nil
}

func (u *directoryUpload) Complete(ctx context.Context) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.parts == nil {
		return ErrNotFound
	}
	if err := u.bucket.checkRoom(u.key, u.size.Load()); err != nil {
		return err
	}
	if err := u.bucket.store(ctx, u.key, Condition{}, u.join); err != nil {
		return err
	}
	return u.end()
}

func (u *directoryUpload) join(whole *os.File) error {
	for n := 1; n <= len(u.parts); n++ {
		if u.parts[n] == nil {
			return fmt.Errorf("part %d of %s: %w", n, u.key, ErrNotFound)
		}
		if _, err := io.Copy(whole, io.NewSectionReader(u.parts[n], 0, math.MaxInt64)); err != nil {
			return err
		}
	}
	return nil
}

func (u *directoryUpload) Abort(context.Context) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.end()
}

func (u *directoryUpload) end() (err error) {
	for _, draft := range u.parts {
		err = errors.Join(err, discard(draft))
	}
	u.parts = nil
	return err
}
