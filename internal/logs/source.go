package logs

import (
	"cmp"
	"context"
	"sync"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/columns"
	"pail/internal/logs/block"
	"pail/internal/logs/group"
	"pail/internal/logs/logql"
	"pail/internal/sched"
	"pail/internal/signal"
)

// source is the rows of one view, from the tail and the blocks alike.
type source struct {
	tail *tail
	view signal.View
	// choices is for the next scan, and may be nil: see settle.
	choices *choices
	// linesAtOnce, unless it is zero, replaces what mostLines makes of the node's memory.
	linesAtOnce int
}

func (s *source) Charge(bytes int64) error { return s.view.Charge(bytes) }

// borrowing accounts for some memory while f runs.
func (s *source) borrowing(bytes int64, f func() error) error {
	if bytes == 0 {
		return f()
	}
	if err := s.view.Borrow(bytes); err != nil {
		return err
	}
	return cmp.Or(f(), s.view.Borrow(-bytes))
}

// withVisible calls use with the selected groups of the tail, and charges for their list.
func (s *source) withVisible(ctx context.Context, sel *logql.Selection, use func([]*entry) error) error {
	groups, err := s.tail.visible(ctx, &s.view, sel)
	if err != nil {
		return err
	}
	bytes := int64(cap(groups)) * int64(unsafe.Sizeof(groups[0]))
	if err := s.Charge(bytes); err != nil {
		return err
	}
	return cmp.Or(use(groups), s.Charge(-bytes))
}

func (s *source) Streams(ctx context.Context, sel *logql.Selection, found func(labels.Labels) error) error {
	err := s.withVisible(ctx, sel, func(groups []*entry) error {
		// A stream may be listed again, so only so many are remembered.
		const remembered = 1 << 14
		listed := map[*stream]bool{}
		var times []int64
		for _, g := range groups {
			if listed[g.stream] {
				continue
			}
			var err error
			if times, err = g.AppendTimes(times[:0]); err != nil {
				return err
			}
			if !sel.Window.HasAny(times) {
				continue
			}
			if len(listed) < remembered {
				listed[g.stream] = true
			}
			if err := found(g.stream.labels); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	var mu sync.Mutex
	return s.streamsInBlocks(ctx, sel, func(stream labels.Labels) error {
		mu.Lock()
		defer mu.Unlock()
		return found(stream)
	})
}

// streamsInBlocks reads rows only where an index cannot tell.
func (s *source) streamsInBlocks(ctx context.Context, sel *logql.Selection, found func(labels.Labels) error) error {
	times := &logql.Selection{Matchers: sel.Matchers}
	times.Window.Set(sel.Window.Bounds())
	fromRows := s.planBlock(func(ctx context.Context, f block.Fetched) error {
		if err := f.Read(ctx); err != nil {
			return err
		}
		note := func(_ *group.Header, b *logql.Batch) error {
			if !sel.Window.HasAny(b.Times) {
				return nil
			}
			return found(b.Stream)
		}
		return s.borrowing(f.DecodedBytes, func() error { return f.Scan(ctx, block.Receiver{Unchecked: note}) })
	})
	return runTasks(ctx, sel, s.blockTasks(s.blocksOf(sel), &block.Query{Selection: times}, func(ctx context.Context, index block.Index, q *block.Query) ([]task, error) {
		if mayHaveMore, err := index.Streams(ctx, q, found); !mayHaveMore {
			return nil, err
		}
		return fromRows(ctx, index, q)
	}))
}

// indexVisitor is given one section of a block's index, which it must not keep.
type indexVisitor func(context.Context, block.Index, *block.Query) ([]task, error)

// blocksOf returns those in a selection's window.
func (s *source) blocksOf(sel *logql.Selection) []signal.Block {
	minTime, maxTime := sel.Window.Bounds()
	return s.view.Blocks(group.Millis(minTime), group.Millis(maxTime))
}

// blockTasks returns a task for each block, which opens the block and
// has visit called for each section that q needs. It sets the tenant and keys of q.
func (s *source) blockTasks(blocks []signal.Block, q *block.Query, visit indexVisitor) (tasks []task) {
	q.Tenant = s.view.Tenant
	q.Keys = s.view.Keys
	q.Uncached = s.view.Uncached
	for _, b := range blocks {
		t := task{plans: true, run: func(ctx context.Context) ([]task, error) {
			f, err := block.OpenWithin(ctx, b, columns.Borrowed(s.view))
			if err != nil {
				return nil, err
			}
			wanted, err := f.Sections(ctx, q, columns.Borrowed(s.view))
			if err != nil {
				return nil, err
			}
			sections := s.sectionTasks(f, wanted, q, visit)
			if len(sections) == 1 {
				return sections[0].run(ctx)
			}
			return sections, nil
		}}
		t.minTime, t.maxTime = group.Nanos(b.Contents().MinTime, b.Contents().MaxTime)
		tasks = append(tasks, t)
	}
	return tasks
}

func (s *source) sectionTasks(f *block.File, sections []*block.Section, q *block.Query, visit indexVisitor) (tasks []task) {
	for _, section := range sections {
		tasks = append(tasks, task{minTime: section.MinTime, maxTime: section.MaxTime, run: func(ctx context.Context) (more []task, err error) {
			err = s.borrowing(section.Bytes(), func() error {
				index, err := f.Load(ctx, section)
				if err == nil {
					err = sched.Yield(ctx)
				}
				if err == nil {
					more, err = visit(ctx, index, q)
				}
				return err
			})
			return more, err
		}})
	}
	return tasks
}

// planBlock returns a visitor that divides a section's rows into tasks, each of
// which fetches a stretch and calls use.
func (s *source) planBlock(use func(context.Context, block.Fetched) error) indexVisitor {
	return func(ctx context.Context, index block.Index, q *block.Query) (tasks []task, err error) {
		stretches, err := index.Plan(ctx, q, s.view.Borrow)
		if err != nil || len(stretches) == 0 {
			return nil, err
		}
		var planned int64
		for _, stretch := range stretches {
			planned += stretch.PlanBytes()
			tasks = append(tasks, task{minTime: stretch.MinTime, maxTime: stretch.MaxTime, run: func(ctx context.Context) ([]task, error) {
				return nil, s.runStretch(ctx, stretch, use)
			}})
		}
		return tasks, s.Charge(planned)
	}
}

// runStretch also gives back what was charged for the stretch's plan.
func (s *source) runStretch(ctx context.Context, stretch *block.Stretch, use func(context.Context, block.Fetched) error) error {
	return cmp.Or(s.openStretch(ctx, stretch, use), s.Charge(-stretch.PlanBytes()))
}

func (s *source) openStretch(ctx context.Context, stretch *block.Stretch, use func(context.Context, block.Fetched) error) error {
	return s.borrowing(stretch.Bytes, func() error {
		fetched, err := stretch.Open(ctx)
		if err != nil {
			return err
		}
		return use(ctx, fetched)
	})
}
