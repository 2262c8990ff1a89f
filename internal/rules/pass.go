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
	group *Group
	state *state
	// recorded holds, by rule, the series to mark stale if they do not come again.
	recorded map[string][]labels.Labels
	// lenient makes a query that might work later its rule's failure, and not the pass's.
	lenient   bool
	templates *expander         // of the evaluation under way
	before    map[string]Result // what the one before it left
	// until is the time up to which evaluations are due, and ahead has, by rule, the answers read for some of them.
	until int64
	ahead map[string]*stretch
	reach map[string]int64 // the runner's
	// The runner's accounts pay for recorded series and for active alerts.
	seriesRoom, alertRoom account

	writes    []signal.Write
	rows      int
	bytes     int             // of all its writes
	unwritten map[string]bool // the metrics that have samples in writes
	failures  int
	excused   bool // lenient has made a difference
}

// fork returns a copy that further evaluations by p do not change.
func (p *pass) fork() *pass {
	c := *p
	c.state, c.recorded, c.writes = p.state.clone(), maps.Clone(p.recorded), slices.Clip(p.writes)
	return &c
}

func (p *pass) full() bool { return p.rows >= passRows || p.bytes >= passBytes }

// errQuery marks a query that failed for a reason that may pass.
var errQuery = errors.New("a query was refused")

// evaluate evaluates every rule at a time, in Unix milliseconds.
func (p *pass) evaluate(ctx context.Context, at int64) error {
	before := p.state.Rules
	p.before, p.state.Rules = before, make(map[string]Result, len(p.group.Rules))
	p.templates = &expander{store: p.store, tenant: p.group.Tenant, metered: map[string]string{}}
	for _, r := range p.group.Rules {
		if err := p.showEarlierResults(ctx, r); err != nil {
			return err
		}
		began, result := time.Now(), Result{Alerts: before[r.key].Alerts, Owed: before[r.key].Owed}
		err := p.evaluateRule(ctx, r, &result, at)
		if retryable := err != nil && refusal.Of(err).Retryable(); ctx.Err() != nil || retryable && !p.lenient {
			return fmt.Errorf("%w: rule %q: %w", errQuery, r.Name, errors.Join(err, ctx.Err()))
		} else if err != nil {
			result.Error, p.excused = err.Error()[:min(len(err.Error()), maxErrorBytes)], p.excused || retryable
			p.failures++
			if retryable && r.Alerting {
				result.Owed = cmp.Or(result.Owed, at)
			}
			_ = p.showAlerts(before[r.key].Alerts, result.Alerts, at) // they could be written before
		}
		result.Micros = time.Since(began).Microseconds()
		p.state.Rules[r.key] = result
	}
	p.endRemoved(before, at)
	p.state.At = at
	p.state.dropSuperseded()
	return nil
}

// showEarlierResults commits the samples so far if a rule might read them.
func (p *pass) showEarlierResults(ctx context.Context, r *Rule) error {
	if !r.mayRead(p.unwritten) {
		return nil
	}
	if err := p.Commit(ctx, p.writes...); err != nil {
		return err
	}
	p.writes = nil
	clear(p.unwritten)
	return p.catchUp(ctx)
}

// commit stores together the samples, the state, and the news of what it has that before had not.
func (p *pass) commit(ctx context.Context, before *state) error {
	w, err := p.stateWrite(p.group, p.state, p.state.announce(before, time.Now())...)
	if err != nil {
		return err
	}
	return p.Commit(ctx, append(p.writes, w)...)
}

// dataTime is the time of the rows that an evaluation reads and writes.
func (p *pass) dataTime(at int64) time.Time { return time.UnixMilli(at).Add(-p.group.QueryOffset) }

func (p *pass) query(ctx context.Context, r *Rule, at int64) (promql.Vector, error) {
	found, err := p.answer(ctx, r, at)
	if err == nil && p.group.Limit > 0 && len(found) > p.group.Limit {
		err = refusal.OverLimit.Errorf("its %d series pass the group's limit of %d", len(found), p.group.Limit)
	}
	return found, err
}

var errSameLabels = refusal.Invalid.Errorf("two of its series have the same labels once the rule's are applied")

// evaluateRule keeps nothing of an evaluation that fails.
func (p *pass) evaluateRule(ctx context.Context, r *Rule, result *Result, at int64) (err error) {
	// A rule that ended its node would move on and end every other.
	defer round.Catch(&err)
	if !r.Alerting {
		return p.record(ctx, r, at)
	}
	shown := result.Alerts
	if err := p.makeUp(ctx, r, result, at); err != nil {
		return err
	}
	return p.alert(ctx, r, result, at, func(active []Alert) error { return p.showAlerts(slices.Concat(shown, result.Alerts), active, at) })
}

// endRemoved ends the alerts and series of the rules that the group no longer has.
func (p *pass) endRemoved(before map[string]Result, at int64) {
	for key, result := range before {
		if _, kept := p.state.Rules[key]; !kept {
			_, resolved := new(Rule).advance(result.Alerts, nil, at)
			p.state.Resolved = append(p.state.Resolved, resolved...)
			_ = p.showAlerts(result.Alerts, nil, at) // they could be written before
			_ = p.write(nil, p.recorded[key], at)
			delete(p.recorded, key)
			clear(p.ahead) // they may hold those series
		}
	}
}

func (p *pass) record(ctx context.Context, r *Rule, at int64) error {
	before, known := p.recorded[r.key]
	if !known && p.state.At != 0 {
		// Another node made the last evaluation. Making it again finds its series.
		// If that fails, at worst a series that has ended lingers.
		_ = p.findSamples(ctx, r, p.state.At, func(samples promql.Vector) error {
			before = seriesOf(samples)
			return nil
		})
	}
	return p.findSamples(ctx, r, at, func(samples promql.Vector) error {
		if err := p.write(samples, before, at); err != nil {
			return err
		}
		p.recorded[r.key] = seriesOf(samples)
		return nil
	})
}

// findSamples gives keep a recording rule's samples, if the node has room for them.
func (p *pass) findSamples(ctx context.Context, r *Rule, at int64, keep func(promql.Vector) error) error {
	found, err := p.query(ctx, r, at)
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
		found[i].Metric = b.Labels()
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
	}
	return nil
}
