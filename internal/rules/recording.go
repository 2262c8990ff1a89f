package rules

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"pail/internal/base/refusal"
	"pail/internal/metrics/chunk"
	"pail/internal/metrics/query"
	"pail/internal/metrics/series"
	"pail/internal/rules/memory"
	"pail/internal/rules/storable"
	"pail/internal/signal"
)

// record evaluates a recording rule, if the node has room for its result. It changes nothing if it fails, unless that is only for some samples.
func (p *pass) record(ctx context.Context, r *Rule, result *Result, at int64) error {
	held := memory.Loan{From: p.memory}
	defer held.GiveBack()
	found, err := p.query(ctx, r, at, &held)
	if err != nil {
		return err
	}
	found, invalid := validSamples(found)
	return cmp.Or(p.seriesRoom.Hold(r.key, r.recordedBytes(found), func() error { return p.keepSamples(r, result, found, at) }), invalid)
}

// validSamples returns those that can be stored, and an error if that is not all. A difference of histograms can be negative.
func validSamples(found promql.Vector) (valid promql.Vector, invalid error) {
	valid = slices.DeleteFunc(found, func(s promql.Sample) bool {
		if s.H == nil {
			return false
		}
		err := cmp.Or(s.H.Validate(), series.CheckHistogram(s.H))
		if err != nil {
			invalid = refusal.Invalid.Errorf("its result for %.200s cannot be stored, so only the others are: %w", s.Metric, err)
		}
		return err != nil
	})
	return valid, invalid
}

func (p *pass) keepSamples(r *Rule, result *Result, found promql.Vector, at int64) error {
	if err := r.relabel(found); err != nil {
		return err
	}
	if err := p.write(found, result.series, at); err != nil {
		return err
	}
	result.series = seriesOf(found)
	return nil
}

// findSeries looks up the series of a rule's last evaluation. It gives up once they are out of sight.
func (p *pass) findSeries(ctx context.Context, key string, result *Result) error {
	if r := p.latest.textAt(result.Last).rule(key); r != nil && r.broken == nil {
		found, err := p.seriesAt(ctx, r, time.UnixMilli(result.Last))
		if mayPass(err) && p.paces[key].failingFor() <= lookback {
			return err
		}
		result.series = found
	}
	result.Unlisted = false
	p.changed = true
	return nil
}

// seriesAt returns the series that have a sample of a rule's for some time. If another group's rules have its name, it must be evaluated to tell.
func (p *pass) seriesAt(ctx context.Context, r *Rule, at time.Time) (found []labels.Labels, err error) {
	if p.latest.shared[r.Name] {
		samples, err := p.store.evaluate(ctx, p.group.Tenant, r, at, nil)
		_ = r.relabel(samples) // twins are marked stale once
		return seriesOf(samples), err
	}
	result, err := p.readMetrics(ctx, p.group.Tenant, query.Instant(fmt.Sprintf("{%s=%q, %s}[1ms]", model.MetricNameLabel, r.Name, eachReplica), at))
	stored, _ := result.Value.(promql.Matrix)
	for _, s := range stored {
		if r.mayWrite(s.Metric) {
			found = append(found, s.Metric)
		}
	}
	return found, err
}

// recordedBytes is about the size of samples once they have the rule's name and labels.
func (r *Rule) recordedBytes(found promql.Vector) int64 {
	added := seriesOverhead + len(r.Name)
	for name, text := range r.Labels {
		added += len(name) + len(text)
	}
	return int64(added)*int64(len(found)) + memory.ContentBytes(found)
}

func (r *Rule) relabel(found promql.Vector) error {
	for i, s := range found {
		b := labels.NewBuilder(s.Metric).Set(model.MetricNameLabel, r.Name)
		for name, text := range r.Labels {
			b.Set(name, text)
		}
		found[i].Metric = storable.Labels(b.Labels(), r.Labels, 0)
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
	all := make(promql.Vector, len(samples))
	present := make(map[uint64]bool, len(samples))
	for i, s := range samples {
		s.T = at
		all[i] = s
		present[s.Metric.Hash()] = true
	}
	for _, set := range before {
		if present[set.Hash()] {
			continue
		}
		present[set.Hash()] = true
		all = append(all, promql.Sample{Metric: set, T: at, F: math.Float64frombits(value.StaleNaN)})
	}
	if p.rerun == nil {
		if err := p.encode(all); err != nil {
			return err
		}
	}
	if p.results != nil {
		for _, s := range all {
			p.results.Add(s)
		}
		_ = p.memory.Hold(memory.SampleBytes * int64(len(all)))
	}
	p.rows += len(all)
	return nil
}

// encode adds samples to those that the pass will publish.
func (p *pass) encode(samples promql.Vector) error {
	b := chunk.NewBuilder(p.source(p.group.Tenant, signal.Metrics))
	for _, s := range samples {
		b.Series(s.Metric)
		if s.H != nil {
			b.Histogram(s.T, s.H)
		} else {
			b.Float(s.T, s.F)
		}
	}
	w, err := b.Finish()
	if err != nil {
		return err
	} else if w.Rejected > 0 {
		return refusal.Invalid.Errorf("its result cannot be stored: %s", w.Reason)
	}
	p.samples = append(p.samples, w.Chunks...)
	for _, c := range w.Chunks {
		p.bytes += len(c.Data)
		_ = p.memory.Hold(int64(len(c.Data))) // without room, the pass stops at its next answer
	}
	return nil
}
