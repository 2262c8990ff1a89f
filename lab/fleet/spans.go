package fleet

import "time"

const (
	flowsPerHost = 10
	maxTraces    = 16 // of one flow in one second
)

// flow is a path that requests take through instances. Each hop calls the next.
type flow struct {
	key   rng
	index int
	rate  float64 // traces a second
	hops  []*hop
}

// hop is an instance's part in a flow. Its span 0 serves the call; the others
// are its children, and the last of them calls the next hop, if there is one.
type hop struct {
	flow  *flow
	index int
	in    *instance
	route string
	spans []operation
}

type operation struct {
	name string
	*spanStyle
}

type spanStyle struct {
	kind       uint64
	attributes []attribute
}

var (
	serverStyle = &spanStyle{2, parseAttributes("http.request.method=GET", "url.scheme=https",
		"url.path=/api/v1/{noun}/{id}/{action}", "client.address={ip}", "network.peer.address={peer}",
		"network.protocol.version=1.1", "user_agent.original={agent}", "enduser.id={user}", "http.request.header.x-request-id={uuid}")}
	callStyle = &spanStyle{3, parseAttributes("http.request.method=GET",
		"url.full=https://{other}.prod.svc.cluster.local/api/v1/{other}/{id}/{action}?limit={n}",
		"network.peer.address={peer}", "network.protocol.version=1.1", "thread.name=worker-{n}")}
	databaseStyle = &spanStyle{3, parseAttributes("db.system.name=postgresql", "db.namespace={noun}_prod",
		"db.query.text=SELECT id, status, owner_id, amount, created_at, updated_at FROM {other} WHERE owner_id = $1 AND kind = '{action}' ORDER BY updated_at DESC LIMIT $2",
		"db.response.returned_rows={n}", "network.peer.address={peer}", "thread.name=worker-{n}")}
	cacheStyle = &spanStyle{3, parseAttributes("db.system.name=redis", "db.operation.name=HGETALL",
		"db.query.text=HGETALL {noun}:{user}:{action}", "server.address={noun}-cache.prod.svc.cluster.local",
		"network.peer.address={peer}", "thread.name=worker-{n}")}
	queueStyle = &spanStyle{4, parseAttributes("messaging.system=kafka", "messaging.destination.name={noun}-events",
		"messaging.message.id={uuid}", "messaging.destination.partition.id={n}", "messaging.kafka.offset={id}", "messaging.message.body.size={bytes}")}
)

// connect draws the flows. An instance is on them in proportion to its size.
func (f *Fleet) connect() {
	spans := 0
	for i := range len(f.hosts) * flowsPerHost {
		fl := &flow{key: f.seed.with(4).with(i), index: i}
		r, h := fl.key.with(0), i%len(f.hosts)
		for j, n := 0, 2+r.intn(5); j < n; j++ {
			next := fl.addHop(&r, f.hosts[h].pickInstance(&r), j == n-1)
			spans += len(next.spans)
			h = (h + 1 + r.intn(len(f.hosts)-1)) % len(f.hosts)
		}
		f.flows = append(f.flows, fl)
	}
	for _, fl := range f.flows {
		fl.rate = spansPerHost * float64(len(f.hosts)) / float64(spans)
	}
}

func (h *host) pickInstance(r *rng) *instance {
	series, i := r.intn(h.series), len(h.instances)-1
	for h.instances[i].offset > series {
		i--
	}
	return h.instances[i]
}

func (fl *flow) addHop(r *rng, in *instance, last bool) *hop {
	h := &hop{flow: fl, index: len(fl.hops), in: in, route: pick(r, in.service.routes)}
	h.spans = []operation{{"GET " + h.route, serverStyle}}
	noun := in.service.noun
	for range r.intn(3) {
		h.spans = append(h.spans, pick(r, []operation{
			{"SELECT " + noun + "_prod", databaseStyle}, {"HGETALL", cacheStyle}, {"send " + noun + "-events", queueStyle},
		}))
	}
	if !last {
		h.spans = append(h.spans, operation{"GET", callStyle})
	}
	fl.hops, in.hops = append(fl.hops, h), append(in.hops, h)
	return h
}

// traces returns how many traces take the flow in a second.
func (fl *flow) traces(second int) int {
	r := fl.key.with(1).with(second)
	return r.round(2 * fl.rate * r.float())
}

// trace is the n-th of its flow among those that hosts report in a second.
type trace struct {
	flow   *flow
	second int
	n      int
}

func (t trace) key() rng { return t.flow.key.with(2).with(t.second).with(t.n) }

func (t trace) spanID(hop, span int) uint64 { return uint64(t.key().with(1).with(hop<<8|span)) | 1 }

// sent returns the second whose write carries a hop's spans.
func (t trace) sent(hop int) int {
	if t.key().with(2).with(hop).unit() < lateShare {
		return t.second + lateSeconds
	}
	return t.second
}

// traceID looks random, but findTrace can undo it.
func (f *Fleet) traceID(t trace) [2]uint64 {
	packed := uint64(t.flow.index*maxTraces+t.n)<<32 | uint64(uint32(t.second))
	high := mix(packed ^ uint64(f.seed))
	return [2]uint64{high, packed ^ mix(high)}
}

func (f *Fleet) findTrace(id [2]uint64) (trace, bool) {
	packed := id[1] ^ mix(id[0])
	index := int(packed >> 32)
	if index/maxTraces >= len(f.flows) {
		return trace{}, false
	}
	t := trace{f.flows[index/maxTraces], int(int32(packed)), index % maxTraces}
	return t, f.traceID(t) == id && t.n < t.flow.traces(t.second)
}

// spanTime returns when a span starts and how long it lasts. Children lie
// inside their parents, and the trace ends before its second begins.
func (f *Fleet) spanTime(t trace, hop, span int) (startNs, durationNs int64) {
	r := t.key().with(3)
	start, duration := r.float()*1e9, min(r.tailed(40e6), 1e9)
	for range hop {
		start, duration = start+duration*(0.35+0.05*r.float()), duration*(0.4+0.15*r.float())
	}
	switch h := t.flow.hops[hop]; {
	case h.spans[span].spanStyle == callStyle:
		start, duration = start+duration*0.34, duration*0.63
	case span > 0:
		r = r.with(span)
		start, duration = start+duration*(0.16*float64(span-1)+0.02*r.float()), duration*(0.02+0.12*r.float())
	}
	return (f.startMs+int64(t.second-2)*secondMillis)*int64(time.Millisecond) + int64(start), int64(duration)
}

func (f *Fleet) appendSpans(m *message, in *instance, sent int) (rows int) {
	for _, second := range [...]int{sent - lateSeconds, sent} {
		rows += m.scoped(in, second, "app.tracer", func() (n int) {
			for _, h := range in.hops {
				for i := range h.flow.traces(second) {
					if t := (trace{h.flow, second, i}); t.sent(h.index) == sent {
						n += f.appendHop(m, t, h)
					}
				}
			}
			return n
		})
	}
	return rows
}

func (f *Fleet) appendHop(m *message, t trace, h *hop) int {
	id := f.traceID(t)
	v := &variables{rng: t.key().with(4).with(h.index), service: h.in.service}
	for i, op := range h.spans {
		span := m.open(2)
		m.id(1, id[0], id[1])
		m.id(2, t.spanID(h.index, i))
		if i > 0 {
			m.id(4, t.spanID(h.index, 0))
		} else if h.index > 0 {
			m.id(4, t.spanID(h.index-1, len(t.flow.hops[h.index-1].spans)-1))
		}
		m.text(5, op.name)
		m.varint(6, op.kind)
		start, duration := f.spanTime(t, h.index, i)
		m.fixed64(7, uint64(start))
		m.fixed64(8, uint64(start+duration))
		for _, a := range op.attributes {
			m.attribute(9, a.key, a.value, v)
		}
		if i == 0 {
			m.textAttribute(9, "http.route", h.route)
		}
		fails := v.intn(100) == 0
		if f.linkErrors {
			fails = i == 0 && t.failsAt(h.index)
		}
		m.outcome(op, v, start+duration, fails)
		m.close(span)
	}
	return len(h.spans)
}

var exceptionMessage = parsePattern("read tcp {peer}:{port}: i/o timeout after {ms} ms")

// failsAt says whether a hop's request fails, under Config.LinkErrors.
func (t trace) failsAt(hop int) bool { return t.key().with(5).with(hop).unit() < 0.03 }

// outcome ends a span. One that fails has an exception event.
func (m *message) outcome(op operation, v *variables, endNs int64, fails bool) {
	code := 200
	if fails {
		code = 503
	}
	if op.spanStyle == serverStyle || op.spanStyle == callStyle {
		m.intAttribute(9, "http.response.status_code", code)
		m.intAttribute(9, "http.response.body.size", int(v.tailed(1800)))
	}
	if code != 200 {
		event := m.open(11)
		m.fixed64(1, uint64(endNs))
		m.text(2, "exception")
		m.attribute(3, "exception.message", exceptionMessage, v)
		m.close(event)
	}
	status := m.open(15)
	if code != 200 {
		m.varint(3, 2)
	}
	m.close(status)
}
