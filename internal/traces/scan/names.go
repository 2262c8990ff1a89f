package scan

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/zeebo/xxh3"

	"pail/internal/base/round"
	"pail/internal/base/wire"
	"pail/internal/columns"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/traces/block"
	"pail/internal/traces/chunk"
	"pail/internal/traces/protocol"
	"pail/internal/traces/span"
	"pail/internal/traces/tail"
)

const (
	// edgesAtOnce is how many blocks that reach beyond its window a listing searches at once.
	edgesAtOnce = 8
	// soughtBytes is the memory of one name that it looks for there.
	soughtBytes = 48
)

// listing collects the names of services, or of one service's operations.
type listing struct {
	*Scan
	verb    protocol.Verb
	service string
	window  span.Window
	names   columns.Interner // as they are in the reply
	name    wire.Writer
	tab     signal.Tab
	err     error // of the first limit that it passed
}

// encode returns a name as it is in the reply, until the next call.
func (l *listing) encode(name, kind []byte) []byte {
	l.name.B = l.name.B[:0]
	l.name.Bytes(name)
	l.name.Bytes(kind)
	return l.name.B
}

func (l *listing) add(name, kind []byte) {
	if l.err != nil {
		return
	}
	known := l.names.Len()
	l.names.Add(l.encode(name, kind))
	switch {
	case l.names.Len() > protocol.MaxNames:
		l.err = protocol.ErrTooManyNames
	case l.names.Len() > known:
		l.err = l.tab.Add(2*len(l.name.B) + protocol.NameOverhead) // here and in the reply
	}
}

// names does not clip a block's names to the view's keys. All of a block is
// inside the snapshot, and a listing asks every piece, so that changes nothing.
func (s *Scan) names(ctx context.Context, v protocol.Verb, f *span.Filter) ([]byte, error) {
	l := listing{Scan: s, verb: v, service: f.Service, window: f.Window, tab: signal.Tab{Charge: s.view.Charge}}
	if err := l.fromTail(ctx, f.Window); err != nil {
		return nil, err
	}
	// The blocks inside the window go first. They mostly leave nothing to look for in those that reach beyond it.
	var inside, beyond []signal.Block
	for _, b := range s.view.Blocks(f.Millis()) {
		if l.isInside(b) {
			inside = append(inside, b)
		} else {
			beyond = append(beyond, b)
		}
	}
	if err := round.Each(ctx, inside, block.AtOnce, l.fromBlock); err != nil {
		return nil, err
	}
	if err := round.Each(ctx, beyond, edgesAtOnce, l.fromBlock); err != nil {
		return nil, err
	}
	var reply wire.Writer
	reply.Count(l.names.Len())
	return append(reply.B, l.names.Data...), s.view.Charge(l.tab.Unpaid)
}

func (l *listing) fromTail(ctx context.Context, w span.Window) (err error) {
	c := l.newChunk(ctx)
	service := l.service
	if l.verb == protocol.ServicesVerb {
		service = ""
	}
	add := func(s *span.Span) {
		switch {
		case !w.Has(s.Start):
		case l.verb == protocol.ServicesVerb:
			l.add(s.Service, nil)
		default:
			l.add(s.Name, span.KindName(s.Kind))
		}
	}
	mayAdd := func(n *chunk.Run) bool {
		if !w.Meets(n.Newest) || !l.inView(&n.Trace) {
			return false
		}
		if l.verb == protocol.ServicesVerb {
			return l.names.Find(l.encode(n.Service, nil)) < 0
		}
		return string(n.Service) == l.service
	}
	for _, from := range l.candidates(w, tail.PickService(service)) {
		err = c.ReadHead(from.Data)
		for i := 0; i < len(c.Runs) && l.verb == protocol.ServicesVerb; i++ {
			if n := &c.Runs[i]; w.Encloses(n.Newest, n.Newest) && l.inView(&n.Trace) {
				l.add(n.Service, nil)
			}
		}
		if err == nil && slices.ContainsFunc(c.Runs, func(n chunk.Run) bool { return mayAdd(&n) }) {
			err = c.EachSpanOf(from.Data, mayAdd, add)
		}
		if err := cmp.Or(err, l.err, sched.Yield(ctx)); err != nil {
			return err
		}
	}
	return nil
}

// isInside reports whether all of a block is in the window, and none of it is deleted or hidden.
func (l *listing) isInside(b signal.Block) bool {
	c := b.Contents()
	if l.view.Only != nil || slices.ContainsFunc(l.view.Deleted, func(d signal.Hidden) bool { return d.InBlocks && d.Keys.Overlaps(c.Keys) }) {
		return false
	}
	return l.window.Encloses(c.MinTime, c.MaxTime)
}

func (l *listing) fromBlock(ctx context.Context, from signal.Block) error {
	b, err := l.open(ctx, from)
	if err != nil {
		return err
	}
	var services map[string]bool
	if l.view.Only != nil {
		if services, err = l.admittedServices(ctx, b); err != nil || l.verb == protocol.OperationsVerb && !services[l.service] {
			return err
		}
	}
	first := 0
	for _, p := range b.Operations {
		switch {
		case !b.MayHold(l.view.Tenant, first, p.Groups):
		case l.isInside(from):
			err = l.eachName(ctx, b, p, l.add)
		default:
			err = l.fromRows(ctx, b, p, first, services)
		}
		if err != nil {
			return err
		}
		first = p.Groups
	}
	return nil
}

// fromRows lists those names of a part that have a span in the window. The directory has no times, so
// for the names that are not yet listed it reads the window's row groups that the term index does not rule out.
// It looks for no other services than those given, unless they are nil.
func (l *listing) fromRows(ctx context.Context, b *block.Reader, p block.Part, firstGroup int, services map[string]bool) error {
	sought := map[uint64]uint64{} // terms, by the hashes of their names
	err := l.eachName(ctx, b, p, func(name, kind []byte) {
		if l.verb == protocol.ServicesVerb && services != nil && !services[string(name)] {
			return
		}
		if encoded := l.encode(name, kind); l.names.Find(encoded) < 0 {
			sought[xxh3.HashSeed(encoded, l.seed)] = l.termOf(name)
		}
	})
	if err != nil || len(sought) == 0 {
		return err
	}
	memory := soughtBytes * int64(len(sought))
	if err := l.view.Borrow(memory); err != nil {
		return err
	}
	defer func() { _ = l.view.Borrow(-memory) }() // giving back cannot fail
	filters, err := b.Filters(ctx, l.inFlight)
	first, last := l.window.Millis()
	for i := firstGroup; i < p.Groups && err == nil; i++ {
		g := &filters[i]
		if g.Oldest > last || g.Newest < first || !b.MayHold(l.view.Tenant, i, i+1) {
			continue
		}
		if mayHoldAny(g, sought) {
			err = l.readGroup(ctx, groupRef{block: b, group: i}, nameColumns, func(_ context.Context, r *block.GroupReader) error {
				return l.fromGroup(r, sought)
			})
		}
		err = cmp.Or(err, sched.Yield(ctx))
	}
	return err
}

func (l *listing) termOf(name []byte) uint64 {
	if l.verb == protocol.ServicesVerb {
		return block.TermOf(l.seed, name, nil)
	}
	return block.TermOf(l.seed, []byte(l.service), name)
}

func mayHoldAny(g *block.GroupFilter, sought map[uint64]uint64) bool {
	for _, term := range sought {
		if g.MayHold(term) {
			return true
		}
	}
	return false
}

var nameColumns = append(slices.Clone(block.HeadColumns), block.KindColumn)

// fromGroup lists the names of a row group's spans in the window, and takes them out of sought.
func (l *listing) fromGroup(r *block.GroupReader, sought map[uint64]uint64) error {
	if err := r.DecodeColumns(block.KindColumn, block.KindColumn+1); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	var s span.Span
	for row := range r.Rows {
		r.ReadHead(row, &s)
		switch {
		case !l.window.Has(s.Start), string(r.Tenant(row)) != l.view.Tenant, !l.inView(&s.Trace):
			continue
		case l.verb == protocol.ServicesVerb:
			l.add(s.Service, nil)
		case string(s.Service) == l.service:
			l.add(s.Name, span.KindName(int32(r.Vectors[block.KindColumn].Ints[row])))
		default:
			continue
		}
		delete(sought, xxh3.HashSeed(l.name.B, l.seed))
	}
	return l.err
}

// eachName calls visit, with the scan's lock held, for the wanted names of one part of a block's directory.
func (l *listing) eachName(ctx context.Context, b *block.Reader, p block.Part, visit func(name, kind []byte)) error {
	leave, err := l.inFlight.Enter(ctx, 2*p.Memory, block.AtOnce)
	if err != nil {
		return err
	}
	defer leave()
	d, err := b.Directory(ctx, p, l.view.Borrow)
	if err := cmp.Or(err, sched.Yield(ctx)); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.fromDirectory(d, visit)
	return l.err
}

func (l *listing) fromDirectory(d *block.Directory, visit func(name, kind []byte)) {
	tenant := block.AppendOwner(nil, []byte(l.view.Tenant), nil)
	if l.verb == protocol.OperationsVerb {
		for n, end := d.List(append(tenant, l.service...)); n < end; n++ {
			visit(d.Item(n))
		}
		return
	}
	for n := range d.Owners.Len() {
		if service, ok := bytes.CutPrefix(d.Owners.At(n), tenant); ok {
			visit(service, nil)
		}
	}
}
