package logs

import (
	"context"
	"slices"
	"sync"

	"pail/internal/columns"
	"pail/internal/logs/block"
	"pail/internal/logs/grams"
	"pail/internal/logs/group"
	"pail/internal/logs/logql"
	"pail/internal/sched"
)

const (
	// taskRows is about how many rows of a tail one task decodes.
	taskRows = 8192
	// A worker gives way to other work once it has handed over pieceBytes. A row counts as its line and rowBytes.
	pieceBytes = 64 << 10
	rowBytes   = 128
	// manyRemembered is how many groups and lines a scan remembers before it looks which of them may have copies.
	manyRemembered = 32 << 10
)

// scan is one call of source.Scan.
type scan struct {
	*source
	query       *block.Query
	sel         *logql.Selection // the query's
	newConsumer func() logql.Consumer
	// wanted, unless it is nil, chooses among the groups. The rows of shipped ones must then be whole.
	wanted func(group.ID) bool
	// handed, unless it is nil, is told of the chosen rows that are handed over.
	handed  func(group.ID, *logql.Batch) error
	once    *once
	rivals  block.Rivals
	resent  sync.Map // the ids of the groups in the tail whose lines may also be in another write
	needles needles

	// busy has a token for each worker in use. Each has memory of its own, so there are no more than can run at once.
	busy chan struct{}
	mu   sync.Mutex
	idle []*worker
	// visits have put off lines.
	visits []*visit
}

// worker is what a task needs to decode rows and hand them over.
type worker struct {
	consumer logql.Consumer
	piece    int // bytes handed over since it last gave way
	prints   []uint64
	visit    *visit
	erasers  logql.Erasers // of Selection.NewErasers, once they are needed
	*decoders
	// charged is the most memory that a group of the tail has taken.
	charged int64
}

func (w *worker) consume(ctx context.Context, b *logql.Batch) error {
	w.piece += rowBytes * len(b.Times)
	for _, line := range b.Lines {
		w.piece += len(line)
	}
	if w.piece >= pieceBytes {
		w.piece = 0
		if err := sched.Yield(ctx); err != nil {
			return err
		}
	}
	return w.consumer(ctx, b)
}

type decoders struct {
	groups  group.Decoder
	filters filterMaker
}

var decoderPool = sync.Pool{New: func() any { return new(decoders) }}

func (s *source) Scan(ctx context.Context, sel *logql.Selection, newConsumer func() logql.Consumer) error {
	return s.scanInTurn(ctx, s.newScan(nil, &block.Query{Selection: sel}, newConsumer))
}

func (s *source) newScan(wanted func(group.ID) bool, q *block.Query, newConsumer func() logql.Consumer) *scan {
	return &scan{source: s, query: q, sel: q.Selection, newConsumer: newConsumer, wanted: wanted, needles: needlesOf(q.Selection)}
}

// scanInTurn runs some scans. Each hands over only the rows of which none before it has met a copy.
func (s *source) scanInTurn(ctx context.Context, scans ...*scan) (err error) {
	o := s.newOnce(ctx)
	for _, sc := range scans {
		sc.allowForOldLevels(o)
		if sc.query.Without, err = sc.findInherited(ctx, sc.sel); err != nil {
			return err
		}
	}
	return s.scanThrough(ctx, o, scans...)
}

// scanThrough is scanInTurn, whatever lies outside the view.
func (s *source) scanThrough(ctx context.Context, o *once, scans ...*scan) error {
	defer o.groups.release()
	for _, sc := range scans {
		sc.once = o
		sc.busy = make(chan struct{}, sched.Cores(ctx))
		defer sc.dismiss(ctx)
		if err := sc.start(ctx); err != nil {
			return err
		}
	}
	return s.visitAgain(ctx, o, scans)
}

// start hands over all but the lines that are put off.
func (sc *scan) start(ctx context.Context) error {
	blocks := sc.blocksOf(sc.sel)
	tasks := sc.blockTasks(blocks, sc.query, sc.planBlock(sc.scanStretch))
	return sc.withVisible(ctx, sc.sel, func(groups []*entry) error {
		groups = slices.DeleteFunc(groups, func(g *entry) bool { return sc.query.Without.Has(g.ID) })
		sc.rivals = block.Rivals{Blocks: blocks, Room: columns.Borrowed(sc.view), Borrow: sc.view.Borrow, InTail: timesAmong(groups), Resent: func(id group.ID) { sc.resent.LoadOrStore(id, nil) }}
		return sc.run(ctx, tasks, groups)
	})
}

// dismiss gives up the workers, which must all be idle.
func (sc *scan) dismiss(ctx context.Context) {
	for _, w := range sc.idle {
		if w.charged <= sched.From(ctx).SpareBytes() { // the next scan would not pay for it
			decoderPool.Put(w.decoders)
		}
		_ = sc.Charge(-w.charged) // giving back cannot fail
	}
}

// run runs the tasks of the blocks, and scans some groups of the tail.
func (sc *scan) run(ctx context.Context, tasks []task, groups []*entry) error {
	nearBlocks, err := findResent(ctx, groups, sc.rivals.Blocks, &sc.resent)
	switch {
	case err != nil:
		return err
	case sc.sel.IsWhole(): // so prints cost little
		for _, g := range nearBlocks {
			sc.resent.Store(g.ID, nil)
		}
	case len(nearBlocks) > 0: // the blocks go first, and say which need them
		if err := runTasks(ctx, sc.sel, tasks); err != nil {
			return err
		}
		tasks = nil
	}
	return runTasks(ctx, sc.sel, sc.appendTailTasks(tasks, groups))
}

// receiver hands over to a worker the rows that count.
func (sc *scan) receiver(ctx context.Context, w *worker) block.Receiver {
	return block.Receiver{
		Single: func(b *logql.Batch) error {
			if sc.once.later != nil {
				return nil
			}
			return w.consume(ctx, b)
		},
		Doubted: func(h *group.Header, b *logql.Batch, prints []uint64) error { return sc.offer(ctx, w, h, b, prints) },
		Unchecked: func(h *group.Header, b *logql.Batch) error {
			return sc.offer(ctx, w, h, b, w.printsOf(h.ID, b, h.IsShipped() && sc.sel.IsWhole())) // else an earlier release gave it such a key by chance
		},
	}
}

// printsOf returns those of a whole batch, if they are needed.
func (w *worker) printsOf(id group.ID, b *logql.Batch, needed bool) []uint64 {
	if !needed {
		return nil
	}
	w.prints = group.Fingerprints(w.prints[:0], id, b)
	return w.prints
}

func (sc *scan) offer(ctx context.Context, w *worker, h *group.Header, b *logql.Batch, prints []uint64) error {
	if sc.wanted != nil && !sc.wanted(h.ID) {
		return nil
	}
	rank, err := sc.rank(ctx, w, h.ID, b)
	if err != nil {
		return err
	}
	b, err = sc.keep(w.visit, h, rank, b, prints)
	if b == nil || err != nil {
		return err
	}
	if sc.handed != nil {
		if err := sc.handed(h.ID, b); err != nil {
			return err
		}
	}
	return w.consume(ctx, b)
}

func (sc *scan) rank(ctx context.Context, w *worker, id group.ID, b *logql.Batch) (_ group.Rank, err error) {
	if sc.sel.NewErasers == nil {
		return group.RankWithin(sc.sel, id, b), nil
	}
	if w.erasers == nil {
		if w.erasers, err = sc.sel.NewErasers(); err != nil {
			return group.Rank{}, err
		}
	}
	return group.RankBeside(ctx, w.erasers, sc.sel, id, b)
}

// work calls f with a worker, once one is free.
func (sc *scan) work(ctx context.Context, v *visit, f func(*worker) error) error {
	select {
	case sc.busy <- struct{}{}:
	default:
		sched.Pause(ctx)
		sc.busy <- struct{}{}
	}
	defer func() { <-sc.busy }()
	if err := sched.Yield(ctx); err != nil {
		return err
	}
	w := sc.takeWorker()
	w.visit = v
	err := f(w) // a worker that panics is not used again
	sc.mu.Lock()
	defer sc.mu.Unlock()
	sc.idle = append(sc.idle, w)
	return err
}

func (sc *scan) takeWorker() *worker {
	sc.mu.Lock()
	defer sc.mu.Unlock()
	if len(sc.idle) == 0 {
		return &worker{consumer: sc.newConsumer(), decoders: decoderPool.Get().(*decoders)}
	}
	w := sc.idle[len(sc.idle)-1]
	sc.idle = sc.idle[:len(sc.idle)-1]
	return w
}

// appendTailTasks divides groups into tasks, which small services share. Those of a
// service are in the order in which they were added, which is close to that of their times.
func (sc *scan) appendTailTasks(tasks []task, groups []*entry) []task {
	if sc.sel.Backward {
		slices.Reverse(groups)
	}
	for rest := groups; len(rest) > 0; {
		t, n := task{minTime: rest[0].MinTime}, 0
		for rows := 0; n < len(rest) && (rows < taskRows || rest[n].stripe == rest[n-1].stripe); n++ {
			rows += rest[n].Rows
			t.minTime = min(t.minTime, rest[n].MinTime)
			t.maxTime = max(t.maxTime, rest[n].MaxTime)
		}
		part := rest[:n]
		read := func(ctx context.Context, v *visit) error {
			return sc.work(ctx, v, func(w *worker) error { return sc.scanStripes(ctx, w, part) })
		}
		t.run = func(ctx context.Context) ([]task, error) { return nil, sc.visitFirst(ctx, read, read) }
		tasks, rest = append(tasks, t), rest[n:]
	}
	return tasks
}

// needles is the selection's hints in the form that groups hold them.
type needles struct {
	inLines [][]byte
	probe   grams.Probe  // of inLines
	equals  []logql.Pair // by Selection.Equals
}

func needlesOf(sel *logql.Selection) (n needles) {
	for _, text := range sel.Contains {
		n.inLines = append(n.inLines, []byte(text))
		n.probe.NeedSubstring([]byte(text))
	}
	for _, l := range sel.Equals {
		n.equals = append(n.equals, logql.Pair{Name: []byte(l.Name), Value: []byte(l.Value)})
	}
	return n
}

func (sc *scan) scanStripes(ctx context.Context, w *worker, groups []*entry) error {
	probe := &sc.needles.probe
	for len(groups) > 0 {
		if err := sched.Yield(ctx); err != nil {
			return err
		}
		stripe := groups[0].stripe
		n := 1
		for n < len(groups) && groups[n].stripe == stripe {
			n++
		}
		if (probe.UsesWords() || probe.UsesIDs()) && stripe.wantsFilters() {
			w.filters.filter(&w.groups, stripe, sc.tail.groupsOf(stripe))
		}
		if err := sc.scanGroups(ctx, w, groups[:n], stripe.ruledOut(probe)); err != nil {
			return err
		}
		groups = groups[n:]
	}
	return nil
}

// scanGroups passes over the groups whose places are set in ruledOut.
func (sc *scan) scanGroups(ctx context.Context, w *worker, groups []*entry, ruledOut uint64) error {
	want := &group.Wanted{Lines: sc.sel.Lines, AllMetadata: sc.sel.AllMetadata, Metadata: sc.sel.Metadata, InLines: sc.needles.inLines}
	for _, g := range groups {
		if ruledOut>>g.place&1 != 0 || !sc.sel.Window.Overlaps(g.MinTime, g.MaxTime) {
			continue
		}
		want.InMetadata = want.InMetadata[:0]
		for i, l := range sc.sel.Equals {
			if g.stream.labels.Get(l.Name) != l.Value {
				want.InMetadata = append(want.InMetadata, sc.needles.equals[i])
			}
		}
		if err := sc.scanGroup(ctx, w, g, want); err != nil {
			return err
		}
	}
	return nil
}

func (sc *scan) scanGroup(ctx context.Context, w *worker, g *entry, want *group.Wanted) error {
	needsPrints := g.IsShipped()
	if needsPrints && sc.wanted == nil {
		_, needsPrints = sc.resent.Load(g.ID)
	}
	if needsPrints {
		want = &group.Wanted{Lines: true, AllMetadata: true, InLines: want.InLines, InMetadata: want.InMetadata}
	}
	batch, err := w.groups.Decode(&g.Group, want)
	if err != nil {
		return err
	}
	if used := w.groups.Used(); used > w.charged {
		if err := sc.Charge(used - w.charged); err != nil {
			return err
		}
		w.charged = used
	}
	if batch == nil {
		return nil
	}
	batch.Stream = g.stream.labels
	batch.Group = g.Serial
	return sc.offer(ctx, w, &g.Header, batch, w.printsOf(g.ID, batch, needsPrints))
}

// needsDoubts reports whether to find the rows of a stretch that may have copies. For a few rows it is cheaper to remember them all.
func (sc *scan) needsDoubts(f *block.Fetched) bool {
	switch sel := sc.sel; {
	case sc.wanted != nil:
		return false
	case sel.WholeSeconds, sc.once.size.Load() > manyRemembered:
		return true
	case len(sel.Contains)+len(sel.Equals) == 0 && f.HasFields():
		return true
	case f.HasShipped():
		return !sel.HasHints() || !sel.IsWhole()
	default:
		return !sel.HasHints() && !sel.Limited
	}
}

func (sc *scan) scanStretch(ctx context.Context, f block.Fetched) error {
	stretch, withDoubts := f.Stretch, sc.needsDoubts(&f)
	read := func(ctx context.Context, v *visit) error { return sc.visitStretch(ctx, v, f, withDoubts) }
	return sc.visitFirst(ctx, read, func(ctx context.Context, v *visit) error {
		return sc.openStretch(ctx, stretch, func(ctx context.Context, f block.Fetched) error { return sc.visitStretch(ctx, v, f, withDoubts) })
	})
}

func (sc *scan) visitStretch(ctx context.Context, v *visit, f block.Fetched, withDoubts bool) error {
	if withDoubts {
		if err := f.FindDoubts(ctx, &sc.rivals); err != nil {
			return err
		}
	}
	if err := f.Read(ctx); err != nil {
		return err
	}
	return sc.work(ctx, v, func(w *worker) error {
		return sc.borrowing(f.DecodedBytes, func() error { return f.ScanCopies(ctx, sc.view.Borrow, sc.receiver(ctx, w)) })
	})
}
