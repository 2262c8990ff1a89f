package logql

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/logs/logql/pipeline"
	"pail/internal/logs/logql/syntax"
	"pail/internal/sched/regex"
	"pail/internal/signal"
)

// In a query that spans tenants, the front end applies the selector's matchers of signal.TenantLabel.
// The shards add that label to each stream, before the pipeline sees it.

func (r Reader) askEach(ctx context.Context, f signal.Federation, query *syntax.LogQuery, q request) ([][]byte, error) {
	return signal.Gather(ctx, f, func(ctx context.Context, member signal.Member) ([][]byte, error) {
		for _, m := range query.Matchers {
			if m.Name != signal.TenantLabel {
				continue
			}
			if matches, err := m.Matches(ctx, member.Tenant); !matches {
				return nil, err
			}
		}
		own := q
		own.tenantLabel = member.Tenant
		return member.Scan(ctx, selectorKeys(r.Hasher, member.Tenant, query), own.encode())
	})
}

// storedMatchers returns what is left for a shard to ask of the stored labels.
func storedMatchers(matchers []*regex.Matcher) (stored []*regex.Matcher) {
	for _, m := range matchers {
		if m.Name != signal.TenantLabel {
			own := *m
			own.Name = signal.StoredName(m.Name)
			stored = append(stored, &own)
		}
	}
	return stored
}

// labelled is a Source whose streams name their tenant.
type labelled struct {
	Source
	tenant string
}

func (l labelled) Streams(ctx context.Context, sel *Selection, found func(labels.Labels) error) error {
	return l.Source.Streams(ctx, sel, func(stream labels.Labels) error { return found(signal.WithTenant(stream, l.tenant)) })
}

// Scan takes from sel the hints about labels that are not stored under their names.
func (l labelled) Scan(ctx context.Context, sel *Selection, newConsumer func() Consumer) error {
	sel.Equals = slices.DeleteFunc(slices.Clone(sel.Equals), func(l labels.Label) bool { return signal.IsDisplaced(l.Name) })
	sel.Clues = slices.DeleteFunc(slices.Clone(sel.Clues), func(c pipeline.Clue) bool { return signal.IsDisplaced(c.Field) })
	sel.FieldTests = slices.DeleteFunc(slices.Clone(sel.FieldTests), func(t pipeline.FieldTest) bool { return signal.IsDisplaced(t.Name) })
	for _, name := range sel.Metadata {
		if stored := signal.StoredName(name); stored != name && !slices.Contains(sel.Metadata, stored) {
			sel.Metadata = append(slices.Clip(sel.Metadata), stored)
		}
	}
	return l.Source.Scan(ctx, sel, func() Consumer {
		consume := newConsumer()
		stored := labels.EmptyLabels()
		shown := signal.WithTenant(stored, l.tenant)
		return func(ctx context.Context, b *Batch) error {
			if !labels.Equal(b.Stream, stored) {
				stored = b.Stream
				shown = signal.WithTenant(stored, l.tenant)
			}
			own := *b
			own.Stream = shown
			return consume(ctx, &own)
		}
	})
}
