package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"pail/lab/fleet"
)

const (
	queriesPerSecond = 2000 // at scale 1
	ruleShare        = 0.78
	logSearchShare   = 0.04 // the greatest among the queries that read blocks
	// Rules with a token follow writes, so they are not in the mix.
	tokenRuleShare  = ruleShare / 4
	strongRuleShare = ruleShare * 0.03

	auditedServices = 100
	auditedWrites   = 300
	// auditTimeout bounds the whole audit.
	auditTimeout = 5 * time.Minute
	// scenarioAuditSeconds of the past are counted in a scenario's audit, since many scenarios share one long past.
	scenarioAuditSeconds = 600
)

// mix is the queries that arrive on their own, with their shares of queriesPerSecond.
var mix = []struct {
	class class
	share float64
	draw  func(*fleet.Fleet, uint64, time.Time) fleet.Query
}{
	{rule, ruleShare - tokenRuleShare - strongRuleShare, (*fleet.Fleet).Rule},
	{ruleStrong, strongRuleShare, (*fleet.Fleet).Rule},
	{panel, 0.15 * 0.9, func(f *fleet.Fleet, draw uint64, at time.Time) fleet.Query { return f.Panel(draw, at, false) }},
	{panelAll, 0.15 * 0.1, func(f *fleet.Fleet, draw uint64, at time.Time) fleet.Query { return f.Panel(draw, at, true) }},
	{logSearch, logSearchShare, (*fleet.Fleet).LogSearch},
	{traceByID, 0.03 * 0.8, (*fleet.Fleet).TraceLookup},
	{traceSearch, 0.03 * 0.2, (*fleet.Fleet).TraceSearch},
}

// sendQueries runs a Poisson process for each kind of query in the mix.
func (r *run) sendQueries(ctx, inFlight context.Context) {
	for _, kind := range mix {
		gap := float64(time.Second) * float64(r.Parts) / (queriesPerSecond * r.Fleet.Scale * kind.share)
		r.background.Go(func() {
			for next := r.begins; ; {
				due := next.Add(time.Duration(rand.ExpFloat64() * gap / r.loadAt(next)))
				if next = due; !due.Before(r.closes) || !sleepUntil(ctx, due) {
					return
				}
				r.startAt(inFlight, due, func(ctx context.Context) {
					r.observe(lag, due, time.Now(), true)
					r.ask(ctx, r.draw(question{Class: kind.class, Draw: rand.Uint64(), At: due}), request{class: kind.class, due: due})
				})
			}
		})
	}
}

// ask puts a query of the mix to Pail and the peers alike, if its signal is in the load.
func (r *run) ask(ctx context.Context, q asked, req request) {
	if signal := fleet.SignalOf(q.Query); r.takes(signal) {
		r.forEach(signal, func(system *run) { system.read(ctx, q, demand{strong: req.class == ruleStrong}, req) })
	}
}

// read asks a query, times it and checks its answer.
func (r *run) read(ctx context.Context, q asked, d demand, req request) (answer reply, ok bool) {
	q.Query = r.translate(q.Query)
	service, series, ofMetrics := fleet.Selection(q.Query)
	if req.class.inMix() {
		r.meters.queriesOffered.Add(1)
		r.meters.seriesOffered.Add(int64(series))
	}
	if r.admit(r.readSlots) {
		answer, ok = r.client.do(ctx, r.readers, d.request(q, req))
		r.readSlots.release()
	}
	r.observe(req.class, req.due, answer.answered, ok)
	if ofMetrics {
		r.recorder.observeService(req.class, service, req.due, answer, ok)
	}
	if ok && req.class.inMix() {
		r.meters.queriesAchieved.Add(1)
		r.meters.seriesAchieved.Add(int64(series))
	}
	if ok {
		r.check(req.class, q, d, answer)
	}
	return answer, ok
}

// request completes req so that it asks q with this demand.
func (d demand) request(q fleet.Query, req request) request {
	req.path, req.header = q.URL(), http.Header{}
	req.notFoundOK = strings.HasPrefix(req.path, "/api/traces/")
	if d.strong {
		req.header.Set("X-Read-Consistency", "strong")
	}
	if d.token != "" {
		req.header.Set(headerToken, d.token)
	}
	return req
}

// check reports whether an answer is right, and records it if it is not.
func (r *run) check(c class, q asked, d demand, answer reply) bool {
	r.meters.checked.Add(1)
	err := q.Check(answer.body, r.ledger.presuming(d, answer.sent, answer.answered, nil))
	if err != nil && r.Parts > 1 {
		if err = r.recheck(q, d, answer); err == nil {
			r.doubt(c, q, d, answer)
		}
	}
	if err != nil {
		r.violation(c, r.describe(q, d, answer, err))
	}
	return err == nil
}

func (r *run) describe(q fleet.Query, d demand, answer reply, wrong error) string {
	readable, _ := url.QueryUnescape(q.URL())
	return fmt.Sprintf("at %.3f s, %s%s (token %q): %v", answer.sent.Sub(r.begins).Seconds(), answer.node, readable, d.token, wrong)
}

func (r *run) violation(c class, what string) {
	if r.meters.violations.note(c.String(), what) && r.peer == nil {
		r.say("VIOLATION in %s: %s", c, what)
	}
}

// audit makes strong reads once no write is in flight, when every acknowledged
// row is owed and the counts are exact. It takes the busiest services, a
// sample of the rest, and a sample of single writes. The counts are by host,
// so a part's own are exact whatever the other parts are still doing.
// It reports whether every read was answered.
func (r *run) audit(ctx context.Context) bool {
	if ctx.Err() != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, auditTimeout)
	defer cancel()
	now := time.Now()
	since := 0
	if r.scenario != nil {
		since = max(0, r.past.seconds-scenarioAuditSeconds)
	}
	var queries []asked
	for service := range min(auditedServices, r.fleet.Services()) {
		if service >= auditedServices/2 {
			service = rand.IntN(r.fleet.Services())
		}
		draw := rand.Uint64()
		for i, q := range r.fleet.AuditSince(draw, service, since, now) {
			queries = append(queries, asked{q, question{Class: audit, Draw: draw, At: now, Service: service, Nth: i, Since: since}})
		}
	}
	ownHosts := (r.fleet.Hosts() - r.Part + r.Parts - 1) / r.Parts
	for i := range auditedWrites {
		w := fleet.Write{Signal: fleet.Signals[i%len(fleet.Signals)], Host: r.Part + r.Parts*rand.IntN(ownHosts), Second: rand.IntN(max(1, r.ledger.seconds-1))}
		if q := r.draw(question{Class: audit, Draw: rand.Uint64(), About: &w}); q.Query != nil {
			queries = append(queries, q)
		}
	}
	queries = slices.DeleteFunc(queries, func(q asked) bool { return !r.takes(fleet.SignalOf(q.Query)) })
	// The parts all ask about the busiest services. They must not do so all at once.
	rand.Shuffle(len(queries), reflect.Swapper(queries))
	r.say("auditing with %d strong reads", len(queries))
	// One query that is given up ends the audit, as the rest would each take as long.
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(16, max(2, 32/r.Parts)))
	var answered atomic.Int64
	for _, q := range queries {
		group.Go(func() error {
			due := time.Now()
			if ctx.Err() != nil {
				return nil
			} else if _, ok := r.read(ctx, q, demand{strong: true}, request{class: audit, due: due}); ok {
				answered.Add(1)
			} else if time.Since(due) >= giveUpAfter {
				return context.DeadlineExceeded
			}
			return nil
		})
	}
	_ = group.Wait() // the count says it all
	whole := int(answered.Load()) == len(queries)
	if !whole {
		r.meters.errors.note(audit.String(), fmt.Sprintf("only %d of %d reads were answered, so the audit is incomplete", answered.Load(), len(queries)))
	}
	return whole
}
