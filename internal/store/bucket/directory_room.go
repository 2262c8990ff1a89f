package bucket

import (
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	// mostReserved bounds the part of a disk that new rows must leave free, beside the room to rewrite a block.
	mostReserved = 64 << 20
	// ampleRoom is more than both take.
	ampleRoom = 4 << 30
)

// space returns how many bytes of the disk under a folder this user may still take, and how many it has.
func space(folder string) (free, total int64, err error) {
	var disk syscall.Statfs_t
	err = syscall.Statfs(folder, &disk)
	free, total = spaceOf(disk)
	return free, total, err
}

// spaceOf counts no larger a part of a disk's bytes as free than of its inodes, since each object takes one.
func spaceOf(disk syscall.Statfs_t) (free, total int64) {
	free, total = int64(disk.Bavail)*int64(disk.Bsize), int64(disk.Blocks)*int64(disk.Bsize)
	if disk.Files > 0 {
		free = min(free, int64(float64(total)*float64(disk.Ffree)/float64(disk.Files)))
	}
	return free, total
}

// reserve returns how many bytes the object at key must leave free. Every way to free space begins with a put:
// of a block, so that segments can go, and of a record, a checkpoint and a witness, so that anything can.
func reserve(key string, total int64) int64 {
	whole := min(total/4, mostReserved)
	switch folder, _, _ := strings.Cut(key, "/"); folder {
	case "segments", "stamps":
		return whole
	case "blocks":
		return whole / 8
	}
	return 0
}

// checkRoom fails as a full disk does if so many more bytes for key would use up its reserve.
// A block is denied, since a job that waited for room would keep its drafts, and hold up the expiry that frees some.
func (d *directory) checkRoom(key string, bytes int64) error {
	free, total, unknown := d.space(d.root)
	kept := reserve(key, total)
	if unknown == nil && strings.HasPrefix(key, "segments/") && free-bytes < ampleRoom {
		kept += 2 * d.largestBlock() // its parts take as much again while they are joined
	}
	if unknown == nil && kept > 0 && free-bytes < kept {
		err := fmt.Errorf("%w, but for %d bytes that are kept so that rows can expire", syscall.ENOSPC, kept)
		if strings.HasPrefix(key, "blocks/") {
			return fmt.Errorf("%w: %w", ErrDenied, err)
		}
		return err
	}
	return nil
}

// blockSizes is what a directory last found of its blocks.
type blockSizes struct {
	mu      sync.Mutex
	largest int64
	found   time.Time
}

// largestBlock looks at most once a second, since each flush asks.
func (d *directory) largestBlock() int64 {
	s := &d.blocks
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.found) > time.Second {
		s.largest = 0
		_ = filepath.Walk(filepath.Join(d.root, "blocks"), func(_ string, info fs.FileInfo, gone error) error {
			if gone == nil && !info.IsDir() {
				s.largest = max(s.largest, info.Size())
			}
			return nil
		})
		s.found = time.Now()
	}
	return s.largest
}
