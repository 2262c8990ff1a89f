package rules

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"pail/internal/metrics/query"
)

// No state lists the series that a rule has recorded. Making its last evaluation again finds most of them, but not
// those that late rows have since taken from its answer, nor those of a pass that committed samples and no state.
// So a node that may not know them all looks at what is stored.
const (
	// A series is someone else's if, from strayMargin before the search, it has a sample at a time that is not the rule's.
	strayMargin = time.Minute
	// maxNamesakes bounds the other rules that are asked whether they record a series.
	maxNamesakes = 16
	// A node looks again this long after it took a group over, since the last commit of the one before may still have been on its way.
	lookAgainAfter = 15 * time.Second
)

// stray is a series that needs a staleness marker, unless its rule gives it at the first evaluation after a time.
type stray struct {
	series labels.Labels
	last   int64 // the time of its last sample
}

// recorder is a recording rule in one of its group's texts.
type recorder struct {
	group, text *Group
	rule        *Rule
}

func (w recorder) dataTime(at int64) int64 { return at - w.text.QueryOffset.Milliseconds() }

// recordsAt reports whether the samples of one of its evaluations have some time.
func (w recorder) recordsAt(t int64) bool {
	at := t + w.text.QueryOffset.Milliseconds()
	return w.group.after(at-1) == at || w.group.id.after(at-1, w.text.Interval) == at
}

// mayRecord reports whether a series of the rule's name has its labels too.
func (r *Rule) mayRecord(series labels.Labels) bool {
	for name, text := range r.Labels {
		if series.Get(name) != text {
			return false
		}
	}
	return true
}

// ownSelector selects the series that a recording rule may write.
func (r *Rule) ownSelector() string {
	matchers := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, r.Name)}
	for name, text := range r.Labels {
		matchers = append(matchers, labels.MustNewMatcher(labels.MatchEqual, name, text))
	}
	return (&parser.VectorSelector{LabelMatchers: matchers}).String()
}

// lookForStrays finds a rule's strays, unless the pass knows them. Those of its last evaluation that are known need not be among them.
func (p *pass) lookForStrays(ctx context.Context, key string, known []labels.Labels, at int64) error {
	if _, looked := p.strays[key]; looked {
		return nil
	}
	last := p.lastEvaluation(key, at)
	w := recorder{group: p.latest, text: p.evaluatedText(key, last)}
	w.rule = w.text.rule(key)
	if w.rule == nil || w.rule.Alerting {
		return nil
	}
	since := w.dataTime(last)
	if p.state.Rules[key].hasFailed() { // a failure leaves its series as they were
		since -= lookback.Milliseconds()
	}
	if p.tookOverAt != 0 {
		since = min(since, w.dataTime(p.tookOverAt-(w.text.Interval+lookAgainAfter).Milliseconds()))
	}
	found, err := p.straysOf(ctx, w, since, known, w.dataTime(last))
	if p.waitsForStrays(key, err) {
		return err
	}
	for _, unheard := range p.beforeLowering(key, last) {
		left, err := p.leftAtEdit(ctx, unheard)
		if p.waitsForStrays(key, err) {
			return err
		}
		found = append(found, left...)
	}
	p.strays[key] = found
	return nil
}

// straysOf returns the series that a rule has stored since some time, but for some that are known up to another.
func (p *pass) straysOf(ctx context.Context, w recorder, since int64, known []labels.Labels, knownUntil int64) ([]stray, error) {
	found, err := p.storedSeries(ctx, w, since, w.dataTime(p.until), w.recordsAt)
	if err != nil {
		return nil, err
	}
	isKnown := hashesOf(known)
	found = slices.DeleteFunc(found, func(s stray) bool { return s.last <= knownUntil && isKnown[s.series.Hash()] })
	return p.withoutOthers(ctx, w, found)
}

// waitsForStrays reports whether a rule should try again to find them. It does not for longer than they would stay in sight.
func (p *pass) waitsForStrays(key string, err error) bool {
	return errors.Is(err, errOutgrown) || mayPass(err) && p.paces[key].failingFor() <= lookback
}

// storedSeries returns the series that have had a sample between two times, and that a rule may have written.
func (p *pass) storedSeries(ctx context.Context, w recorder, since, until int64, isOwnTime func(int64) bool) (found []stray, err error) {
	text := fmt.Sprintf("%s[%dms]", w.rule.ownSelector(), max(until-since, 0)+strayMargin.Milliseconds())
	result, err := p.readMetrics(ctx, w.group.Tenant, query.Instant(text, time.UnixMilli(until)))
	if err != nil {
		return nil, err
	}
	stored, _ := result.Value.(promql.Matrix)
	held := loan{from: p.memory}
	defer held.giveBack()
	if err := held.hold(answerBytes(stored)); err != nil {
		return nil, err
	}
	isForeign := func(s promql.Sample) bool { return !isOwnTime(s.T) }
	for _, series := range stored {
		samples := samplesOf(series)
		last := samples[len(samples)-1].T
		if last >= since && !slices.ContainsFunc(samples, isForeign) {
			found = append(found, stray{series.Metric, last})
		}
	}
	return found, nil
}

// withoutOthers leaves out the series that another rule of the same name gives for the time of their last sample.
func (p *pass) withoutOthers(ctx context.Context, w recorder, found []stray) (own []stray, err error) {
	byTime := map[int64][]stray{}
	for _, s := range found {
		byTime[s.last] = append(byTime[s.last], s)
	}
	for t, strays := range byTime {
		others := p.namesakes(w, strays, t)
		if len(others) > maxNamesakes {
			continue
		}
		for _, other := range others {
			series, err := p.seriesAt(ctx, other, t)
			if mayPass(err) {
				return nil, err
			}
			theirs := hashesOf(series)
			strays = slices.DeleteFunc(strays, func(s stray) bool { return theirs[s.series.Hash()] })
		}
		own = append(own, strays...)
	}
	return own, nil
}

// namesakes returns the other rules that may have recorded one of some series for a time. It stops once there are too many.
func (p *pass) namesakes(w recorder, strays []stray, t int64) (others []recorder) {
	for _, s := range w.group.namesakes[w.rule.Name] {
		other := recorder{group: s.group, text: s.group.lastTextWith(s.rule.key, t+s.group.QueryOffset.Milliseconds())}
		other.rule = other.text.rule(s.rule.key)
		itself := s.group.key == w.group.key && s.rule.key == w.rule.key
		if itself || other.rule == nil || other.rule.Alerting || !other.recordsAt(t) {
			continue
		}
		if slices.ContainsFunc(strays, func(s stray) bool { return other.rule.mayRecord(s.series) }) {
			others = append(others, other)
		}
		if len(others) > maxNamesakes {
			break
		}
	}
	return others
}

// seriesAt returns the series that any recording rule of the tenant gives for the rows of some time.
func (p *pass) seriesAt(ctx context.Context, w recorder, t int64) ([]labels.Labels, error) {
	if w.rule.broken != nil {
		return nil, nil
	}
	found, err := p.store.evaluate(ctx, w.group.Tenant, w.rule, time.UnixMilli(t))
	if err != nil {
		return nil, err
	}
	held := loan{from: p.memory}
	defer held.giveBack()
	if err := held.hold(vectorBytes(found) + w.rule.recordedBytes(found)); err != nil {
		return nil, err
	}
	if err := w.rule.relabel(found); err != nil {
		return nil, err
	}
	return seriesOf(found), nil
}

func hashesOf(series []labels.Labels) map[uint64]bool {
	hashes := make(map[uint64]bool, len(series))
	for _, s := range series {
		hashes[s.Hash()] = true
	}
	return hashes
}
