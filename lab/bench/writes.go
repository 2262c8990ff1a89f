package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"pail/lab/fleet"
)

const (
	headerToken = "X-Commit-Token"

	resentShare = 0.01
	// backlogSeconds of arrivals may be in flight. Past that, new ones are given up at once.
	backlogSeconds = 10
	// probesPerSecond is at scale 1; minProbesPerSecond holds at any scale.
	probesPerSecond    = 50
	minProbesPerSecond = 4
	// otherTokenReadShare of log and trace writes are read back by their token.
	otherTokenReadShare = 0.005
)

// sendWrites starts each write when it is due, until ctx ends. Those that it started go on until inFlight does.
func (r *run) sendWrites(ctx, inFlight context.Context) {
	var hosts []int
	for host := r.Part; host < r.fleet.Hosts(); host += r.Parts {
		hosts = append(hosts, host)
	}
	slices.SortFunc(hosts, func(a, b int) int { return r.due(fleet.Write{Host: a}).Compare(r.due(fleet.Write{Host: b})) })
	for second := r.past.seconds; len(hosts) > 0; second++ {
		for _, host := range hosts {
			due := r.due(fleet.Write{Host: host, Second: second})
			if !due.Before(r.closes) || !sleepUntil(ctx, due) {
				return
			}
			for _, signal := range fleet.Signals {
				if r.takes(signal) {
					r.startAt(inFlight, due, func(ctx context.Context) { r.offer(ctx, fleet.Write{Signal: signal, Host: host, Second: second}, due) })
				}
			}
		}
	}
}

// followUp is what is done with a write besides sending it.
type followUp struct {
	readBack, probe asked
	resendAt        time.Time // zero for never
}

func (r *run) drawFollowUp(w fleet.Write) (f followUp) {
	hosts, share := float64(r.fleet.Hosts()), otherTokenReadShare
	if w.Signal == fleet.Metrics {
		share = r.loadAt(r.due(w)) * r.Fleet.Scale * queriesPerSecond * tokenRuleShare / hosts
	}
	probes := max(minProbesPerSecond, r.Fleet.Scale*probesPerSecond)
	if len(r.peers) > 0 {
		probes = 0 // a system that shows writes later would be polled more, and look dearer
	}
	if rand.Float64() < resentShare {
		// While the original is in flight, just after it, or late enough for it to have been compacted.
		delays := []time.Duration{50 * time.Millisecond, 2 * time.Second, 2 * time.Minute}
		f.resendAt = time.Now().Add(rand.N(max(1, min(delays[rand.IntN(len(delays))], time.Until(r.closes)))))
	}
	if u := rand.Float64(); u < share || r.readBackAll {
		f.readBack = r.draw(question{Class: ruleToken + class(w.Signal), Draw: rand.Uint64(), About: &w})
	} else if u < share+probes/hosts/float64(len(fleet.Signals)) {
		f.probe = r.draw(question{Class: probePoll, Draw: rand.Uint64(), About: &w})
	}
	return f
}

// offer builds one write, for Pail and the peers alike.
func (r *run) offer(ctx context.Context, w fleet.Write, due time.Time) {
	r.observe(lag, due, time.Now(), true)
	body, follow := r.fleet.Request(w), r.drawFollowUp(w)
	r.forEach(w.Signal, func(system *run) { system.write(ctx, w, body, follow, due) })
}

// write sends one write, and does whatever follows from it.
func (r *run) write(ctx context.Context, w fleet.Write, body fleet.Request, follow followUp, due time.Time) {
	traffic := &r.meters.signals[w.Signal]
	traffic.offer(body)
	if w.Signal == fleet.Metrics && follow.readBack.Query != nil {
		r.recorder.beginJob(due)
	}
	first := r.ingestersOf(w.Host).pick("")
	if !follow.resendAt.IsZero() {
		r.startAt(r.inFlight, follow.resendAt, func(ctx context.Context) { r.resend(ctx, w, body.Body, follow.resendAt, r.Ingesters[first]) })
	}
	reply, ok := r.send(ctx, w, request{class: ack, body: body.Body, due: due, first: &first})
	r.observe(ack, due, reply.answered, ok)
	r.observe(ackMetrics+class(w.Signal), due, reply.answered, ok)
	if ok {
		traffic.achieve(body)
	}
	switch {
	case follow.readBack.Query != nil:
		r.readBack(ctx, follow.readBack, w, due, reply, ok)
	case follow.probe.Query != nil && ok:
		r.probe(ctx, follow.probe, w, reply)
	}
}

func (r *run) send(ctx context.Context, w fleet.Write, q request) (reply, bool) {
	if !r.admit(r.writeSlots) {
		return reply{}, false
	}
	defer r.writeSlots.release()
	if q.path, q.header = r.fleet.Route(w.Signal, w.Host); r.peer != nil {
		q.path = r.peer.writePath
	}
	r.ledger.noteSent(w)
	reply, ok := r.client.do(ctx, r.ingestersOf(w.Host), q)
	if ok {
		r.ledger.noteAcked(w)
		if r.peer == nil && reply.header.Get(headerToken) == "" {
			r.violation(ack, fmt.Sprintf("%s acknowledged %+v without a token", reply.node, w))
		}
	}
	return reply, ok
}

// resend sends a write again to another node.
func (r *run) resend(ctx context.Context, w fleet.Write, body []byte, due time.Time, original string) {
	if sleepUntil(ctx, due) {
		reply, ok := r.send(ctx, w, request{class: resend, body: body, due: due, avoid: original})
		r.observe(resend, due, reply.answered, ok)
	}
}

// readBack finishes the main job: it reads a write by its token on another node.
func (r *run) readBack(ctx context.Context, q asked, w fleet.Write, due time.Time, written reply, ok bool) {
	var answer reply
	if ok {
		d := demand{token: written.header.Get(headerToken), write: &w}
		answer, ok = r.read(ctx, q, d, request{class: ruleToken + class(w.Signal), due: written.answered, avoid: written.node})
	}
	r.observe(writeRead+class(w.Signal), due, answer.answered, ok)
}

// probe asks one query node, without a token, until a write shows. The pauses
// grow with the wait, so the time found is at most a fifth or 20 ms too long.
func (r *run) probe(ctx context.Context, q asked, w fleet.Write, written reply) {
	node := r.readers.pick(written.node)
	for {
		answer, ok := r.read(ctx, q, demand{}, request{class: probePoll, due: time.Now(), first: &node})
		waited := time.Since(written.answered)
		if ok && q.Check(answer.body, r.ledger.history(demand{write: &w}, answer.sent, answer.answered)) == nil {
			r.observe(visible, written.answered, answer.answered, true)
			return
		} else if !ok || answer.sent.Sub(written.answered) > visibleWithin+time.Second {
			r.observe(visible, written.answered, answer.answered, false)
			return
		}
		node = slices.Index(r.Queriers, answer.node)
		sleepUntil(ctx, time.Now().Add(max(20*time.Millisecond, waited/5)))
	}
}

// slots bounds some operations in flight.
type slots chan struct{}

// admit takes a slot for an operation, if one is free.
func (r *run) admit(s slots) bool {
	select {
	case s <- struct{}{}:
		return true
	default:
		r.meters.errors.note("backlog", fmt.Sprintf("%d operations were already in flight", cap(s)))
		return false
	}
}

func (s slots) release() { <-s }
