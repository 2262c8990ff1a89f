package logs

import (
	"context"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/logs/block"
	"pail/internal/logs/group"
	"pail/internal/logs/logql"
	"pail/internal/logs/logql/pipeline"
	"pail/internal/logs/logql/syntax"
	"pail/internal/sched"
	"pail/internal/sched/regex"
	"pail/internal/signal"
)

// Reach implements signal.Signal. The one selector is a log query.
func (logs) Reach(ctx context.Context, h *keys.Hasher, d signal.Deletion) (keys.Range, error) {
	if len(d.Selectors) != 1 {
		return keys.All, refusal.Invalid.Errorf("a deletion of logs has one selector, and this has %d: make a deletion for each", len(d.Selectors))
	}
	q, err := logql.CheckDeletion(ctx, d.Selectors[0])
	if err != nil {
		return keys.All, err
	}
	return logql.Keys(h, d.Tenant, q), nil
}

// Price implements signal.Pricer.
func (logs) Price(d signal.Deletion, pay func(bytes int64) error) error {
	regexps := regex.Budget{Pay: pay}
	for _, text := range d.Selectors {
		if _, err := syntax.ParseLogQueryWithin(text, &regexps); err != nil {
			return err
		}
	}
	return nil
}

// NewLabel implements signal.Enriched.
func (logs) NewLabel(d signal.Deletion) (string, error) {
	q, err := syntax.ParseLogQuery(d.Selectors[0])
	if err != nil {
		return "", err
	}
	p, err := pipeline.Compile(q.Stages)
	if err != nil {
		return "", err
	}
	for _, name := range p.Reads {
		if group.IsOriginal([]byte(name)) {
			return name, nil
		}
	}
	return "", nil
}

// Purge implements signal.Signal.
func (l logs) Purge(ctx context.Context, b signal.Block, deletions []signal.Deletion, out signal.BlockSink) error {
	_, err := l.PurgeWithCopies(ctx, b, nil, deletions, out)
	return err
}

// PurgeWithCopies implements signal.CopyPurger.
func (logs) PurgeWithCopies(ctx context.Context, b signal.Block, others []signal.Block, deletions []signal.Deletion, out signal.BlockSink) ([]int, error) {
	byTenant := map[string]logql.Erasers{}
	for _, d := range deletions {
		erasers, err := logql.NewErasers(d)
		if err != nil {
			return nil, err
		}
		byTenant[d.Tenant] = append(byTenant[d.Tenant], erasers...)
	}
	return block.Purge(ctx, b, others, byTenant, out)
}

// Cover implements signal.Tail.
func (t *tail) Cover(ctx context.Context, v signal.View, d signal.Deletion, found func(signal.Covered) error) error {
	erasers, err := logql.NewErasers(d)
	if err != nil {
		return err
	}
	loan := &signal.Loan{From: &v}
	defer loan.Repay()
	all := &source{tail: t, view: v}
	if mayHaveCopies := t.Bytes() > 0 || len(all.blocksOf(erasers[0].Selection)) > 1; mayHaveCopies {
		if err := all.chooseCopies(ctx, erasers[0].Selection); err != nil {
			return err
		}
	}
	return all.masking(all).Scan(ctx, erasers[0].Selection, withErasers([]signal.Deletion{d}, erasers, loan, func(own logql.Erasers) logql.Consumer {
		return func(ctx context.Context, b *logql.Batch) error {
			covered, _, err := own[0].Divide(ctx, b)
			if covered == nil {
				return err
			}
			times := covered.Times
			return found(signal.Covered{Name: b.Stream.String(), Rows: int64(len(times)), MinTime: group.Millis(slices.Min(times)), MaxTime: group.Millis(slices.Max(times))})
		}
	}))
}

// erasersLike returns a function that gives each goroutine of a scan its own erasers, which cost as much as those that it is given.
func erasersLike(like logql.Erasers, deletions []signal.Deletion, loan *signal.Loan) func() (logql.Erasers, error) {
	var bytes int64
	for _, e := range like {
		bytes += e.Bytes
	}
	return func() (logql.Erasers, error) {
		if err := loan.Borrow(bytes); err != nil {
			return nil, err
		}
		return logql.NewErasers(deletions...)
	}
}

// withErasers gives each consumer of a scan its own.
func withErasers(deletions []signal.Deletion, like logql.Erasers, loan *signal.Loan, newConsumer func(logql.Erasers) logql.Consumer) func() logql.Consumer {
	newErasers := erasersLike(like, deletions, loan)
	return func() logql.Consumer {
		own, err := newErasers()
		if err != nil {
			return func(context.Context, *logql.Batch) error { return err }
		}
		return newConsumer(own)
	}
}

// mask is some rows of a view, without those that are deleted.
type mask struct {
	rows logql.Source
	of   *source
}

// masking is the only way from a query to rows, which must be among those of s.
func (s *source) masking(rows logql.Source) logql.Source {
	if len(s.view.Deleted) > 0 {
		rows = mask{rows, s}
	}
	if s.view.Only != nil {
		rows = admitted{rows, s.view.Only}
	}
	return rows
}

func (m mask) Charge(bytes int64) error { return m.rows.Charge(bytes) }

// narrowed returns a selection of the streams and times that both have, and of no part of their rows.
func narrowed(sel, by *logql.Selection) *logql.Selection {
	both := &logql.Selection{Matchers: slices.Concat(sel.Matchers, by.Matchers)}
	both.Window.Set(sel.Window.Bounds())
	both.Window.Narrow(by.Window.Bounds())
	return both
}

// deletedFrom returns the deletions whose rows a scan may meet. So one costs next to nothing once its rows are gone.
func (m mask) deletedFrom(ctx context.Context, sel *logql.Selection, loan *signal.Loan) (met []signal.Deletion, all logql.Erasers, err error) {
	for _, d := range m.of.view.Deleted {
		if !sel.Window.Overlaps(d.Start, d.End) || !d.Keys.Overlaps(m.of.view.Keys) {
			continue
		}
		eraser, err := m.eraserIfMet(ctx, sel, d)
		if eraser != nil {
			met = append(met, d.Deletion)
			all = append(all, eraser)
			err = loan.Borrow(eraser.Bytes)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	return met, all, nil
}

// eraserIfMet returns nil if a scan meets no row of d. It compiles nothing if the times alone show that.
func (m mask) eraserIfMet(ctx context.Context, sel *logql.Selection, d signal.Hidden) (*logql.Eraser, error) {
	mayMeet := func(by *logql.Selection) (may bool, err error) {
		if d.InBlocks {
			return true, nil
		}
		err = m.of.withVisible(ctx, narrowed(sel, by), func(groups []*entry) error {
			may = len(groups) > 0
			return nil
		})
		return may, err
	}
	times := new(logql.Selection)
	times.Window.Set(max(d.Start, 0), d.End)
	if may, err := mayMeet(times); !may || err != nil {
		return nil, err
	}
	if err := sched.Yield(ctx); err != nil {
		return nil, err
	}
	erasers, err := logql.NewErasers(d.Deletion)
	if err != nil {
		return nil, err
	}
	if may, err := mayMeet(erasers[0].Selection); !may || err != nil {
		return nil, err
	}
	return erasers[0], nil
}

func (m mask) Scan(ctx context.Context, sel *logql.Selection, newConsumer func() logql.Consumer) error {
	loan := &signal.Loan{From: &m.of.view}
	defer loan.Repay()
	deletions, erasers, err := m.deletedFrom(ctx, sel, loan)
	if err != nil {
		return err
	} else if len(deletions) == 0 {
		return m.rows.Scan(ctx, sel, newConsumer)
	}
	// This names only what is known to leave the rows whole, so it allows no shortcut.
	plain := &logql.Selection{
		Matchers: sel.Matchers, Backward: sel.Backward, Limited: sel.Limited, Ordered: sel.Ordered,
		Contains: sel.Contains, Equals: sel.Equals, Clues: sel.Clues,
		Lines: sel.Lines, AllMetadata: sel.AllMetadata, Metadata: sel.Metadata,
	}
	plain.Window.Set(sel.Window.Bounds())
	for _, e := range erasers {
		plain.Lines = plain.Lines || e.Selection.Lines
		plain.AllMetadata = plain.AllMetadata || e.Selection.AllMetadata
	}
	if m.of.view.Lifted {
		plain.NewErasers = erasersLike(erasers, deletions, loan)
	}
	return m.rows.Scan(ctx, plain, withErasers(deletions, erasers, loan, func(own logql.Erasers) logql.Consumer {
		consume := newConsumer()
		return func(ctx context.Context, b *logql.Batch) error {
			b, err := own.Spare(ctx, b)
			if err != nil || len(b.Times) == 0 {
				return err
			}
			err = consume(ctx, b)
			plain.Window.Narrow(sel.Window.Bounds())
			return err
		}
	}))
}

// Streams reads rows only of the streams that a deletion matches.
func (m mask) Streams(ctx context.Context, sel *logql.Selection, found func(labels.Labels) error) error {
	loan := &signal.Loan{From: &m.of.view}
	defer loan.Repay()
	_, erasers, err := m.deletedFrom(ctx, sel, loan)
	if err != nil {
		return err
	}
	met := make([]bool, len(erasers))
	err = m.rows.Streams(ctx, sel, func(stream labels.Labels) error {
		for i, e := range erasers {
			// This runs under a lock, so it must not give way to other work.
			if matches, err := e.Selection.Matches(context.Background(), stream); matches || err != nil {
				met[i] = true
				return err
			}
		}
		return found(stream)
	})
	for i, e := range erasers {
		if met[i] && err == nil {
			matched := &logql.Selection{Matchers: slices.Concat(sel.Matchers, e.Selection.Matchers)}
			matched.Window.Set(sel.Window.Bounds())
			err = m.streamsWithRows(ctx, matched, found)
		}
	}
	return err
}

func (m mask) streamsWithRows(ctx context.Context, sel *logql.Selection, found func(labels.Labels) error) error {
	var mu sync.Mutex
	note := func(_ context.Context, b *logql.Batch) error {
		if !sel.Window.HasAny(b.Times) {
			return nil
		}
		mu.Lock()
		defer mu.Unlock()
		return found(b.Stream)
	}
	return m.Scan(ctx, sel, func() logql.Consumer { return note })
}
