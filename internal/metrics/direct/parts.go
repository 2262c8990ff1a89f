package direct

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"sync"

	"pail/internal/base/wire"
	"pail/internal/metrics/series"
)

// leave makes a Part of a term whose lines each come from one series. It returns nil unless this plan is to read the replies.
func (p *Plan) leave(t term, answer func(context.Context, *reply) error) *Part {
	if t.run == nil || t.selector == nil {
		return nil
	}
	part := &Part{Matchers: t.selector.Matchers, Answer: func(ctx context.Context, w *wire.Writer, skipped int) error {
		return answer(ctx, &reply{w: w, skipped: skipped, memory: p.account()})
	}}
	p.Parts = append(p.Parts, part)
	if p.store.Scan != nil {
		return nil
	}
	return part
}

// whole returns a term with the lines of all pieces.
func (p *Plan) whole(t term) term {
	input := t.run
	part := p.leave(t, func(ctx context.Context, reply *reply) error { return input(ctx, reply.addLine) })
	t.selector = nil
	if part == nil {
		return t
	}
	t.run = func(ctx context.Context, out sink) error {
		var pairs []series.Pair
		var values []float64
		w := p.worker(ctx, 0)
		return part.read(w, nil, func(r *wire.Reader, key []byte, first, end int) error {
			pairs = series.SplitSet(pairs[:0], key)
			values = readValues(r, values[:0], end-first)
			return w.pass(&line{pairs, span[float64]{first, values}}, out)
		})
	}
	return t
}

// reply is a list of lines or groups. Each is its set, its first step, the number of its steps, and its values or cells.
type reply struct {
	mu      sync.Mutex
	w       *wire.Writer
	memory  *account
	skipped int // the Part's
}

func (r *reply) add(key []byte, first, steps int, write func(*wire.Writer)) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	before := cap(r.w.B)
	r.w.Grow(len(key) + (3+steps)*binary.MaxVarintLen64)
	r.w.Bytes(key)
	r.w.Count(first)
	r.w.Count(steps)
	write(r.w)
	return r.memory.add(cap(r.w.B) - before)
}

func (r *reply) addLine(w *worker, l *line) error {
	return r.add(w.keyOf(choice{}, l.pairs), l.first, len(l.values), func(w *wire.Writer) { writeValues(w, l.values) })
}

// read has visit read the items of each line or group in the replies. Unless it is nil, head reads what each reply begins with.
func (p *Part) read(w *worker, head func(*wire.Reader), visit func(r *wire.Reader, key []byte, first, end int) error) error {
	for _, reply := range p.Replies {
		r := wire.NewReader(reply)
		if head != nil {
			head(r)
		}
		for len(r.B) > 0 {
			key, first, steps := r.Bytes(), r.Uint(), int(min(r.Uint(), maxSubquerySteps+1))
			if first > maxSubquerySteps || steps > maxSubquerySteps || steps == 0 {
				r.Fail()
			} else if err := cmp.Or(visit(r, key, int(first), int(first)+steps), w.did(entryBytes+steps)); err != nil {
				return err
			}
		}
		if err := r.Err(); err != nil {
			return fmt.Errorf("decode a piece's part of a query: %w", err)
		}
	}
	return nil
}

// writeValues follows a repeat with the number of further repeats.
func writeValues(w *wire.Writer, values []float64) {
	var previous float64
	for len(values) > 0 {
		writeFloat(w, values[0], previous)
		repeats := 0
		for repeats < len(values) && math.Float64bits(values[repeats]) == math.Float64bits(previous) {
			repeats++
		}
		if repeats > 0 {
			w.Count(repeats - 1)
		}
		previous, values = values[0], values[max(repeats, 1):]
	}
}

func readValues(r *wire.Reader, values []float64, count int) []float64 {
	var previous float64
	for len(values) < count {
		f := readFloat(r, previous)
		values = append(values, f)
		if math.Float64bits(f) == math.Float64bits(previous) {
			for range min(r.Uint(), uint64(count-len(values))) {
				values = append(values, f)
			}
		}
		previous = f
	}
	return values
}

// writeFloat takes one byte for a repeat, and a few for a number with few binary digits.
func writeFloat(w *wire.Writer, f, previous float64) {
	w.Uint(bits.ReverseBytes64(math.Float64bits(f) ^ math.Float64bits(previous)))
}

func readFloat(r *wire.Reader, previous float64) float64 {
	return math.Float64frombits(bits.ReverseBytes64(r.Uint()) ^ math.Float64bits(previous))
}
