package bucket

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

// A process waits for another's claim for a while, and then takes it away. That is always safe.
const (
	leastPatience = time.Second
	mostPatience  = 16 * time.Second
)

// patience grows when this process's own claims are taken away, since the disk may then be slow for all.
func (d *directory) patience() time.Duration {
	return min(leastPatience<<(2*min(d.fenced.Load(), 8)), mostPatience)
}

// held is an object that no other process replaces or deletes, unless it first makes this one's change fail.
//
// A file system has no conditional rename. But a rename fails if either of its folders is gone, so each change is a rename
// into or out of a folder of its own, the claim. That lies in the key's stand, which has room for one. To remove
// the claim of a paused process is to fence it.
//
// The file is also locked, since 872a33df knows no claims and takes an exclusive lock.
type held struct {
	*os.File
	// claim is empty if none could be made, as on a full disk. The lock is then exclusive.
	claim string
	by    *directory
}

func (d *directory) hold(ctx context.Context, name string) (h held, err error) {
	if info, err := os.Stat(name); err != nil {
		return h, err
	} else if info.IsDir() {
		return h, &os.PathError{Op: "hold", Path: name, Err: syscall.EISDIR}
	}
	h.by = d
	if h.claim, err = d.claim(ctx, name); err == nil {
		h.File, err = lock(ctx, name)
	} else if ctx.Err() == nil {
		h.File, err = lockAs(ctx, name, syscall.LOCK_EX)
	}
	if err != nil {
		h.release()
	}
	return h, err
}

// claim returns a new folder that is alone in the stand of a file.
func (d *directory) claim(ctx context.Context, name string) (string, error) {
	folder, own := filepath.Join(d.root, incoming), rand.Text()
	key, _ := filepath.Rel(d.root, name) // name was joined to the root
	stand := filepath.Join(folder, fmt.Sprintf("%x", sha256.Sum256([]byte(key))))
	for {
		// An empty stand would be anyone's, so it arrives with its claim. The rename fails while the stand has another.
		made := filepath.Join(folder, rand.Text())
		err := errors.Join(os.Mkdir(made, 0o777), os.Mkdir(filepath.Join(made, own), 0o777))
		if err == nil {
			err = syscall.Rename(made, stand)
		}
		if err == nil {
			d.rivals.Delete(stand)
			return filepath.Join(stand, own), nil
		}
		_ = os.RemoveAll(made)
		if !errors.Is(err, os.ErrExist) {
			return "", err
		}
		if rivals, _ := os.ReadDir(stand); len(rivals) > 0 && d.waitedFor(stand, rivals[0].Name()) > d.patience() {
			if err := os.RemoveAll(filepath.Join(stand, rivals[0].Name())); errors.Is(err, os.ErrPermission) {
				return "", err
			}
		}
		if err := pause(ctx); err != nil {
			return "", err
		}
	}
}

// rival is another's claim, and when this process first saw it.
type rival struct {
	name string
	seen time.Time
}

// waitedFor counts across calls, since each may give up sooner than the patience ends.
func (d *directory) waitedFor(stand, claim string) time.Duration {
	stored, _ := d.rivals.Load(stand)
	if r, _ := stored.(rival); r.name == claim {
		return time.Since(r.seen)
	}
	d.rivals.Store(stand, rival{claim, time.Now()})
	return 0
}

// replaceBy gives a draft the object's name.
func (h held) replaceBy(draft string) error {
	moving := draft + ".moving"
	if h.claim != "" {
		moving = filepath.Join(h.claim, "new")
	}
	if err := os.Link(draft, moving); err != nil {
		if _, lost := os.Stat(draft); lost != nil {
			return err
		}
		return h.unlessFenced(err)
	}
	return h.unlessFenced(os.Rename(moving, h.Name()))
}

func (h held) remove() error {
	if h.claim == "" {
		return syscall.Unlink(h.Name())
	}
	return h.unlessFenced(os.Rename(h.Name(), filepath.Join(h.claim, "old")))
}

func (h held) unlessFenced(err error) error {
	if h.claim != "" && errors.Is(err, os.ErrNotExist) {
		h.by.fenced.Add(1)
		return errTryAgain
	}
	return err
}

func (h held) release() {
	if h.claim != "" {
		_ = os.RemoveAll(h.claim) // or else the next to want it does
		_ = syscall.Rmdir(filepath.Dir(h.claim))
	}
	_ = h.Close()
}

// lock opens the file at name, which only the holder of its claim will replace or delete until it is closed.
func lock(ctx context.Context, name string) (*os.File, error) {
	return lockAs(ctx, name, syscall.LOCK_SH)
}

func lockAs(ctx context.Context, name string, how int) (*os.File, error) {
	for {
		f, err := os.Open(name)
		if err != nil {
			return nil, err
		}
		// It polls, so as to give up with ctx on a holder that is paused.
		err = syscall.Flock(int(f.Fd()), how|syscall.LOCK_NB)
		if err == nil && stillNamed(f, name) {
			return f, nil
		}
		_ = f.Close()
		if err != nil && !errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, fmt.Errorf("lock %s: %w", name, err)
		}
		if err := pause(ctx); err != nil {
			return nil, err
		}
	}
}

func pause(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(time.Millisecond):
		return nil
	}
}

func stillNamed(f *os.File, name string) bool {
	opened, openedErr := f.Stat()
	named, namedErr := os.Stat(name)
	return openedErr == nil && namedErr == nil && os.SameFile(opened, named)
}
