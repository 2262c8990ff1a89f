package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// incoming is the folder of the files that are not objects yet.
	incoming = ".incoming"
	// lockedSuffix marks those that their writer keeps locked.
	lockedSuffix = ".locked"
	// abandonedAfter is the age at which any other is taken for a dead process's.
	abandonedAfter = 6 * time.Hour
)

// directory is a Bucket in which each object is a plain file at its key.
// Any number of processes may share it.
//
// An object is written and synced as a draft in incoming, then hard-linked into
// place, which fails if the key is taken. Whoever replaces or deletes an object
// holds a lock on the old file. The draft's name is removed only once the folders
// are synced, so a reader that finds a file with two names syncs them itself:
// nothing is ever seen that a power cut could take back.
type directory struct {
	root   string
	made   atomic.Bool // by the first write
	space  func(folder string) (free, total int64, err error)
	blocks blockSizes
}

func openDirectory(root string) (*directory, error) {
	d := &directory{root: filepath.Clean(root), space: space}
	return d, d.removeAbandoned()
}

// makeRoot makes the directory if it is absent. Only a write may, so that reading a mistyped path leaves nothing behind.
func (d *directory) makeRoot() error {
	if d.made.Load() {
		return nil
	}
	if err := os.MkdirAll(filepath.Join(d.root, incoming), 0o777); err != nil {
		return err
	}
	// The parent may be one that this user cannot read, and so did not add to.
	_ = syncFolder(filepath.Dir(d.root))
	d.made.Store(true)
	return nil
}

// locate returns the file of key.
func (d *directory) locate(ctx context.Context, key string) (string, error) {
	if !fs.ValidPath(key) || strings.HasPrefix(key, ".") {
		return "", fmt.Errorf("%w: a directory cannot hold the key %q", ErrDenied, key)
	}
	return filepath.Join(d.root, key), ctx.Err()
}

func absent(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) }

// denied wraps in ErrDenied the errors that no retry will cure.
func denied(err error) error {
	for _, lasting := range []error{fs.ErrPermission, syscall.EROFS, syscall.ENOTDIR, syscall.EISDIR, syscall.ENAMETOOLONG} {
		if errors.Is(err, lasting) {
			return fmt.Errorf("%w: %w", ErrDenied, err)
		}
	}
	return err
}

func syncFolder(name string) error {
	f, err := os.Open(name)
	if absent(err) {
		return nil // emptied and removed meanwhile
	} else if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// syncFolders makes durable every name on the way to key.
func (d *directory) syncFolders(key string) error {
	for key != "." {
		key = path.Dir(key)
		if err := syncFolder(filepath.Join(d.root, key)); err != nil {
			return err
		}
	}
	return nil
}

// settle makes key durable if its writer has not finished doing so.
func (d *directory) settle(key string, info fs.FileInfo) error {
	if info.Sys().(*syscall.Stat_t).Nlink == 1 {
		return nil
	}
	return d.syncFolders(key)
}

func (d *directory) Get(ctx context.Context, key string, opt GetOptions) (Object, error) {
	name, err := d.locate(ctx, key)
	if err != nil {
		return Object{}, err
	}
	f, err := os.Open(name)
	if absent(err) {
		return Object{}, ErrNotFound
	} else if err != nil {
		return Object{}, denied(err)
	}
	defer func() { _ = f.Close() }()
	info, err := f.Stat()
	if err != nil {
		return Object{}, err
	} else if info.IsDir() {
		return Object{}, ErrNotFound
	}
	if err := d.settle(key, info); err != nil {
		return Object{}, err
	}
	return readObject(f, info, opt)
}

func readObject(f *os.File, info fs.FileInfo, opt GetOptions) (Object, error) {
	needed := opt
	if opt.IfNoneMatch != "" {
		needed = GetOptions{} // the ETag is a hash of the whole
	}
	from, to := needed.clip(info.Size())
	object := Object{Data: make([]byte, to-from), Modified: info.ModTime()}
	if _, err := io.ReadFull(io.NewSectionReader(f, from, to-from), object.Data); err != nil {
		return Object{}, err
	}
	if to-from < info.Size() {
		return object, nil
	}
	if object.ETag = etagOf(object.Data); object.ETag == opt.IfNoneMatch {
		return Object{}, ErrNotModified
	}
	from, to = opt.clip(info.Size())
	object.Data = object.Data[from:to]
	return object, nil
}

func (d *directory) List(ctx context.Context, prefix, after string) (Page, error) {
	folder := prefix[:strings.LastIndexByte(prefix, '/')+1]
	if _, err := d.locate(ctx, folder+"key"); err != nil {
		return Page{}, err
	}
	if prefix == PartsFolder { // whoever finds no unfinished upload there can count on there being none
		if err := d.removeAbandoned(); err != nil {
			return Page{}, denied(err)
		}
	}
	var page Page
	err := d.walk(folder, prefix, after, &page)
	return page, denied(err)
}

// walk adds to page, in order, the keys under a folder, which is empty or ends in a slash.
func (d *directory) walk(folder, prefix, after string, page *Page) error {
	entries, err := os.ReadDir(filepath.Join(d.root, folder))
	if absent(err) {
		return nil
	} else if err != nil {
		return err
	}
	var keys []string
	for _, entry := range entries {
		key := folder + entry.Name()
		if entry.IsDir() {
			key += "/" // so that it sorts as the keys in it do
		}
		reaches := key > after || entry.IsDir() && strings.HasPrefix(after, key)
		if reaches && strings.HasPrefix(key, prefix) && key[0] != '.' {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	for _, key := range keys {
		if strings.HasSuffix(key, "/") {
			err = d.walk(key, prefix, after, page)
		} else {
			err = d.describe(key, page)
		}
		if err != nil || page.More {
			return err
		}
	}
	return nil
}

func (d *directory) describe(key string, page *Page) error {
	info, err := os.Stat(filepath.Join(d.root, key))
	if absent(err) {
		return nil
	} else if err != nil {
		return err
	}
	page.add(Entry{Key: key, Size: info.Size(), Modified: info.ModTime()})
	return d.settle(key, info)
}
