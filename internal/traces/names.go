package traces

import (
	"bytes"
	"cmp"
	"context"

	"google.golang.org/protobuf/encoding/protowire"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/base/wire"
	"pail/internal/columns"
	"pail/internal/sched"
	"pail/internal/signal"
)

const maxNames = 200_000

var errTooManyNames = refusal.OverLimit.Errorf("the list passes the limit of %d names: narrow its time", maxNames)

// listing collects the names of services, or of one service's operations.
type listing struct {
	*scan
	verb    verb
	service string
	names   columns.Interner // as they are in the reply
	name    wire.Writer
	tab     signal.Tab
	err     error // of the first limit that it passed
}

func (l *listing) add(name, kind []byte) {
	if l.err != nil {
		return
	}
	l.name.B = l.name.B[:0]
	l.name.Bytes(name)
	l.name.Bytes(kind)
	known := l.names.Len()
	l.names.Add(l.name.B)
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
	l := listing{scan: s, verb: v, service: f.Service, tab: signal.Tab{Charge: s.view.Charge}}
	if err := l.fromTail(ctx, f.Window); err != nil {
		return nil, err
	}
	if err := round.Each(ctx, s.view.Blocks(f.millis()), blocksAtOnce, l.fromBlock); err != nil {
		return nil, err
	}
	var reply wire.Writer
	reply.Count(l.names.Len())
	return append(reply.B, l.names.Data...), s.view.Charge(l.tab.Unpaid)
}

func (l *listing) fromTail(ctx context.Context, w Window) (err error) {
	var c chunk
	service := serviceHash([]byte(l.service))
	addOperation := func(s *Span) { l.add(s.Name, kindName(s.Kind)) }
	ofService := func(n *run) bool { return string(n.service) == l.service && w.meets(n.newest) }
	for _, from := range l.candidates(w, func(e *entry) bool { return l.verb == servicesVerb || e.service == service }) {
		if l.verb == servicesVerb {
			err = c.readHead(from.data)
			for i := range c.runs {
				if w.meets(c.runs[i].newest) {
					l.add(c.runs[i].service, nil)
				}
			}
		} else {
			err = c.eachSpanOf(from.data, ofService, addOperation)
		}
		if err := cmp.Or(err, l.err, sched.Yield(ctx)); err != nil {
			return err
		}
	}
	return nil
}

func (l *listing) fromBlock(ctx context.Context, from signal.Block) error {
	b, err := openBlock(ctx, from)
	if err != nil {
		return err
	}
	first := 0
	for _, p := range b.Operations {
		if b.mayHold(l.view.Tenant, first, p.Groups) {
			if err := l.fromPart(ctx, b, p); err != nil {
				return err
			}
		}
		first = p.Groups
	}
	return nil
}

func (l *listing) fromPart(ctx context.Context, b *block, p part) error {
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
	l.fromDirectory(d)
	return l.err
}

// appendOwner appends what a service's operations are listed under.
func appendOwner(b, tenant, service []byte) []byte {
	return append(protowire.AppendBytes(b, tenant), service...)
}

func (l *listing) fromDirectory(d *directory) {
	tenant := appendOwner(nil, []byte(l.view.Tenant), nil)
	if l.verb == operationsVerb {
		for n, end := d.list(append(tenant, l.service...)); n < end; n++ {
			l.add(d.item(n))
		}
		return
	}
	for n := range d.owners.Len() {
		if service, ok := bytes.CutPrefix(d.owners.At(n), tenant); ok {
			l.add(service, nil)
		}
	}
}
