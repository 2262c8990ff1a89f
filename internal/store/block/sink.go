package block

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"pail/internal/base/round"
	"pail/internal/base/wire"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/store/bucket"
)

const (
	partSize     = 8 << 20 // a whole number of pages
	abortTimeout = 10 * time.Second
)

// buffering is how many whole parts a writer holds.
type buffering struct {
	held     int // kept back from the upload, so that a block of less than one part more is a single request
	inFlight int
}

// bufferingWithin returns what suits a task that may hold so much memory.
func bufferingWithin(taskBytes int64) buffering {
	if usual := (buffering{held: 2, inFlight: 3}); 2*usual.bytes() <= taskBytes {
		return usual
	}
	return buffering{held: 0, inFlight: 1}
}

// bytes counts the part that is being filled, and one that waits for its turn.
func (b buffering) bytes() int64 { return int64(min(b.held, 1)+2+b.inFlight) * partSize }

// WriterBytes returns about the most memory that the writer of a block of some size holds, in a task that may hold taskBytes.
func WriterBytes(size, taskBytes int64) int64 {
	// Its last parts are copied in the end, and the very last may be mostly empty.
	return min(2*size+min(size, partSize), bufferingWithin(taskBytes).bytes())
}

// Sink writes the blocks of one flush or merge. It implements signal.BlockSink.
type Sink struct {
	client *bucket.Client
	kind   signal.Kind
	cache  *Cache
	whole  bool // see KeepWhole
	weigh  func(context.Context, signal.Block) (signal.Weight, error)

	mu       sync.Mutex
	nextID   func() ID
	writers  []*writer
	finished []Meta
}

// NewSink returns a Sink that names each block by one call of nextID, made
// before any of its bytes are sent. The caller must call Discard in the end.
func NewSink(client *bucket.Client, kind signal.Kind, nextID func() ID) *Sink {
	return &Sink{client: client, kind: kind, nextID: nextID}
}

// Prime makes s give c the trailer of each block that it finishes, or all of
// a small block, so that the first query finds it at hand. It returns s.
func (s *Sink) Prime(c *Cache) *Sink {
	s.cache = c
	return s
}

// KeepWhole makes s also give the cache that it primes all of each block that is no larger than a flush's.
// That spares searches of recent rows the bucket. It is off because it takes up to a 32nd of the cache: turn
// it on for a signal that has no other cache of its recent rows. journal/blocks-at-hand.md has the gain.
func (s *Sink) KeepWhole() { s.whole = true }

// WeighWith makes s open each block with weigh before it counts as finished, and
// record the answer in its Meta. It returns s.
func (s *Sink) WeighWith(weigh func(context.Context, signal.Block) (signal.Weight, error)) *Sink {
	s.weigh = weigh
	return s
}

// NewBlock implements signal.BlockSink.
func (s *Sink) NewBlock(ctx context.Context) signal.BlockWriter {
	w := &writer{sink: s, held: [][]byte{nil}, busy: make(chan struct{}, 1)}
	w.buffering = bufferingWithin(sched.From(ctx).TaskBytes())
	w.ctx, w.cancel = context.WithCancelCause(ctx)
	w.id = sync.OnceValue(func() ID {
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.nextID()
	})
	w.parts.SetLimit(w.buffering.inFlight)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.writers = append(s.writers, w)
	return w
}

// Finished returns the blocks that are whole in the bucket, in the order of their finishing.
func (s *Sink) Finished() []Meta {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.finished)
}

// Discard gives up the blocks that are not finished. It leaves the finished
// ones alone: if nothing comes to name them, the sweeper deletes them.
func (s *Sink) Discard() {
	s.mu.Lock()
	writers := s.writers
	s.writers = nil
	s.mu.Unlock()
	for _, w := range writers {
		w.discard()
	}
}

var errEnded = errors.New("it is already finished or discarded")

type writer struct {
	sink   *Sink
	id     func() ID
	ctx    context.Context
	cancel context.CancelCauseFunc // with the first failure
	parts  round.Group

	buffering buffering

	busy   chan struct{} // guards the rest, also while the bucket is waited for
	held   [][]byte      // whole parts, then one that is not
	upload bucket.Upload // while one is open
	sent   int           // parts
	sums   table         // of those parts
	kept   [][]byte      // those parts too, while the block may yet be kept whole
}

func (w *writer) lock() (unlock func()) {
	w.busy <- struct{}{}
	return func() { <-w.busy }
}

func (w *writer) Write(p []byte) (int, error) {
	defer w.lock()()
	// The table has to go before the footer, and only the file's last bytes say where
	// that begins. So nothing of a Write is sent until another has followed it.
	for len(w.held) > w.wholePartsToHold()+1 && w.ctx.Err() == nil {
		w.sums = w.sums.add(w.held[0])
		w.keep(w.held[0])
		w.send(w.held[0])
		w.held = slices.Delete(w.held, 0, 1)
	}
	for rest := p; len(rest) > 0 && w.ctx.Err() == nil; {
		last := &w.held[len(w.held)-1]
		n := min(len(rest), partSize-len(*last))
		if len(*last)+n > cap(*last) { // append alone would grow it by only a quarter
			*last = slices.Grow(*last, min(len(*last)+n, partSize-len(*last)))
		}
		*last = append(*last, rest[:n]...)
		rest = rest[n:]
		if len(*last) == partSize {
			w.held = append(w.held, make([]byte, 0, partSize))
		}
	}
	if w.ctx.Err() != nil {
		return 0, fmt.Errorf("write a block: %w", context.Cause(w.ctx))
	}
	return len(p), nil
}

// keep is given each part before it is sent.
func (w *writer) keep(part []byte) {
	if len(w.kept) == w.sent && w.sink.keepsWhole(int64(w.sent+1)*partSize) {
		w.kept = append(w.kept, part)
	} else {
		w.kept = nil
	}
}

func (s *Sink) keepsWhole(size int64) bool {
	return s.whole && s.cache != nil && size <= s.cache.mostWhole()
}

// wholePartsToHold is fewer once an upload has begun. One is enough to prime a cache with the block's ending.
func (w *writer) wholePartsToHold() int {
	if w.upload != nil {
		return min(w.buffering.held, 1)
	}
	return w.buffering.held
}

// send starts to upload the next part. A failure cancels w.
func (w *writer) send(part []byte) {
	if w.upload == nil {
		var err error
		if w.upload, err = w.sink.client.StartUpload(w.ctx, w.id().Key()); err != nil {
			w.cancel(err)
			return
		}
	}
	w.sent++
	upload, n := w.upload, w.sent
	round.Pause(w.ctx) // Go waits while enough parts are in flight
	w.parts.Go(func() error {
		err := round.Forked(w.ctx, func(ctx context.Context) error { return upload.PutPart(ctx, n, part) })
		if err != nil {
			w.cancel(err)
		}
		return err
	})
}

func (w *writer) Finish(contents signal.Contents) error {
	defer w.lock()()
	if err := w.finish(contents); err != nil {
		w.cancel(err)
		return fmt.Errorf("finish a block: %w", context.Cause(w.ctx))
	}
	w.cancel(errEnded)
	return nil
}

func (w *writer) finish(contents signal.Contents) error {
	if err := w.ctx.Err(); err != nil {
		return err
	}
	end := w.held[0]
	if len(w.held) > 1 {
		// With room for the table, which would take another copy.
		whole := len(w.held) - 1
		pages := (w.sent + len(w.held)) * (partSize / pageSize)
		end = make([]byte, 0, whole*partSize+len(w.held[whole])+tableHead+4*pages)
		for _, part := range w.held {
			end = append(end, part...)
		}
	}
	w.held = nil
	meta := Meta{ID: w.id(), Kind: w.sink.kind, Contents: contents}
	end, trailer, err := seal(end, w.sums, meta)
	if err != nil {
		return err
	}
	meta.Size = int64(w.sent)*partSize + int64(len(end))
	meta.TrailerOffset = meta.Size - int64(trailer)
	meta.TrailerChecksum = wire.Checksum(end[len(end)-trailer:])
	parts := append(w.kept, end)
	hasAll := len(w.kept) == w.sent
	w.kept = nil
	if err := w.store(end); err != nil {
		return err
	}
	if err := w.sink.add(w.ctx, meta, end); err != nil {
		return err
	}
	if hasAll && meta.endingOffset() > 0 && w.sink.keepsWhole(meta.Size) {
		w.sink.cache.keepWhole(meta, parts)
	}
	return nil
}

// store sends the last bytes, and makes the object appear.
func (w *writer) store(end []byte) error {
	if w.upload == nil {
		_, err := w.sink.client.Put(w.ctx, w.id().Key(), end, bucket.Condition{})
		return err
	}
	for part := range slices.Chunk(end, partSize) {
		w.send(part)
	}
	if err := w.parts.Wait(); err != nil {
		return err
	}
	if err := w.upload.Complete(w.ctx); err != nil {
		return err
	}
	w.upload = nil
	return nil
}

// add records a stored block, of which end is the last bytes, if its signal can open it.
func (s *Sink) add(ctx context.Context, m Meta, end []byte) error {
	private := newPrivateCache(s.client)
	if skip := int64(len(end)) - (m.Size - m.endingOffset()); skip >= 0 {
		e, err := m.parseEnding(bytes.Clone(end[skip:]))
		if err != nil {
			return fmt.Errorf("open %s, which was just written: %w", m.ID.Key(), err)
		}
		private.set(endingOf(m.ID), e, int64(len(e.data)))
		if s.cache != nil {
			s.cache.set(endingOf(m.ID), e, int64(len(e.data)))
		}
	}
	if s.weigh != nil {
		var err error
		m.Weight, err = s.weigh(ctx, private.Open(m))
		if err != nil {
			return fmt.Errorf("open %s, which was just written: %w", m.ID.Key(), err)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.finished = append(s.finished, m)
	return nil
}

func (w *writer) discard() {
	w.cancel(errEnded)
	defer w.lock()()
	_ = w.parts.Wait()
	w.kept = nil
	if w.held = nil; w.upload != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(w.ctx), abortTimeout)
		defer cancel()
		_ = w.upload.Abort(ctx) // as after a crash, the bucket's lifecycle rule is the last resort
	}
}
