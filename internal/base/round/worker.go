package round

import "context"

// A Worker stands for one goroutine before a scheduler. It travels in the goroutine's
// context, so that whatever waits or fans out here can tell the scheduler.
type Worker interface {
	// Pause gives back the goroutine's core, if it has one.
	Pause()
	// Fork returns a Worker for another goroutine of the same task.
	Fork() Worker
}

type workerKey struct{}

// WithWorker returns a context that carries w.
func WithWorker(ctx context.Context, w Worker) context.Context {
	return context.WithValue(ctx, workerKey{}, w)
}

// WorkerOf returns the context's Worker, or nil.
func WorkerOf(ctx context.Context) Worker {
	w, _ := ctx.Value(workerKey{}).(Worker)
	return w
}

// Pause tells the context's Worker, if it has one, that its goroutine is about to wait.
func Pause(ctx context.Context) {
	if w := WorkerOf(ctx); w != nil {
		w.Pause()
	}
}

// Forked calls do with a Worker of its own, and pauses that afterwards.
func Forked(ctx context.Context, do func(context.Context) error) error {
	parent := WorkerOf(ctx)
	if parent == nil {
		return do(ctx)
	}
	w := parent.Fork()
	defer w.Pause()
	return do(WithWorker(ctx, w))
}
