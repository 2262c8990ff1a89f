package block

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"pail/internal/base/round"
)

const (
	// A read that the disk has not answered in diskPatience goes to the bucket. Once a disk that hangs has
	// maxDiskReads waiting, the others go there at once.
	diskPatience = 100 * time.Millisecond
	diskReaders  = 16
	maxDiskReads = 256
	// stopPatience is how long such a disk may hold up the end of a node, since nothing can interrupt a call to it.
	stopPatience = time.Second
)

// Disk has copies of blocks in a local directory: the newest of those that this node serves, as many as fit.
//
// It is never trusted. What is read from it must pass the same checksums as the bucket's bytes, and after any
// failure the bucket is asked and the copy is replaced. No write or query waits for a copy to be made.
// A copy is removed as soon as the catalog stops naming its block, so purged rows do not outlast their blocks here.
type Disk struct {
	Dir      string
	MaxBytes int64
	// Changed returns a channel that is closed when the answers of the next two may have changed.
	Changed func() <-chan struct{}
	// Served returns the blocks that this node's queries may read.
	Served func() []Meta
	// Live returns a block that the catalog names.
	Live func(ID) (Meta, bool)
	Log  *slog.Logger

	// copies has the names of the whole files that have not failed, and rejected those of the others until they are removed.
	copies, rejected sync.Map
	bytes            atomic.Int64
	rejects          atomic.Int64
	reads            chan func()
}

// copyName stands for the bytes of a block, even if the directory has served another store.
type copyName struct {
	ID
	checksum uint32
}

const (
	copyPattern = "%016x-%016x-%08x.pail-block"
	// draftName begins that of a copy which is being made, and the copy's own ends it.
	// Between them is a random text, or nodes that were given one directory would write into one file.
	draftName = "pail-block-draft-"
)

func copyOf(m Meta) copyName { return copyName{m.ID, m.TrailerChecksum} }

func (n copyName) String() string { return fmt.Sprintf(copyPattern, n.Lane, n.N, n.checksum) }

// parseCopyName reports false for a file that is not Pail's, which is left alone.
func parseCopyName(file string) (n copyName, ok bool) {
	_, err := fmt.Sscanf(file, copyPattern, &n.Lane, &n.N, &n.checksum)
	return n, err == nil && n.String() == file
}

// liveBlock returns the block of a copy, if the catalog names it.
func (d *Disk) liveBlock(n copyName) (Meta, bool) {
	b, live := d.Live(n.ID)
	return b, live && copyOf(b) == n
}

func (d *Disk) pathOf(n copyName) string { return filepath.Join(d.Dir, n.String()) }

// UseDisk must come before c's first use. c's Run then keeps d up to date.
func (c *Cache) UseDisk(d *Disk) {
	d.reads = make(chan func(), maxDiskReads)
	c.disk = d
}

// Bytes returns the size of the copies.
func (d *Disk) Bytes() int64 { return d.bytes.Load() }

// Rejects counts the copies that were found to be missing or damaged.
func (d *Disk) Rejects() int64 { return d.rejects.Load() }

// has may be asked of a nil Disk, and so may read.
func (d *Disk) has(m Meta) bool {
	if d == nil {
		return false
	}
	_, found := d.copies.Load(copyOf(m))
	return found
}

// read reports whether verify has been given a range of a block's copy, and has accepted it. Like the bucket, it cuts the range at the end.
func (d *Disk) read(ctx context.Context, m Meta, offset, length int64, verify func([]byte) error) bool {
	if !d.has(m) {
		return false
	}
	var data []byte
	var err error
	done := make(chan struct{})
	read := func() {
		defer close(done)
		data, err = readRange(d.pathOf(copyOf(m)), offset, length)
	}
	select {
	case d.reads <- read:
	default:
		return false
	}
	round.Pause(ctx)
	patience := time.NewTimer(diskPatience)
	defer patience.Stop()
	select {
	case <-done:
	case <-patience.C:
		return false
	}
	if err == nil {
		err = verify(data)
	}
	if err != nil && !errors.As(err, new(unverifiable)) {
		d.reject(m, err)
	}
	return err == nil
}

func (d *Disk) reject(m Meta, why error) {
	d.rejected.Store(copyOf(m), nil)
	if _, found := d.copies.LoadAndDelete(copyOf(m)); !found {
		return
	}
	d.rejects.Add(1)
	what := "a copy of a block in --cache-dir is damaged, so the bucket is read instead"
	if errors.Is(why, os.ErrNotExist) {
		what = "something else has removed a copy of a block from --cache-dir, so the bucket is read instead"
	}
	d.Log.Warn(what, "block", m.ID.Key(), "err", why)
}

func readRange(path string, offset, length int64) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = f.Close() }() // it was only read
	data := make([]byte, length)
	n, err := f.ReadAt(data, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return data[:n], err
}

// serveReads does the reading for queries, which can then leave a read that hangs behind.
func (d *Disk) serveReads(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case read := <-d.reads:
			read()
		}
	}
}
