package rules

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"pail/internal/base/refusal"
	"pail/internal/rules/memory"
	"pail/internal/rules/storable"
)

// addedToAlerts are the labels that an alert gains in the series that show it.
var addedToAlerts = []string{model.MetricNameLabel, stateLabel}

// annotationsOverhead is what the map of an alert's annotations takes in memory.
const annotationsOverhead = 350

// alert evaluates an alerting rule. It changes nothing if it fails, unless that is for too many alerts.
func (p *pass) alert(ctx context.Context, r *Rule, result *Result, at int64) error {
	found, err := p.findOwnAlerts(ctx, r, at)
	if err == nil {
		err = p.keepAlerts(ctx, r, result, found, at)
	}
	if !errors.Is(err, errAlertBytes) {
		return err
	}
	few, unsent, failure := p.findFewAlerts(ctx, r, result.Alerts, at)
	if failure == nil {
		failure = p.keepAlerts(ctx, r, result, few, at)
	}
	switch {
	case failure == nil && unsent > 0:
		return fmt.Errorf("%w; %w; %d %w", err, errFewAlerts, unsent, errUnsent)
	case failure == nil:
		return fmt.Errorf("%w; %w", err, errFewAlerts)
	case mayPass(failure):
		return failure
	}
	return err
}

// findFewAlerts is findAlerts for a rule that gives too many. It cuts their annotations, and returns those that the rule has
// and the shortest of the others. They take up to half of the group's room, so that its other rules always have some. It also counts the rest.
func (p *pass) findFewAlerts(ctx context.Context, r *Rule, has []Alert, at int64) (few []Alert, unsent int, err error) {
	held := memory.Loan{From: p.memory}
	defer held.GiveBack()
	found, err := p.query(ctx, r, at, &held)
	if err != nil {
		return nil, 0, err
	}
	storable.ShortenAll(found)
	slices.SortFunc(found, func(a, b promql.Sample) int {
		return cmp.Or(cmp.Compare(a.Metric.ByteSize(), b.Metric.ByteSize()), labels.Compare(a.Metric, b.Metric))
	})
	own := pass{group: p.group, memory: p.memory, templates: p.newExpander(), brief: true}
	kept, room := found[:0], (maxAlertBytes-p.state.alertBytes()+alertBytes(has))/2
	for _, a := range has {
		room -= alertBytes([]Alert{a.brief()})
	}
	for _, s := range found {
		asked := r
		if room <= 0 {
			asked = &Rule{Name: r.Name, Labels: r.Labels}
		}
		a, err := own.newAlert(ctx, asked, s, at)
		switch {
		case err != nil:
			return nil, 0, err
		case hasAlert(has, a):
			kept = append(kept, s)
		case room > 0:
			kept, room = append(kept, s), room-alertBytes([]Alert{a})
		}
	}
	few, err = own.newAlerts(ctx, r, kept, at)
	return few, len(found) - len(kept), err
}

// keepAlerts takes a rule's alerts forward by what it has found, if there is room for them. It changes nothing if it fails.
func (p *pass) keepAlerts(ctx context.Context, r *Rule, result *Result, found []Alert, at int64) error {
	p.markDeleted(r, found, at)
	active, resolved := p.advance(r, result, found, at)
	if p.isUnsure(at) {
		if err := p.awaitSenders(ctx, r, result, found, active, at); err != nil {
			return err
		}
	}
	size, before := alertBytes(active), alertBytes(result.Alerts)
	if size > before && p.state.alertBytes()+size-before > maxAlertBytes {
		return errAlertBytes
	}
	if len(resolved) > 0 && !p.hasRoomForEnds() {
		return errEndBytes
	}
	if err := p.alertRoom.Hold(r.key, int64(size), func() error { return p.showAlerts(result.Alerts, active, at) }); err != nil {
		return err
	}
	result.Alerts = active
	result.Offset = p.group.offset()
	p.keepEnds(resolved, at)
	return nil
}

func (p *pass) hasRoomForEnds() bool {
	return alertBytes(p.state.Resolved) <= maxEndBytes && p.endRoom.HasRoom()
}

// keepEnds enters the episodes that an evaluation has ended in the ledger, and owes their ends.
func (p *pass) keepEnds(resolved []Alert, at int64) {
	for i, a := range resolved {
		resolved[i].Carried = max(a.Carried, 0) // it also fired while a longer query_offset paused its rule
		shown := resolved[i].hold().Milliseconds()
		if a.ToldAt != 0 {
			shown = max(shown, p.now-a.ToldAt)
		}
		p.enter(span{labels: labels.StableHash(a.Labels), from: a.Row, to: at, told: at, shown: shown, resolvedAt: a.ResolvedAt})
		p.ended[a.episode()] = true
	}
	if len(resolved) > 0 {
		p.state.Resolved = append(p.state.Resolved, resolved...)
		p.chargeEnds(p.state)
	}
}

func (s *state) alertBytes() (size int) {
	for _, result := range s.Rules {
		size += alertBytes(result.Alerts)
	}
	return size
}

var (
	errAlertBytes = refusal.OverLimit.Errorf("with its alerts, the group passes the limit of %d MiB of alerts: aggregate them", maxAlertBytes>>20)
	errFewAlerts  = errors.New("until then, their annotations are cut, and only those that fit are sent")
	errUnsent     = errors.New("did not fit")
	errEndBytes   = deferred{refusal.Busy.Errorf("it waits for room among the resolved alerts that are yet to be sent: see that Alertmanager takes them")}
)

func alertBytes(alerts []Alert) (size int) {
	for _, a := range alerts {
		size += alertOverhead + int(a.Labels.ByteSize())
		a.Labels.Range(func(l labels.Label) { size += escapeBytes(l.Name) + escapeBytes(l.Value) })
		for name, text := range a.Annotations {
			size += len(name) + escapeBytes(name) + len(text) + escapeBytes(text)
		}
	}
	return size
}

// escapeBytes returns about how much longer a text is in JSON.
func escapeBytes(text string) (size int) {
	for i := range len(text) {
		switch c := text[i]; {
		case c == '"', c == '\\', c == '\n', c == '\t', c == '\r':
			size++
		case c < ' ', c == '<', c == '>', c == '&':
			size += len(`u003c`)
		}
	}
	return size
}

// findAlerts returns the alerts that a rule's expression gives, in the order of their labels.
func (p *pass) findAlerts(ctx context.Context, r *Rule, at int64) (alerts []Alert, err error) {
	held := memory.Loan{From: p.memory}
	defer held.GiveBack()
	found, err := p.query(ctx, r, at, &held)
	if err == nil && len(found) > maxAlertBytes/alertOverhead {
		err = fmt.Errorf("it gives %d series: %w", len(found), errAlertBytes)
	}
	if err != nil {
		return nil, err
	}
	alerts, err = p.newAlerts(ctx, r, found, at)
	if errors.Is(err, errAlertBytes) && storable.ShortenAll(found) { // a few long lines must not silence the rule
		return p.newAlerts(ctx, r, found, at)
	}
	return alerts, err
}

func (p *pass) newAlerts(ctx context.Context, r *Rule, found promql.Vector, at int64) (alerts []Alert, err error) {
	held := memory.Loan{From: p.memory}
	defer held.GiveBack()
	size := 0
	for i, s := range found {
		a, err := p.newAlert(ctx, r, s, at)
		if err != nil {
			return nil, err
		}
		alerts = append(alerts, a)
		bytes := alertBytes(alerts[i:])
		size += bytes
		if size > maxAlertBytes {
			return nil, errAlertBytes
		}
		if err := held.Hold(int64(bytes + annotationsOverhead)); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(alerts, byLabels)
	for i := 1; i < len(alerts); i++ {
		if byLabels(alerts[i-1], alerts[i]) == 0 {
			return nil, errSameLabels
		}
	}
	return alerts, nil
}

func (p *pass) newAlert(ctx context.Context, r *Rule, s promql.Sample, at int64) (Alert, error) {
	if a, known := p.expanded[s.Metric.Hash()]; known {
		return a, nil
	}
	at += p.group.offset()
	added, err := p.templates.expand(ctx, r.Labels, true, s, at)
	if err != nil {
		return Alert{}, err
	}
	b := labels.NewBuilder(s.Metric).Del(model.MetricNameLabel)
	for name, text := range added {
		b.Set(name, text)
	}
	annotations, err := p.templates.expand(ctx, r.Annotations, false, s, at)
	set := storable.Labels(b.Set(model.AlertNameLabel, r.Name).Labels(), r.Labels, len(addedToAlerts))
	a := Alert{Labels: set, Annotations: annotations, Value: strconv.FormatFloat(s.F, 'e', -1, 64)}
	if p.brief {
		a = a.brief()
	}
	if p.expanded != nil && err == nil {
		p.expanded[s.Metric.Hash()] = a
		err = p.memory.Hold(int64(alertBytes([]Alert{a})))
	}
	return a, err
}

// showAlerts writes the series that show a rule's alerts, and ends those of the alerts before.
func (p *pass) showAlerts(before, active []Alert, at int64) error {
	show := func(alerts []Alert) (samples promql.Vector) {
		for _, a := range alerts {
			if a.Reached >= at {
				continue
			}
			b := labels.NewBuilder(a.Labels)
			samples = append(samples, promql.Sample{Metric: b.Set(model.MetricNameLabel, forStateMetric).Labels(), F: float64(a.ActiveAt / 1000)})
			samples = append(samples, promql.Sample{Metric: a.series(), F: 1})
		}
		return samples
	}
	return p.write(show(active), seriesOf(show(before)), at)
}

// series returns the labels that the alert has in ALERTS.
func (a Alert) series() labels.Labels {
	return labels.NewBuilder(a.Labels).Set(model.MetricNameLabel, alertsMetric).Set(stateLabel, a.State()).Labels()
}
