package signaltest

import (
	"bytes"
	"context"
	"fmt"
	"reflect"
	"sync"
	"sync/atomic"

	"pail/internal/base/refusal"
	"pail/internal/signal"
)

// Sink collects finished blocks in memory.
type Sink struct {
	// Reserve is the room that each block starts with. A buffer that doubles would show in a test of memory.
	Reserve int64

	mu     sync.Mutex
	Blocks []signal.Block
}

// NewBlock implements signal.BlockSink.
func (s *Sink) NewBlock(context.Context) signal.BlockWriter {
	w := &writer{sink: s}
	w.Grow(int(s.Reserve))
	return w
}

type writer struct {
	bytes.Buffer
	sink *Sink
}

func (w *writer) Finish(c signal.Contents) error {
	w.sink.mu.Lock()
	defer w.sink.mu.Unlock()
	w.sink.Blocks = append(w.sink.Blocks, &Block{Data: w.Bytes(), Holds: c})
	return nil
}

// Block is a signal.Block in memory that counts what is read from it.
type Block struct {
	Data             []byte
	Holds            signal.Contents
	Reads, BytesRead atomic.Int64
	// OnRead, which may be nil, is told of each Read before it is answered.
	OnRead     func([]signal.Span)
	memos      sync.Map
	checksMemo func(name string) bool
}

// Contents implements signal.Block.
func (b *Block) Contents() signal.Contents { return b.Holds }

// Size implements signal.Block.
func (b *Block) Size() int64 { return int64(len(b.Data)) }

// Read implements signal.Block.
func (b *Block) Read(_ context.Context, spans ...signal.Span) ([][]byte, error) {
	b.Reads.Add(1)
	if b.OnRead != nil {
		b.OnRead(spans)
	}
	out := make([][]byte, len(spans))
	for i, s := range spans {
		if s.Offset < 0 || s.Length < 0 || s.Length > b.Size()-s.Offset {
			return nil, fmt.Errorf("span %v is outside a block of %d bytes", s, b.Size())
		}
		b.BytesRead.Add(s.Length)
		out[i] = b.Data[s.Offset:][:s.Length:s.Length]
	}
	return out, nil
}

// Fetch implements signal.Block.
func (b *Block) Fetch(ctx context.Context, s signal.Span, check func([]byte) error) ([]byte, error) {
	parts, err := b.Read(ctx, s)
	if err != nil {
		return nil, err
	}
	if err := check(parts[0]); err != nil {
		return nil, refusal.Damaged.Errorf("a block is damaged: %w", err)
	}
	return parts[0], nil
}

// Forget drops the memos, so that whatever is used next is counted.
func (b *Block) Forget() { b.memos.Clear() }

// Memo implements signal.Block.
func (b *Block) Memo(ctx context.Context, name string, load func(context.Context) (any, int64, error)) (any, error) {
	kept, isHit := b.memos.Load(name)
	if isHit && (b.checksMemo == nil || !b.checksMemo(name)) {
		return kept, nil
	}
	v, _, err := load(ctx)
	if isHit && err == nil {
		if !reflect.DeepEqual(kept, v) {
			return nil, fmt.Errorf("the memo %q differs from what is loaded in its place", name)
		}
		return kept, nil
	}
	if err == nil {
		b.memos.Store(name, v)
	}
	return v, err
}

// Remember implements signal.Block.
func (b *Block) Remember(name string, value any, _ int64) { b.memos.Store(name, value) }

// Recall implements signal.Block.
func (b *Block) Recall(name string) (any, bool) { return b.memos.Load(name) }

// Hold implements signal.Block.
func (b *Block) Hold(signal.Span) {}
