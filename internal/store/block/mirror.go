package block

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"pail/internal/base/round"
	"pail/internal/signal"
)

const (
	// copyStride is how much of a block is fetched and held at a time.
	copyStride   = 8 << 20
	asideTimeout = time.Minute
	// retryAfter is how long a block that could not be copied is left alone, and a disk that was full is taken to be so.
	retryAfter = time.Minute
)

// mirror keeps the files of a Disk in line with the catalog. It alone changes them.
type mirror struct {
	*Disk
	cache *Cache
	// changed is closed once the plan is out of date.
	changed <-chan struct{}
	wanted  map[copyName]bool
	missing []Meta // the newest first
	// failed has the blocks that could not be copied since lastRetry, and room is less than MaxBytes if a write has failed since.
	failed    map[copyName]bool
	room      int64
	lastRetry time.Time
	// started says that the drafts of an earlier run have been removed.
	started bool
}

func (m *mirror) run(ctx context.Context) {
	for ctx.Err() == nil {
		if time.Since(m.lastRetry) >= retryAfter {
			m.failed = map[copyName]bool{}
			m.room = m.MaxBytes
			m.lastRetry = time.Now()
		}
		m.plan()
		for len(m.missing) > 0 && ctx.Err() == nil {
			next := m.missing[0]
			m.missing = m.missing[1:]
			if !m.has(next) && !m.failed[copyOf(next)] {
				m.add(ctx, next)
			}
		}
		round.Doze(ctx, m.changed, nil, ageEvery)
	}
}

// plan chooses the copies, and removes all others. Those of blocks that the node does not serve stay while there is
// room, since it serves none right after a start.
func (m *mirror) plan() {
	m.changed = m.Changed()
	present, rejected := m.list(), map[copyName]bool{}
	for name := range m.rejected.Range {
		rejected[name.(copyName)] = true
		m.rejected.Delete(name)
	}
	newestFirst := func(a, b Meta) int {
		return cmp.Or(cmp.Compare(b.MaxTime, a.MaxTime), cmp.Compare(a.ID.Lane, b.ID.Lane), cmp.Compare(a.ID.N, b.ID.N))
	}
	blocks := m.Served()
	slices.SortFunc(blocks, newestFirst)
	served := len(blocks)
	for name := range present {
		if b, live := m.liveBlock(name); live {
			blocks = append(blocks, b)
		}
	}
	slices.SortFunc(blocks[served:], newestFirst)

	m.wanted = map[copyName]bool{}
	m.missing = nil
	left, held := m.room, int64(0)
	for i, b := range blocks {
		name := copyOf(b)
		isSound := present[name] && !rejected[name]
		// What fills the last gap would be displaced by every flush, so after the first that does not fit none is fetched.
		if b.Size > left && b.Size <= m.room {
			served = min(served, i)
		}
		if m.wanted[name] || b.Size > left || !isSound && i >= served {
			continue
		}
		m.wanted[name] = true
		left -= b.Size
		if isSound {
			m.copies.Store(name, nil)
			held += b.Size
			delete(present, name)
		} else {
			m.copies.Delete(name)
			m.missing = append(m.missing, b)
		}
	}
	m.started = true
	m.bytes.Store(held)
	m.removeUnwanted(present)
}

// removeUnwanted is given the files that are to go.
func (m *mirror) removeUnwanted(files map[copyName]bool) {
	for name := range m.copies.Range {
		if !m.wanted[name.(copyName)] {
			m.copies.Delete(name)
		}
	}
	for name := range files {
		m.remove(m.pathOf(name))
	}
}

func (m *mirror) remove(path string) {
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		m.warn(copyName{}, "cannot remove a file from --cache-dir, which may hold deleted rows", err)
	}
}

// warn speaks of each block, and of the directory, once between retries.
func (m *mirror) warn(of copyName, what string, err error) {
	if !m.failed[of] {
		m.failed[of] = true
		m.Log.Warn(what, "dir", m.Dir, "err", err)
	}
}

// list finds nothing in a directory that has vanished.
func (m *mirror) list() map[copyName]bool {
	present := map[copyName]bool{}
	entries, err := os.ReadDir(m.Dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		m.warn(copyName{}, "cannot list --cache-dir", err)
	}
	for _, entry := range entries {
		if name, ok := parseCopyName(entry.Name()); ok {
			present[name] = true
		} else if m.isDeadDraft(entry.Name()) {
			m.remove(filepath.Join(m.Dir, entry.Name()))
		}
	}
	return present
}

// isDeadDraft reports whether a file is a draft of an earlier run, or of a block that has gone, whoever has left it.
func (m *mirror) isDeadDraft(file string) bool {
	rest, isDraft := strings.CutPrefix(file, draftName)
	_, rest, _ = strings.Cut(rest, "-")
	name, _ := parseCopyName(rest)
	_, live := m.liveBlock(name)
	return isDraft && (!m.started || !live)
}

// fromBucket marks an error that is not the disk's.
type fromBucket struct{ error }

var errUnwanted = errors.New("the block is no longer wanted")

func (m *mirror) add(ctx context.Context, b Meta) {
	draft := filepath.Join(m.Dir, draftName+rand.Text()+"-"+copyOf(b).String())
	err := m.write(ctx, b, draft)
	if err == nil {
		err = os.Rename(draft, m.pathOf(copyOf(b)))
	}
	if err == nil {
		m.copies.Store(copyOf(b), nil)
		m.bytes.Add(b.Size)
		m.cache.evict(func(r *resident) bool { return r.id == b.ID })
		return
	}
	m.remove(draft)
	switch {
	case errors.Is(err, errUnwanted), ctx.Err() != nil:
	case errors.As(err, new(fromBucket)):
		m.warn(copyOf(b), "cannot fetch a block for --cache-dir", err)
	default: // newer blocks must now displace older ones
		m.warn(copyOf(b), "cannot write to --cache-dir, so it holds no more for a minute", err)
		m.room = m.bytes.Load()
		m.plan()
	}
}

// write does not sync: what a crash loses fails its checksums.
func (m *mirror) write(ctx context.Context, b Meta, path string) (err error) {
	if err := os.MkdirAll(m.Dir, 0o700); err != nil {
		return err
	}
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	for at := int64(0); at < b.Size; at += copyStride {
		data, err := m.cache.readAside(ctx, b, signal.Span{Offset: at, Length: min(copyStride, b.Size-at)})
		if err != nil {
			return fromBucket{err}
		}
		if _, err := f.Write(data); err != nil {
			return err
		}
		select {
		case <-m.changed: // removals do not wait for a long copy
			m.plan()
		default:
		}
		if !m.wanted[copyOf(b)] {
			return errUnwanted
		}
	}
	return nil
}
