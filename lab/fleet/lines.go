package fleet

import "time"

const rareLineShare = 2e-5

// batch is the log lines that one instance sends in one write. They were
// logged in the second before it was due, except the first few, which are late.
type batch struct {
	key   rng
	in    *instance
	endNs int64
	count int
	late  int
	rare  *template // if not nil, that of the last line
}

func (s *service) linesPerSecond() float64 { return s.instances[0].lines * float64(len(s.instances)) }

func (f *Fleet) batch(in *instance, second int) batch {
	b := batch{key: in.key.with(4).with(second), in: in, endNs: f.dueMs(in.host, second) * int64(time.Millisecond)}
	r := b.key
	b.count = r.round(in.lines * (0.5 + r.float()))
	b.late = r.round(float64(b.count) * lateShare)
	if r.float() < float64(b.count)*rareLineShare {
		b.rare = pick(&r, rareTemplates)
	}
	return b
}

// timeNs returns the i-th line's time. It is odd, so it is never on the edge of a query's range.
func (b *batch) timeNs(i int) int64 {
	ago := (float64(b.count-i) - b.key.with(i).with(0).unit()) / float64(b.count)
	ns := b.endNs - 2 - int64(ago*float64(time.Second-2))
	if i < b.late {
		ns -= lateSeconds * int64(time.Second)
	}
	return ns | 1
}

// punctualBetween reports whether any line but the late ones can have a time in a range.
func (b *batch) punctualBetween(fromNs, toNs int64) bool {
	return b.endNs >= fromNs && b.endNs-int64(time.Second) <= toNs
}

// line returns the i-th line's template and what fills it.
func (b *batch) line(i int) (*template, variables) {
	v := variables{rng: b.key.with(i), service: b.in.service}
	v.request = v.next()
	if b.rare != nil && i == b.count-1 {
		return b.rare, v
	}
	u := v.float()
	return v.service.templates[int(u*u*float64(len(v.service.templates)))], v
}

func (f *Fleet) appendLines(m *message, in *instance, second int) int {
	b := f.batch(in, second)
	return m.scoped(in, second, "app.logger", func() int {
		v := new(variables)
		for i := range b.count {
			var t *template
			t, *v = b.line(i)
			record, ns := m.open(2), b.timeNs(i)
			m.fixed64(1, uint64(ns))
			m.varint(2, t.level)
			m.text(3, t.severity)
			m.expanded(5, t.body, v)
			m.textAttribute(6, "code.function.name", t.function)
			m.intAttribute(6, "code.line.number", len(t.text))
			for _, a := range t.attributes {
				m.attribute(6, a.key, a.value, v)
			}
			if f.linkErrors && t.level >= errorLevel {
				f.appendFailedTraceContext(m, in, second, &v.rng)
			} else if len(in.hops) > 0 && v.intn(2) == 0 {
				f.appendTraceContext(m, pick(&v.rng, in.hops), second, &v.rng)
			}
			m.fixed64(11, uint64(ns+int64(v.tailed(40_000))))
			m.close(record)
		}
		return b.count
	})
}

// appendTraceContext ties a line to a trace that passes through a hop in this second, if there is one.
func (f *Fleet) appendTraceContext(m *message, h *hop, second int, r *rng) {
	if n := h.flow.traces(second); n > 0 {
		f.appendSpanContext(m, trace{h.flow, second, r.intn(n)}, h)
	}
}

// errorLevel is OTLP's lowest severity of an error.
const errorLevel = 17

// appendFailedTraceContext ties a line to a request that has failed at an instance in this second, if there is one.
func (f *Fleet) appendFailedTraceContext(m *message, in *instance, second int, r *rng) {
	type request struct {
		trace
		*hop
	}
	var failed []request
	for _, h := range in.hops {
		for n := range h.flow.traces(second) {
			if t := (trace{h.flow, second, n}); t.failsAt(h.index) {
				failed = append(failed, request{t, h})
			}
		}
	}
	if len(failed) > 0 {
		chosen := pick(r, failed)
		f.appendSpanContext(m, chosen.trace, chosen.hop)
	}
}

func (f *Fleet) appendSpanContext(m *message, t trace, h *hop) {
	id := f.traceID(t)
	m.id(9, id[0], id[1])
	m.id(10, t.spanID(h.index, 0))
}
