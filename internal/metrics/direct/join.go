package direct

import (
	"cmp"
	"context"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"
	"github.com/zeebo/xxh3"
)

// marks says at which steps some lines have a sample.
type marks struct{ span[bool] }

// add marks a line's steps, and reports whether any was marked before.
func (m *marks) add(l *line, memory *account) (clash bool, err error) {
	err = memory.add(m.cover(l.first, l.end(), false))
	marked := m.between(l.first, l.end())
	for i, f := range l.values {
		if present(f) {
			clash = clash || marked[i]
			marked[i] = true
		}
	}
	return clash, err
}

// addAlone is add for a line that the engine allows no rival.
func (m *marks) addAlone(l *line, memory *account) error {
	clash, err := m.add(l, memory)
	if clash {
		return ErrIrregular
	}
	return err
}

func (m *marks) has(step int) bool {
	return m != nil && m.first <= step && step < m.end() && m.values[step-m.first]
}

// sides compiles the operands of an operator between vectors.
func (p *Plan) sides(n *parser.BinaryExpr, g Grid) (left, right term, ok bool) {
	m := n.VectorMatching
	if m.FillValues.LHS != nil || m.FillValues.RHS != nil || slices.ContainsFunc(slices.Concat(m.MatchingLabels, m.Include), schema.IsMetadataLabel) {
		return term{}, term{}, false
	}
	left, right = p.whole(p.compile(n.LHS, g)), p.whole(p.compile(n.RHS, g))
	if ok = left.run != nil && right.run != nil; ok && !m.On {
		shapes := new(atomic.Uint32)
		left, right = p.labelledAlike(left, shapes), p.labelledAlike(right, shapes)
	}
	return left, right, ok
}

// labelledAlike gives up if OTLP's senders were told apart, and only some lines have such a label. One sender's might not match.
func (p *Plan) labelledAlike(t term, shapes *atomic.Uint32) term {
	input := t.run
	t.run = func(ctx context.Context, out sink) error {
		err := input(ctx, func(w *worker, l *line) error {
			shape := 0
			for i, label := range senderLabels {
				if slices.ContainsFunc(l.pairs, label.names) {
					shape |= 1 << i
				}
			}
			if shapes.Load()&(1<<shape) == 0 {
				shapes.Or(1 << shape)
			}
			return out(w, l)
		})
		if err == nil && p.ToldApart.Load() && bits.OnesCount32(shapes.Load()) > 1 {
			return ErrIrregular
		}
		return err
	}
	return t
}

// setOperation marks where one side has samples, and then filters the other.
func (p *Plan) setOperation(n *parser.BinaryExpr, g Grid) term {
	filtered, marking, ok := p.sides(n, g)
	if !ok {
		return term{}
	}
	signature := groupingOf(n.VectorMatching.On, n.VectorMatching.MatchingLabels)
	t := term{name: filtered.name, mixed: filtered.mixed, split: filtered.split}
	if n.Op == parser.LOR {
		filtered, marking = marking, filtered
		t.split = true
		t.mixed = filtered.mixed || marking.mixed || filtered.name != marking.name
	}
	t.run = func(ctx context.Context, out sink) error {
		memory := p.account()
		defer memory.release()
		first := marking
		if n.Op == parser.LOR {
			first.run = func(ctx context.Context, mark sink) error {
				return marking.run(ctx, func(w *worker, l *line) error { return cmp.Or(mark(w, l), out(w, l)) })
			}
		}
		marked, err := gather(ctx, first, signature, memory, func(_ *worker, m *marks, l *line) error {
			_, err := m.add(l, memory)
			return err
		})
		if err != nil {
			return err
		}
		return filtered.through(false, func(w *worker, l *line) error {
			m := marked[string(w.keyOf(signature, l.pairs))]
			for i := range l.values {
				if m.has(l.first+i) != (n.Op == parser.LAND) {
					l.values[i] = absent
				}
			}
			return nil
		}).run(ctx, out)
	}
	return t
}

// join is arithmetic or a comparison between vectors. It holds the side that has one series for each signature, while the other goes by.
type join struct {
	operation
	oneToOne bool
	// The result has the kept labels of the side that goes by, and the included ones of the other.
	signature, kept, included choice
	memory                    *account
}

// partners is the lines with one signature on the side that is held.
type partners struct {
	lines []line
	marks
	claims
}

func (p *Plan) join(n *parser.BinaryExpr, g Grid) term {
	m := n.VectorMatching
	many, one, ok := p.sides(n, g)
	j := &join{
		operation: operationOf(n, m.Card == parser.CardOneToMany), oneToOne: m.Card == parser.CardOneToOne, memory: p.account(),
		signature: groupingOf(m.On, m.MatchingLabels), kept: choiceOf(false, m.Include...), included: choiceOf(true, m.Include...),
	}
	if j.onRight {
		many, one = one, many
	}
	if j.oneToOne {
		j.kept = choiceOf(m.On, m.MatchingLabels...)
	}
	if !ok {
		return term{}
	}
	t := term{split: true}
	if j.filters && !j.kept.only {
		t.name, t.mixed = many.name, many.mixed
	}
	t.run = func(ctx context.Context, out sink) error {
		defer j.memory.release()
		held, err := gather(ctx, one, j.signature, j.memory, j.hold)
		if err != nil {
			return err
		}
		buffers := newEach[line](p)
		return many.run(ctx, func(w *worker, l *line) (err error) {
			found := held[string(w.keyOf(j.signature, l.pairs))]
			if !j.filters {
				l.dropName()
			}
			for i := 0; found != nil && i < len(found.lines) && err == nil; i++ {
				err = j.match(w, l, found, &found.lines[i], buffers.of(w), out)
			}
			return err
		})
	}
	return t
}

func (j *join) hold(w *worker, p *partners, l *line) error {
	kept, err := w.keep(l, j.included, j.memory)
	if p.lines = append(p.lines, kept); len(p.lines) == 1 {
		return err // most have no rival, and need no marks
	}
	if len(p.lines) == 2 {
		err = cmp.Or(err, p.addAlone(&p.lines[0], j.memory))
	}
	return cmp.Or(err, p.addAlone(l, j.memory))
}

func (j *join) match(w *worker, l *line, found *partners, partner, buffer *line, out sink) error {
	first, end := max(l.first, partner.first), min(l.end(), partner.end())
	if first >= end {
		return w.did(1)
	}
	if err := resize(&buffer.values, end-first, valueBytes, j.memory); err != nil {
		return err
	}
	buffer.pairs = j.kept.appendTo(buffer.pairs[:0], l.pairs)
	for _, pair := range partner.pairs {
		buffer.insert(pair)
	}
	result := line{buffer.pairs, span[float64]{first, buffer.values}}
	others := partner.between(first, end)
	for i, f := range l.between(first, end) {
		if !present(others[i]) {
			f = absent
		}
		result.values[i] = f
	}
	var key []byte // one-to-one, any two results are rivals
	if !j.oneToOne {
		key = w.keyOf(choice{}, result.pairs)
	}
	if err := found.claim(key, &result, j.memory); err != nil {
		return err
	}
	lefts := result.values
	if j.onRight {
		lefts = others
	}
	for i, f := range result.values {
		if present(f) {
			result.values[i] = j.apply(f, others[i], lefts[i])
		}
	}
	return w.pass(&result, out)
}

// claims is where there have been results, by a hash of their labels. Two in one place are the engine's to refuse.
type claims struct {
	mu     sync.Mutex
	places map[uint64]*marks
	all    marks // for results without a key
}

func (c *claims) claim(key []byte, result *line, memory *account) error {
	hash := xxh3.Hash(key)
	c.mu.Lock()
	defer c.mu.Unlock()
	if key == nil {
		return c.all.addAlone(result, memory)
	}
	if c.places == nil {
		c.places = map[uint64]*marks{}
	}
	if c.places[hash] == nil {
		c.places[hash] = new(marks)
	}
	return cmp.Or(memory.add(entryBytes), c.places[hash].addAlone(result, memory))
}
