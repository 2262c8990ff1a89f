package traces

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/base/wire"
	"pail/internal/columns"
	"pail/internal/sched"
	"pail/internal/signal"
)

const (
	maxNames = 200_000
	// edgesAtOnce is how many blocks that reach beyond its window a listing searches at once.
	edgesAtOnce = 8
	// soughtBytes is the memory of one name that it looks for there.
	soughtBytes = 48
)

var errTooManyNames = refusal.OverLimit.Errorf("the list passes the limit of %d names: narrow its time", maxNames)

// listing collects the names of services, or of one service's operations.
type listing struct {
	*scan
	verb    verb
	service string
	window  Window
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
	case l.names.Len() > maxNames:
		l.err = errTooManyNames
	case l.names.Len() > known:
		l.err = l.tab.Add(2*len(l.name.B) + itemOverhead) // here and in the reply
	}
}

// names does not clip a block's names to the view's keys. All of a block is
// inside the snapshot, and a listing asks every piece, so that changes nothing.
func (s *scan) names(ctx context.Context, v verb, f *Filter) ([]byte, error) {
	l := listing{scan: s, verb: v, service: f.Service, window: f.Window, tab: signal.Tab{Charge: s.view.Charge}}
	if err := l.fromTail(ctx, f.Window); err != nil {
		return nil, err
	}
	// The blocks inside the window go first. They mostly leave nothing to look for in those that reach beyond it.
	var inside, beyond []signal.Block
	for _, b := range s.view.Blocks(f.millis()) {
		if l.isInside(b) {
			inside = append(inside, b)
		} else {
			beyond = append(beyond, b)
		}
	}
	if err := round.Each(ctx, inside, blocksAtOnce, l.fromBlock); err != nil {
		return nil, err
	}
	if err := round.Each(ctx, beyond, edgesAtOnce, l.fromBlock); err != nil {
		return nil, err
	}
	var reply wire.Writer
	reply.Count(l.names.Len())
	return append(reply.B, l.names.Data...), s.view.Charge(l.tab.Unpaid)
}

func (l *listing) fromTail(ctx context.Context, w Window) (err error) {
	c := l.newChunk(ctx)
	service := l.service
	if l.verb == servicesVerb {
		service = ""
	}
	add := func(s *Span) {
		switch {
		case !w.has(s.Start):
		case l.verb == servicesVerb:
			l.add(s.Service, nil)
		default:
			l.add(s.Name, kindName(s.Kind))
		}
	}
	mayAdd := func(n *run) bool {
		if !w.meets(n.newest) || !l.inView(&n.trace) {
			return false
		}
		if l.verb == servicesVerb {
			return l.names.Find(l.encode(n.service, nil)) < 0
		}
		return string(n.service) == l.service
	}
	for _, from := range l.candidates(w, pickService(service)) {
		err = c.readHead(from.data)
		for i := 0; i < len(c.runs) && l.verb == servicesVerb; i++ {
			if n := &c.runs[i]; w.encloses(n.newest, n.newest) && l.inView(&n.trace) {
				l.add(n.service, nil)
			}
		}
		if err == nil && slices.ContainsFunc(c.runs, func(n run) bool { return mayAdd(&n) }) {
			err = c.eachSpanOf(from.data, mayAdd, add)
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
	return l.window.encloses(c.MinTime, c.MaxTime)
}

func (l *listing) fromBlock(ctx context.Context, from signal.Block) error {
	b, err := l.open(ctx, from)
	if err != nil {
		return err
	}
	var services map[string]bool
	if l.view.Only != nil {
		if services, err = l.admittedServices(ctx, b); err != nil || l.verb == operationsVerb && !services[l.service] {
			return err
		}
	}
	first := 0
	for _, p := range b.Operations {
		switch {
		case !b.mayHold(l.view.Tenant, first, p.Groups):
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
func (l *listing) fromRows(ctx context.Context, b *block, p part, firstGroup int, services map[string]bool) error {
	sought := map[uint64]uint64{} // terms, by the hashes of their names
	err := l.eachName(ctx, b, p, func(name, kind []byte) {
		if l.verb == servicesVerb && services != nil && !services[string(name)] {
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
	filters, err := b.filters(ctx, l.inFlight)
	first, last := l.window.millis()
	for i := firstGroup; i < p.Groups && err == nil; i++ {
		g := &filters[i]
		if g.oldest > last || g.newest < first || !b.mayHold(l.view.Tenant, i, i+1) {
			continue
		}
		if mayHoldAny(g, sought) {
			err = l.readGroup(ctx, groupRef{block: b, group: i}, nameColumns, func(_ context.Context, r *groupReader) error {
				return l.fromGroup(r, sought)
			})
		}
		err = cmp.Or(err, sched.Yield(ctx))
	}
	return err
}

func (l *listing) termOf(name []byte) uint64 {
	if l.verb == servicesVerb {
		return termOf(l.seed, name, nil)
	}
	return termOf(l.seed, []byte(l.service), name)
}

func mayHoldAny(g *groupFilter, sought map[uint64]uint64) bool {
	for _, term := range sought {
		if g.MayHold(term) {
			return true
		}
	}
	return false
}

var nameColumns = append(slices.Clone(headColumns), kindColumn)

// fromGroup lists the names of a row group's spans in the window, and takes them out of sought.
func (l *listing) fromGroup(r *groupReader, sought map[uint64]uint64) error {
	if err := r.decode(kindColumn, kindColumn+1); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	var s Span
	for row := range r.Rows {
		r.readHead(row, &s)
		switch {
		case !l.window.has(s.Start), string(r.tenant(row)) != l.view.Tenant, !l.inView(&s.Trace):
			continue
		case l.verb == servicesVerb:
			l.add(s.Service, nil)
		case string(s.Service) == l.service:
			l.add(s.Name, kindName(int32(r.vectors[kindColumn].Ints[row])))
		default:
			continue
		}
		delete(sought, xxh3.HashSeed(l.name.B, l.seed))
	}
	return l.err
}

// eachName calls visit, with the scan's lock held, for the wanted names of one part of a block's directory.
func (l *listing) eachName(ctx context.Context, b *block, p part, visit func(name, kind []byte)) error {
	leave, err := l.inFlight.enter(ctx, 2*p.Memory, blocksAtOnce)
	if err != nil {
		return err
	}
	defer leave()
	d, err := b.directory(ctx, p, l.view.Borrow)
	if err := cmp.Or(err, sched.Yield(ctx)); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.fromDirectory(d, visit)
	return l.err
}

// appendOwner appends what a service's operations are listed under.
func appendOwner(b, tenant, service []byte) []byte {
	return append(protowire.AppendBytes(b, tenant), service...)
}

func (l *listing) fromDirectory(d *directory, visit func(name, kind []byte)) {
	tenant := appendOwner(nil, []byte(l.view.Tenant), nil)
	if l.verb == operationsVerb {
		for n, end := d.list(append(tenant, l.service...)); n < end; n++ {
			visit(d.item(n))
		}
		return
	}
	for n := range d.owners.Len() {
		if service, ok := bytes.CutPrefix(d.owners.At(n), tenant); ok {
			visit(service, nil)
		}
	}
}
