package rules

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/zeebo/xxh3"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
)

// replayAges are how long after an alerting rule's evaluations were made they are made again, for the rows that
// have been acknowledged since. Each is a round of its own, which reads many evaluations with one range query.
var replayAges = [...]time.Duration{2 * time.Minute, 6 * time.Minute, 18 * time.Minute, time.Hour, maxBehind}

// MaxLateness is how late a row can be, and still be seen by a replay.
const MaxLateness = maxBehind

const (
	// An alert that a replay gives is not late if it has fired since sameAlertWithin before that.
	sameAlertWithin = time.Minute
	// A round leaves out the evaluations that it is so far behind with.
	maxReplayLag = 2 * maxBehind
	// Each replay that fails doubles the wait for the next, and halves its span, up to so many times.
	firstReplayRetry = 30 * time.Second
	maxReplayShift   = 4
)

// errNoReplay says that evaluations cannot be made again so that only late rows would change them.
var errNoReplay = refusal.Invalid.Errorf("its evaluations cannot be made again")

// replay is how far a rule's evaluations have been made again.
type replay struct {
	// Query is a hash of what was asked, and From the first evaluation that asked it, in Unix milliseconds. From is 0 if none is made again.
	Query uint32 `json:"query"`
	From  int64  `json:"from"`
	// Skipped is the number of the first evaluation after those that a lower query_offset has skipped, or 0.
	Skipped int64 `json:"skipped,omitempty"`
	// Audits says that no alert which they give may be sent. Missed is the last such, or the skipped evaluations that could not be made.
	Audits bool        `json:"audits,omitempty"`
	Missed missedAlert `json:"missed,omitzero"`
	// Edition is the latest that the rule has been evaluated in.
	Edition edition `json:"edition,omitzero"`
	// LostAt is the last evaluation that found rows given up. ALERTS may lack what fired before it.
	LostAt int64 `json:"lost_at,omitempty"`
	// Next has each round's next evaluation, and Held until when it waits because some were made late. Both count intervals after From.
	Next [len(replayAges)]int64 `json:"next,omitzero"`
	Held [len(replayAges)]int64 `json:"held,omitzero"`
}

// replayHorizon returns the age up to which a rule's evaluations can be made again, or 0 if they cannot.
// A rule may fire for rows that are absent, so none that an evaluation saw may have expired.
func (p *pass) replayHorizon(r *Rule) time.Duration {
	if !p.latest.takesReplays(r) && !p.latest.takesAudits(r) {
		return 0
	}
	if p.retention == 0 {
		return maxReach
	}
	horizon := p.horizonWithin(r, p.retention)
	if horizon <= replayAges[0] {
		return 0
	}
	return horizon
}

func (p *pass) horizonWithin(r *Rule, keep time.Duration) time.Duration {
	depth := 0
	if p.latest.takesReplays(r) {
		depth = maxAgainDepth
	}
	return min(keep/2, keep-p.latest.readsBack(r, depth)-r.For-2*p.group.Interval)
}

// queryHash tells apart the texts whose evaluations of a rule ask different things.
func (g *Group) queryHash(r *Rule) uint32 {
	return uint32(xxh3.HashString(fmt.Sprintf("%d %d %d %d %s", g.Interval, g.QueryOffset, g.changed, r.For, r.Expr)))
}

// nextReplay moves a rule's replay on to an evaluation.
func (p *pass) nextReplay(r *Rule, result Result, at int64) replay {
	g, c := p.group, result.Replay
	horizon := p.replayHorizon(r)
	query := g.queryHash(r)
	audits := !p.latest.takesReplays(r)
	if c.From != 0 && (horizon == 0 || c.Query != query || c.Audits != audits || p.edition.lostSince(c.Edition) && !p.latest.firesOnlyForRows(r)) {
		p.unreplayed += max(c.intervalsTo(g, at-1)+1-slices.Min(c.Next[:]), 0)
		c = replay{}
	}
	if c.From == 0 {
		c = p.beginReplay(r, result, at)
		c.Query = query
		c.Audits = audits
	} else if p.edition.lostSince(c.Edition) {
		c.LostAt = at
	}
	if horizon == 0 || audits {
		p.missSkipped(g, &c, c.Skipped, at)
	}
	if horizon == 0 {
		return replay{Query: query, Missed: c.Missed}
	}
	kept := p.keptFrom(r, c)
	if p.edition.Version >= c.Edition.Version {
		c.Edition = p.edition
	}
	late := time.Duration(p.until-at) * time.Millisecond
	for i, age := range replayAges {
		if late > age/2 {
			c.Held[i] = (p.until+age.Milliseconds()-c.From)/g.Interval.Milliseconds() + 1
		} else if c.time(g, c.Held[i]) <= at {
			c.Held[i] = 0
		}
		youngEnough := max(kept, c.intervalsTo(g, at-horizon.Milliseconds())+1)
		oldest := c.intervalsTo(g, at-(age+maxReplayLag).Milliseconds())
		if i == 0 {
			p.missSkipped(g, &c, max(youngEnough, oldest), at)
		}
		c.Next[i] = max(c.Next[i], youngEnough)
		if c.Next[i] < oldest {
			p.unreplayed += oldest - c.Next[i]
			c.Next[i] = oldest
		}
	}
	return c
}

// notReplayed counts a group's alerting rules that have been evaluated, and take no replays.
func (s *state) notReplayed(g *Group) (count int64) {
	for _, r := range g.Rules {
		if result, evaluated := s.Rules[r.key]; evaluated && r.Alerting && (result.Replay.From == 0 || result.Replay.Audits) {
			count++
		}
	}
	return count
}

func (c replay) time(g *Group, intervals int64) int64 {
	return c.From + intervals*g.Interval.Milliseconds()
}

// intervalsTo returns the number of the last evaluation up to some time, or less than 0 if there is none.
func (c replay) intervalsTo(g *Group, t int64) int64 {
	if t < c.From {
		return -1
	}
	return (t - c.From) / g.Interval.Milliseconds()
}

// dueIn returns the numbers of the evaluations that a round should make again now.
func (p *pass) dueIn(r *Rule, c replay, i int, at int64) (first, last int64, due bool) {
	g, age := p.group, replayAges[i]
	ripe := c.intervalsTo(g, at-age.Milliseconds())
	count := func(span time.Duration) int64 {
		return max(int64(max(span, r.For/2)/g.Interval)>>p.paces[r.key].rounds[i].shift, 1)
	}
	first = c.Next[i]
	last = first + count(max(maxStretch, 2*g.Interval)) - 1 // with only one, it would never catch up
	if i == 0 && first < c.Skipped {
		return first, min(last, c.Skipped-1), true
	}
	last = min(last, ripe)
	return first, last, c.Held[i] == 0 && last-first+1 >= count(min(age, maxStretch))
}

// hasTimeToReplay lets replays begin for a quarter of the pass's time for them, so that the last has time to end.
func (p *pass) hasTimeToReplay() bool {
	return p.replayTime > max(p.group.Interval, recheckEvery)*3/8
}

// backoff is how one round of a rule's replays has fared on this node.
type backoff struct {
	shift  int // rises with each failure, and falls once enough have worked
	worked int
	after  time.Time
	tried  trial
}

func (b *backoff) fail() {
	b.after = time.Now().Add(firstReplayRetry << b.shift)
	b.shift = min(b.shift+1, maxReplayShift)
	b.worked = 0
	b.tried = trial{}
}

// note takes note of how a replay ended, and reports whether it should be tried again.
func (b *backoff) note(err error) (again bool) {
	tooMuch := err != nil && refusal.Of(err) == refusal.OverLimit && b.shift < maxReplayShift
	if mayPass(err) || tooMuch || errors.Is(err, context.DeadlineExceeded) {
		b.fail()
		return true
	}
	b.worked++
	if b.worked >= 1<<(2*b.shift) {
		b.shift = max(b.shift-1, 0)
		b.worked = 0
	}
	return false
}

// replay returns the alerts that some evaluations would fire now, and that have not fired since. It also counts those that have no answer.
func (p *pass) replay(ctx context.Context, r *Rule, c replay, first, last, at int64) (late []Alert, leftOut int64, err error) {
	defer round.Catch(&err)
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, p.replayTime)
	defer cancel()
	defer func() { p.replayTime -= time.Since(began) }()
	held := loan{from: p.memory}
	defer held.giveBack()

	g := p.group
	pending := r.pendingFor(g)
	from := c.time(g, max(first-pending, 0))
	if c.Audits {
		if err := p.audit(ctx, r, c, from, c.time(g, last), at); err != nil {
			return nil, 0, errors.Join(ctx.Err(), err)
		}
		return nil, 0, nil
	}
	got, err := p.answerAgain(ctx, g, r, from, c.time(g, last), &held)
	if err != nil {
		return nil, 0, errors.Join(ctx.Err(), err)
	}
	leftOut = got.leftOut(p.dataTime(c.time(g, first)).UnixMilli())
	spells, err := p.spellsIn(ctx, r, got, pending, p.state.lastFired())
	if err != nil || len(spells) == 0 {
		return nil, leftOut, err
	}
	fired, err := p.lastFired(ctx, r, spells, from-sameAlertWithin.Milliseconds(), at)
	if err != nil {
		return nil, 0, errors.Join(ctx.Err(), err)
	}
	spells = p.withoutContinued(ctx, r, c, unfiredSpells(spells, fired), first, last, &held)
	if len(spells) > 0 && from <= c.LostAt {
		complete := p.addFiredInStates(ctx, fired, from)
		spells = unfiredSpells(spells, fired)
		if p.paces[r.key].putsOff(complete || len(spells) == 0) {
			return nil, 0, errPutOff
		}
	}
	p.lengthen(ctx, r, spells, fired, from, c.time(g, last), at, &held)
	return alertsOf(spells), leftOut, nil
}

// pendingFor returns for how many evaluations a rule's alert is pending.
func (r *Rule) pendingFor(g *Group) int64 { return int64((r.For + g.Interval - 1) / g.Interval) }

// spell is the last time that a series fired in a replay.
type spell struct {
	whole, short Alert
	since        int64
	// shown is for how long it fired after its first evaluation, and longest the most of that for any of the series' spells.
	shown, longest int64
}

// spellsIn returns a spell for each series that is there for more than some evaluations in a row, but for those that are known to have fired.
func (p *pass) spellsIn(ctx context.Context, r *Rule, got answers, pending int64, known map[uint64]int64) (spells []spell, err error) {
	matrix := got.matrix
	if !r.hasFixedLabels() {
		if matrix, err = p.splitByLabels(ctx, p.group, r, matrix, false); err != nil {
			return nil, err
		}
	}
	interval, offset := p.group.Interval.Milliseconds(), p.group.QueryOffset.Milliseconds()
	size := 0
	for _, series := range matrix {
		last, length, longest := got.lastRun(samplesOf(series), interval, pending+1)
		if length == 0 {
			continue
		}
		shown := (length - pending - 1) * interval
		s := spell{since: last.T + offset - shown - sameAlertWithin.Milliseconds(), shown: shown, longest: (longest - pending - 1) * interval}
		if s.whole, s.short, err = p.wholeAndShortAlert(ctx, r, last, last.T+offset); err != nil {
			return nil, err
		}
		if max(known[s.whole.Labels.Hash()], known[s.short.Labels.Hash()]) >= s.since {
			continue
		}
		spells = append(spells, s)
		size += alertBytes([]Alert{s.short})
		if size > maxAlertBytes {
			return nil, errAlertBytes
		}
	}
	return spells, nil
}

// splitByLabels gives each alert a series of its own, for a rule whose labels depend on the value.
// It leaves out the samples whose labels are not sure, or fails for them if all are needed.
func (p *pass) splitByLabels(ctx context.Context, g *Group, r *Rule, matrix promql.Matrix, needsAll bool) (promql.Matrix, error) {
	templates := p.newExpander() // so that other rules keep their allowance
	if mayQuery(r.Labels) {
		templates.repeats = p.repeatableQueries(r)
	}
	expand := func(s promql.Sample) (map[string]string, error) {
		return templates.expand(ctx, r.Labels, true, s, s.T+g.QueryOffset.Milliseconds())
	}
	if len(g.sources[r]) > 0 || addsUp.MatchString(r.Expr) {
		expand = despiteRounding(expand)
	}
	split := gathered{places: map[uint64]int{}}
	for _, series := range matrix {
		clear(split.places)
		for _, s := range samplesOf(series) {
			added, err := expand(s)
			if errors.Is(err, errLastBits) && !needsAll {
				continue
			} else if err != nil {
				return nil, err
			}
			split.add(labels.FromMap(added).Hash(), s)
			if split.bytes > stretchBytes {
				return nil, errAgainBytes
			}
		}
	}
	return split.matrix, nil
}

// repeatableQueries allows the queries of a rule's labels that read what clients write, no further back than the rule does, and add nothing up.
func (p *pass) repeatableQueries(r *Rule) func(text string) bool {
	return func(text string) bool {
		asked := &Rule{Expr: text}
		if asked.compile(&growth{room: stretchBytes}) != nil || asked.logs != nil {
			return false
		}
		return asked.repeatable && asked.reach <= r.reach && !addsUp.MatchString(text) && !asked.mayRead(p.latest.written)
	}
}

// addsUp matches an expression whose last bits may depend on the order in which its rows are read.
var addsUp = regexp.MustCompile(`(?i)\b(sum|avg|stddev|stdvar|unwrap)\b`)

var errLastBits = refusal.Invalid.Errorf("its labels depend on the last bits of its value")

// despiteRounding has expand refuse a sample that the evaluation may have given other labels, since those would be another alert.
func despiteRounding(expand func(promql.Sample) (map[string]string, error)) func(promql.Sample) (map[string]string, error) {
	const share, least = 1e-9, 1e-300
	return func(s promql.Sample) (map[string]string, error) {
		if s.H != nil {
			return nil, errLastBits
		}
		added, err := expand(s)
		if err != nil {
			return nil, err
		}
		for _, near := range []float64{s.F*(1+share) + least, s.F*(1-share) - least} {
			s.F = near
			if other, err := expand(s); err != nil || !maps.Equal(added, other) {
				return nil, cmp.Or(err, errLastBits)
			}
		}
		return added, nil
	}
}

func samplesOf(series promql.Series) (samples promql.Vector) {
	for _, point := range series.Floats {
		samples = append(samples, promql.Sample{Metric: series.Metric, T: point.T, F: point.F})
	}
	for _, point := range series.Histograms {
		samples = append(samples, promql.Sample{Metric: series.Metric, T: point.T, H: point.H})
	}
	slices.SortFunc(samples, func(a, b promql.Sample) int { return int(a.T - b.T) })
	return samples
}

// lastRun returns the end and the length of the last run of at least so many evaluations without a gap, or a length of 0. It also returns the greatest length.
// Evaluations that failed are no gap.
func (a answers) lastRun(samples promql.Vector, step, least int64) (last promql.Sample, length, longest int64) {
	var run int64
	for i, s := range samples {
		if i > 0 && s.T == a.after(samples[i-1].T, step) {
			run += (s.T - samples[i-1].T) / step
		} else {
			run = 1
		}
		if run >= least {
			last = s
			length = run
			longest = max(longest, run)
		}
	}
	return last, length, longest
}

// lastFired returns, by the hash of their labels, until when the alerts that a state knows of have fired.
func (s *state) lastFired() map[uint64]int64 {
	fired := map[uint64]int64{}
	for _, a := range s.Resolved {
		fired[a.Labels.Hash()] = a.ResolvedAt
	}
	for _, a := range s.firing() {
		fired[a.Labels.Hash()] = math.MaxInt64
	}
	return fired
}

// lastFired returns when a rule's alerts last fired between two times, by the hash of their labels in ALERTS. It has at least those of some spells.
func (p *pass) lastFired(ctx context.Context, r *Rule, spells []spell, from, before int64) (map[uint64]int64, error) {
	fired := map[uint64]int64{}
	for kind := range kindsOf(spells) {
		selector := fmt.Sprintf(`%s{%s=%q, %s="firing", %s=%q, %s=%q}`, alertsMetric, model.AlertNameLabel, r.Name, stateLabel,
			model.MetricTypeLabel, kind.metricType, model.MetricUnitLabel, kind.unit)
		found, err := p.promQL(ctx, p.group.Tenant, fmt.Sprintf("ts_of_last_over_time(%s[%dms])", selector, before-from), p.dataTime(before-1))
		if err != nil {
			return nil, err
		}
		for _, s := range found {
			set := labels.NewBuilder(s.Metric).Set(model.MetricTypeLabel, kind.metricType).Set(model.MetricUnitLabel, kind.unit).Labels()
			fired[shownHash(set)] = int64(math.Round(s.F*1000)) + p.group.QueryOffset.Milliseconds()
		}
	}
	return fired, nil
}

// seriesKind is the labels that an alert keeps, and that PromQL's functions drop with the name. So each kind is asked for by itself.
type seriesKind struct{ metricType, unit string }

func kindsOf(spells []spell) map[seriesKind]bool {
	kinds := map[seriesKind]bool{}
	for _, s := range spells {
		for _, set := range []labels.Labels{s.whole.Labels, s.short.Labels} {
			kinds[seriesKind{set.Get(model.MetricTypeLabel), set.Get(model.MetricUnitLabel)}] = true
		}
	}
	return kinds
}

// shownHash is the same for an alert's labels and for those of its series in ALERTS.
func shownHash(set labels.Labels) uint64 {
	return labels.NewBuilder(set).Del(addedToAlerts...).Labels().Hash()
}

func (s spell) lastFired(fired map[uint64]int64) int64 {
	return max(fired[shownHash(s.whole.Labels)], fired[shownHash(s.short.Labels)])
}

func unfiredSpells(spells []spell, fired map[uint64]int64) []spell {
	return slices.DeleteFunc(slices.Clone(spells), func(s spell) bool { return s.lastFired(fired) >= s.since })
}

// alertsOf returns the alerts of some spells, with their labels cut once they take much room.
func alertsOf(spells []spell) (late []Alert) {
	size := 0
	for _, s := range spells {
		a := s.whole
		if size+alertBytes([]Alert{a}) > maxAlertBytes/2 {
			a = s.short
		}
		a.Carried = s.shown
		late = append(late, a)
		size += alertBytes([]Alert{a})
	}
	return late
}

// withReplayed adds late alerts to those that an evaluation has found. They fire at once, whatever the rule's for.
func withReplayed(found, late []Alert, at int64) []Alert {
	all := map[uint64]Alert{}
	for _, a := range found {
		all[a.Labels.Hash()] = a
	}
	for _, a := range late {
		a.Late = true
		if present, there := all[a.Labels.Hash()]; there {
			present.Carried = max(present.Carried, a.Carried)
			a = present
		}
		a.FiredAt = at
		all[a.Labels.Hash()] = a
	}
	return slices.SortedFunc(maps.Values(all), byLabels)
}
