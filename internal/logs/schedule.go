package logs

import (
	"cmp"
	"context"
	"slices"

	"pail/internal/base/round"
	"pail/internal/logs/logql"
	"pail/internal/sched"
)

const (
	// maxTasks bounds the tasks of one scan that run at once. Most of them are
	// waiting for the bucket.
	maxTasks = 16
	// taskBytes is four times what a task holds, so together they take half of what a query may. On a small node fewer run, and the scan takes longer.
	taskBytes    = 32 << 20
	ramp         = 2
	tasksPerMiss = 4
)

// task is a part of a scan that concerns one span of time. It may find more.
type task struct {
	minTime, maxTime int64
	run              func(context.Context) ([]task, error)
	// plans says that it reads only the indexes of a block.
	plans bool
}

type outcome struct {
	more     []task
	err      error
	ruledOut bool // a whole block
}

// runTasks runs the tasks that the selection's window still wants, the most
// useful first. A scan that may stop early begins with one task at a time, and
// runs one more each time that ramp have ended, which bounds what it wastes.
// Each block that its hints rule out makes a rare text likelier, so it then runs many more at once.
func runTasks(ctx context.Context, sel *logql.Selection, queue []task) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	running, ended, ruledOut := 0, 0, 0
	width := int(min(max(sched.From(ctx).TaskBytes()/taskBytes, 1), 2*maxTasks))
	if !sel.WholeSeconds { // whose tasks read little, in several round trips
		width = min(width, maxTasks)
	}
	endsPerTask := ramp
	if sel.HasHints() || len(sel.FieldTests) > 0 { // so it is unlikely to be done with its first rows
		endsPerTask = 1
	}
	hasRoom := func() bool {
		return running < width && (!sel.Limited || running <= ended/endsPerTask || running <= tasksPerMiss*ruledOut)
	}
	outcomes := make(chan outcome, width)
	for queue = prioritise(queue, sel); ; {
		for len(queue) > 0 && hasRoom() && err == nil {
			t := queue[0]
			if queue = queue[1:]; !sel.Window.Overlaps(t.minTime, t.maxTime) {
				continue
			}
			running++
			if running == 1 && len(queue) == 0 {
				outcomes <- t.outcome(ctx)
			} else {
				t.start(ctx, outcomes)
			}
		}
		if running == 0 {
			return err
		}
		if len(outcomes) == 0 {
			sched.Pause(ctx)
		}
		o := <-outcomes
		running, ended = running-1, ended+1
		if o.ruledOut && sel.HasHints() {
			ruledOut++
		}
		if o.err != nil && err == nil {
			err = o.err
			cancel()
		}
		if len(o.more) > 0 {
			// What a task has found goes first, so that a scan holds few plans at a time.
			queue = prioritise(append(o.more, queue...), sel)
		}
	}
}

func (t task) start(ctx context.Context, outcomes chan<- outcome) {
	var o outcome
	round.Go(func() error {
		return round.Forked(ctx, func(ctx context.Context) error {
			o = t.outcome(ctx)
			return o.err
		})
	}, func(err error) { outcomes <- outcome{o.more, err, o.ruledOut} })
}

func (t task) outcome(ctx context.Context) outcome {
	if err := sched.Yield(ctx); err != nil {
		return outcome{err: err}
	}
	more, err := t.run(ctx)
	return outcome{more, err, t.plans && len(more) == 0}
}

func prioritise(queue []task, sel *logql.Selection) []task {
	if sel.Limited {
		slices.SortStableFunc(queue, func(a, b task) int {
			if sel.Backward {
				return cmp.Compare(b.maxTime, a.maxTime)
			}
			return cmp.Compare(a.minTime, b.minTime)
		})
	}
	return queue
}
