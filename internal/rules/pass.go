package rules

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/metrics/chunk"
	"pail/internal/signal"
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

// pass is one or more evaluations of a group that end in one commit. If that
// fails, nothing of the pass is kept.
type pass struct {
	store
	throttle Throttle // may be nil
	// alertmanagers are only asked how long their routes wait.
	alertmanagers []*Alertmanager
	// latest is the group as it is now, and group its text for the evaluation under way.
	latest, group *Group
	state         *state
	// recorded holds, by rule, the series to mark stale if they do not come again.
	recorded map[string][]labels.Labels
	// strays has an entry for each rule that has looked for them.
	strays map[string][]stray
	// tookOverAt is when its node took the group over, if it looks for them a second time, and otherwise 0.
	tookOverAt int64
	// earlyCommits counts its commits of samples without a state, which may leave strays.
	earlyCommits int
	// lenient makes a query that is refused its rule's failure, and not the pass's.
	lenient   bool
	templates *expander // of the evaluation under way
	barriers  map[*Rule]barrier
	paces     map[string]*pace // the runner's, by rule
	// until is the time up to which evaluations are due, and ahead has, by rule, the answers read for some of them.
	until int64
	ahead map[string]*stretch
	reach map[string]int64 // the runner's
	// readAhead says that it has read such answers, and usesAhead that it was given time to use them.
	readAhead, usesAhead bool
	// recheckTime is what is left of its time to look for late lines, and replayTime of that for replays.
	recheckTime, replayTime time.Duration
	// lateTemplates are apart from the others, so that looking back does not use up the work of the present.
	lateTemplates *expander
	retention     time.Duration // the tenant's, or 0
	edition       edition
	rooms
	memory *passMemory

	writes     []signal.Write
	lastWrites []signal.Write // are committed only with the state
	rows       int
	bytes      int             // of all its writes
	unwritten  map[string]bool // the metrics that have samples in writes

	made                    map[string]int  // evaluations, by rule
	stuck                   map[string]bool // the rules that have met a failure which may pass
	postponed               map[string]bool // the rules that wait for its samples to be committed
	unmade                  map[string]bool // the metrics that those write
	wasted                  time.Duration   // on those failures
	turns, failures, missed int64
	unreplayed              int64 // evaluations that a round of replays has left out
	first                   int64 // the first time that it took the group to, or 0
	excused                 bool  // a query was refused, and the pass went on
}

// fork returns a copy that further evaluations by p do not change.
func (p *pass) fork() *pass {
	c := *p
	c.state = p.state.clone()
	c.recorded = maps.Clone(p.recorded)
	c.strays = maps.Clone(p.strays)
	c.postponed = maps.Clone(p.postponed)
	c.unmade = maps.Clone(p.unmade)
	c.writes = slices.Clip(p.writes)
	c.lastWrites = slices.Clip(p.lastWrites)
	return &c
}

func (p *pass) full() bool { return p.memory.overdrawn() || p.rows >= passRows || p.bytes >= passBytes }

var (
	// errQuery marks a query that was refused, and holds up its group.
	errQuery = errors.New("a query was refused")
	// errWaiting says that nothing can be evaluated until another rule has been, or a failure has passed.
	errWaiting = errors.New("its rules are waiting")
)

func (p *pass) newExpander() *expander {
	return &expander{store: p.store, tenant: p.group.Tenant, memory: p.memory, metered: map[string]string{}}
}

// goOn makes as many as it can of the evaluations that are due, from one time on. It
// fails only if it can make none, or a busy node would never catch up.
func (p *pass) goOn(ctx context.Context, first int64) error {
	budget := p.newBudget()
	for at := first; at <= p.until && budget.left(); at = p.latest.after(at) {
		sofar := p.fork()
		if err := p.evaluate(ctx, at); err != nil {
			sofar.group = p.group // which the answers read ahead belong to
			if p.earlyCommits > sofar.earlyCommits {
				sofar.earlyCommits = p.earlyCommits
				clear(sofar.strays)
			}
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

// evaluate takes the group to its next time, in Unix milliseconds. A rule that owes earlier evaluations owes this one too.
func (p *pass) evaluate(ctx context.Context, at int64) error {
	rules := p.rulesAt(at)
	if p.until-at < sourceTimeout.Milliseconds() && slices.ContainsFunc(rules, func(r *Rule) bool {
		return p.lastTime(r) < at && (p.state.Rules[r.key].Owed == 0 || p.postponed[r.key])
	}) {
		return errWaiting
	}
	p.templates = p.newExpander()
	if at <= p.group.edited { // the text of that time is not kept
		p.missed += int64(max(len(rules), 1))
	}
	for _, r := range rules {
		if p.postponed[r.key] {
			continue
		}
		if p.state.Rules[r.key].Owed != 0 {
			p.turns++
			p.failures++
		} else if at > r.since {
			if err := p.turn(ctx, r, at); err != nil {
				return err
			}
		}
	}
	p.state.At = at
	p.state.Extra = 0
	p.state.dropSuperseded()
	return nil
}

// turn evaluates one rule for one time, and notes the outcome. Its error is the pass's.
func (p *pass) turn(ctx context.Context, r *Rule, at int64) error {
	if p.postpones(r, at) {
		p.postpone(r, at)
		return nil
	}
	if err := p.showEarlierResults(ctx, r); err != nil {
		return err
	}
	began := time.Now()
	result := p.state.Rules[r.key]
	err := p.attempt(ctx, r, &result, at)
	if errors.Is(err, errOutgrown) {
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
			result.Last = p.state.evaluated()
		}
		result.Owed = at
	} else {
		p.count(err)
		result.Owed = p.owedAfter(at)
		result.Last = min(at, result.Owed)
		if err != nil {
			_ = p.showAlerts(nil, result.Alerts, at) // they could be written before
		} else if result.Owed != 0 {
			err = errMakingUp
		}
	}
	result.Error = ""
	if err != nil {
		result.Error = fmt.Sprintf("%.*s", maxErrorBytes, err)
	}
	result.Micros = time.Since(began).Microseconds()
	p.state.Rules[r.key] = result
	if r.removed && !mayPass(err) {
		p.forgetRemoved(r.key, at)
	}
	return nil
}

func (p *pass) count(err error) {
	p.turns++
	if err != nil {
		p.failures++
	}
}

// showEarlierResults commits the samples so far if a rule might read them.
func (p *pass) showEarlierResults(ctx context.Context, r *Rule) error {
	if !r.mayRead(p.unwritten) {
		return nil
	}
	return p.commitSamples(ctx)
}

// commitSamples lets the pass's later queries see its samples so far.
func (p *pass) commitSamples(ctx context.Context) error {
	if len(p.writes) == 0 {
		return nil
	}
	p.earlyCommits++
	if err := p.Commit(ctx, p.writes...); err != nil {
		return err
	}
	p.writes = nil
	clear(p.unwritten)
	return p.catchUp(ctx)
}

// commit stores together the samples, the state, and the news of what it has that before had not.
func (p *pass) commit(ctx context.Context, before *state) error {
	if p.state.At == before.At { // it has only made up for the past, and must still replace that state
		p.state.At++
		p.state.Extra++
	}
	w, err := p.stateWrite(p.group, p.state, p.state.announce(before, time.Now())...)
	if err != nil {
		return err
	}
	return p.Commit(ctx, slices.Concat(p.writes, p.lastWrites, []signal.Write{w})...)
}

// dataTime is the time of the rows that an evaluation reads and writes.
func (p *pass) dataTime(at int64) time.Time { return time.UnixMilli(at).Add(-p.group.QueryOffset) }

// query answers a rule's expression, and adds the answer to what is held.
func (p *pass) query(ctx context.Context, r *Rule, at int64, held *loan) (promql.Vector, error) {
	found, err := p.answer(ctx, r, at)
	if err == nil && p.group.Limit > 0 && len(found) > p.group.Limit {
		err = refusal.OverLimit.Errorf("its %d series pass the group's limit of %d", len(found), p.group.Limit)
	}
	if err != nil {
		return nil, err
	}
	return found, held.hold(vectorBytes(found))
}

var errSameLabels = refusal.Invalid.Errorf("two of its series have the same labels once the rule's are applied")

// evaluateRule keeps nothing of an evaluation that fails.
func (p *pass) evaluateRule(ctx context.Context, r *Rule, result *Result, at int64) (err error) {
	// A rule that ended its node would move on and end every other.
	defer round.Catch(&err)
	switch {
	case r.removed:
		return p.end(ctx, r, result, at)
	case r.broken != nil:
		return r.broken
	case r.Alerting:
		return p.alert(ctx, r, result, at)
	}
	if p.throttle != nil {
		if err := p.throttle.RoomToRecord(p.group.Tenant); err != nil {
			return deferred{err} // alerts are written all the same
		}
	}
	return p.record(ctx, r, at)
}

func (p *pass) record(ctx context.Context, r *Rule, at int64) error {
	before, later, err := p.liveSeries(ctx, r.key, at)
	if mayPass(err) && p.group != p.latest && p.works(ctx, r, at) {
		p.paces[r.key].workedAt = time.Now()
	}
	if err != nil {
		return err
	}
	return p.findSamples(ctx, r, at, func(samples promql.Vector) error {
		if err := p.write(samples, before, at); err != nil {
			return err
		}
		p.recorded[r.key] = seriesOf(samples)
		p.strays[r.key] = later
		return nil
	})
}

// liveSeries returns the series that an evaluation of a rule must mark stale unless it gives them, and those that a later one must.
func (p *pass) liveSeries(ctx context.Context, key string, at int64) (before []labels.Labels, later []stray, err error) {
	before, err = p.recordedBefore(ctx, key, at)
	if err != nil {
		return nil, nil, err
	}
	if err := p.lookForStrays(ctx, key, before, at); err != nil {
		return nil, nil, err
	}
	inherited, err := p.inheritedSeries(ctx, key, at)
	if err != nil {
		return nil, nil, err
	}
	before, err = p.withoutMoved(ctx, key, before, at)
	if err != nil {
		return nil, nil, err
	}
	overtaken, err := p.overtakenSeries(ctx, key, at)
	if err != nil {
		return nil, nil, err
	}
	before = slices.Clip(before)
	for _, s := range slices.Concat(p.strays[key], inherited, overtaken) {
		if s.last < p.dataTime(at).UnixMilli() {
			before = append(before, s.series)
		} else {
			later = append(later, s)
		}
	}
	return before, later, nil
}

// lastEvaluation returns the time of a rule's evaluation before one, or of that one if it is the first.
func (p *pass) lastEvaluation(key string, at int64) int64 {
	result, evaluated := p.state.Rules[key]
	if !evaluated {
		return at
	}
	if last := p.state.evaluated(); last < at {
		return last
	}
	return cmp.Or(result.Last, at-p.group.Interval.Milliseconds())
}

// evaluatedText returns the text of a rule's last evaluation. If the state has a rule
// that was gone for good by then, its node had not yet heard of the edit.
func (p *pass) evaluatedText(key string, last int64) *Group {
	if _, evaluated := p.state.Rules[key]; evaluated && !p.latest.hasRuleSince(key, last) {
		return p.latest.lastTextWith(key, last)
	}
	return p.latest.textAt(last)
}

// recordedBefore returns the series of a rule's last evaluation. If another node made that, making it again finds them.
func (p *pass) recordedBefore(ctx context.Context, key string, at int64) ([]labels.Labels, error) {
	before, known := p.recorded[key]
	_, evaluated := p.state.Rules[key]
	if known || !evaluated {
		return before, nil
	}
	last := p.lastEvaluation(key, at)
	text := p.evaluatedText(key, last)
	r := text.rule(key)
	if r == nil || r.Alerting || r.broken != nil {
		return nil, nil
	}
	isPast := text != p.group
	defer p.useText(p.group)
	p.useText(text)
	err := p.findSamples(ctx, r, last, func(samples promql.Vector) error {
		before = seriesOf(samples)
		return nil
	})
	// An earlier text may never work, and its series are out of sight by then.
	if mayPass(err) && (!isPast || p.paces[key].failingFor() <= replacedTimeout) {
		return nil, err
	}
	return before, nil
}

// findSamples gives keep a recording rule's samples, if the node has room for them.
func (p *pass) findSamples(ctx context.Context, r *Rule, at int64, keep func(promql.Vector) error) error {
	held := loan{from: p.memory}
	defer held.giveBack()
	found, err := p.query(ctx, r, at, &held)
	if err != nil {
		return err
	}
	return p.seriesRoom.hold(r.key, r.recordedBytes(found), func() error {
		if err := r.relabel(found); err != nil {
			return err
		}
		return keep(found)
	})
}

// recordedBytes is about the size of samples once they have the rule's name and labels.
func (r *Rule) recordedBytes(found promql.Vector) int64 {
	added := seriesOverhead + len(r.Name)
	for name, text := range r.Labels {
		added += len(name) + len(text)
	}
	size := int64(added) * int64(len(found))
	for _, s := range found {
		size += int64(s.Metric.ByteSize())
		if s.H != nil {
			size += int64(s.H.Size())
		}
	}
	return size
}

func (r *Rule) relabel(found promql.Vector) error {
	for i, s := range found {
		b := labels.NewBuilder(s.Metric).Set(model.MetricNameLabel, r.Name)
		for name, text := range r.Labels {
			b.Set(name, text)
		}
		found[i].Metric = storable(b.Labels(), r.Labels, 0)
	}
	if found.ContainsSameLabelset() {
		return errSameLabels
	}
	return nil
}

func seriesOf(samples promql.Vector) []labels.Labels {
	series := make([]labels.Labels, len(samples))
	for i, s := range samples {
		series[i] = s.Metric
	}
	return series
}

// write adds samples to the pass, and a staleness marker for each series of before that has none.
func (p *pass) write(samples promql.Vector, before []labels.Labels, at int64) error {
	if len(samples)+len(before) == 0 {
		return nil
	}
	b, t := chunk.NewBuilder(p.source(p.group.Tenant, signal.Metrics)), p.dataTime(at).UnixMilli()
	present := make(map[uint64]bool, len(samples))
	add := func(s promql.Sample) {
		present[s.Metric.Hash()], p.unwritten[s.Metric.Get(model.MetricNameLabel)] = true, true
		if b.Series(s.Metric); s.H != nil {
			b.Histogram(t, s.H)
		} else {
			b.Float(t, s.F)
		}
	}
	for _, s := range samples {
		add(s)
	}
	for _, series := range before {
		if !present[series.Hash()] {
			add(promql.Sample{Metric: series, F: math.Float64frombits(value.StaleNaN)})
		}
	}
	w, err := b.Finish()
	if err != nil {
		return err
	} else if w.Rejected > 0 {
		return refusal.Invalid.Errorf("its result cannot be stored: %s", w.Reason)
	}
	p.writes, p.rows = append(p.writes, w), p.rows+w.Rows
	for _, c := range w.Chunks {
		p.bytes += len(c.Data)
		_ = p.memory.hold(int64(len(c.Data))) // without room, the pass stops at its next answer
	}
	return nil
}
