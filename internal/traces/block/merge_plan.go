package block

import (
	"context"
	"fmt"
	"slices"

	"pail/internal/base/round"
	"pail/internal/signal"
	"pail/internal/traces/cards"
)

// A merge copies the row groups that it could not make better: those that are at least half full, of
// one tenant, and have no expired row. It rewrites the rest in order, which joins small ones and drops repeats.
//
// Copying leaves a trace in as many row groups as it was, and a retried span in both. That costs little
// while few traces are in several inputs. Past maxOverlap of them, every row is rewritten that is in order.
// That count says little of a row group with a few huge traces, which one retry would double, so none such is copied.
const (
	maxOverlap      = 0.25
	minCopiedTraces = 64
)

// mergeInput is a block, and what becomes of each of its row groups.
type mergeInput struct {
	*Reader
	fullRows int // of a row group
	byGroup  []GroupFilter
	traces   map[int]int // about how many each row group has
	// sorted are rewritten with those of the other inputs. thinned were out of order already, but
	// cannot be copied, so each is rewritten alone.
	sorted, copied, thinned []int
}

// planMerge also returns the attributes that get columns.
func (t Builder) planMerge(ctx context.Context, blocks []signal.Block, left leftOut) ([]*mergeInput, []attribute, error) {
	inputs, err := round.Map(ctx, blocks, func(ctx context.Context, from signal.Block) (*mergeInput, error) {
		b, err := Open(ctx, from)
		return &mergeInput{Reader: b, fullRows: groupRowsIn(ctx)}, err
	})
	if err != nil {
		return nil, nil, err
	}
	copying := slices.ContainsFunc(inputs, (*mergeInput).hasFullGroups)
	if copying {
		samples, err := round.Map(ctx, blocks, sampleOf)
		if err != nil {
			return nil, nil, err
		}
		copying = cards.Overlap(samples) <= maxOverlap
		for i, in := range inputs {
			in.traces = samples[i].Counts()
		}
	}
	attributes := attributesOf(inputs)
	if left.purged != nil {
		if attributes, err = t.attributesLeft(ctx, inputs[0], left); err != nil {
			return nil, nil, err
		}
	}
	for _, in := range inputs {
		if in.hasFullGroups() {
			in.byGroup, err = in.Filters(ctx, NewInFlight(t.ScanBytes()))
			if err != nil {
				return nil, nil, err
			}
		}
		for group := range in.Groups {
			inOrder := group < len(in.Groups)-in.Copied
			worthCopying := copying && in.traces[group] >= minCopiedTraces*in.fullRows/GroupRows
			switch {
			case left.purged == nil && (worthCopying || !inOrder) && in.isFull(group) && in.canCopy(group, attributes, left.horizon):
				in.copied = append(in.copied, group)
			case inOrder:
				in.sorted = append(in.sorted, group)
			default:
				in.thinned = append(in.thinned, group)
			}
		}
	}
	return inputs, attributes, nil
}

// isFull reports whether a row group is at least half full. Its Size is about a quarter of what a writer counts.
func (in *mergeInput) isFull(group int) bool {
	g := &in.Groups[group]
	return g.Rows >= in.fullRows/2 || g.Size >= maxGroupBytes/8
}

func (in *mergeInput) hasFullGroups() bool {
	for group := range in.Groups {
		if in.isFull(group) {
			return true
		}
	}
	return false
}

func (in *mergeInput) canCopy(group int, attributes []attribute, horizon func(string) int64) bool {
	g := &in.Groups[group]
	tenant, last := g.TextBounds(TenantColumn)
	if tenant != last || tenant == "" || in.byGroup[group].Oldest < horizon(tenant) {
		return false
	}
	for i, a := range in.Attributes {
		if !g.Empty(FixedColumns+i) && !slices.Contains(attributes, a.attribute) {
			return false
		}
	}
	return true
}

// attributesOf prefers those that have a column in a row group which may be copied.
func attributesOf(inputs []*mergeInput) []attribute {
	var all census
	for _, in := range inputs {
		all.spans += in.Block.Contents().Rows
	}
	for _, in := range inputs {
		full := in.hasFullGroups()
		for i, a := range in.Attributes {
			all.add(a.attribute, in.Uses[i])
			if full && in.Uses[i] > 0 {
				all.add(a.attribute, all.spans)
			}
		}
	}
	return all.commonest()
}

// attributesLeft goes by the spans that a purge keeps, since a column's name would otherwise outlive the deleted ones.
func (t Builder) attributesLeft(ctx context.Context, in *mergeInput, left leftOut) ([]attribute, error) {
	var groups []int
	for group := range in.Groups {
		groups = append(groups, group)
	}
	var kept census
	for c := t.newCursor(in.Reader, in.CursorOf(groups, readAhead), left); ; kept.addSpan(c.Span) {
		if ok, err := c.advance(ctx); !ok || err != nil {
			return kept.commonest(), err
		}
	}
}

// sampleOf reads a sample of a block's index of traces.
func sampleOf(ctx context.Context, b signal.Block) (cards.Sample, error) {
	n, err := ReadNote(b)
	if err != nil {
		return cards.Sample{}, err
	}
	data, err := n.readCards(ctx, n.Own.SampleCards())
	if err != nil {
		return cards.Sample{}, fmt.Errorf("read a block's index of traces: %w", err)
	}
	return cards.Sample{Deck: n.Own.Deck, Data: data}, nil
}
