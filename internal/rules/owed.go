package rules

import (
	"context"
	"errors"
	"slices"
	"time"

	"pail/internal/base/refusal"
)

const (
	// maxLag is how much ground a rule may lose by being slower than its interval, before it leaves evaluations out.
	maxLag = 5 * time.Minute
	// damageTimeout is how long the present waits for a damaged object that only the past needs.
	damageTimeout = 15 * time.Minute
)

var (
	errMakingUp = errors.New("it is making the evaluations that it owes, and has not reached the present")
	errTooSlow  = refusal.OverLimit.Errorf("its group takes longer than its interval, so evaluations are left out: raise the interval, or divide the group")
	errTooLate  = refusal.OverLimit.Errorf("evaluations are left out, because they were over %d hours late", maxBehind/time.Hour)
	errTextGone = refusal.OverLimit.Errorf("evaluations are left out, because its group was edited or deleted while it was behind, and the text of that time is no longer kept")
	errPastLost = refusal.OverLimit.Errorf("an evaluation was left out because it needs an object that stays damaged: run pail fsck")
)

// deferred is a failure that will pass, but not by holding up the group.
type deferred struct{ error }

func (d deferred) Unwrap() error { return d.error }

// mayPass reports whether an evaluation failed through no fault of its rule, and so is owed.
func mayPass(err error) bool {
	return err != nil && (refusal.Of(err).Retryable() || refusal.Of(err) == refusal.Damaged)
}

// refused reports whether an evaluation may well work in a moment.
func refused(err error) bool {
	_, later := errors.AsType[deferred](err)
	return err != nil && refusal.Of(err).Retryable() && !later
}

// makeUp makes, in order, as many as it can of the evaluations that rules owe.
func (p *pass) makeUp(ctx context.Context) error {
	for budget := p.newBudget(); budget.left(); budget.used() {
		at, text := p.firstOwed()
		if at == 0 {
			break
		}
		p.templates = p.newExpander()
		rules := slices.DeleteFunc(p.rulesAt(text, at), func(r *Rule) bool { return p.latest.textFor(r.key, at) != text })
		p.endAbsences(rules, at, at)
		for _, r := range rules {
			if p.state.Rules[r.key].Owed != at || p.stuck[r.key] {
				continue
			}
			if err := p.turn(ctx, r, at); err != nil {
				return err
			}
			if !p.hasText(at) && !p.latest.hadPassed(r.key, at) && !r.removed && p.state.Rules[r.key].Owed != at {
				p.writeOff(r.Name, p.lossOfText(at))
			}
		}
		p.state.dropSuperseded()
	}
	return nil
}

// firstOwed returns the earliest evaluation that is owed and has not failed in this pass, or 0, and its text.
func (p *pass) firstOwed() (at int64, text *Group) {
	for key, result := range p.state.Rules {
		if p.stuck[key] || !p.latest.isOwedBy(key, result.Owed, p.dueBy) {
			continue
		}
		own := p.latest.textFor(key, result.Owed)
		if at == 0 || result.Owed < at || result.Owed == at && own.began() < text.began() {
			at, text = result.Owed, own
		}
	}
	return at, text
}

// earlier returns the earlier of two times, of which zero is none.
func earlier(a, b int64) int64 {
	if a == 0 || b == 0 {
		return max(a, b)
	}
	return min(a, b)
}

// owedAfter returns a rule's first evaluation after a time, if the group has gone past that, or 0.
func (p *pass) owedAfter(key string, t int64) int64 {
	next := p.latest.nextOf(key, t)
	if from := p.latest.newcomers[key].from; t < from && from < next { // it was removed, and has come back with times of its own
		next = p.latest.nextOf(key, from)
	}
	if next <= p.state.At || p.latest.hadPassed(key, next) {
		return next
	}
	return 0
}

// forgive writes off the evaluations that are owed for times up to a horizon.
func (p *pass) forgive(horizon int64) {
	horizon = min(horizon, p.state.At)
	for key, result := range p.state.Rules {
		if result.Owed != 0 && result.Owed <= horizon && !p.latest.hadPassed(key, result.Owed) {
			p.writeOff(p.latest.nameOf(key), p.lossFrom(result.Owed, horizon, reasonTooLate, errTooLate))
			result.Owed = p.owedAfter(key, horizon)
			p.state.Rules[key] = result
		}
	}
}

// lossFrom returns the loss of a rule's evaluations from one row time up to another.
func (p *pass) lossFrom(first, until int64, why reason, err error) loss {
	until = max(first, until)
	return loss{reason: why, from: first, to: until, count: 1 + (until-first)/p.group.Interval.Milliseconds(), err: err}
}

// writeOffTooLate writes off all rules' evaluations from one row time up to another, which the group has passed over.
func (p *pass) writeOffTooLate(first, until int64) {
	seen := map[string]bool{}
	for _, text := range p.latest.textsSince(first) {
		for _, r := range text.Rules {
			if !seen[r.key] && text.began()-text.offset() < until {
				seen[r.key] = true
				p.writeOff(r.Name, p.lossFrom(first, until, reasonTooLate, errTooLate))
			}
		}
	}
	if !p.hasText(first) {
		p.writeOff("", loss{reason: reasonTextGone, from: first, to: min(until, p.latest.keptAfter()), err: errTextGone})
	}
}

// pace is how a rule has kept up on this node.
type pace struct {
	// lost is how much longer its evaluations have taken than the time that they covered.
	lost, lastLoss             time.Duration
	damagedSince, failingSince time.Time
	workedAt                   time.Time // when its query last worked, for a rival
	givenUp                    string    // an expression of an earlier text
}

func (c *pace) failingFor() time.Duration {
	if c.failingSince.IsZero() {
		return 0
	}
	return time.Since(c.failingSince)
}

// note adds a pass that took so long to cover some time. One stall alone does not make a rule slow.
func (c *pace) note(took, covered time.Duration) {
	loss := min(took-covered, max(time.Minute, 2*c.lastLoss))
	c.lost = min(max(c.lost+loss, 0), maxLag+2*max(loss, covered))
	c.lastLoss = loss
}

// leavesOut reports whether a rule that is so late must leave out an evaluation. It
// leaves out twice as many as would stop it from losing ground, and so gains some.
func (c *pace) leavesOut(late, interval time.Duration) bool {
	if c.lost <= maxLag || late <= maxLag {
		return false
	}
	c.lost -= interval / 2
	return true
}

// attempt evaluates a rule, unless it must wait or leave the evaluation out.
func (p *pass) attempt(ctx context.Context, r *Rule, result *Result, at int64) error {
	if err := p.waitsFor(r, at); err != nil {
		return err
	}
	c := p.paces[r.key]
	if !r.removed && p.group != p.latest && c.givenUp == r.Expr {
		return errTextGivenUp
	}
	if !r.removed && !p.latest.deleted && c.leavesOut(time.Duration(p.until-at)*time.Millisecond, p.group.Interval) {
		return errTooSlow
	}
	err := p.evaluateRule(ctx, r, result, at)
	if c.failingSince.IsZero() {
		c.failingSince = time.Now()
	}
	switch {
	case !mayPass(err):
		c.damagedSince = time.Time{}
		c.failingSince = time.Time{}
		p.made[r.key]++
	case p.isHopeless(ctx, r, at, min(c.failingFor(), time.Since(c.workedAt))):
		c.givenUp = r.Expr
	case r.removed:
	case refusal.Of(err) != refusal.Damaged:
	case c.damagedSince.IsZero():
		c.damagedSince = time.Now()
	case time.Since(c.damagedSince) > damageTimeout && p.works(ctx, r, p.until):
		return errPastLost
	}
	return err
}

func (p *pass) works(ctx context.Context, r *Rule, at int64) bool {
	_, err := p.store.evaluate(ctx, p.group.Tenant, r, time.UnixMilli(at), nil)
	return err == nil
}

// timeBudget ends a run of evaluations. Time that failed ones took is not counted,
// or a rule whose queries hang would keep the others from catching up.
type timeBudget struct {
	pass   *pass
	start  time.Time
	wasted time.Duration // by the pass, at the start
	times  int
}

func (p *pass) newBudget() *timeBudget {
	return &timeBudget{pass: p, start: time.Now(), wasted: p.wasted}
}

func (b *timeBudget) left() bool {
	hasTime := time.Since(b.start)-(b.pass.wasted-b.wasted) < passTime
	return b.times == 0 || !b.pass.full() && (hasTime || b.pass.hasCostlyAnswers())
}

// used notes the end of one time's evaluations.
func (b *timeBudget) used() {
	b.times++
	if b.pass.readAhead && !b.pass.usesAhead { // however long those answers took, they are used
		b.start = time.Now()
		b.wasted = b.pass.wasted
		b.pass.usesAhead = true
	}
}
