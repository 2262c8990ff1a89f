package rules

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/logs/logql"
	"pail/internal/logs/logql/syntax"
	"pail/internal/metrics"
	"pail/internal/metrics/chunk"
	"pail/internal/metrics/query"
	"pail/internal/signal"
)

// A recorded sample is never replaced, so it lacks the rows that came after it. To make again
// a rule that reads recorded series, their rules are made again too, into memory alone.
const (
	maxAgainDepth   = 16
	maxAgainRules   = 340 // each counts once for each way in which it is read
	maxAgainNesting = 64
	maxAgainReach   = 6 * time.Hour
	// lookback is for how long PromQL sees a sample.
	lookback = 5 * time.Minute
)

var (
	errAgainRows  = refusal.OverLimit.Errorf("the series that it reads pass the limit of %d samples when they are made again", passRows)
	errAgainBytes = refusal.OverLimit.Errorf("its answers pass the limit of %d MiB when they are made again", stretchBytes>>20)
)

// isRepeatable reports whether an expression reads only rows up to its own time, and returns how far back each of its selectors reads, at most.
func isRepeatable(expr parser.Expr) (repeatable bool, reaches []time.Duration) {
	repeatable = true
	parser.Inspect(expr, func(node parser.Node, path []parser.Node) error {
		if _, isSelector := node.(*parser.VectorSelector); !isSelector {
			return nil
		}
		if len(path) > maxAgainNesting {
			repeatable = false
			reaches = append(reaches, 0)
			return nil
		}
		var sum time.Duration
		for _, outer := range append(slices.Clip(path), node) {
			back, plain := reachOf(outer)
			sum += back
			repeatable = repeatable && plain
		}
		reaches = append(reaches, sum)
		return nil
	})
	return repeatable, reaches
}

// isStepwise reports whether a step of a range query may differ from an instant query.
// Pail breaks ties by labels, but at a single step by any order that the query has asked for.
func isStepwise(text string, expr parser.Expr) (stepwise bool) {
	choices := 0
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		if n, ok := node.(*parser.AggregateExpr); ok && (n.Op == parser.TOPK || n.Op == parser.BOTTOMK || n.Op == parser.LIMITK) {
			choices++
		}
		return nil
	})
	sorts := calls(text, []string{"sort", "sort_desc", "sort_by_label", "sort_by_label_desc"})
	return choices > 1 || choices > 0 && sorts || calls(text, []string{"start", "end", "step", "range", "info"})
}

// isRepeatableInLogs is isRepeatable for LogQL.
func isRepeatableInLogs(expr syntax.Expr) (repeatable bool, reach time.Duration) {
	switch e := expr.(type) {
	case *syntax.RangeAggregation:
		return e.Offset >= 0, e.Range + e.Offset
	case *syntax.VectorAggregation:
		return isRepeatableInLogs(e.Arg)
	case *syntax.LabelReplace:
		return isRepeatableInLogs(e.Arg)
	case *syntax.Binary:
		left, leftReach := isRepeatableInLogs(e.Left)
		right, rightReach := isRepeatableInLogs(e.Right)
		return left && right, max(leftReach, rightReach)
	}
	return true, 0
}

// reachOf returns how far back one node moves what is read below it, and whether it does nothing else to the times.
func reachOf(node parser.Node) (back time.Duration, plain bool) {
	switch n := node.(type) {
	case *parser.VectorSelector:
		return n.OriginalOffset, n.OriginalOffset >= 0 && n.Timestamp == nil && n.OriginalOffsetExpr == nil
	case *parser.MatrixSelector:
		return n.Range, n.RangeExpr == nil
	case *parser.SubqueryExpr:
		return n.Range + n.OriginalOffset, n.OriginalOffset >= 0 && n.Timestamp == nil && n.OriginalOffsetExpr == nil && n.RangeExpr == nil
	}
	return 0, true
}

// takesReplays reports whether the same rows always give an alerting rule the same alerts, also in a replay.
func (g *Group) takesReplays(r *Rule) bool {
	return g.canAnswerAgain(r, maxAgainDepth, new(maxAgainRules))
}

// readsBack returns the age, at most, of the rows that it takes to make one of a rule's evaluations again.
func (g *Group) readsBack(r *Rule, depth int) time.Duration {
	var below time.Duration
	for _, s := range g.presentSources(r) {
		if depth > 0 {
			below = max(below, s.group.Interval*time.Duration(1+s.rule.remembers(s.group))+s.group.readsBack(s.rule, depth-1))
		}
	}
	return g.QueryOffset + min(r.reach, maxReach) + lookback + below
}

// maxReach keeps a sum of reaches from overflowing.
const maxReach = 30 * 365 * 24 * time.Hour

// canAnswerAgain reports whether a rule reads nothing that rules write but what can be recorded again, by at most so many rules.
func (g *Group) canAnswerAgain(r *Rule, depth int, rules *int) bool {
	if !r.repeatable {
		return false
	}
	sources := g.presentSources(r)
	if slices.ContainsFunc(r.reads, func(s selector) bool { return !s.canBeReadAgain(g, r, sources) }) {
		return false
	}
	if len(sources) == 0 {
		return true
	}
	*rules -= len(sources)
	if depth == 0 || r.reachInto(sources) > maxAgainReach || *rules < 0 {
		return false
	}
	return !slices.ContainsFunc(sources, func(s source) bool {
		ordered := s.group.key == g.key || s.first && s.group.QueryOffset <= g.QueryOffset // or what an evaluation sees of it is left to chance
		return !ordered || !s.group.canAnswerAgain(s.rule, depth-1, rules)
	})
}

// canBeReadAgain reports whether one of a rule's selectors reads only what clients write, or only what some sources record.
// Those must all come before the rule, or all after it.
func (s selector) canBeReadAgain(g *Group, r *Rule, sources []source) bool {
	itself := slices.ContainsFunc(r.writes(), s.selects) && r.mayMatch(s.others)
	if itself || s.selects(forStateMetric) {
		return false
	}
	read := s.among(sources)
	if s.selects(alertsMetric) && !s.canShowAgain(g, read) {
		return false
	}
	return !slices.ContainsFunc(read, func(from source) bool { return from.first != read[0].first })
}

// reachInto returns how far back a rule reads the series of some sources.
func (r *Rule) reachInto(sources []source) (reach time.Duration) {
	for _, s := range r.reads {
		if len(s.among(sources)) > 0 {
			reach = max(reach, s.reach)
		}
	}
	return reach
}

// among returns the sources whose series a selector may read.
func (s selector) among(sources []source) []source {
	return slices.DeleteFunc(slices.Clone(sources), func(from source) bool {
		return !slices.ContainsFunc(from.rule.writes(), s.selects) || !from.rule.mayMatch(s.others)
	})
}

// readBy is among, for a selector of a rule that can be answered again.
func readBy(matchers []*labels.Matcher, sources []source) []source {
	s, err := newSelector(matchers)
	if err != nil {
		return nil
	}
	return s.among(sources)
}

// namesOf returns the metrics of some sources that a replay makes again.
func namesOf(sources []source) (names []string) {
	for _, s := range sources {
		names = append(names, s.rule.writes()[0])
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// recordedParts returns, for each of some selectors, one for each metric of some sources that it reads.
func recordedParts(selectors [][]*labels.Matcher, sources []source) (parts [][]*labels.Matcher) {
	ofName := func(m *labels.Matcher) bool { return m.Name == model.MetricNameLabel }
	for _, matchers := range selectors {
		others := slices.Clip(slices.DeleteFunc(slices.Clone(matchers), ofName))
		for _, name := range namesOf(readBy(matchers, sources)) {
			parts = append(parts, append(others, labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, name)))
		}
	}
	return parts
}

func (s source) comesLater() bool { return !s.first }

func (g *Group) presentSources(r *Rule) []source {
	return slices.DeleteFunc(slices.Clone(g.sources[r]), func(s source) bool { return s.until != 0 })
}

// answerAgain answers a rule of some group for its evaluations from one time to another, with the rows that there are now.
func (p *pass) answerAgain(ctx context.Context, g *Group, r *Rule, from, to int64, held *loan) (got answers, err error) {
	offset := g.QueryOffset.Milliseconds()
	asked := query.Query{Text: g.beyondRounding(r), Start: from - offset, End: to - offset, Step: g.Interval.Milliseconds()}
	switch {
	case r.logs != nil:
		got, err = p.answerRange(ctx, asked, false, func(asked query.Query) (query.Result, error) {
			matrix, err := p.logsRange(ctx, g.Tenant, r, asked)
			return query.Result{Value: matrix}, err
		})
	case len(g.sources[r]) > 0:
		got, err = p.answerFromSources(ctx, g, r, asked, held)
	default:
		got, err = p.answerStored(ctx, g, r, asked)
	}
	if err != nil {
		return answers{}, err
	}
	got = got.within(g)
	return got, held.hold(answerBytes(got.matrix))
}

const pointBytes = 16

func answerBytes(matrix promql.Matrix) int64 {
	return int64(matrixBytes(matrix) + matrix.TotalSamples()*pointBytes)
}

// gathered makes series of samples, in the order in which they come.
type gathered struct {
	matrix promql.Matrix
	places map[uint64]int // by the series' id
	bytes  int64
}

func (g *gathered) add(id uint64, s promql.Sample) {
	if _, known := g.places[id]; !known {
		g.places[id] = len(g.matrix)
		g.matrix = append(g.matrix, promql.Series{Metric: s.Metric})
		g.bytes += seriesOverhead + int64(s.Metric.ByteSize())
	}
	series := &g.matrix[g.places[id]]
	g.bytes += pointBytes
	if s.H != nil {
		series.Histograms = append(series.Histograms, promql.HPoint{T: s.T, H: s.H})
		g.bytes += int64(s.H.Size())
	} else {
		series.Floats = append(series.Floats, promql.FPoint{T: s.T, F: s.F})
	}
}

func (s store) logsRange(ctx context.Context, tenant string, r *Rule, asked query.Query) (matrix promql.Matrix, err error) {
	const nanos = int64(time.Millisecond)
	steps := logql.Steps{Start: asked.Start * nanos, End: asked.End * nanos, Step: asked.Step * nanos}
	err = s.readLogs(ctx, tenant, r.logs, func(ctx context.Context, reader logql.Reader) (err error) {
		matrix, err = reader.Range(ctx, r.logs, steps)
		return err
	})
	return matrix, err
}

// answerFromSources answers a query from what the rules whose series it reads would record now, and from the other series as they are stored.
func (p *pass) answerFromSources(ctx context.Context, g *Group, r *Rule, asked query.Query, held *loan) (answers, error) {
	sources := g.presentSources(r)
	lags := slices.ContainsFunc(sources, source.comesLater)
	since := asked.Start - r.reachInto(g.sources[r]).Milliseconds()
	if lags {
		since -= g.Interval.Milliseconds()
	}
	b := chunk.NewBuilder(p.source(g.Tenant, signal.Metrics))
	made := map[uint64]bool{}
	rows := 0
	for _, s := range g.sources[r] {
		if s.until != 0 && s.until < since-lookback.Milliseconds() {
			continue
		}
		if !g.hasKeptOrder(r, s, since) {
			return answers{}, errNoReplay
		}
		got, err := p.recordAgain(ctx, s, since, asked.End, 0, held)
		if err != nil {
			return answers{}, err
		}
		rows += got.matrix.TotalSamples()
		if rows > passRows {
			return answers{}, errAgainRows
		}
		for _, series := range got.matrix {
			made[series.Metric.Hash()] = true
			got.addRecorded(b, series, s.group.Interval.Milliseconds())
		}
	}
	if err := p.checkNoOtherWriter(ctx, g, r, since, asked.End, made); err != nil {
		return answers{}, err
	}
	w, err := b.Finish()
	if err != nil {
		return answers{}, err
	}
	if err := held.hold(int64(rows * sampleBytes)); err != nil {
		return answers{}, err
	}
	tail := metrics.New(p.Hasher()).NewTail(keys.All, nil)
	if err := tail.Add(0, w.Chunks); err != nil {
		return answers{}, err
	}
	return p.answerRange(ctx, asked, r.stepwise || lags, func(asked query.Query) (query.Result, error) {
		return p.readOver(ctx, g.Tenant, asked, tail, sources)
	})
}

// hasKeptOrder reports whether a source in a rule's own group has been on the same side of it since some time.
func (g *Group) hasKeptOrder(r *Rule, s source, since int64) bool {
	return s.group.key != g.key || !slices.ContainsFunc(g.textsSince(since), func(text *Group) bool {
		reader, writer := text.rule(r.key), text.rule(s.rule.key)
		return reader != nil && writer != nil && (writer.place < reader.place) != s.first
	})
}

// recordAgain returns what a source would record now for the rows between two times, and in the last evaluation before them, or from further back.
func (p *pass) recordAgain(ctx context.Context, s source, since, until int64, back time.Duration, held *loan) (answers, error) {
	g := s.group
	offset, interval := g.QueryOffset.Milliseconds(), g.Interval.Milliseconds()
	born := g.firstEvaluation(g, s.since)
	from := max(g.id.after(since-back.Milliseconds()+offset-(1+s.rule.remembers(g))*interval, g.Interval), born)
	if s.until != 0 || !g.hasAlwaysHad(s.rule, from, g.key == p.group.key) {
		return answers{}, errNoReplay
	}
	if from > until+offset {
		return answers{}, nil
	}
	got, err := p.answerAgain(ctx, g, s.rule, from, until+offset, held)
	if err != nil {
		return answers{}, err
	}
	if got.unknown > 0 || s.rule.Alerting && len(got.failed) > 0 {
		return answers{}, errNoReplay
	}
	if s.rule.Alerting {
		got.matrix, err = p.showAgain(ctx, s, got.matrix, span{from: from - offset, sure: since - interval + 1, to: until, fresh: from == born})
		return got, err
	}
	if got.failed[from-offset] && back == 0 { // what it recorded before that is still seen
		return p.recordAgain(ctx, s, since, until, lookback, held)
	}
	for i, series := range got.matrix {
		one := promql.Vector{{Metric: series.Metric}}
		_ = s.rule.relabel(one) // one series has no twin
		got.matrix[i].Metric = one[0].Metric
	}
	if got.matrix.ContainsSameLabelset() {
		return answers{}, errSameLabels
	}
	return got, nil
}

// hasAlwaysHad reports whether a group has evaluated one of its rules in the same way since some time. A query_offset that has been
// lowered makes no difference if the rows' times have stayed the same, or if the reader is in the group, since its replays then begin at the change.
func (g *Group) hasAlwaysHad(r *Rule, since int64, hasReader bool) bool {
	texts := g.textsSince(since)
	return texts[0].edited < since && !slices.ContainsFunc(texts, func(text *Group) bool {
		own := text.rule(r.key)
		lowered := text.QueryOffset - g.QueryOffset
		sameTimes := text.Interval == g.Interval && lowered >= 0 && (hasReader || lowered%g.Interval == 0)
		return own == nil || own.Expr != r.Expr || own.For != r.For || own.KeepFiringFor != r.KeepFiringFor || !sameTimes
	})
}

// addRecorded adds a series as its rule would write it, with a staleness marker where it breaks off.
func (a answers) addRecorded(b *chunk.Builder, series promql.Series, interval int64) {
	b.Series(series.Metric)
	samples := samplesOf(series)
	for i, s := range samples {
		if s.H != nil {
			b.Histogram(s.T, s.H)
		} else {
			b.Float(s.T, s.F)
		}
		if next := a.after(s.T, interval); i == len(samples)-1 || samples[i+1].T != next {
			b.Float(next, math.Float64frombits(value.StaleNaN))
		}
	}
}

// checkNoOtherWriter fails if a rule has read, between two times, a sample that its sources
// have not recorded or a series that was not made again. A client may have written those.
func (p *pass) checkNoOtherWriter(ctx context.Context, g *Group, r *Rule, since, until int64, made map[uint64]bool) error {
	expr, err := query.Parser.ParseExpr(r.Expr)
	if err != nil {
		return err
	}
	sources := g.presentSources(r)
	isKnown := func(set labels.Labels) bool { // late rows may have raised an alert at another time, or not at all
		return made[set.Hash()] || set.Get(model.MetricNameLabel) == alertsMetric
	}
	for _, matchers := range recordedParts(selectorsOf(expr), sources) {
		selector := &parser.VectorSelector{LabelMatchers: matchers}
		text := fmt.Sprintf("%s[%dms]", selector, until-since+lookback.Milliseconds())
		result, err := p.readMetrics(ctx, g.Tenant, query.Instant(text, time.UnixMilli(until)))
		if err != nil {
			return err
		}
		stored, _ := result.Value.(promql.Matrix)
		earlier := false
		for _, series := range stored {
			samples := samplesOf(series)
			isMade := isKnown(series.Metric)
			if !areRecordedBy(sources, samples) || !isMade && samples[len(samples)-1].T >= since {
				return errNoReplay
			}
			earlier = earlier || !isMade
		}
		if !earlier || slices.ContainsFunc(sources, func(s source) bool { return s.mayHaveSkipped(since) }) {
			continue
		}
		// Only an instant query tells whether such a series had been marked stale.
		seen, err := p.promQL(ctx, g.Tenant, selector.String(), time.UnixMilli(since))
		if err != nil {
			return err
		}
		if slices.ContainsFunc(seen, func(s promql.Sample) bool { return !isKnown(s.Metric) }) {
			return errNoReplay
		}
	}
	return nil
}

// areRecordedBy reports whether each sample has the time of an evaluation of one of some sources.
func areRecordedBy(sources []source, samples promql.Vector) bool {
	for _, sample := range samples {
		if !slices.ContainsFunc(sources, func(s source) bool { return s.recordsFor(sample.T) }) {
			return false
		}
	}
	return true
}

// recordsFor reports whether a source has an evaluation for the rows of some time, with its present query_offset or an earlier one.
func (s source) recordsFor(t int64) bool {
	g := s.group
	recordsWith := func(text *Group) bool {
		at := t + text.QueryOffset.Milliseconds()
		return at > max(g.created, s.since) && g.id.after(at-1, g.Interval) == at
	}
	return recordsWith(g) || slices.ContainsFunc(g.past, recordsWith)
}

// readOver answers a query that finds the series of some sources in a tail, and all others in the store.
func (s store) readOver(ctx context.Context, tenant string, asked query.Query, tail signal.Tail, sources []source) (result query.Result, err error) {
	statement, err := query.Parse(asked)
	if err != nil {
		return result, err
	}
	covers := func(matchers []*labels.Matcher) (until int64, names []string) {
		read := readBy(matchers, sources)
		if slices.ContainsFunc(read, source.comesLater) {
			return asked.End - 1, namesOf(read)
		}
		return asked.End, namesOf(read)
	}
	q := signal.Query{Tenant: tenant, Kind: signal.Metrics, Keys: statement.Keys(s.Hasher(), tenant)}
	_, err = s.Read(ctx, q, func(ctx context.Context, scanner signal.Scanner) (err error) {
		stored := query.Client{Scanner: scanner, Hasher: s.Hasher(), Tenant: tenant}
		result, err = query.Overlay{Client: stored, Over: tailScanner{scanner, tenant, tail}, Covers: covers}.Evaluate(ctx, statement)
		return err
	})
	return result, err
}

type tailScanner struct {
	signal.Scanner // which is only charged
	tenant         string
	tail           signal.Tail
}

func (tailScanner) Pieces(r keys.Range) []keys.Range { return []keys.Range{r} }

func (s tailScanner) Scan(ctx context.Context, r keys.Range, request []byte) ([][]byte, error) {
	view := signal.View{
		Tenant: s.tenant, Keys: r, Charge: s.Charge, Borrow: s.Charge,
		Visible: func(signal.Ref) bool { return true },
		Blocks:  func(int64, int64) []signal.Block { return nil },
	}
	reply, err := s.tail.Scan(ctx, view, request)
	return [][]byte{reply}, err
}
