package inspect

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/common/model"

	"pail/internal/base/report"
	"pail/internal/base/round"
	"pail/internal/logs/derive"
	"pail/internal/repair"
	"pail/internal/sched/regex"
	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
)

// All of a store's selectors are in each checkpoint, and are compiled for each block that is thinned.
const (
	maxSelectors     = 200
	maxSelectorBytes = 32 << 10
)

// MatchRule is a catalog.Match as it is shown.
type MatchRule struct {
	Tenant string         `json:"tenant,omitempty"`
	Signal string         `json:"signal,omitempty"`
	Match  string         `json:"match"`
	Keep   model.Duration `json:"keep"`
}

func matchRulesOf(r catalog.Retention) (rules []MatchRule) {
	for _, m := range r.Matches {
		rule := MatchRule{Tenant: m.Tenant, Match: m.Selector, Keep: model.Duration(m.Keep)}
		if m.Kind != catalog.BothSignals {
			rule.Signal = m.Kind.String()
		}
		rules = append(rules, rule)
	}
	return rules
}

func (r Rules) printMatches(p *report.Printer) {
	if len(r.Matches) > 0 {
		p.Line("\nTENANT\tSIGNAL\tRETENTION\tOF WHAT MATCHES")
	}
	for _, m := range r.Matches {
		p.Line("%s\t%s\t%s\t%s", cmp.Or(m.Tenant, "(all)"), cmp.Or(m.Signal, "metrics, logs"), m.Keep, m.Match)
	}
}

// ParseMatch returns a selector as a Rule takes it, so that two spellings give one rule. It refuses one that is likely to take more than was meant.
func ParseMatch(ctx context.Context, text string) (string, error) {
	selector, err := signal.ParseSelector(text, new(regex.Budget))
	if err != nil {
		return "", err
	}
	if slices.ContainsFunc(selector, func(m signal.Matcher) bool { return m.Name == derive.LevelName }) {
		return "", fmt.Errorf("%s is metadata of a line, and a retention goes by a stream's labels: have the sender put the level in a label", derive.LevelName)
	}
	filter, err := signal.Narrowing{{selector}}.Compile(ctx)
	if err != nil {
		return "", err
	}
	if unlabelled, err := filter.Admits(ctx, func(string) string { return "" }); unlabelled || err != nil {
		return "", cmp.Or(err, fmt.Errorf("the selector %s requires no label, and so could take any series or stream: add a matcher that an empty value does not pass", text))
	}
	return selector.String(), nil
}

func (rule Rule) match() catalog.Match {
	m := catalog.Match{Tenant: rule.Tenant, Kind: catalog.BothSignals, Selector: rule.Match, Keep: rule.Keep}
	if rule.Kind != nil {
		m.Kind = *rule.Kind
	}
	return m
}

// checkMatch refuses a rule with a selector that cannot be put into r.
func (rule Rule) checkMatch(r catalog.Retention) error {
	if rule.Match == "" {
		return nil
	}
	matches, was := r.WithMatch(rule.match())
	switch {
	case rule.match().Kind == signal.Traces:
		return errors.New("a selector takes series and streams, and no spans: set the retention of traces without one")
	case rule.Keep == 0 && was == 0:
		return fmt.Errorf("there is no rule for %s with that tenant and signal: pail retention lists them", rule.Match)
	case was != 0:
		return nil
	}
	var texts []string
	bytes := 0
	for _, m := range matches {
		texts = append(texts, m.Selector)
		bytes += len(m.Selector)
	}
	if len(matches) > maxSelectors || bytes > maxSelectorBytes {
		return fmt.Errorf("the store's retention would pass the limit of %d selectors or %d KiB of them: join some, or take one away with 0", maxSelectors, maxSelectorBytes>>10)
	}
	_, err := signal.ParseUnion(texts, new(regex.Budget))
	return err
}

// lossByLabels counts, by their labels, the rows of some blocks of a signal that would expire because next is shorter than old.
// A block that cannot be read counts whole.
func lossByLabels(ctx context.Context, client *bucket.Client, s signal.Thinner, blocks []*catalog.Block, old, next catalog.Retention) (loss repair.Loss, err error) {
	before, err := old.KeeperOf(ctx, blocks[0].Kind)
	if err != nil {
		return loss, err
	}
	after, err := next.KeeperOf(ctx, blocks[0].Kind)
	if err != nil {
		return loss, err
	}
	soon := time.Now().Add(lookAhead)
	horizons := func(tenant string) signal.Horizon {
		return signal.Horizon{Latest: soon.UnixMilli(), Of: func(ctx context.Context, valueOf func(string) string) (int64, error) {
			was, wasErr := before.Keep(ctx, tenant, valueOf)
			keep, err := after.Keep(ctx, tenant, valueOf)
			if keep >= was {
				return math.MinInt64, cmp.Or(wasErr, err)
			}
			return soon.Add(-keep).UnixMilli(), cmp.Or(wasErr, err)
		}}
	}
	var mu sync.Mutex
	var all signal.Tally
	found := func(c signal.Covered) {
		mu.Lock()
		defer mu.Unlock()
		all.Add(c)
	}
	err = round.Each(ctx, blocks, searchesAtOnce, func(ctx context.Context, b *catalog.Block) error {
		if s.Expiring(ctx, block.OpenUncached(client, b.Meta), horizons, found) != nil {
			found(signal.Covered{Name: "all of a block that could not be read", Rows: b.Rows, MinTime: b.MinTime, MaxTime: b.MaxTime})
		}
		return ctx.Err()
	})
	loss = repair.Loss{What: blocks[0].Kind.String(), Rows: all.Total.Rows, Oldest: report.Time(all.Total.MinTime), Newest: report.Time(all.Total.MaxTime)}
	if len(all.Examples) > 0 {
		loss.What += fmt.Sprintf(" such as %.300s", all.Examples[0].Name)
	}
	return loss, err
}
