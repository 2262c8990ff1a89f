package direct

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/metrics/series"
	"pail/internal/sched"
)

// worker is one of the goroutines that carry lines through the operators.
type worker struct {
	ctx    context.Context
	number int
	pace   Pace

	chosen  []series.Pair
	key     []byte
	builder labels.ScratchBuilder
}

// worker returns the one of some number, for the calling goroutine.
func (p *Plan) worker(ctx context.Context, number int) *worker {
	if p.workers[number] == nil {
		p.workers[number] = &worker{number: number}
	}
	p.workers[number].ctx = ctx
	return p.workers[number]
}

func (w *worker) did(samples int) error { return w.pace.After(w.ctx, samples) }

// keyOf returns the set of the chosen pairs, until the next call.
func (w *worker) keyOf(c choice, pairs []series.Pair) []byte {
	w.chosen = c.appendTo(w.chosen[:0], pairs)
	w.key = series.AppendSet(w.key[:0], w.chosen)
	w.pace.samples += len(pairs)*len(c.labels) + len(w.key)/16
	return w.key
}

func (w *worker) labelsOf(pairs []series.Pair) labels.Labels {
	w.builder.Reset()
	for _, p := range pairs {
		p.AddTo(&w.builder)
	}
	w.builder.Sort()
	return w.builder.Labels()
}

// each has a value for each worker that has needed one.
type each[T any] []*T

func newEach[T any](p *Plan) each[T] { return make(each[T], len(p.workers)) }

func (e each[T]) of(w *worker) *T {
	if e[w.number] == nil {
		e[w.number] = new(T)
	}
	return e[w.number]
}

func (e each[T]) visit(do func(*T)) {
	for _, value := range e {
		if value != nil {
			do(value)
		}
	}
}

// Pace counts the samples that have been worked on, and gives way after every so many.
type Pace struct{ samples int }

// After counts some more.
func (p *Pace) After(ctx context.Context, samples int) error {
	const stride = 10_000
	p.samples += samples
	if p.samples < stride {
		return nil
	}
	p.samples = 0
	return sched.Yield(ctx)
}

// entryBytes is about what a group or a line takes besides its labels and its values.
const entryBytes = 96

// account is the memory that one operator holds. Its workers share it.
type account struct {
	charge     func(int64) error
	held, paid atomic.Int64
	paying     sync.Mutex
}

func (p *Plan) account() *account { return &account{charge: p.store.Charge} }

func (a *account) add(bytes int) error {
	const portion = 16 << 10
	if bytes == 0 || a.held.Add(int64(bytes)) < a.paid.Load()+portion {
		return nil
	}
	a.paying.Lock()
	defer a.paying.Unlock()
	due := a.held.Load() - a.paid.Load()
	if err := a.charge(due); err != nil {
		return err
	}
	a.paid.Add(due)
	return nil
}

func (a *account) release() {
	if paid := a.paid.Load(); paid > 0 {
		_ = a.charge(-paid) // giving back cannot fail
	}
}

// resize gives a buffer some length, and pays so many bytes for each element that it grows by.
func resize[T any](buffer *[]T, length, bytes int, memory *account) error {
	before := cap(*buffer)
	*buffer = slices.Grow((*buffer)[:0], length)[:length]
	return memory.add(bytes * (cap(*buffer) - before))
}

// table holds something for each set of labels.
type table[T any] map[string]*T

func (t *table[T]) at(key []byte, memory *account) (*T, error) {
	if found := (*t)[string(key)]; found != nil {
		return found, nil
	}
	if *t == nil {
		*t = table[T]{}
	}
	made := new(T)
	(*t)[string(key)] = made
	return made, memory.add(entryBytes + len(key))
}

// inOrder visits the entries by their keys.
func (t table[T]) inOrder(w *worker, visit func(w *worker, key string, entry *T) error) error {
	return t.visit(w, slices.Sorted(maps.Keys(t)), visit)
}

func (t table[T]) visit(w *worker, keys []string, visit func(w *worker, key string, entry *T) error) error {
	for _, key := range keys {
		if err := visit(w, key, t[key]); err != nil {
			return err
		}
		if err := w.did(entryBytes); err != nil {
			return err
		}
	}
	return nil
}

// onAllWorkers is inOrder for entries that take about so many samples' work in all, and that may be visited at the same time.
func (t table[T]) onAllWorkers(ctx context.Context, p *Plan, samples int, visit func(w *worker, key string, entry *T) error) error {
	workers := min(len(p.workers), len(t), 4*samples/series.BatchPoints)
	if workers < 2 {
		return t.inOrder(p.worker(ctx, 0), visit)
	}
	keys := slices.Sorted(maps.Keys(t))
	batches := slices.Collect(slices.Chunk(keys, 1+len(keys)/(4*workers)))
	return series.Deal(ctx, &series.Selector{Workers: workers}, batches, workers, func(ctx context.Context, crew series.Crew, keys []string) error {
		return crew.Do(ctx, func(number int) error { return t.visit(p.worker(ctx, number), keys, visit) })
	})
}
