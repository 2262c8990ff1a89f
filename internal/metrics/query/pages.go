package query

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/base/keys"
	"pail/internal/base/wire"
	"pail/internal/metrics/direct"
	"pail/internal/metrics/series"
	"pail/internal/sched"
	"pail/internal/signal"
)

// An answer that is too large to hold is read in pages, each of which is the series between two sets of labels.
// First every piece goes through its series, and marks one each time that it has passed so many bytes.
// The marks of all pieces, in order, say about how many bytes lie between any two, and the pages are cut by them.

// marksInPage makes a page's size right to about a quarter.
const marksInPage = 16

// ErrLongPage means that one piece has more bytes for a page than its Limit.
var ErrLongPage = errors.New("a page of series is too long")

// Page is some of a match's series, in the order of their labels. The zero value has all.
type Page struct {
	// Limit, unless it is zero, is the most that a piece may have for it, in the bytes that Pages counts.
	Limit int
	// The page has no series before from, and none after to. It has the one at to only if it is the last.
	from, to labels.Labels
	isCut    bool // whether it has bounds at all
	isLast   bool
}

func (p *Page) has(set labels.Labels) bool {
	if !p.isCut {
		return true
	}
	order := labels.Compare(set, p.to)
	return (order < 0 || order == 0 && p.isLast) && labels.Compare(p.from, set) <= 0
}

// paging is what a piece is asked for a page, or for marks if they have a gap.
type paging struct {
	Page
	selector series.Selector
	gap      int
	// tenant is empty unless the query spans tenants. Labels are then as such a query shows them.
	tenant string
}

func (p paging) write(w *wire.Writer) {
	w.Count(p.Limit)
	series.WriteLabels(w, p.from)
	series.WriteLabels(w, p.to)
	w.Bool(p.isCut)
	w.Bool(p.isLast)
	writeSelector(p.selector, w)
	w.Count(p.gap)
	w.Text(p.tenant)
}

func readPaging(r *wire.Reader, mayCompile func(expr string) bool) paging {
	var b labels.ScratchBuilder
	page := Page{int(r.Uint()), series.ReadLabels(r, &b), series.ReadLabels(r, &b), r.Bool(), r.Bool()}
	return paging{page, readSelector(r, mayCompile), int(r.Uint()), r.Text()}
}

// weightOf is about what a series takes in a reply at most, and half of what it takes once it is decoded.
func weightOf(set labels.Labels, p *series.Points) int {
	const seriesBytes, histogramBytes = 128, 128
	bytes := seriesBytes + 2*int(set.ByteSize()) + floatBytes/2*len(p.Floats)
	for _, b := range p.Blobs {
		bytes += histogramBytes + 4*len(b.Data)
	}
	return bytes
}

// eachWeighed visits the series of a page.
func (p Piece) eachWeighed(ctx context.Context, asked paging, visit func(set labels.Labels, weight int, s *series.Series) error) error {
	var builder labels.ScratchBuilder
	return p.scan(ctx, asked.selector, func(s *series.Series) error {
		set := s.Labels(&builder)
		if asked.tenant != "" {
			set = signal.WithTenant(set, asked.tenant)
		}
		if !asked.has(set) {
			return nil
		}
		return visit(set, weightOf(set, &s.Points), s)
	})
}

// replyPage returns an outcome, and then a list of series or marks.
func (p Piece) replyPage(ctx context.Context, asked paging) (reply []byte, err error) {
	if asked.gap > 0 {
		reply, err = p.encodeMarks(ctx, asked)
	} else {
		reply, err = p.encodePage(ctx, asked)
	}
	switch {
	case errors.Is(err, errIrregular):
		return []byte{irregular}, nil
	case errors.Is(err, ErrLongPage):
		return []byte{tooLong}, nil
	}
	return reply, err
}

func (p Piece) encodePage(ctx context.Context, asked paging) ([]byte, error) {
	list := seriesWriter{Writer: wire.Writer{B: []byte{succeeded}}}
	memory := signal.Tab{Charge: p.Charge}
	total := 0
	err := p.eachWeighed(ctx, asked, func(set labels.Labels, weight int, s *series.Series) error {
		if total += weight; asked.Limit > 0 && total > asked.Limit {
			return ErrLongPage
		}
		before := len(list.B)
		list.addRead(set, s)
		return memory.Add(2 * (len(list.B) - before))
	})
	return list.B, err
}

// mark is a series, and the bytes that its piece has passed since the mark before.
type mark struct {
	labels labels.Labels
	bytes  int
	// hasDeltas is set in one mark at least of a piece that has any.
	hasDeltas bool
}

func (m mark) write(w *wire.Writer) {
	series.WriteLabels(w, m.labels)
	w.Count(m.bytes)
	w.Bool(m.hasDeltas)
}

// encodeMarks also marks the least and the greatest series.
func (p Piece) encodeMarks(ctx context.Context, asked paging) ([]byte, error) {
	w := wire.Writer{B: []byte{succeeded}}
	memory := signal.Tab{Charge: p.Charge}
	var least, greatest, last mark
	count, hasDeltas := 0, false
	err := p.eachWeighed(ctx, asked, func(set labels.Labels, weight int, s *series.Series) error {
		if count++; count == 1 || labels.Compare(set, least.labels) < 0 {
			least.labels = set
		}
		if count == 1 || labels.Compare(set, greatest.labels) > 0 {
			greatest.labels = set
		}
		last = mark{set, last.bytes + weight, !hasDeltas && len(s.Deltas) > 0}
		if last.bytes < asked.gap && !last.hasDeltas {
			return nil
		}
		before := len(w.B)
		last.write(&w)
		last.bytes, hasDeltas = 0, hasDeltas || last.hasDeltas
		return memory.Add(2 * (len(w.B) - before))
	})
	for _, m := range [...]mark{least, greatest, last} {
		if count > 0 {
			m.write(&w)
		}
	}
	return w.B, err
}

// askPaging calls read with what follows the outcome in each reply. The match has one selector.
func askPaging[T any](ctx context.Context, c Client, asked paging, read func(found []T, reply []byte) ([]T, error)) (found []T, err error) {
	if f, ok := c.federation(); ok {
		return gather(ctx, f, func(ctx context.Context, c Client) ([]T, error) {
			own := asked
			matchers, chosen, err := ownMatchers(ctx, asked.selector.Matchers, c.Tenant)
			if !chosen {
				return nil, err
			}
			own.selector.Matchers, own.tenant = matchers, c.Tenant
			return askPaging(ctx, c, own, read)
		})
	}
	take := func(replies [][]byte, err error) error {
		for i := 0; i < len(replies) && err == nil; i++ {
			r := wire.NewReader(replies[i])
			if err = cmp.Or(sched.Yield(ctx), readOutcome(r)); err == nil {
				found, err = read(found, r.B)
			}
		}
		return err
	}
	w := wire.Writer{B: []byte{pageRequest}}
	asked.write(&w)
	if err := take(c.Scanner.Scan(ctx, asked.selector.Keys(c.Hasher, c.Tenant), w.B)); !errors.Is(err, errIrregular) {
		return found, err
	}
	found = nil
	reply, err := c.asOnePiece().replyPage(ctx, asked)
	err = take([][]byte{reply}, err)
	return found, err
}

// Pages divides the series of a match, which has one selector, into pages of about so many bytes. They hold only at
// this snapshot. It gives NoteDeltas one name at least, if Samples would give it any.
func (c Client) Pages(ctx context.Context, m Match, bytes int) ([]Page, error) {
	if direct.ReadsCounter(m.Function) {
		m.NoteDeltas = nil
	}
	return c.pagesOf(ctx, m.sampleSelectors()[0], bytes, m.NoteDeltas)
}

func (c Client) pagesOf(ctx context.Context, s series.Selector, bytes int, noteDeltas func(name string)) (pages []Page, err error) {
	asked := paging{selector: s, gap: max(bytes/marksInPage, 1)}
	marks, err := askPaging(ctx, c, asked, func(marks []mark, reply []byte) ([]mark, error) {
		var b labels.ScratchBuilder
		r := wire.NewReader(reply)
		for len(r.B) > 0 {
			marks = append(marks, mark{series.ReadLabels(r, &b), int(r.Uint()), r.Bool()})
		}
		return marks, malformed(r.Err())
	})
	if err != nil || len(marks) == 0 {
		return nil, err
	}
	slices.SortFunc(marks, func(a, b mark) int { return labels.Compare(a.labels, b.labels) })
	from, held := marks[0].labels, 0
	for _, next := range marks {
		if next.hasDeltas && noteDeltas != nil {
			noteDeltas(next.labels.Get(model.MetricNameLabel))
		}
		if held += next.bytes; held > bytes && !labels.Equal(from, next.labels) {
			pages = append(pages, Page{from: from, to: next.labels, isCut: true})
			from, held = next.labels, next.bytes
		}
	}
	return append(pages, Page{from: from, to: marks[len(marks)-1].labels, isCut: true, isLast: true}), nil
}

// selectPage returns a page's series in order.
func (c Client) selectPage(ctx context.Context, s series.Selector, page Page) ([]*selected, error) {
	if page.isCut {
		s.Matchers = slices.Concat(s.Matchers, matchersBetween(page.from, page.to))
	}
	all, err := askPaging(ctx, c, paging{Page: page, selector: s}, readSeries)
	return inOrder(all), err
}

// OnLoan returns a client like c, and a function that gives back all the memory that it has been charged.
func (c Client) OnLoan() (_ Client, repay func()) {
	paid, charge := new(atomic.Int64), c.Scanner.Charge
	if f, ok := c.Scanner.(signal.Federation); ok {
		f = slices.Clone(f)
		for i := range f {
			f[i].Scanner = lender{f[i].Scanner, paid}
		}
		c.Scanner = f
	} else {
		c.Scanner = lender{c.Scanner, paid}
	}
	return c, func() { _ = charge(-paid.Swap(0)) } // giving back cannot fail
}

// lender adds up what is charged through it.
type lender struct {
	signal.Scanner
	paid *atomic.Int64
}

func (l lender) Scan(ctx context.Context, r keys.Range, request []byte) ([][]byte, error) {
	replies, err := l.Scanner.Scan(ctx, r, request)
	for _, reply := range replies {
		l.paid.Add(signal.ReplyCost * int64(len(reply)))
	}
	return replies, err
}

func (l lender) Charge(bytes int64) error {
	err := l.Scanner.Charge(bytes)
	if err == nil {
		l.paid.Add(bytes)
	}
	return err
}
