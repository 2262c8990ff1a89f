package block

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/store/bucket"
)

// A request costs 25 ms, and moves 80 MB/s.
const (
	maxGap      = 256 << 10 / pageSize // pages read in vain to save a request
	maxRun      = 2 << 20 / pageSize   // pages in one request
	maxParallel = 64                   // requests of one Read
)

// reader implements signal.Block.
type reader struct {
	cache *Cache
	meta  Meta
}

func (r *reader) Contents() signal.Contents { return r.meta.Contents }

func (r *reader) Size() int64 { return r.meta.Size }

func (r *reader) Memo(ctx context.Context, memo string, load func(context.Context) (any, int64, error)) (any, error) {
	return r.cache.obtain(ctx, name{r.meta.ID, memoPage, memo}, func(ctx context.Context) (any, int64, error) {
		return load(signal.ReadOnce(ctx)) // the memo is kept in place of the pages that it is made from
	})
}

func (r *reader) Recall(memo string) (any, bool) { return r.cache.get(name{r.meta.ID, memoPage, memo}) }

func (r *reader) Remember(memo string, value any, bytes int64) {
	r.cache.set(name{r.meta.ID, memoPage, memo}, value, bytes)
}

func (r *reader) Read(ctx context.Context, spans ...signal.Span) ([][]byte, error) {
	var read int64
	for _, span := range spans {
		read += span.Length
	}
	if out := r.cache.resident(r.meta.ID, spans); out != nil {
		sched.TaskOf(ctx).NoteBytes(read, 0)
		return out, nil
	}
	g := gathering{reader: r, boundary: r.meta.endingOffset()}
	if err := g.plan(spans); err != nil {
		return nil, err
	}
	if err := g.gather(ctx); err != nil {
		return nil, err
	}
	out := make([][]byte, len(spans))
	for i, span := range spans {
		var err error
		if out[i], err = g.assemble(ctx, span); err != nil {
			return nil, err
		}
	}
	sched.TaskOf(ctx).NoteBytes(read, 0)
	return out, nil
}

func (r *reader) Fetch(ctx context.Context, s signal.Span, check func([]byte) error) (checked []byte, err error) {
	if err := r.within(s); err != nil {
		return nil, err
	}
	err = r.fetch(ctx, s.Offset, s.Length, func(data []byte) error {
		flaw := check(data)
		if flaw == nil {
			checked = data
		}
		return flaw
	})
	sched.TaskOf(ctx).NoteBytes(int64(len(checked)), 0)
	return checked, err
}

func (r *reader) within(s signal.Span) error {
	if s.Offset < 0 || s.Length < 0 || s.Length > r.meta.Size-s.Offset {
		return refusal.Damaged.Errorf("%s has %d bytes, and so not %d at offset %d", r.meta.ID.Key(), r.meta.Size, s.Length, s.Offset)
	}
	return nil
}

// fetch reads a range that verify accepts.
func (r *reader) fetch(ctx context.Context, offset, length int64, verify func([]byte) error) error {
	if r.cache.disk.read(ctx, r.meta, offset, length, verify) {
		return nil
	}
	key := r.meta.ID.Key()
	var flaw error
	var unverified unverifiable
	_, err := r.cache.client.GetSound(ctx, key, bucket.GetOptions{Offset: offset, Length: length, Load: bucket.Blocks}, func(data []byte) bool {
		flaw = verify(data)
		return flaw == nil || errors.As(flaw, &unverified)
	})
	switch {
	case err != nil:
		return fmt.Errorf("read %s: %w", key, err)
	case flaw == nil || unverified.error != nil:
		return unverified.error
	}
	return refusal.Damaged.Errorf("%s is damaged: %w", key, flaw)
}

// unverifiable says that the checksums could not be had, not that the bytes are wrong.
type unverifiable struct{ error }

func (r *reader) loadEnding(ctx context.Context) (*ending, error) {
	value, err := r.cache.obtain(ctx, endingOf(r.meta.ID), func(ctx context.Context) (any, int64, error) {
		var e *ending
		from := r.meta.endingOffset()
		// One byte more shows an object that is too long.
		err := r.fetch(ctx, from, r.meta.Size-from+1, func(data []byte) (err error) {
			e, err = r.meta.parseEnding(data)
			return err
		})
		return e, r.meta.Size - from, err
	})
	e, _ := value.(*ending)
	return e, err
}

// gathering is the state of one Read.
type gathering struct {
	*reader
	boundary int64    // between the pages and the ending
	ending   *ending  // once it is needed
	pages    []wanted // in order
}

type wanted struct {
	page int64
	data []byte
	load *load
}

func (g *gathering) needEnding(ctx context.Context) (err error) {
	if g.ending == nil {
		g.ending, err = g.loadEnding(ctx)
	}
	return err
}

// plan lists the pages that spans touch, with those that are cached.
func (g *gathering) plan(spans []signal.Span) error {
	var pages []int64
	for _, s := range spans {
		if err := g.within(s); err != nil {
			return err
		}
		for at := s.Offset; at < min(s.Offset+s.Length, g.boundary); at += pageSize - at%pageSize {
			pages = append(pages, at/pageSize)
		}
	}
	slices.Sort(pages)
	pages = slices.Compact(pages)
	g.pages = make([]wanted, len(pages))
	for i, page := range pages {
		cached, _ := g.cache.get(g.name(page))
		g.pages[i].page = page
		g.pages[i].data, _ = cached.([]byte)
	}
	return nil
}

func (r *reader) name(page int64) name { return name{id: r.meta.ID, page: page} }

// gather gets the pages that are missing. It ends its own loads before it
// waits for those of others, so no two calls can wait for each other.
func (g *gathering) gather(ctx context.Context) error {
	mine, others := g.joinMissing()
	if len(others) == 0 {
		return g.fetchPages(ctx, mine)
	}
	waiting, cancel := bucket.Limited(ctx, int64(len(g.pages))*pageSize)
	defer cancel()
	for ; len(mine)+len(others) > 0; mine, others = g.joinMissing() {
		if err := g.fetchPages(ctx, mine); err != nil {
			return err
		}
		for _, w := range others {
			value, err := w.load.wait(waiting)
			if err != nil && !errors.Is(err, errAbandoned) {
				return err
			}
			w.data, _ = value.([]byte)
		}
	}
	return nil
}

// joinMissing joins the loads of all pages at one moment. Readers that took turns would each
// get some of a run, and make a request each.
func (g *gathering) joinMissing() (mine, others []*wanted) {
	if !slices.ContainsFunc(g.pages, func(w wanted) bool { return w.data == nil }) {
		return nil, nil
	}
	g.cache.mu.Lock()
	defer g.cache.mu.Unlock()
	for i := range g.pages {
		w := &g.pages[i]
		if w.data != nil {
			continue
		}
		var own bool
		w.load, own = g.cache.joinLocked(g.name(w.page))
		if own {
			mine = append(mine, w)
		} else {
			others = append(others, w)
		}
	}
	return mine, others
}

// fetchPages reads the pages in runs, all at once and beside the ending, and ends their loads.
func (g *gathering) fetchPages(ctx context.Context, pages []*wanted) error {
	if len(pages) == 0 {
		return nil
	}
	round.Pause(ctx)
	var group round.Group
	group.SetLimit(1 + maxParallel)
	checksums := &load{done: make(chan struct{})}
	group.Go(func() error {
		defer close(checksums.done)
		checksums.err = round.Try(func() error { return g.needEnding(ctx) })
		return checksums.err
	})
	gap := int64(maxGap)
	if g.cache.disk.has(g.meta) {
		gap = 0
	}
	for len(pages) > 0 {
		n := 1
		for n < len(pages) && pages[n].page-pages[n-1].page-1 <= gap && pages[n].page-pages[0].page < maxRun {
			n++
		}
		run := pages[:n]
		pages = pages[n:]
		group.Go(func() error { return g.fetchRun(ctx, run, checksums) })
	}
	return group.Wait()
}

func (g *gathering) fetchRun(ctx context.Context, run []*wanted, checksums *load) error {
	defer func() {
		for _, w := range run {
			g.cache.end(g.name(w.page), w.load)
		}
	}()
	first := run[0].page
	length := (run[len(run)-1].page - first + 1) * pageSize
	err := g.fetch(ctx, first*pageSize, length, func(data []byte) error {
		if _, err := checksums.wait(ctx); err != nil {
			return unverifiable{err}
		} else if int64(len(data)) != length {
			return fmt.Errorf("it is not %d bytes long", g.meta.Size)
		}
		for _, w := range run {
			w.data = data[(w.page-first)*pageSize:][:pageSize]
			if err := g.ending.sums.verify(w.page, w.data); err != nil {
				return err
			}
		}
		return nil
	})
	keep := g.cache.keepsPages && !signal.IsReadOnce(ctx) && !g.cache.disk.has(g.meta)
	for _, w := range run {
		if err == nil && keep {
			g.cache.set(g.name(w.page), bytes.Clone(w.data), pageSize) // or one page would hold the whole reply in memory
		}
		if err == nil {
			w.load.value, w.load.err = w.data, nil
		} else {
			w.load.fail(err)
		}
	}
	return err
}

// assemble returns the bytes of a span, without a copy if they lie in one piece.
func (g *gathering) assemble(ctx context.Context, s signal.Span) ([]byte, error) {
	var pieces [][]byte
	at, end := s.Offset, s.Offset+s.Length
	i := sort.Search(len(g.pages), func(i int) bool { return g.pages[i].page >= at/pageSize })
	for ; at < min(end, g.boundary); i++ {
		n := min(end-at, pageSize-at%pageSize)
		pieces = appendPiece(pieces, g.pages[i].data[at%pageSize:][:n])
		at += n
	}
	if at < end {
		if err := g.needEnding(ctx); err != nil {
			return nil, err
		}
		pieces = append(pieces, g.ending.data[at-g.boundary:end-g.boundary])
	}
	if len(pieces) == 1 {
		return slices.Clip(pieces[0]), nil
	}
	return bytes.Join(pieces, nil), nil
}

// appendPiece lengthens the last piece if the new one follows it in memory, as the pages of one reply do.
func appendPiece(pieces [][]byte, piece []byte) [][]byte {
	if len(pieces) > 0 {
		last := &pieces[len(pieces)-1]
		if room := (*last)[len(*last):cap(*last)]; len(room) >= len(piece) && &room[0] == &piece[0] {
			*last = (*last)[:len(*last)+len(piece)]
			return pieces
		}
	}
	return append(pieces, piece)
}

// Check reads every byte of a block, which verifies it, in bounded memory.
func Check(ctx context.Context, b signal.Block) error {
	const stride = 16 << 20
	for at := int64(0); at < b.Size(); at += stride {
		if _, err := b.Read(ctx, signal.Span{Offset: at, Length: min(stride, b.Size()-at)}); err != nil {
			return err
		}
	}
	return nil
}
