package rules

import (
	"context"
	"errors"
	"slices"
	"strconv"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"pail/internal/base/refusal"
)

// annotationsOverhead is what the map of an alert's annotations takes in memory.
const annotationsOverhead = 350

// alert evaluates an alerting rule, and keeps the outcome if there is room for it.
func (p *pass) alert(ctx context.Context, r *Rule, result *Result, at int64) error {
	result.Replay = p.nextReplay(r, *result, at)
	found, err := p.findAlerts(ctx, r, at)
	if err != nil {
		return err
	}
	all, recheck := p.addLateAlerts(ctx, r, result.Recheck, found, at)
	if p.keepWithReplayed(ctx, r, result, all, recheck, at) {
		return nil
	}
	err = p.keepAlerts(r, result, all, recheck, at)
	if err == nil || len(all) == len(found) {
		return err
	}
	// The present must not fail for the past, and the next evaluation finds the late alerts again.
	return p.keepAlerts(r, result, found, p.nextRecheck(r, result.Recheck, at).with(found, at), at)
}

// keepWithReplayed makes the replays that are due. If they give late alerts, and
// there is room for those beside the ones that were found, it keeps all and says so.
func (p *pass) keepWithReplayed(ctx context.Context, r *Rule, result *Result, found []Alert, recheck *recheck, at int64) (kept bool) {
	if result.Replay.From == 0 {
		return false
	}
	next := result.Replay
	late := p.replayRounds(ctx, r, &next, at)
	if len(late) == 0 {
		result.Replay = next
		return false
	}
	written := len(p.writes)
	if err := p.keepAlerts(r, result, withReplayed(found, late, at), recheck, at); err != nil {
		for i := range next.Next {
			if next.Next[i] != result.Replay.Next[i] {
				p.paces[r.key].rounds[i].fail()
			}
		}
		return false
	}
	// ALERTS must not show them unless the state has them, or no later replay would find them late.
	p.lastWrites = append(p.lastWrites, p.writes[written:]...)
	p.writes = p.writes[:written:written]
	result.Replay = next
	result.Recheck = recheck.with(late, at)
	return true
}

// keepAlerts changes nothing if it fails.
func (p *pass) keepAlerts(r *Rule, result *Result, found []Alert, recheck *recheck, at int64) error {
	active, resolved := r.advance(result.Alerts, found, at)
	size := sizesOf(active)
	if err := p.checkRoom(sizesOf(result.Alerts), size, slices.ContainsFunc(found, Alert.isLate)); err != nil {
		return err
	}
	if len(resolved) > 0 && (alertBytes(p.state.Resolved) > maxEndBytes || !p.endRoom.hasRoom()) {
		return errEndBytes
	}
	if err := p.alertRoom.hold(r.key, int64(size.present+recheck.bytes()), func() error { return p.showAlerts(result.Alerts, active, at) }); err != nil {
		return err
	}
	result.Alerts = active
	result.Recheck = recheck
	if len(resolved) > 0 {
		p.state.Resolved = append(p.state.Resolved, resolved...)
	}
	if len(resolved) > 0 || size.late > 0 {
		p.state.Rules[r.key] = *result
		p.chargeEnds(p.state)
	}
	return nil
}

var (
	errAlertBytes = refusal.OverLimit.Errorf("with its alerts, the group passes the limit of %d MiB of alerts: aggregate them", maxAlertBytes>>20)
	errEndBytes   = deferred{refusal.Busy.Errorf("it waits for room among the resolved alerts that are yet to be sent: see that Alertmanager takes them")}
)

// checkRoom refuses to let a rule's alerts grow past the group's limit. Late alerts get only the room that is
// left, and the present ones need not leave them any. The node charges them as the ends that they soon are.
func (p *pass) checkRoom(before, after alertSizes, addsLate bool) error {
	if after.present <= before.present && !addsLate {
		return nil
	}
	group := p.state.alertSizes()
	present := group.present + after.present - before.present
	late := group.late + after.late - before.late
	switch {
	case after.present > before.present && present > maxAlertBytes, addsLate && present+late > maxAlertBytes:
		return errAlertBytes
	case addsLate && !p.endRoom.hasRoom():
		return errEndBytes
	}
	return nil
}

// alertSizes are the bytes of some active alerts.
type alertSizes struct{ present, late int }

func (a Alert) isLate() bool { return a.Late }

func sizesOf(alerts []Alert) (sizes alertSizes) {
	for i, a := range alerts {
		if a.Late {
			sizes.late += alertBytes(alerts[i : i+1])
		} else {
			sizes.present += alertBytes(alerts[i : i+1])
		}
	}
	return sizes
}

func (s *state) alertSizes() (sum alertSizes) {
	for _, result := range s.Rules {
		sizes := sizesOf(result.Alerts)
		sum.present += sizes.present
		sum.late += sizes.late
	}
	return sum
}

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
	held := loan{from: p.memory}
	defer held.giveBack()
	found, err := p.query(ctx, r, at, &held)
	if err == nil && len(found) > maxAlertBytes/alertOverhead {
		err = refusal.OverLimit.Errorf("its %d series pass the limit of %d alerts: aggregate them", len(found), maxAlertBytes/alertOverhead)
	}
	if err != nil {
		return nil, err
	}
	alerts, err = p.newAlerts(ctx, r, found, at)
	if errors.Is(err, errAlertBytes) && shortenAll(found) { // a few long lines must not silence the rule
		return p.newAlerts(ctx, r, found, at)
	}
	return alerts, err
}

func (p *pass) newAlerts(ctx context.Context, r *Rule, found promql.Vector, at int64) (alerts []Alert, err error) {
	held := loan{from: p.memory}
	defer held.giveBack()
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
		if err := held.hold(int64(bytes + annotationsOverhead)); err != nil {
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
	added, err := p.templates.expand(ctx, r.Labels, true, s, at)
	if err != nil {
		return Alert{}, err
	}
	b := labels.NewBuilder(s.Metric).Del(model.MetricNameLabel)
	for name, text := range added {
		b.Set(name, text)
	}
	annotations, err := p.templates.expand(ctx, r.Annotations, false, s, at)
	set := storable(b.Set(model.AlertNameLabel, r.Name).Labels(), r.Labels, len(addedToAlerts))
	return Alert{Labels: set, Annotations: annotations, Value: strconv.FormatFloat(s.F, 'e', -1, 64)}, err
}

// showAlerts writes the series that show a rule's alerts, and ends those of the alerts before.
func (p *pass) showAlerts(before, active []Alert, at int64) error {
	show := func(alerts []Alert) (samples promql.Vector) {
		for _, a := range alerts {
			// It may have been adopted from a node that is further on.
			if a.ActiveAt > at {
				continue
			} else if a.FiredAt > at {
				a.FiredAt = 0
			}
			b := labels.NewBuilder(a.Labels)
			samples = append(samples, promql.Sample{Metric: b.Set(model.MetricNameLabel, forStateMetric).Labels(), F: float64(a.ActiveAt / 1000)})
			samples = append(samples, promql.Sample{Metric: b.Set(model.MetricNameLabel, alertsMetric).Set(stateLabel, a.State()).Labels(), F: 1})
		}
		return samples
	}
	return p.write(show(active), seriesOf(show(before)), at)
}
