package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"time"

	"pail/lab/fleet"
)

const (
	queriesPerSecond = 2000 // at scale 1
	ruleShare        = 0.78
	logSearchShare   = 0.04 // the greatest among the queries that read blocks
	// Rules with a token follow writes, so they are not in the mix.
	tokenRuleShare  = ruleShare / 4
	strongRuleShare = ruleShare * 0.03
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
	memos := r.ledger.memos.Load()
	presumed := r.ledger.presuming(d, answer.sent, answer.answered, nil)
	err := memos.presumed.Check(q.Query, answer.body, presumed, memos.settled(r.ledger.owedBefore(d, answer.sent)))
	if err != nil && r.Parts > 1 {
		// A step that is right by what this part presumes is also right by what any part knows.
		steps := fleet.WrongSteps(err)
		q.Query = fleet.AtSteps(q.Query, steps)
		if err = r.recheck(q, d, answer); err == nil {
			r.doubt(c, q, steps, d, answer)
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
