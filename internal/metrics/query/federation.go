package query

import (
	"cmp"
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/strutil"

	"pail/internal/base/keys"
	"pail/internal/base/wire"
	"pail/internal/metrics/series"
	"pail/internal/sched"
	"pail/internal/sched/regex"
	"pail/internal/signal"
)

// federation is the store of a query that spans tenants. Pieces are asked as if each tenant were alone,
// and signal.TenantLabel is added to their replies.
type federation struct {
	members signal.Federation
	hasher  *keys.Hasher
}

func (c Client) federation() (federation, bool) {
	members, ok := c.Scanner.(signal.Federation)
	return federation{members, c.Hasher}, ok
}

func gather[T any](ctx context.Context, f federation, ask func(context.Context, Client) ([]T, error)) ([]T, error) {
	return signal.Gather(ctx, f.members, func(ctx context.Context, m signal.Member) ([]T, error) {
		return ask(ctx, Client{Scanner: m.Scanner, Hasher: f.hasher, Tenant: m.Tenant})
	})
}

// ownMatchers returns what some matchers ask of a tenant's stored labels, unless they rule the tenant out.
func ownMatchers(ctx context.Context, matchers []*labels.Matcher, tenant string) (own []*labels.Matcher, chosen bool, err error) {
	for _, m := range matchers {
		if m.Name != signal.TenantLabel {
			stored := *m
			stored.Name = signal.StoredName(m.Name)
			own = append(own, &stored)
			continue
		}
		compiled, err := regex.From(m)
		if err := cmp.Or(err, sched.Yield(ctx)); err != nil {
			return nil, false, err
		}
		if matches, err := compiled.Matches(ctx, tenant); !matches {
			return nil, false, err
		}
	}
	return own, true, nil
}

func (federation) remote() bool { return true }

func (f federation) charge(bytes int64) error { return f.members.Charge(bytes) }

func (f federation) selectSeries(ctx context.Context, s series.Selector) ([]*selected, error) {
	return gather(ctx, f, func(ctx context.Context, c Client) ([]*selected, error) {
		matchers, chosen, err := ownMatchers(ctx, s.Matchers, c.Tenant)
		if !chosen {
			return nil, err
		}
		own := s
		own.Matchers = matchers
		found, err := c.selectSeries(ctx, own)
		if err != nil {
			return nil, err
		}
		return found, c.label(ctx, found)
	})
}

func (c Client) label(ctx context.Context, found []*selected) (err error) {
	memory := signal.Tab{Charge: c.charge}
	for i := 0; i < len(found) && err == nil; i++ {
		found[i].labels = signal.WithTenant(found[i].labels, c.Tenant)
		err = cmp.Or(memory.Add(int(found[i].labels.ByteSize())), sched.Yield(ctx))
	}
	return err
}

// takes declines what a piece, which has only stored labels, would group wrongly or could not parse.
func (federation) takes(_ context.Context, a *aggregation) bool {
	misleads := func(name string) bool {
		return signal.IsDisplaced(name) && (a.expr.Without || name != signal.TenantLabel)
	}
	displaced := func(m *labels.Matcher) bool { return signal.IsDisplaced(m.Name) && m.Name != signal.TenantLabel }
	suffices := func(m *labels.Matcher) bool {
		return m.Name != signal.TenantLabel && m.Type == labels.MatchEqual && m.Value != ""
	}
	ofTenant := func(m *labels.Matcher) bool { return m.Name == signal.TenantLabel }
	matchers := a.selector.LabelMatchers
	if slices.ContainsFunc(a.expr.Grouping, misleads) || slices.ContainsFunc(matchers, displaced) {
		return false
	}
	return !slices.ContainsFunc(matchers, ofTenant) || slices.ContainsFunc(matchers, suffices)
}

func (f federation) aggregate(ctx context.Context, a *aggregation) (*partial, error) {
	type part struct {
		*partial
		from Client
	}
	text := withoutTenantMatchers(a.alone.text)
	parts, err := gather(ctx, f, func(ctx context.Context, c Client) ([]part, error) {
		matchers, chosen, err := ownMatchers(ctx, a.selector.LabelMatchers, c.Tenant)
		if !chosen {
			return nil, err
		}
		own := *a
		own.selector = &parser.VectorSelector{LabelMatchers: matchers}
		own.alone.text = text
		p, err := c.aggregate(ctx, &own)
		return []part{{p, c}}, err
	})
	whole := newPartial(a)
	for i := 0; i < len(parts) && err == nil; i++ {
		err = whole.joinTenant(ctx, parts[i].partial, parts[i].from)
	}
	return whole, err
}

// joinTenant adds the partial that one tenant's client has returned.
func (p *partial) joinTenant(ctx context.Context, part *partial, from Client) error {
	p.notes.add(part.notes)
	if err := from.charge(int64(len(part.groups) * p.steps * cellBytes)); err != nil {
		return err
	}
	for _, own := range part.groups {
		g, err := p.groupOf(signal.WithTenant(own.labels, from.Tenant))
		if err := cmp.Or(err, sched.Yield(ctx)); err != nil {
			return err
		}
		for step, cell := range own.cells {
			g.cells[step].Join(p.expr.Op, cell)
		}
	}
	passed, err := readSeries(nil, part.passed.B)
	if err := cmp.Or(err, from.label(ctx, passed)); err != nil {
		return err
	}
	for _, s := range passed {
		p.passed.addSelected(s)
	}
	return nil
}

// withoutTenantMatchers puts spaces in place of a valid expression's matchers of signal.TenantLabel. So all else keeps its position.
func withoutTenantMatchers(text string) string {
	const matcherTokens = 3
	blanked := []byte(text)
	tokens := slices.Collect(Tokens(text))
	inBraces := false
	for i, token := range tokens[:max(len(tokens)-matcherTokens, 0)] {
		name := token.Val
		switch token.Typ {
		case parser.LEFT_BRACE, parser.RIGHT_BRACE:
			inBraces = token.Typ == parser.LEFT_BRACE
		case parser.STRING:
			name, _ = strutil.Unquote(name) // it has been parsed
		}
		isMetricName := tokens[i+1].Typ == parser.COMMA || tokens[i+1].Typ == parser.RIGHT_BRACE
		if !inBraces || name != signal.TenantLabel || isMetricName {
			continue
		}
		next := tokens[i+matcherTokens]
		if next.Typ == parser.COMMA {
			next.Pos++
		}
		for at := token.Pos; at < next.Pos; at++ {
			if blanked[at] != '\n' {
				blanked[at] = ' '
			}
		}
	}
	return string(blanked)
}

// own returns what m asks of a tenant's stored labels, unless it rules the tenant out.
func (m Match) own(ctx context.Context, tenant string) (own Match, chosen bool, err error) {
	own = m
	own.Selectors = nil
	for _, selector := range m.Selectors {
		matchers, chosen, err := ownMatchers(ctx, selector, tenant)
		if err != nil {
			return own, false, err
		}
		if chosen {
			own.Selectors = append(own.Selectors, matchers)
		}
	}
	return own, len(own.Selectors) > 0 || len(m.Selectors) == 0, nil
}

// list returns each tenant's first items.
func (f federation) list(ctx context.Context, m Match, stream series.Stream, what byte, label string) ([]string, error) {
	return gather(ctx, f, func(ctx context.Context, c Client) ([]string, error) {
		own, chosen, err := m.own(ctx, c.Tenant)
		switch {
		case !chosen:
			return nil, err
		case what == listSeries:
			return c.listLabelled(ctx, own)
		case what == listMetadata || what == listValues && label != signal.TenantLabel:
			return c.list(ctx, own, stream, what, signal.StoredName(label))
		}
		own.Limit = 0 // a name that is displaced has another place in the order
		names, err := c.LabelNames(ctx, own)
		if len(names) == 0 {
			return nil, err
		} else if what == listValues {
			return []string{c.Tenant}, err
		}
		for i, name := range names {
			names[i] = signal.ShownName(name)
		}
		return append(names, signal.TenantLabel), err
	})
}

func (c Client) listLabelled(ctx context.Context, m Match) ([]string, error) {
	sets, err := c.Series(ctx, m)
	items := make([]string, len(sets))
	memory := signal.Tab{Charge: c.charge}
	for i := 0; i < len(sets) && err == nil; i++ {
		var w wire.Writer
		series.WriteLabels(&w, signal.WithTenant(sets[i], c.Tenant))
		items[i] = string(w.B)
		err = cmp.Or(memory.Add(2*len(w.B)), sched.Yield(ctx))
	}
	return items, err
}

func (f federation) count(ctx context.Context, m Match) (Cardinality, error) {
	type part struct {
		Cardinality
		tenant string
	}
	parts, err := gather(ctx, f, func(ctx context.Context, c Client) ([]part, error) {
		own, chosen, err := m.own(ctx, c.Tenant)
		if !chosen {
			return nil, err
		}
		counts, err := c.Count(ctx, own)
		return []part{{counts, c.Tenant}}, err
	})
	counts := Cardinality{}
	memory := signal.Tab{Charge: f.charge}
	for _, p := range parts {
		for l, count := range p.Cardinality {
			counts.add(labels.Label{Name: signal.ShownName(l.Name), Value: l.Value}, *count, &memory)
			if l.Name == "" {
				counts.add(labels.Label{Name: signal.TenantLabel, Value: p.tenant}, *count, &memory)
			}
			if err := cmp.Or(memory.Add(0), sched.Yield(ctx)); err != nil {
				return nil, err
			}
		}
	}
	return counts, err
}
