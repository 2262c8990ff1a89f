package rules

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/metrics/query"
	"pail/internal/rules/memory"
)

// The series that show alerts, as in Prometheus.
const (
	alertsMetric   = "ALERTS"
	forStateMetric = "ALERTS_FOR_STATE"
	stateLabel     = "alertstate"
)

const (
	// maxAlertBytes bounds the labels and annotations of a group's alerts, which are in every state.
	maxAlertBytes = 4 << 20
	// maxEndBytes bounds those of the resolved alerts that wait for an Alertmanager.
	maxEndBytes    = 16 << 20
	alertOverhead  = 200
	seriesOverhead = 64
	maxErrorBytes  = 1000
)

// pass is one or more evaluations of a group that take effect together, or not at all. It writes nothing itself. Its times are row times.
type pass struct {
	store
	records  records
	throttle Throttle // may be nil
	// latest is the group as it is now, and group its text for the evaluation under way.
	latest, group *Group
	// contents are what it will leave in the record, and before is how the group stood.
	contents
	before *progress
	// results are its samples so far, for the rules that read them. It is nil if none can.
	results *query.Overlay
	// changed says that it has changed what only the record holds.
	changed bool
	// ended are the episodes that it has ended.
	ended map[episode]bool
	// inherited says that it has taken over, between two evaluations, all alerts that edits have left its rules.
	inherited bool
	// crowded says that some late episodes have found no room among the ends.
	crowded bool
	// rerun is not nil if it is a follower's, and stores nothing. That may keep each series' alert in expanded, by the hash of its labels.
	expanded map[uint64]Alert
	rerun    *rerun
	// lenient makes a query that is refused its rule's failure, and not the pass's.
	lenient   bool
	brief     bool      // it cuts the annotations of the alerts that it finds
	templates *expander // of the evaluation under way
	barriers  map[ruleIn]barrier
	paces     map[string]*pace // the runner's, by rule
	// until is the time up to which evaluations are due, by the clock's time dueBy. now is the clock's when the pass began.
	until, dueBy, now int64
	// ahead has, by rule, the answers read for some of those evaluations.
	ahead map[string]*stretch
	reach map[string]int64 // the runner's
	// readAhead says that it has read such answers, and usesAhead that it was given time to use them.
	readAhead, usesAhead bool
	retention            time.Duration // the tenant's, or 0
	rooms
	memory *memory.Pass

	rows, bytes             int             // of its samples
	made                    map[string]int  // evaluations, by rule
	stuck                   map[string]bool // the rules that have met a failure which may pass
	wasted                  time.Duration   // on those failures
	turns, failures, missed int64
	unreplayed              int64 // evaluations that a follower has left out
	first                   int64 // the first time that it took the group to, or 0
	excused                 bool  // a query was refused, and the pass went on
}

// fork returns a copy that further evaluations by p do not change, but for its results.
func (p *pass) fork() *pass {
	c := *p
	c.state = p.state.clone()
	return &c
}

func (p *pass) full() bool {
	return p.memory.Overdrawn() || p.rows >= passRows || p.bytes >= memory.PassBytes
}

var (
	// errQuery marks a query that was refused, and holds up its group.
	errQuery = errors.New("a query was refused")
	// errAwaitsPoll says that nothing can be evaluated until the rules have been read again.
	errAwaitsPoll = errors.New("its rules may be out of date")
	// errWaiting says that nothing can be evaluated until another rule has been, or a failure has passed.
	errWaiting = errors.New("its rules are waiting")
)

func (p *pass) newExpander() *expander {
	e := &expander{store: p.store, results: p.results, tenant: p.group.Tenant, memory: p.memory}
	if p.latest != nil && p.latest.local != nil {
		e.filler.ExternalURL = p.latest.local.external.URL
		e.filler.ExternalLabels = p.latest.local.external.Labels
	}
	return e
}

// goOn makes as many as it can of the evaluations that are due, from one time on. It
// fails only if it can make none, or a busy node would never catch up.
func (p *pass) goOn(ctx context.Context, first int64) error {
	budget := p.newBudget()
	for at := first; at <= p.until && budget.left(); at = p.latest.next(at) {
		sofar := p.fork()
		if err := p.evaluate(ctx, at); err != nil {
			sofar.group = p.group // which the answers read ahead belong to
			*p = *sofar
			if at == first {
				return err
			}
			break
		}
		budget.used()
	}
	return nil
}

// evaluate takes the group to its next time. A rule that owes earlier evaluations owes this one too.
func (p *pass) evaluate(ctx context.Context, at int64) error {
	p.admitNewcomers()
	p.admitLeavers()
	rules := slices.DeleteFunc(p.rulesAt(p.latest.textAt(at), at), func(r *Rule) bool {
		return p.latest.sitsOut(r.key, at) || p.isAhead(r.key, at)
	})
	mustWait := func(r *Rule) bool { return p.lastTime(r) < at && p.state.Rules[r.key].Owed == 0 }
	if p.until-at < sourceTimeout.Milliseconds() && slices.ContainsFunc(rules, mustWait) {
		return errWaiting
	}
	p.endAbsences(rules, at, 0)
	p.templates = p.newExpander()
	kept := p.hasText(at)
	if !kept && len(rules) == 0 {
		p.writeOff("", p.lossOfText(at))
	}
	for _, r := range rules {
		if !kept {
			p.writeOff(r.Name, p.lossOfText(at))
		}
		if p.state.Rules[r.key].Owed != 0 {
			p.turns++
			p.failures++
		} else if kept || at+p.group.offset() > r.since {
			if err := p.turn(ctx, r, at); err != nil {
				return err
			}
		}
	}
	p.state.At = at
	p.state.Evaluated = at + p.group.offset()
	p.state.dropSuperseded()
	return nil
}

// hasText reports whether the text of some time is kept.
func (p *pass) hasText(at int64) bool { return at > p.latest.keptAfter() }

// lossOfText returns the loss of an evaluation whose text is not kept. That may have had other times, so it lasts until the next.
func (p *pass) lossOfText(at int64) loss {
	return loss{reason: reasonTextGone, from: at, to: min(p.latest.next(at)-1, p.latest.keptAfter()), count: 1, err: errTextGone}
}

// turn evaluates one rule for one time, and notes the outcome. Its error is the pass's.
func (p *pass) turn(ctx context.Context, r *Rule, at int64) error {
	began := time.Now()
	result := p.state.Rules[r.key]
	err := p.attempt(ctx, r, &result, at)
	if errors.Is(err, memory.ErrOutgrown) {
		return err
	}
	if ctx.Err() != nil || refused(err) && !p.lenient && result.Owed == 0 {
		return fmt.Errorf("%w: rule %q: %w", errQuery, r.Name, errors.Join(err, ctx.Err()))
	}
	if mayPass(err) {
		p.stuck[r.key] = true
		p.wasted += time.Since(began)
		p.excused = p.excused || refused(err)
		if result.Owed == 0 {
			p.count(err)
		}
		result.Owed = at
		result.StuckSince = cmp.Or(result.StuckSince, p.now)
		if p.now-result.StuckSince >= blindAfter.Milliseconds() {
			p.writeOff(r.Name, loss{reason: reasonOverdue, from: at, to: max(at, p.state.At), err: err})
		}
	} else {
		p.count(err)
		if l, lost := lossBy(err, at); lost {
			p.writeOff(r.Name, l)
		}
		result.StuckSince = 0
		result.Owed = p.owedAfter(r.key, at)
		result.Last = at
		if r.Alerting {
			result.Followers.evaluated(at, p.until)
		}
		if err != nil && !errors.Is(err, errFewAlerts) {
			_ = p.showAlerts(result.Alerts, result.Alerts, at) // they could be written before
		} else if err == nil && p.latest.isOwedBy(r.key, result.Owed, p.dueBy) {
			err = errMakingUp
		}
	}
	result.Error = ""
	if err != nil {
		result.Error = fmt.Sprintf("%.*s", maxErrorBytes, err)
	}
	result.Micros = time.Since(began).Microseconds()
	p.state.Rules[r.key] = result
	// A removed rule is kept only for the evaluations of a later text that it owes.
	if r.removed && !mayPass(err) && (result.Owed == 0 || !p.hasRuleAhead(r.key)) {
		delete(p.state.Rules, r.key)
	}
	return nil
}

// lossBy returns what is lost if an evaluation ends with some error, which may be nil, and is not made again.
func lossBy(err error, at int64) (_ loss, lost bool) {
	switch {
	case err == nil, errors.Is(err, errFewAlerts) && !errors.Is(err, errUnsent):
		return loss{}, false
	case errors.Is(err, errUnsent):
		return lossAt(at, reasonOverflow, err), true
	case errors.Is(err, errTooSlow):
		return lossAt(at, reasonTooSlow, err), true
	case errors.Is(err, errPastLost):
		return lossAt(at, reasonDamaged, err), true
	case errors.Is(err, errTextGivenUp):
		return lossAt(at, reasonTextGone, err), true
	}
	return lossAt(at, reasonFailed, err), true
}

func (p *pass) count(err error) {
	p.turns++
	if err != nil {
		p.failures++
	}
}

// query answers a rule's expression, and adds the answer to what is held.
func (p *pass) query(ctx context.Context, r *Rule, at int64, held *memory.Loan) (promql.Vector, error) {
	found, err := p.answer(ctx, r, at)
	if err == nil && p.group.Limit > 0 && len(found) > p.group.Limit {
		err = refusal.OverLimit.Errorf("its %d series pass the group's limit of %d", len(found), p.group.Limit)
	}
	if err != nil {
		return nil, err
	}
	return found, held.Hold(memory.VectorBytes(found))
}

var errSameLabels = refusal.Invalid.Errorf("two of its series have the same labels once the rule's are applied")

// evaluateRule keeps nothing of an evaluation that fails.
func (p *pass) evaluateRule(ctx context.Context, r *Rule, result *Result, at int64) (err error) {
	// A rule that ended its node would move on and end every other.
	defer round.Catch(&err)
	p.endAbsent(r.key, result, at, func() { p.end(&Rule{key: r.key, removed: true}, result, at) })
	if err := p.settleIn(ctx, r, result, at); err != nil {
		return err
	}
	switch {
	case r.removed:
		p.end(r, result, at)
		return nil
	case at <= p.writtenElsewhere(r.key):
		if r.Alerting {
			result.Followers.raiseFloor(at)
			result.Followers.Rewound = 0 // that has taken the followers past its ancestors' rows too
		}
		return nil
	case r.broken != nil:
		return r.broken
	case r.Alerting:
		return p.alert(ctx, r, result, at)
	case p.isUnsure(at) && (r.ReadsEvents() || len(r.Reads) > 0):
		return errOutage
	}
	if p.throttle != nil {
		if err := p.throttle.RoomToRecord(p.group.Tenant); err != nil {
			return deferred{err} // alerts are written all the same
		}
	}
	return p.record(ctx, r, result, at)
}

// rooms are the accounts that pay for a group's recorded series, active alerts and resolved alerts.
type rooms struct{ seriesRoom, alertRoom, endRoom memory.Account }

// keepRoomFor gives back the memory for the results of all other rules.
func (r rooms) keepRoomFor(rules []*Rule) {
	kept := make(map[string]bool, len(rules))
	for _, rule := range rules {
		kept[rule.key] = true
	}
	r.seriesRoom.KeepOnly(kept)
	r.alertRoom.KeepOnly(kept)
}

// chargeEnds pays for a state's resolved alerts, room or not, since none may be dropped.
func (r rooms) chargeEnds(s *state) { r.endRoom.Set("", int64(alertBytes(s.Resolved))) }
